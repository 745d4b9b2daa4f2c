package dev.tallymark.client;

import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Flow;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Reads a reply's body to its end. A request's own timeout ends once the headers have come. */
final class WholeBody implements Flow.Subscriber<List<ByteBuffer>> {
  private final HttpResponse.BodySubscriber<String> text =
      HttpResponse.BodySubscribers.ofString(StandardCharsets.UTF_8);
  private final CompletableFuture<Flow.Subscription> subscription = new CompletableFuture<>();
  private volatile long heardAt = System.nanoTime();

  private WholeBody() {}

  /** The body may come as slowly as it likes, but must never be silent for so long. */
  static String read(Flow.Publisher<List<ByteBuffer>> body, Duration silence)
      throws IOException, InterruptedException {
    var reader = new WholeBody();
    body.subscribe(reader);
    try {
      return reader.await(silence);
    } catch (IOException | InterruptedException e) {
      var _ = reader.subscription.thenAccept(Flow.Subscription::cancel);
      throw e;
    }
  }

  private String await(Duration silence) throws IOException, InterruptedException {
    CompletableFuture<String> whole = text.getBody().toCompletableFuture();
    while (true) {
      long last = heardAt;
      try {
        return whole.get(last + silence.toNanos() - System.nanoTime(), TimeUnit.NANOSECONDS);
      } catch (ExecutionException e) {
        throw new IOException("the connection broke", e);
      } catch (TimeoutException _) {
        if (heardAt == last) {
          throw new IOException("the node fell silent in the middle of its reply");
        }
      }
    }
  }

  @Override
  public void onSubscribe(Flow.Subscription given) {
    subscription.complete(given);
    text.onSubscribe(given);
  }

  @Override
  public void onNext(List<ByteBuffer> bytes) {
    heardAt = System.nanoTime();
    text.onNext(bytes);
  }

  @Override
  public void onError(Throwable cause) {
    text.onError(cause);
  }

  @Override
  public void onComplete() {
    text.onComplete();
  }
}

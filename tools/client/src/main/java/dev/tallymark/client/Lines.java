package dev.tallymark.client;

import java.io.IOException;
import java.net.http.HttpHeaders;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Flow;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A body, line by line. Unlike the JDK's streams, it notices a node that has fallen silent. */
final class Lines implements AutoCloseable {
  private static final int READ_AHEAD = 512;

  private sealed interface Item {}

  private record Line(String text) implements Item {}

  private record Broken(Throwable cause) implements Item {}

  private record End() implements Item {}

  private final BlockingQueue<Item> items = new LinkedBlockingQueue<>();
  private final CompletableFuture<Flow.Subscription> subscription = new CompletableFuture<>();
  private final HttpHeaders headers;
  private final Duration silence;
  private long taken;

  Lines(Flow.Publisher<List<ByteBuffer>> body, HttpHeaders headers, Duration silence) {
    this.headers = headers;
    this.silence = silence;
    body.subscribe(HttpResponse.BodySubscribers.fromLineSubscriber(new Receiver()));
  }

  HttpHeaders headers() {
    return headers;
  }

  /** Null at the end. A body that was cut short throws instead. */
  @Nullable String next() throws IOException, InterruptedException {
    return switch (items.poll(silence.toNanos(), TimeUnit.NANOSECONDS)) {
      case null ->
          throw new IOException("the node has been silent for " + silence.toMillis() + " ms");
      case Broken(var cause) -> throw new IOException("the connection broke", cause);
      case End _ -> null;
      case Line(var text) -> {
        if (++taken % READ_AHEAD == 0) {
          subscription.join().request(READ_AHEAD);
        }
        yield text;
      }
    };
  }

  @Override
  public void close() {
    var _ = subscription.thenAccept(Flow.Subscription::cancel);
  }

  private final class Receiver implements Flow.Subscriber<String> {
    @Override
    public void onSubscribe(Flow.Subscription given) {
      subscription.complete(given);
      given.request(2 * READ_AHEAD);
    }

    @Override
    public void onNext(String line) {
      items.add(new Line(line));
    }

    @Override
    public void onError(Throwable cause) {
      items.add(new Broken(cause));
    }

    @Override
    public void onComplete() {
      items.add(new End());
    }
  }
}

package dev.tallymark.server.http;

import java.io.Writer;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;

/**
 * Writes text that may be far longer than what it is made from, since JSON repeats names and
 * escapes characters. It is made on a virtual thread, a piece at a time and no faster than the
 * client reads, so it is never whole in memory and never holds up the node's own thread.
 */
final class LongText extends Writer {
  private static final int PIECE_CHARS = 64 << 10;

  private final Exchange exchange;
  private final Runnable begin;
  private final StringBuilder piece = new StringBuilder();

  /** {@code begin} runs on the loop, before each piece. */
  LongText(Exchange exchange, Runnable begin) {
    this.exchange = exchange;
    this.begin = begin;
  }

  /** On the loop: replies with 200 and this JSON. The caller holds what it is made from. */
  static void reply(Exchange exchange, Consumer<JsonText> json) {
    var text =
        new LongText(
            exchange,
            () -> {
              if (!exchange.response().headWritten()) {
                exchange.beginStream("application/json");
              }
            });
    text.start(
        json,
        rest -> {
          if (!exchange.response().headWritten()) {
            exchange.response().putHeader("Content-Type", "application/json");
          }
          exchange.end(rest);
        });
  }

  /** On the loop: adds to a stream that has begun, and then goes on once the socket has room. */
  static void append(Exchange exchange, Consumer<JsonText> json, Runnable then) {
    var text = new LongText(exchange, () -> {});
    text.start(json, rest -> text.send(rest, () -> exchange.later(then)));
  }

  /** On a thread that is interrupted when the exchange ends. It returns when all is handed over. */
  void writeAll(Consumer<JsonText> json) {
    make(json);
    sendAndWait(piece.length());
  }

  private void start(Consumer<JsonText> json, Consumer<String> last) {
    // A virtual thread keeps its task after it has ended, and the exchange keeps the thread. So
    // the task must let go of what the text was made from, which is no longer counted then.
    var once = new AtomicReference<Consumer<JsonText>>(json);
    Thread thread =
        Thread.ofVirtual()
            .name("replying")
            .start(
                () -> {
                  try {
                    make(once.getAndSet(_ -> {}));
                    String rest = piece.toString();
                    piece.setLength(0);
                    piece.trimToSize();
                    exchange.later(() -> last.accept(rest));
                  } catch (RuntimeException | Error failure) {
                    // This is void if the failure was that the exchange has ended.
                    exchange.later(
                        () -> {
                          throw new IllegalStateException(failure);
                        });
                  }
                });
    exchange.setWriter(thread);
  }

  private void make(Consumer<JsonText> json) {
    var text = new JsonText(this);
    json.accept(text);
    text.close();
  }

  @Override
  public void write(char[] chars, int from, int length) {
    piece.append(chars, from, length);
    if (piece.length() >= PIECE_CHARS) {
      // Half of a pair of surrogates could not be encoded.
      sendAndWait(
          piece.length() - (Character.isHighSurrogate(piece.charAt(piece.length() - 1)) ? 1 : 0));
    }
  }

  private void sendAndWait(int length) {
    String text = piece.substring(0, length);
    piece.delete(0, length);
    var taken = new CompletableFuture<Boolean>();
    exchange.later(() -> send(text, () -> taken.complete(true)));
    try {
      taken.get();
    } catch (InterruptedException | ExecutionException _) {
      throw new CancellationException();
    }
  }

  private void send(String text, Runnable taken) {
    exchange.requireAccess();
    begin.run();
    if (!text.isEmpty()) {
      exchange.writePiece(text);
    }
    exchange.whenWritable(taken);
  }

  @Override
  public void flush() {}

  @Override
  public void close() {}
}

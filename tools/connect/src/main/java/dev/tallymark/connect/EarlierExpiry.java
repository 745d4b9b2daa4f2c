package dev.tallymark.connect;

import dev.tallymark.client.AnswerQuery;
import dev.tallymark.client.TallyClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import tools.jackson.core.JacksonException;

/**
 * How far a program's answers had expired when a new sink began. Each tally node lets them expire
 * by itself, so one that is heard later may have been further at that time already.
 */
final class EarlierExpiry {
  /** A later reply may speak of answers that have expired since. */
  private static final long PATIENCE_NANOS = Duration.ofSeconds(3).toNanos();

  private final long deadline = System.nanoTime() + PATIENCE_NANOS;
  private final AtomicLong through = new AtomicLong(Long.MIN_VALUE);
  private final CountDownLatch replies;
  private final BooleanSupplier hasBegun;
  private final LongConsumer onReply;

  /**
   * {@code onReply} is told, on any thread, what each node says in time or before the sink has
   * begun.
   */
  EarlierExpiry(
      List<TallyClient> tallies, String program, BooleanSupplier hasBegun, LongConsumer onReply) {
    this.hasBegun = hasBegun;
    this.onReply = onReply;
    replies = new CountDownLatch(tallies.size());
    tallies.forEach(tally -> Thread.ofVirtual().start(() -> ask(tally, program)));
  }

  long through() throws InterruptedException {
    var _ = replies.await(deadline - System.nanoTime(), TimeUnit.NANOSECONDS);
    return through.get();
  }

  boolean isOver() {
    return System.nanoTime() - deadline >= 0;
  }

  private void ask(TallyClient tally, String program) {
    try {
      var first = new AnswerQuery(Optional.empty(), List.of(), 1, Optional.empty());
      long told = tally.page(program, first).json().path("expired_through").asLong(Long.MIN_VALUE);
      if (!isOver() || !hasBegun.getAsBoolean()) {
        through.accumulateAndGet(told, Math::max);
        onReply.accept(told);
      }
    } catch (IOException | UncheckedIOException | InterruptedException | JacksonException _) {
      // Whatever that node has let expire then counts as lost.
    } finally {
      replies.countDown();
    }
  }
}

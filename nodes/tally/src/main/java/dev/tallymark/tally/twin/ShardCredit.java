package dev.tallymark.tally.twin;

import dev.tallymark.node.Clock;
import dev.tallymark.node.MemoryPool;
import dev.tallymark.node.link.Item;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Lets the shards' tuples into a twin no faster than its programs work through them. The rest stays
 * in the senders' outboxes, on their disks.
 *
 * <p>All programs share those flows, so one that is slow must not keep them closed (I6). It is then
 * left out of the count, and its queue goes to the disk like its state. Once there is no room for
 * that either, all wait for it, unless it is running away.
 */
final class ShardCredit {
  /** More would only be saved again by each checkpoint. */
  private static final long MOST_QUEUED_BYTES = 128 << 20;

  /** Above what an engine counts for a tuple, beside its values. */
  private static final int BYTES_A_TUPLE = 64;

  /** For so much longer than it was open may one program keep the flows closed. */
  private static final long PATIENCE_MILLIS = 500;

  /**
   * The same without a break, while the twin reads what it has missed. That holds even for the only
   * program, since no fact expires until the twin has read it all.
   */
  private static final long RETURNING_PATIENCE_MILLIS = 10_000;

  private final Clock clock;
  private final MemoryPool pool;
  private final Supplier<List<Evaluation>> fedByShards;
  private final BooleanSupplier isReturning;
  private final long limit;
  private final Set<Long> leftOut = new HashSet<>();

  /** As last counted, and what has come since. A checkpoint may have brought any amount. */
  private long queuedBytes;

  private boolean isWithheld;
  private long withheldMillis;
  private long countedAt;

  /** {@code roomBytes} is the memory that there is for tuples that wait in the engines. */
  ShardCredit(
      Clock clock,
      MemoryPool pool,
      long roomBytes,
      Supplier<List<Evaluation>> fedByShards,
      BooleanSupplier isReturning) {
    this.clock = clock;
    this.pool = pool;
    this.fedByShards = fedByShards;
    this.isReturning = isReturning;
    limit = Math.min(MOST_QUEUED_BYTES, roomBytes / 2);
    queuedBytes = limit + 1;
    countedAt = clock.steadyMillis();
  }

  /** False if what was under way when the credit ended is too much. It is then sent again. */
  boolean admits(List<Item> items) {
    if (!isGranted() && queuedBytes > 2 * limit) {
      return false;
    }
    for (Item item : items) {
      if (item instanceof Item.Derived derived) {
        queuedBytes += BYTES_A_TUPLE + derived.tuple().values().length;
      }
    }
    return true;
  }

  boolean isGranted() {
    if (!isWithheld && queuedBytes > limit) {
      count();
    }
    return !isWithheld;
  }

  boolean isWithheld() {
    return isWithheld;
  }

  /** To be called after the programs have worked. Says whether the senders may now go on. */
  boolean resumes() {
    if (!isWithheld) {
      return false;
    }
    count();
    return !isWithheld;
  }

  private void count() {
    boolean returning = isReturning.getAsBoolean();
    long elapsed = clock.steadyMillis() - countedAt;
    countedAt += elapsed;
    withheldMillis =
        isWithheld
            ? withheldMillis + elapsed
            : returning ? 0 : Math.max(0, withheldMillis - elapsed);
    List<Evaluation> fed = fedByShards.get();
    leftOut.retainAll(
        fed.stream().filter(one -> one.inboxBytes() > limit / 4).map(Evaluation::id).toList());
    if (withheldMillis > (returning ? RETURNING_PATIENCE_MILLIS : PATIENCE_MILLIS)
        && (returning || fed.size() > leftOut.size() + 1)) {
      withheldMillis = 0;
      fed.stream()
          .filter(one -> !leftOut.contains(one.id()))
          .max(Comparator.comparingLong(Evaluation::inboxBytes))
          .ifPresent(slowest -> leftOut.add(slowest.id()));
    }
    boolean hasNoRoom = pool.isCrowded();
    queuedBytes =
        fed.stream()
            .filter(one -> !leftOut.contains(one.id()) || (hasNoRoom && !one.guard().isInDebt()))
            .mapToLong(Evaluation::inboxBytes)
            .sum();
    isWithheld = queuedBytes > limit;
  }
}

package dev.tallymark.depot;

import dev.tallymark.seal.Time;
import java.util.OptionalLong;
import java.util.TreeMap;

/**
 * How far the scanners' queues had come when their last batches of old scans were taken. The next
 * batch that is refused may have scans of nearly that time.
 *
 * <p>A queue moves. So if the hindmost has stood still for as long as a call is awaited, its scans
 * are those of a clock that is stuck, and count no more.
 */
final class ScannerQueues {
  static final long PATIENCE_MILLIS = AwaitedCalls.RETRY_MILLIS + AwaitedCalls.MAX_AGE_MILLIS;

  private static final int MAX_BATCHES = 16_384;

  /** Steady times. */
  private record Taken(long first, long last) {}

  /** By the time of day of their oldest scans. */
  private final TreeMap<Long, Taken> batches = new TreeMap<>();

  private long givenUpThrough = Time.NEVER;

  /** Returns whether the batch counts as a queue's. */
  boolean took(long scanned, long now) {
    boolean isHindmost = hindmost(now).equals(OptionalLong.of(scanned));
    Taken earlier = batches.remove(scanned);
    long first = earlier == null || isPast(earlier.last, now) ? now : earlier.first;
    if (isHindmost && isPast(first, now)) {
      givenUpThrough = scanned;
    }
    if (scanned <= givenUpThrough) {
      return false;
    }
    batches.put(scanned, new Taken(first, now));
    if (batches.size() > MAX_BATCHES) {
      batches.pollLastEntry();
    }
    return true;
  }

  /** The time of day that the slowest queue has reached. */
  OptionalLong hindmost(long now) {
    while (!batches.isEmpty() && isPast(batches.firstEntry().getValue().last, now)) {
      batches.pollFirstEntry();
    }
    return batches.isEmpty() ? OptionalLong.empty() : OptionalLong.of(batches.firstKey());
  }

  private static boolean isPast(long then, long now) {
    return now - then >= PATIENCE_MILLIS;
  }
}

package dev.tallymark.node.line;

import dev.tallymark.node.LineLimits;
import java.util.Arrays;

/**
 * How many bytes may be on their way, over a site's line or to one node: what that carries in a
 * round trip, and a short queue. It doubles in each round trip until they grow longer. From then on
 * it shrinks or grows by as much as they are too long or too short.
 */
final class LineWindow {
  /** A queue stands only if so many receipts in a row show it. Anything shorter is jitter. */
  private static final int SAMPLES = 4;

  /** Longer than the time between two closes. After that, an unused window halves each second. */
  private static final long KEPT_MILLIS = 2_000;

  private static final long HALVING_MILLIS = 1_000;

  /** For so long after a queue has stood, the window is near the line's size, and grows gently. */
  private static final long FULL_MILLIS = 3_000;

  private final LineLimits limits;
  private final long[] queues = new long[SAMPLES];
  private int samples;
  private long bytes;
  private long keptUntil;
  private long fullUntil = Long.MIN_VALUE;

  LineWindow(LineLimits limits, long now) {
    this.limits = limits;
    bytes = limits.restingWindowBytes();
    keptUntil = now;
  }

  /** A line that has not been filled of late may have given way to a thinner one. */
  long bytes(long now) {
    for (; keptUntil < now && bytes > limits.restingWindowBytes(); keptUntil += HALVING_MILLIS) {
      bytes = Math.max(bytes / 2, limits.restingWindowBytes());
    }
    return bytes;
  }

  /** What passed for its queue was something else, so the window may double again. */
  void forgetQueue() {
    fullUntil = Long.MIN_VALUE;
    Arrays.fill(queues, 0);
  }

  void shrinkTo(long mostBytes) {
    bytes = Math.max(Math.min(bytes, mostBytes), limits.leastWindowBytes());
  }

  boolean isLeast() {
    return bytes == limits.leastWindowBytes();
  }

  boolean isFull(long now) {
    return now < fullUntil;
  }

  /**
   * @param aheadBytes how much of this window was in use when the mark was sent
   * @param queueMillis the part of the sample's queue that this window answers for
   */
  void receipted(Path.Sample sample, long aheadBytes, long queueMillis, long now) {
    queues[samples++ % SAMPLES] = queueMillis;
    samples %= SAMPLES;
    long standing = Arrays.stream(queues).min().orElseThrow();
    long target =
        Math.max(
            limits.queueMillis(), Math.max(sample.usualMillis() / 4, sample.jitterMillis() / 2));
    boolean wasUsed = 2 * aheadBytes >= bytes;
    keptUntil = wasUsed ? now + KEPT_MILLIS + sample.usualMillis() : keptUntil;
    if (standing > target) {
      fullUntil = now + FULL_MILLIS;
      bytes -= sample.bytes() * (standing - target) / (standing + sample.usualMillis());
      bytes = Math.max(bytes, limits.leastWindowBytes());
    } else if (wasUsed && queueMillis < target) {
      long gain = sample.bytes() * (target - queueMillis) / (target + sample.usualMillis());
      bytes += isFull(now) ? gain / 2 : sample.bytes();
    }
  }
}

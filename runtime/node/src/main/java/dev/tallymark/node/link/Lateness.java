package dev.tallymark.node.link;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * A histogram of how long after their clocks facts reached a depot. Each bucket is at most an
 * eighth wider than its lower bound, so a few dozen cover everything from a millisecond to a month.
 */
public final class Lateness {
  private static final int STEP_BITS = 3;
  private static final int STEPS = 1 << STEP_BITS;
  private static final long MAX_MILLIS = (1L << 40) - 1;
  private static final long MAX_FACTS = 1L << 50;
  private static final int BUCKETS = bucketOf(MAX_MILLIS) + 1;

  /** The facts of each bucket that has any. */
  private final SortedMap<Integer, Long> counts = new TreeMap<>();

  public void add(long millis, long facts) {
    counts.merge(bucketOf(Math.clamp(millis, 0, MAX_MILLIS)), facts, Long::sum);
  }

  public Lateness plus(Lateness other) {
    var sum = new Lateness();
    sum.counts.putAll(counts);
    other.counts.forEach((bucket, facts) -> sum.counts.merge(bucket, facts, Long::sum));
    return sum;
  }

  public long facts() {
    return counts.values().stream().mapToLong(facts -> facts).sum();
  }

  /** An allowance under which at least this share would not have been late. Empty with no facts. */
  public OptionalLong allowanceToKeep(double share) {
    long wanted = (long) Math.ceil(share * facts() - 1e-9);
    long kept = 0;
    for (var bucket : counts.entrySet()) {
      kept += bucket.getValue();
      if (kept >= wanted) {
        return OptionalLong.of(startOf(bucket.getKey() + 1));
      }
    }
    return OptionalLong.empty();
  }

  /** How many would surely not have been late under this allowance. */
  public long keptBy(long allowanceMillis) {
    return counts.entrySet().stream()
        .filter(bucket -> startOf(bucket.getKey() + 1) <= allowanceMillis)
        .mapToLong(Map.Entry::getValue)
        .sum();
  }

  void write(Out out) {
    out.list(
        counts.entrySet(), (bucket, o) -> o.natural(bucket.getKey()).natural(bucket.getValue()));
  }

  static Lateness read(In in) {
    var read = new Lateness();
    for (int left = in.index(); left > 0; left--) {
      read.counts.put(Math.min(in.index(), BUCKETS - 1), Math.clamp(in.natural(), 0, MAX_FACTS));
    }
    return read;
  }

  private static int bucketOf(long millis) {
    int shift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(millis) - 1 - STEP_BITS);
    return (int) (shift * STEPS + (millis >> shift));
  }

  private static long startOf(int bucket) {
    int shift = Math.max(0, bucket / STEPS - 1);
    return (long) (bucket - shift * STEPS) << shift;
  }
}

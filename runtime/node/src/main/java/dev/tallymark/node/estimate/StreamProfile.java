package dev.tallymark.node.estimate;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.List;

/**
 * One stream's traffic at one depot, from a sample of its log. It holds counts, and no value of any
 * fact but the latest clock.
 *
 * @param stored how many facts the log holds
 * @param busiestDay the facts in the busiest 24 hours of the last few days of event time
 * @param hours how many of those 24 hours the stream had begun in, from 1 to 24
 * @param sampled how many facts {@code distinct} is of
 * @param distinct for each column, how many values those facts have. It is 0 for a private column.
 */
public record StreamProfile(
    int stream,
    long stored,
    long busiestDay,
    int hours,
    long latestClock,
    int sampled,
    List<Integer> distinct) {
  /** A young stream is taken to go on as it has begun. */
  double factsPerDay() {
    return busiestDay * 24.0 / Math.clamp(hours, 1, 24);
  }

  int distinctIn(int column) {
    return column < distinct.size() ? distinct.get(column) : 0;
  }

  void write(Out out) {
    out.natural(stream).natural(stored).natural(busiestDay).natural(hours).signed(latestClock);
    out.natural(sampled).list(distinct, (count, o) -> o.natural(count));
  }

  static StreamProfile read(In in) {
    return new StreamProfile(
        in.index(),
        in.natural(),
        in.natural(),
        in.index(),
        in.signed(),
        in.index(),
        in.list(In::index));
  }
}

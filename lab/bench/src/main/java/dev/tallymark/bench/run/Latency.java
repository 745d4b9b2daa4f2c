package dev.tallymark.bench.run;

import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/** Delays, in microseconds. */
public final class Latency {
  /** Stands for an answer that never came. */
  static final long FOR_EVER = 86_400 * Timetable.SECOND;

  private final Histogram histogram = new ConcurrentHistogram(FOR_EVER, 3);

  void add(long delay) {
    histogram.recordValue(Math.clamp(delay, 0, FOR_EVER));
  }

  Report.Spread spread() {
    return new Report.Spread(
        histogram.getTotalCount(),
        millis(histogram.getValueAtPercentile(50)),
        millis(histogram.getValueAtPercentile(99)),
        millis(histogram.getMaxValue()));
  }

  private static double millis(long micros) {
    return Math.round(micros / 100.0) / 10.0;
  }
}

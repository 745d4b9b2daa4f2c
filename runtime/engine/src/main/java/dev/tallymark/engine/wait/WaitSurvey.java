package dev.tallymark.engine.wait;

import dev.tallymark.engine.store.Rows;
import dev.tallymark.seal.Depots;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.OptionalLong;

/**
 * Goes through the rows that have several waits, a slice at a time, where they are too many for
 * {@link Holdups} to look at in one step. It keeps only the span of the times at each gate.
 */
public final class WaitSurvey {
  private record Closers(int stream, Depots depots) {}

  private final Deque<Waiting> left = new ArrayDeque<>();
  private final Map<Closers, LongSummaryStatistics> spans = new LinkedHashMap<>();
  private int row = Rows.NONE;

  public WaitSurvey(List<Waiting> all) {
    if (all.stream().mapToLong(Waiting::rowsWithSeveralWaits).sum() > Holdups.MOST_ROWS_LOOKED_AT) {
      all.stream().filter(one -> one.rowsWithSeveralWaits() > 0).forEach(left::add);
    }
  }

  /** Says whether it is done. Rows may come and go between two calls. */
  public boolean run(long rows) {
    for (long seen = 0; seen < rows && !left.isEmpty(); seen++) {
      row = left.getFirst().showWaitsAfter(row, this::note);
      if (row == Rows.NONE) {
        left.removeFirst();
      }
    }
    return left.isEmpty();
  }

  /** The time that it gives for a depot may be only a lower bound. */
  public void addTo(Holdups holdups) {
    spans.forEach(
        (closers, times) ->
            holdups.add(
                closers.stream,
                closers.depots,
                closed ->
                    closed < times.getMax()
                        ? OptionalLong.of(Math.max(times.getMin(), closed + 1))
                        : OptionalLong.empty()));
  }

  private void note(Gate gate, long time) {
    spans
        .computeIfAbsent(new Closers(gate.stream, gate.depots), _ -> new LongSummaryStatistics())
        .accept(time);
  }
}

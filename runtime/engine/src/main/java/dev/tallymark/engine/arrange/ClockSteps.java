package dev.tallymark.engine.arrange;

import dev.tallymark.engine.Values;
import dev.tallymark.seal.Out;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Gatherers;

/** Sorts rows that have come together into steps of event time. */
final class ClockSteps {
  /** Beyond so many, neighbours are joined. Otherwise scattered clocks could each get a segment. */
  private static final int MOST_STEPS = 1_024;

  /** The rows whose clocks lie in the step that begins at {@code start}, or just before it. */
  record Step(long start, List<byte[]> pieces) {}

  private ClockSteps() {}

  /** Oldest first. Within a step, rows keep their order. */
  static List<Step> of(List<byte[]> pieces, int width, int clockColumn, long stepMillis) {
    var byStart = new TreeMap<Long, Out>();
    var values = new Values.Reader();
    for (byte[] piece : pieces) {
      for (values.open(piece); values.hasMore(); ) {
        int from = values.position();
        long clock = 0;
        for (int column = 0; column < width; column++) {
          var _ = values.next();
          clock = column == clockColumn ? values.number() : clock;
        }
        byStart
            .computeIfAbsent(clock - Math.floorMod(clock, stepMillis), _ -> new Out())
            .raw(piece, from, values.position() - from);
      }
    }
    return byStart.entrySet().stream()
        .gather(Gatherers.windowFixed(1 + byStart.size() / MOST_STEPS))
        .map(
            some ->
                new Step(
                    some.getLast().getKey(),
                    some.stream().map(step -> step.getValue().toBytes()).toList()))
        .toList();
  }
}

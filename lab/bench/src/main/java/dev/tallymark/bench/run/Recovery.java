package dev.tallymark.bench.run;

import java.util.Locale;
import java.util.Optional;

/**
 * How the fleet came back from an outage.
 *
 * @param catchUpSeconds from the outage's end until every program is within a second of the
 *     timetable again; empty if that never happened
 * @param lostSeconds of event time
 */
public record Recovery(
    long backlogFacts, long lostSeconds, Optional<Double> catchUpSeconds, Heap heap) {
  /**
   * Of the fullest tally node, in MiB. Each figure but {@code highest} is the lowest reading of
   * five seconds, which leaves out much of the garbage.
   */
  public record Heap(long before, long peak, long after, long highest) {}

  String text() {
    String speed =
        catchUpSeconds
            .map(
                took ->
                    String.format(
                        Locale.ROOT,
                        "caught up in %.1f s, %.1f times real time",
                        took,
                        lostSeconds / took))
            .orElse("NEVER CAUGHT UP");
    return "outage: %d s of event time, %d facts held back; %s; tally heap %d MiB before, %d at the peak (%d with garbage), %d after"
        .formatted(
            lostSeconds, backlogFacts, speed, heap.before, heap.peak, heap.highest, heap.after);
  }
}

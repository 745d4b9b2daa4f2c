package dev.tallymark.bench.run;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/**
 * How long answers took: from when the close that one needs was due, or for a monotone one its last
 * fact, to its first copy at a subscriber. One that never came waits for ever.
 */
final class Waits {
  private record Floor(long due, String depots) {}

  private final Timetable timetable;
  private final Pauses pauses;
  private final Timeline timeline;
  private final String kind;
  private final SortedMap<String, List<Cluster.Node>> sites;
  private final Map<Floor, Long> floors = new HashMap<>();
  private final Map<String, Boolean> needsOutage = new HashMap<>();
  private final Latency all = new Latency();
  private final Latency unpaused = new Latency();
  private final Latency pastFloor = new Latency();
  private final LongPredicate counted;
  private long early;

  /** Of only the answers that were due at the {@code counted} moments. */
  Waits(Run run, String kindInTimeline, LongPredicate counted) {
    this.counted = counted;
    kind = kindInTimeline;
    timeline = run.totals().timeline();
    timetable = run.timetable();
    pauses = run.pauses();
    sites = run.cluster().sites();
  }

  synchronized void add(Judge.Expected answer) {
    long due =
        answer.need().isPresent()
            ? timetable.second(timetable.closeFor(answer.need().getAsLong()))
            : answer.sent();
    long arrival = answer.arrival().orElse(due + Latency.FOR_EVER);
    if (answer.need().isPresent() && answer.arrival().isPresent()) {
      arrival -= timetable.offsets().behind(answer.depots()); // as the slowest of its depots saw it
      early += due > timetable.second(0) && arrival < due - 2 * timetable.offsets().error() ? 1 : 0;
    }
    if (counted.test(due)) {
      long floor =
          answer.depots().isEmpty()
              ? due
              : floors.computeIfAbsent(new Floor(due, answer.depots()), this::floorOf);
      boolean hindered =
          floor != due
              || timetable.endsOutage(due)
              || needsOutage.computeIfAbsent(
                  answer.depots(), depots -> named(depots).anyMatch(timetable::hasOutage));
      all.add(arrival - due);
      timeline.add(kind, due, arrival - due);
      (hindered ? pastFloor : unpaused).add(arrival - floor);
    }
  }

  /** The answers that came before their close was even due. */
  synchronized long early() {
    return early;
  }

  Report.Wait summary() {
    return new Report.Wait(all.spread(), unpaused.spread(), pastFloor.spread());
  }

  /** When the depots that are needed could first have closed. */
  private long floorOf(Floor floor) {
    return named(floor.depots)
        .mapToLong(
            depot ->
                pauses.allAwake(
                    requireNonNull(sites.get(depot)), timetable.reachable(depot, floor.due)))
        .max()
        .orElseThrow();
  }

  private Stream<String> named(String depots) {
    List<String> named = List.of(depots.split(",", -1));
    return (named.contains("all") ? sites.keySet() : named).stream();
  }
}

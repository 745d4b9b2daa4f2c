package dev.tallymark.simulator;

import static java.util.Objects.requireNonNull;

import dev.tallymark.oracle.Fact;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Roster;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * What some depots had committed at one moment. The others count as having no facts and no closes.
 *
 * @param closes by depot and stream
 */
record Heard(List<Fact> facts, SortedMap<String, List<Long>> closes, long horizon) {
  static Heard of(Cluster cluster, Predicate<DepotRecord> counts) {
    var facts = new ArrayList<Fact>();
    var closes = new TreeMap<String, List<Long>>();
    long horizon = Time.NEVER;
    for (DepotRecord depot : cluster.depots().values()) {
      boolean heard = counts.test(depot);
      closes.put(
          depot.name(),
          IntStream.range(0, Revisions.NEWEST.streams().size())
              .mapToObj(stream -> heard ? depot.closed(stream) : Time.NEVER)
              .toList());
      if (heard) {
        facts.addAll(depot.facts());
        horizon = Math.max(horizon, depot.horizon());
      }
    }
    return new Heard(facts, closes, horizon);
  }

  /** How far every depot had closed every stream. */
  long through() {
    return closes.values().stream().flatMap(List::stream).reduce(Time.FOR_EVER, Math::min);
  }

  Cut cut(int streams) {
    var roster = new Roster(closes.keySet());
    return new Cut(
        roster,
        streams,
        horizon,
        (stream, depot) -> requireNonNull(closes.get(roster.names().get(depot))).get(stream));
  }
}

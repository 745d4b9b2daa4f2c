package dev.tallymark.simulator;

import static java.util.Objects.requireNonNull;

import dev.tallymark.oracle.Fact;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Roster;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * What the depots had committed at one moment, or a part of that. A lost site counts for nothing.
 *
 * @param closes by depot and stream
 */
record Heard(List<Fact> facts, SortedMap<String, List<Long>> closes, long horizon) {
  /** {@code limits} says up to what time each depot's facts and closes count. */
  static Heard of(Cluster cluster, ToLongFunction<DepotRecord> limits) {
    var facts = new ArrayList<Fact>();
    var closes = new TreeMap<String, List<Long>>();
    long horizon = Time.NEVER;
    for (DepotRecord depot : cluster.depots().values()) {
      long limit = depot.isLost() ? Time.NEVER : limits.applyAsLong(depot);
      closes.put(
          depot.name(),
          IntStream.range(0, Revisions.NEWEST.streams().size())
              .mapToObj(stream -> Math.min(limit, depot.closed(stream)))
              .toList());
      depot.facts().stream().filter(fact -> fact.clock() <= limit).forEach(facts::add);
      horizon = Math.max(horizon, Math.min(limit, depot.horizon()));
    }
    return new Heard(facts, closes, horizon);
  }

  /** All that was ever committed, in a fleet with one more depot, which has closed nothing. */
  static Heard besideASilentDepot(Cluster cluster) {
    var facts = new ArrayList<Fact>();
    var closes = new TreeMap<String, List<Long>>();
    int streams = Revisions.NEWEST.streams().size();
    long horizon = Time.NEVER;
    for (DepotRecord depot : cluster.depots().values()) {
      facts.addAll(depot.facts());
      closes.put(depot.name(), Collections.nCopies(streams, Time.FOR_EVER));
      horizon = Math.max(horizon, depot.horizon());
    }
    closes.put("silent", Collections.nCopies(streams, Time.NEVER));
    return new Heard(facts, closes, horizon);
  }

  /** How far each of these depots had closed every stream. */
  long through(Predicate<String> depots) {
    return closes.entrySet().stream()
        .filter(depot -> depots.test(depot.getKey()))
        .flatMap(depot -> depot.getValue().stream())
        .reduce(horizon, Math::min);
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

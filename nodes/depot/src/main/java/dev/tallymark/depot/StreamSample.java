package dev.tallymark.depot;

import dev.tallymark.depot.log.Streams;
import dev.tallymark.engine.Values;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Relation;
import dev.tallymark.node.estimate.StreamProfile;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** One stream's facts by hour of event time, and the variety of its latest facts. */
final class StreamSample {
  private static final long HOUR_MILLIS = 3_600_000;
  private static final int HOURS_KEPT = 72;
  private static final int FACTS_PER_ENTRY = 16;
  private static final int FACTS_KEPT = 128;

  private record Hour(double facts, long latestClock) {
    Hour plus(Hour other) {
      return new Hour(facts + other.facts, Math.max(latestClock, other.latestClock));
    }
  }

  private final int number;
  private final Relation stream;
  private final Streams streams;
  private final TreeMap<Long, Hour> hours = new TreeMap<>();

  /** For each of the latest facts, a hash of each column that is not private. */
  private final Deque<int[]> latest = new ArrayDeque<>();

  StreamSample(int number, Relation stream, Streams streams) {
    this.number = number;
    this.stream = stream;
    this.streams = streams;
  }

  /** Takes an entry that stands for so many entries of the log. */
  void add(List<byte[]> rows, long entries) {
    int taken = Math.min(rows.size(), FACTS_PER_ENTRY);
    double weight = (double) entries * rows.size() / taken;
    for (int i = 0; i < taken; i++) {
      byte[] row = rows.get((int) ((i + 1L) * rows.size() / taken) - 1);
      long clock = streams.clock(number, row);
      hours.merge(Math.floorDiv(clock, HOUR_MILLIS), new Hour(weight, clock), Hour::plus);
      latest.add(
          columns().map(c -> isPrivate(c) ? 0 : Long.hashCode(Values.hash(row, c))).toArray());
    }
    while (hours.size() > HOURS_KEPT) {
      hours.pollFirstEntry();
    }
    while (latest.size() > FACTS_KEPT) {
      latest.remove();
    }
  }

  /** Empty if it has seen no fact. {@code closed} is how many stored facts are closed. */
  Optional<StreamProfile> profile(long closed) {
    if (hours.isEmpty()) {
      return Optional.empty();
    }
    // Not simply the last day, or one fact with a clock in the future would hide all the others.
    SortedMap<Long, Hour> busiest = new TreeMap<>();
    for (long first : hours.keySet()) {
      SortedMap<Long, Hour> day = hours.subMap(first, first + 24);
      busiest = facts(day) >= facts(busiest) ? day : busiest;
    }
    long begun = busiest.lastKey() - hours.firstKey() + 1;
    SortedMap<Long, Hour> sinceThen =
        hours.subMap(busiest.firstKey(), busiest.lastKey() + HOURS_KEPT);
    return Optional.of(
        new StreamProfile(
            number,
            Math.max(closed, Math.round(facts(hours))),
            Math.round(facts(busiest)),
            (int) Math.min(24, begun),
            sinceThen.lastEntry().getValue().latestClock,
            latest.size(),
            columns().mapToObj(column -> isPrivate(column) ? 0 : distinct(column)).toList()));
  }

  private int distinct(int column) {
    return (int) latest.stream().mapToInt(hashes -> hashes[column]).distinct().count();
  }

  private static double facts(Map<Long, Hour> hours) {
    return hours.values().stream().mapToDouble(Hour::facts).sum();
  }

  private IntStream columns() {
    // Stored rows may lack the added columns, so those are not sampled.
    return IntStream.range(0, streams.known().newest().layout(stream).original());
  }

  private boolean isPrivate(int column) {
    return stream.columns().get(column).role() == Column.Role.PRIVATE;
  }
}

package dev.tallymark.bench.run;

import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** The worst delay of each kind in each measured second, to hold against the nodes' logs. */
public final class Timeline {
  private final Map<String, Map<Long, Long>> worst = new ConcurrentHashMap<>();

  /** Both are in microseconds. */
  void add(String kind, long due, long delay) {
    worst
        .computeIfAbsent(kind, _ -> new ConcurrentHashMap<>())
        .merge(due / Timetable.SECOND, delay / 1000, Math::max);
  }

  /** Milliseconds, by kind and by the second since 1970 in which the thing was due. */
  SortedMap<String, SortedMap<Long, Long>> summary() {
    return worst.entrySet().stream()
        .collect(
            Collectors.toMap(
                Map.Entry::getKey,
                kind -> new TreeMap<>(kind.getValue()),
                (first, _) -> first,
                TreeMap::new));
  }
}

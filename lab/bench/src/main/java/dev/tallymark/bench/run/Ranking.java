package dev.tallymark.bench.run;

import static java.util.stream.Collectors.toMap;

import java.util.LinkedHashMap;
import java.util.Map;

/** Picks what a report has room for. */
final class Ranking {
  private Ranking() {}

  /** The entries with the greatest values, greatest first. */
  static Map<String, Long> greatest(Map<String, Long> values, int count) {
    return values.entrySet().stream()
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .limit(count)
        .collect(toMap(Map.Entry::getKey, Map.Entry::getValue, Math::max, LinkedHashMap::new));
  }
}

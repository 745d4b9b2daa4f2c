package dev.tallymark.tally.twin;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** The depots that refuse a twin's order, since they have let the next part of their log expire. */
final class Refusals {
  private final SortedMap<String, List<Long>> programsByDepot = new TreeMap<>();
  private long heard;

  void heard(String depot, List<Long> programs) {
    heard += programs.equals(programsByDepot.put(depot, programs)) ? 0 : 1;
  }

  void forget(String depot) {
    programsByDepot.remove(depot);
  }

  boolean isEmpty() {
    return programsByDepot.isEmpty();
  }

  /** A copy, with the programs that each depot refuses. */
  SortedMap<String, List<Long>> byDepot() {
    return new TreeMap<>(programsByDepot);
  }

  /** Rises with each new refusal. */
  long count() {
    return heard;
  }
}

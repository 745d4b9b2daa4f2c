package dev.tallymark.node.link;

import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** One end of a standing connection between two state machines, across any number of flows. */
public sealed interface Link permits Inlink, Outlink {
  void stop();

  /** Stops the links that are no longer wanted, and starts those that are missing. */
  static <K, L extends Link> void keepOnly(Map<K, L> links, List<K> wanted, Function<K, L> start) {
    links.entrySet().stream()
        .filter(link -> !wanted.contains(link.getKey()))
        .forEach(link -> link.getValue().stop());
    links.keySet().retainAll(wanted);
    wanted.forEach(key -> links.computeIfAbsent(key, start));
  }
}

package dev.tallymark.tally.arrange;

import dev.tallymark.analyzer.plan.ArrangementSpec;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.stream.Collectors;

/** A stream and how it is indexed. Only tables that agree in this can share an arrangement. */
record StreamKey(int stream, int key, OptionalInt home) {
  static StreamKey of(ArrangementSpec spec) {
    return new StreamKey(spec.stream(), spec.key(), spec.home());
  }

  /** Each list is in the order of creation. It leaves out those that nobody may read yet. */
  static Map<StreamKey, List<SharedArrangement>> group(Collection<SharedArrangement> all) {
    return all.stream()
        .filter(one -> one.supply.phase != Supply.Phase.COPYING)
        .collect(
            Collectors.groupingBy(one -> of(one.spec()), LinkedHashMap::new, Collectors.toList()));
  }
}

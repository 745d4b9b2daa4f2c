package dev.tallymark.tally.arrange;

import dev.tallymark.analyzer.plan.ArrangementSpec;
import dev.tallymark.analyzer.plan.ArrangementSpec.Guard;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Finds the arrangements that cover a table, without a look at those that are guarded by other
 * constants. Each is filed under the one of its guards that the fewest others were filed under.
 */
final class CoverIndex {
  private final List<SharedArrangement> unguarded = new ArrayList<>();
  private final Map<Guard, List<SharedArrangement>> byGuard = new HashMap<>();

  CoverIndex(Collection<SharedArrangement> all) {
    for (SharedArrangement one : all) {
      one.spec().guards().stream()
          .map(guard -> byGuard.computeIfAbsent(guard, _ -> new ArrayList<>()))
          .min(Comparator.comparingInt(List::size))
          .orElse(unguarded)
          .add(one);
    }
  }

  List<SharedArrangement> covering(ArrangementSpec table) {
    return Stream.concat(
            unguarded.stream(),
            table.guards().stream().flatMap(one -> byGuard.getOrDefault(one, List.of()).stream()))
        .filter(one -> one.spec().covers(table))
        .toList();
  }
}

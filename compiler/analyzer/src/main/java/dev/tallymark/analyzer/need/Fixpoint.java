package dev.tallymark.analyzer.need;

import dev.tallymark.analyzer.ir.Dependencies;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.function.Predicate;

/** The order in which summaries are worked out. */
final class Fixpoint {
  private Fixpoint() {}

  /** Brings one relation's summary up to date. */
  interface Update {
    /**
     * @param changes how often it has changed so far
     * @return whether it changed again
     */
    boolean run(String relation, int changes);
  }

  /** The components of the relation and of all beneath it that are not done, lowest first. */
  static List<List<String>> missing(
      Dependencies dependencies, String relation, Predicate<String> done) {
    return dependencies.beneath(List.of(relation), done).stream()
        .map(dependencies::componentOf)
        .distinct()
        .sorted()
        .map(dependencies.components()::get)
        .toList();
  }

  /** Updates the component's relations until none changes. */
  static void solve(Dependencies dependencies, List<String> component, Update update) {
    var readers = new HashMap<String, List<String>>();
    for (String relation : component) {
      for (String read : dependencies.reads(relation)) {
        readers.computeIfAbsent(read, _ -> new ArrayList<>()).add(relation);
      }
    }
    var changes = new HashMap<String, Integer>();
    var stale = new LinkedHashSet<>(component);
    while (!stale.isEmpty()) {
      String relation = stale.removeFirst();
      if (update.run(relation, changes.getOrDefault(relation, 0))) {
        changes.merge(relation, 1, Integer::sum);
        stale.addAll(readers.getOrDefault(relation, List.of()));
      }
    }
  }
}

package dev.tallymark.oracle;

import dev.tallymark.oracle.ChangeChain.Step;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** Takes changes, facts and rows of tables from a failing chain, for as long as it still fails. */
final class ChainShrinker {
  private final Predicate<ChangeChain> fails;
  private ChangeChain smallest;

  private ChainShrinker(ChangeChain failing, Predicate<ChangeChain> fails) {
    this.smallest = failing;
    this.fails = fails;
  }

  static ChangeChain shrink(ChangeChain failing, Predicate<ChangeChain> fails) {
    var shrinker = new ChainShrinker(failing, fails);
    shrinker.dropFacts();
    shrinker.dropSteps();
    failing.steps().getFirst().version().statics().keySet().forEach(shrinker::dropRows);
    shrinker.dropFacts();
    return shrinker.smallest;
  }

  private void dropFacts() {
    drop(
        smallest.steps().getFirst().version().facts(),
        gone -> each(version -> version.withHistory(without(version.history(), gone))));
  }

  private void dropSteps() {
    for (int place = smallest.steps().size() - 1; place >= 0; place--) {
      var steps = new ArrayList<>(smallest.steps());
      Step dropped = steps.remove(place);
      if (place == 0 && !steps.isEmpty()) {
        steps.set(0, new Step(steps.getFirst().version(), dropped.beginning()));
      }
      if (!steps.isEmpty() && fails.test(smallest.with(steps))) {
        smallest = smallest.with(steps);
      }
    }
  }

  private void dropRows(String table) {
    Function<Case, List<List<Object>>> rowsOf = one -> one.statics().getOrDefault(table, List.of());
    drop(
        smallest.steps().stream()
            .flatMap(s -> rowsOf.apply(s.version()).stream())
            .distinct()
            .toList(),
        gone ->
            each(
                version -> {
                  var tables = new LinkedHashMap<>(version.statics());
                  tables.put(table, without(rowsOf.apply(version), gone));
                  return version.withStatics(tables);
                }));
  }

  /** Tries halves, then quarters, and so on. */
  private <T> void drop(List<T> all, Function<List<T>, ChangeChain> lacking) {
    var left = new ArrayList<>(all);
    for (int run = left.size(); run > 0; run /= 2) {
      for (int from = 0; from < left.size(); ) {
        List<T> part = left.subList(from, Math.min(from + run, left.size()));
        ChangeChain smaller = lacking.apply(part);
        if (fails.test(smaller)) {
          smallest = smaller;
          part.clear();
        } else {
          from += run;
        }
      }
    }
  }

  private ChangeChain each(UnaryOperator<Case> change) {
    return smallest.with(
        smallest.steps().stream()
            .map(s -> new Step(change.apply(s.version()), s.beginning()))
            .toList());
  }

  private static <T> List<T> without(List<T> all, List<? extends T> gone) {
    return all.stream().filter(one -> !gone.contains(one)).toList();
  }
}

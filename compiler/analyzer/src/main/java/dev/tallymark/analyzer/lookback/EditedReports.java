package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.lookback.Derivations.Way;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Term;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** What an edit would do to the totals of the outputs that both versions have. */
public final class EditedReports {
  private final List<LongerWindow> longerWindows = new ArrayList<>();
  private final List<String> countedAgain = new ArrayList<>();

  public EditedReports(ReportKeys old, ReportKeys next) {
    for (String output : next.version().program().outputs()) {
      if (!old.version().program().outputs().contains(output)
          || RuleTexts.areSame(old.version().program(), next.version().program(), output)) {
        continue;
      }
      Optional<List<Integer>> key = next.of(output);
      boolean altersItsKey = old.hasATotalInItsKey(output) && next.hasATotalInItsKey(output);
      if (!altersItsKey && key.isPresent() && key.equals(old.of(output))) {
        if (old.startsOf(output, key.get()).orElse(null) instanceof LongerWindow.Starts before
            && next.startsOf(output, key.get()).orElse(null) instanceof LongerWindow.Starts after
            && before.length() < after.length()) {
          longerWindows.add(new LongerWindow(output, before, after));
        }
      } else if (altersItsKey || mayWaitLonger(old, next, output)) {
        countedAgain.add(output);
      }
    }
  }

  public List<LongerWindow> longerWindows() {
    return List.copyOf(longerWindows);
  }

  /**
   * The outputs with no key whose totals become final later, and those whose key holds a total. A
   * group that has had its total would get another, and the log could not tell that from the total
   * of another group.
   */
  public List<String> countedAgain() {
    return List.copyOf(countedAgain);
  }

  /** Whether the output's totals are final at the same times under both texts. */
  static boolean waitAlike(ReportKeys one, ReportKeys other, String output) {
    return !one.waysWithTotals(output, true).isEmpty()
        && !mayWaitLonger(one, other, output)
        && !mayWaitLonger(other, one, output);
  }

  private static boolean mayWaitLonger(ReportKeys old, ReportKeys next, String output) {
    boolean isLater = old.version().longestLateness() < next.version().longestLateness();
    List<Way> ways = old.waysWithTotals(output, true);
    Map<String, List<RowTest>> before = waitsOfTotals(old, ways);
    var again = new ArrayList<>(next.waysWithTotals(output, isLater));
    again.removeIf(way -> ways.stream().allMatch(other -> haveOtherLabels(way, other)));
    return waitsOfTotals(next, again).entrySet().stream()
        .filter(own -> before.containsKey(own.getKey()))
        .anyMatch(
            own ->
                own.getValue().stream()
                    .anyMatch(
                        wait ->
                            before.getOrDefault(own.getKey(), List.of()).stream()
                                .noneMatch(other -> other.covers(wait, next.version().needs()))));
  }

  static boolean haveOtherLabels(Way one, Way other) {
    Map<Integer, String> others = labelsOf(other);
    return labelsOf(one).entrySet().stream()
        .anyMatch(
            label ->
                !others.getOrDefault(label.getKey(), label.getValue()).equals(label.getValue()));
  }

  private static Map<Integer, String> labelsOf(Way way) {
    var labels = new TreeMap<Integer, String>();
    for (Literal literal : way.body()) {
      if (literal
              instanceof Literal.Comparison(var operator, var shown, Term.Symbol(String text), _)
          && operator == Literal.Operator.EQUAL
          && way.row().contains(shown)) {
        labels.put(way.row().indexOf(shown), text);
      }
    }
    return labels;
  }

  /** By the stream, or "tick", whose row bounds them. No filter is left in them. */
  private static Map<String, List<RowTest>> waitsOfTotals(ReportKeys keys, List<Way> ways) {
    Derivations version = keys.version();
    var waits = new OpenWaits(version, ways);
    var found = new TreeMap<String, List<RowTest>>();
    for (Way way : ways) {
      for (Literal literal : way.body()) {
        Optional<String> source =
            version
                .streamOf(literal)
                .map(Relation::name)
                .or(() -> version.tickOf(literal).map(_ -> "tick"));
        if (source.isPresent()) {
          waits.otherWaits(way, (Literal.Atom) literal).stream()
              .filter(test -> !test.ends().isEmpty())
              .forEach(
                  test ->
                      found
                          .computeIfAbsent(source.get(), _ -> new ArrayList<>())
                          .add(test.withoutFilters()));
        }
      }
    }
    return found;
  }
}

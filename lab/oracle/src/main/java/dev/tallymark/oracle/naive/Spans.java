package dev.tallymark.oracle.naive;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Shows that a bound on any positive fact of a derivation bounds all its others. */
final class Spans {
  private final Relations relations;
  private final Set<String> entered = new HashSet<>();
  private boolean bounded = true;

  private Spans(Relations relations) {
    this.relations = relations;
  }

  /** False if it cannot be shown, as for any recursion. */
  static boolean areBounded(Relations relations, String relation) {
    var spans = new Spans(relations);
    spans.boundsFromEachFact(relation, List.of());
    return spans.bounded;
  }

  /** For each positive fact beneath an atom, what a bound on its clock says of the arguments. */
  private List<UpperBounds> boundsFromEachFact(String relation, List<String> arguments) {
    var found = new ArrayList<UpperBounds>();
    bounded &= entered.add(relation);
    for (Clause rule : bounded ? relations.rulesOf(relation) : List.<Clause>of()) {
      List<Subgoal> body = rule.body();
      for (Subgoal subgoal : body) {
        for (UpperBounds own : boundsFromEachFact(subgoal, rule)) {
          UpperBounds all = own.within(body);
          List<Subgoal> others = new ArrayList<>(body);
          if (!(subgoal instanceof Subgoal.Fold)) {
            others.remove(subgoal);
          }
          bounded = bounded && others.stream().allMatch(other -> isBounded(other, rule, all));
          found.add(all.renamed(rule.head().subList(0, arguments.size()), arguments));
        }
      }
    }
    entered.remove(relation);
    return found;
  }

  private List<UpperBounds> boundsFromEachFact(Subgoal subgoal, Clause rule) {
    return switch (subgoal) {
      case Subgoal.Tick tick -> List.of(UpperBounds.of(tick.time(), 0));
      case Subgoal.Match match when relations.isStream(match.relation()) ->
          List.of(UpperBounds.of(relations.clockOf(match), 0));
      case Subgoal.Match match -> boundsFromEachFact(match.relation(), match.arguments());
      case Subgoal.Fold fold when mayHavePositiveFacts(fold, rule) -> {
        List<String> outer =
            rule.body().stream()
                .filter(one -> !(one instanceof Subgoal.Point))
                .flatMap(one -> one.variables().stream())
                .toList();
        var found = new ArrayList<UpperBounds>();
        for (List<Subgoal> branch : fold.body()) {
          for (Subgoal part : branch) {
            boundsFromEachFact(part, rule)
                .forEach(own -> found.add(own.within(branch).renamed(outer, outer)));
          }
        }
        yield found;
      }
      default -> List.of();
    };
  }

  private boolean isBounded(Subgoal subgoal, Clause rule, UpperBounds bounds) {
    return switch (subgoal) {
      case Subgoal.Tick tick -> bounds.greatest(tick.time()) != UpperBounds.NONE;
      case Subgoal.Match match when relations.isStream(match.relation()) ->
          bounds.greatest(relations.clockOf(match)) != UpperBounds.NONE;
      case Subgoal.Match match -> areRulesBounded(match, bounds);
      case Subgoal.Fold fold when mayHavePositiveFacts(fold, rule) ->
          fold.body().stream().allMatch(branch -> isBounded(branch, rule, bounds));
      default -> true;
    };
  }

  private boolean isBounded(List<Subgoal> body, Clause rule, UpperBounds outer) {
    UpperBounds bounds = outer.within(body);
    return body.stream().allMatch(subgoal -> isBounded(subgoal, rule, bounds));
  }

  /** A min or a max may have witnesses. */
  private static boolean mayHavePositiveFacts(Subgoal.Fold fold, Clause rule) {
    return Scoping.isExtreme(fold) || FoldUse.of(fold, rule) != FoldUse.WAITS;
  }

  private boolean areRulesBounded(Subgoal.Match atom, UpperBounds bounds) {
    if (!entered.add(atom.relation())) {
      return false;
    }
    boolean all =
        relations.rulesOf(atom.relation()).stream()
            .allMatch(
                rule ->
                    isBounded(rule.body(), rule, bounds.renamed(atom.arguments(), rule.head())));
    entered.remove(atom.relation());
    return all;
  }
}

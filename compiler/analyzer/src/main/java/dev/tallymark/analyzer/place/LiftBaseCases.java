package dev.tallymark.analyzer.place;

import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.rewrite.Feeds;
import dev.tallymark.analyzer.rewrite.Namespace;
import dev.tallymark.analyzer.rewrite.Steps;
import dev.tallymark.language.core.Literal;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Gives each base case of a recursion a relation of its own, unless depots derive it. It can then
 * be worked out by whatever key suits it, and only its results go where the recursion is.
 */
final class LiftBaseCases {
  private LiftBaseCases() {}

  static List<Step> apply(Division division, Namespace names) {
    Feeds feeds = division.feeds();
    Set<String> recursive =
        feeds.dependencies().components().stream()
            .filter(feeds.dependencies()::recursive)
            .flatMap(List::stream)
            .collect(Collectors.toSet());
    var steps = new ArrayList<>(division.ambient());
    steps.addAll(division.atDepots());
    for (Step step : division.onShards()) {
      String relation = step.head().relation();
      List<Literal.Atom> atoms = Steps.atoms(step);
      if (recursive.contains(relation)
          && atoms.stream().noneMatch(atom -> feeds.recurses(relation, atom))
          && !joinsSurvivorsWithLinks(step, division)
          && !continuesTheWhole(step, division, recursive)
          && feeds.feed(atoms).compareTo(Feeds.Feed.TICKS) >= 0) {
        String base = names.declareLike(relation + "/base", relation);
        steps.add(Steps.withHead(step, Steps.renamed(step.head(), base)));
        steps.add(Steps.copy(relation, base, names));
      } else {
        steps.add(step);
      }
    }
    return steps;
  }

  /**
   * A start or a stretch splits a recursion in two, and the later part begins by one more link from
   * the whole. Both follow the same links, so a key of its own would only store those once more.
   */
  private static boolean continuesTheWhole(Step base, Division division, Set<String> recursive) {
    String relation = base.head().relation();
    return base instanceof Step.Join
        && Steps.inputs(base).stream().anyMatch(recursive::contains)
        && division.onShards().stream()
            .anyMatch(
                step -> step.head().equals(base.head()) && Steps.inputs(step).contains(relation));
  }

  /** Survivors are few, and the links go where the recursion is anyway. */
  private static boolean joinsSurvivorsWithLinks(Step base, Division division) {
    Set<String> links = new HashSet<>();
    Set<String> survivors = new HashSet<>();
    String relation = base.head().relation();
    for (Step step : division.onShards()) {
      if (step instanceof Step.Decide) {
        survivors.add(step.head().relation());
      } else if (step.head().relation().equals(relation) && Steps.inputs(step).contains(relation)) {
        links.addAll(Steps.inputs(step));
      }
    }
    List<String> inputs = Steps.inputs(base);
    return base instanceof Step.Join
        && inputs.stream().anyMatch(survivors::contains)
        && inputs.stream().anyMatch(links::contains)
        && inputs.stream().allMatch(input -> survivors.contains(input) || links.contains(input));
  }
}

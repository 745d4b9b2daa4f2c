package dev.tallymark.analyzer.place;

import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.rewrite.Feeds;
import dev.tallymark.analyzer.rewrite.Namespace;
import dev.tallymark.analyzer.rewrite.Narrowness;
import dev.tallymark.analyzer.rewrite.Steps;
import dev.tallymark.language.core.Literal.Atom;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Gives a step one copy for each rule of a union that it reads, if those rules each select from a
 * stream. The copies can search the streams' arrangements, where the union would have to be kept.
 */
final class UnfoldUnions {
  private static final int MAX_COPIES = 9;

  private final Namespace names;
  private final Feeds feeds;
  private final Map<String, List<Step>> unions = new HashMap<>();
  private final Map<String, List<String>> branches = new HashMap<>();
  private final List<Step> result = new ArrayList<>();

  private UnfoldUnions(List<Step> steps, Namespace names) {
    this.names = names;
    feeds = Feeds.of(Steps.program(steps, names));
    var narrowness = new Narrowness(feeds, names);
    steps.forEach(
        step -> unions.computeIfAbsent(step.head().relation(), _ -> new ArrayList<>()).add(step));
    unions
        .values()
        .removeIf(rules -> rules.size() < 2 || !rules.stream().allMatch(this::selectsFacts));
    // The changes of a state are compacted, which they can be only as a whole.
    unions
        .keySet()
        .removeIf(
            name -> narrowness.isNarrow(name) || name.startsWith("+") || name.startsWith("-"));
  }

  static List<Step> apply(List<Step> steps, Namespace names) {
    var pass = new UnfoldUnions(steps, names);
    steps.forEach(step -> pass.result.addAll(pass.copiesOf(step)));
    return List.copyOf(pass.result);
  }

  private List<Step> copiesOf(Step step) {
    List<Atom> joined =
        switch (step) {
          case Step.Join join ->
              Literals.atoms(join.body()).stream().filter(atom -> !feeds.fixed(atom)).toList();
          case Step.Decide decide -> List.of(decide.candidate());
          case Step.Rank _ -> List.of();
        };
    List<Step> copies = List.of(step);
    for (Atom atom : step instanceof Step.Join && joined.size() < 2 ? List.<Atom>of() : joined) {
      if (unions.get(atom.relation()) instanceof List<Step> rules
          && copies.size() * rules.size() <= MAX_COPIES
          && Collections.frequency(Steps.atoms(step), atom) == 1) {
        List<String> parts =
            branches.computeIfAbsent(
                atom.relation(), _ -> rules.stream().map(this::branch).toList());
        copies =
            copies.stream()
                .flatMap(
                    copy ->
                        parts.stream()
                            .map(
                                part ->
                                    Steps.mapAtoms(
                                        copy,
                                        one -> one.equals(atom) ? Steps.renamed(one, part) : one)))
                .toList();
      }
    }
    return copies;
  }

  private String branch(Step rule) {
    String union = rule.head().relation();
    String branch = names.declareLike(union + "/branch", union);
    result.add(Steps.withHead(rule, Steps.renamed(rule.head(), branch)));
    return branch;
  }

  /** Without the clock, a set may be far smaller than the facts behind it. */
  private boolean selectsFacts(Step rule) {
    return StreamSelection.of(rule.head().relation(), List.of(rule), feeds, names)
        .filter(
            selection ->
                selection.hasClock() && selection.subjectInHead() >= 0 && selection.worksOnTokens())
        .isPresent();
  }
}

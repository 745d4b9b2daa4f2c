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
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Gives a step one copy for each rule of a union that it reads, if those rules each select from a
 * stream. The copies can search the streams' arrangements, where the union would have to be kept.
 */
final class UnfoldUnions {
  private static final int MAX_COPIES = 9;

  private final Namespace names;
  private Feeds feeds;

  /** The steps as they came, and the branches so far. */
  private final List<Step> known;

  private final Narrowness narrowness;
  private final Map<String, List<Step>> unions = new HashMap<>();
  private final Map<String, List<String>> branches = new HashMap<>();
  private final List<Step> result = new ArrayList<>();

  private UnfoldUnions(List<Step> steps, Namespace names) {
    this.names = names;
    known = new ArrayList<>(steps);
    feeds = Feeds.of(Steps.program(steps, names));
    narrowness = new Narrowness(feeds, names);
  }

  static List<Step> apply(List<Step> steps, Namespace names) {
    var pass = new UnfoldUnions(steps, names);
    Map<String, List<Step>> byHead =
        steps.stream().collect(Collectors.groupingBy(step -> step.head().relation()));
    for (List<String> component : pass.feeds.dependencies().components()) {
      component.forEach(relation -> pass.add(relation, byHead.getOrDefault(relation, List.of())));
    }
    return List.copyOf(pass.result);
  }

  /** A selection from a union becomes a union itself. */
  private void add(String relation, List<Step> written) {
    List<Step> rules = written.stream().flatMap(step -> copiesOf(step).stream()).toList();

    if (rules.size() > 1
        && rules.size() <= MAX_COPIES
        && !Steps.changesAState(relation)
        && !narrowness.isNarrow(relation)
        && selectFacts(rules)) {
      unions.put(relation, rules);
    }
    result.addAll(rules);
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
    for (Atom atom : joined) {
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
    known.add(result.getLast());
    feeds = Feeds.of(Steps.program(known, names));
    return branch;
  }

  /** Without the clock, a set may be far smaller than the facts behind it. */
  private boolean selectFacts(List<Step> rules) {
    List<StreamSelection> selections =
        rules.stream()
            .flatMap(rule -> selectionOf(rule).stream())
            .filter(StreamSelection::worksOnTokens)
            .toList();
    return selections.size() == rules.size()
        && selections.stream().anyMatch(one -> one.hasClock() && one.subjectInHead() >= 0);
  }

  private Optional<StreamSelection> selectionOf(Step rule) {
    return StreamSelection.of(
        rule.head().relation(),
        Stream.concat(result.stream(), Stream.of(rule)).toList(),
        feeds,
        names);
  }
}

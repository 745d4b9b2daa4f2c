package dev.tallymark.analyzer.share;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.rewrite.Steps;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Writes the relations in the middle of an extract out in the rules that use them. A depot then
 * sees every constant beside the fact that it tests, and needs no engine for those rules.
 */
public final class UnfoldedExtract {
  private static final int MOST_RULES = 8;
  private static final int MOST_UNFOLDINGS = 16;
  private static final int MOST_LITERALS = 32;

  /** A longer list is searched sooner than its rules would be tried. */
  private static final int MOST_RULES_OF_A_LIST = 2;

  private final Map<String, List<Step>> byHead;
  private final Set<String> changing = new HashSet<>();
  private int unfoldings;

  private UnfoldedExtract(Stage stage) {
    List<Step> steps = stage.strata().stream().flatMap(List::stream).toList();
    byHead = steps.stream().collect(Collectors.groupingBy(step -> step.head().relation()));
    stage.tables().stream()
        .filter(table -> table.relation().kind() instanceof Relation.Stream)
        .forEach(table -> changing.add(table.relation().name()));
    for (Step step : steps) {
      if (!Collections.disjoint(Steps.inputs(step), changing)) {
        changing.add(step.head().relation());
      }
    }
  }

  /** The stage as it is, unless all that it derives on the way can be written out. */
  public static Stage of(Stage stage) {
    if (stage.strata().size() < 2 || stage.strata().size() > MOST_UNFOLDINGS) {
      return stage;
    }
    String sent = stage.sends().getFirst().relation();
    return new UnfoldedExtract(stage)
        .rulesFor(sent)
        .map(
            rules -> {
              var used = new HashSet<>(List.of(sent));
              rules.forEach(rule -> used.addAll(Steps.inputs(rule)));
              return stage.with(
                  stage.tables().stream()
                      .filter(table -> used.contains(table.relation().name()))
                      .toList(),
                  List.of(rules));
            })
        .orElse(stage);
  }

  private Optional<List<Step>> rulesFor(String sent) {
    var open = new ArrayDeque<>(byHead.getOrDefault(sent, List.of()));
    var done = new ArrayList<Step>();
    while (!open.isEmpty()) {
      if (open.size() + done.size() > MOST_RULES
          || !(open.remove() instanceof Step.Join rule)
          || rule.body().size() > MOST_LITERALS) {
        return Optional.empty();
      }
      Atom use =
          Steps.atoms(rule).stream()
              .filter(atom -> byHead.containsKey(atom.relation()))
              .findFirst()
              .orElse(null);
      if (use == null) {
        done.add(rule);
        continue;
      }
      List<Step> definitions = requireNonNull(byHead.get(use.relation()));
      if (++unfoldings > MOST_UNFOLDINGS
          || !rule.body().contains(use)
          || !definitions.stream().allMatch(Step.Join.class::isInstance)
          || !(changing.contains(use.relation()) || isShortList(definitions))) {
        return Optional.empty();
      }
      definitions.forEach(definition -> open.add(unfold(rule, use, (Step.Join) definition)));
    }
    return Optional.of(List.copyOf(done)).filter(rules -> !rules.isEmpty());
  }

  /** Anything more would be worked out again for each fact. */
  private static boolean isShortList(List<Step> definitions) {
    return definitions.size() <= MOST_RULES_OF_A_LIST
        && definitions.stream()
            .map(Steps::asRule)
            .allMatch(
                rule ->
                    rule.body().size() <= 1
                        && rule.body().stream().allMatch(Atom.class::isInstance)
                        && rule.head().arguments().containsAll(Variables.of(rule.body()))
                        && rule.head().arguments().stream().noneMatch(Term.Call.class::isInstance));
  }

  private Step unfold(Step.Join rule, Atom use, Step.Join definition) {
    List<Term> head = definition.head().arguments();
    Set<Variable> matched =
        Variables.of(definition.body().stream().filter(Atom.class::isInstance).toList());
    var images = new HashMap<Variable, Term>();
    var equated = new ArrayList<Integer>();
    for (int column = 0; column < head.size(); column++) {
      if (!(head.get(column) instanceof Variable own
          && matched.contains(own)
          && use.arguments().get(column) instanceof Variable given
          && images.putIfAbsent(own, given) == null)) {
        equated.add(column);
      }
    }
    String suffix = " unfolded " + unfoldings;
    var renaming =
        Substitution.by(
            own -> images.getOrDefault(own, new Variable(own.name() + suffix, own.type())));
    var unfolded = new ArrayList<>(renaming.body(definition.body()));
    equated.forEach(
        column ->
            unfolded.add(
                Literals.equal(use.arguments().get(column), renaming.apply(head.get(column)))));
    var body = new ArrayList<>(rule.body());
    int place = body.indexOf(use);
    body.remove(place);
    body.addAll(place, unfolded);
    return new Step.Join(rule.head(), List.copyOf(body));
  }
}

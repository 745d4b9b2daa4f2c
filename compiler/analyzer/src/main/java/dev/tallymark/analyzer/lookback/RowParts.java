package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Rule;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Writes, through the strata, the part of each relation whose rows have a derivation with some
 * subgoal that passes a test. Waiting points still read whole relations, so each row is true.
 */
final class RowParts {
  private final Derivations version;
  private final ProgramDraft draft;
  private final String suffix;
  private final Predicate<List<Literal>> passesAnyway;
  private final Function<Literal, List<List<Literal>>> tests;
  private final ThresholdMembers members;

  private final ArrayDeque<String> pending = new ArrayDeque<>();

  /**
   * @param passesAnyway whether every binding of a body is in the part
   * @param tests for a fact, a tick or a waiting point: what it must meet, in any of these ways
   */
  RowParts(
      Derivations version,
      ProgramDraft draft,
      String suffix,
      Predicate<List<Literal>> passesAnyway,
      Function<Literal, List<List<Literal>>> tests) {
    this.version = version;
    this.draft = draft;
    this.suffix = suffix;
    this.passesAnyway = passesAnyway;
    this.tests = tests;
    members =
        new ThresholdMembers(suffix, version.program(), version.needs(), new StampTests(suffix));
  }

  /** The rules of the relation's part, under its own head. Those that they read are declared. */
  List<Rule> of(String relation) {
    List<Rule> own = rulesOf(relation);
    while (!pending.isEmpty()) {
      String read = pending.remove();

      rulesOf(read).forEach(rule -> draft.add(read + suffix, rule));
    }
    members.rules().forEach(rule -> draft.add(rule.head().relation(), rule));
    return own;
  }

  private List<Rule> rulesOf(String relation) {
    return version.rulesOf(relation).stream()
        .flatMap(
            rule -> cases(rule.body()).stream().map(b -> new Rule(rule.head(), b, rule.span())))
        .toList();
  }

  private List<List<Literal>> cases(List<Literal> body) {
    if (passesAnyway.test(body)) {
      return List.of(body);
    }
    var cases = new LinkedHashSet<List<Literal>>();
    for (int i = 0; i < body.size(); i++) {
      Literal literal = body.get(i);
      if (literal instanceof Literal.Atom atom && version.isDerived(atom)) {
        if (!draft.has(atom.relation() + suffix)) {
          draft.declareLike(atom.relation() + suffix, atom.relation());
          pending.add(atom.relation());
        }
        var changed = new ArrayList<>(body);
        changed.set(i, new Literal.Atom(atom.relation() + suffix, atom.arguments(), atom.span()));
        cases.add(List.copyOf(changed));
      } else if (literal instanceof Literal.Point threshold && version.isThreshold(threshold)) {
        cases.addAll(members.cases(body, threshold, cases(threshold.body())));
        members.relations().forEach(draft::declare);
      } else if (!version.needs().timeless(literal)) {
        tests.apply(literal).forEach(test -> cases.add(Literals.concat(body, test)));
      }
    }
    return List.copyOf(cases);
  }
}

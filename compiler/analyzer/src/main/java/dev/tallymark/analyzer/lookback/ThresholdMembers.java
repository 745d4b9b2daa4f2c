package dev.tallymark.analyzer.lookback;

import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.need.Needs;
import dev.tallymark.analyzer.privacy.PrivateColumns;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term.Variable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/**
 * Writes the test that a threshold has some member of a certain kind. It is made once for each
 * group, since a join of each candidate with each member would take quadratic work.
 */
final class ThresholdMembers {
  private final String suffix;
  private final Needs needs;
  private final PrivateColumns secrets;
  private final StampTests names;
  private final List<Relation> relations = new ArrayList<>();
  private final List<Rule> rules = new ArrayList<>();

  ThresholdMembers(String suffix, Program program, Needs needs, StampTests names) {
    this.suffix = suffix;
    this.needs = needs;
    this.names = names;
    secrets = new PrivateColumns(program);
  }

  /**
   * Bodies that between them have those bindings of this one for which one of the members holds.
   */
  List<List<Literal>> cases(
      List<Literal> body, Literal.Point threshold, List<List<Literal>> members) {
    List<Variable> group = threshold.outer();
    var asking = new ArrayList<>(body);
    asking.removeIf(literal -> literal instanceof Literal.Point && !needs.timeless(literal));
    Set<Variable> bound = Variables.bound(asking, Set.of());
    asking.removeIf(literal -> !bound.containsAll(Variables.of(literal)));
    // A relation of private values could not be held where the rule is decided.
    if (members.isEmpty()
        || group.isEmpty()
        || !bound.containsAll(group)
        || !Collections.disjoint(group, secrets.variables(body).keySet())) {
      return members.stream().map(one -> Literals.concat(body, names.apart(one, group))).toList();
    }
    List<Literal> groups = List.of();
    if (!members.stream().allMatch(one -> Variables.bound(one, Set.of()).containsAll(group))) {
      Literal.Atom asked = declare("groups", group);
      rules.add(new Rule(asked, List.copyOf(asking), threshold.span()));
      groups = List.of(asked);
    }
    Literal.Atom met = declare("met", group);
    for (List<Literal> member : members) {
      rules.add(new Rule(met, Literals.concat(groups, member), threshold.span()));
    }
    return List.of(Literals.concat(body, List.of(met)));
  }

  /** Those that the cases read. */
  List<Relation> relations() {
    return relations;
  }

  List<Rule> rules() {
    return rules;
  }

  private Literal.Atom declare(String what, List<Variable> group) {
    String name = what + " " + relations.size() + suffix;
    relations.add(ProgramDraft.derived(name, group));
    return new Literal.Atom(name, List.copyOf(group), Span.NOWHERE);
  }
}

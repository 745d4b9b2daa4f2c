package dev.tallymark.analyzer.place;

import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.need.Needs;
import dev.tallymark.analyzer.plan.Step;
import dev.tallymark.analyzer.plan.Table;
import dev.tallymark.analyzer.plan.Wait;
import dev.tallymark.analyzer.rewrite.Namespace;
import dev.tallymark.analyzer.rewrite.Steps;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Says when a row is spent if what follows from it is recomputed and not kept. It is then needed
 * until the last derivation that it could take part in, however many steps later.
 *
 * <p>Each recomputed table gets a traced copy with one more column: the clock of some row that a
 * derivation of the tuple used. A row is spent when all traced tuples with its clock are complete,
 * and the analysis of needs says when that is.
 */
final class DerivationSpan {
  private final Namespace names;
  private final Table source;
  private final int clockColumn;
  private final Map<String, String> traced = new HashMap<>();

  private DerivationSpan(Table source, Namespace names) {
    this.names = names;
    this.source = source;
    clockColumn = source.arranged().orElseThrow().clockIndex(names.schema());
  }

  /** The source with its longer life. {@code steps} are those of its stage. */
  static Table extend(
      Table source,
      List<String> recomputed,
      List<Step> atDepots,
      List<Step> steps,
      Namespace names) {
    var span = new DerivationSpan(source, names.copy());
    recomputed.forEach(span::declareTraced);
    var rules = new ArrayList<Rule>();
    atDepots.stream()
        .filter(step -> step.head().relation().equals(source.relation().name()))
        .forEach(step -> rules.add(Steps.asRule(step)));
    for (Step step : steps) {
      if (recomputed.contains(step.head().relation())) {
        rules.add(Steps.asRule(step));
        rules.addAll(span.tracedRules(Steps.asRule(step)));
      }
    }

    Needs needs = Needs.of(span.names.program(rules));
    Variable clock = source.row().get(span.clockColumn);
    List<Wait> spent =
        recomputed.stream()
            .map(table -> span.names.apart(Set.of()).apply(span.names.whole(table)))
            .flatMap(any -> needs.settle(List.of(span.traced(any, clock)), Set.of(clock)).stream())
            .distinct()
            .toList();
    return new Table(
        source.relation(), true, source.row(), source.complete(), spent, source.arranged());
  }

  private void declareTraced(String table) {
    Relation relation = names.relation(table);
    var columns = new ArrayList<>(relation.columns());
    columns.add(new Column("traced", Type.TIME, Column.Role.PLAIN));
    traced.put(
        table, names.declare(table + "/traced", columns, new Relation.Derived(), relation.span()));
  }

  /** One rule for each atom of the body, through which the traced row then comes. */
  private List<Rule> tracedRules(Rule rule) {
    var rules = new ArrayList<Rule>();
    for (int i = 0; i < rule.body().size(); i++) {
      if (rule.body().get(i) instanceof Atom atom) {
        var body = new ArrayList<Literal>(rule.body());
        Term clock;
        if (atom.relation().equals(source.relation().name())) {
          clock = atom.arguments().get(clockColumn);
        } else {
          clock = names.fresh("traced", Type.TIME);
          body.set(i, traced(atom, clock));
        }
        rules.add(new Rule(traced(rule.head(), clock), body, rule.span()));
      }
    }
    return rules;
  }

  private Atom traced(Atom atom, Term clock) {
    var arguments = new ArrayList<>(atom.arguments());
    arguments.add(clock);
    return new Atom(requireNonNull(traced.get(atom.relation())), arguments, atom.span());
  }
}

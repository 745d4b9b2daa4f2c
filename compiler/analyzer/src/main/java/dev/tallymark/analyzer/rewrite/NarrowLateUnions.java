package dev.tallymark.analyzer.rewrite;

import dev.tallymark.analyzer.ir.Dependencies;
import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Atom;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import dev.tallymark.language.rules.LateUnions;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Where a body must read a stream and its late facts as one relation, filters and projects each of
 * them first. The union then holds only the tuples and columns that the body uses.
 *
 * @param dependencies of the program that has the unions
 * @param defined takes the rules of each narrower union
 */
record NarrowLateUnions(Dependencies dependencies, Namespace names, Consumer<Rule> defined) {

  /**
   * @param used the variables that are read outside the body
   * @param mayDefine the variables that a union may compute, as by {@code w = bucket(t, 1h)}
   */
  List<Literal> apply(List<Literal> body, Set<Variable> used, Predicate<Variable> mayDefine) {
    var rest = new ArrayList<>(body);
    for (Literal literal : body) {
      if (literal instanceof Atom atom && isPlainUnion(atom.relation())) {
        List<Literal> filters = filtersOf(atom, rest, mayDefine);
        rest.removeAll(filters);
        int place = rest.indexOf(atom);
        rest.remove(place);
        Set<Variable> outside = Variables.of(rest);
        outside.addAll(used);
        rest.add(place, narrowed(atom, filters, outside));
      }
    }
    return List.copyOf(rest);
  }

  /** Whether it is a union whose rules pass each column on, and test nothing but times. */
  boolean isPlainUnion(String relation) {
    return LateUnions.isUnion(relation)
        && !dependencies.rules(relation).isEmpty()
        && dependencies.rules(relation).stream()
            .allMatch(
                rule -> canInline(rule) && rule.body().stream().allMatch(this::isFactOrTimeTest));
  }

  /** Whether its head has distinct variables, which its atoms bind. */
  static boolean canInline(Rule rule) {
    List<Term> head = rule.head().arguments();
    return Set.copyOf(head).size() == head.size()
        && Variables.of(rule.body().stream().filter(Atom.class::isInstance).toList())
            .containsAll(head);
  }

  /** The rule's body in terms of one use of its head. */
  List<Literal> inlined(Rule rule, Atom use) {
    Substitution apart = names.apart(List.of());
    List<Term> head = rule.head().arguments();
    var renaming =
        Substitution.by(
            v -> head.contains(v) ? use.arguments().get(head.indexOf(v)) : apart.apply(v));
    return renaming.body(rule.body()).stream()
        .map(
            one ->
                one instanceof Atom atom
                    ? new Atom(atom.relation(), atom.arguments(), use.span())
                    : one)
        .toList();
  }

  private Atom narrowed(Atom atom, List<Literal> filters, Set<Variable> outside) {
    List<Literal> group = Stream.concat(Stream.of(atom), filters.stream()).toList();
    Set<Variable> row = Variables.of(group);
    row.retainAll(outside);
    Atom head = names.declare(atom.relation(), row, group, atom.span());
    for (Rule rule : dependencies.rules(atom.relation())) {
      List<Literal> body = Stream.concat(inlined(rule, atom).stream(), filters.stream()).toList();
      defined.accept(new Rule(head, body, atom.span()));
    }
    return head;
  }

  private List<Literal> filtersOf(Atom atom, List<Literal> body, Predicate<Variable> mayDefine) {
    Set<Variable> known = Variables.of(atom);
    var results = new HashSet<Variable>();
    for (Literal literal : body) {
      if (literal instanceof Literal.Aggregate aggregate) {
        results.add(aggregate.result());
      }
    }
    for (Literal literal : body) {
      // An equation between floats is not the same as a match: there are two zeros.
      if (literal instanceof Literal.Comparison(var operator, Variable value, Term.Call call, _)
          && operator == Literal.Operator.EQUAL
          && value.type() != Type.FLOAT
          && mayDefine.test(value)
          && !results.contains(value)
          && !Variables.of(call).isEmpty()
          && Variables.of(atom).containsAll(Variables.of(call))) {
        known.add(value);
      }
    }
    return body.stream()
        .filter(
            one ->
                one instanceof Literal.Comparison || (one instanceof Atom && isTable((Atom) one)))
        .filter(one -> !Variables.of(one).isEmpty() && known.containsAll(Variables.of(one)))
        .toList();
  }

  private boolean isTable(Atom atom) {
    return names.relation(atom.relation()).kind() instanceof Relation.Static
        || (dependencies.timeless(atom) && !dependencies.rules(atom.relation()).isEmpty());
  }

  private boolean isFactOrTimeTest(Literal literal) {
    return literal instanceof Atom atom
        ? names.isStream(atom.relation())
        : literal instanceof Literal.Comparison
            && Variables.of(literal).stream().allMatch(variable -> variable.type() == Type.TIME);
  }
}

package dev.tallymark.tally.why;

import dev.tallymark.analyzer.Threshold;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.analyzer.need.Needs;
import dev.tallymark.analyzer.privacy.PrivateColumns;
import dev.tallymark.analyzer.rewrite.Clause;
import dev.tallymark.analyzer.rewrite.Points;
import dev.tallymark.analyzer.rewrite.UnifyEqualVariables;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.rules.LateUnions;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** The program that is being explained, and ways to take its rules apart. */
final class Subject {
  private final Program program;
  private final Needs needs;
  private final PrivateColumns privateColumns;
  private final Map<String, Boolean> undecided = new HashMap<>();
  private final Set<Span> awaited = new HashSet<>();
  private int copies;

  Subject(Program written) {
    List<Rule> rules = written.rules().stream().map(Subject::unified).toList();
    program = new Program(written.schema(), written.relations(), rules, written.outputs());
    needs = Needs.of(program);
    privateColumns = new PrivateColumns(program);
    var thresholds = new HashSet<Span>();
    for (Rule rule : rules) {
      for (Literal literal : rule.body()) {
        if (literal instanceof Literal.Aggregate fold) {
          (Threshold.of(fold, rule, needs.ranges()).isEmpty() ? awaited : thresholds)
              .add(fold.span());
        } else if (literal instanceof Literal.Negation test && Points.onlyTestsAggregates(test)) {
          test.body().forEach(inner -> awaited.add(inner.span()));
        }
      }
    }
    awaited.removeAll(thresholds);
  }

  /** The results of the aggregates that this rule has as thresholds, and the program has not. */
  List<Variable> newThresholds(Rule rule) {
    var results = new ArrayList<Variable>();
    for (Literal literal : rule.body()) {
      if (literal instanceof Literal.Aggregate fold
          && awaited.contains(fold.span())
          && rule.body().stream()
              .anyMatch(use -> !use.equals(fold) && Variables.of(use).contains(fold.result()))
          && Threshold.of(fold, rule, needs.ranges()).isPresent()) {
        results.add(fold.result());
      }
    }
    return results;
  }

  static Rule unified(Rule rule) {
    return UnifyEqualVariables.apply(new Clause(rule, rule, Optional.empty())).rule();
  }

  Program program() {
    return program;
  }

  Needs needs() {
    return needs;
  }

  Relation relation(String name) {
    return program.relation(name);
  }

  List<Rule> rules(String relation) {
    return needs.dependencies().rules(relation);
  }

  boolean isDerived(String relation) {
    return relation(relation).kind() instanceof Relation.Derived;
  }

  boolean isPrivate(String relation, int column) {
    return privateColumns.source(relation, column).isPresent();
  }

  Set<Variable> privateVariables(List<Literal> body) {
    return privateColumns.variables(body).keySet();
  }

  /** Whether the facts of one of its rows can all be there while the row is not yet derived. */
  boolean mayBeUndecided(String relation) {
    return undecided.computeIfAbsent(
        relation,
        _ ->
            needs.dependencies().beneath(List.of(relation), needs::timeless).stream()
                .flatMap(name -> rules(name).stream())
                .flatMap(rule -> rule.body().stream())
                .anyMatch(
                    literal ->
                        isTick(literal)
                            || (literal instanceof Literal.Point && !needs.timeless(literal))));
  }

  boolean isTick(Literal literal) {
    return literal instanceof Literal.Atom atom
        && relation(atom.relation()).kind() instanceof Relation.Tick;
  }

  /** Empty unless the literal is an atom of a stream, or a tick. */
  Optional<Term> clockOf(Literal literal) {
    if (!(literal instanceof Literal.Atom atom)) {
      return Optional.empty();
    }
    Relation relation = program.relation(atom.relation());
    int clock = relation.kind() instanceof Relation.Tick ? 0 : relation.indexOf(Column.Role.CLOCK);
    return clock < 0
        ? Optional.empty()
        : LateUnions.ownClock(atom, program.schema())
            .or(() -> Optional.of(atom.arguments().get(clock)));
  }

  /** Whether it gives a derivation positive facts or ticks that its first {@link Phase} lacks. */
  boolean addsFactsLater(Literal literal, Rule rule) {
    return switch (literal) {
      case Literal.Atom atom -> isTick(atom) || mayBeUndecided(atom.relation());
      case Literal.Aggregate fold ->
          !awaited.contains(fold.span()) && Threshold.of(fold, rule, needs.ranges()).isPresent();
      default -> false;
    };
  }

  /** How many atoms of the rule are in a recursion with its head. */
  long recursiveAtoms(Rule rule) {
    int component = needs.dependencies().componentOf(rule.head().relation());
    return rule.body().stream()
        .filter(
            literal ->
                literal instanceof Literal.Atom atom
                    && needs.dependencies().componentOf(atom.relation()) == component)
        .count();
  }

  /** The rule with variables that no other body has. */
  Rule fresh(Rule rule) {
    return renaming(List.of()).apply(rule);
  }

  /** The same for the point's own variables, so that its body can join an enclosing one. */
  Literal.Point fresh(Literal.Point point) {
    return (Literal.Point) renaming(point.outer()).apply(point);
  }

  /** The rule's body, with its head equal to the atom. */
  List<Literal> instance(Rule written, Literal.Atom atom) {
    Rule rule = fresh(written);
    var body = new ArrayList<>(rule.body());
    for (int i = 0; i < atom.arguments().size(); i++) {
      body.add(Literals.equal(rule.head().arguments().get(i), atom.arguments().get(i)));
    }
    return body;
  }

  Substitution renaming(Collection<Variable> kept) {
    String suffix = "#why" + ++copies;
    return Substitution.by(
        variable ->
            kept.contains(variable)
                ? variable
                : new Variable(variable.name() + suffix, variable.type()));
  }

  /** A variable for each column, which no other body has. */
  List<Variable> freshColumns(String relation) {
    String suffix = "#column" + ++copies;
    return relation(relation).columns().stream()
        .map(column -> new Variable(column.name() + suffix, column.type()))
        .toList();
  }

  /** An equation for each of the variables that has a value. */
  static List<Literal> fixing(Collection<Variable> variables, Map<Variable, Term> values) {
    var equations = new ArrayList<Literal>();
    for (Variable variable : variables) {
      if (values.get(variable) instanceof Term value) {
        equations.add(Literals.equal(variable, value));
      }
    }
    return equations;
  }

  static boolean isConstant(Term term) {
    return term instanceof Term.Symbol || term instanceof Term.Numeric;
  }

  static List<Literal> join(List<? extends Literal> first, List<? extends Literal> second) {
    var both = new ArrayList<Literal>(first);
    both.addAll(second);
    return both;
  }

  /** Whether the literal can be evaluated once these variables have values. */
  static boolean isReady(Literal literal, Set<Variable> bound) {
    return Variables.bound(List.of(literal), bound).containsAll(Variables.of(literal));
  }
}

package dev.tallymark.analyzer.need;

import dev.tallymark.analyzer.bound.Bounds;
import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.bound.Order;
import dev.tallymark.analyzer.bound.PartialCalls;
import dev.tallymark.analyzer.bound.ValueRanges;
import dev.tallymark.analyzer.ir.Literals;
import dev.tallymark.analyzer.ir.Substitution;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * All that is sure to hold of a body's bindings, whatever facts arrive, and what it says about
 * terms given the known variables. Nothing inside a point holds outside it, except that a minimum
 * or a maximum is one of the values that it ranged over.
 */
final class Context {
  private record Inequality(Linear left, long gap, Linear right) {}

  private final InvariantTable table;
  private final Set<Variable> known;
  private final ValueRanges ranges;
  private final Names names = new Names("§v");
  private final List<Literal> conditions = new ArrayList<>();
  private final List<Inequality> inequalities = new ArrayList<>();
  private final Definitions definitions;
  private final Bounds bounds;

  /** For the terms that have a value just where these calls have. */
  private final Map<Set<Term>, Bounds> boundsGiven = new HashMap<>();

  private boolean possible = true;

  Context(InvariantTable table, List<Literal> body, Set<Variable> known, ValueRanges ranges) {
    this.table = table;
    this.known = known;
    this.ranges = ranges;
    body.forEach(this::assume);
    definitions = new Definitions(conditions, known);
    bounds = newBounds();
  }

  private Bounds newBounds() {
    var made = new Bounds(definitions::known);
    inequalities.forEach(each -> made.assume(each.left, each.gap, each.right));
    return made;
  }

  /** False while the body reads a relation for which the fixpoint has found no tuple yet. */
  boolean possible() {
    return possible;
  }

  Names names() {
    return names;
  }

  /** Terms over the known variables that are each at least this one. */
  List<Linear> above(Linear term) {
    // Bounds takes a term that it is asked about to have a value, and would go on believing that.
    Set<Term> partial = PartialCalls.in(List.of(term));
    return (partial.isEmpty() ? bounds : boundsGiven.computeIfAbsent(partial, _ -> newBounds()))
        .above(term);
  }

  Owner lift(Owner owner) {
    return owner.within(conditions, known);
  }

  List<Literal> conditionsOnKnown() {
    List<Literal> evaluable = Conditions.evaluable(conditions, definitions, known);
    return new Names("§c").keeping(known).body(Conditions.about(evaluable, known, Set.of(), known));
  }

  private void assume(Literal literal) {
    switch (literal) {
      case Literal.Atom atom -> assumeAtom(atom);
      case Literal.Comparison comparison -> assumeComparison(comparison);
      case Literal.Range range -> assumeRange(range);
      case Literal.Aggregate aggregate -> assumeAggregate(aggregate);
      case Literal.Negation negation -> {
        boolean plain =
            Literals.points(negation.body()).isEmpty()
                && negation.body().stream().noneMatch(Literal.Range.class::isInstance);
        if (plain && table.dependencies().timeless(negation)) {
          conditions.add(names.keeping(negation.outer()).apply(literal));
        }
      }
    }
  }

  private void assumeAtom(Literal.Atom atom) {
    Optional<Invariants> invariants = table.of(atom.relation());
    if (invariants.isEmpty()) {
      possible = false;
      return;
    }
    Substitution instance =
        Columns.instance(table.program().relation(atom.relation()), atom, names);
    if (table.dependencies().timeless(atom.relation())) {
      conditions.add(atom);
    } else {
      conditions.addAll(instance.body(invariants.get().conditions()));
    }
    invariants
        .get()
        .above()
        .forEach(
            (value, limits) ->
                limits.forEach(l -> atMost(value.substitute(instance), 0, l.substitute(instance))));
  }

  private void assumeComparison(Literal.Comparison comparison) {
    Term left = comparison.left();
    Term right = comparison.right();
    conditions.add(
        new Literal.Comparison(
            comparison.operator(), ranges.exact(left), ranges.exact(right), comparison.span()));
    if (!Linear.isInteger(left.type()) || !Linear.isInteger(right.type())) {
      return;
    }

    switch (comparison.operator()) {
      case EQUAL -> {
        atMost(left, 0, right);
        atMost(right, 0, left);
      }
      case LESS -> atMost(left, 1, right);
      case LESS_OR_EQUAL -> atMost(left, 0, right);
      case GREATER -> atMost(right, 1, left);
      case GREATER_OR_EQUAL -> atMost(right, 0, left);
      default -> {}
    }
  }

  private void assumeRange(Literal.Range range) {
    if (!Linear.isInteger(range.value().type())) {
      return;
    }
    Linear value = Linear.of(range.value());
    List<Term> ends = List.of(ranges.exact(range.from()), ranges.exact(range.to()));
    Linear from = Linear.of(ends.getFirst());
    Linear to = Linear.of(ends.getLast());
    long direction =
        range
            .step()
            .map(step -> Linear.of(ranges.exact(step)))
            .map(step -> step.isConstant() ? step.constant() : 0)
            .orElseGet(() -> -Order.excess(from, to));
    if (SteppedRanges.spanOf(range, from, to).orElse(null) instanceof Long span) {
      atMost(from, Math.min(span, 0), value);
      atMost(value, -Math.max(span, 0), from);
    } else if (direction > 0) {
      atMost(from, 0, value);
      atMost(value, 1, to);
    } else {
      atMost(Linear.of(new Term.Call(Functor.MIN, ends, range.value().type())), 0, value);
      atMost(value, 0, Linear.of(new Term.Call(Functor.MAX, ends, range.value().type())));
    }
  }

  private void assumeAggregate(Literal.Aggregate aggregate) {
    switch (aggregate.fold()) {
      case COUNT -> {
        if (Linear.isInteger(aggregate.result().type())) {
          atMost(Linear.of(0), 0, Linear.of(aggregate.result()));
        }
      }
      case MIN, MAX -> {
        Substitution witness = names.keeping(aggregate.outer());
        witness.body(aggregate.body()).forEach(this::assume);
        assume(Literals.equal(aggregate.result(), witness.apply(aggregate.target().orElseThrow())));
      }
      case SUM, MEAN, PERCENTILE, TOP, BOTTOM -> {}
    }
  }

  private void atMost(Term left, long gap, Term right) {
    atMost(Linear.of(ranges.atMost(left)), gap, Linear.of(ranges.atLeast(right)));
  }

  private void atMost(Linear left, long gap, Linear right) {
    inequalities.add(new Inequality(left, gap, right));
  }
}

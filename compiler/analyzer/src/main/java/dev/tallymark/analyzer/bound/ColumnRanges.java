package dev.tallymark.analyzer.bound;

import dev.tallymark.analyzer.ir.Dependencies;
import dev.tallymark.language.core.Column;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Literal.Point;
import dev.tallymark.language.core.Program;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Rule;
import dev.tallymark.language.core.Span;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The interval in which each integer column of a program lies, whatever facts arrive. */
public final class ColumnRanges {
  /** Depots and {@code eval} refuse a fact whose clock is further from 1970. */
  private static final Interval CLOCK = Interval.of(-(1L << 53), 1L << 53);

  private record Place(String relation, int column) {}

  /** One body that a point stands in, and the variables that the point takes from it. */
  private record Around(List<Variable> outer, ValueRanges ranges) {}

  private final Program program;
  private final Dependencies dependencies;
  private final Map<Place, Interval> columns = new HashMap<>();
  private boolean derived;

  /** For the place of each point, the ranges in every body that it stands in. */
  private final Map<Span, List<Around>> aroundPoints = new HashMap<>();

  public ColumnRanges(Program program, Dependencies dependencies) {
    this.program = program;
    this.dependencies = dependencies;
    program.rules().forEach(rule -> notePoints(rule.body(), within(rule.body())));
  }

  /** The intervals of the variables in any binding of the body. */
  public ValueRanges within(List<Literal> body) {
    return new ValueRanges(this, body, _ -> Interval.ALL);
  }

  /**
   * The same for the body of a point, with what the rule around it says of its outer variables. The
   * point is known by its place, which rewrites keep.
   */
  public ValueRanges within(Point point) {
    List<Around> around = aroundPoints.getOrDefault(point.span(), List.of());
    return new ValueRanges(
        this,
        point.body(),
        variable -> point.outer().contains(variable) ? rangeOf(variable, around) : Interval.ALL);
  }

  /** A guard may hold a copy of a point with other variables, which says nothing of this one. */
  private static Interval rangeOf(Variable outer, List<Around> around) {
    List<Around> naming = around.stream().filter(one -> one.outer.contains(outer)).toList();
    return (naming.isEmpty() ? around : naming)
        .stream().map(one -> one.ranges.of(outer)).reduce(Interval::union).orElse(Interval.ALL);
  }

  private void notePoints(List<Literal> body, ValueRanges ranges) {
    for (Literal literal : body) {
      if (literal instanceof Point point && !point.span().equals(Span.NOWHERE)) {
        aroundPoints
            .computeIfAbsent(point.span(), _ -> new ArrayList<>())
            .add(new Around(point.outer(), ranges));
        notePoints(point.body(), new ValueRanges(this, point.body(), ranges::of));
      }
    }
  }

  Interval of(String relation, int column) {
    if (!derived) {
      derived = true;
      dependencies.components().forEach(component -> component.forEach(this::derive));
    }
    return columns.getOrDefault(new Place(relation, column), Interval.ALL);
  }

  /** A column that a recursion reads before it has an interval counts as having any value. */
  private void derive(String name) {
    Relation relation = program.relation(name);
    if (relation.kind() instanceof Relation.Stream) {
      columns.put(new Place(name, relation.indexOf(Column.Role.CLOCK)), CLOCK);
    } else if (relation.kind() instanceof Relation.Derived) {
      var found = new HashMap<Place, Interval>();
      for (Rule rule : dependencies.rules(name)) {
        ValueRanges ranges = within(rule.body());
        List<Term> head = rule.head().arguments();
        for (int i = 0; i < head.size(); i++) {
          if (Linear.isInteger(head.get(i).type())) {
            found.merge(new Place(name, i), ranges.of(head.get(i)), Interval::union);
          }
        }
      }
      columns.putAll(found);
    }
  }
}

package dev.tallymark.analyzer.need;

import dev.tallymark.analyzer.bound.Linear;
import dev.tallymark.analyzer.bound.Order;
import dev.tallymark.analyzer.ir.Variables;
import dev.tallymark.language.core.Literal;
import dev.tallymark.language.core.Term.Variable;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;

/**
 * What holds of every tuple of a relation, over its {@link Columns}. That a column is a multiple of
 * an hour is the bound {@code w <= bucket(w, 1h)}.
 *
 * @param above the upper bounds of an integer column, or of its negative
 */
record Invariants(Map<Linear, List<Linear>> above, List<Literal> conditions) {
  static final Invariants NONE = new Invariants(Map.of(), List.of());

  private static final int MAX_BOUNDS = 8;

  /** What a rule's body says of its head; {@code context} must know just the columns. */
  static Invariants of(Context context, List<Variable> columns) {
    var above = new LinkedHashMap<Linear, List<Linear>>();
    for (Variable column : columns) {
      if (Linear.isInteger(column.type())) {
        Linear value = Linear.of(column);
        put(above, value, context.above(value));
        // A lower bound by one other column is that column's upper bound, which is there already.
        Linear negative = value.times(-1);
        put(
            above,
            negative,
            context.above(negative).stream()
                .filter(bound -> Variables.of(bound.toTerm()).size() != 1)
                .toList());
      }
    }
    return new Invariants(above, context.conditionsOnKnown());
  }

  /** What holds of the tuples of both. */
  Invariants or(Invariants other, Set<Variable> columns) {
    return combine(other, columns, Order::either);
  }

  /** The same, but it only ever drops statements, so that repeating it comes to an end. */
  Invariants widen(Invariants other, Set<Variable> columns) {
    return combine(other, columns, Order::impliedBy);
  }

  private Invariants combine(
      Invariants other,
      Set<Variable> columns,
      BiFunction<List<Linear>, List<Linear>, List<Linear>> join) {
    var common = new LinkedHashMap<Linear, List<Linear>>();
    above.forEach(
        (value, bounds) ->
            put(common, value, join.apply(bounds, other.above.getOrDefault(value, List.of()))));
    return new Invariants(common, Conditions.either(conditions, other.conditions, columns));
  }

  private static void put(Map<Linear, List<Linear>> above, Linear value, List<Linear> bounds) {
    List<Linear> telling =
        bounds.stream().filter(bound -> !Order.atMost(value, bound)).limit(MAX_BOUNDS).toList();
    if (!telling.isEmpty()) {
      above.put(value, telling);
    }
  }
}

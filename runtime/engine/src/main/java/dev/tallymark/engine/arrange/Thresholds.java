package dev.tallymark.engine.arrange;

import dev.tallymark.engine.arrange.BatchExpression.Arithmetic;
import dev.tallymark.engine.arrange.BatchExpression.Constant;
import dev.tallymark.engine.arrange.BatchExpression.Joined;
import dev.tallymark.engine.arrange.BatchExpression.OwnColumn;
import dev.tallymark.engine.arrange.BatchExpression.PartnerColumn;
import dev.tallymark.engine.arrange.BatchOperator.EarlierRows;
import dev.tallymark.engine.arrange.BatchOperator.Filter;
import dev.tallymark.engine.arrange.BatchOperator.KeyLookup;
import dev.tallymark.language.core.Functor;
import java.util.List;

/**
 * Finds and replaces the <i>thresholds</i> of some pipelines: the constants that let ever more rows
 * pass as they move in one direction. The 24h in {@code u <= t + 24h} is one, and the depot in
 * {@code d = "d017"} is not. Nor is a constant in a sum that may overflow, since no order holds
 * there.
 */
final class Thresholds {
  /** No clock is greater. An expression has too few terms for a sum of such to leave 64 bits. */
  private static final long SMALL = 1L << 53;

  interface Replacement {
    /** {@code direction} is 1 if a greater threshold lets more rows pass, and otherwise -1. */
    long of(long threshold, int direction);
  }

  private Thresholds() {}

  /** It visits the thresholds of like pipelines in the same order. */
  static List<List<BatchOperator>> replace(List<List<BatchOperator>> pipelines, Replacement with) {
    return pipelines.stream()
        .map(pipeline -> pipeline.stream().map(operator -> replace(operator, with)).toList())
        .toList();
  }

  private static BatchOperator replace(BatchOperator operator, Replacement with) {
    return switch (operator) {
      case Filter filter -> replace(filter, 1, with);
      case KeyLookup lookup ->
          lookup.with(
              lookup.conditions().stream()
                  .map(condition -> replace(condition, lookup.negated() ? -1 : 1, with))
                  .toList(),
              lookup.unless().stream().map(nested -> (KeyLookup) replace(nested, with)).toList());
      case EarlierRows(Arrangement own, long count, BatchExpression leastClock) ->
          new EarlierRows(own, with.of(count, -1), replace(leastClock, -1, with));
      default -> operator;
    };
  }

  private static Filter replace(Filter filter, int direction, Replacement with) {
    int ofRight =
        switch (filter.operator()) {
          case LESS, LESS_OR_EQUAL -> direction;
          case GREATER, GREATER_OR_EQUAL -> -direction;
          default -> 0;
        };
    return new Filter(
        filter.operator(),
        replace(filter.left(), -ofRight, with),
        replace(filter.right(), ofRight, with));
  }

  private static BatchExpression replace(BatchExpression term, int direction, Replacement with) {
    return switch (term) {
      case Constant(long value) when direction != 0 -> new Constant(with.of(value, direction));
      case Arithmetic(Functor functor, var left, var right)
          when (functor == Functor.ADD || functor == Functor.SUBTRACT) && isSmall(term) ->
          new Arithmetic(
              functor,
              replace(left, direction, with),
              replace(right, functor == Functor.ADD ? direction : -direction, with));
      default -> term;
    };
  }

  /** Whether it has a value in every row, whichever small numbers its thresholds are. */
  static boolean isSmall(BatchExpression term) {
    return switch (term) {
      case Constant(long value) -> -SMALL <= value && value <= SMALL;
      case OwnColumn(Arrangement rows, int column) -> column == rows.clockColumn();
      case PartnerColumn(Arrangement rows, int column) -> column == rows.clockColumn();
      case Joined(BatchExpression outer) -> isSmall(outer);
      case Arithmetic(Functor functor, var left, var right) ->
          switch (functor) {
            case ADD, SUBTRACT, MIN, MAX -> isSmall(left) && isSmall(right);
            case BUCKET ->
                isSmall(left)
                    && right instanceof Constant(long width)
                    && 0 < width
                    && width <= SMALL;
            default -> false;
          };
      default -> false;
    };
  }
}

package dev.tallymark.engine.arrange;

import dev.tallymark.engine.arrange.BatchExpression.Arithmetic;
import dev.tallymark.engine.arrange.BatchExpression.Constant;
import dev.tallymark.engine.arrange.BatchOperator.EarlierRows;
import dev.tallymark.engine.arrange.BatchOperator.Filter;
import dev.tallymark.engine.arrange.BatchOperator.KeyLookup;
import dev.tallymark.language.core.Functor;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Finds and replaces the <i>thresholds</i> of some pipelines: the constants that let ever more rows
 * pass as they move in one direction. The 24h in {@code u <= t + 24h} is one, and the depot in
 * {@code d = "d017"} is not.
 */
final class Thresholds {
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
          when functor == Functor.ADD || functor == Functor.SUBTRACT ->
          new Arithmetic(
              functor,
              replace(left, direction, with),
              replace(right, functor == Functor.ADD ? direction : -direction, with));
      default -> term;
    };
  }

  /**
   * The loosest pipelines, in which a witness must also have a value for each sum of the tightest.
   * It then has one under every threshold in between.
   */
  static List<List<BatchOperator>> envelope(
      List<List<BatchOperator>> loosest, List<List<BatchOperator>> tightest) {
    var pipelines = new ArrayList<List<BatchOperator>>();
    for (int i = 0; i < loosest.size(); i++) {
      Iterator<BatchOperator> tight = tightest.get(i).iterator();
      pipelines.add(loosest.get(i).stream().map(loose -> envelope(loose, tight.next())).toList());
    }
    return pipelines;
  }

  private static BatchOperator envelope(BatchOperator loose, BatchOperator tight) {
    if (!(loose instanceof KeyLookup lookup)) {
      return loose;
    }
    if (!lookup.negated()) {
      Iterator<KeyLookup> nested = ((KeyLookup) tight).unless().iterator();
      return lookup.with(
          lookup.conditions(),
          lookup.unless().stream().map(one -> (KeyLookup) envelope(one, nested.next())).toList());
    }
    Stream<Filter> haveValues =
        ((KeyLookup) tight)
            .conditions().stream()
                .filter(condition -> !lookup.conditions().contains(condition))
                .flatMap(condition -> Stream.of(condition.left(), condition.right()))
                .filter(term -> term instanceof Arithmetic)
                .map(Filter::hasValue);
    return lookup.with(Stream.concat(lookup.conditions().stream(), haveValues).toList(), List.of());
  }
}

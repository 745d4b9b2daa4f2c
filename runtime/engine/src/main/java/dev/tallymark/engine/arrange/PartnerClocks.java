package dev.tallymark.engine.arrange;

import dev.tallymark.engine.arrange.BatchExpression.Arithmetic;
import dev.tallymark.engine.arrange.BatchExpression.Constant;
import dev.tallymark.engine.arrange.BatchExpression.OwnColumn;
import dev.tallymark.engine.arrange.BatchExpression.PartnerColumn;
import dev.tallymark.engine.arrange.BatchOperator.Filter;
import dev.tallymark.language.core.Functor;
import dev.tallymark.seal.Time;
import java.util.List;

/** The bound that the conditions of a lookup put on the clocks of a batch's partners. */
final class PartnerClocks {
  private PartnerClocks() {}

  /** No partner of these rows has an earlier clock. */
  static long least(List<Filter> conditions, RowBatch batch, RowBatch.Selection rows) {
    long least = Time.NEVER;
    for (Filter one : conditions) {
      long bound =
          switch (one.operator()) {
            case LESS, LESS_OR_EQUAL -> least(one.left(), one.right(), batch, rows);
            case GREATER, GREATER_OR_EQUAL -> least(one.right(), one.left(), batch, rows);
            default -> Time.NEVER;
          };
      least = Math.max(least, bound);
    }
    return least;
  }

  private static long least(
      BatchExpression low, BatchExpression high, RowBatch batch, RowBatch.Selection rows) {
    if (!(unshifted(high) instanceof PartnerColumn(Arrangement searched, int column))
        || column != searched.clockColumn()
        || !(unshifted(low) instanceof OwnColumn || low instanceof Constant)) {
      return Time.NEVER;
    }
    long[] values = low.evaluate(batch, rows, 0);
    long least = Long.MAX_VALUE;
    for (int i = 0; i < rows.size; i++) {
      least = Math.min(least, values[i]);
    }
    return Math.subtractExact(least, shiftOf(high));
  }

  private static BatchExpression unshifted(BatchExpression term) {
    return term instanceof Arithmetic sum && shiftOf(term) != 0 ? sum.left() : term;
  }

  /** What the term adds to its left part, if that is a constant by which no clock can overflow. */
  private static long shiftOf(BatchExpression term) {
    if (!(term instanceof Arithmetic(Functor functor, _, Constant(long by)))
        || by < -(1L << 56)
        || by > 1L << 56) {
      return 0;
    }
    return functor == Functor.ADD ? by : functor == Functor.SUBTRACT ? -by : 0;
  }
}

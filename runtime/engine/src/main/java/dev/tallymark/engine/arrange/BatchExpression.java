package dev.tallymark.engine.arrange;

import dev.tallymark.engine.arrange.RowBatch.Selection;
import dev.tallymark.language.core.Functor;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.Set;

/** A term that is evaluated for all the selected rows of a batch at once. */
sealed interface BatchExpression {
  /**
   * Leaves one value for each selected slot in the batch's vector at that depth.
   *
   * @throws ArithmeticException if any row overflows or has no value. What that means is left to
   *     the engine.
   */
  long[] evaluate(RowBatch batch, Selection selection, int depth);

  record Constant(long value) implements BatchExpression {
    @Override
    public long[] evaluate(RowBatch batch, Selection selection, int depth) {
      long[] values = batch.vector(depth);
      Arrays.fill(values, 0, selection.size, value);
      return values;
    }
  }

  /** A column of the batch's own rows. */
  record OwnColumn(Arrangement arrangement, int column) implements BatchExpression {
    @Override
    public long[] evaluate(RowBatch batch, Selection selection, int depth) {
      long[] values = batch.vector(depth);
      Segment segment = arrangement.segmentAt(batch.first);
      int firstRow = arrangement.rowOf(batch.first);
      int field = Arrangement.fieldOf(column);
      for (int i = 0; i < selection.size; i++) {
        values[i] = segment.get(firstRow + selection.slots[i], field);
      }
      return values;
    }
  }

  /** A column of their partners. The reads do not depend on each other, so their misses overlap. */
  record PartnerColumn(Arrangement arrangement, int column) implements BatchExpression {
    @Override
    public long[] evaluate(RowBatch batch, Selection selection, int depth) {
      long[] values = batch.vector(depth);
      for (int i = 0; i < selection.size; i++) {
        values[i] = arrangement.get(batch.partners[selection.slots[i]], column);
      }
      return values;
    }
  }

  /** The value that a symbol has in a static relation. */
  record Translation(BatchExpression symbol, StaticValues values) implements BatchExpression {
    @Override
    public long[] evaluate(RowBatch batch, Selection selection, int depth) {
      long[] ids = symbol.evaluate(batch, selection, depth);
      batch.work += selection.size;
      for (int i = 0; i < selection.size; i++) {
        ids[i] = values.of((int) ids[i]);
      }
      return ids;
    }
  }

  /** A function of two signed integers. */
  record Arithmetic(Functor functor, BatchExpression left, BatchExpression right)
      implements BatchExpression {
    static final Set<Functor> SUPPORTED =
        EnumSet.of(
            Functor.ADD,
            Functor.SUBTRACT,
            Functor.MULTIPLY,
            Functor.DIVIDE,
            Functor.MIN,
            Functor.MAX,
            Functor.BUCKET);

    @Override
    public long[] evaluate(RowBatch batch, Selection selection, int depth) {
      long[] a = left.evaluate(batch, selection, depth);
      long[] b = right.evaluate(batch, selection, depth + 1);
      batch.work += selection.size;
      for (int i = 0; i < selection.size; i++) {
        a[i] =
            switch (functor) {
              case ADD -> Math.addExact(a[i], b[i]);
              case SUBTRACT -> Math.subtractExact(a[i], b[i]);
              case MULTIPLY -> Math.multiplyExact(a[i], b[i]);
              case DIVIDE -> Math.divideExact(a[i], b[i]);
              case MIN -> Math.min(a[i], b[i]);
              case MAX -> Math.max(a[i], b[i]);
              case BUCKET -> Math.subtractExact(a[i], Math.floorMod(a[i], Math.max(0, b[i])));
              default -> throw new IllegalStateException("not a batch functor: " + functor);
            };
      }
      return a;
    }
  }
}

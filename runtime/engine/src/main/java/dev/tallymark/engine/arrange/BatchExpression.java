package dev.tallymark.engine.arrange;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.arrange.RowSummary;
import dev.tallymark.engine.arrange.RowBatch.Selection;
import dev.tallymark.language.core.Functor;
import dev.tallymark.storage.row.Symbols;
import java.util.Arrays;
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

  /** Whether its values are the words of {@link Symbols}. */
  default boolean isSymbol() {
    return false;
  }

  /** The UTF-8 of its symbol in one slot. */
  default byte[] text(RowBatch batch, int slot) {
    throw new IllegalStateException("not a symbol: " + this);
  }

  record SymbolConstant(String symbol, long word) implements BatchExpression {
    SymbolConstant(String symbol) {
      this(symbol, Symbols.wordOf(symbol));
    }

    @Override
    public long[] evaluate(RowBatch batch, Selection selection, int depth) {
      return new Constant(word).evaluate(batch, selection, depth);
    }

    @Override
    public boolean isSymbol() {
      return true;
    }

    @Override
    public byte[] text(RowBatch batch, int slot) {
      return symbol.getBytes(UTF_8);
    }
  }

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
      if (selection.size > 0) {
        for (int i = 0; i < selection.size; i++) {
          values[i] = arrangement.rowOf(batch.positions[selection.slots[i]]);
        }
        arrangement
            .segmentAt(batch.positions[selection.slots[0]])
            .gather(column, values, selection.size);
      }
      return values;
    }

    @Override
    public boolean isSymbol() {
      return arrangement.hasSymbols(column);
    }

    @Override
    public byte[] text(RowBatch batch, int slot) {
      return arrangement.text(batch.positions[slot], column);
    }
  }

  /** A column of their partners. */
  record PartnerColumn(Arrangement arrangement, int column) implements BatchExpression {
    @Override
    public long[] evaluate(RowBatch batch, Selection selection, int depth) {
      long[] values = batch.vector(depth);
      batch.readPartners(arrangement, column, selection, values);
      return values;
    }

    @Override
    public boolean isSymbol() {
      return arrangement.hasSymbols(column);
    }

    @Override
    public byte[] text(RowBatch batch, int slot) {
      return arrangement.text(batch.partners[slot], column);
    }
  }

  /** In a nested lookup, a term of the row and of its partner in the enclosing one. */
  record Joined(BatchExpression term) implements BatchExpression {
    @Override
    public long[] evaluate(RowBatch batch, Selection selection, int depth) {
      long[] values = term.evaluate(requireNonNull(batch.outer), selection, 0);
      System.arraycopy(values, 0, batch.vector(depth), 0, selection.size);
      return batch.vector(depth);
    }

    @Override
    public boolean isSymbol() {
      return term.isSymbol();
    }

    @Override
    public byte[] text(RowBatch batch, int slot) {
      return term.text(requireNonNull(batch.outer), slot);
    }
  }

  /** The value that a symbol has in a static relation. */
  record Translation(BatchExpression symbol, StaticValues values) implements BatchExpression {
    @Override
    public long[] evaluate(RowBatch batch, Selection selection, int depth) {
      long[] ids = symbol.evaluate(batch, selection, depth);
      batch.work += selection.size;
      for (int i = 0; i < selection.size; i++) {
        ids[i] = values.of(ids[i]);
      }
      return ids;
    }
  }

  /** 1 if a symbol is in a set, and else 0. */
  record IsListed(BatchExpression symbol, SymbolSet set) implements BatchExpression {
    @Override
    public long[] evaluate(RowBatch batch, Selection selection, int depth) {
      long[] words = symbol.evaluate(batch, selection, depth);
      batch.work += selection.size;
      for (int i = 0; i < selection.size; i++) {
        words[i] = set.has(words[i], symbol, batch, selection.slots[i]) ? 1 : 0;
      }
      return words;
    }
  }

  /** A function of two signed integers. */
  record Arithmetic(Functor functor, BatchExpression left, BatchExpression right)
      implements BatchExpression {
    static final Set<Functor> SUPPORTED = RowSummary.ARITHMETIC;

    @Override
    public long[] evaluate(RowBatch batch, Selection selection, int depth) {
      long[] a = left.evaluate(batch, selection, depth);
      long[] b = right.evaluate(batch, selection, depth + 1);
      batch.work += selection.size;
      for (int i = 0; i < selection.size; i++) {
        a[i] = apply(functor, a[i], b[i]);
      }
      return a;
    }

    /** A constant, if the arguments are constants and it has a value. */
    static BatchExpression of(Functor functor, BatchExpression left, BatchExpression right) {
      try {
        return left instanceof Constant(long a) && right instanceof Constant(long b)
            ? new Constant(apply(functor, a, b))
            : new Arithmetic(functor, left, right);
      } catch (ArithmeticException leftToTheEngine) {
        return new Arithmetic(functor, left, right);
      }
    }

    /** Such a term always has a value. */
    boolean isBucketOfClock() {
      return functor == Functor.BUCKET
          && right instanceof Constant(long width)
          && width > 0
          && switch (left) {
            case OwnColumn(Arrangement rows, int column) -> column == rows.clockColumn();
            case PartnerColumn(Arrangement rows, int column) -> column == rows.clockColumn();
            default -> false;
          };
    }

    private static long apply(Functor functor, long a, long b) {
      return switch (functor) {
        case ADD -> Math.addExact(a, b);
        case SUBTRACT -> Math.subtractExact(a, b);
        case MULTIPLY -> Math.multiplyExact(a, b);
        case DIVIDE -> Math.divideExact(a, b);
        case MIN -> Math.min(a, b);
        case MAX -> Math.max(a, b);
        case BUCKET -> Math.subtractExact(a, Math.floorMod(a, Math.max(0, b)));
        default -> throw new IllegalStateException("not a batch functor: " + functor);
      };
    }
  }
}

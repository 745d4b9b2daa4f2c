package dev.tallymark.engine.arrange;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.tallymark.analyzer.arrange.RowTerms;
import dev.tallymark.engine.arrange.RowBatch.Selection;
import dev.tallymark.language.core.Functor;
import dev.tallymark.language.core.Term;
import dev.tallymark.language.core.Term.Variable;
import dev.tallymark.language.core.Type;
import dev.tallymark.storage.row.Segment;
import dev.tallymark.storage.row.Symbols;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** A term that is evaluated for all the selected rows of a batch at once. */
sealed interface BatchExpression {
  /**
   * Leaves one value for each selected slot in the batch's vector at that depth.
   *
   * @throws ArithmeticException if any row overflows or has no value. What that means is left to
   *     the engine.
   */
  long[] evaluate(RowBatch batch, Selection selection, int depth);

  /**
   * Empty unless the operators can {@linkplain RowTerms compute} it from the variables that have
   * expressions.
   */
  static Optional<BatchExpression> of(
      Term term, Function<Variable, Optional<BatchExpression>> variables) {
    Optional<BatchExpression> whole =
        switch (term) {
          case Variable variable -> variables.apply(variable);
          case Term.Symbol symbol -> Optional.of(new SymbolConstant(symbol.value()));
          case Term.Numeric number ->
              Optional.<BatchExpression>of(new Constant(number.bits()))
                  .filter(_ -> number.type() != Type.FLOAT);
          case Term.Call call when RowTerms.isArithmetic(call) ->
              of(call.arguments().getFirst(), variables)
                  .flatMap(
                      a ->
                          of(call.arguments().getLast(), variables)
                              .map(b -> Arithmetic.of(call.functor(), a, b)));
          case Term.Call call when RowTerms.isCalendar(call) ->
              of(call.arguments().getFirst(), variables)
                  .map(time -> new Calendar(new CalendarFunction(call), time));
          case Term.Call(var functor, List<Term> arguments, _)
              when functor == Functor.WAIT_TIME && arguments.getFirst() instanceof Variable time ->
              variables.apply(time);
          case Term.Call _ -> Optional.empty();
        };
    return whole.filter(expression -> expression.nodes() <= RowTerms.MAX_NODES);
  }

  default int nodes() {
    return 1;
  }

  /**
   * Its value for one row, if it reads only that row's own columns. It throws as {@link #evaluate}
   * does.
   */
  default long valueAt(Segment segment, int row) {
    throw new IllegalStateException("not of one row: " + this);
  }

  default byte[] textAt(Segment segment, int row) {
    throw new IllegalStateException("not a symbol of one row: " + this);
  }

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
    public long valueAt(Segment segment, int row) {
      return word;
    }

    @Override
    public byte[] textAt(Segment segment, int row) {
      return symbol.getBytes(UTF_8);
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
    public long valueAt(Segment segment, int row) {
      return value;
    }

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
    public long valueAt(Segment segment, int row) {
      return segment.get(row, column);
    }

    @Override
    public byte[] textAt(Segment segment, int row) {
      return segment.textOf(segment.get(row, column), row, column);
    }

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

  /** The earliest or the latest clock that the rows can have whose sketches are their partners. */
  record NextClock(boolean latest) implements BatchExpression {
    @Override
    public long[] evaluate(RowBatch batch, Selection selection, int depth) {
      long[] values = batch.vector(depth);
      for (int i = 0; i < selection.size; i++) {
        values[i] = NextRows.clockOf(batch.partners[selection.slots[i]], latest);
      }
      return values;
    }
  }

  /** A column of those rows, which the sketches have. */
  record NextSymbol(NextRows sketches, int column) implements BatchExpression {
    @Override
    public long[] evaluate(RowBatch batch, Selection selection, int depth) {
      long[] values = batch.vector(depth);
      int field = sketches.fieldOf(column);
      SymbolCodes codes = sketches.codesOf(field);
      for (int i = 0; i < selection.size; i++) {
        values[i] = codes.wordOf(NextRows.codeOf(batch.partners[selection.slots[i]], field));
      }
      return values;
    }

    @Override
    public boolean isSymbol() {
      return true;
    }

    @Override
    public byte[] text(RowBatch batch, int slot) {
      int field = sketches.fieldOf(column);
      return sketches.codesOf(field).textOf(NextRows.codeOf(batch.partners[slot], field));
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

  /** 1 if a symbol has that partner, or any if none is given, and else 0. */
  record IsPaired(BatchExpression symbol, Optional<BatchExpression> partner, SymbolPairs pairs)
      implements BatchExpression {
    @Override
    public long[] evaluate(RowBatch batch, Selection selection, int depth) {
      long[] words = symbol.evaluate(batch, selection, depth);
      long[] others =
          partner.isEmpty() ? words : partner.get().evaluate(batch, selection, depth + 1);
      batch.work += selection.size;
      for (int i = 0; i < selection.size; i++) {
        int slot = selection.slots[i];
        boolean isPaired =
            pairs.partners().get(words[i]) instanceof LongSet listed
                && pairs.isItsOwn(words[i], symbol, batch, slot)
                && (partner.isEmpty()
                    || (listed.contains(others[i])
                        && pairs.isItsOwn(others[i], partner.get(), batch, slot)));
        words[i] = isPaired ? 1 : 0;
      }
      return words;
    }
  }

  /** The only partner of a symbol that is known to have one. */
  record PartnerOf(BatchExpression symbol, SymbolPairs pairs) implements BatchExpression {
    @Override
    public long[] evaluate(RowBatch batch, Selection selection, int depth) {
      long[] words = symbol.evaluate(batch, selection, depth);
      batch.work += selection.size;
      for (int i = 0; i < selection.size; i++) {
        words[i] = of(words[i]);
      }
      return words;
    }

    @Override
    public boolean isSymbol() {
      return true;
    }

    @Override
    public byte[] text(RowBatch batch, int slot) {
      byte[] text = symbol.text(batch, slot);
      return pairs.textOf(of(Symbols.wordOf(text, 0, text.length)));
    }

    private long of(long word) {
      if (!(pairs.partners().get(word) instanceof LongSet listed)) {
        throw new ArithmeticException("no partner");
      }
      return listed.iterator().nextLong();
    }
  }

  record Calendar(CalendarFunction function, BatchExpression time) implements BatchExpression {
    @Override
    public long[] evaluate(RowBatch batch, Selection selection, int depth) {
      long[] values = time.evaluate(batch, selection, depth);
      batch.work += selection.size;
      function.applyTo(values, selection.size);
      return values;
    }

    @Override
    public long valueAt(Segment segment, int row) {
      return function.apply(time.valueAt(segment, row));
    }

    @Override
    public int nodes() {
      return 1 + time.nodes();
    }
  }

  /** A function of two signed integers. */
  record Arithmetic(Functor functor, BatchExpression left, BatchExpression right)
      implements BatchExpression {
    @Override
    public int nodes() {
      return 1 + left.nodes() + right.nodes();
    }

    @Override
    public long valueAt(Segment segment, int row) {
      return apply(functor, left.valueAt(segment, row), right.valueAt(segment, row));
    }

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
        case MODULO -> a % b;
        case IS_EQUAL -> a == b ? 1 : 0;
        case IS_LESS -> a < b ? 1 : 0;
        case IS_AT_MOST -> a <= b ? 1 : 0;
        case LOGICAL_AND -> a != 0 && b != 0 ? 1 : 0;
        case LOGICAL_OR -> a != 0 || b != 0 ? 1 : 0;
        case MIN -> Math.min(a, b);
        case MAX -> Math.max(a, b);
        case BUCKET -> Math.subtractExact(a, Math.floorMod(a, Math.max(0, b)));
        default -> throw new IllegalStateException("not a batch functor: " + functor);
      };
    }
  }
}

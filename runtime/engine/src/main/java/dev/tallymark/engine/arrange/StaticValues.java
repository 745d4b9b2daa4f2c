package dev.tallymark.engine.arrange;

import dev.tallymark.analyzer.arrange.VariableWait.StaticValue;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.Values;
import dev.tallymark.storage.row.Symbols;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** One integer column of a static relation, by the words of the symbols of another. */
final class StaticValues {
  /** A larger relation is not copied, and the engine is handed the rows that would read it. */
  private static final int MAX_ROWS = 1 << 16;

  /** Nothing follows from a symbol that the relation lacks, so any value is safe for it. */
  private static final long ABSENT = 1L << 31;

  private static final long AMBIGUOUS = Long.MIN_VALUE;

  private final StaticValue source;
  private final Long2LongOpenHashMap values = new Long2LongOpenHashMap();

  StaticValues(StaticValue source) {
    this.source = source;
    values.defaultReturnValue(AMBIGUOUS);
  }

  /** The engine must have derived the whole relation. */
  void read(Engine engine) {
    if (engine.size(source.relation()) > MAX_ROWS) {
      return;
    }
    var ids = new LongArrayList();
    engine.forEachValue(source.relation(), source.keyColumn(), key -> ids.add(wordOf(key)));
    var inOrder = ids.iterator();
    engine.forEachValue(
        source.relation(),
        source.valueColumn(),
        encoded -> {
          long value = (Long) Values.decode(encoded).getFirst();
          values.mergeLong(inOrder.nextLong(), value, (a, b) -> a == b ? a : AMBIGUOUS);
        });
    values.defaultReturnValue(ABSENT);
  }

  /** Two symbols with one hash count as one with two values. */
  private static long wordOf(byte[] encoded) {
    int length = Values.symbolLength(encoded, 0);
    return Symbols.wordOf(encoded, encoded.length - length, length);
  }

  /** Throws an {@link ArithmeticException} unless it knows that the symbol has at most one. */
  long of(long symbol) {
    long value = values.get(symbol);
    if (value == AMBIGUOUS) {
      throw new ArithmeticException("no single value");
    }
    return value;
  }
}

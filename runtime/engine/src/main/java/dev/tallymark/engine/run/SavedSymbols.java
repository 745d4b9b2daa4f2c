package dev.tallymark.engine.run;

import dev.tallymark.engine.Values;
import dev.tallymark.engine.store.Symbols;
import dev.tallymark.language.core.Type;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The long symbols of one {@link Snapshot}. An engine keeps each once, however many rows and
 * columns have it, and so must its saved form. The text comes before the first row that has it, and
 * rows have its number in its place.
 */
final class SavedSymbols {
  private static final int LONGEST_IN_PLACE = 255;

  private SavedSymbols() {}

  /**
   * A symbol's word may be used again during a saving, but only once all the rows that had it are
   * gone, and so saved.
   */
  static final class Writer {
    private final Symbols symbols;
    private final Consumer<byte[]> texts;
    private final Long2IntOpenHashMap numbers = new Long2IntOpenHashMap(0);
    private final Out out = new Out();

    Writer(Symbols symbols, Consumer<byte[]> texts) {
      this.symbols = symbols;
      this.texts = texts;
    }

    byte[] encode(List<Type> types, long[] tuple) {
      for (int column = 0; column < tuple.length; column++) {
        long word = tuple[column];
        if (types.get(column) != Type.SYMBOL) {
          Values.writeNumber(out, word);
        } else if (symbols.listedLength(word) > LONGEST_IN_PLACE) {
          Values.writeNumber(out, numberOf(word));
        } else {
          symbols.write(word, out);
        }
      }
      return out.take();
    }

    private int numberOf(long symbol) {
      if (!numbers.containsKey(symbol)) {
        numbers.put(symbol, numbers.size());
        texts.accept(symbols.utf8(symbol));
      }
      return numbers.get(symbol);
    }
  }

  static final class Reader {
    private final Symbols symbols;
    private final LongArrayList words = new LongArrayList();
    private final Values.Reader reader = new Values.Reader();

    Reader(Symbols symbols) {
      this.symbols = symbols;
    }

    void add(byte[] text) {
      words.add(symbols.intern(text));
    }

    void decode(byte[] values, boolean[] symbolic, long[] row) {
      reader.open(values);
      for (int column = 0; column < symbolic.length; column++) {
        boolean isText = reader.next();
        if (isText && symbolic[column]) {
          row[column] = symbols.intern(values, reader.start(), reader.length());
        } else if (!isText && !symbolic[column]) {
          row[column] = reader.number();
        } else if (!isText && 0 <= reader.number() && reader.number() < words.size()) {
          row[column] = words.getLong((int) reader.number());
        } else {
          throw new In.Malformed("column " + column + " has a value of another type");
        }
      }
      if (reader.hasMore()) {
        throw new In.Malformed("more values than columns");
      }
    }
  }
}

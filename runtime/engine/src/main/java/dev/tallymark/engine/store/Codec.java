package dev.tallymark.engine.store;

import dev.tallymark.engine.Runaway;
import dev.tallymark.engine.Values;
import dev.tallymark.language.core.Type;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** Turns the form of {@link Values} into words and back. */
public final class Codec {
  /** Half of what a message may have. A row is copied several times on its way out of a node. */
  private static final long MAX_ROW_BYTES =
      Math.min(20 << 20, Runtime.getRuntime().maxMemory() / 16);

  private final Symbols symbols;
  private final Values.Reader reader = new Values.Reader();
  private final Out out = new Out();

  public Codec(Symbols symbols) {
    this.symbols = symbols;
  }

  public Symbols symbols() {
    return symbols;
  }

  /** Columns that are not wanted are left as they are, so their symbols cost no look-up. */
  public void decode(byte[] values, boolean[] symbolic, boolean[] wanted, long[] tuple) {
    reader.open(values);
    for (int column = 0; column < symbolic.length; column++) {
      if (reader.next() != symbolic[column]) {
        throw new In.Malformed("column " + column + " has a value of another type");
      }
      if (wanted[column]) {
        tuple[column] =
            symbolic[column]
                ? symbols.intern(values, reader.start(), reader.length())
                : reader.number();
      }
    }
    if (reader.hasMore()) {
      throw new In.Malformed("more values than columns");
    }
  }

  /** Tells the symbols what a {@link #decode} is about to look up. */
  public void expect(byte[] values, boolean[] wanted, int columns) {
    reader.open(values);
    for (int column = 0; column < columns; column++) {
      if (reader.next() && wanted[column]) {
        symbols.expect(values, reader.start(), reader.length());
      }
    }
  }

  /**
   * A row that is to be sent.
   *
   * @throws Runaway if it is too long, before any of it is written
   */
  public byte[] encode(Store store, int row) {
    long bytes = 0;
    for (int column = 0; column < store.types().size(); column++) {
      if (store.types().get(column) == Type.SYMBOL) {
        bytes += symbols.listedLength(store.rows().get(row, column));
      }
    }
    requireSendable(bytes);
    out.clear();
    for (int column = 0; column < store.types().size(); column++) {
      write(store, row, column);
    }
    return out.take();
  }

  /** The same, for the results of a query. */
  public byte[] encode(long[] words, boolean[] symbolic) {
    long bytes = 0;
    for (int column = 0; column < words.length; column++) {
      bytes += symbolic[column] ? symbols.listedLength(words[column]) : 0;
    }
    requireSendable(bytes);
    out.clear();
    for (int column = 0; column < words.length; column++) {
      if (symbolic[column]) {
        symbols.write(words[column], out);
      } else {
        Values.writeNumber(out, words[column]);
      }
    }
    return out.take();
  }

  /** A symbol is one word in a row, however long it is and however many columns have it. */
  private static void requireSendable(long bytes) {
    if (bytes > MAX_ROW_BYTES) {
      throw new Runaway("a tuple of more than " + (MAX_ROW_BYTES >> 20) + " MiB cannot be sent");
    }
  }

  /** Encodes one column of each row. */
  public void encodeColumn(Store store, int column, Consumer<byte[]> reader) {
    Rows rows = store.rows();
    for (int row = rows.after(Rows.NONE); row != Rows.NONE; row = rows.after(row)) {
      if (!store.isGone(row)) {
        out.clear();
        write(store, row, column);
        reader.accept(out.take());
      }
    }
  }

  private void write(Store store, int row, int column) {
    long word = store.rows().get(row, column);
    if (store.types().get(column) == Type.SYMBOL) {
      symbols.write(word, out);
    } else {
      Values.writeNumber(out, word);
    }
  }

  public static boolean[] symbolic(List<Type> types) {
    boolean[] symbolic = new boolean[types.size()];
    for (int column = 0; column < symbolic.length; column++) {
      symbolic[column] = types.get(column) == Type.SYMBOL;
    }
    return symbolic;
  }

  public static boolean[] all(int columns) {
    boolean[] all = new boolean[columns];
    Arrays.fill(all, true);
    return all;
  }
}

package dev.tallymark.storage.table;

import dev.tallymark.storage.block.Spans;
import dev.tallymark.storage.row.Symbols;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/** Rows on their way into a table. Their values are added in order, and then the row is ended. */
public final class NewRows {
  private static final int ARRAY_HEADER_BYTES = 16;

  private byte[] source;

  /** By column and row. The word of a key is its span in the source. */
  final long[][] words;

  /** By column and row, the texts of the symbols whose words are hashes. */
  final byte[][][] texts;

  int size;
  long textBytes;

  /** Keys and symbols are given as places in the source. */
  public NewRows(byte[] source, int columns, int expectedRows) {
    this.source = source;
    words = new long[columns][];
    texts = new byte[columns][][];
    Arrays.setAll(words, _ -> new long[expectedRows + 1]);
    Arrays.fill(texts, new byte[0][]);
  }

  /** Some pieces as one source. */
  public static byte[] joined(List<byte[]> pieces) {
    if (pieces.size() == 1) {
      return pieces.getFirst();
    }
    byte[] all = new byte[pieces.stream().mapToInt(one -> one.length).sum()];
    pieces.forEach(ByteBuffer.wrap(all)::put);
    return all;
  }

  public void number(int column, long value) {
    words[column][size] = value;
  }

  public void key(int column, int from, int length) {
    words[column][size] = Spans.of(from, length);
  }

  public void symbol(int column, int from, int length) {
    long word = Symbols.wordOf(source, from, length);
    words[column][size] = word;
    if (Symbols.isHash(word)) {
      keepText(column, from, length);
    }
  }

  private void keepText(int column, int from, int length) {
    if (size >= texts[column].length) {
      texts[column] = Arrays.copyOf(texts[column], words[column].length);
    }
    if (size > 0
        && texts[column][size - 1] instanceof byte[] last
        && Arrays.equals(last, 0, last.length, source, from, from + length)) {
      texts[column][size] = last;
    } else {
      texts[column][size] = Arrays.copyOfRange(source, from, from + length);
      textBytes += ARRAY_HEADER_BYTES + length;
    }
  }

  /** It lets go of the source, which each collection would else copy until the rows are in. */
  byte[] takeSource() {
    byte[] taken = source;
    source = new byte[0];
    return taken;
  }

  long least(int column) {
    long least = Long.MAX_VALUE;
    for (int row = 0; row < size; row++) {
      least = Math.min(least, words[column][row]);
    }
    return least;
  }

  long greatest(int column) {
    long greatest = Long.MIN_VALUE;
    for (int row = 0; row < size; row++) {
      greatest = Math.max(greatest, words[column][row]);
    }
    return greatest;
  }

  public void endRow() {
    if (++size == words[0].length) {
      Arrays.setAll(words, column -> Arrays.copyOf(words[column], 2 * size));
    }
  }
}

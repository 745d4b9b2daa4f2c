package dev.tallymark.engine.arrange;

import dev.tallymark.storage.row.Segment;
import dev.tallymark.storage.row.Symbols;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;

/**
 * Numbers the first symbols that one column of an arrangement shows. Any threads may ask for codes
 * at once, or else for what the codes stand for.
 */
final class SymbolCodes {
  static final int BITS = 10;

  /** For a symbol that came too late to get a code. */
  static final int NONE = 0;

  static final int LAST = (1 << BITS) - 1;

  /** The texts of longer symbols are not kept. */
  private static final int LONGEST_BYTES = 64;

  final int column;
  private final long[] words = new long[LAST + 1];
  private final byte[][] texts = new byte[LAST + 1][];

  /** It is replaced, and never changed. */
  private volatile Long2IntOpenHashMap byWord = new Long2IntOpenHashMap();

  SymbolCodes(int column) {
    this.column = column;
  }

  /** The code of a row's symbol, whose word the caller has read. */
  int codeOf(long word, Segment segment, int row) {
    Long2IntOpenHashMap known = byWord;
    int code = known.get(word);
    if (!Symbols.isHash(word)) {
      return code != NONE || known.size() == LAST ? code : add(word, Symbols.textOf(word));
    }
    byte[] text = segment.text(row, column);
    if (code == NONE && known.size() < LAST && text.length <= LONGEST_BYTES) {
      code = add(word, text);
    }
    return Arrays.equals(text, texts[code]) ? code : NONE;
  }

  long wordOf(int code) {
    return words[code];
  }

  byte[] textOf(int code) {
    return texts[code];
  }

  private synchronized int add(long word, byte[] text) {
    if (!byWord.containsKey(word) && byWord.size() < LAST) {
      Long2IntOpenHashMap grown = byWord.clone();
      int code = grown.size() + 1;
      grown.put(word, code);
      words[code] = word;
      texts[code] = text;
      byWord = grown;
    }
    return byWord.get(word);
  }
}

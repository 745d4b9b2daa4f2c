package dev.tallymark.engine.store;

/**
 * The words that the dictionary keeps a text in. The lowest four bits say how. Eleven to twenty
 * letters and digits take six bits each and fill two words; any other text is two bytes of header
 * and then its own bytes. Equal texts have equal words.
 */
final class Spelling {
  static final int LONGEST = 255;
  static final int MOST_WORDS = (LONGEST + 2 + 7) / Long.BYTES;

  private static final int FORM = 15;
  private static final int PLAIN = 1;
  private static final int PACKED = 2;
  private static final int HALF = 10;

  private Spelling() {}

  /** Returns how many words it takes. The text has at least eight bytes. */
  static int spell(byte[] text, int from, int length, long[] words) {
    if (length > HALF && length <= 2 * HALF) {
      long head = Symbols.pack(text, from, HALF);
      long tail = Symbols.pack(text, from + HALF, length - HALF);
      if ((head | tail) >= 0) {
        words[0] = head << 4 | PACKED;
        words[1] = tail << 4 | (length - HALF);
        return 2;
      }
    }
    words[0] = eight(text, from) << 16 | length << 8 | PLAIN;
    int count = 1;
    for (int at = Long.BYTES - 2; at < length; at += Long.BYTES) {
      int start = Math.min(at, length - Long.BYTES);
      words[count++] = eight(text, from + start) >>> 8 * (at - start);
    }
    return count;
  }

  /** Whether this can be the first word of a text. */
  static boolean isText(long first) {
    return (first & FORM) != 0;
  }

  static int words(long first) {
    return (first & FORM) == PACKED ? 2 : (((int) first >>> 8 & 0xFF) + 2 + 7) / Long.BYTES;
  }

  static int length(Words words, int at) {
    long first = words.get(at);
    return (first & FORM) == PACKED
        ? HALF + (int) (words.get(at + 1) & FORM)
        : (int) first >>> 8 & 0xFF;
  }

  /** The array has room for {@link #MOST_WORDS}. */
  static void read(Words words, int at, byte[] text) {
    long first = words.get(at);
    if ((first & FORM) == PACKED) {
      long second = words.get(at + 1);
      Symbols.unpack(first >>> 4, HALF, text, 0);
      Symbols.unpack(second >>> 4, (int) (second & FORM), text, HALF);
      return;
    }
    Dictionary.WORDS.set(text, 0, first >>> 16);
    for (int word = 1; word < words(first); word++) {
      Dictionary.WORDS.set(text, word * Long.BYTES - 2, words.get(at + word));
    }
  }

  private static long eight(byte[] text, int at) {
    return (long) Dictionary.WORDS.get(text, at);
  }
}

package dev.tallymark.storage.row;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallymark.storage.block.Hashes;
import dev.tallymark.storage.block.Spans;

/**
 * Gives each symbol a word, the same in every table and on every node. Up to nine ASCII characters
 * are their own word. The word of any other symbol is a negative hash, so two symbols with that
 * word are equal only if their texts are.
 */
public final class Symbols {
  private static final int CHARACTER_BITS = 7;
  private static final int MOST_CHARACTERS = (Long.SIZE - 1) / CHARACTER_BITS;

  private static final long LOW_BITS = 0x0101_0101_0101_0101L;

  private Symbols() {}

  public static long wordOf(String symbol) {
    byte[] text = symbol.getBytes(UTF_8);
    return wordOf(text, 0, text.length);
  }

  public static long wordOf(byte[] text, int from, int length) {
    if (length > 0 && length <= Long.BYTES && from + Long.BYTES <= text.length) {
      long characters =
          Long.reverseBytes(Spans.word(text, from)) >>> (Byte.SIZE * (Long.BYTES - length));
      long ones = LOW_BITS >>> (Byte.SIZE * (Long.BYTES - length));
      // A zero borrows, and so sets its high bit too.
      if (((characters | (characters - ones)) & (ones << CHARACTER_BITS)) == 0) {
        return Spans.withoutHighBits(characters);
      }
    }
    long word = 0;
    int taken = 0;
    for (; length <= MOST_CHARACTERS && taken < length && text[from + taken] > 0; taken++) {
      word = word << CHARACTER_BITS | text[from + taken];
    }
    return taken == length ? word : ~(Hashes.of(0, text, from, length) >>> Integer.SIZE);
  }

  public static boolean isHash(long word) {
    return word < 0;
  }

  /** The text of a word that is no hash. */
  public static byte[] textOf(long word) {
    int bits = Long.SIZE - Long.numberOfLeadingZeros(word);
    byte[] text = new byte[Math.ceilDiv(bits, CHARACTER_BITS)];
    for (int i = 0; i < text.length; i++) {
      text[i] = (byte) ((word >>> (CHARACTER_BITS * (text.length - 1 - i))) & Byte.MAX_VALUE);
    }
    return text;
  }
}

package dev.tallymark.storage.row;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallymark.storage.block.Hashes;

/**
 * Gives each symbol a word, the same in every table and on every node. Up to nine ASCII characters
 * are their own word. The word of any other symbol is a negative hash, so two symbols with that
 * word are equal only if their texts are.
 */
public final class Symbols {
  private static final int CHARACTER_BITS = 7;
  private static final int MOST_CHARACTERS = (Long.SIZE - 1) / CHARACTER_BITS;

  private Symbols() {}

  public static long wordOf(String symbol) {
    byte[] text = symbol.getBytes(UTF_8);
    return wordOf(text, 0, text.length);
  }

  public static long wordOf(byte[] text, int from, int length) {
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

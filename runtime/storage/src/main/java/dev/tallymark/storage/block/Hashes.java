package dev.tallymark.storage.block;

/** The hash of byte strings. Files hold its results, so it must never change. */
public final class Hashes {
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  private Hashes() {}

  /** The seed chooses the multiplier too, so that no strings collide under every seed. */
  public static long of(long seed, byte[] text, int from, int length) {
    long factor = fold(seed + GOLDEN_RATIO, GOLDEN_RATIO) | 1L << 63 | 1;
    long hash = fold(factor + length, GOLDEN_RATIO);
    int at = from;
    for (; at + Long.BYTES <= from + length; at += Long.BYTES) {
      hash = fold(hash ^ (long) Lines.ARRAY_WORD.get(text, at), factor);
    }
    return fold(fold(hash ^ lastBytes(text, at, from + length), factor), GOLDEN_RATIO);
  }

  /** Fewer than eight bytes as a number, with the last as the lowest. */
  public static long lastBytes(byte[] text, int from, int to) {
    if (to >= Long.BYTES) {
      long mask = (1L << (Byte.SIZE * (to - from))) - 1;
      return Long.reverseBytes(Spans.word(text, to - Long.BYTES)) & mask;
    }
    long rest = 0;
    for (int at = from; at < to; at++) {
      rest = rest << Byte.SIZE | Byte.toUnsignedLong(text[at]);
    }
    return rest;
  }

  private static long fold(long value, long factor) {
    return Math.unsignedMultiplyHigh(value, factor) ^ (value * factor);
  }
}

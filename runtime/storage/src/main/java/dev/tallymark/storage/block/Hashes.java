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
    long rest = 0;
    for (; at < from + length; at++) {
      rest = rest << Byte.SIZE | Byte.toUnsignedLong(text[at]);
    }
    return fold(fold(hash ^ rest, factor), GOLDEN_RATIO);
  }

  private static long fold(long value, long factor) {
    return Math.unsignedMultiplyHigh(value, factor) ^ (value * factor);
  }
}

package dev.tallymark.depot.log;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Short hashes of rows. A match is always confirmed against the row in the log, so a collision
 * costs time and nothing else.
 *
 * <p>No byte of a whole fingerprint is zero. The index stores only as many leading bytes as it
 * needs, and reads the others back as zeros.
 */
final class Fingerprints {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;
  private static final int LOW_BITS = 0x01010101;

  /** No fingerprint has a greater {@link #leadingByte}. */
  static final int MAX_LEADING_BYTE = 0xFF;

  private Fingerprints() {}

  static int of(long seed, byte[] bytes, int from, int to) {
    long hash = seed + (to - from);
    int at = from;
    for (; at + Long.BYTES <= to; at += Long.BYTES) {
      hash = mix(hash ^ (long) WORDS.get(bytes, at));
    }
    long tail = 0;
    for (; at < to; at++) {
      tail = tail << Byte.SIZE | (bytes[at] & 0xFF);
    }
    int print = (int) mix(mix(hash ^ tail));
    // Sets the low bit of every byte that is zero.
    return print | (((print - LOW_BITS) & ~print) >>> 7 & LOW_BITS);
  }

  static int leadingByte(int fingerprint) {
    return fingerprint >>> 24;
  }

  /** Whether a stored fingerprint, which may have been shortened, could be this whole one. */
  static boolean matches(int stored, int whole) {
    int lost = Integer.numberOfTrailingZeros(stored) & -Byte.SIZE;
    return stored == whole >>> lost << lost;
  }

  private static long mix(long value) {
    long product = (value ^ value >>> 29) * GOLDEN_RATIO;
    return product ^ product >>> 32;
  }
}

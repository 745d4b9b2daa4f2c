package dev.tallymark.storage.block;

import java.util.Arrays;

/** A place in a byte array, as one word: where it starts, and how long it is. */
public final class Spans {
  private Spans() {}

  public static long of(int start, int length) {
    return (long) start << Integer.SIZE | length;
  }

  public static int start(long span) {
    return (int) (span >>> Integer.SIZE);
  }

  public static int length(long span) {
    return (int) span;
  }

  public static int end(long span) {
    return start(span) + length(span);
  }

  public static boolean equal(byte[] a, long inA, byte[] b, long inB) {
    return Arrays.equals(a, start(inA), end(inA), b, start(inB), end(inB));
  }
}

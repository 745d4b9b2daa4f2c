package dev.tallymark.engine.query;

/** Signed arithmetic that stops at the ends of the range instead of wrapping around. */
public final class Saturating {
  private Saturating() {}

  public static long add(long a, long b) {
    long sum = a + b;
    return ((a ^ sum) & (b ^ sum)) < 0 ? end(a >= 0) : sum;
  }

  public static long subtract(long a, long b) {
    long difference = a - b;
    return ((a ^ b) & (a ^ difference)) < 0 ? end(a >= 0) : difference;
  }

  private static long end(boolean upper) {
    return upper ? Long.MAX_VALUE : Long.MIN_VALUE;
  }
}

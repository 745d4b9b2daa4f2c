package dev.tallymark.tally.arrange;

/**
 * Sorts windows by their length: up to an hour, up to eight, and so on. A union keeps all its rows
 * for its longest window, so only filters of one class share one.
 */
final class WindowClass {
  private static final long HOUR_MILLIS = 3_600_000;
  private static final int BITS_A_CLASS = 3;

  private WindowClass() {}

  static int of(long windowMillis) {
    long hours = Math.max(0, windowMillis - 1) / HOUR_MILLIS;
    return Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(hours), BITS_A_CLASS);
  }
}

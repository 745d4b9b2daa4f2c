package dev.tallymark.engine.store;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.stream.LongStream;

/**
 * Barcodes mostly are a common stem and then many digits. Such a one fits 60 bits: the number of
 * its stem, and its last digits with a 1 in front that keeps their zeros. Stems are never
 * forgotten, and a stem that finds the table full never gets in, so a text always packs one way.
 */
final class Serials {
  static final long NONE = -1;
  static final int MOST_DIGITS = 14;
  static final int FEWEST_DIGITS = 6;
  static final long TEN_TO_EIGHT = 100_000_000;
  private static final int HALF = MOST_DIGITS / 2;
  private static final long TEN_TO_HALF = 10_000_000;
  private static final long[] POWERS =
      LongStream.iterate(1, p -> 10 * p).limit(MOST_DIGITS + 1).toArray();
  private static final int DIGIT_BITS = 48;
  private static final int MOST_STEMS = 1 << 12;

  private final Long2IntOpenHashMap numbers = new Long2IntOpenHashMap(2);
  private final LongArrayList stems = new LongArrayList();

  Serials() {
    numbers.defaultReturnValue(-1);
  }

  /** The number that eight bytes spell, the lowest first, or none unless all are digits. */
  static long eightDigits(long text) {
    long digits = text - 0x3030303030303030L;
    if (((digits | text + 0x4646464646464646L) & 0x8080808080808080L) != 0) {
      return NONE;
    }
    long pairs = digits * 10 + (digits >>> 8) & 0x00FF00FF00FF00FFL;
    long fours = pairs * 100 + (pairs >>> 16) & 0x0000FFFF0000FFFFL;
    return fours * 10_000 + (fours >>> 32) & 0xFFFFFFFFL;
  }

  /** {@code stem} is a symbol that needs no dictionary. */
  long pack(long stem, long digits) {
    int number = numbers.get(stem);
    if (number < 0) {
      if (stems.size() == MOST_STEMS) {
        return NONE;
      }
      number = stems.size();
      numbers.put(stem, number);
      stems.add(stem);
    }
    return (long) number << DIGIT_BITS | digits;
  }

  long stem(long serial) {
    return stems.getLong((int) (serial >>> DIGIT_BITS) & (MOST_STEMS - 1));
  }

  /** Writes the digits, and returns where they end. */
  static int writeDigits(long serial, byte[] text, int from) {
    long digits = serial & (1L << DIGIT_BITS) - 1;
    int count = MOST_DIGITS;
    while (digits < POWERS[count]) {
      count--;
    }
    int end = from + count;
    // Two halves, whose divisions do not wait for each other.
    int high = (int) (digits / TEN_TO_HALF);
    int low = (int) (digits % TEN_TO_HALF);
    for (int at = end - 1; at >= Math.max(from, end - HALF); at--, low /= 10, high /= 10) {
      text[at] = (byte) ('0' + low % 10);
      if (at - HALF >= from) {
        text[at - HALF] = (byte) ('0' + high % 10);
      }
    }
    return end;
  }
}

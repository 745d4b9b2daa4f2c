package dev.tallymark.engine.store;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * Barcodes mostly are a common stem and then many digits. Such a one fits 60 bits: the number of
 * its stem, and its last digits with a 1 in front that keeps their zeros. Stems are never
 * forgotten, and a stem that finds the table full never gets in, so a text always packs one way.
 */
final class Serials {
  static final long NONE = -1;
  static final int MOST_DIGITS = 14;
  static final int FEWEST_DIGITS = 6;
  private static final int DIGIT_BITS = 48;
  private static final int MOST_STEMS = 1 << 12;

  private final Long2IntOpenHashMap numbers = new Long2IntOpenHashMap(2);
  private final LongArrayList stems = new LongArrayList();

  Serials() {
    numbers.defaultReturnValue(-1);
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
    int end = from;
    for (long power = 10; power <= digits; power *= 10) {
      end++;
    }
    for (int at = end - 1; at >= from; at--, digits /= 10) {
      text[at] = (byte) ('0' + digits % 10);
    }
    return end;
  }
}

package dev.tallymark.storage.key;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * Some of a list of {@link KeyEntries}, by their ids, and by their places in it where ids are
 * equal. It is the scratch memory of one thread.
 */
final class KeyOrder {
  private static final int PLACE_BITS = Long.SIZE - 1 - KeyIds.BITS;

  /** The counts of two digits fit the first cache, and two leave few of a block's ids equal. */
  private static final int DIGIT_BITS = 11;

  private static final int DIGITS = 1 << DIGIT_BITS;

  /** Fewer are not worth the counts. */
  private static final int LEAST_FOR_DIGITS = 128;

  /** Each has an id, and then a place. */
  private long[] entries = {};

  private long[] spare = {};
  private int[] counts = {};
  int size;

  static long idOf(long entry) {
    return entry >>> PLACE_BITS;
  }

  static int placeOf(long entry) {
    return (int) entry & ((1 << PLACE_BITS) - 1);
  }

  /** It lies above all entries with this id, and below those with the next. */
  static long lastEntryOf(long id) {
    return ((id + 1) << PLACE_BITS) - 1;
  }

  long idAt(int index) {
    return idOf(entries[index]);
  }

  int placeAt(int index) {
    return placeOf(entries[index]);
  }

  /** Returns how many entries it has listed. */
  int listFirstOfEachId(long[] into) {
    int count = 0;
    long lastId = KeyIds.NONE;
    for (int i = 0; i < size; i++) {
      into[count] = entries[i];
      count += (int) ((lastId - idAt(i)) >>> 63);
      lastId = idAt(i);
    }
    return count;
  }

  void set(int index, long id, int place) {
    entries[index] = id << PLACE_BITS | place;
  }

  void move(int from, int to) {
    entries[to] = entries[from];
  }

  /** Lists the keys whose ids are in a range, which has two to the power of {@code rangeBits}. */
  void sort(KeyEntries keys, long firstId, int rangeBits) {
    entries = LongArrays.grow(entries, keys.size, 0);
    long[] ids = keys.ids;
    long[] listed = entries;
    int count = 0;
    for (int place = 0; place < keys.size; place++) {
      listed[count] = ids[place] << PLACE_BITS | place;
      count += (ids[place] - firstId) >>> rangeBits == 0 ? 1 : 0;
    }
    size = count;
    if (size < LEAST_FOR_DIGITS) {
      sort(0, size);
    } else {
      int shift = PLACE_BITS + Math.max(0, rangeBits - 2 * DIGIT_BITS);
      sortByTwoDigits(shift);
      sortWhereDigitsAreEqual(shift);
    }
  }

  void sort(int from, int to) {
    Arrays.sort(entries, from, to);
  }

  private void sortByTwoDigits(int shift) {
    spare = LongArrays.grow(spare, size, 0);
    counts = counts.length == 0 ? new int[2 * DIGITS] : counts;
    int[] next = counts;
    Arrays.fill(next, 0);
    for (int i = 0; i < size; i++) {
      int digits = (int) (entries[i] >>> shift);
      next[digits & (DIGITS - 1)]++;
      next[DIGITS + ((digits >>> DIGIT_BITS) & (DIGITS - 1))]++;
    }
    scatter(entries, spare, shift, 0);
    scatter(spare, entries, shift + DIGIT_BITS, DIGITS);
  }

  private void scatter(long[] from, long[] into, int shift, int firstCount) {
    int[] next = counts;
    for (int digit = firstCount, sum = 0; digit < firstCount + DIGITS; digit++) {
      sum += next[digit];
      next[digit] = sum - next[digit];
    }
    for (int i = 0; i < size; i++) {
      into[next[firstCount + ((int) (from[i] >>> shift) & (DIGITS - 1))]++] = from[i];
    }
  }

  /** Such a stretch is long if two busy keys share it, so this is no insertion sort. */
  private void sortWhereDigitsAreEqual(int shift) {
    for (int i = 1; i < size; i++) {
      if (entries[i] < entries[i - 1]) {
        long digits = entries[i] >>> shift;
        int from = i - 1;
        while (from > 0 && entries[from - 1] >>> shift == digits) {
          from--;
        }
        while (i + 1 < size && entries[i + 1] >>> shift == digits) {
          i++;
        }
        sort(from, i + 1);
      }
    }
  }
}

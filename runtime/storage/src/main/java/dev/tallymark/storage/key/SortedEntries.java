package dev.tallymark.storage.key;

import dev.tallymark.storage.key.ClockIndex.Entry;

/** Some entries of a {@link ClockIndex}, in order. */
sealed interface SortedEntries permits EntryArray, EntryRun {
  long size();

  Entry get(long index);

  /** Copies those from one index up to another. */
  EntryArray slice(long from, long to);

  /** How many are not greater than this one, which need not exist. */
  default long countThrough(Entry last) {
    long low = 0;
    for (long high = size(); low < high; ) {
      long middle = (low + high) >>> 1;
      if (get(middle).compareTo(last) <= 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}

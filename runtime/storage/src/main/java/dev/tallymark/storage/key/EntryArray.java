package dev.tallymark.storage.key;

import dev.tallymark.storage.key.ClockIndex.Entry;
import java.util.Arrays;
import java.util.List;

/** Entries on the heap. It never changes. */
final class EntryArray implements SortedEntries {
  /** A key, a clock and a position. */
  static final int FIELDS = 3;

  private static final int POSITION = 2;

  private final long[] words;

  /** It takes over the fields of entries that are in order. */
  EntryArray(long[] words) {
    this.words = words;
  }

  /** The same for entries in any order. */
  static EntryArray sort(long[] words) {
    long[] from = words;
    long[] into = new long[words.length];
    for (int width = FIELDS; width < words.length; width *= 2) {
      for (int start = 0; start < words.length; start += 2 * width) {
        int middle = Math.min(start + width, words.length);
        merge(from, start, middle, from, middle, Math.min(middle + width, words.length), into);
      }
      long[] merged = into;
      into = from;
      from = merged;
    }
    return new EntryArray(from);
  }

  static EntryArray merge(List<EntryArray> some) {
    if (some.size() <= 1) {
      return some.isEmpty() ? new EntryArray(new long[0]) : some.getFirst();
    }
    long[] a = merge(some.subList(0, some.size() / 2)).words;
    long[] b = merge(some.subList(some.size() / 2, some.size())).words;
    long[] both = new long[a.length + b.length];
    merge(a, 0, a.length, b, 0, b.length, both);
    return new EntryArray(both);
  }

  /** The result begins where the first range does. */
  private static void merge(
      long[] a, int startOfA, int endOfA, long[] b, int startOfB, int endOfB, long[] into) {
    int inA = startOfA;
    int inB = startOfB;
    int at = startOfA;
    for (; inA < endOfA && inB < endOfB; at += FIELDS) {
      if (precedes(a, inA, b, inB)) {
        copy(a, inA, into, at);
        inA += FIELDS;
      } else {
        copy(b, inB, into, at);
        inB += FIELDS;
      }
    }
    System.arraycopy(a, inA, into, at, endOfA - inA);
    System.arraycopy(b, inB, into, at, endOfB - inB);
  }

  private static boolean precedes(long[] a, int inA, long[] b, int inB) {
    int field = 0;
    while (field < POSITION && a[inA + field] == b[inB + field]) {
      field++;
    }
    return a[inA + field] < b[inB + field];
  }

  private static void copy(long[] source, int from, long[] into, int at) {
    for (int field = 0; field < FIELDS; field++) {
      into[at + field] = source[from + field];
    }
  }

  EntryArray withoutRowsBelow(long position) {
    long[] kept = new long[words.length];
    int end = 0;
    for (int at = 0; at < words.length; at += FIELDS) {
      copy(words, at, kept, end);
      end += words[at + POSITION] >= position ? FIELDS : 0;
    }
    return end == words.length ? this : new EntryArray(Arrays.copyOf(kept, end));
  }

  long leastPosition() {
    return Arrays.stream(column(POSITION)).min().orElse(Long.MAX_VALUE);
  }

  /** One field of every entry. */
  long[] column(int field) {
    long[] values = new long[words.length / FIELDS];
    for (int i = 0; i < values.length; i++) {
      values[i] = words[FIELDS * i + field];
    }
    return values;
  }

  @Override
  public long size() {
    return words.length / FIELDS;
  }

  @Override
  public Entry get(long index) {
    int at = FIELDS * (int) index;
    return new Entry(words[at], words[at + 1], words[at + POSITION]);
  }

  @Override
  public EntryArray slice(long from, long to) {
    return new EntryArray(Arrays.copyOfRange(words, FIELDS * (int) from, FIELDS * (int) to));
  }
}

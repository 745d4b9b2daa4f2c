package dev.tallymark.depot.lookup;

import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;

/**
 * The newest part of the index, on the heap. A posting says that an entry has a value with some
 * fingerprint. It is one number: the fingerprint, and below it the entry's distance from the first.
 */
final class Postings {
  private static final int FIRST_CAPACITY = 256;

  private final long first;
  private long[] postings = new long[FIRST_CAPACITY];

  // A hash table with chains. Each link is the number of a posting plus one, or zero.
  private int[] heads = new int[FIRST_CAPACITY / 2];
  private int[] earlier = new int[FIRST_CAPACITY];
  private int size;

  Postings(long first) {
    this.first = first;
  }

  static int fingerprintOf(long posting) {
    return (int) (posting >>> Integer.SIZE);
  }

  static int distanceOf(long posting) {
    return (int) posting;
  }

  /** The position of its first entry. */
  long first() {
    return first;
  }

  int size() {
    return size;
  }

  /** A fingerprint is not negative, and positions never fall. */
  void add(int fingerprint, long position) {
    long posting = (long) fingerprint << Integer.SIZE | (position - first);
    int latest = heads[fingerprint & (heads.length - 1)];
    if (latest > 0 && postings[latest - 1] == posting) {
      return;
    }
    if (size == postings.length) {
      grow();
    }
    postings[size] = posting;
    link(size++);
  }

  /** Adds the positions with this fingerprint, until the set has more than {@code enough}. */
  void find(int fingerprint, LongSet positions, int enough) {
    int link = heads[fingerprint & (heads.length - 1)];
    for (; link > 0 && positions.size() <= enough; link = earlier[link - 1]) {
      if (fingerprintOf(postings[link - 1]) == fingerprint) {
        positions.add(first + distanceOf(postings[link - 1]));
      }
    }
  }

  /** Each once, in ascending order, and at most so many of one fingerprint. */
  long[] sorted(int mostAlike) {
    long[] all = Arrays.copyOf(postings, size);
    LongArrays.radixSort(all);
    int kept = 0;
    for (int i = 0, alike = 0; i < size; i++) {
      if (kept == 0 || all[i] != all[kept - 1]) {
        alike = kept > 0 && fingerprintOf(all[i]) == fingerprintOf(all[kept - 1]) ? alike + 1 : 1;
        if (alike <= mostAlike) {
          all[kept++] = all[i];
        }
      }
    }
    return Arrays.copyOf(all, kept);
  }

  private void grow() {
    postings = Arrays.copyOf(postings, 2 * size);
    earlier = new int[2 * size];
    heads = new int[size];
    for (int number = 0; number < size; number++) {
      link(number);
    }
  }

  private void link(int number) {
    int chain = fingerprintOf(postings[number]) & (heads.length - 1);
    earlier[number] = heads[chain];
    heads[chain] = number + 1;
  }
}

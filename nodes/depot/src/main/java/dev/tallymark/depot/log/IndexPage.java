package dev.tallymark.depot.log;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.Arrays;

/**
 * The index items of one stream in a range of keys. An item is a fact's clock, its fingerprint and
 * the position of its entry. Items are sorted by clock, and then by the fingerprint's leading byte,
 * so that the facts of one crowded millisecond can be spread over several pages.
 */
final class IndexPage {
  private static final int SPLIT_ITEMS = 512;
  private static final int ITEM_BYTES = 2 * Long.BYTES + Integer.BYTES;
  private static final int OVERHEAD_BYTES = 160;

  /** Up to so many facts for each clock, one byte of fingerprint tells them apart well enough. */
  private static final int ONE_BYTE_CROWD = 4;

  private static final int TWO_BYTE_CROWD = 200;

  /** A place in the order of items. */
  record Key(long clock, int leadingByte) {
    static final Key FIRST = new Key(Long.MIN_VALUE, 0);
    static final Key LAST = endOf(Long.MAX_VALUE);

    static Key endOf(long clock) {
      return new Key(clock, Fingerprints.MAX_LEADING_BYTE);
    }

    boolean isBefore(long otherClock, int otherByte) {
      return clock < otherClock || (clock == otherClock && leadingByte < otherByte);
    }
  }

  /** The range is above {@code lower}, up to and including {@code upper}. */
  Key lower;

  final Key upper;

  /** Whether it differs from its copy on disk. */
  boolean dirty;

  /** Whether it has been used since the last checkpoint. */
  boolean used;

  /** The clock of item {@code i} is at {@code 2 * i}, and its position follows. */
  private long[] words;

  private int[] fingerprints;
  private int size;

  IndexPage(Key lower, Key upper, int capacity) {
    this.lower = lower;
    this.upper = upper;
    words = new long[2 * capacity];
    fingerprints = new int[capacity];
  }

  boolean covers(long clock, int leadingByte) {
    return lower.isBefore(clock, leadingByte) && !upper.isBefore(clock, leadingByte);
  }

  int size() {
    return size;
  }

  int heapBytes() {
    return OVERHEAD_BYTES + ITEM_BYTES * fingerprints.length;
  }

  long position(int item) {
    return words[2 * item + 1];
  }

  int fingerprint(int item) {
    return fingerprints[item];
  }

  /** How many items are at or before a key. */
  int rank(long clock, int leadingByte) {
    if (size == 0 || words[2 * size - 2] < clock) {
      return size;
    }
    int low = 0;
    for (int high = size; low < high; ) {
      int middle = (low + high) >>> 1;
      long there = words[2 * middle];
      if (there < clock || (there == clock && fingerprints[middle] >>> 24 <= leadingByte)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Whether there is such an item, and it has this key. */
  boolean hasKey(int item, long clock, int leadingByte) {
    return item >= 0 && words[2 * item] == clock && fingerprints[item] >>> 24 == leadingByte;
  }

  void insert(long clock, int fingerprint, long position) {
    if (size == fingerprints.length) {
      int capacity = size + size / 2 + 8;
      words = Arrays.copyOf(words, 2 * capacity);
      fingerprints = Arrays.copyOf(fingerprints, capacity);
    }
    int item = rank(clock, Fingerprints.leadingByte(fingerprint));
    if (item < size) {
      shift(item, item + 1);
    }
    words[2 * item] = clock;
    words[2 * item + 1] = position;
    fingerprints[item] = fingerprint;
    size++;
  }

  void remove(int item) {
    shift(item + 1, item);
    size--;
  }

  /** A page whose items all have one key cannot be split, and grows instead. */
  boolean needsSplit() {
    return size >= SPLIT_ITEMS && !hasKey(0, words[2 * size - 2], fingerprints[size - 1] >>> 24);
  }

  /** Moves about half of the items into a new page, which comes just before this one. */
  IndexPage splitOffLower() {
    Key middle = keyOf(size / 2);
    int count = rank(middle.clock, middle.leadingByte);
    if (count == size) {
      count = rank(middle.clock, middle.leadingByte - 1);
    }
    var half = new IndexPage(lower, keyOf(count - 1), count);
    System.arraycopy(words, 0, half.words, 0, 2 * count);
    System.arraycopy(fingerprints, 0, half.fingerprints, 0, count);
    half.size = count;
    shift(count, 0);
    size -= count;
    lower = half.upper;
    return half;
  }

  /** The size comes first, so that a count reads nothing else. The columns compress best apart. */
  byte[] encode() {
    var out = new Out(32 + 4 * size).natural(size).signed(lower.clock).octet(lower.leadingByte);
    long clock = lower.clock;
    int distinct = 0;
    for (int item = 0; item < size; item++) {
      distinct += item == 0 || words[2 * item] != clock ? 1 : 0;
      out.natural(words[2 * item] - clock);
      clock = words[2 * item];
    }
    long position = 0;
    for (int item = 0; item < size; item++) {
      out.signed(position(item) - position);
      position = position(item);
    }
    int width = size <= ONE_BYTE_CROWD * distinct ? 1 : size <= TWO_BYTE_CROWD * distinct ? 2 : 4;
    byte[] column = new byte[width * size];
    for (int part = 0; part < width; part++) {
      for (int item = 0; item < size; item++) {
        column[part * size + item] = (byte) (fingerprints[item] >>> (24 - Byte.SIZE * part));
      }
    }
    return out.followedBy(column, 0);
  }

  static IndexPage decode(Key upper, byte[] bytes) {
    var in = new In(bytes);
    int size = in.index();
    var page = new IndexPage(new Key(in.signed(), in.octet()), upper, size);
    page.size = size;
    long clock = page.lower.clock;
    for (int item = 0; item < size; item++) {
      clock += in.natural();
      page.words[2 * item] = clock;
    }
    long position = 0;
    for (int item = 0; item < size; item++) {
      position += in.signed();
      page.words[2 * item + 1] = position;
    }
    for (int shift = 24; in.hasMore(); shift -= Byte.SIZE) {
      for (int item = 0; item < size; item++) {
        page.fingerprints[item] |= in.octet() << shift;
      }
    }
    return page;
  }

  static int sizeOf(byte[] encoded) {
    return new In(encoded).index();
  }

  Key keyOf(int item) {
    return new Key(words[2 * item], Fingerprints.leadingByte(fingerprints[item]));
  }

  private void shift(int from, int to) {
    System.arraycopy(words, 2 * from, words, 2 * to, 2 * (size - from));
    System.arraycopy(fingerprints, from, fingerprints, to, size - from);
  }
}

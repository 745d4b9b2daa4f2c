package dev.tallymark.engine.arrange;

import dev.tallymark.engine.Pages;
import dev.tallymark.engine.store.Words;

/** A Bloom filter of the hashes of keys. All the arrangements of a twin hash a key alike. */
final class KeyFilter {
  /** With three bits for a key in one word, a full filter lets about one key in a hundred by. */
  private static final int KEYS_PER_WORD = 4;

  private final int capacity;
  private final int length;
  private final Words words;
  private int keys;

  /**
   * It takes no memory until it has a key. It must be cleared, so that its pages are given back.
   */
  KeyFilter(int capacity, Pages pages) {
    this.capacity = capacity;
    length = 2 * Integer.highestOneBit(Math.max(1, (capacity - 1) / KEYS_PER_WORD));
    words = new Words(pages);
  }

  void add(long hash) {
    if (keys == 0) {
      words.reserve(length);
    }
    keys += contains(hash) ? 0 : 1;
    words.set(wordOf(hash), words.get(wordOf(hash)) | bitsOf(hash));
  }

  boolean contains(long hash) {
    long bits = bitsOf(hash);
    return keys > 0 && (words.get(wordOf(hash)) & bits) == bits;
  }

  void clear() {
    words.clear();
    keys = 0;
  }

  boolean isEmpty() {
    return keys == 0;
  }

  boolean isOverfull() {
    return keys > capacity;
  }

  long bytes() {
    return keys == 0 ? 0 : (long) Long.BYTES * length;
  }

  /** The part of that which may be on the disk. */
  long pagedBytes() {
    return length < Words.inAPage() ? 0 : bytes();
  }

  private int wordOf(long hash) {
    return (int) (hash >>> Integer.SIZE) & (length - 1);
  }

  /** A shift uses only the low six bits of its distance. */
  private static long bitsOf(long hash) {
    return 1L << hash | 1L << (hash >>> 6) | 1L << (hash >>> 12);
  }
}

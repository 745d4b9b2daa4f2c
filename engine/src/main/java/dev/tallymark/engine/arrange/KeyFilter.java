package dev.tallymark.engine.arrange;

/** A Bloom filter of the hashes of keys. All the arrangements of a twin hash a key alike. */
public final class KeyFilter {
  /** With three bits for a key in one word, a full filter lets about one key in a hundred by. */
  private static final int KEYS_PER_WORD = 4;

  private final int capacity;
  private long[] words = {};
  private int keys;

  /** It takes no memory until it has a key. */
  public KeyFilter(int capacity) {
    this.capacity = capacity;
  }

  void add(long hash) {
    if (keys == 0) {
      words = new long[2 * Integer.highestOneBit(Math.max(1, (capacity - 1) / KEYS_PER_WORD))];
    }
    keys += contains(hash) ? 0 : 1;
    words[wordOf(hash)] |= bitsOf(hash);
  }

  boolean contains(long hash) {
    long bits = bitsOf(hash);
    return keys > 0 && (words[wordOf(hash)] & bits) == bits;
  }

  boolean isEmpty() {
    return keys == 0;
  }

  boolean isOverfull() {
    return keys > capacity;
  }

  long bytes() {
    return (long) Long.BYTES * words.length;
  }

  private int wordOf(long hash) {
    return (int) (hash >>> Integer.SIZE) & (words.length - 1);
  }

  /** A shift uses only the low six bits of its distance. */
  private static long bitsOf(long hash) {
    return 1L << hash | 1L << (hash >>> 6) | 1L << (hash >>> 12);
  }
}

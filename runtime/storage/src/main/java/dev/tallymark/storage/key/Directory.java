package dev.tallymark.storage.key;

/**
 * The arithmetic of a {@link RecordBlock}'s directory. A block has {@code size} keys, and two to
 * the power of {@code rangeBits} ids.
 *
 * <p>The directory has a word for about every four keys, and the words divide the ids evenly. A
 * word has the place of its first key, and below that a bit for each part of its ids in which there
 * is a key. A clear bit says that a key is absent, nine times in ten. The set bits below a key's
 * own count the keys before it, unless some of those share a bit.
 */
final class Directory {
  /** Nine words fill a line. */
  private static final int WORD_BITS = 53;

  private Directory() {}

  static int words(int size) {
    return 1 + (size >>> 2);
  }

  /** More than the ids of one word differ by. */
  static long wordWidth(int rangeBits, int size) {
    return (2L << rangeBits >>> RecordLayout.bitsOf(words(size))) + KeyIds.LAST_ORDINAL + 1;
  }

  static int wordOf(long id, int rangeBits, int size) {
    return (int) (scaled(id, rangeBits, size) >>> Integer.SIZE);
  }

  /** The id's bit in its word. */
  static long bitOf(long id, int rangeBits, int size) {
    return 1L << bitNumberOf(id, rangeBits, size);
  }

  /** One if the id's word has its bit, and else zero. */
  static int passes(long word, long id, int rangeBits, int size) {
    return (int) (word >>> bitNumberOf(id, rangeBits, size)) & 1;
  }

  private static long bitNumberOf(long id, int rangeBits, int size) {
    return (scaled(id, rangeBits, size) & 0xFFFF_FFFFL) * mapBits(size) >>> Integer.SIZE;
  }

  /** So many bits of a word lie below the place of its first key. */
  static int mapBits(int size) {
    return WORD_BITS - RecordLayout.bitsOf(size);
  }

  /** As {@link KeyBlock#locate}, given the id's word. */
  static int locate(long word, long id, int rangeBits, int size) {
    long bit = bitOf(id, rangeBits, size);
    int place = (int) (word >>> mapBits(size)) + Long.bitCount(word & (bit - 1));
    // All bits are set if the key's own is clear. A branch would often be mispredicted.
    return place | (Long.bitCount(word & bit) - 1);
  }

  /** The id's word, and then 32 bits of a fraction. */
  private static long scaled(long id, int rangeBits, int size) {
    return (KeyIds.firstOf(id) << (Long.SIZE - rangeBits) >>> Integer.SIZE) * words(size);
  }
}

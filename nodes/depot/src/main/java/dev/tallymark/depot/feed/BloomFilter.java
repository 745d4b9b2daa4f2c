package dev.tallymark.depot.feed;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongSet;

/**
 * A set of hashes in two bytes each. It never denies a member, and admits about one stranger in
 * 1,700. Its bits are stored, so the way they are chosen must not change.
 */
@SuppressWarnings("ArrayRecordComponent")
record BloomFilter(byte[] bits) {
  private static final int BYTES_PER_KEY = 2;
  private static final int MIN_BYTES = 32;
  private static final int PROBES = 8;

  static BloomFilter of(LongSet keys) {
    var filter = new BloomFilter(new byte[MIN_BYTES + BYTES_PER_KEY * keys.size()]);
    keys.forEach(filter::add);
    return filter;
  }

  boolean mayContain(long key) {
    long hash = HashCommon.murmurHash3(key);
    for (int probe = 0; probe < PROBES; probe++) {
      int bit = bitOf(hash, probe);
      if ((bits[bit >>> 3] & 1 << (bit & 7)) == 0) {
        return false;
      }
    }
    return true;
  }

  private void add(long key) {
    long hash = HashCommon.murmurHash3(key);
    for (int probe = 0; probe < PROBES; probe++) {
      int bit = bitOf(hash, probe);
      bits[bit >>> 3] |= (byte) (1 << (bit & 7));
    }
  }

  private int bitOf(long hash, int probe) {
    long spread = Integer.toUnsignedLong((int) hash + probe * (int) (hash >>> 32));
    return (int) (spread * bits.length * Byte.SIZE >>> 32);
  }
}

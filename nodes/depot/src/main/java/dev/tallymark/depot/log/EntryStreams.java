package dev.tallymark.depot.log;

import java.util.OptionalInt;
import java.util.TreeMap;

/**
 * Which stream each of the old entries is of that were loaded before, at a byte for each. A pass
 * for one stream then need not load the others again. For any thread.
 */
final class EntryStreams {
  private static final int PAGE_BITS = 12;
  private static final int PAGE_MASK = (1 << PAGE_BITS) - 1;

  /** A mebibyte. It keeps the newest pages. */
  private static final int MOST_PAGES = 256;

  /** One more than the number of the stream, or zero. */
  private final TreeMap<Long, byte[]> pages = new TreeMap<>();

  synchronized void put(long position, int stream) {
    if (stream < Byte.MAX_VALUE) {
      byte[] page = pages.computeIfAbsent(position >> PAGE_BITS, _ -> new byte[PAGE_MASK + 1]);
      page[(int) position & PAGE_MASK] = (byte) (stream + 1);
    }
    if (pages.size() > MOST_PAGES) {
      pages.pollFirstEntry();
    }
  }

  synchronized OptionalInt get(long position) {
    byte[] page = pages.get(position >> PAGE_BITS);
    int noted = page == null ? 0 : page[(int) position & PAGE_MASK];
    return noted == 0 ? OptionalInt.empty() : OptionalInt.of(noted - 1);
  }
}

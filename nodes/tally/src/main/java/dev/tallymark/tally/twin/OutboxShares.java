package dev.tallymark.tally.twin;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;

/**
 * What the programs that send much have put into one outbox, since a receiver last had all of it.
 * Each may add half of their average before it waits. So the backlog doubles at most, and a program
 * that mostly sends elsewhere never waits here (I6).
 */
final class OutboxShares {
  /** So much may be shared out in any case, since the backlog may be none of theirs. */
  private static final long LEAST_SHARED_BYTES = 256 << 10;

  /** What an item takes beside its values. */
  private static final int BYTES_AN_ITEM = 16;

  private final Long2LongMap bytes = new Long2LongOpenHashMap();
  private long total;

  void add(long program, byte[] values) {
    bytes.mergeLong(program, BYTES_AN_ITEM + values.length, Long::sum);
    total += BYTES_AN_ITEM + values.length;
  }

  /** May be asked on any worker, during a turn. */
  boolean hasUsedUp(long program) {
    return bytes.get(program) * bytes.size() > Math.max(LEAST_SHARED_BYTES, total / 2);
  }
}

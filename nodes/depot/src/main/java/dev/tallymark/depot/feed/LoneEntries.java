package dev.tallymark.depot.feed;

import dev.tallymark.node.MemoryPool;
import dev.tallymark.node.RunawayGuard;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The entries that a lane's programs are evaluating alone. Each program then holds its entry and
 * all that follows from it, so they take turns at large ones, or some would be stopped for room.
 */
final class LoneEntries {
  /** An entry under way grows to several times its size. */
  private static final int PART_OF_FREE = 16;

  private record UnderWay(RunawayGuard guard, long bytes) {}

  private final MemoryPool pool;
  private final Map<StatelessPart, UnderWay> underWay = new LinkedHashMap<>();
  private long bytes;

  LoneEntries(MemoryPool pool) {
    this.pool = pool;
  }

  /** Whether a further one may be begun. Nobody waits for a program that may be running away. */
  boolean admitAnother() {
    long room = pool.freeBytes() / PART_OF_FREE;
    return bytes <= room
        || underWay.values().stream()
                .filter(one -> one.guard.stopped().isEmpty() && !one.guard.strains())
                .mapToLong(UnderWay::bytes)
                .sum()
            <= room;
  }

  /** Whether a program should give up the room that a large entry has made it take. */
  boolean isRoomShort() {
    return pool.isCrowded();
  }

  void begun(StatelessPart part, RunawayGuard guard, long entryBytes) {
    underWay.put(part, new UnderWay(guard, entryBytes));
    bytes += entryBytes;
  }

  void ended(StatelessPart part) {
    bytes -= underWay.remove(part) instanceof UnderWay ended ? ended.bytes : 0;
  }
}

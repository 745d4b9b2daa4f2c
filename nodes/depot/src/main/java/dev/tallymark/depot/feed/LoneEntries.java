package dev.tallymark.depot.feed;

import dev.tallymark.node.Kennel;
import dev.tallymark.node.Leash;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The entries that a lane's programs are evaluating alone. Each program then holds its entry and
 * all that follows from it, so they take turns at large ones, or some would be stopped for room.
 */
final class LoneEntries {
  /** An entry under way grows to several times its size. */
  private static final int PART_OF_FREE = 16;

  private record UnderWay(Leash leash, long bytes) {}

  private final Kennel kennel;
  private final Map<StatelessPart, UnderWay> underWay = new LinkedHashMap<>();
  private long bytes;

  LoneEntries(Kennel kennel) {
    this.kennel = kennel;
  }

  /** Whether a further one may be begun. Nobody waits for a program that may be running away. */
  boolean admitAnother() {
    long room = kennel.freeBytes() / PART_OF_FREE;
    return bytes <= room
        || underWay.values().stream()
                .filter(one -> one.leash.stopped().isEmpty() && !one.leash.strains())
                .mapToLong(UnderWay::bytes)
                .sum()
            <= room;
  }

  /** Whether a program should give up the room that a large entry has made it take. */
  boolean isRoomShort() {
    return kennel.isCrowded();
  }

  void begun(StatelessPart part, Leash leash, long entryBytes) {
    underWay.put(part, new UnderWay(leash, entryBytes));
    bytes += entryBytes;
  }

  void ended(StatelessPart part) {
    bytes -= underWay.remove(part) instanceof UnderWay ended ? ended.bytes : 0;
  }
}

package dev.tallymark.tally.twin;

import dev.tallymark.node.link.Inlink;
import dev.tallymark.node.link.Pace;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** What a twin asks of the depots in its acknowledgements, and which of them wait for better. */
final class Terms {
  private final Set<Inlink> restrained = new LinkedHashSet<>();
  private Pace pace = Pace.FREE;
  private byte[] encoded = Pace.FREE.encode();
  private boolean room = true;

  /** A depot that is free hears of it with its next acknowledgement, and one that waits at once. */
  void set(Pace newer, boolean hasRoom) {
    if (!newer.equals(pace) || hasRoom != room) {
      pace = newer;
      encoded = pace.encode();
      room = hasRoom;
      if (room) {
        List.copyOf(restrained).forEach(Inlink::resume);
      }
    }
  }

  boolean restrain() {
    return encoded.length > 0 || !room;
  }

  boolean hasRoom() {
    return room;
  }

  /** {@code bytesAMilli} is 0 for a depot that has no backfill. */
  byte[] tell(Inlink link, long bytesAMilli) {
    if (restrain()) {
      restrained.add(link);
    } else {
      restrained.remove(link);
    }
    return bytesAMilli == 0 ? encoded : pace.at(bytesAMilli).encode();
  }
}

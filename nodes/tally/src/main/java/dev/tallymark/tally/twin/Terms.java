package dev.tallymark.tally.twin;

import dev.tallymark.node.link.Inlink;
import dev.tallymark.node.link.Pace;
import dev.tallymark.node.link.RowPace;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** What a twin asks of the depots in its acknowledgements, and which of them wait for better. */
final class Terms {
  private final Set<Inlink> restrained = new LinkedHashSet<>();

  /** Those whose last acknowledgement had no terms. */
  private final Set<Inlink> free = new LinkedHashSet<>();

  private Pace pace = Pace.FREE;
  private byte[] encoded = Pace.FREE.encode();

  /** A depot that is free hears of it with its next acknowledgement, and one that waits at once. */
  void set(Pace programs) {
    update(programs.withRows(pace.rows()));
  }

  void setRowPace(RowPace rows) {
    update(pace.withRows(rows));
  }

  RowPace rowPace() {
    return pace.rows();
  }

  private void update(Pace newer) {
    if (!newer.equals(pace)) {
      pace = newer;
      encoded = pace.encode();
      List.copyOf(restrained).forEach(Inlink::resume);
      List<Inlink> wereFree = List.copyOf(free);
      free.clear();
      wereFree.forEach(Inlink::correctHeldAck);
    }
  }

  byte[] tell(Inlink link) {
    if (encoded.length > 0) {
      restrained.add(link);
    } else {
      restrained.remove(link);
      free.add(link);
    }
    return encoded;
  }
}

package dev.tallymark.engine.run;

import dev.tallymark.engine.Engine;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PushbackInputStream;
import java.util.List;

/** A saved form other than the usual one: a byte that no snapshot starts with, and snapshots. */
final class MarkedSaving implements Engine.Saving {
  /**
   * The fixed relations were costly to compute, and restoring cannot pause. So a snapshot of them
   * comes before the usual one, whose rows' needs are worked out from them.
   */
  static final int FIXED_FIRST = 'F';

  /** The engine has looked at no input yet. So it is made anew, and only its queue is saved. */
  static final int UNSTARTED = 'U';

  private final int marker;
  private final List<Snapshot> snapshots;
  private boolean begun;
  private int written;

  MarkedSaving(int marker, List<Snapshot> snapshots) {
    this.marker = marker;
    this.snapshots = snapshots;
  }

  /** Takes that marker off a saved engine, if it has it. */
  static boolean takeMarker(PushbackInputStream saved, int marker) throws IOException {
    int first = saved.read();
    if (first != marker && first >= 0) {
      saved.unread(first);
    }
    return first == marker;
  }

  @Override
  public boolean write(OutputStream out, int rows) throws IOException {
    if (!begun) {
      begun = true;
      out.write(marker);
    }
    while (written < snapshots.size() && snapshots.get(written).write(out, rows)) {
      written++;
    }
    return written == snapshots.size();
  }

  @Override
  public void abandon() {
    snapshots.forEach(Snapshot::abandon);
  }
}

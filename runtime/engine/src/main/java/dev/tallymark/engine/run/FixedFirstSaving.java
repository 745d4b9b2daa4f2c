package dev.tallymark.engine.run;

import dev.tallymark.engine.Engine;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PushbackInputStream;

/**
 * The saved form of an engine whose fixed relations were costly to compute: a marker, a snapshot of
 * those, and then the usual snapshot. Restoring cannot pause, so it must not compute them again.
 * They come first because the needs of the other rows are worked out from them.
 */
final class FixedFirstSaving implements Engine.Saving {
  /** No snapshot starts with this byte. */
  private static final int MARKER = 'F';

  private final Snapshot fixed;
  private final Snapshot changing;
  private boolean begun;
  private boolean fixedAreWritten;

  FixedFirstSaving(Snapshot fixed, Snapshot changing) {
    this.fixed = fixed;
    this.changing = changing;
  }

  /** Takes the marker off a saved engine, if it has one. */
  static boolean takeMarker(PushbackInputStream saved) throws IOException {
    int first = saved.read();
    if (first != MARKER && first >= 0) {
      saved.unread(first);
    }
    return first == MARKER;
  }

  @Override
  public boolean write(OutputStream out, int rows) throws IOException {
    if (!begun) {
      begun = true;
      out.write(MARKER);
    }
    fixedAreWritten = fixedAreWritten || fixed.write(out, rows);
    return fixedAreWritten && changing.write(out, rows);
  }

  @Override
  public void abandon() {
    fixed.abandon();
    changing.abandon();
  }
}

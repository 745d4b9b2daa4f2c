package dev.tallymark.engine.wait;

import dev.tallymark.engine.store.RowHeap;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Depots;
import org.jspecify.annotations.Nullable;

/** Rows that wait for the same depots to close one stream, earliest time first. */
final class Gate {
  /** In place of a stream: the gate of {@link Wait.Ticks}. */
  static final int TICKS = -1;

  final int stream;
  final Depots depots;
  final RowHeap heap = new RowHeap();

  // Cuts are immutable and mostly the same from row to row.
  private @Nullable Cut seen;
  private long reach;

  Gate(int stream, Depots depots) {
    this.stream = stream;
    this.depots = depots;
  }

  @SuppressWarnings("ReferenceEquality")
  long through(Cut cut) {
    if (cut != seen) {
      seen = cut;
      reach = stream == TICKS ? cut.ticksKnownThrough() : cut.through(stream, depots);
    }
    return reach;
  }
}

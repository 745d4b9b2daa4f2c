package dev.tallymark.engine.wait;

import dev.tallymark.engine.store.RowHeap;
import dev.tallymark.seal.Depots;

/** Rows that wait for the same depots to close one stream, earliest time first. */
final class Gate {
  /** In place of a stream: the gate of {@link Wait.Ticks}. */
  static final int TICKS = -1;

  static final int UNLISTED = -1;

  final int stream;
  final Depots depots;
  final RowHeap heap;

  // For Gates: its place among the busy ones, and how far the numbered cut reaches here.
  int place = UNLISTED;
  long cutNumber;
  long reach;

  Gate(int stream, Depots depots, RowHeap heap) {
    this.heap = heap;
    this.stream = stream;
    this.depots = depots;
  }
}

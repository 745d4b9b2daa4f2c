package dev.tallymark.depot.log;

import java.util.BitSet;

/** The clock and the fingerprint of each row of a batch, computed once for all who need them. */
public final class FactKeys {
  final int stream;
  final FactBatch rows;
  final long[] clocks;
  final int[] fingerprints;

  /** A hash table of the first row of each value, plus one. It is made when first needed. */
  private int[] slots = {};

  private final BitSet repeats = new BitSet();
  private long oldest = Long.MAX_VALUE;
  private long newest = Long.MIN_VALUE;

  FactKeys(int stream, FactBatch rows, int clockColumn, int printedColumns, long seed) {
    this.stream = stream;
    this.rows = rows;
    clocks = new long[rows.size()];
    fingerprints = new int[rows.size()];
    for (int row = 0; row < clocks.length; row++) {
      long clock = rows.number(row, clockColumn);
      clocks[row] = clock;
      fingerprints[row] = rows.fingerprint(row, printedColumns, seed);
      oldest = clock < oldest ? clock : oldest;
      newest = clock > newest ? clock : newest;
    }
  }

  long newest() {
    return newest;
  }

  /** The rows whose clock is at or before a time. */
  public BitSet through(long time) {
    var found = new BitSet();
    for (int row = 0; oldest <= time && row < clocks.length; row++) {
      found.set(row, clocks[row] <= time);
    }
    return found;
  }

  /** The rows whose clock is after a time. */
  public BitSet after(long time) {
    var found = new BitSet();
    for (int row = 0; newest > time && row < clocks.length; row++) {
      found.set(row, clocks[row] > time);
    }
    return found;
  }

  /** The rows that are equal to an earlier row of the batch. */
  public BitSet repeats() {
    fillSlots();
    return repeats;
  }

  /** Whether this batch has a row of another. */
  boolean contains(FactKeys other, int row) {
    fillSlots();
    return slots[slotOf(other, row)] != 0;
  }

  private void fillSlots() {
    if (slots.length == 0) {
      slots = new int[4 * Integer.highestOneBit(clocks.length + 1)];
      for (int row = 0; row < clocks.length; row++) {
        int slot = slotOf(this, row);
        if (slots[slot] == 0) {
          slots[slot] = row + 1;
        } else {
          repeats.set(row);
        }
      }
    }
  }

  private int slotOf(FactKeys other, int row) {
    int print = other.fingerprints[row];
    int mask = slots.length - 1;
    int slot = print & mask;
    for (int mine = slots[slot] - 1; mine >= 0; mine = slots[slot] - 1) {
      if (fingerprints[mine] == print && rows.sameRow(mine, other.rows, row)) {
        break;
      }
      slot = (slot + 1) & mask;
    }
    return slot;
  }
}

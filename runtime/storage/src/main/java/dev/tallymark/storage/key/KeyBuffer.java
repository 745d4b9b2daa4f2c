package dev.tallymark.storage.key;

import dev.tallymark.storage.block.Spans;
import org.jspecify.annotations.Nullable;

/** The keys of one partition that have had rows since the last run was written. */
final class KeyBuffer {
  private static final long[] NO_SLOTS = new long[1];

  final KeyEntries keys = new KeyEntries();

  /**
   * A hash table with linear probing, at most half full. A slot is zero, or has the low half of a
   * key's id and then one more than its place among the keys.
   */
  private long[] slots = NO_SLOTS;

  long heapBytes() {
    return keys.size == 0 ? 0 : (long) Long.BYTES * slots.length + keys.heapBytes();
  }

  /** Loads what {@link #find} reads first. The result means nothing. */
  long touch(long id) {
    return slots[homeOf((int) id)];
  }

  /**
   * The place of a key whose last row is not below the tail, whose id is at most {@code spread}
   * above this one, and which has the stem at a span, if stems are given. If there is none, the
   * complement of a bit for each ordinal that another such key has.
   */
  int find(long id, int spread, long tail, byte @Nullable [] stems, long span) {
    int takenOrdinals = 0;
    for (int at = homeOf((int) id); slots[at] != 0; at = (at + 1) & (slots.length - 1)) {
      int ordinal = (int) (slots[at] >>> Integer.SIZE) - (int) id;
      int place = (int) slots[at] - 1;
      if ((ordinal & ~spread) == 0 && KeyIds.lastRow(keys.states[place]) >= tail) {
        if (stems == null || Spans.equal(keys.stems, keys.spans[place], stems, span)) {
          return place;
        }
        takenOrdinals |= 1 << ordinal;
      }
    }
    return ~takenOrdinals;
  }

  /** Gives a key a new state. It is added unless it is here with a row from the tail on. */
  void put(long id, long state, long tail, byte[] stems, long span) {
    int place = find(id, 0, tail, null, span);
    if (place >= 0) {
      keys.states[place] = state;
      return;
    }
    if (2 * (keys.size + 1) > slots.length) {
      grow();
    }
    keys.add(id, state, stems, span);
    insert(keys.size - 1);
  }

  private void grow() {
    slots = new long[4 * Integer.highestOneBit(keys.size | 1)];
    for (int place = 0; place < keys.size; place++) {
      insert(place);
    }
  }

  private void insert(int place) {
    int at = homeOf((int) keys.ids[place]);
    while (slots[at] != 0) {
      at = (at + 1) & (slots.length - 1);
    }
    slots[at] = keys.ids[place] << Integer.SIZE | (place + 1);
  }

  private int homeOf(int id) {
    return (id >>> KeyIds.ORDINAL_BITS) & (slots.length - 1);
  }
}

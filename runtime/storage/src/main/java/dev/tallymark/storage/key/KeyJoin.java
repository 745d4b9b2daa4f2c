package dev.tallymark.storage.key;

import dev.tallymark.seal.Invariant;
import dev.tallymark.storage.block.BlockImage;
import dev.tallymark.storage.block.Spans;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.List;

/**
 * Joins the keys of some new rows with an index, for one range of ids at a time. It sorts them
 * first, so it passes through each run in the order of the file, and finds the rows of one key side
 * by side. It is the scratch memory of one thread.
 */
final class KeyJoin {
  private static final int PROBED_KEYS = 256;

  private final KeyIndex index;
  private final KeyProbe probe = new KeyProbe(PROBED_KEYS);
  private final KeyPacker packer = new KeyPacker();

  /** An entry for each row, in the order of the pieces. It has the state that the row leaves. */
  private final KeyEntries keys = packer.keys;

  /**
   * Its front has the newest entry of each key that has been joined, and its end is still to be.
   */
  private final KeyOrder order = packer.order;

  /** By place among the keys. */
  private long[] earlierStates = {};

  private int distinct;

  /** Where the keys with the present hash begin, among the distinct ones. */
  private int sameHashFrom;

  KeyJoin(KeyIndex index) {
    this.index = index;
  }

  /** Joins a range of ids, and returns its block of a new run. The buffers must be empty. */
  BlockImage joinAndPack(List<PieceKeys> pieces, long firstId, int rangeBits) {
    join(pieces, firstId, rangeBits, true);
    return packer.packInOrder(firstId, rangeBits);
  }

  /** The same into the buffers. Only one thread at a time may add to each of those. */
  void joinAndBuffer(List<PieceKeys> pieces, long firstId, int rangeBits) {
    join(pieces, firstId, rangeBits, false);
    for (int i = 0; i < order.size; i++) {
      int place = order.placeAt(i);
      index
          .bufferOf(keys.ids[place])
          .put(keys.ids[place], keys.states[place], index.tail(), keys.stems, keys.spans[place]);
    }
  }

  /** Tells each piece the ids of its keys in the range, and their states before each row. */
  private void join(List<PieceKeys> pieces, long firstId, int rangeBits, boolean areDense) {
    long endId = firstId + (1L << rangeBits);
    keys.clear();
    for (PieceKeys piece : pieces) {
      piece.copyRange(firstId, endId, keys);
    }
    earlierStates = LongArrays.grow(earlierStates, keys.size, 0);
    order.sort(keys, firstId, rangeBits);
    distinct = 0;
    sameHashFrom = 0;
    for (int first = 0; first < keys.size; first += PROBED_KEYS) {
      int count = Math.min(PROBED_KEYS, keys.size - first);
      probe.findInOrder(index, keys, order, first, count, areDense);
      for (int slot = 0; slot < count; slot++) {
        enter(order.placeAt(first + slot), slot);
      }
    }
    order.size = distinct;
    int place = 0;
    for (PieceKeys piece : pieces) {
      place = piece.takeRange(firstId, endId, keys.ids, earlierStates, place);
    }
  }

  private void enter(int place, int slot) {
    if (distinct > 0 && KeyIds.firstOf(order.idAt(distinct - 1)) == keys.ids[place]) {
      enterAmongOthers(place, slot);
    } else {
      sameHashFrom = distinct;
      follow(place, idOf(slot, 0), probe.stateAt(slot), distinct++);
    }
  }

  /** An earlier one of the new rows has the same hash, and nearly always the same key. */
  private void enterAmongOthers(int place, int slot) {
    int takenOrdinals = 0;
    for (int i = sameHashFrom; i < distinct; i++) {
      int other = order.placeAt(i);
      if (Spans.equal(keys.stems, keys.spans[other], keys.stems, keys.spans[place])) {
        follow(place, keys.ids[other], keys.states[other], i);
        return;
      }
      takenOrdinals |= 1 << (keys.ids[other] & KeyIds.LAST_ORDINAL);
    }
    follow(place, idOf(slot, takenOrdinals), probe.stateAt(slot), distinct++);
    order.sort(sameHashFrom, distinct);
  }

  /** A key that the index lacks gets the first ordinal that is free, there and among the new. */
  private long idOf(int slot, int ordinalsOfNewKeys) {
    int isAbsent = (int) (probe.stateAt(slot) >> (Long.SIZE - 1));
    int taken = (probe.takenOrdinalsAt(slot) | ordinalsOfNewKeys) & isAbsent;
    int ordinal = Integer.numberOfTrailingZeros(~taken);
    Invariant.check(ordinal <= KeyIds.LAST_ORDINAL, "few keys have one hash");
    return probe.idAt(slot) + ordinal;
  }

  private void follow(int place, long id, long earlierState, int among) {
    keys.ids[place] = id;
    keys.states[place] |= Math.min(index.hotKeyRows(), KeyIds.count(earlierState) + 1);
    earlierStates[place] = earlierState;
    order.set(among, id, place);
  }
}

package dev.tallymark.storage.key;

import dev.tallymark.seal.Invariant;
import dev.tallymark.storage.block.BlockImage;
import dev.tallymark.storage.block.Spans;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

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

  /** In the end it has the state that each row's key had before it. */
  private final JoinResults results = new JoinResults(keys);

  /** Those of the order's entries that are the first with their hash. */
  private long[] firsts = {};

  private @Nullable KeySweep sweep;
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
    results.clear();
    order.sort(keys, firstId, rangeBits);
    firsts = LongArrays.grow(firsts, order.size, 0);
    int hashes = order.listFirstOfEachId(firsts);
    if (areDense) {
      sweep = sweep == null ? new KeySweep(index, keys, probe, results) : sweep;
      sweep.find(firsts, hashes);
    } else {
      findScattered(hashes);
    }
    enterAll();
    int place = 0;
    for (PieceKeys piece : pieces) {
      place = piece.takeRange(firstId, endId, keys.ids, results.states, place);
    }
  }

  private void findScattered(int hashes) {
    for (int first = 0; first < hashes; first += PROBED_KEYS) {
      int count = Math.min(PROBED_KEYS, hashes - first);
      probe.findEntries(index, keys, firsts, first, count);
      for (int slot = 0; slot < count; slot++) {
        var _ = results.take(KeyOrder.placeOf(firsts[first + slot]), probe, slot);
      }
    }
  }

  private void enterAll() {
    distinct = 0;
    long lastHash = KeyIds.NONE;
    for (int i = 0; i < order.size; i++) {
      int place = order.placeAt(i);
      if (order.idAt(i) == lastHash) {
        enterAmongOthers(place);
      } else {
        lastHash = order.idAt(i);
        sameHashFrom = distinct;
        follow(place, idOf(place, 0), results.states[place], distinct++);
      }
    }
    order.size = distinct;
  }

  /** An earlier one of the new rows has the same hash, and nearly always the same key. */
  private void enterAmongOthers(int place) {
    int takenOrdinals = 0;
    for (int i = sameHashFrom; i < distinct; i++) {
      int other = order.placeAt(i);
      if (Spans.equal(keys.stems, keys.spans[other], keys.stems, keys.spans[place])) {
        follow(place, keys.ids[other], keys.states[other], i);
        return;
      }
      takenOrdinals |= 1 << (keys.ids[other] & KeyIds.LAST_ORDINAL);
    }
    var _ = probe.find(index, keys.ids[place], keys.stems, keys.spans[place]);
    var _ = results.take(place, probe, 0);
    follow(place, idOf(place, takenOrdinals), results.states[place], distinct++);
    order.sort(sameHashFrom, distinct);
  }

  /** A key that the index lacks gets the first ordinal that is free, there and among the new. */
  private long idOf(int place, int ordinalsOfNewKeys) {
    int isAbsent = (int) (results.states[place] >> (Long.SIZE - 1));
    int taken = (results.takenOrdinals[place] | ordinalsOfNewKeys) & isAbsent;
    int ordinal = Integer.numberOfTrailingZeros(~taken);
    Invariant.check(ordinal <= KeyIds.LAST_ORDINAL, "few keys have one hash");
    return keys.ids[place] + ordinal;
  }

  private void follow(int place, long id, long earlierState, int among) {
    keys.ids[place] = id;
    keys.states[place] |= Math.min(index.hotKeyRows(), KeyIds.count(earlierState) + 1);
    results.states[place] = earlierState;
    order.set(among, id, place);
  }
}

package dev.tallymark.storage.key;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/** What an index has of the keys of some new rows, by their places. A found key gets its id too. */
final class JoinResults {
  private final KeyEntries keys;
  long[] states = {};

  /** A bit for each ordinal that another key with the same hash has. Whole only for new keys. */
  int[] takenOrdinals = {};

  JoinResults(KeyEntries keys) {
    this.keys = keys;
  }

  /** None of the keys has been found. */
  void clear() {
    states = LongArrays.grow(states, keys.size, 0);
    takenOrdinals = IntArrays.grow(takenOrdinals, keys.size, 0);
    Arrays.fill(states, 0, keys.size, KeyIds.NO_ROWS);
    Arrays.fill(takenOrdinals, 0, keys.size, 0);
  }

  void found(int place, long id, long state) {
    keys.ids[place] = id;
    states[place] = state;
  }

  /** Adds the outcome of a search, and says whether it found the key. */
  boolean take(int place, KeyProbe probe, int slot) {
    found(place, probe.idAt(slot), probe.foundState(slot));
    takenOrdinals[place] |= probe.takenOrdinalsAt(slot);
    return states[place] != KeyIds.NO_ROWS;
  }
}

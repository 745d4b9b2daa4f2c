package dev.tallymark.engine.wait;

import dev.tallymark.engine.Due;
import dev.tallymark.engine.store.RowHeap;
import dev.tallymark.engine.store.SpillArea;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Depots;
import dev.tallymark.seal.Time;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The gates that one store's rows wait at. There may be one for each depot, and a look at a gate
 * takes several cache misses. So their earliest times lie in one array, and a cut looks only at the
 * gates whose times some depot has reached.
 */
final class Gates {
  /** Thousands of engines must not each keep an empty gate for every depot. */
  private static final int FEW = 32;

  private record Key(int stream, Depots depots) {}

  private final Map<Key, Gate> byKey = new HashMap<>();
  private final List<Gate> busy = new ArrayList<>();
  private final SpillArea spillArea;
  private int pruneAt = FEW;

  // By place among the busy gates: a time that no row there is earlier than, and its dial.
  private long[] earliest = LongArrays.EMPTY_ARRAY;
  private int[] dials = IntArrays.EMPTY_ARRAY;
  private boolean mayBeTooEarly;

  // Gates remember a cut by its number, since one that is rarely asked would keep an old cut alive.
  private @Nullable Cut cut;
  private long cutNumber;

  /** The earliest times of all its rows. Null once one has left, until it is asked for. */
  private @Nullable Due due;

  private boolean mayHaveEmptyGates;

  Gates(SpillArea spillArea) {
    this.spillArea = spillArea;
  }

  Gate of(int stream, Depots depots) {
    return byKey.computeIfAbsent(
        new Key(stream, depots), _ -> new Gate(stream, depots, new RowHeap(spillArea)));
  }

  void add(Gate gate, long time, int row) {
    if (gate.place == Gate.UNLISTED) {
      list(gate);
    }
    gate.heap.add(time, row);
    earliest[gate.place] = Math.min(earliest[gate.place], time);
    if (due != null) {
      due.await(dials[gate.place], time);
    }
  }

  private void list(Gate gate) {
    gate.place = busy.size();
    busy.add(gate);
    if (gate.place == earliest.length) {
      earliest = Arrays.copyOf(earliest, 2 * gate.place + 1);
      dials = Arrays.copyOf(dials, earliest.length);
    }
    earliest[gate.place] = Time.FOR_EVER;
    dials[gate.place] =
        gate.stream == Gate.TICKS ? Due.TICKS : Due.dialOf(gate.stream, gate.depots);
  }

  /** To be called whenever rows have left a gate. */
  void noteRemoval(Gate gate) {
    earliest[gate.place] = gate.heap.size() > 0 ? gate.heap.earliest() : Time.FOR_EVER;
    due = null;
    mayHaveEmptyGates |= gate.heap.size() == 0;
  }

  /** The same, where a row leaves some gate or other. */
  void noteRemoval() {
    mayBeTooEarly = true;
    due = null;
  }

  private void correctTimes() {
    if (mayBeTooEarly) {
      mayBeTooEarly = false;
      busy.forEach(this::noteRemoval);
    }
  }

  private boolean isEmpty(int place) {
    return earliest[place] == Time.FOR_EVER && busy.get(place).heap.size() == 0;
  }

  Due due() {
    if (due == null) {
      correctTimes();
      var all = new Due(0);
      for (int place = 0; place < busy.size(); place++) {
        if (!isEmpty(place)) {
          all.await(dials[place], earliest[place]);
        }
      }
      due = all;
    }
    return due;
  }

  /** Whether it is known, without a look at the times, that the cut opens no gate. */
  boolean stayShutUnder(Cut given) {
    return due != null && !due.isReachedBy(given);
  }

  /**
   * The first place from this one on whose gate the cut may open for some row, or else the number
   * of busy gates.
   */
  int nextReachedBy(Cut given, int from) {
    int place = from;
    while (place < busy.size() && earliest[place] > Due.reading(given, dials[place])) {
      place++;
    }
    return place;
  }

  /** Whether the cut opens the gate for its first row. */
  boolean opens(Gate gate, Cut given) {
    return gate.heap.size() > 0 && gate.heap.earliest() <= through(gate, given);
  }

  /** All that have rows, and some that had. Between two {@link #tidy}s it only grows. */
  List<Gate> busy() {
    return busy;
  }

  /** How far a cut has opened a gate. */
  long through(Gate gate, Cut given) {
    if (given != cut) {
      cut = given;
      cutNumber++;
    }
    if (gate.cutNumber != cutNumber) {
      gate.cutNumber = cutNumber;
      gate.reach =
          gate.stream == Gate.TICKS
              ? given.ticksKnownThrough()
              : given.through(gate.stream, gate.depots);
    }
    return gate.reach;
  }

  /**
   * Takes the empty gates off the busy list. Names of depots come from facts, so there is no end to
   * them: when the gates have doubled, this drops the empty ones altogether.
   *
   * @return whether it did, so that whoever remembers gates must ask again
   */
  boolean tidy() {
    correctTimes();
    if (mayHaveEmptyGates) {
      unlistEmptyGates();
      mayHaveEmptyGates = false;
    }
    if (byKey.size() < pruneAt) {
      return false;
    }
    byKey.values().removeIf(gate -> gate.place == Gate.UNLISTED);
    pruneAt = 2 * byKey.size() + FEW;
    return true;
  }

  private void unlistEmptyGates() {
    int kept = 0;
    for (int place = 0; place < busy.size(); place++) {
      Gate gate = busy.get(place);
      if (isEmpty(place)) {
        gate.place = Gate.UNLISTED;
      } else {
        gate.place = kept;
        earliest[kept] = earliest[place];
        dials[kept] = dials[place];
        busy.set(kept++, gate);
      }
    }
    busy.subList(kept, busy.size()).clear();
  }
}

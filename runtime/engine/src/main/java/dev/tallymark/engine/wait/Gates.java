package dev.tallymark.engine.wait;

import dev.tallymark.engine.Due;
import dev.tallymark.engine.store.RowHeap;
import dev.tallymark.engine.store.SpillArea;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Depots;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The gates that one store's rows wait at. */
final class Gates {
  /** Thousands of engines must not each keep an empty gate for every depot. */
  private static final int FEW = 32;

  private record Key(int stream, Depots depots) {}

  private final Map<Key, Gate> byKey = new HashMap<>();
  private final List<Gate> busy = new ArrayList<>();
  private final SpillArea spillArea;
  private int pruneAt = FEW;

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
    if (!gate.listed) {
      gate.listed = true;
      busy.add(gate);
    }
    gate.heap.add(time, row);
    if (due != null) {
      await(gate, time, due);
    }
  }

  /** To be called whenever a row leaves a gate. */
  void noteRemoval() {
    due = null;
    mayHaveEmptyGates = true;
  }

  /** Rows mostly wait for the end of a window, and a look at each depot's gate is a cache miss. */
  Due due() {
    if (due == null) {
      var all = new Due(0);
      for (Gate gate : busy) {
        if (gate.heap.size() > 0) {
          await(gate, gate.heap.earliest(), all);
        }
      }
      due = all;
    }
    return due;
  }

  /** Whether it is known, without a look at the gates, that the cut opens none of them. */
  boolean stayShutUnder(Cut given) {
    return due != null && !due.isReachedBy(given);
  }

  private static void await(Gate gate, long time, Due due) {
    if (gate.stream == Gate.TICKS) {
      due.awaitTicks(time);
    } else {
      due.awaitClose(gate.stream, gate.depots, time);
    }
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
    if (mayHaveEmptyGates) {
      busy.forEach(gate -> gate.listed = gate.heap.size() > 0);
      busy.removeIf(gate -> !gate.listed);
      mayHaveEmptyGates = false;
    }
    if (byKey.size() < pruneAt) {
      return false;
    }
    byKey.values().removeIf(gate -> !gate.listed);
    pruneAt = 2 * byKey.size() + FEW;
    return true;
  }
}

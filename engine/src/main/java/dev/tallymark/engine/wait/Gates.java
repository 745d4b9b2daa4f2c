package dev.tallymark.engine.wait;

import dev.tallymark.engine.store.RowHeap;
import dev.tallymark.engine.store.Rows;
import dev.tallymark.seal.Depots;
import dev.tallymark.seal.Invariant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The gates that one store's rows wait at. A row that can leave early knows its place. */
final class Gates {
  private static final int FEW = 2048;

  private record Key(int stream, Depots depots) {}

  private final Rows rows;
  private final int placeWord;
  private final Map<Key, Gate> byKey = new HashMap<>();
  private final List<Gate> all = new ArrayList<>();
  private final List<RowHeap> heaps = new ArrayList<>();
  private int pruneAt = FEW;

  Gates(Rows rows, boolean leaveEarly) {
    this.rows = rows;
    placeWord = leaveEarly ? rows.widen() : -1;
  }

  Gate of(int stream, Depots depots) {
    return byKey.computeIfAbsent(
        new Key(stream, depots),
        _ -> {
          all.add(new Gate(stream, depots, newHeap()));
          return all.getLast();
        });
  }

  /** A heap that {@link #leave} can take a row out of. */
  RowHeap newHeap() {
    if (placeWord < 0) {
      return new RowHeap(null);
    }
    long number = heaps.size();
    heaps.add(new RowHeap((row, place) -> rows.set(row, placeWord, number << 32 | place)));
    return heaps.getLast();
  }

  void leave(int row) {
    long place = rows.get(row, placeWord);
    int taken = heaps.get((int) (place >>> 32)).take((int) place);
    Invariant.check(taken == row, "a row knows its place");
  }

  List<Gate> all() {
    return all;
  }

  /**
   * Names of depots come from facts, so there is no end to them. When the gates have doubled, this
   * starts afresh with those that have rows, and says so: no gate or heap of before may be used.
   */
  boolean prune() {
    if (all.size() < pruneAt) {
      return false;
    }
    List<Gate> old = all.stream().filter(gate -> gate.heap.size() > 0).toList();
    all.clear();
    byKey.clear();
    heaps.clear();
    for (Gate gate : old) {
      RowHeap heap = of(gate.stream, gate.depots).heap;
      while (gate.heap.size() > 0) {
        long time = gate.heap.earliest();
        heap.add(time, gate.heap.take(0));
      }
    }
    pruneAt = 2 * all.size() + FEW;
    return true;
  }
}

package dev.tallymark.engine.wait;

import dev.tallymark.seal.Depots;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The gates that one store's rows wait at, in the order that they were made. */
final class Gates {
  private static final int FEW = 2048;

  private record Key(int stream, Depots depots) {}

  private final Map<Key, Gate> byKey = new HashMap<>();
  private final List<Gate> all = new ArrayList<>();
  private int pruneAt = FEW;

  Gate of(int stream, Depots depots) {
    return byKey.computeIfAbsent(
        new Key(stream, depots),
        _ -> {
          all.add(new Gate(stream, depots));
          return all.getLast();
        });
  }

  List<Gate> all() {
    return all;
  }

  /**
   * Names of depots come from facts, so there is no end to them. When the gates have doubled, this
   * drops the empty ones and says so; whoever remembers gates must then ask again.
   */
  boolean prune() {
    if (all.size() < pruneAt) {
      return false;
    }
    all.removeIf(gate -> gate.heap.size() == 0);
    byKey.values().removeIf(gate -> gate.heap.size() == 0);
    pruneAt = 2 * all.size() + FEW;
    return true;
  }
}

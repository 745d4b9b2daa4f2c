package dev.tallymark.oracle.naive;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Plays a state's inserts and deletes in order of time, and notes those that change it. */
final class StateHistory {
  private StateHistory() {}

  /** The given rows end with their time. Those of the result end with that and their kind. */
  static Set<List<Object>> changes(Set<List<Object>> inserts, Set<List<Object>> deletes) {
    Map<List<Object>, TreeMap<Long, Boolean>> played = new HashMap<>();
    // On a tie the insert wins, so it is put last.
    for (boolean inserting : List.of(false, true)) {
      for (List<Object> row : inserting ? inserts : deletes) {
        played
            .computeIfAbsent(row.subList(0, row.size() - 1), _ -> new TreeMap<>())
            .put((Long) row.getLast(), inserting);
      }
    }
    var changes = new HashSet<List<Object>>();
    played.forEach(
        (tuple, history) -> {
          boolean holds = false;
          for (Map.Entry<Long, Boolean> step : history.entrySet()) {
            if (step.getValue() != holds) {
              holds = step.getValue();
              var row = new ArrayList<>(tuple);
              row.addAll(List.of(step.getKey(), holds ? "insert" : "delete"));
              changes.add(row);
            }
          }
        });
    return changes;
  }
}

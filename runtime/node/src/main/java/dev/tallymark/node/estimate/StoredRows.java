package dev.tallymark.node.estimate;

import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Priority;
import java.util.Collection;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Finds the rows that the deployed programs of a lane have the shards keep. For any thread. */
public final class StoredRows {
  /** Not the whole room, whose plans lead to the state machines, which this outlives. */
  private record Counted(Fleet fleet, Set<Long> suspended, KeptRows rows) {}

  private final Map<Long, List<KeptRows.Kept>> byProgram = new HashMap<>();
  private final Map<Priority, Counted> countedByLane = new EnumMap<>(Priority.class);

  public KeptRows in(FleetProfile fleet) {
    return fleet.room().map(this::in).orElseGet(KeptRows::new);
  }

  /** Goes on from the last count if programs have only been added, as in a burst of deploys. */
  private synchronized KeptRows in(TallyRoom room) {
    if (countedByLane.get(room.lane()) instanceof Counted last
        && last.suspended.equals(room.suspended())) {
      if (last.fleet.onlyAddsProgramsTo(room.fleet())) {
        return last.rows; // another thread has overtaken this one
      }
      if (last.fleet.programsNotIn(room.fleet()).isEmpty()) {
        return count(room, last.rows.with(List.of()), room.fleet().programsNotIn(last.fleet));
      }
    }
    byProgram.keySet().removeIf(room.fleet().removed()::test);
    return count(room, new KeptRows(), room.fleet().programs().values());
  }

  private KeptRows count(TallyRoom room, KeptRows kept, Collection<Deployment> programs) {
    for (Deployment program : programs) {
      if (program.priority() == room.lane() && !room.suspended().contains(program.id())) {
        byProgram
            .computeIfAbsent(
                program.id(),
                _ -> KeptRows.broadOf(room.plans().apply(program).plan(), program.since()))
            .forEach(kept::add);
      }
    }
    countedByLane.put(room.lane(), new Counted(room.fleet(), room.suspended(), kept));
    return kept;
  }
}

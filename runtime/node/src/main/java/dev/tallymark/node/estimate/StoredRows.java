package dev.tallymark.node.estimate;

import dev.tallymark.node.fleet.Deployment;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Finds the rows that the deployed programs of a lane have the shards keep. For any thread. */
public final class StoredRows {
  private final Map<Long, List<KeptRows.Kept>> byProgram = new HashMap<>();

  public KeptRows in(FleetProfile fleet) {
    return fleet.room().map(this::in).orElseGet(KeptRows::new);
  }

  private synchronized KeptRows in(TallyRoom room) {
    byProgram.keySet().removeIf(room.fleet().removed()::test);
    var kept = new KeptRows();
    for (Deployment program : room.fleet().programs().values()) {
      if (program.priority() == room.lane() && !room.suspended().contains(program.id())) {
        byProgram
            .computeIfAbsent(
                program.id(),
                _ -> KeptRows.broadOf(room.plans().apply(program).plan(), program.since()))
            .forEach(kept::add);
      }
    }
    return kept;
  }
}

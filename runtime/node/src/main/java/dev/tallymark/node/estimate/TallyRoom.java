package dev.tallymark.node.estimate;

import dev.tallymark.node.MemoryPool;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Planned;
import dev.tallymark.node.fleet.Priority;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * What a tally node could hold, and the programs that a new one must share that with.
 *
 * @param lane the new program's. Lower lanes give way to it, so their programs do not count.
 * @param suspended the ids of programs that hold nothing
 * @param plans may be called on any thread
 * @param applicant the name of the new program, unless it is only a draft
 */
public record TallyRoom(
    MemoryPool.Capacity capacity,
    Fleet fleet,
    Priority lane,
    Set<Long> suspended,
    Function<Deployment, Planned> plans,
    Optional<String> applicant) {
  TallyRoom appliedForBy(String program) {
    return new TallyRoom(capacity, fleet, lane, suspended, plans, Optional.of(program));
  }

  boolean counts(Priority other) {
    return Priority.BY_PRIORITY.indexOf(other) <= Priority.BY_PRIORITY.indexOf(lane);
  }
}

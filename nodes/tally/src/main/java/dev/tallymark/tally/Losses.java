package dev.tallymark.tally;

import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.MissingFacts;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;

/** What can be done for a program whose state or answers no tally node has any more. */
final class Losses {
  private static final int CURES_AT_ONCE = 64;

  private Losses() {}

  /** Evaluates them afresh under new ids, where their facts are still there. Answers are kept. */
  static List<Change> cures(Fleet fleet, Collection<Long> lost) {
    if (lost.isEmpty()) {
      return List.of();
    }
    var ids = new HashSet<>(lost);
    return fleet
        .restartable()
        .filter(program -> ids.contains(program.id()))
        .filter(program -> MissingFacts.ofRun(fleet, program).isEmpty())
        .limit(CURES_AT_ONCE)
        .<Change>map(program -> new Change.ResumeProgram(program.id(), program.quotas()))
        .toList();
  }

  /** Those of them that can go on only from their last progress, if at all. */
  static List<Deployment> withMissingFacts(Fleet fleet, Collection<Long> lost) {
    return lost.isEmpty()
        ? List.of()
        : fleet
            .restartable()
            .filter(program -> lost.contains(program.id()))
            .filter(program -> MissingFacts.ofRun(fleet, program).isPresent())
            .toList();
  }
}

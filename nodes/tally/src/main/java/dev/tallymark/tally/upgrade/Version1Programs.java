package dev.tallymark.tally.upgrade;

import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import java.util.List;

/**
 * Version 1 of the store kept neither plans nor progress, so its checkpoints are dropped and its
 * programs are evaluated afresh. One whose first facts have expired cannot go on from a later time
 * either, since nothing on the disks says up to which time its answers had been delivered.
 */
public record Version1Programs(Fleet fleet) {
  /** The names of the programs that cannot be evaluated again from their beginning. */
  public List<String> losingTheirState() {
    return fleet.programs().values().stream()
        .filter(program -> program.options().plan().isEmpty())
        .filter(program -> !fleet.retention().hasAllSince(program.since()))
        .map(Deployment::name)
        .toList();
  }
}

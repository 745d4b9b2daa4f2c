package dev.tallymark.tally;

import dev.tallymark.node.Disk;
import dev.tallymark.node.Erasure;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.seal.Time;

/**
 * Has a tally node that runs no twin rid its files of what it has deleted, at each step of a purge.
 * They may have the checkpoints of a twin that has moved, and the texts of ended questions. A twin
 * sees to that itself, after its next checkpoint.
 */
final class ErasureWithoutTwins {
  private final String node;
  private final Disk disk;
  private long erasedThrough = Time.NEVER;

  ErasureWithoutTwins(String node, Disk disk) {
    this.node = node;
    this.disk = disk;
  }

  void follow(Fleet fleet) {
    long purged = fleet.retention().erasableThrough();
    if (purged > erasedThrough
        && fleet.everyShard().stream().noneMatch(shard -> shard.twins().contains(node))) {
      erasedThrough = purged;
      disk.eraseDeleted(Erasure.atATallyNode(fleet.retention()));
    }
  }
}

package dev.tallymark.tally;

import dev.tallymark.node.Batch;
import dev.tallymark.node.Disk;
import dev.tallymark.node.Space;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Remembers since when this node's disk cannot have gone back, and no tally node has been removed.
 * Nothing reaches a subscriber before it is synced, so for a program that was added since then, the
 * log here has all that this node has to answer for (I4).
 */
final class IntactLogs {
  private record Since(long version, long removedNodes, List<String> tallies) {}

  private final Disk disk;
  private final byte[] key = Space.ANSWERS.key().octet(17).toBytes();
  private @Nullable Since since;

  /** Before anything marks the disk as current. */
  IntactLogs(Disk disk) {
    this.disk = disk;
    if (disk.get(key) instanceof byte[] saved) {
      if (disk.isKnownToBeCurrent()) {
        var in = new In(saved);
        since = new Since(in.natural(), in.natural(), in.list(In::text));
      } else {
        disk.write(new Batch().delete(key));
      }
    }
  }

  /** Takes each version of the catalog, from one that a quorum has confirmed. */
  void follow(Fleet fleet) {
    int removedNodes = fleet.membership().removed().size();
    long version =
        since != null
                && since.removedNodes == removedNodes
                && fleet.tallies().containsAll(since.tallies)
            ? since.version
            : fleet.version();
    var now = new Since(version, removedNodes, fleet.tallies());
    if (!now.equals(since)) {
      since = now;
      Out out = new Out().natural(version).natural(removedNodes);
      out.list(now.tallies, (node, o) -> o.text(node));
      disk.write(new Batch().put(key, out.toBytes()));
    }
  }

  boolean haveAllOf(Deployment program) {
    return since != null && program.origin() > since.version;
  }
}

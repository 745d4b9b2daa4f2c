package dev.tallymark.depot.log;

import dev.tallymark.node.Batch;
import dev.tallymark.node.Disk;
import dev.tallymark.node.Space;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.Optional;

/**
 * The furthest point that this node has known to be committed, in any of its runs. It reaches the
 * disk with the log's next write, so it may lag, but what it says is true.
 */
final class LastCommit {
  private static final byte[] KEY = Space.LOG.key().octet(10).toBytes();

  private Optional<Point> point;
  private boolean unsaved;

  LastCommit(Disk disk) {
    point = Optional.ofNullable(disk.get(KEY)).map(bytes -> Point.read(new In(bytes)));
  }

  Optional<Point> point() {
    return point;
  }

  void set(Point committed) {
    unsaved |= !point.equals(Optional.of(committed));
    point = Optional.of(committed);
  }

  boolean isUnsaved() {
    return unsaved;
  }

  Batch savedWith(Batch batch) {
    if (unsaved) {
      unsaved = false;
      var out = new Out();
      point.orElseThrow().write(out);
      batch.put(KEY, out.toBytes());
    }
    return batch;
  }
}

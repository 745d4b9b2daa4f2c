package dev.tallymark.depot.feed;

import dev.tallymark.depot.CommittedLog;
import dev.tallymark.node.Batch;
import dev.tallymark.node.Disk;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;

/**
 * When facts are carried on, what follows from them moves to a later position. Parts that were not
 * running then may have filed it at the old one, so nothing that they left on disk is used.
 */
final class Carries {
  /** Beside the record of {@link Savings}. */
  private final byte[] knownKey;

  private final Disk disk;
  private final CommittedLog log;
  private long known;

  /** Before any part reads the disk. */
  Carries(Works works) {
    disk = works.host().disk();
    log = works.log();
    knownKey = works.keyOf(Long.MAX_VALUE).octet(0).toBytes();
    known = disk.get(knownKey) instanceof byte[] bytes ? new In(bytes).natural() : 0;
    if (known != log.carriedAt()) {
      disk.write(new Batch().deletePrefix(works.keys().toBytes()));
      acknowledge();
    }
  }

  /** Says whether facts have been carried on since it was last asked. */
  boolean acknowledge() {
    if (known == log.carriedAt()) {
      return false;
    }
    known = log.carriedAt();
    disk.write(new Batch().put(knownKey, new Out().natural(known).toBytes()));
    return true;
  }
}

package dev.tallymark.catalog;

import dev.tallymark.node.Batch;
import dev.tallymark.node.Disk;
import dev.tallymark.node.Host;
import dev.tallymark.node.Space;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.LostChanges;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the changes again that only a restored backup has. The voters may have gone on without
 * them, and the node's copy is then overwritten. So the backup is kept apart until that is done.
 */
final class RestoredBackup {
  private static final Logger LOG = LoggerFactory.getLogger(RestoredBackup.class);
  private static final byte[] BACKUPS = Space.CATALOG.key().octet(2).toBytes();
  private static final long RETRY_MILLIS = 200;

  private final Host host;
  private final Follower catalog;
  private final Fleet genesis;
  private final Fleet backup;

  private RestoredBackup(Host host, Follower catalog, Fleet genesis, Fleet backup) {
    this.host = host;
    this.catalog = catalog;
    this.genesis = genesis;
    this.backup = backup;
  }

  /** Before anything else is written to the disk. */
  static void mergeIfAny(Host host, Copy copy, Follower catalog) {
    if (copy.version() > 0 && holdsOnlyTheCatalog(host.disk())) {
      host.disk()
          .write(new Batch().put(keyOf(copy.version()), Forms.bytes(copy.whole(), Delta::write)));
    }
    for (Disk.Item saved :
        host.disk().scan(BACKUPS, Space.after(BACKUPS), Integer.MAX_VALUE, Integer.MAX_VALUE)) {
      Fleet backup = Delta.read(new In(saved.value())).over(copy.genesis());
      new RestoredBackup(host, catalog, copy.genesis(), backup).compareLater();
    }
  }

  private static byte[] keyOf(long version) {
    return new Out().raw(BACKUPS).fixed(version).toBytes();
  }

  private static boolean holdsOnlyTheCatalog(Disk disk) {
    byte[] prefix = Space.CATALOG.key().toBytes();
    return disk.scan(new byte[] {0}, prefix, 1, 1).isEmpty()
        && disk.scan(Space.after(prefix), new byte[] {(byte) 0xFF}, 1, 1).isEmpty();
  }

  private void compareLater() {
    host.clock().after(RETRY_MILLIS, () -> catalog.refresh(this::compare));
  }

  private void compare(boolean fresh) {
    if (!fresh) {
      compareLater();
      return;
    }
    Optional<LostChanges> lost = LostChanges.of(genesis, backup, catalog.current());
    lost.ifPresentOrElse(found -> propose(found, found.changes(), 0), this::forget);
  }

  private void propose(LostChanges lost, List<Change> changes, int next) {
    Fleet fleet = catalog.current();
    if (next == changes.size()) {
      report(lost.differencesFrom(fleet));
      forget();
      return;
    }
    if (lost.isOutOfDateIn(fleet)) {
      compareLater();
      return;
    }
    if (lost.wouldUndoARemoval(changes.get(next), fleet)) {
      host.clock().after(0, () -> propose(lost, changes, next + 1));
      return;
    }
    catalog.proposeOnThisVersion(
        changes.get(next),
        outcome -> {
          if (outcome == Catalog.Outcome.UNKNOWN) {
            compareLater(); // it may have been made, and undone since
          } else {
            propose(lost, changes, next + 1);
          }
        });
  }

  private void report(List<String> differences) {
    LOG.info("{} has merged its backup, of version {}", host.name(), backup.version());
    if (!differences.isEmpty()) {
      LOG.warn("the catalog still differs from the backup in: {}", String.join(", ", differences));
    }
  }

  private void forget() {
    host.disk().write(new Batch().delete(keyOf(backup.version())));
  }
}

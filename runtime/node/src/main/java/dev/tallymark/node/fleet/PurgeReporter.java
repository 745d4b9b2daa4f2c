package dev.tallymark.node.fleet;

import dev.tallymark.node.Alarm;
import dev.tallymark.node.Erasure;
import dev.tallymark.node.Host;
import dev.tallymark.seal.Time;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Tells the catalog how far this node's files are rid of the references' ended rows. A row counts
 * as gone once the node has dropped it, and its store has then been erased. See
 * journal/a-purge-is-reported-by-every-node.md.
 */
public final class PurgeReporter {
  private static final long TICK_MILLIS = 1_000;

  /** If something holds a step up for so long, all else that is deleted leaves the files anyway. */
  private static final long PATIENCE_MILLIS = 60_000;

  private final Host host;
  private final Catalog catalog;
  private final LongSupplier dropped;
  private final BooleanSupplier isMended;
  private final BooleanSupplier hasBeenPurged;
  private final Alarm tick;
  private long erased = Time.NEVER;

  /** What the erasure under way will have covered. */
  private OptionalLong erasing = OptionalLong.empty();

  /** The fleet's step when the last erasure began. There has been none before the first. */
  private long erasedInStep = Time.NEVER;

  private long inStepAt;
  private boolean isProposing;

  /**
   * @param dropped the time through which the node has deleted all ended rows. It falls when the
   *     node is given such rows again.
   * @param isMended whether it has no more use for the damaged stores that it has set aside
   * @param hasBeenPurged whether this node has a log of the office from which a purge has taken
   *     entries
   */
  public PurgeReporter(
      Host host,
      Catalog catalog,
      LongSupplier dropped,
      BooleanSupplier isMended,
      BooleanSupplier hasBeenPurged) {
    this.hasBeenPurged = hasBeenPurged;
    this.isMended = isMended;
    this.host = host;
    this.catalog = catalog;
    this.dropped = dropped;
    tick = new Alarm(host.clock(), this::tick);
    inStepAt = host.clock().steadyMillis();
  }

  /** It costs nothing before the first purge, or at a depot. */
  public void follow(Fleet fleet) {
    if (fleet.retention().purgedThrough() != Time.NEVER
        && PurgeReports.reporters(fleet).contains(host.name())) {
      tick.within(TICK_MILLIS);
    } else {
      erased = Time.NEVER;
      inStepAt = host.clock().steadyMillis();
    }
  }

  private void tick() {
    Fleet fleet = catalog.current();
    follow(fleet);
    Retention retention = fleet.retention();
    // Formats 10 kept no note of their purges, whose rows any node may still have.
    if (!retention.hasEndedRows()
        && retention.reports().equals(PurgeReports.NONE)
        && hasBeenPurged.getAsBoolean()) {
      propose(new Change.ReportEndedRows());
      return;
    }
    long done = PurgeReports.doneThrough(fleet);
    long now = Math.min(dropped.getAsLong(), retention.purgedThrough());
    if (retention.hasEndedRows() && host.disk().keepsDamagedStores()) {
      // No row can be taken out of one. It may be a last copy until the node is whole again.
      if (now > done && !PurgeReports.awaited(fleet).isEmpty() && isMended.getAsBoolean()) {
        host.disk().eraseDamagedStores();
      }
      now = Time.NEVER;
    }
    erased = retention.hasEndedRows() ? Math.min(erased, now) : now;
    if (erasing.isPresent()) {
      erasing = OptionalLong.of(Math.min(erasing.getAsLong(), now));
    } else if (retention.hasEndedRows() && isErasureDue(now, done, retention)) {
      erase(now, fleet);
    }
    long told = retention.reports().of(host.name());
    if (erased != told
        && Math.max(erased, told) > done
        && PurgeReports.reporters(fleet).contains(host.name())) {
      propose(new Change.ReportPurged(host.name(), erased));
    }
  }

  private void propose(Change change) {
    if (!isProposing) {
      isProposing = true;
      catalog.propose(change, _ -> isProposing = false);
    }
  }

  /** The first is due whatever the others have reported, since the disk may be an old one. */
  private boolean isErasureDue(long now, long done, Retention retention) {
    if (erasedInStep == retention.purgedThrough()) {
      inStepAt = host.clock().steadyMillis();
    }
    return (now > erased && (now > done || erasedInStep == Time.NEVER))
        || host.clock().steadyMillis() - inStepAt >= PATIENCE_MILLIS;
  }

  /** The office's log orders its own erasures, though a power cut may have lost such an order. */
  private void erase(long through, Fleet fleet) {
    if (fleet.tallies().contains(host.name())) {
      host.disk().eraseDeleted(Erasure.atATallyNode(fleet.retention()));
    } else if (erasedInStep == Time.NEVER) {
      host.disk().eraseDeleted(Erasure.ALL);
    }
    erasing = OptionalLong.of(through);
    erasedInStep = fleet.retention().purgedThrough();
    inStepAt = host.clock().steadyMillis();
    host.disk()
        .whenErased(
            () -> {
              erased = erasing.orElseThrow();
              erasing = OptionalLong.empty();
              tick.within(0);
            });
  }
}

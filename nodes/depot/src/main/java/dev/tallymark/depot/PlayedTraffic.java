package dev.tallymark.depot;

import dev.tallymark.depot.log.Entries;
import dev.tallymark.depot.log.Log;
import dev.tallymark.depot.pair.Lead;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.seal.Time;
import java.util.List;

/**
 * Finds out whether a fleet's only depot has had nothing but facts that are dated in the future.
 * Then no wrong close can cost a fact of the present, so its closes may age them.
 */
final class PlayedTraffic {
  private static final long WEIGHT_A_SLICE = 256 << 10;

  private final Catalog catalog;
  private final Log log;
  private final Lead lead;
  private long readTo;
  private boolean hasMetThePresent;
  private boolean readsOn;

  PlayedTraffic(Catalog catalog, Log log, Lead lead) {
    this.catalog = catalog;
    this.log = log;
    this.lead = lead;
  }

  /** False until it has read all that is committed. */
  boolean isAllItHasHad() {
    Fleet fleet = catalog.current();
    // Facts that have expired cannot be read, but an earlier report may have covered them.
    if (fleet.depots().size() > 1
        || log.index().newestClock() <= endOfThePresent()
        || (fleet.retention().expiredThrough() != Time.NEVER
            && fleet.depots().getFirst().status().closes().played() == Time.NEVER)) {
      return false;
    }
    if (!readsOn) {
      read();
    }
    return !hasMetThePresent && readTo >= log.committed();
  }

  private void read() {
    long present = endOfThePresent();
    readTo = Math.max(readTo, log.start());
    for (long weight = 0; weight < WEIGHT_A_SLICE && hasMoreToRead(); ) {
      Entry entry = log.read(readTo++);
      weight += Entries.weight(entry);
      hasMetThePresent =
          Entry.Carried.unwrap(entry) instanceof Entry.Facts(int stream, List<byte[]> rows)
              && rows.stream().anyMatch(row -> log.streams().clock(stream, row) <= present);
    }
    readsOn = hasMoreToRead();
    if (readsOn) {
      lead.later(1, this::read);
    }
  }

  private boolean hasMoreToRead() {
    return !hasMetThePresent && readTo < log.committed();
  }

  private long endOfThePresent() {
    return lead.now() + TimeLimits.AHEAD_MILLIS;
  }
}

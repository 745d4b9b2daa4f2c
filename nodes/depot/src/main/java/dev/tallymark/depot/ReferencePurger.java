package dev.tallymark.depot;

import dev.tallymark.depot.log.Log;
import dev.tallymark.depot.pair.Lead;
import dev.tallymark.language.core.Reference;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.seal.Mark;
import dev.tallymark.seal.Time;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Rids the office's log of the rows that were replaced or deleted longer ago than the retention,
 * and of old closes. It runs at the owner, writes {@link KeptRows}, and lets all before them expire
 * once the {@link Reaper} finds that every twin has saved past them (I8).
 */
final class ReferencePurger {
  private static final long TICK_MILLIS = 1000;

  /** So many entries are worth a purge that drops no row, since each new copy reads them all. */
  private static final long MANY_ENTRIES = 100_000;

  /**
   * Changes before a reference's first close are stamped with about the beginning of time, however
   * new they are. They are no reason to bar reads of the past, and go with the first later purge.
   */
  private static final long FIRST_LOAD = Reference.BEGINNING + Integer.MAX_VALUE;

  private final Catalog catalog;
  private final Log log;
  private final Lead lead;
  private final Reaper reaper;
  private final TimeLimits limits;
  private final RandomGenerator random;
  private @Nullable KeptRows underWay;
  private boolean isExpiring;
  private boolean ticking;

  ReferencePurger(
      Catalog catalog,
      Log log,
      Lead lead,
      Reaper reaper,
      TimeLimits limits,
      RandomGenerator random) {
    this.catalog = catalog;
    this.log = log;
    this.lead = lead;
    this.reaper = reaper;
    this.limits = limits;
    this.random = random;
  }

  /** It costs nothing while facts are kept for ever. */
  void catalogChanged() {
    if (!ticking && catalog.current().retention().factsMillis().isPresent()) {
      ticking = true;
      lead.later(TICK_MILLIS, this::tick);
    }
  }

  private void tick() {
    ticking = false;
    catalogChanged();
    Fleet fleet = catalog.current();
    if (fleet.retention().factsMillis().isEmpty() || isExpiring) {
      return;
    }
    long millis = fleet.retention().factsMillis().getAsLong();
    askCatalog(fleet, millis);
    if (underWay == null) {
      begin(fleet.retention().purgedThrough(), millis);
    } else if (underWay.isWritten() && reaper.prepareToDrop(underWay, fleet)) {
      new LoggedSources(log).carriedPast(underWay.start()).map(List::of).ifPresent(lead::append);
      lead.append(List.of(underWay.expiry()));
      underWay = null;
      isExpiring = true;
      lead.whenCommitted(() -> isExpiring = false);
    }
  }

  /**
   * The catalog hears first, so that it takes no program that would read what goes. The depots ask
   * only for the sake of their facts, of which they may have none.
   */
  private void askCatalog(Fleet fleet, long millis) {
    long due = Math.min(reaper.agreedDue(fleet, millis), reaper.pastAllFacts(millis));
    if (limits.fleetIsOnWallClock()) {
      due = Math.min(due, Reaper.dueAt(log.horizon(log.committed()), millis));
    }
    if (due > fleet.retention().purgedThrough() && endsARow(FIRST_LOAD, purgeable(due, millis))) {
      reaper.propose(new Change.Expire(due, millis, true), 1);
    }
  }

  private void begin(long purgedThrough, long millis) {
    List<Long> purged = purgeable(purgedThrough, millis);
    boolean isLong =
        purgedThrough > log.base().through()
            && log.length() - log.base().wholeFrom() > MANY_ENTRIES;
    boolean isSwept = !endsARow(log.streams().all().stream().map(log.base()::forgotten).toList());
    // An earlier owner's purge may lie at the end of the log, and must have had its effect.
    if (isSwept && !log.hasPendingExpiry() && (isLong || endsARow(purged))) {
      underWay = new KeptRows(log, Math.max(purgedThrough, log.base().through()), purged);
      write(underWay);
    }
  }

  /** By stream. A row could still come before a deletion that is not closed. */
  private List<Long> purgeable(long time, long millis) {
    List<Mark> marks = log.prefix(log.committed()).marks();
    return log.streams().all().stream()
        .map(
            stream -> {
              long closed = Mark.of(marks, stream).through();
              long through =
                  closed >= time || closed == Time.NEVER
                      ? Math.min(closed, time)
                      : Reaper.floorToStep(closed, millis);
              return Math.max(through, log.base().forgotten(stream));
            })
        .toList();
  }

  private boolean endsARow(List<Long> throughByStream) {
    return endsARow(Time.NEVER, throughByStream);
  }

  private boolean endsARow(long from, List<Long> throughByStream) {
    return KeptRows.referencesOf(log.streams()).stream()
        .anyMatch(
            stream ->
                log.index().references().firstUnpurged(stream, from).orElse(Time.FOR_EVER)
                    <= throughByStream.get(stream));
  }

  /** One page at a time, so that changes and closes are never far behind one. */
  private void write(KeptRows rows) {
    List<Entry> entries = rows.nextEntries(random.nextLong());
    if (!entries.isEmpty()) {
      lead.append(entries);
    }
    if (!rows.isWritten()) {
      lead.whenCommitted(() -> lead.later(1, () -> write(rows)));
    }
  }
}

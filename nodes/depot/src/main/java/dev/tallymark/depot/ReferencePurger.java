package dev.tallymark.depot;

import dev.tallymark.depot.log.Entries;
import dev.tallymark.depot.log.Log;
import dev.tallymark.depot.pair.Lead;
import dev.tallymark.language.core.Reference;
import dev.tallymark.node.Host;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.seal.Mark;
import dev.tallymark.seal.Time;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Rids the office's log of the rows that were replaced or deleted longer ago than the retention,
 * and of old closes. It runs at the owner, writes {@link KeptRows}, and lets all before them expire
 * once the {@link Reaper} finds that every twin has saved past them (I8).
 */
final class ReferencePurger {
  private static final long TICK_MILLIS = 1000;

  /** The next purge would drop the last one before the catalog has it, and so spoil a backup. */
  private static final int TICKS_FOR_TAIL = 5;

  /** So many entries are worth a purge that drops no row, since each new copy reads them all. */
  private static final long MANY_ENTRIES = 100_000;

  /**
   * Changes before a reference's first close are stamped with about the beginning of time, however
   * new they are. They are no reason to bar reads of the past, and go with the first later purge.
   */
  private static final long FIRST_LOAD = Reference.BEGINNING + Integer.MAX_VALUE;

  /** It reads so much of the log at a time. */
  private static final long STEP_WEIGHT = 1 << 20;

  /** A purge that has begun stops while less is free than this part of the store. */
  private static final int LEAST_FREE_PART = 16;

  private final Host host;
  private final Catalog catalog;
  private final Log log;
  private final Lead lead;
  private final Reaper reaper;
  private final TimeLimits limits;
  private final TailReporter tail;
  private @Nullable KeptRows underWay;

  /** How far it has searched the log for a purge that was broken off, and the one that it found. */
  private long searchedTo;

  private @Nullable KeptRows brokenOff;
  private boolean isSearching;

  /** How much more must be free before the purge goes on. */
  private long lackingBytes;

  private boolean isExpiring;
  private boolean ticking;
  private int ticksLeftForTail;

  ReferencePurger(
      Host host,
      Catalog catalog,
      Log log,
      Lead lead,
      Reaper reaper,
      TimeLimits limits,
      TailReporter tail) {
    this.tail = tail;
    this.host = host;
    this.catalog = catalog;
    this.log = log;
    this.lead = lead;
    this.reaper = reaper;
    this.limits = limits;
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
    if (fleet.retention().factsMillis().isEmpty() || isExpiring || isSearching) {
      return;
    }
    long millis = fleet.retention().factsMillis().getAsLong();
    askCatalog(fleet, millis);
    if (ticksLeftForTail > 0 && tail.isReporting()) {
      ticksLeftForTail--;
    } else if (underWay == null) {
      ticksLeftForTail = 0;
      begin(fleet.retention().purgedThrough(), millis);
    } else if (underWay.mayEndARow() && !fleet.retention().hasEndedRows()) {
      reaper.propose(new Change.ReportEndedRows(), 1);
    } else if (underWay.isWritten() && reaper.prepareToDrop(underWay, fleet)) {
      new LoggedSources(log).carriedPast(underWay.start()).map(List::of).ifPresent(lead::append);
      lead.append(List.of(underWay.expiry()));
      underWay = null;
      isExpiring = true;
      ticksLeftForTail = TICKS_FOR_TAIL;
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
    lackingBytes = 0;
    boolean isLong =
        purgedThrough > log.base().through()
            && log.length() - log.base().wholeFrom() > MANY_ENTRIES;
    boolean isSwept = !endsARow(log.streams().all().stream().map(log.base()::forgotten).toList());
    // An earlier owner's purge may lie at the end of the log, and must have had its effect.
    if (!isSwept || log.hasPendingExpiry() || !(isLong || endsARow(purged)) || !searchLog()) {
      return;
    }
    underWay = brokenOff;
    brokenOff = null;
    if (underWay == null && hasFree(host.disk().bytes())) {
      var begun =
          new Entry.PurgeBegun(
              Math.max(purgedThrough, log.base().through()), purged, log.index().totals());
      underWay = new KeptRows(log, begun, log.length());
      lead.append(List.of(begun));
    }
    if (underWay != null) {
      searchedTo = Long.MAX_VALUE; // Every later purge of this owner's is its own.
      write(underWay);
    }
  }

  /** Says whether it has reached the end. If not, it goes on by itself. */
  private boolean searchLog() {
    searchedTo = Math.max(searchedTo, log.base().wholeFrom());
    for (long weight = 0; searchedTo < log.length() && weight < STEP_WEIGHT; searchedTo++) {
      Entry entry = log.read(searchedTo);
      weight += Entries.weight(entry);
      if (entry instanceof Entry.PurgeBegun begun) {
        brokenOff = new KeptRows(log, begun, searchedTo);
      } else if (entry instanceof Entry.StandIn) {
        brokenOff = null; // The tally nodes have seen its end, which this log must never get.
      } else if (brokenOff != null) {
        brokenOff.skip(entry);
      }
    }
    isSearching = searchedTo < log.length();
    if (isSearching) {
      lead.later(1, this::searchLog);
    }
    return !isSearching;
  }

  private boolean hasFree(long bytes) {
    lackingBytes = Math.max(0, bytes - host.disk().scratch().freeDiskBytes());
    return lackingBytes == 0;
  }

  Optional<String> warning() {
    return lackingBytes == 0 || !ticking
        ? Optional.empty()
        : Optional.of(
            "deleted rows of the references are not purged until each member's disk has %d MiB more free"
                .formatted((lackingBytes >> 20) + 1));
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
    if (!hasFree(host.disk().bytes() / LEAST_FREE_PART)) {
      lead.later(TICK_MILLIS, () -> write(rows));
      return;
    }
    List<Entry> entries = rows.nextEntries(host.random().nextLong());
    if (!entries.isEmpty()) {
      lead.append(entries);
    }
    if (!rows.isWritten()) {
      lead.whenCommitted(() -> lead.later(1, () -> write(rows)));
    }
  }
}

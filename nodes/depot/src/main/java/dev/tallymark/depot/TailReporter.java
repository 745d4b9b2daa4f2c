package dev.tallymark.depot;

import static java.util.Objects.requireNonNull;

import dev.tallymark.depot.log.Entries;
import dev.tallymark.depot.log.Log;
import dev.tallymark.depot.pair.Lead;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.LogPoint;
import dev.tallymark.node.fleet.LogTail;
import dev.tallymark.node.fleet.Site;
import dev.tallymark.node.fleet.SiteStatus;
import dev.tallymark.seal.Out;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * Keeps a backup good for as long as its site takes no fact or close.
 *
 * <p>The site may still write entries of its own, and the twins see those. So it copies them into
 * the catalog as a {@link LogTail}, from which a restored log takes them again. A purge has rows,
 * so the catalog gets only its digests, and the restored office purges anew.
 */
final class TailReporter {
  private static final long RETRY_MILLIS = 2_000;

  /** A site that has not closed ahead must be idle for so long, or its next close is at hand. */
  private static final long IDLE_MILLIS = 1_000;

  /** All sites may hear the same news, so each waits up to this much more for every site. */
  private static final int TURN_MILLIS = 20;

  /** Every node has the catalog. Beyond this the oldest entries go. */
  private static final int MAX_BYTES = 32 << 10;

  /** About what a step takes beside its entry. */
  private static final int STEP_BYTES = 16;

  private final String depot;
  private final Catalog catalog;
  private final Log log;
  private final Lead lead;
  private final PausePromise pause;
  private final BooleanSupplier closesByClock;
  private boolean reporting;

  /** How much of the log was committed when it last found nothing to report. */
  private long lookedAt;

  TailReporter(
      String depot,
      Catalog catalog,
      Log log,
      Lead lead,
      PausePromise pause,
      BooleanSupplier closesByClock) {
    this.depot = depot;
    this.catalog = catalog;
    this.log = log;
    this.lead = lead;
    this.pause = pause;
    this.closesByClock = closesByClock;
  }

  /** To be called when the catalog has changed, or the log has grown. */
  void report() {
    SiteStatus status = site().status();
    long committed = log.committed();
    if (reporting || status.writeOff().isPresent()) {
      return;
    }
    if (pause.hasTakenNothingSinceItsCloseAhead()) {
      long closeEnd = status.closedAhead().orElseThrow().end().position();
      // Every close ahead is followed by its promise, which a backup from after it has.
      propose(closeEnd, entry -> status.tail().end() > closeEnd || !LoggedPause.wrote(entry));
    } else if (!closesByClock.getAsBoolean()
        && committed > Math.max(Math.max(lookedAt, log.start()), status.tail().end())
        && mayLeaveTheSite(log.read(committed - 1))) {
      reporting = true;
      int turn = Math.floorMod(depot.hashCode(), catalog.current().sites().size());
      lead.later(IDLE_MILLIS + (long) turn * TURN_MILLIS, () -> reportIfStillAt(committed));
    }
  }

  /** Whether the catalog is about to get the end of the log, unless more is written meanwhile. */
  boolean isReporting() {
    return reporting;
  }

  private void reportIfStillAt(long committed) {
    reporting = false;
    if (log.committed() != committed) {
      report();
    } else if (!propose(0, entry -> site().isOffice() || !(entry instanceof Entry.Sources))) {
      // The depots' sources write offsets after every batch, and the catalog is not to hear of
      // each.
      lookedAt = committed;
    }
  }

  private boolean propose(long from, Predicate<Entry> isWorthReporting) {
    LogTail held = site().status().tail();
    LogTail tail = tailAfter(from, held, isWorthReporting);
    if (tail.end() > held.end()) {
      reporting = true;
      catalog.propose(new Change.ReportTail(depot, tail), this::reported);
    }
    return tail.end() > held.end();
  }

  private void reported(Catalog.Outcome outcome) {
    lead.later(
        outcome == Catalog.Outcome.CHANGED ? 0 : RETRY_MILLIS,
        () -> {
          reporting = false;
          report();
        });
  }

  /** It is gathered from the end of the log, since earlier entries may have expired. */
  private LogTail tailAfter(long from, LogTail held, Predicate<Entry> isWorthReporting) {
    var newestFirst = new ArrayList<LogTail.Step>();
    boolean isWorthIt = false;
    boolean isInPurge = false;
    long first = Math.max(log.start(), Math.max(from, held.end()));
    long bytes = 0;
    for (long at = log.committed() - 1; at >= first && bytes <= MAX_BYTES; at--) {
      Entry entry = log.read(at);
      // A copy that had stand-ins for the first part of a purge must never get its real end.
      isInPurge |= entry instanceof Entry.Expire expiry && expiry.isPurge();
      long digest = log.point(at).digest();
      if (isInPurge && isOfAPurge(entry, at)) {
        entry = new Entry.StandIn(digest, log.point(at + 1).digest());
      } else if (!mayLeaveTheSite(entry)) {
        break;
      }
      isWorthIt |= isWorthReporting.test(entry);
      var out = new Out();
      Entries.write(entry, out);
      newestFirst.add(LogTail.Step.of(new LogPoint(at, digest), out.toBytes()));
      bytes += sizeOf(newestFirst.getLast());
    }
    if (!isWorthIt) {
      return held;
    }
    if (newestFirst.getLast().from().position() == held.end()) {
      held.steps().reversed().stream()
          .filter(step -> step.from().position() >= from)
          .forEach(newestFirst::add);
    }
    return newestThatFit(newestFirst);
  }

  /** Whether it only says again what the log before it does, so that a purge can drop that. */
  private boolean isOfAPurge(Entry entry, long at) {
    return switch (entry) {
      case Entry.PurgeBegun _, Entry.Kept _, Entry.Expire _ -> true;
      case Entry.State state -> !Format3SourceNotes.areIn(state);
      case Entry.OpenChanges changes -> changes.isCarried();
      case Entry.Close close -> close.marks().equals(log.prefix(at).marks());
      default -> false;
    };
  }

  private Site site() {
    return requireNonNull(catalog.current().sites().get(depot));
  }

  private static LogTail newestThatFit(List<LogTail.Step> newestFirst) {
    int count = 0;
    for (long room = MAX_BYTES; count < newestFirst.size(); count++) {
      room -= sizeOf(newestFirst.get(count));
      if (room < 0) {
        break;
      }
    }
    return new LogTail(List.copyOf(newestFirst.subList(0, count).reversed()));
  }

  private static long sizeOf(LogTail.Step step) {
    return STEP_BYTES + step.entry().length();
  }

  /** Facts stay, and so does a program's state, which may hold private values (I1). */
  private static boolean mayLeaveTheSite(Entry entry) {
    return switch (entry) {
      case Entry.RosterNews _,
          Entry.ClockSetting _,
          Entry.SchemaNews _,
          Entry.Expire _,
          Entry.StandIn _,
          Entry.Sources _ ->
          true;
      case Entry.State state ->
          state.piece().length == 0 || Format3SourceNotes.areIn(state) || LoggedPause.wrote(state);
      case Entry.Facts _,
          Entry.Receipt _,
          Entry.Carried _,
          Entry.Kept _,
          Entry.PurgeBegun _,
          Entry.OpenChanges _,
          Entry.Freeze _,
          Entry.Close _ ->
          false;
    };
  }
}

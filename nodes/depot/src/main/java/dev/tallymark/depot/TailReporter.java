package dev.tallymark.depot;

import static java.util.Objects.requireNonNull;

import dev.tallymark.depot.log.Entries;
import dev.tallymark.depot.log.Log;
import dev.tallymark.depot.pair.Lead;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.LogPoint;
import dev.tallymark.node.fleet.LogTail;
import dev.tallymark.node.fleet.SiteStatus;
import dev.tallymark.seal.Out;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps a backup from after a close ahead good for as long as the depot takes no fact or close.
 *
 * <p>The depot may still write entries of its own, and the twins see those. So it copies them into
 * the catalog as a {@link LogTail}, from which a restored log takes them again.
 */
final class TailReporter {
  private static final long RETRY_MILLIS = 2_000;

  /** Every node has the catalog. Beyond this the oldest entries go. */
  private static final int MAX_BYTES = 32 << 10;

  /** About what a step takes beside its entry. */
  private static final int STEP_BYTES = 16;

  private final String depot;
  private final Catalog catalog;
  private final Log log;
  private final Lead lead;
  private final PausePromise pause;
  private boolean reporting;

  TailReporter(String depot, Catalog catalog, Log log, Lead lead, PausePromise pause) {
    this.depot = depot;
    this.catalog = catalog;
    this.log = log;
    this.lead = lead;
    this.pause = pause;
  }

  /** To be called when the catalog has changed, or the log has grown. */
  void report() {
    SiteStatus status = requireNonNull(catalog.current().sites().get(depot)).status();
    if (reporting || status.writeOff().isPresent() || !pause.hasTakenNothingSinceItsCloseAhead()) {
      return;
    }
    LogTail tail = tailAfter(status.closedAhead().orElseThrow().end().position(), status.tail());
    if (tail.end() > status.tail().end()) {
      reporting = true;
      catalog.propose(new Change.ReportTail(depot, tail), this::reported);
    }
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
  private LogTail tailAfter(long closeEnd, LogTail held) {
    var newestFirst = new ArrayList<LogTail.Step>();
    boolean isWorthReporting = held.end() > closeEnd;
    long first = Math.max(log.start(), Math.max(closeEnd, held.end()));
    long bytes = 0;
    for (long at = log.committed() - 1; at >= first && bytes <= MAX_BYTES; at--) {
      Entry entry = log.read(at);
      if (!mayLeaveTheSite(entry)) {
        break;
      }
      // Every close ahead is followed by its promise, which a backup from after it has.
      isWorthReporting |= !LoggedPause.wrote(entry);
      var out = new Out();
      Entries.write(entry, out);
      newestFirst.add(LogTail.Step.of(new LogPoint(at, log.point(at).digest()), out.toBytes()));
      bytes += sizeOf(newestFirst.getLast());
    }
    if (newestFirst.isEmpty() || !isWorthReporting) {
      return held;
    }
    held.steps().reversed().stream()
        .filter(step -> step.from().position() >= closeEnd)
        .forEach(newestFirst::add);
    return newestThatFit(newestFirst);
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
          Entry.Sources _ ->
          true;
      case Entry.State state ->
          state.piece().length == 0 || Format3SourceNotes.areIn(state) || LoggedPause.wrote(state);
      case Entry.Facts _,
          Entry.Receipt _,
          Entry.Carried _,
          Entry.Kept _,
          Entry.OpenChanges _,
          Entry.Freeze _,
          Entry.Close _ ->
          false;
    };
  }
}

package dev.tallymark.depot;

import static java.util.Objects.requireNonNull;

import dev.tallymark.depot.log.Log;
import dev.tallymark.depot.pair.Lead;
import dev.tallymark.node.Disk;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.ClosedAhead;
import dev.tallymark.node.fleet.SitePause;
import dev.tallymark.node.fleet.SitePause.Stage;
import dev.tallymark.node.fleet.SiteStatus;
import dev.tallymark.seal.Mark;
import dev.tallymark.seal.Time;
import java.util.List;
import java.util.Optional;

/** Makes, keeps and ends the depot's {@link SitePause}, for as long as one session leads. */
final class PausePromise {
  private static final long RETRY_MILLIS = 500;

  private final String depot;
  private final Catalog catalog;
  private final Disk disk;
  private final Log log;
  private final Lead lead;
  private final Runnable releaseFeeds;
  private boolean reporting;
  private boolean holding;

  /**
   * The end of a close ahead that the log had when this session began, and that this node's copy of
   * the catalog knew no promise about. That copy may be from an old disk.
   */
  private long doubtfulUntil = Time.NEVER;

  PausePromise(
      String depot, Catalog catalog, Disk disk, Log log, Lead lead, Runnable releaseFeeds) {
    this.depot = depot;
    this.catalog = catalog;
    this.disk = disk;
    this.log = log;
    this.lead = lead;
    this.releaseFeeds = releaseFeeds;
  }

  /** Under a wall clock only a close ahead is in the future, so the log shows if there was one. */
  void lookForForgottenPromise() {
    long horizon = log.horizon(log.length());
    long end = Math.min(horizon, leastClose(log.marks()));
    boolean isKnown =
        status().pauseStage().isPresent()
            && status().closedAhead().filter(ahead -> ahead.horizon() >= horizon).isPresent();
    if (lead.now() < end && !isKnown) {
      doubtfulUntil = end;
      confirmCatalog();
    }
  }

  private void confirmCatalog() {
    catalog.refresh(
        fresh -> {
          if (fresh || lead.now() >= doubtfulUntil) {
            doubtfulUntil = Time.NEVER;
          } else {
            lead.later(RETRY_MILLIS, this::confirmCatalog);
          }
        });
  }

  /** Whether the twins must be sent nothing until the catalog has heard that the pause is over. */
  boolean holdsFeeds() {
    boolean held = holding;
    holding = wouldBreakPromise() || mayBreakForgottenPromise();
    if (holding && !held) {
      lead.later(RETRY_MILLIS, this::releaseWhenDue);
    }
    return holding;
  }

  /** The pause also ends with the time of day, when neither the log nor the catalog changes. */
  private void releaseWhenDue() {
    if (!holding) {
      return;
    }
    if (holdsFeeds()) {
      lead.later(RETRY_MILLIS, this::releaseWhenDue);
    } else {
      releaseFeeds.run();
    }
  }

  private boolean wouldBreakPromise() {
    return status().pauseStage().filter(stage -> stage != Stage.OVER).isPresent()
        && status()
            .closedAhead()
            .filter(ahead -> hasGoneOn(ahead, log.committed()) && lead.now() < ahead.through())
            .isPresent();
  }

  /** A log that has no later fact or close than its first entry of the future breaks none. */
  private boolean mayBreakForgottenPromise() {
    if (lead.now() >= doubtfulUntil) {
      return false;
    }
    long end = log.committed();
    List<Mark> first = log.prefix(Math.min(log.firstFor(lead.now() + 1) + 1, end)).marks();
    return log.newest(end) > leastClose(first) || !first.equals(log.prefix(end).marks());
  }

  private static long leastClose(List<Mark> marks) {
    return marks.stream().mapToLong(Mark::through).min().orElse(Time.NEVER);
  }

  /** Whether the catalog has yet to hear something. */
  boolean isUnsettled() {
    return next().isPresent();
  }

  /** To be called when the catalog has changed, or the log has grown. */
  void report() {
    if (reporting || !(next().orElse(null) instanceof SitePause pause)) {
      return;
    }
    reporting = true;
    // The announcement must outlive a restart before anybody relies on the promise.
    disk.sync(() -> catalog.propose(new Change.ReportPause(depot, pause), this::reported));
  }

  private void reported(Catalog.Outcome outcome) {
    lead.later(
        outcome == Catalog.Outcome.CHANGED ? 0 : RETRY_MILLIS,
        () -> {
          reporting = false;
          report();
        });
  }

  private Optional<SitePause> next() {
    Optional<Stage> stage = status().pauseStage();
    if (stage.equals(Optional.of(Stage.OVER))
        || !(status().closedAhead().orElse(null) instanceof ClosedAhead ahead)
        || ahead.through() == Time.FOR_EVER) {
      return Optional.empty();
    }
    Optional<Stage> next;
    if (hasGoneOn(ahead, log.length()) || lead.now() >= ahead.through()) {
      next = stage.map(_ -> Stage.OVER);
    } else if (stage.isEmpty()) {
      next = Optional.of(Stage.ANNOUNCED);
    } else {
      next = stage.filter(Stage.ANNOUNCED::equals).map(_ -> Stage.PROMISED);
    }
    return next.map(it -> new SitePause(ahead.end().position(), it));
  }

  /** Whether so much of the log has a fact or a close beyond the close ahead. */
  private boolean hasGoneOn(ClosedAhead ahead, long position) {
    return log.newest(position) > ahead.through()
        || !ClosesReporter.endedStreams(ahead.marks())
            .containsAll(ClosesReporter.endedStreams(log.prefix(position).marks()));
  }

  private SiteStatus status() {
    return requireNonNull(catalog.current().sites().get(depot)).status();
  }
}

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
import dev.tallymark.seal.Time;
import java.util.Optional;

/** Makes, keeps and ends the depot's {@link SitePause}, for as long as one session leads. */
final class PausePromise {
  private static final long RETRY_MILLIS = 500;

  private final String depot;
  private final Catalog catalog;
  private final Disk disk;
  private final LoggedPause logged;
  private final Log log;
  private final Lead lead;
  private final Runnable releaseFeeds;
  private boolean reporting;
  private boolean holding;

  /** What {@link #logged} has. Only this session changes it. */
  private Optional<ClosedAhead> inLog;

  /** This node's copy of the catalog lacks that promise, and no quorum has confirmed the copy. */
  private boolean forgotten;

  PausePromise(
      String depot, Catalog catalog, Disk disk, LoggedPause logged, Runnable releaseFeeds) {
    this.depot = depot;
    this.catalog = catalog;
    this.disk = disk;
    this.logged = logged;
    this.releaseFeeds = releaseFeeds;
    log = logged.log();
    lead = logged.lead();
    inLog = logged.read();
    long heardOf = status().pause().map(SitePause::position).orElse(-1L);
    forgotten = inLog.filter(ahead -> ahead.end().position() > heardOf).isPresent();
  }

  void start() {
    if (forgotten) {
      catalog.refresh(
          fresh ->
              lead.later(
                  fresh ? 0 : RETRY_MILLIS,
                  () -> {
                    forgotten = !fresh;
                    start();
                  }));
    }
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
        && status().closedAhead().filter(this::isOvertakenEarly).isPresent();
  }

  private boolean mayBreakForgottenPromise() {
    return forgotten && inLog.filter(this::isOvertakenEarly).isPresent();
  }

  private boolean isOvertakenEarly(ClosedAhead ahead) {
    return lead.now() < ahead.through() && hasGoneOn(ahead, log.committed());
  }

  /**
   * Whether the depot has closed ahead for a while, and has taken nothing later. Its log should
   * then stay as it is, so that a backup from after that close is enough to restore it.
   */
  boolean isResting() {
    return status()
        .closedAhead()
        .filter(ahead -> ahead.through() != Time.FOR_EVER && lead.now() < ahead.through())
        .filter(ahead -> !hasGoneOn(ahead, log.length()))
        .isPresent();
  }

  /** The same, but also of a close for ever, and once the time of the close has come. */
  boolean hasTakenNothingSinceItsCloseAhead() {
    return status().closedAhead().filter(last -> !hasGoneOn(last, log.length())).isPresent();
  }

  /** Whether the catalog has yet to hear something. */
  boolean isUnsettled() {
    return next().isPresent();
  }

  /** To be called when the catalog has changed, or the log has grown. */
  void report() {
    if (reporting) {
      return;
    }
    if (!(next().orElse(null) instanceof SitePause pause)) {
      if (inLog.filter(this::isOvertakenEarly).isPresent() && !forgotten && !wouldBreakPromise()) {
        writeToLog(Optional.empty());
      }
      return;
    }
    if (pause.stage() == Stage.PROMISED && !inLog.equals(status().closedAhead())) {
      writeToLog(status().closedAhead());
      return;
    }
    if (pause.stage() == Stage.PROMISED && !logged.isCommitted()) {
      return;
    }
    reporting = true;
    // The announcement must outlive a restart before anybody relies on the promise.
    disk.sync(() -> catalog.propose(new Change.ReportPause(depot, pause), this::reported));
  }

  /** Not at once, since the caller may be in the middle of a commit. */
  private void writeToLog(Optional<ClosedAhead> ahead) {
    reporting = true;
    lead.later(
        0,
        () -> {
          reporting = false;
          inLog = ahead;
          logged.write(ahead);
        });
  }

  /** Where the log ends, for the record of a close ahead. */
  long endOfLog() {
    return logged.endOfTheRest();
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

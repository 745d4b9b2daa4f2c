package dev.tallymark.depot;

import dev.tallymark.depot.log.Log;
import dev.tallymark.depot.pair.Lead;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.ClosingClock;
import dev.tallymark.node.fleet.Site;
import java.util.Optional;

/**
 * Copies the depot's committed clock setting into the catalog, where it decides the default start
 * of new programs. The setting holds at the depot whether or not the catalog can be reached.
 */
final class ClockReporter {
  private static final long RETRY_MILLIS = 2_000;

  /** So long a reply to the admin waits for the catalog. */
  private static final long PATIENCE_MILLIS = 1_000;

  private static final long LOOK_MILLIS = 10;

  private final String depot;
  private final Catalog catalog;
  private final Log log;
  private final Lead lead;

  ClockReporter(String depot, Catalog catalog, Log log, Lead lead) {
    this.depot = depot;
    this.catalog = catalog;
    this.log = log;
    this.lead = lead;
  }

  /** Reports until the catalog has the setting, or this session ends. */
  void report() {
    unreported()
        .ifPresent(
            clock ->
                catalog.propose(
                    new Change.ReportClock(depot, clock),
                    _ -> lead.later(RETRY_MILLIS, this::report)));
  }

  /** The same, and calls back once the catalog has it, or has been waited for long enough. */
  void report(Runnable done) {
    report();
    await(PATIENCE_MILLIS, done);
  }

  private void await(long millisLeft, Runnable done) {
    if (millisLeft <= 0 || unreported().isEmpty()) {
      done.run();
    } else {
      lead.later(LOOK_MILLIS, () -> await(millisLeft - LOOK_MILLIS, done));
    }
  }

  private Optional<ClosingClock> unreported() {
    long known =
        catalog.current().sites().get(depot) instanceof Site site
            ? site.status().clock().map(ClosingClock::revision).orElse(0L)
            : 0;
    return log.clockSetting(log.committed())
        .filter(setting -> setting.revision() > known)
        .map(setting -> new ClosingClock(setting.revision(), setting.allowanceMillis()));
  }
}

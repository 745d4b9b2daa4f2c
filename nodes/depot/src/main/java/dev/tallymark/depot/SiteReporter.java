package dev.tallymark.depot;

import static dev.tallymark.depot.pair.SiteTimes.TIMES;

import dev.tallymark.depot.pair.Lead;
import dev.tallymark.depot.pair.SiteClock;
import dev.tallymark.node.FullLine;
import dev.tallymark.node.Host;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.link.SiteHealth;
import dev.tallymark.node.link.SiteReport;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells the tally nodes how the site is doing, and each replies with its time of day. */
final class SiteReporter {
  private static final Logger LOG = LoggerFactory.getLogger(SiteReporter.class);
  private static final long SAMPLE_MILLIS = 20;
  private static final long DISPUTED_REPORT_MILLIS = 1_000;

  private final Host host;
  private final Catalog catalog;
  private final String depot;
  private final Lead lead;
  private final Supplier<OptionalLong> allowance;
  private final Supplier<SiteHealth> health;
  private final Supplier<Optional<FullLine>> line;
  private final LatenessMeter lateness;
  private final TrafficSampler traffic;
  private boolean warned;
  private boolean hasReported;

  SiteReporter(
      Host host,
      Catalog catalog,
      String depot,
      Lead lead,
      Supplier<OptionalLong> allowance,
      Supplier<SiteHealth> health,
      Supplier<Optional<FullLine>> line,
      LatenessMeter lateness,
      TrafficSampler traffic) {
    this.traffic = traffic;
    this.host = host;
    this.catalog = catalog;
    this.depot = depot;
    this.lead = lead;
    this.health = health;
    this.line = line;
    this.allowance = allowance;
    this.lateness = lateness;
  }

  /** Reports now, and again for as long as the session leads. */
  void report() {
    // The sample reads old entries, which a member that has just taken over has no time for.
    if (hasReported) {
      traffic.beginRound();
      sample();
    }
    hasReported = true;
    SiteClock time = lead.time();

    byte[] report =
        new SiteReport(
                depot,
                lead.now(),
                allowance.get(),
                time.gapMillis(),
                health.get(),
                lateness.recent(),
                traffic.profile(),
                lead.committed(),
                line.get())
            .encode();
    catalog.current().tallies().forEach(node -> host.network().send(node, Topic.SITE, report));

    Optional<String> warning = time.warning(lead.replica());
    if (warning.isPresent() && !warned) {
      LOG.warn("{} has a wrong clock at its site: {}", host.name(), warning.get());
    }
    warned = warning.isPresent();
    // Half-way between two closes, which come on the second.
    long period = time.isDisputed() ? DISPUTED_REPORT_MILLIS : TIMES.reportMillis();
    lead.later(period + 500 - Math.floorMod(lead.now(), 1000), this::report);
  }

  /** Large entries are read a few at a time, so that no acknowledgement waits for them. */
  private void sample() {
    if (traffic.step()) {
      lead.later(SAMPLE_MILLIS, this::sample);
    }
  }
}

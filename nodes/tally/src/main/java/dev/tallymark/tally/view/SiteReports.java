package dev.tallymark.tally.view;

import dev.tallymark.node.Host;
import dev.tallymark.node.Topic;
import dev.tallymark.node.estimate.DepotProfile;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Site;
import dev.tallymark.node.fleet.WriteOff;
import dev.tallymark.node.link.SiteReport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;

/** Keeps each depot's last report, and works out which sites are in trouble. */
public final class SiteReports {
  private static final long FRESH_MILLIS = 20_000;
  private static final long KEY_FRESH_MILLIS = 7_000;
  private static final long CLOCK_GAP_MILLIS = 5_000;

  /** A report may have been this long on its way, so a smaller difference shows nothing. */
  private static final long CLOCK_ERROR_MILLIS = 30_000;

  private record Heard(SiteReport report, long steadyMillis, long wallMillis) {}

  private static final int MOST_NAMED = 3;

  private final long startedAt;
  private final Host host;
  private final Catalog catalog;
  private final Map<String, Heard> heard = new HashMap<>();

  /** When each node last said that it lacks the blinding key. */
  private final Map<String, Long> wrongKeys = new HashMap<>();

  /** What turns the steady clock into {@link #timeOfDay}. Each report makes it stale. */
  private OptionalLong sitesAheadOfSteady = OptionalLong.empty();

  public SiteReports(Host host, Catalog catalog) {
    this.host = host;
    startedAt = host.clock().steadyMillis();
    this.catalog = catalog;
    host.network().listen(Topic.SITE, this::receive);
    host.network()
        .listen(Topic.WRONG_KEY, (from, _) -> wrongKeys.put(from, host.clock().steadyMillis()));
  }

  /** By depot, and at most one for each. */
  public List<SiteTrouble> troubles() {
    return catalog.current().sites().values().stream()
        .flatMap(site -> troubleAt(site).stream())
        .toList();
  }

  /**
   * The time of day that at least half of the sites have reached, of those that have been heard.
   */
  public OptionalLong timeOfDay() {
    long now = host.clock().steadyMillis();
    if (sitesAheadOfSteady.isEmpty() && !heard.isEmpty()) {
      long[] offsets =
          heard.values().stream()
              .mapToLong(last -> last.report.wallMillis() - last.steadyMillis)
              .sorted()
              .toArray();
      sitesAheadOfSteady = OptionalLong.of(offsets[offsets.length / 2]);
    }
    return sitesAheadOfSteady.stream().map(offset -> now + offset).findFirst();
  }

  /** Whether no site has been heard, though some are open. */
  public boolean mayYetTellTime() {
    return heard.isEmpty()
        && catalog.current().sites().values().stream().anyMatch(Site::takesFacts);
  }

  /** The last report of each depot that this node has heard from since it started. */
  SortedMap<String, SiteReport> reports() {
    var reports = new TreeMap<String, SiteReport>();
    heard.forEach((depot, last) -> reports.put(depot, last.report));
    return reports;
  }

  public SortedMap<String, DepotProfile> profiles() {
    var profiles = new TreeMap<String, DepotProfile>();
    heard.forEach((depot, last) -> profiles.put(depot, last.report.profile()));
    return profiles;
  }

  private void receive(String from, byte[] body) {
    if (body.length == 0) {
      host.network().send(from, Topic.SITE, body); // a node tests its line
      return;
    }
    SiteReport report = SiteReport.decode(body);
    if (catalog.current().sites().get(report.depot()) instanceof Site site
        && site.nodes().contains(from)) {
      long now = host.clock().wallMillis();
      heard.put(site.depot(), new Heard(report, host.clock().steadyMillis(), now));
      sitesAheadOfSteady = OptionalLong.empty();
      // The reply also tells the owner that its line works both ways.
      host.network().send(from, Topic.SITE, SiteReport.encodeTime(now));
    }
  }

  /** What the site last reported to be committed, if that report came at or after a steady time. */
  public Optional<Long> committedAsReportedSince(String depot, long steadyMillis) {
    return Optional.ofNullable(heard.get(depot))
        .filter(last -> last.steadyMillis >= steadyMillis)
        .map(last -> last.report.committed());
  }

  /** Whether every site has just been heard to serve, and none may be switched off. */
  public boolean allServe() {
    return catalog.current().sites().values().stream()
        .allMatch(
            site ->
                site.status().lacks().isEmpty()
                    && !site.isClosedAheadOf(host.clock().wallMillis())
                    && heard.get(site.depot()) instanceof Heard last
                    && last.report.health().takesFacts()
                    && host.clock().steadyMillis() - last.steadyMillis < FRESH_MILLIS);
  }

  /** For people: the sites that should serve, and have sent no report for long. */
  public Optional<String> silence() {
    long now = host.clock().steadyMillis();
    List<String> silent =
        catalog.current().sites().values().stream()
            .filter(site -> site.takesFacts() && !site.isClosedAheadOf(host.clock().wallMillis()))
            .map(Site::depot)
            .filter(
                site ->
                    now - (heard.get(site) instanceof Heard last ? last.steadyMillis : startedAt)
                        >= FRESH_MILLIS)
            .toList();
    return Optional.of(
            "Nothing is heard from %s%s, so the answers that need %s wait."
                .formatted(
                    String.join(", ", silent.stream().limit(MOST_NAMED).toList()),
                    silent.size() > MOST_NAMED
                        ? " and " + (silent.size() - MOST_NAMED) + " more"
                        : "",
                    silent.size() == 1 ? "it" : "them"))
        .filter(_ -> !silent.isEmpty());
  }

  private Optional<SiteTrouble> troubleAt(Site site) {
    if (site.status().writeOff().orElse(null) instanceof WriteOff writeOff) {
      String detail =
          writeOff.holds()
              ? "It was the last open depot. Answers wait until a successor has joined, which needs every tally node. Add one."
              : "Its write-off has begun. It waits until both twins of every shard have saved, or a silent one is replaced.";
      return writeOff.holds() && !writeOff.awaitsSuccessor()
          ? Optional.empty()
          : Optional.of(new SiteTrouble(site.depot(), SiteTrouble.Cause.WRITING_OFF, detail));
    }
    if (site.status().lacks().isPresent()) {
      return Optional.of(
          new SiteTrouble(
              site.depot(),
              SiteTrouble.Cause.OLD_COPY,
              "Its disks are an old copy, which lacks entries that the tally nodes have seen, so it has stopped. Bring back a newer disk, or "
                  + (site.isOffice()
                      ? "run `tallymark accept-loss` for one of its members."
                      : "write it off.")));
    }
    List<String> keyless = site.nodes().stream().filter(this::lacksKey).toList();
    if (!keyless.isEmpty()) {
      String detail =
          "The fleet's blinding key is missing or wrong at %s. As an owner, such a node takes facts but sends nothing, so answers wait for it. Copy keys/HOST to its host, and restart it.";
      return Optional.of(
          new SiteTrouble(
              site.depot(),
              SiteTrouble.Cause.WRONG_KEY,
              detail.formatted(String.join(" and ", keyless))));
    }
    if (!(heard.get(site.depot()) instanceof Heard last)
        || host.clock().steadyMillis() - last.steadyMillis >= FRESH_MILLIS) {
      return Optional.empty();
    }
    Optional<SiteTrouble> fullLine =
        last.report
            .fullLine()
            .map(
                line ->
                    new SiteTrouble(site.depot(), SiteTrouble.Cause.FULL_LINE, line.describe()));
    return clockTrouble(site, last)
        .map(detail -> new SiteTrouble(site.depot(), SiteTrouble.Cause.WRONG_CLOCK, detail))
        .or(() -> fullLine);
  }

  private boolean lacksKey(String node) {
    return wrongKeys.get(node) instanceof Long said
        && host.clock().steadyMillis() - said < KEY_FRESH_MILLIS;
  }

  private Optional<String> clockTrouble(Site site, Heard last) {
    if (last.report.allowanceMillis().isEmpty()) {
      return Optional.empty();
    }
    long error = last.report.wallMillis() - last.wallMillis;
    long gap = last.report.clockGapMillis();
    if (Math.abs(error) >= CLOCK_ERROR_MILLIS) {
      return Optional.of(
          "It closes by a clock that is %s that of %s. Set the wrong one."
              .formatted(apart(error), host.name()));
    }
    return Math.abs(gap) < CLOCK_GAP_MILLIS
        ? Optional.empty()
        : Optional.of(
            "The clock of %s is %s that of %s. It still closes on time. Set the wrong one."
                .formatted(site.owner(), apart(gap), site.replica()));
  }

  private static String apart(long millis) {
    return Math.abs(millis) / 1000 + (millis > 0 ? " s ahead of" : " s behind");
  }
}

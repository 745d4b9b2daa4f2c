package dev.tallymark.tally.replace;

import dev.tallymark.node.Backoff;
import dev.tallymark.node.Host;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Site;
import dev.tallymark.node.link.RevisionReport;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Keeps a node on an old disk from giving the answers of rules that have been replaced (I4).
 *
 * <p>A replacement is made only once every tally node, and both members of half of the open sites,
 * have its fence on disk. So a node that starts, and reaches no quorum, can still tell that it has
 * missed none: from one tally node that is sure of that, or from more than half of the sites.
 */
public final class Witnesses {
  private static final long FENCE_ROUND_MILLIS = 50;
  private static final long FENCE_PATIENCE_MILLIS = 3_000;
  private static final long START_ROUND_MILLIS = 500;

  private static final long LONGEST_GAP_MILLIS = 500;

  private final Host host;
  private final Catalog catalog;
  private final Map<Long, BiConsumer<String, RevisionReport>> rounds = new HashMap<>();
  private boolean sure;
  private boolean hasOldMachine;

  /** The report with the newest copy of the catalog that this node heard while it had no quorum. */
  private Optional<RevisionReport> newest = Optional.empty();

  public Witnesses(Host host, Catalog catalog, boolean wasMoved) {
    hasOldMachine = wasMoved;
    this.host = host;
    this.catalog = catalog;
    RevisionReport.serve(
        host,
        catalog,
        () -> sure,
        () -> hasOldMachine,
        List::of,
        (from, report) -> {
          if (rounds.get(report.round()) instanceof BiConsumer<String, RevisionReport> round) {
            round.accept(from, report);
          }
        });
  }

  /** Whether this node has every fence that was confirmed before it started, or what followed. */
  public boolean isSure() {
    return sure;
  }

  /** Whether the machine that this node was moved from may still serve programs by name. */
  boolean hasOldMachine() {
    return hasOldMachine;
  }

  void oldMachineIsShutOut() {
    hasOldMachine = false;
  }

  /** Whether another node's copy is newer than this one's, and no longer has the program. */
  public boolean haveSeenRemoved(long origin) {
    return newest
        .filter(report -> report.version() > catalog.current().version())
        .flatMap(RevisionReport::contents)
        .filter(contents -> !contents.origins().has(origin))
        .isPresent();
  }

  /** A quorum has confirmed this node's copy of the catalog. */
  public void confirm() {
    if (!host.disk().isKnownToBeCurrent()) {
      host.disk().sync(host.disk()::markCurrent);
    }
    sure = true;
  }

  /** Asks the other nodes until it is sure. It calls back if their word has made it so. */
  public void inquire(Runnable then) {
    long name = host.random().nextLong();
    var reports = new HashMap<String, RevisionReport>();
    rounds.put(
        name,
        (from, report) -> {
          reports.put(from, report);
          noteIfNewest(report);
        });
    inquire(name, reports, then);
  }

  private void noteIfNewest(RevisionReport report) {
    if (report.contents().isPresent()
        && report.version() > newest.map(RevisionReport::version).orElse(0L)) {
      newest = Optional.of(report);
    }
  }

  /**
   * Asks each of the nodes until {@code take} is content with its report. Calls back once: with
   * true as soon as {@code isEnough} holds, or with false when its patience ends.
   */
  void poll(
      List<String> nodes,
      boolean withContents,
      long roundMillis,
      long patienceMillis,
      BiPredicate<String, RevisionReport> take,
      BooleanSupplier isEnough,
      Consumer<Boolean> done) {
    if (isEnough.getAsBoolean()) {
      done.accept(true);
      return;
    }
    long name = host.random().nextLong();
    var awaited = new LinkedHashMap<String, Backoff>();
    nodes.forEach(node -> awaited.put(node, new Backoff(LONGEST_GAP_MILLIS)));
    rounds.put(
        name,
        (from, report) -> {
          noteIfNewest(report);
          if (!(awaited.get(from) instanceof Backoff repeats)) {
            return;
          }
          repeats.reset();
          if (take.test(from, report)) {
            awaited.remove(from);
            if (isEnough.getAsBoolean()) {
              rounds.remove(name);
              done.accept(true);
            }
          }
        });
    askAwaited(name, awaited, withContents, roundMillis, patienceMillis / roundMillis, done);
  }

  private void askAwaited(
      long name,
      Map<String, Backoff> awaited,
      boolean withContents,
      long roundMillis,
      long left,
      Consumer<Boolean> done) {
    if (!rounds.containsKey(name)) {
      return;
    }
    if (left == 0) {
      rounds.remove(name);
      done.accept(false);
    } else {
      awaited.forEach(
          (node, repeats) -> {
            if (repeats.mayAsk(host.clock().steadyMillis())) {
              ask(node, name, withContents);
            }
          });
      host.clock()
          .after(
              roundMillis,
              () -> askAwaited(name, awaited, withContents, roundMillis, left - 1, done));
    }
  }

  /** Calls back once, and says whether enough sites have this version of the catalog on disk. */
  void awaitSites(long version, Consumer<Boolean> done) {
    var saved = new HashSet<String>();
    List<Site> sites = openSites();
    poll(
        sites.stream().flatMap(Witnesses::members).toList(),
        false,
        FENCE_ROUND_MILLIS,
        FENCE_PATIENCE_MILLIS,
        (from, report) -> report.version() >= version && saved.add(from),
        () -> isHalf(sites, saved),
        done);
  }

  static boolean isHalf(List<Site> sites, Set<String> saved) {
    return 2 * sites.stream().filter(site -> members(site).allMatch(saved::contains)).count()
        >= sites.size();
  }

  private void inquire(long name, Map<String, RevisionReport> reports, Runnable then) {
    if (sure) {
      rounds.remove(name);
    } else if (missesNothing(reports)) {
      rounds.remove(name);
      sure = true;
      then.run();
    } else {
      List<String> tallies = catalog.current().tallies();
      Stream.concat(tallies.stream(), openSites().stream().flatMap(site -> site.nodes().stream()))
          .filter(node -> tallies.contains(node) || !reports.containsKey(node))
          .forEach(node -> ask(node, name, true));
      host.clock().after(START_ROUND_MILLIS, () -> inquire(name, reports, then));
    }
  }

  private boolean missesNothing(Map<String, RevisionReport> reports) {
    Fleet fleet = catalog.current();
    List<Site> sites = openSites();
    List<RevisionReport> ofTallies =
        fleet.tallies().stream().flatMap(node -> Stream.ofNullable(reports.get(node))).toList();
    if (ofTallies.stream().anyMatch(one -> one.sure() && one.lastRevision() <= fleet.version())) {
      return true;
    }
    long heard = sites.stream().filter(site -> includeAMember(reports.keySet(), site)).count();
    return 2 * heard > sites.size()
        && coverNewerRosters(sites, reports)
        && reports.values().stream().allMatch(one -> one.lastRevision() <= fleet.version());
  }

  /**
   * Any two nodes of the site may have been its pair when a fence was saved, and one that was left
   * out may not know.
   */
  static boolean includeAMember(Set<String> heard, Site site) {
    return site.nodes().stream().filter(node -> !heard.contains(node)).count() < 2;
  }

  /**
   * A fence is saved by half of the sites of its own time, and depots may have joined or left
   * since.
   */
  private boolean coverNewerRosters(List<Site> sites, Map<String, RevisionReport> reports) {
    long stillOpen =
        sites.stream()
            .map(
                site ->
                    site.nodes().stream()
                        .flatMap(node -> Stream.ofNullable(reports.get(node)))
                        .toList())
            .filter(
                said ->
                    !said.isEmpty()
                        && said.stream()
                            .flatMap(one -> one.contents().stream())
                            .allMatch(RevisionReport.Contents::atOpenSite))
            .count();
    return reports.values().stream()
        .filter(one -> one.version() > catalog.current().version())
        .flatMap(one -> one.contents().stream())
        .allMatch(contents -> contents.openSites() == 0 || 2 * stillOpen > contents.openSites());
  }

  private void ask(String node, long name, boolean withContents) {
    host.network().send(node, Topic.REVISIONS, RevisionReport.encodeRequest(name, withContents));
  }

  private List<Site> openSites() {
    return openSites(catalog.current());
  }

  static List<Site> openSites(Fleet fleet) {
    return fleet.sites().values().stream().filter(Site::isOpen).toList();
  }

  static Stream<String> members(Site site) {
    return Stream.of(site.owner(), site.replica());
  }
}

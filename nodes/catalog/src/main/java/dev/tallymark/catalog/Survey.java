package dev.tallymark.catalog;

import dev.tallymark.node.Host;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.PlanBodies;
import dev.tallymark.node.fleet.Site;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * When most voters have started anew, their disks may be old or empty. Before they go on, they look
 * for a newer copy at the other nodes.
 */
final class Survey {
  private static final Logger LOG = LoggerFactory.getLogger(Survey.class);

  private static final long CHECK_MILLIS = 20;
  private static final long PULL_MILLIS = 200;

  /** How long the last few nodes are waited for. */
  private static final long GRACE_MILLIS = 500;

  /** How long a node that has claimed a newer copy is waited for, unless the voters are blind. */
  private static final long PATIENCE_MILLIS = 10_000;

  /** The time in which its pages are being fetched is not counted against that, up to this much. */
  private static final long FETCH_PATIENCE_MILLIS = 300_000;

  /** How long the nodes that the copy lists are waited for, before any other is asked. */
  private static final long STRANGER_MILLIS = 5_000;

  private final Host host;
  private final Copy copy;
  private final CatalogAnnouncer announcer;
  private final PageFetch fetch;
  private final Set<String> asked = new HashSet<>();

  /** The tally nodes that a newer copy names as removed, and the version of that copy. */
  private final Set<String> removed = new HashSet<>();

  /** The versions of nodes that the copy does not list, since they may have joined after it. */
  private final Map<String, Long> strangers = new TreeMap<>();

  private long stuckMillis;
  private long removedBy;
  private long fetchedMillis;
  private boolean takesAnyCopy;
  private PlanBodies plans = new PlanBodies();
  private OptionalLong doubtfulAfter = OptionalLong.empty();

  Survey(Host host, Copy copy, CatalogAnnouncer announcer, PageFetch fetch) {
    this.fetch = fetch;
    this.host = host;
    this.copy = copy;
    this.announcer = announcer;
  }

  /**
   * @param blind whether no voter has a log, or there is only one. Then only the sites can say what
   *     has been committed, and half of them must. A newer copy that was claimed is waited for
   *     without end: to go on would lose confirmed changes, and could use their versions again.
   * @param logged the plans in the Raft log. After a power cut, the depots may have heard of a
   *     program whose plan is only there.
   */
  void run(boolean blind, PlanBodies logged, Runnable done) {
    plans = logged;
    takesAnyCopy = blind;
    fetchedMillis = 0;
    check(blind, 0, done);
  }

  /**
   * The news from a node that it {@link #awaits}, with the plans that a depot does not have. While
   * a tally node is silent, a depot's news serves only to show whether that node has been removed.
   */
  Optional<Message.News> complete(String from, Message.News news) {
    Delta delta = news.delta();
    if (delta.from() <= copy.version() && delta.to() > Math.max(copy.version(), removedBy)) {
      removedBy = delta.to();
      removed.addAll(delta.removedNodes());
    }
    return takesAnyCopy || copy.isTally(from) || otherTallies().allMatch(this::heard)
        ? Optional.of(new Message.News(news.delta().withPlansFrom(plans)))
        : Optional.empty();
  }

  /** The version that it went on from, if some node may hold a later one. */
  OptionalLong doubtfulAfter() {
    return doubtfulAfter;
  }

  void heard(String from, Message.Have have) {
    if (!announcer.audience().contains(from)) {
      strangers.put(from, have.version());
    }
  }

  boolean awaits(String node) {
    return asked.contains(node);
  }

  private void check(boolean blind, long waited, Runnable done) {
    long newest = announcer.audience().stream().mapToLong(announcer::versionAt).max().orElse(0);
    if (newest > copy.version()
        && !mayTallyHaveMore(blind)
        && (blind || waited < PATIENCE_MILLIS)) {
      List<String> ahead = holdersOf(newest);
      boolean fetching = fetch.isUnderWay() && fetchedMillis < FETCH_PATIENCE_MILLIS;
      fetchedMillis += fetching ? PULL_MILLIS : 0;
      long waitedNext = fetching ? waited : waited + PULL_MILLIS;
      if (waited < PATIENCE_MILLIS && waitedNext >= PATIENCE_MILLIS) {
        LOG.warn("{} cannot fetch version {} of the catalog from {}", host.name(), newest, ahead);
      }
      pull(ahead.get(host.random().nextInt(ahead.size())));
      host.clock().after(PULL_MILLIS, () -> check(blind, waitedNext, done));
    } else if (blind && !halfOfTheSitesHeard()) {
      pullFromStrangerIfStuck();
      host.clock().after(CHECK_MILLIS, () -> check(blind, 0, done));
    } else if (!talliesAgree()) {
      List<String> ahead =
          otherTallies().filter(node -> announcer.versionAt(node) > copy.version()).toList();
      ahead.forEach(this::pull);
      boolean mayBeRemoved =
          newest > Math.max(copy.version(), removedBy) && !otherTallies().allMatch(this::heard);
      if (ahead.isEmpty() && mayBeRemoved) {
        List<String> holders = holdersOf(newest);
        pull(holders.get(host.random().nextInt(holders.size())));
      }
      long wait = ahead.isEmpty() && !mayBeRemoved ? CHECK_MILLIS : PULL_MILLIS;
      host.clock().after(wait, () -> check(blind, waited, done));
    } else if (waited < GRACE_MILLIS && !announcer.audience().stream().allMatch(this::heard)) {
      host.clock().after(CHECK_MILLIS, () -> check(blind, waited + CHECK_MILLIS, done));
    } else {
      if (copy.version() > 0
          && (newest > copy.version() || !announcer.audience().stream().allMatch(this::heard))) {
        doubtfulAfter = OptionalLong.of(copy.version());
      }
      asked.clear();
      plans = new PlanBodies();
      done.run();
    }
  }

  /**
   * Tally nodes take each other's tuples by a program's id alone, so none may be left with a
   * version that the voters will use again. A depot can be: a twin tells it what each id means.
   */
  private boolean talliesAgree() {
    return otherTallies().allMatch(node -> announcer.versionAt(node) == copy.version());
  }

  /**
   * Depots hold only the digests of plans, so they are asked only for what no tally node has. Blind
   * voters do not wait for a silent one, since until they have a copy they can serve nothing.
   */
  private boolean mayTallyHaveMore(boolean blind) {
    return otherTallies()
        .anyMatch(node -> heard(node) ? announcer.versionAt(node) > copy.version() : !blind);
  }

  private Stream<String> otherTallies() {
    return copy.fleet().tallies().stream()
        .filter(node -> !node.equals(host.name()) && !removed.contains(node));
  }

  private List<String> holdersOf(long version) {
    return announcer.audience().stream()
        .filter(node -> announcer.versionAt(node) == version)
        .toList();
  }

  private void pull(String node) {
    asked.add(node);
    host.network()
        .send(node, Topic.CATALOG, new Message.Pull(copy.version(), !copy.isTally(node)).encode());
  }

  /** Every node that an old or empty copy lists may have been replaced since. */
  private void pullFromStrangerIfStuck() {
    stuckMillis += CHECK_MILLIS;
    if (stuckMillis >= STRANGER_MILLIS && stuckMillis % PULL_MILLIS == 0) {
      List<String> ahead =
          strangers.keySet().stream()
              .filter(
                  node ->
                      !announcer.audience().contains(node)
                          && strangers.getOrDefault(node, 0L) > copy.version())
              .toList();
      if (!ahead.isEmpty()) {
        pull(ahead.get(host.random().nextInt(ahead.size())));
      }
    }
  }

  /**
   * Half of the founding sites will do, or of the open ones, since those may have left. If none is
   * open, all may be switched off for good, so none is waited for.
   */
  private boolean halfOfTheSitesHeard() {
    Collection<Site> sites = copy.fleet().sites().values();
    Set<String> founding = copy.genesis().sites().keySet();
    List<Site> founders =
        sites.stream()
            .filter(site -> founding.contains(site.depot()) && !site.isWrittenOff())
            .toList();
    return (!founders.isEmpty() && halfHeard(founders))
        || halfHeard(sites.stream().filter(Site::isOpen).toList());
  }

  private boolean halfHeard(List<Site> sites) {
    return 2 * sites.stream().filter(site -> site.nodes().stream().anyMatch(this::heard)).count()
        >= sites.size();
  }

  private boolean heard(String node) {
    return announcer.versionAt(node) != CatalogAnnouncer.UNHEARD;
  }
}

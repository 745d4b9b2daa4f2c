package dev.tallymark.tally.twin;

import dev.tallymark.node.Disk;
import dev.tallymark.node.Host;
import dev.tallymark.node.Space;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.HeardCloses;
import dev.tallymark.node.fleet.LogPoint;
import dev.tallymark.node.fleet.Site;
import dev.tallymark.node.link.SeenPoints;
import dev.tallymark.seal.In;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Keeps the {@link FurthestPoints} of all twins at every tally node. Answers outlive the twins that
 * gave them, and so must the knowledge of how much of each log they rest on.
 */
public final class SharedPoints {
  /** Makes up for lost messages, and finds out a site that went back while this node was away. */
  private static final long REPEAT_MILLIS = 10_000;

  /** A timer this late shows that the process stood still, and so may have missed some news. */
  private static final long BREAK_MILLIS = 1_000;

  /** What the sites have themselves said of their logs. */
  public interface Reports {
    Optional<Long> committedSince(String depot, long steadyMillis);
  }

  private final Reports reports;
  private final Host host;
  private final Catalog catalog;

  /** Every twin tells of the same points, and only the first need reach the disk. */
  private final Map<String, Long> highest = new HashMap<>();

  /** Twins write the disk from several threads, so one may undo what another has just written. */
  private final Map<String, HeardCloses> closes = new HashMap<>();

  // Steady times.
  private long unbrokenSince;
  private long repeatDue;

  public SharedPoints(Host host, Catalog catalog, Reports reports) {
    this.reports = reports;
    unbrokenSince = repeatDue = host.clock().steadyMillis();
    this.host = host;
    this.catalog = catalog;
    host.network().listen(Topic.SEEN, this::receive);
    tellEveryone(true);
  }

  private void tellEveryone(boolean asks) {
    Fleet fleet = catalog.current();
    var all = all(asks, SeenPoints.UNASKED);
    fleet.tallies().stream()
        .filter(node -> !node.equals(host.name()))
        .forEach(node -> send(node, all));
    fleet.sites().values().stream()
        .filter(site -> !site.isWrittenOff() && all.of(site.depot()).position() > 0)
        .forEach(site -> tell(site.owner(), site, SeenPoints.UNASKED));
    unbrokenSince = unbrokenSince();
    repeatDue = host.clock().steadyMillis() + REPEAT_MILLIS;
    host.clock().after(REPEAT_MILLIS, () -> tellEveryone(false));
  }

  private long unbrokenSince() {
    long now = host.clock().steadyMillis();
    return now - repeatDue > BREAK_MILLIS ? now + 1 : unbrokenSince;
  }

  private void receive(String from, byte[] body) {
    SeenPoints message = SeenPoints.decode(body);
    Fleet fleet = catalog.current();
    if (fleet.tallies().contains(from)) {
      learn(message);
      if (message.asks()) {
        send(from, all(false, message.round()));
      }
    } else if (message.asks()) {
      fleet.sites().values().stream()
          .filter(site -> site.nodes().contains(from))
          .forEach(site -> tell(from, site, message.round()));
    }
  }

  private void learn(SeenPoints told) {
    var news = new TreeMap<String, LogPoint>();
    told.points()
        .forEach(
            (depot, point) -> {
              HeardCloses before = closes.getOrDefault(depot, HeardCloses.NONE);
              HeardCloses after = before.and(told.closes().getOrDefault(depot, HeardCloses.NONE));
              if (point.position() > highest.getOrDefault(depot, 0L) || !after.equals(before)) {
                highest.merge(depot, point.position(), Math::max);
                closes.put(depot, after);
                news.put(depot, point);
              }
            });
    FurthestPoints.raise(host.disk(), SeenPoints.telling(told.round(), news).with(told.closes()));
  }

  /** All that this node has heard of, whether or not the catalog still lists them. */
  public SortedSet<String> depots() {
    var all = new TreeSet<>(closes.keySet());
    byte[] prefix = Space.FURTHEST.key().toBytes();
    for (Disk.Item item :
        host.disk().scan(prefix, Space.after(prefix), Integer.MAX_VALUE, Integer.MAX_VALUE)) {
      all.add(new In(Arrays.copyOfRange(item.key(), prefix.length, item.key().length)).text());
    }
    return all;
  }

  /** No answer that this node knows of has relied on more of the depot's closes. */
  public HeardCloses closesOf(String depot) {
    return furthest(depot).closes();
  }

  private FurthestPoints.Furthest furthest(String depot) {
    FurthestPoints.Furthest saved = FurthestPoints.saved(host.disk(), depot);
    return new FurthestPoints.Furthest(
        saved.point(), saved.closes().and(closes.getOrDefault(depot, HeardCloses.NONE)));
  }

  private SeenPoints all(boolean asks, long round) {
    var all = new SeenPoints(asks, round, new TreeMap<>());
    for (String depot : catalog.current().sites().keySet()) {
      FurthestPoints.Furthest furthest = furthest(depot);
      all.points().put(depot, furthest.point());
      all.closes().put(depot, furthest.closes());
    }
    return all;
  }

  private void tell(String node, Site site, long round) {
    LogPoint point = FurthestPoints.saved(host.disk(), site.depot()).point();
    var told = SeenPoints.telling(round, Map.of(site.depot(), point));
    Optional<Long> watched = reports.committedSince(site.depot(), unbrokenSince());
    send(
        node,
        round == SeenPoints.UNASKED ? told : told.toSite(catalog.current().tallies(), watched));
  }

  private void send(String node, SeenPoints message) {
    host.network().send(node, Topic.SEEN, message.encode());
  }
}

package dev.tallymark.tally.twin;

import dev.tallymark.node.Host;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.LogPoint;
import dev.tallymark.node.fleet.Site;
import dev.tallymark.node.link.SeenPoints;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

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
    var all = new SeenPoints(asks, SeenPoints.UNASKED, all());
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
      learn(message.points());
      if (message.asks()) {
        send(from, SeenPoints.telling(message.round(), all()));
      }
    } else if (message.asks()) {
      fleet.sites().values().stream()
          .filter(site -> site.nodes().contains(from))
          .forEach(site -> tell(from, site, message.round()));
    }
  }

  private void learn(SortedMap<String, LogPoint> points) {
    var news = new TreeMap<String, LogPoint>();
    points.forEach(
        (depot, point) -> {
          if (point.position() > highest.getOrDefault(depot, 0L)) {
            highest.put(depot, point.position());
            news.put(depot, point);
          }
        });
    FurthestPoints.raise(host.disk(), news);
  }

  private SortedMap<String, LogPoint> all() {
    var points = new TreeMap<String, LogPoint>();
    for (String depot : catalog.current().sites().keySet()) {
      points.put(depot, FurthestPoints.saved(host.disk(), depot));
    }
    return points;
  }

  private void tell(String node, Site site, long round) {
    LogPoint point = FurthestPoints.saved(host.disk(), site.depot());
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

package dev.tallymark.tally.twin;

import dev.tallymark.node.Host;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.HeardCloses;
import dev.tallymark.node.fleet.LogPoint;
import dev.tallymark.node.fleet.Site;
import dev.tallymark.node.link.HeardPoints;
import dev.tallymark.node.link.SeenPoints;
import dev.tallymark.seal.Time;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Keeps the {@link FurthestPoints} of all twins at every tally node. Answers outlive the twins that
 * gave them, and so must the knowledge of how much of each log they rest on.
 */
public final class SharedPoints {
  /** Makes up for lost messages, and finds out a site that went back while this node was away. */
  private static final long REPEAT_MILLIS = 10_000;

  /** What the sites have themselves said of their logs. */
  public interface Reports {
    Optional<Long> committedSince(String depot, long steadyMillis);
  }

  private final Host host;
  private final Catalog catalog;
  private final KnownPoints known;
  private final SiteWatch watch;

  public SharedPoints(Host host, Catalog catalog, KnownPoints known, Reports reports) {
    this.known = known;
    this.host = host;
    this.catalog = catalog;
    watch = new SiteWatch(host, reports, this::askOthers);
    host.network().listen(Topic.SEEN, this::receiveFromSite);
    host.network().listen(Topic.POINTS, this::receiveFromTally);
    watch.start();
    tellEveryone();
  }

  private void tellEveryone() {
    byte[] all = HeardPoints.telling(known.all()).encode();
    others().forEach(node -> host.network().send(node, Topic.POINTS, all));
    catalog.current().sites().values().stream()
        .filter(site -> !site.isWrittenOff() && known.of(site.depot()).point().position() > 0)
        .forEach(site -> tell(site.owner(), site, SeenPoints.UNASKED));
    host.clock().after(REPEAT_MILLIS, this::tellEveryone);
  }

  private void askOthers(long round) {
    var asked = new HeardPoints.Watch(round, new TreeMap<>());
    byte[] question = new HeardPoints(true, List.of(), Optional.of(asked)).encode();
    others()
        .filter(node -> !watch.hasAnswered(node))
        .forEach(node -> host.network().send(node, Topic.POINTS, question));
  }

  private Stream<String> others() {
    return catalog.current().tallies().stream().filter(node -> !node.equals(host.name()));
  }

  private void receiveFromTally(String from, byte[] body) {
    if (catalog.current().tallies().contains(from)) {
      HeardPoints message = HeardPoints.decode(body);
      known.learn(message.points(), host.disk());
      if (message.asks()) {
        Set<String> depots = catalog.current().sites().keySet();
        var handed = message.watch().map(asked -> watch.handOver(asked.round(), depots));
        host.network()
            .send(from, Topic.POINTS, new HeardPoints(false, known.all(), handed).encode());
      } else {
        message.watch().ifPresent(handed -> watch.takeOver(from, handed));
      }
    }
  }

  private void receiveFromSite(String from, byte[] body) {
    SeenPoints message = SeenPoints.decode(body);
    if (message.asks()) {
      catalog.current().sites().values().stream()
          .filter(site -> site.nodes().contains(from))
          .forEach(site -> tell(from, site, message.round()));
    }
  }

  /** All that this node has heard of, whether or not the catalog still lists them. */
  public SortedSet<String> depots() {
    return new TreeSet<>(known.all().stream().map(HeardPoints.Point::depot).toList());
  }

  /** No answer that this node knows of has relied on more of the depot's closes. */
  public HeardCloses closesOf(String depot) {
    return known.of(depot).closes();
  }

  private void tell(String node, Site site, long round) {
    LogPoint point = known.of(site.depot()).point();
    var told = SeenPoints.telling(round, Map.of(site.depot(), point));
    Optional<Long> watched = watch.watchedFrom(site.depot());
    if (round == SeenPoints.UNASKED) {
      send(node, told);
      return;
    }
    HeardCloses closes = closesOf(site.depot());
    long horizon = closes.endedStreams().isEmpty() ? closes.horizon() : Time.FOR_EVER;
    long present = site.isOffice() ? middleClose() : Time.NEVER;
    send(
        node,
        told.toSite(
            catalog.current().tallies(),
            watched,
            horizon,
            present,
            known.of(site.depot()).sealed()));
  }

  private long middleClose() {
    long[] closes =
        catalog.current().depots().stream()
            .filter(Site::isOpen)
            .mapToLong(site -> closesOf(site.depot()).horizon())
            .sorted()
            .toArray();
    return closes.length == 0 ? Time.NEVER : closes[(closes.length - 1) / 2];
  }

  private void send(String node, SeenPoints message) {
    host.network().send(node, Topic.SEEN, message.encode());
  }
}

package dev.tallymark.depot.feed;

import static java.util.Objects.requireNonNull;

import dev.tallymark.depot.CommittedLog;
import dev.tallymark.depot.Readers;
import dev.tallymark.depot.log.Log;
import dev.tallymark.depot.log.LogFollower;
import dev.tallymark.node.Host;
import dev.tallymark.node.Kennel;
import dev.tallymark.node.Scratch;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.Lane;
import dev.tallymark.node.link.Route;
import dev.tallymark.seal.In;
import dev.tallymark.seal.flow.Reply;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** A depot's feeds, one for each lane. They share nothing but the log that they read. */
public final class LaneFeeds {
  private final Catalog catalog;
  private final Log log;
  private final CommittedLog committed;
  private final Map<Lane, FeedThread> feeds = new EnumMap<>(Lane.class);

  /** The lanes that have something to do, as of one version of the catalog. */
  private final Set<Lane> active = EnumSet.noneOf(Lane.class);

  private long version = -1;
  private long term;
  private boolean leading;

  /** {@code committed} says when the log has grown, and whether this member leads. */
  public LaneFeeds(
      Host host, Genesis genesis, Catalog catalog, String depot, Log log, CommittedLog committed) {
    this.catalog = catalog;
    this.log = log;
    this.committed = committed;
    Map<Lane, Kennel> pools =
        Kennel.forLanes(
            genesis.quotas().atDepot(),
            Runtime.getRuntime().maxMemory(),
            Scratch.NONE,
            host.watchdog());
    for (Lane lane : Lane.BY_PRIORITY) {
      var setup = new Feed.Setup(genesis, depot, lane, requireNonNull(pools.get(lane)));
      feeds.put(lane, new FeedThread(host, setup, log, committed::contradictedBy));
    }
    host.network().listen(Topic.FLOW_REPLY, this::receive);
    catalog.watch(_ -> tell());
    committed.watch(this::tell);
  }

  /** Those who read the log in one lane, for expiry. */
  public Readers readers(Lane lane) {
    return of(lane);
  }

  private void tell() {
    Fleet fleet = catalog.current();
    boolean leads = committed.leads();
    if (!leads && !leading) {
      return;
    }
    term += leads == leading ? 0 : 1;
    leading = leads;
    if (fleet.version() != version) {
      version = fleet.version();
      active.clear();
      Lane.BY_PRIORITY.stream().filter(Lane::isAlwaysConnected).forEach(active::add);
      fleet.runs().forEach(program -> active.add(program.priority()));
    }
    Optional<LogFollower.Head> head = leads ? Optional.of(log.head()) : Optional.empty();
    for (Lane lane : Lane.BY_PRIORITY) {
      of(lane).follow(term, head.filter(_ -> active.contains(lane)), fleet);
    }
  }

  private void receive(String from, byte[] body) {
    var in = new In(body);
    Route route = Route.read(in);
    of(route.lane()).receive(from, route, Reply.read(in));
  }

  private FeedThread of(Lane lane) {
    return requireNonNull(feeds.get(lane));
  }
}

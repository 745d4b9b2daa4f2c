package dev.tallymark.depot.feed;

import static java.util.Objects.requireNonNull;

import dev.tallymark.depot.CommittedLog;
import dev.tallymark.depot.Readers;
import dev.tallymark.node.Host;
import dev.tallymark.node.Kennel;
import dev.tallymark.node.Scratch;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.Lane;
import dev.tallymark.node.link.Route;
import dev.tallymark.seal.In;
import dev.tallymark.seal.flow.Reply;
import java.util.EnumMap;
import java.util.Map;

/** A depot's feeds, one for each lane. They share nothing but the log that they read. */
public final class LaneFeeds {
  private final Map<Lane, Feed> feeds = new EnumMap<>(Lane.class);

  public LaneFeeds(Host host, Genesis genesis, Catalog catalog, String depot, CommittedLog log) {
    Map<Lane, Kennel> pools =
        Kennel.forLanes(
            genesis.quotas().atDepot(),
            Runtime.getRuntime().maxMemory(),
            Scratch.NONE,
            host.watchdog());
    for (Lane lane : Lane.BY_PRIORITY) {
      Kennel pool = requireNonNull(pools.get(lane));
      feeds.put(lane, new Feed(host, genesis, catalog, depot, lane, pool, log));
    }
    host.network().listen(Topic.FLOW_REPLY, this::receive);
  }

  /** Those who read the log in one lane, for expiry. */
  public Readers readers(Lane lane) {
    return of(lane).readers();
  }

  private void receive(String from, byte[] body) {
    var in = new In(body);
    Route route = Route.read(in);
    of(route.lane()).receive(from, route, Reply.read(in));
  }

  private Feed of(Lane lane) {
    return requireNonNull(feeds.get(lane));
  }
}

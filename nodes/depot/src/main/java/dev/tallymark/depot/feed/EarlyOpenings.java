package dev.tallymark.depot.feed;

import dev.tallymark.node.Host;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Lane;
import dev.tallymark.node.fleet.PlacedShard;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.node.link.Route;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.flow.Forward;
import dev.tallymark.seal.flow.Reply;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Has the critical lane's twins open new flows while the catalog changes the pair, so that the two
 * round trips overlap. It keeps their openings until this member leads.
 */
final class EarlyOpenings {
  /** A twin whose opening is not taken up repeats it, and may have made another by then. */
  private static final long KEPT_MILLIS = 1_000;

  private record Twin(String node, Route route) {}

  private final Host host;
  private final Map<Twin, Reply.Open> openings = new LinkedHashMap<>();
  private long keptUntil = Long.MIN_VALUE;

  EarlyOpenings(Host host) {
    this.host = host;
  }

  void askFor(Fleet fleet, long epoch) {
    openings.clear();
    keptUntil = host.clock().steadyMillis() + KEPT_MILLIS;
    for (PlacedShard shard : fleet.everyShard()) {
      Lane lane = shard.generation().lane(Priority.CRITICAL);
      if (fleet.hasRunsIn(lane)) {
        Out out = new Route(lane, Route.DEPOT, shard.number()).start();
        new Forward.Takeover(epoch).write(out);
        byte[] message = out.toBytes();
        shard.twins().forEach(node -> host.network().send(node, Topic.FLOW, message));
      }
    }
  }

  void keep(String from, Route route, Reply.Open opening) {
    if (host.clock().steadyMillis() < keptUntil && !route.isBackfill()) {
      openings.put(new Twin(from, route), opening);
    }
  }

  void handTo(LaneFeeds.ReplyListener feeds) {
    if (host.clock().steadyMillis() < keptUntil) {
      openings.forEach((twin, opening) -> feeds.heard(twin.node, twin.route, opening));
    }
    openings.clear();
  }
}

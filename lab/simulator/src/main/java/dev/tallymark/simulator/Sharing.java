package dev.tallymark.simulator;

import dev.tallymark.analyzer.share.Extract;
import dev.tallymark.engine.Tuple;
import dev.tallymark.node.Envelope;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.link.Item;
import dev.tallymark.node.link.Route;
import dev.tallymark.node.link.Squeeze;
import dev.tallymark.seal.In;
import dev.tallymark.seal.flow.Forward;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Counts on the wire how the depots' tuples travel, to show that the runs really share some. */
final class Sharing {
  private final Cluster cluster;
  private long toSeveral;
  private long toDifferentSinces;
  private long alone;
  private long arranged;
  private long backfills;

  Sharing(Cluster cluster) {
    this.cluster = cluster;
    cluster.world().network().tap(this::watch);
  }

  void report(Map<String, Long> seen) {
    seen.put("tuples shared by several programs", toSeveral);
    seen.put("rows sent to arrangements", arranged);
    seen.put("tuples shared across a since", toDifferentSinces);
    seen.put("messages of backfills", backfills);
    seen.put("tuples of an extract sent to one program", alone);
  }

  private void watch(Envelope message) {
    if (message.topic() != Topic.FLOW) {
      return;
    }
    var in = new In(message.body());
    Route route = Route.read(in);
    if (route.from() == Route.DEPOT && Forward.read(in) instanceof Forward.Data data) {
      backfills += route.isBackfill() ? 1 : 0;
      Item.readAll(Squeeze.unpack(data.body())).forEach(this::count);
    }
  }

  private void count(Item item) {
    if (item instanceof Item.Shared(long id, var tuples)) {
      List<Deployment> readers = having(extract -> extract.id() == id);
      for (Tuple tuple : tuples) {
        long takers = readers.stream().filter(one -> one.since() <= tuple.stamp()).count();
        toSeveral += takers > 1 ? 1 : 0;
        toDifferentSinces += takers > 0 && takers < readers.size() ? 1 : 0;
      }
    } else if (item instanceof Item.Rows rows) {
      arranged += rows.count();
    } else if (item instanceof Item.Derived derived) {
      alone +=
          having(extract -> extract.send() == derived.send()).stream()
              .filter(one -> one.id() == derived.program())
              .count();
    }
  }

  private List<Deployment> having(Predicate<Extract> wanted) {
    return cluster.newestFleet().programs().values().stream()
        .filter(one -> one.outline().stream().flatMap(o -> o.extracts().stream()).anyMatch(wanted))
        .toList();
  }
}

package dev.tallymark.simulator;

import dev.tallymark.analyzer.plan.ArrangementSpec;
import dev.tallymark.node.Envelope;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.PlanBodies;
import dev.tallymark.node.fleet.Planned;
import dev.tallymark.node.link.Amendment;
import dev.tallymark.node.link.Order;
import dev.tallymark.node.link.Route;
import dev.tallymark.node.link.RowOrder;
import dev.tallymark.node.link.RowSelection.Equality;
import dev.tallymark.node.link.RowSelection.Filter;
import dev.tallymark.seal.In;
import dev.tallymark.seal.flow.Reply;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Follows on the wire what each twin has ordered from each depot. Once the fleet is calm, a running
 * program must read every value of every row that the orders ask for (I1).
 */
final class OrderedRows {
  /** By then every twin has heard of the last change, and has given up the flows that it ends. */
  private static final long SETTLING_MILLIS = 10_000;

  private record Link(String twin, Route route, DepotRecord depot) {}

  private static final class Flow {
    final Map<Long, RowOrder.Wanted> arrangements = new TreeMap<>();
    long amendments;
    long acknowledgedAt = Long.MIN_VALUE;

    void add(Order order) {
      for (RowOrder.Wanted wanted : order.rows().arrangements()) {
        arrangements.merge(wanted.id(), wanted, (known, change) -> change.differenceFrom(known));
      }
    }
  }

  private final Cluster cluster;
  private final Map<Link, Flow> flows = new LinkedHashMap<>();
  private long calmVersion;
  private long calmAt;

  OrderedRows(Cluster cluster) {
    this.cluster = cluster;
    cluster.world().network().tap(this::follow);
  }

  /** The faults have ended, and the operator has made all changes. */
  void noteCalm() {
    calmVersion = cluster.newestFleet().version();
    calmAt = cluster.world().now();
  }

  /** What the flows that are still in use ask for, and no program has read since the calm. */
  Stream<String> unneeded() {
    // A salvaged catalog has only the digest of a catch-up's plan.
    var bodies = new PlanBodies();
    cluster.fleets().values().forEach(fleet -> fleet.programs().values().forEach(bodies::add));
    List<ArrangementSpec> tables =
        cluster.fleets().tailMap(calmVersion).values().stream()
            .flatMap(fleet -> fleet.programs().values().stream())
            .flatMap(Deployment::runs)
            .distinct()
            .map(run -> run.withBodiesFrom(bodies))
            .flatMap(program -> Planned.of(program, cluster.genesis()).plan().stages().stream())
            .flatMap(stage -> stage.tables().stream())
            .flatMap(table -> table.arranged().stream())
            .toList();
    return flows.entrySet().stream()
        .filter(one -> isInUse(one.getKey(), one.getValue()))
        .flatMap(one -> one.getValue().arrangements.values().stream())
        .flatMap(
            wanted ->
                wanted.selection().filters().stream()
                    .filter(filter -> !isRead(wanted.spec(), filter, tables))
                    .map(filter -> filter + " of " + wanted.spec()));
  }

  private boolean isInUse(Link link, Flow flow) {
    return flow.acknowledgedAt > calmAt + SETTLING_MILLIS
        && !link.depot.isLost()
        && cluster.newestFleet().generations().has(link.route.lane().generation())
        && cluster
            .newestFleet()
            .shardsOf(link.route.lane().generation())
            .get(link.route.to())
            .contains(link.twin);
  }

  private static boolean isRead(ArrangementSpec spec, Filter filter, List<ArrangementSpec> tables) {
    List<Object> unread = new ArrayList<>(valuesOf(spec));
    filter.unread().reversed().forEach(at -> unread.remove((int) at));
    for (ArrangementSpec table : tables) {
      if (table.stream() == spec.stream() && filter.equalities().containsAll(Equality.of(table))) {
        unread.removeAll(valuesOf(table));
      }
    }
    return unread.isEmpty();
  }

  private static List<Object> valuesOf(ArrangementSpec spec) {
    return Stream.<Object>concat(spec.columns().stream(), spec.flags().stream()).toList();
  }

  private void follow(Envelope message) {
    if (message.topic() != Topic.FLOW_REPLY || cluster.depotOf(message.to()).isEmpty()) {
      return;
    }
    var in = new In(message.body());
    var link = new Link(message.from(), Route.read(in), cluster.depotOf(message.to()).get());
    if (link.route.isBackfill()) {
      return;
    }
    Flow flow = flows.computeIfAbsent(link, _ -> new Flow());
    switch (Reply.read(in)) {
      case Reply.Open open -> {
        var opened = new Flow();
        opened.add(Order.decode(open.have()));
        flows.put(link, opened);
      }
      case Reply.Amend amend when amend.number() > flow.amendments -> {
        Amendment change = Amendment.decode(amend.change());
        flow.amendments = amend.number();
        flow.add(change.joining());
        change.leavingRows().forEach(flow.arrangements::remove);
      }
      case Reply.Ack _ -> flow.acknowledgedAt = cluster.world().now();
      default -> {}
    }
  }
}

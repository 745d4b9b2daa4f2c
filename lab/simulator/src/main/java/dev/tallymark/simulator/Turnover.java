package dev.tallymark.simulator;

import static java.util.Objects.requireNonNull;

import dev.tallymark.fakes.Machine;
import dev.tallymark.fakes.SmallFleet;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Fleet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.Consumer;

/** In some runs a tally node is removed, and depots gain and lose spares. */
final class Turnover {
  private static final int TRIES = 8;

  private final Dice dice;
  private final Cluster cluster;
  private final Shape shape;
  private final Operator operator;
  private final Consumer<String> tell;
  private final Set<String> removed = new TreeSet<>();
  private long sparesAdded;

  Turnover(long seed, Cluster cluster, Shape shape, Operator operator, Consumer<String> tell) {
    dice = new Dice(new SplittableRandom(seed ^ 0x7E4071));
    this.cluster = cluster;
    this.shape = shape;
    this.operator = operator;
    this.tell = tell;
  }

  void start() {
    cluster.watch((_, after) -> after.membership().removed().forEach(this::switchOff));
    if (shape.tallies() > 3 && dice.percent(30)) {
      removeTally("t" + dice.between(3, shape.tallies() - 1), TRIES);
    }
    if (dice.percent(20)) {
      changeSpares(SmallFleet.depot(dice.between(0, shape.depots() - 1)), dice.between(1, 4));
    }
  }

  void report(Map<String, Long> seen) {
    long spares = removed.stream().filter(node -> cluster.depotOf(node).isPresent()).count();
    seen.put("spares added", sparesAdded);
    seen.put("spares removed", spares);
    seen.put("tally nodes removed", removed.size() - spares);
  }

  /** As the command does: it moves the node's shards away, and asks until that has been done. */
  private void removeTally(String node, int tries) {
    if (tries == 0) {
      return;
    }
    Consumer<Fleet> again = _ -> removeTally(node, tries - 1);
    Fleet fleet = cluster.newestFleet();
    long delay = dice.between(0, shape.millis() / 4);
    for (int shard = 0; shard < fleet.shards().size(); shard++) {
      var twins = new ArrayList<>(fleet.shards().get(shard).subList(0, 2));
      if (twins.remove(node)) {
        twins.add(twins.contains("t0") ? "t1" : "t0");
        operator.after(
            delay, new Change.PlaceShard(fleet.generation(), shard, twins), again, again);
        return;
      }
    }
    operator.after(delay, new Change.RemoveTally(node), _ -> switchOff(node), again);
  }

  private void changeSpares(String depot, int changes) {
    if (changes == 0) {
      return;
    }
    DepotRecord site = requireNonNull(cluster.depots().get(depot));
    Consumer<Fleet> next = _ -> changeSpares(depot, changes - 1);
    List<String> spares = requireNonNull(cluster.newestFleet().sites().get(depot)).spares();
    long delay = dice.between(0, shape.millis() / 4);
    if (spares.size() > 2 || (!spares.isEmpty() && dice.percent(50))) {
      String spare = dice.among(spares);
      operator.after(
          delay, new Change.RemoveSpare(depot, spare), next.andThen(_ -> switchOff(spare)), next);
      return;
    }
    String spare = depot + "-new" + changes;
    operator.after(
        delay,
        new Change.AddSpare(depot, spare),
        fleet -> {
          tell.accept(spare + " is added");
          sparesAdded++;
          Machine<Node.AtDepot> machine = cluster.addDepotNode(site, spare);
          cluster.world().after(dice.upToOneOf(0, 1_000), machine::start);
          if (site.isLost()) {
            cluster.destroy(site);
          }
          next.accept(fleet);
        },
        _ -> {});
  }

  private void switchOff(String node) {
    if (removed.add(node)) {
      tell.accept(node + " is removed");
      cluster.world().after(dice.upToOneOf(0, 3_000), () -> cluster.remove(node));
    }
  }
}

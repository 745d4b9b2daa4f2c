package dev.tallymark.simulator;

import dev.tallymark.fakes.FakeDisk;
import dev.tallymark.fakes.Machine;
import dev.tallymark.fakes.World;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * The catalog loses changes that it has confirmed. Only one site, the witness, has heard of them,
 * and it is away while all tally nodes go back to old disks and the catalog goes on.
 */
final class Rollback {
  /** A program of this name is lost, and another is added under it. */
  static final String PROGRAM = "lost";

  private final Cluster cluster;
  private final World world;
  private final Dice dice;
  private final Shape shape;
  private final Consumer<String> tell;
  private final DepotRecord witness;
  private final Map<String, FakeDisk.Copy> oldDisks = new TreeMap<>();
  private Runnable reconnect = () -> {};
  private long lastKept;
  private long lastLost;

  Rollback(Cluster cluster, Dice dice, Shape shape, Consumer<String> tell) {
    this.cluster = cluster;
    this.dice = dice;
    this.shape = shape;
    this.tell = tell;
    world = cluster.world();
    witness = dice.among(List.copyOf(cluster.depots().values()));
  }

  /** Without the facts a program cannot be evaluated afresh, and voters need half of the sites. */
  boolean isPossible() {
    return shape.depots() > 1 && !cluster.expiresFacts() && !cluster.hasLostSite();
  }

  void deafenAllButTheWitness() {
    tell.accept("only " + witness.name() + " hears the catalog");
    lastKept = cluster.newestFleet().version();
    cluster.tallies().forEach(machine -> oldDisks.put(machine.name(), machine.disk().copy()));
    reconnect =
        world
            .network()
            .lose(
                message ->
                    message.topic() == Topic.CATALOG
                        && cluster
                            .depotOf(message.to())
                            .filter(one -> !one.equals(witness))
                            .isPresent());
  }

  /** Perhaps removes programs or changes their lanes, moves a shard, and has a spare step in. */
  void change(Operator operator, Priorities priorities) {
    Fleet fleet = cluster.newestFleet();
    for (Deployment program : fleet.programs().values()) {
      if (dice.percent(25)) {
        operator.after(
            dice.upToOneOf(0, 1_000),
            new Change.RemoveProgram(program.origin()),
            _ -> tell.accept("removed " + program.name()));
      } else {
        priorities.perhapsChange(program);
      }
    }
    if (dice.percent(30)) {
      List<String> twins = List.of(dice.among(fleet.tallies()), dice.among(fleet.tallies()));
      var move =
          new Change.PlaceShard(
              fleet.generation(), dice.between(0, fleet.shards().size() - 1), twins);
      dice.among(cluster.tallies()).call(node -> node.catalog().propose(move, _ -> {}));
    }
    if (dice.percent(40)) {
      Machine<Node.AtDepot> machine = dice.among(witness.machines());
      tell.accept(machine.name() + " loses power");
      machine.powerCut();
    }
  }

  /** Gives the last version that is lost. */
  long putBack(Losses losses) {
    lastLost = cluster.newestFleet().version();
    tell.accept("the tally nodes go back from version %d to %d".formatted(lastLost, lastKept));
    reconnect.run();
    reconnect = world.network().isolate(witness.machines().stream().map(Machine::name).toList());
    if (dice.percent(50)) {
      witness.machines().forEach(Machine::powerCut);
    }
    int emptyPercent = dice.among(List.of(0, 0, 30, 100));
    losses.atAllTalliesWhateverIsLost(
        () -> cluster.tallies().forEach(machine -> putBack(machine, dice.percent(emptyPercent))));
    return lastLost;
  }

  void end() {
    tell.accept(witness.name() + " is back");
    reconnect.run();
    witness.machines().forEach(Machine::start);
  }

  long changesLost() {
    return lastLost - lastKept;
  }

  private void putBack(Machine<Node.AtTally> machine, boolean empty) {
    if (!empty && oldDisks.get(machine.name()) instanceof FakeDisk.Copy old) {
      machine.restore(old);
    } else {
      tell.accept(machine.name() + " is emptied");
      machine.wipe();
    }
    world.after(dice.upToOneOf(10, 2_000), machine::start);
  }
}

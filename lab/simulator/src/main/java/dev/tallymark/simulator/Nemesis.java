package dev.tallymark.simulator;

import static java.util.Objects.requireNonNull;

import dev.tallymark.fakes.FakeDisk;
import dev.tallymark.fakes.FakeNetwork;
import dev.tallymark.fakes.Fault;
import dev.tallymark.fakes.Machine;
import dev.tallymark.fakes.Weather;
import dev.tallymark.fakes.World;
import dev.tallymark.node.Envelope;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.PlacedShard;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Strikes the cluster at random until it is told to heal it. Faults overlap. */
final class Nemesis {
  private static final List<Weather> WEATHERS =
      List.of(
          Weather.CALM,
          Weather.STORM,
          new Weather(0, 5, 0.5, 0.5, 0, 0),
          new Weather(1, 20, 0.1, 0.1, 0.25, 0.05),
          new Weather(50, 600, 0, 0, 0, 0));

  private static final int BACKUPS_KEPT = 3;

  private final Cluster cluster;
  private final World world;
  private final FakeNetwork network;
  private final Dice dice;
  private final List<Strike> strikes;
  private final Losses losses;
  private final Consumer<String> log;
  private final int gapMillis;
  private final Map<String, List<FakeDisk.Copy>> backups = new HashMap<>();
  private boolean ambushingCopy;
  private boolean healed;

  Nemesis(Cluster cluster, Dice dice, Shape shape, Losses losses, Consumer<String> log) {
    this.cluster = cluster;
    this.dice = dice;
    this.losses = losses;
    this.log = log;
    world = cluster.world();
    network = world.network();
    strikes = shape.strikes();
    gapMillis = dice.among(List.of(300, 1_000, 3_000));
    if (strikes.contains(Strike.WEATHER)) {
      network.setWeather(dice.among(WEATHERS));
    }
    if (!strikes.isEmpty()) {
      strikeLater();
    }
    network.tap(this::breakCopy);
  }

  /** Chance alone too seldom keeps the news of a depot from a twin. */
  void ambushNewDepot() {
    if (!healed && !strikes.isEmpty() && dice.percent(50)) {
      strike(Strike.STALE_CATALOG, any());
    }
  }

  void heal() {
    healed = true;
    network.heal();
    for (Machine<? extends Node> machine : cluster.machines()) {
      machine.disk().setFull(false);
      machine.disk().setSyncMillis(1, 3);
      machine.setClockRight();
      machine.resume();
      if (machine.disk().isCorrupt()) {
        // So that it is found now, and not when all should be well.
        machine.crash();
      }
      machine.start();
    }
  }

  private void strikeLater() {
    world.after(
        dice.between(0, 2 * gapMillis),
        () -> {
          if (!healed) {
            Machine<? extends Node> machine = any();
            strike(dice.among(strikes), machine);
            cluster.depotOf(machine.name()).ifPresent(DepotRecord::checkDurable);
            strikeLater();
          }
        });
  }

  private void strike(Strike strike, Machine<? extends Node> machine) {
    log.accept(strike + " at " + machine.name());
    FakeDisk disk = machine.disk();
    switch (strike) {
      case CRASH, RELAPSE -> outage(machine, machine::crash, span());
      case POWER_CUT -> outage(machine, machine::powerCut, span());
      case BLACKOUT ->
          (dice.percent(25) ? cluster.machines() : peersOf(machine))
              .forEach(each -> outage(each, each::powerCut, span()));
      case LONG_OUTAGE -> {
        Machine<Node.AtTally> tally = dice.among(cluster.tallies());
        outage(tally, tally::powerCut, dice.between(20_000, 50_000));
      }
      case PAUSE -> during(machine::pause, machine::resume);
      case EMPTY_DISK -> losses.atOne(machine, () -> outage(machine, machine::wipe, span()));
      case OLD_DISK -> {
        backUp(machine);
        FakeDisk.Copy old = dice.among(requireNonNull(backups.get(machine.name())));
        later(
            () -> losses.atOne(machine, () -> outage(machine, () -> machine.restore(old), span())));
      }
      case EMPTY_SHARD_DISKS -> {
        List<String> twins = dice.among(cluster.newestFleet().everyShard()).twins();
        cluster.tallies().stream()
            .filter(each -> twins.contains(each.name()))
            .forEach(each -> losses.atOne(each, () -> outage(each, each::wipe, span())));
      }
      case EMPTY_TALLY_DISKS ->
          losses.atAllTallies(
              () -> {
                cluster.tallies().forEach(each -> outage(each, each::wipe, span()));
                // Those are of a Raft log that is over.
                cluster.tallies().forEach(each -> backups.remove(each.name()));
              });
      case CORRUPT_BLOCK -> losses.atOne(machine, disk::corruptBlock);
      case FULL_DISK -> during(() -> disk.setFull(true), () -> disk.setFull(false));
      case SLOW_DISK ->
          during(
              () -> disk.setSyncMillis(1, 1 + dice.upToOneOf(30, 500, 3_000)),
              () -> disk.setSyncMillis(1, 3));
      case CLOCK_JUMP ->
          during(
              () ->
                  machine.jumpClock(
                      dice.among(List.of(-1L, 1L)) * dice.upToOneOf(5_000, 86_400_000)),
              machine::setClockRight);
      case WEATHER -> network.setWeather(dice.among(WEATHERS));
      case ISOLATION ->
          later(network.isolate(names(dice.percent(50) ? List.of(machine) : peersOf(machine))));
      case PARTITION ->
          later(
              dice.percent(50)
                  ? network.isolate(some())
                  : network.cut(List.of(machine.name()), some()));
      case ONE_WAY_CUT ->
          later(
              dice.percent(50)
                  ? network.cutOneWay(List.of(machine.name()), some())
                  : network.cutOneWay(some(), List.of(machine.name())));
      case STALE_CATALOG -> {
        String deaf = dice.among(cluster.tallies()).name();
        world.after(
            dice.between(2_000, 30_000),
            network.lose(
                message ->
                    message.to().equals(deaf)
                        && (message.topic() == Topic.RAFT || message.topic() == Topic.CATALOG)));
      }
      case MOVE_TWIN -> dice.among(cluster.tallies()).call(node -> moveTwin(node.catalog()));
      case MOVE_SHARD -> dice.among(cluster.tallies()).call(node -> moveShard(node.catalog()));
      case BROKEN_COPY -> ambushingCopy = true;
      case CATALOG_DOWN -> {
        boolean newsToo = dice.percent(50);
        later(
            network.lose(
                message ->
                    message.topic() == Topic.RAFT
                        || (newsToo && message.topic() == Topic.CATALOG)));
      }
    }
  }

  private void moveTwin(Catalog catalog) {
    Fleet fleet = catalog.current();
    PlacedShard shard = anyShardOf(fleet);
    catalog.propose(
        new Change.ReplaceTwin(
            shard.generation(),
            shard.number(),
            dice.among(shard.twins()),
            dice.among(fleet.tallies())),
        _ -> {});
  }

  private void moveShard(Catalog catalog) {
    Fleet fleet = catalog.current();
    List<String> twins = List.of(dice.among(fleet.tallies()), dice.among(fleet.tallies()));
    PlacedShard shard = anyShardOf(fleet);
    catalog.propose(new Change.PlaceShard(shard.generation(), shard.number(), twins), _ -> {});
  }

  private PlacedShard anyShardOf(Fleet fleet) {
    return fleet.everyShard().get(dice.between(0, fleet.everyShard().size() - 1));
  }

  private void breakCopy(Envelope message) {
    if (ambushingCopy && Moves.isPiece(message) && dice.percent(60)) {
      ambushingCopy = false;
      String end = dice.percent(50) ? message.from() : message.to();
      Strike strike =
          dice.among(List.of(Strike.CRASH, Strike.POWER_CUT, Strike.PAUSE, Strike.ISOLATION));
      world.after(
          dice.between(0, 4),
          () ->
              cluster.tallies().stream()
                  .filter(machine -> !healed && machine.name().equals(end))
                  .forEach(machine -> strike(strike, machine)));
    }
  }

  private void outage(Machine<? extends Node> machine, Runnable fault, int millis) {
    if (machine.isUp() && machine.starts() > 1 && !Cluster.serves(machine)) {
      world.count(Fault.DURING_RECOVERY);
    }
    // A copy made as a node goes down is the likeliest to have a tail that was never committed.
    backUp(machine);
    log.accept("  " + machine.name() + " is down for " + millis + " ms");
    fault.run();
    world.after(
        millis,
        () -> {
          machine.start();
          if (strikes.contains(Strike.RELAPSE) && dice.percent(40)) {
            world.after(
                dice.upToOneOf(5, 50, 500),
                () -> {
                  if (!healed) {
                    outage(
                        machine,
                        dice.percent(50) ? machine::crash : machine::powerCut,
                        dice.upToOneOf(10, 500));
                  }
                });
          }
        });
  }

  private void backUp(Machine<? extends Node> machine) {
    if (strikes.contains(Strike.OLD_DISK)) {
      List<FakeDisk.Copy> copies = backups.computeIfAbsent(machine.name(), _ -> new ArrayList<>());
      if (copies.size() == BACKUPS_KEPT) {
        copies.remove(dice.between(0, BACKUPS_KEPT - 1));
      }
      copies.add(machine.disk().copy());
    }
  }

  private void during(Runnable fault, Runnable mend) {
    fault.run();
    later(mend);
  }

  private void later(Runnable task) {
    world.after(
        span(),
        () -> {
          if (!healed) {
            task.run();
          }
        });
  }

  /** From so short that nobody notices, to long enough for a spare to take over. */
  private int span() {
    return dice.upToOneOf(10, 300, 2_000, 8_000);
  }

  /** Tally nodes get their share of strikes, however many depots there are. */
  private Machine<? extends Node> any() {
    return dice.percent(40) ? dice.among(cluster.tallies()) : dice.among(cluster.machines());
  }

  private List<? extends Machine<? extends Node>> peersOf(Machine<? extends Node> machine) {
    Optional<DepotRecord> depot = cluster.depotOf(machine.name());
    return depot.isPresent() ? depot.get().machines() : cluster.tallies();
  }

  private Set<String> some() {
    return names(cluster.machines().stream().filter(_ -> dice.percent(50)).toList());
  }

  private static Set<String> names(List<? extends Machine<? extends Node>> machines) {
    return machines.stream().map(Machine::name).collect(Collectors.toSet());
  }
}

package dev.tallymark.simulator;

import dev.tallymark.fakes.FakeDisk;
import dev.tallymark.fakes.Machine;
import dev.tallymark.fakes.SmallFleet;
import dev.tallymark.fakes.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * What the seeds from {@link #FIRST_SEED} on add to the faults: a depot that stays silent or closes
 * ahead, a site that loses all its disks, and tally nodes that all go back to old disks.
 */
final class Drills {
  static final long FIRST_SEED = 10_000_000;

  /**
   * From here on they also have a {@link Rollback}, {@link OldMachines} or a {@link SilentTally}.
   */
  static final long FIRST_LATER_SEED = 20_000_000;

  private static final long LOOK_MILLIS = 200;
  private static final int LOOKS_FOR_A_COPY = 25;

  /** Long enough after the healing for every depot to be reached at once. */
  private static final long CALM_MILLIS = 1_000;

  private final boolean on;
  private final boolean later;
  private final Dice dice;
  private final Cluster cluster;
  private final World world;
  private final Shape shape;
  private final Consumer<String> tell;
  private final Map<String, FakeDisk.Copy> oldTallyDisks = new TreeMap<>();
  private Optional<Silence> silence = Optional.empty();
  private Optional<SiteLoss> siteLoss = Optional.empty();
  private Optional<Rollback> rollback = Optional.empty();
  private Optional<OldMachines> oldMachines = Optional.empty();
  private Runnable whenHealed = () -> {};
  private boolean puttingBack;
  private boolean wasPutBack;

  Drills(long seed, Cluster cluster, Shape shape, Consumer<String> tell) {
    on = seed >= FIRST_SEED;
    later = seed >= FIRST_LATER_SEED;
    dice = new Dice(new SplittableRandom(seed ^ 0xD8111));
    this.cluster = cluster;
    this.shape = shape;
    this.tell = tell;
    world = cluster.world();
  }

  /** Half of the seeds with drills are blinded, four by four. */
  static boolean isBlinded(long seed) {
    return seed >= FIRST_SEED ? seed / 4 % 2 == 1 : seed >= Workload.FIRST_BLINDED_SEED;
  }

  void start(
      Workload workload, Function<String, Scanner> scanners, Losses losses, Ledgers ledgers) {
    if (!on) {
      return;
    }
    var spared = new ArrayList<>(cluster.depots().keySet());
    // The first depot stays, since a newcomer needs a sponsor that is still open.
    if (spared.size() > 1 && dice.percent(later ? 20 : 50)) {
      String doomed = SmallFleet.depot(dice.between(1, spared.size() - 1));
      spared.remove(doomed);
      loseSite(new SiteLoss(cluster, dice.split(), scanners.apply(doomed), losses, ledgers, tell));
    }
    // Voters on empty disks need half of the founding sites.
    if (2 * (spared.size() - 1) >= shape.depots() && dice.percent(90)) {
      silence(scanners.apply(dice.among(spared)), workload);
    }
    if (!cluster.expiresFacts() && dice.percent(30)) {
      world.after(
          dice.between(0, shape.millis()),
          () ->
              cluster.tallies().stream()
                  .filter(machine -> !machine.disk().isCorrupt())
                  .forEach(machine -> oldTallyDisks.put(machine.name(), machine.disk().copy())));
      puttingBack = true;
      whenHealed = () -> world.after(CALM_MILLIS, () -> putBack(losses, LOOKS_FOR_A_COPY));
    }
    if (later && dice.percent(80)) {
      rollback = Optional.of(new Rollback(cluster, dice.split(), shape, tell));
    }
    if (later && dice.percent(40)) {
      Scanner scanner = scanners.apply(dice.among(spared));
      oldMachines = Optional.of(new OldMachines(cluster, dice.split(), shape, scanner, tell));
    }
  }

  Optional<Rollback> rollback() {
    return rollback;
  }

  Optional<OldMachines> oldMachines() {
    return oldMachines;
  }

  /** To be asked once, when all else has healed. */
  Optional<SilentTally> silentTally() {
    return later
            && cluster.newestFleet().everyShard().stream()
                .allMatch(shard -> shard.twins().size() > 1)
            && dice.percent(70)
        ? Optional.of(new SilentTally(cluster, dice.split(), tell))
        : Optional.empty();
  }

  /** The other faults have ended. */
  void healed() {
    silence.ifPresent(Silence::cut);
    whenHealed.run();
  }

  Optional<Silence> silence() {
    return silence;
  }

  Stream<String> underWay() {
    return Stream.of(
            Stream.of("a close ahead").filter(_ -> !silence.map(Silence::hasBegun).orElse(true)),
            Stream.of("a lost site").filter(_ -> !siteLoss.map(SiteLoss::isOver).orElse(true)),
            Stream.of("old tally disks").filter(_ -> puttingBack))
        .flatMap(names -> names);
  }

  void report(Map<String, Long> seen) {
    silence.ifPresent(one -> one.report(seen));
    siteLoss.ifPresent(one -> one.report(seen));
    if (wasPutBack) {
      seen.put("all tally disks put back", 1L);
    }
  }

  private void loseSite(SiteLoss loss) {
    siteLoss = Optional.of(loss);
    int at = dice.between(0, shape.millis());
    if (dice.percent(50)) {
      world.after(at, loss::destroy);
    } else {
      world.after(
          at,
          () -> loss.backUpAndLose(dice.upToOneOf(300, shape.millis() / 4, shape.millis() / 2)));
    }
  }

  private void silence(Scanner scanner, Workload workload) {
    Silence.Kind kind =
        dice.percent(30) ? Silence.Kind.HOLIDAY : dice.among(List.of(Silence.Kind.values()));
    var one = new Silence(cluster, dice.split(), scanner, kind, tell);
    silence = Optional.of(one);
    int at = dice.between(0, shape.millis() - 1);
    int moment = (int) ((long) at * Workload.LAST / shape.millis());
    long through = workload.eventTime(dice.between(moment, Workload.LAST + 1));
    world.after(at, () -> one.begin(through));
  }

  /** Only while the depots that can be reached have the catalog, so that no change is lost. */
  private void putBack(Losses losses, int looks) {
    List<DepotRecord> reached =
        cluster.depots().values().stream()
            .filter(depot -> !depot.isLost())
            .filter(depot -> silence.filter(one -> one.depot().equals(depot)).isEmpty())
            .toList();
    wasPutBack =
        reached.stream().flatMap(depot -> depot.machines().stream()).allMatch(Machine::isUp)
            && losses.atAllTallies(reached, () -> cluster.tallies().forEach(this::putBack));
    puttingBack = !wasPutBack && looks > 0;
    if (puttingBack) {
      world.after(LOOK_MILLIS, () -> putBack(losses, looks - 1));
    }
  }

  private void putBack(Machine<Node.AtTally> machine) {
    if (oldTallyDisks.get(machine.name()) instanceof FakeDisk.Copy old) {
      tell.accept(machine.name() + " is put back");
      machine.restore(old);
    } else {
      tell.accept(machine.name() + " is emptied");
      machine.wipe();
    }
    world.after(dice.upToOneOf(10, 2_000), machine::start);
  }
}

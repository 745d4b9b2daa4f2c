package dev.tallymark.simulator;

import dev.tallymark.fakes.FakeFiles;
import dev.tallymark.fakes.Machine;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Damages and loses the twins' files in the runs that corrupt blocks, and takes away their room in
 * those that fill disks.
 */
final class FileFaults {
  private static final String DAMAGED = "files damaged";
  private static final String LOST = "files lost";
  private static final String FULL = "times that files had no room";

  private final Cluster cluster;
  private final Dice dice;
  private final List<Strike> strikes;
  private final Losses losses;
  private final Consumer<String> log;
  private final Map<String, Long> counts = new TreeMap<>(Map.of(DAMAGED, 0L, LOST, 0L, FULL, 0L));
  private boolean healed;

  FileFaults(long seed, Cluster cluster, Shape shape, Losses losses, Consumer<String> log) {
    this.cluster = cluster;
    this.losses = losses;
    this.log = log;
    dice = new Dice(new SplittableRandom(Long.reverse(seed) + 41));
    strikes = shape.strikes();
    strikeLater();
  }

  void heal() {
    healed = true;
    cluster.tallies().forEach(machine -> machine.disk().files().denyRoom(false));
  }

  /** No crash, power cut or copy leaves a checkpoint without a file that it names (I4). */
  void checkNoOtherFileWasMissed() {
    for (Machine<?> machine : cluster.tallies()) {
      List<FakeFiles.Name> missed = machine.disk().files().missedUnharmed();
      Violation.check(
          missed.isEmpty(), "a file is there for as long as it is needed", machine.name(), missed);
    }
  }

  Map<String, Long> counts() {
    return counts;
  }

  private void strikeLater() {
    cluster
        .world()
        .after(
            dice.between(0, 6_000),
            () -> {
              if (!healed) {
                strike(dice.among(cluster.tallies()));
                strikeLater();
              }
            });
  }

  private void strike(Machine<Node.AtTally> machine) {
    FakeFiles files = machine.disk().files();
    List<FakeFiles.Name> whole = files.names().stream().filter(files::isWhole).toList();
    if (strikes.contains(Strike.FULL_DISK) && dice.percent(30)) {
      tell(FULL, machine);
      files.denyRoom(true);
      cluster.world().after(dice.upToOneOf(500, 5_000, 20_000), () -> files.denyRoom(false));
    } else if (strikes.contains(Strike.CORRUPT_BLOCK) && !whole.isEmpty()) {
      losses.atOne(machine, () -> harm(machine, dice.among(whole)));
    }
  }

  private void harm(Machine<?> machine, FakeFiles.Name name) {
    if (dice.percent(30)) {
      tell(LOST, machine);
      machine.disk().files().lose(name);
      return;
    }
    tell(DAMAGED, machine);
    int bytes = (int) name.file().bytes();
    int stride = dice.percent(50) ? bytes : Math.min(bytes, dice.between(1, 64));
    for (int offset = dice.between(0, stride - 1); offset < bytes; offset += stride) {
      machine.disk().files().damage(name, offset);
    }
  }

  private void tell(String what, Machine<?> machine) {
    counts.merge(what, 1L, Long::sum);
    log.accept("one more of the " + what + ", at " + machine.name());
  }
}

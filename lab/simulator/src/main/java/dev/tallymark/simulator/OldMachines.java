package dev.tallymark.simulator;

import dev.tallymark.fakes.FakeDisk;
import dev.tallymark.fakes.Machine;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * All machines of a site go back to one earlier moment, with no {@code restore}. Its line is up, so
 * it must take nothing, and serve again when its newer disks are brought back. Only if the catalog
 * has every entry that it lacks may it go on, and then with just the log that it had.
 */
final class OldMachines {
  private final Cluster cluster;
  private final Scanner scanner;
  private final DepotRecord depot;
  private final Consumer<String> tell;
  private Map<String, FakeDisk.Copy> older = Map.of();
  private Map<String, FakeDisk.Copy> newer = Map.of();

  OldMachines(Cluster cluster, Dice dice, Shape shape, Scanner scanner, Consumer<String> tell) {
    this.cluster = cluster;
    this.scanner = scanner;
    depot = scanner.depot();
    this.tell = tell;
    cluster.world().after(dice.between(0, shape.millis()), () -> older = copies());
  }

  /** Says whether it was done, which is only if the old disks lack something. */
  boolean putBack() {
    if (cluster.newestFleet().programs().isEmpty()
        || older.values().stream().anyMatch(copy -> depot.isAllOn(FakeDisk.viewOf(copy)))) {
      return false;
    }
    tell.accept("the machines of " + depot.name() + " go back");
    newer = copies();
    startFrom(older);
    // The record objects if the site commits this, or anything else, on top of its old log.
    scanner.probe(() -> {});
    return true;
  }

  /** The machines that lead the site without all that it has committed, or are down. */
  Stream<String> unnoticed() {
    return depot.machines().stream()
        .filter(
            machine ->
                !machine.isUp()
                    || (leads(machine) && !depot.isAllOn(FakeDisk.viewOf(machine.disk().copy()))))
        .map(machine -> machine.name() + " " + (machine.isUp() ? machine.node().health() : ""));
  }

  /** Says whether it had to. */
  boolean bringNewerDisks() {
    Violation.check(unnoticed().findAny().isEmpty(), "an old copy stays stopped", depot.name());
    if (depot.machines().stream().anyMatch(OldMachines::leads)) {
      tell.accept(depot.name() + " has caught up from the catalog");
      return false;
    }
    tell.accept(depot.name() + " gets its newer disks");
    startFrom(newer);
    return true;
  }

  private static boolean leads(Machine<Node.AtDepot> machine) {
    return machine.node().depot().log().leads();
  }

  private Map<String, FakeDisk.Copy> copies() {
    var copies = new TreeMap<String, FakeDisk.Copy>();
    depot.machines().forEach(machine -> copies.put(machine.name(), machine.disk().copy()));
    return copies;
  }

  private void startFrom(Map<String, FakeDisk.Copy> disks) {

    for (Machine<Node.AtDepot> machine : depot.machines()) {
      if (disks.get(machine.name()) instanceof FakeDisk.Copy disk) {
        machine.restore(disk);
      } else {
        machine.wipe();
      }
    }
    depot.machines().forEach(Machine::start);
  }
}

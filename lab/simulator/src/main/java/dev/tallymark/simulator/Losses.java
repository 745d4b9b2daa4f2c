package dev.tallymark.simulator;

import static java.util.Objects.requireNonNull;

import dev.tallymark.catalog.Catalogs;
import dev.tallymark.fakes.Machine;
import dev.tallymark.node.fleet.Fleet;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;

/**
 * Says when a disk may lose data, so that the last copy of something acknowledged never goes. A
 * site loses one disk at a time. So do the catalog's voters, unless all depot nodes have a current
 * copy. So do all tally nodes, if facts expire.
 */
final class Losses {
  private static final long LOOK_MILLIS = 200;

  private final Cluster cluster;
  private final Function<DepotRecord, Scanner> scanners;
  private final List<String> voters;

  /** The voters that have lost data, and have not caught up. */
  private final Set<String> behind = new TreeSet<>();

  /** The version that only the depots' copies have, until the voters have gone on from it. */
  private OptionalLong salvaging = OptionalLong.empty();

  private int totalLosses;

  Losses(Cluster cluster, Function<DepotRecord, Scanner> scanners) {
    this.cluster = cluster;
    this.scanners = scanners;
    voters = Catalogs.voters(cluster.genesis().fleet());
    cluster
        .world()
        .network()
        .tap(
            message -> {
              if (behind.contains(message.from())
                  && Catalogs.showsVoter(message)
                  && !requireNonNull(cluster.world().machine(message.from())).disk().isCorrupt()) {
                behind.remove(message.from());
              }
            });
  }

  /** Does the harm to that machine's disk, if it may be done. */
  void atOne(Machine<? extends Node> machine, Runnable harm) {
    Optional<DepotRecord> depot = cluster.depotOf(machine.name());
    if (depot.isPresent()) {
      if (!depot.get().isMending() && !depot.get().wasRestored() && !isSalvaging()) {
        depot.get().setMending(true);
        harm.run();
        awaitMending(depot.get(), machine);
      }
    } else if (isRestoringSite()) {
      return; // that disk may be the only one to know that the backup is old
    } else if (cluster.expiresFacts() && cluster.copies().areShort()) {
      return; // the other twin may have the only copy
    } else if (!voters.contains(machine.name())) {
      cluster.copies().lose(machine.name());
      harm.run();
    } else if (voters.size() > 1
        && !isSalvaging()
        && behind.stream().allMatch(machine.name()::equals)) {
      cluster.copies().lose(machine.name());
      harm.run();
      behind.add(machine.name());
    }
  }

  /** Does the harm to every tally node's disk, if it may be done. */
  void atAllTallies(Runnable harm) {
    atAllTallies(cluster.depots().values(), harm);
  }

  /** The same, if the catalog can be had from these sites. Says whether it was done. */
  boolean atAllTallies(Collection<DepotRecord> sites, Runnable harm) {
    long version = cluster.newestFleet().version();
    boolean copied =
        cluster.machines().stream().noneMatch(machine -> machine.disk().isCorrupt())
            && sites.stream()
                .flatMap(depot -> depot.machines().stream())
                .allMatch(
                    machine ->
                        Catalogs.savedOn(machine.disk().durableView(), cluster.genesis()).version()
                            == version);
    if (!copied || cluster.expiresFacts() || isRestoringSite()) {
      return false;
    }
    salvaging = OptionalLong.of(version);
    atAllTalliesWhateverIsLost(harm);
    return true;
  }

  /** The same, though the newest changes may be lost. */
  void atAllTalliesWhateverIsLost(Runnable harm) {
    totalLosses++;
    cluster.tallies().forEach(machine -> cluster.copies().lose(machine.name()));
    harm.run();
    behind.addAll(voters.size() > 1 ? voters : List.of());
  }

  /** Whether all disks of a site may be replaced by a backup. */
  boolean allowsRestore(boolean backupIsWhole) {
    return !isSalvaging()
        && (backupIsWhole || !(cluster.expiresFacts() || cluster.copies().wasAnyLost()));
  }

  private boolean isRestoringSite() {
    return cluster.depots().values().stream()
        .anyMatch(depot -> depot.isRestoring() && !depot.isLost());
  }

  /** Its versions leap whenever the catalog falls back on a copy. */
  void checkNothingElseWasLost() {
    Violation.check(
        salvages(cluster.newestFleet()) <= totalLosses,
        "the catalog loses its log only with all its disks");
  }

  static long salvages(Fleet fleet) {
    return fleet.version() / Catalogs.VERSION_LEAP;
  }

  /** A voter whose old disk had that very version goes on from it with no leap. */
  private boolean isSalvaging() {
    return salvaging.isPresent()
        && cluster.newestFleet().version() == salvaging.getAsLong()
        && !cluster.tallies().stream()
            .allMatch(
                machine ->
                    machine.isUp()
                        && Catalogs.savedOn(machine.disk().durableView(), cluster.genesis())
                                .version()
                            == salvaging.getAsLong()
                        && machine.node().tally().isWhole());
  }

  private void awaitMending(DepotRecord depot, Machine<? extends Node> machine) {
    if (machine.disk().isCorrupt()) {
      cluster.world().after(LOOK_MILLIS, () -> awaitMending(depot, machine));
    } else {
      scanners.apply(depot).probe(() -> depot.setMending(false));
    }
  }
}

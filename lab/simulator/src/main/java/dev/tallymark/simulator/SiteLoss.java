package dev.tallymark.simulator;

import static java.util.Objects.requireNonNull;

import dev.tallymark.depot.pair.SiteBackup;
import dev.tallymark.fakes.FakeDisk;
import dev.tallymark.fakes.Machine;
import dev.tallymark.fakes.World;
import dev.tallymark.node.Batch;
import dev.tallymark.node.Health;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Site;
import dev.tallymark.node.fleet.WriteOff;
import dev.tallymark.tally.view.View;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * A site loses all its disks, and the operator follows the runbook. With a backup the site is
 * restored. Without one, or if the fleet finds it too old, the site is written off.
 */
final class SiteLoss {
  private static final long LOOK_MILLIS = 200;

  /** As long as the HTTP interface demands that no twin has heard the site. */
  private static final long SILENCE_MILLIS = 3_500;

  private final Cluster cluster;
  private final World world;
  private final Dice dice;
  private final Scanner scanner;
  private final DepotRecord depot;
  private final Operator operator;
  private final Losses losses;
  private final Ledgers ledgers;
  private final Consumer<String> tell;
  private final Map<String, Long> counts = new TreeMap<>();
  private boolean serves;

  SiteLoss(
      Cluster cluster,
      Dice dice,
      Scanner scanner,
      Losses losses,
      Ledgers ledgers,
      Consumer<String> tell) {
    this.cluster = cluster;
    this.dice = dice;
    this.scanner = scanner;
    this.losses = losses;
    this.ledgers = ledgers;
    this.tell = tell;
    world = cluster.world();
    depot = scanner.depot();
    operator = new Operator(cluster, dice.split());
    cluster.watch(
        (_, _) ->
            Violation.check(
                !serves || site().status().lacks().isEmpty(),
                "a site goes on only from a backup with all that the fleet has seen",
                depot.name()));
  }

  /** Whether the site serves again, or its write-off holds. */
  boolean isOver() {
    return serves || site().status().writeOff().filter(WriteOff::holds).isPresent();
  }

  void report(Map<String, Long> seen) {
    seen.putAll(counts);
  }

  void destroy() {
    tell.accept(depot.name() + " is destroyed");
    cluster.destroy(depot);
    ledgers.forget(depot);
    operator.<Boolean>call(
        SILENCE_MILLIS + dice.upToOneOf(0, 1_000, 15_000),
        this::writeOff,
        done -> done,
        _ -> {
          tell.accept(depot.name() + " is written off");
          counts.put("sites written off", 1L);
        });
  }

  /** Takes a backup as soon as one can be had, and needs it so much later. */
  void backUpAndLose(long millis) {
    Machine<Node.AtDepot> machine = dice.among(depot.machines());
    FakeDisk.Copy backup = machine.disk().copy();
    if (machine.disk().isCorrupt()
        || SiteBackup.objection(backup.items()::get, machine.name()).isPresent()) {
      world.after(LOOK_MILLIS, () -> backUpAndLose(millis));
    } else {
      tell.accept(machine.name() + " is backed up");
      world.after(millis, () -> loseAllBut(backup));
    }
  }

  private boolean isWhole(FakeDisk.Copy backup) {
    return depot.isAllOn(FakeDisk.viewOf(backup));
  }

  private void loseAllBut(FakeDisk.Copy backup) {
    boolean whole = isWhole(backup);
    if (!losses.allowsRestore(whole)) {
      world.after(LOOK_MILLIS, () -> backUpAndLose(0));
      return;
    }
    tell.accept(depot.name() + " is left with " + (whole ? "a whole backup" : "an old backup"));
    depot.restoreFromBackup(FakeDisk.viewOf(backup));
    ledgers.forget(depot);
    depot.machines().forEach(Machine::wipe);
    depot.machines().forEach(Machine::unplug);
    world.after(dice.upToOneOf(10, 2_000, 8_000), () -> restore(backup, whole));
  }

  private void restore(FakeDisk.Copy backup, boolean whole) {
    String member = dice.among(List.of(site().owner(), site().replica()));
    tell.accept(member + " is restored");
    var items = new TreeMap<>(backup.items());
    for (Batch.Edit edit : SiteBackup.restoring(items::get).edits()) {
      items.put(((Batch.Put) edit).key(), ((Batch.Put) edit).value());
    }
    requireNonNull(world.machine(member)).restore(new FakeDisk.Copy(items));
    depot.setMending(true);
    depot.machines().forEach(Machine::plugIn);
    awaitVerdict(whole);
  }

  private void awaitVerdict(boolean whole) {
    if (!depot.isRestoring()) {
      tell.accept(depot.name() + " goes on from its backup");
      counts.put(whole ? "whole backups restored" : "old backups that nobody could tell", 1L);
      serves = true;
      scanner.probe(() -> depot.setMending(false));
    } else if (site().status().lacks().isPresent() || saysThatItLacksEntries()) {
      Violation.check(!whole, "a whole backup is not taken for an old one", depot.name());
      counts.put("old backups found out", 1L);
      // It must take nothing meanwhile.
      world.after(
          dice.upToOneOf(0, 5_000),
          () -> {
            Violation.check(depot.isRestoring(), "an old copy stays stopped", depot.name());
            destroy();
          });
    } else {
      world.after(LOOK_MILLIS, () -> awaitVerdict(whole));
    }
  }

  /** A late message from the site's own past can show that before the fleet is asked. */
  private boolean saysThatItLacksEntries() {
    return depot.machines().stream()
        .filter(Machine::isUp)
        .anyMatch(
            machine ->
                machine.node().depot().health() instanceof Health.NotServing(String reason)
                    && reason.startsWith("neither member has all of the depot's log"));
  }

  /** With the precautions of the HTTP interface. */
  private void writeOff(Node.AtTally node, Consumer<Boolean> done) {
    Consumer<Catalog.Outcome> judge =
        outcome -> {
          Violation.check(outcome != Catalog.Outcome.REFUSED, "a good change is not refused");
          done.accept(outcome != Catalog.Outcome.UNKNOWN);
        };
    Runnable propose =
        () ->
            node.tally()
                .replacements()
                .findUnknownPast(
                    new Change.WriteOffSite(depot.name(), "fire", "admin"),
                    change -> node.catalog().propose(change, judge));
    Runnable callTheRoll =
        () ->
            node.tally()
                .replacements()
                .findSilentNodes(silent -> goOnIf(silent.isEmpty(), propose, done));
    Runnable look = () -> node.tally().look(view -> goOnIf(hasEveryTwin(view), callTheRoll, done));
    node.catalog().refresh(fresh -> goOnIf(fresh, look, done));
  }

  private static void goOnIf(boolean mayGoOn, Runnable next, Consumer<Boolean> done) {
    if (mayGoOn) {
      next.run();
    } else {
      done.accept(false);
    }
  }

  private static boolean hasEveryTwin(View view) {
    return IntStream.range(0, view.shards().size())
        .allMatch(
            shard ->
                view.fleet().everyShard().get(shard).keepers().stream()
                    .allMatch(view.shards().get(shard)::containsKey));
  }

  private Site site() {
    return requireNonNull(cluster.newestFleet().sites().get(depot.name()));
  }
}

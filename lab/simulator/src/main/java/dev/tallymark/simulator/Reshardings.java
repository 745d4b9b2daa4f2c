package dev.tallymark.simulator;

import dev.tallymark.fakes.Machine;
import dev.tallymark.node.Space;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Generation;
import dev.tallymark.node.fleet.Lane;
import dev.tallymark.node.link.LaneShard;
import dev.tallymark.tally.RunToMove;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Changes the number of shards a few times, and cancels some of those changes. */
final class Reshardings {
  static final long FIRST_SEED = 7_000_000;

  private static final int MOST_SHARDS = 4;

  private final boolean on;
  private final Dice dice;
  private final Cluster cluster;
  private final Shape shape;
  private final Operator operator;
  private final Consumer<String> tell;
  private long turned;
  private long gathering;
  private long suspended;

  Reshardings(long seed, Cluster cluster, Shape shape, Operator operator, Consumer<String> tell) {
    on = areDrawn(seed);
    dice = new Dice(new SplittableRandom(seed ^ 0x5A4D5));
    this.cluster = cluster;
    this.shape = shape;
    this.operator = operator;
    this.tell = tell;
  }

  /** In one million of each ten, so that they meet all that the other ranges draw. */
  static boolean areDrawn(long seed) {
    return seed / 1_000_000 % 10 == FIRST_SEED / 1_000_000;
  }

  void start() {
    if (on) {
      cluster.watch(this::note);
      reshard(dice.between(1, 3));
    }
  }

  private void reshard(int times) {
    if (times == 0) {
      return;
    }
    Fleet fleet = cluster.newestFleet();
    int count = 1 + (fleet.shards().size() + dice.between(0, MOST_SHARDS - 2)) % MOST_SHARDS;
    List<List<String>> shards =
        IntStream.range(0, count).mapToObj(_ -> twoOf(fleet.tallies())).toList();
    operator.after(
        dice.upToOneOf(shape.millis() / 10, shape.millis() / 2),
        new Change.Reshard(shards),
        begun -> perhapsTurn(begun, () -> reshard(times - 1)),
        _ -> reshard(times - 1));
  }

  private List<String> twoOf(List<String> nodes) {
    var left = new ArrayList<>(nodes);
    String first = left.remove(dice.between(0, left.size() - 1));
    return left.isEmpty() ? List.of(first) : List.of(first, dice.among(left));
  }

  private void perhapsTurn(Fleet fleet, Runnable then) {
    if (fleet.generations().leaving().orElse(null) instanceof Generation leaving
        && dice.percent(30)) {
      operator.after(
          dice.upToOneOf(300, 3_000, shape.millis() / 4),
          new Change.TurnResharding(leaving),
          turnedBack -> perhapsTurn(turnedBack, then),
          _ -> then.run());
    } else {
      then.run();
    }
  }

  private void note(Fleet before, Fleet after) {
    if (!before.generations().equals(after.generations())) {
      tell.accept("the shards are %s, of %s".formatted(after.shards(), after.generations()));
      turned += before.generations().leaving().equals(Optional.of(after.generation())) ? 1 : 0;
    }
    for (Deployment program : after.programsNotIn(before)) {
      if (before.programs().get(program.name()) instanceof Deployment was
          && was.origin() == program.origin()) {
        if (was.successor().isEmpty()
            && program.successor().orElse(null) instanceof Deployment next) {
          tell.accept(
              "%s gets the successor %d, from %d"
                  .formatted(next.name(), next.id(), next.startPoint().start()));
          gathering += isAheadOfAllNodes(next) ? 1 : 0;
        } else if (!was.generation().equals(program.generation())) {
          tell.accept(
              "%s is on the new shards, with id %d".formatted(program.name(), program.id()));
          suspended += program.options().suspension().isPresent() ? 1 : 0;
        }
      }
    }
  }

  private boolean isAheadOfAllNodes(Deployment successor) {
    return successor.resumedFrom()
        > cluster.depots().values().stream()
            .mapToLong(depot -> depot.closed(0))
            .min()
            .orElseThrow();
  }

  /**
   * The runs that should have moved by now, and else the generation that should have ended.
   *
   * @param hasTimeEnded whether every depot has closed for ever, so that nothing is left to gather
   */
  Stream<String> leftOver(boolean hasTimeEnded) {
    Fleet fleet = cluster.newestFleet();
    if (fleet.generations().leaving().isEmpty()) {
      return Stream.empty();
    }
    if (fleet.runs().allMatch(run -> run.generation().equals(fleet.generation()))) {
      return Stream.of("the end of " + fleet.generations());
    }
    return cluster.tallies().stream()
        .filter(Machine::isUp)
        .flatMap(machine -> machine.node().tally().runsToMove().stream())
        .filter(one -> !mayStay(one, hasTimeEnded))
        .map(
            one ->
                "%s %d %s %s %s"
                    .formatted(
                        one.run().name(), one.run().id(), one.step(), one.until(), one.detail()));
  }

  private boolean mayStay(RunToMove one, boolean hasTimeEnded) {
    Deployment run = one.run();
    return switch (one.step()) {
      // Once a depot has closed ahead, a change of priority waits for the program's first progress.
      case QUEUED ->
          !hasTimeEnded
              && run.previousRun().isPresent()
              && cluster.newestFleet().depots().stream()
                  .anyMatch(site -> site.status().closedAhead().isPresent());
      case BACKFILLING -> false;
      case GATHERING, ENDING -> !hasTimeEnded;
      case BLOCKED ->
          !run.canBePlannedAgain()
              || !cluster.newestFleet().retention().hasAllSince(run.since())
              || cluster.readsWrittenOffFacts(run.origin(), run.since());
    };
  }

  /** What the generations that have ended have left on any disk. */
  Stream<String> remains() {
    Fleet fleet = cluster.newestFleet();
    List<Lane> ended =
        cluster.fleets().values().stream()
            .map(Fleet::generation)
            .distinct()
            .filter(generation -> !fleet.generations().has(generation))
            .flatMap(generation -> generation.lanes().stream())
            .toList();
    return cluster.machines().stream()
        .flatMap(
            machine ->
                ended.stream()
                    .filter(lane -> hasAnyOf(lane, machine))
                    .map(lane -> lane + " at " + machine.name()));
  }

  private static boolean hasAnyOf(Lane lane, Machine<?> machine) {
    List<String> folders =
        IntStream.range(0, MOST_SHARDS)
            .mapToObj(shard -> new LaneShard(lane, shard).folderName())
            .toList();
    return machine.disk().files().names().stream().anyMatch(name -> folders.contains(name.folder()))
        || Stream.of(Space.FEED, Space.SHARD, Space.OUTBOX, Space.COPY, Space.STAGED)
            .map(space -> space.key(lane).toBytes())
            .anyMatch(
                prefix -> !machine.disk().items().subMap(prefix, Space.after(prefix)).isEmpty());
  }

  void report(Map<String, Long> seen) {
    if (on) {
      List<Fleet> fleets = List.copyOf(cluster.fleets().values());
      seen.put("reshardings begun", fleets.stream().map(Fleet::generation).distinct().count() - 1);
      seen.put("reshardings turned back", turned);
      seen.put(
          "reshardings left open", cluster.newestFleet().generations().leaving().stream().count());
      seen.put("successors that gather", gathering);
      seen.put("suspended runs moved", suspended);
    }
  }
}

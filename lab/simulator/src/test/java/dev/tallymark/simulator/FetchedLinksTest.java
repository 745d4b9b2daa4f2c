package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.engine.Values;
import dev.tallymark.fakes.Machine;
import dev.tallymark.fakes.Weather;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Planned;
import dev.tallymark.node.fleet.ProgramOptions;
import dev.tallymark.oracle.random.Variants;
import dev.tallymark.tally.Tally;
import dev.tallymark.tally.TallyNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Recursions whose links stay on the shards that own their keys. */
class FetchedLinksTest {
  private static final int SHARDS = 3;
  private static final int DEPTH = 6;

  private static final String AROUND =
      """
      .decl around(container: symbol)
      .output around
      around(c) :- packed{item: "P/0", container: c}.
      around(o) :- around(c), packed{item: c, container: o}.
      """;

  private static final String MISSING =
      ScriptedFleet.example("../benchmark/missing_unless_contained");

  private ScriptedFleet fleet = ScriptedFleet.blinded(2, 3, SHARDS);

  @Test
  void noShardGathersThePackings() {
    for (String source : List.of(AROUND, MISSING)) {
      Plan plan = Planned.of(deploy(source), fleet.genesis()).plan();
      assertThat(plan.linkStage()).isPresent();
      assertThat(plan.stages().stream().flatMap(stage -> stage.tables().stream()))
          .noneMatch(table -> table.arranged().filter(it -> it.home().isPresent()).isPresent());
    }
  }

  @Test
  void linksAreFollowedAsTheyComeInAnyOrderAndWithNoClose() {
    Deployment around = deploy(AROUND);
    for (int level : List.of(2, 0, 3, 1)) {
      fleet.pack("P/" + level, "P/" + (level + 1), "d000", HOUR);
      fleet.settle();
    }
    assertThat(fleet.answers("t0", around)).hasSize(4);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void throughFaultsNoParcelInAScannedContainerIsMissing(long seed) {
    fleet = ScriptedFleet.seeded(seed, 2, 3, SHARDS);
    var random = new SplittableRandom(seed);
    Deployment missing = deploy(MISSING);
    fleet.world.network().setWeather(Weather.STORM);
    var lost = new ArrayList<List<Object>>();
    for (int day = 0; day < 8; day++) {
      long at = (1 + 30 * day) * HOUR;
      nestAndScan("found" + day, at, true);
      nestAndScan("lost" + day, at, false);
      lost.add(List.of("lost" + day + "/0", at));
      fleet.close(at + 25 * HOUR, "d000", "d001");
      fleet.world.run(random.nextInt(3_000));
      Machine<TallyNode> victim = fleet.tally("t" + random.nextInt(3));
      victim.powerCut();
      fleet.world.run(random.nextInt(8_000));
      victim.start();
    }
    fleet.world.run(30_000);
    assertThat(fleet.answers("t0", missing)).containsExactlyInAnyOrderElementsOf(lost);
  }

  @Test
  void progressWaitsForAShardThatHasNotHeardTheDepot() {
    cutOffEachShardInTurn(Weather.CALM, DEPTH);
  }

  /** The close reaches every shard while most of the chain is still to be asked for. */
  @Test
  void progressWaitsForRequestsThatAreStillUnderWay() {
    cutOffEachShardInTurn(new Weather(20, 20, 0, 0, 0, 0), 5 * DEPTH);
  }

  /**
   * Each time a chain of links and its close arrive together, and progress must follow them all.
   */
  private void cutOffEachShardInTurn(Weather weather, int depth) {
    fleet = new ScriptedFleet(2, 2 * SHARDS, SHARDS);
    Deployment around = deploy(AROUND);
    fleet.world.network().setWeather(weather);
    Tally.Subscription subscription =
        fleet.tally("t0").node().subscribe(around, Optional.empty(), () -> {});
    var heard = new ArrayList<Tally.Event>();
    int level = 0;
    for (List<String> twins : fleet.genesis().fleet().shards()) {
      Runnable heal = fleet.world.network().cut(twins, ScriptedFleet.site("d000"));
      long at = (level + 1) * HOUR;
      for (int end = level + depth; level < end; level++) {
        fleet.pack("P/" + level, "P/" + (level + 1), "d000", at);
      }
      fleet.close(at, "d000", "d001");
      fleet.settle();
      heal.run();

      assertThat(fleet.world.runUntil(() -> hears(at, subscription, heard), 30_000)).isTrue();
      assertThat(ScriptedFleet.rowsOf(heard)).hasSize(level);
    }
  }

  /** Reads all that there is, and says whether that has a progress through the time. */
  private static boolean hears(long time, Tally.Subscription from, List<Tally.Event> heard) {
    while (heard.addAll(from.poll(Integer.MAX_VALUE))) {
      // One poll reads a bounded stretch.
    }
    return heard.stream()
        .anyMatch(it -> it instanceof Tally.Progress told && told.through() >= time);
  }

  @Test
  void progressGoesOnWhileNewKeysComeFasterThanTheyAreAnswered() {
    Deployment around = deploy(AROUND.replace("item: \"P/0\"", "depot: \"d000\""));
    fleet.world.network().setWeather(new Weather(40, 40, 0, 0, 0, 0));
    fleet.close(1, "d000", "d001");
    int boxes = 600;
    for (int box = 0; box < boxes; box++) {
      var rows = List.of(Values.encode(List.of("item", "box" + box, "d000", 3 * HOUR)));
      int packed = ScriptedFleet.SCHEMA.streamNumber("packed");
      fleet.world.after(
          10L * box,
          () -> fleet.member("d000-a").call(node -> node.append(packed, rows, false, _ -> {})));
    }
    fleet.world.run(1_000);
    fleet.close(2 * HOUR, "d000", "d001");
    fleet.world.run(3_000);

    assertThat(fleet.progressOf("t0", around)).isEqualTo(2 * HOUR);
    assertThat(fleet.answers("t0", around)).hasSize(boxes);
  }

  @Test
  void heldRowsFollowTheLinksToo() {
    Deployment missing = deploy(MISSING);
    nestAndScan("found", HOUR, true);
    nestAndScan("lost", HOUR, false);
    fleet.close(1, "d001");
    fleet.close(26 * HOUR, "d000");
    fleet.settle();

    var replies = new ArrayList<Optional<Tally.Held>>();
    fleet.tally("t1").call(node -> node.held(missing, replies::add));
    fleet.settle();

    Tally.Held held = replies.getFirst().orElseThrow();
    assertThat(held.complete()).isTrue();
    assertThat(held.rows())
        .extracting(row -> Values.decode(row.values()))
        .containsExactly(List.of("lost/0", HOUR));
  }

  @Test
  void aDrainWaitsForLinksBeyondTheCloses() {
    fleet = new ScriptedFleet(2, 2 * SHARDS, SHARDS);
    Deployment around = deploy(AROUND);
    fleet.close(1, "d000", "d001");
    int depth = 60;
    for (int level = 1; level < depth; level++) {
      fleet.pack("P/" + level, "P/" + (level + 1), "d000", HOUR);
    }
    fleet.world.network().setWeather(new Weather(20, 20, 0, 0, 0, 0));
    fleet.pack("P/0", "P/1", "d000", HOUR);

    int stages = Planned.of(around, fleet.genesis()).plan().stages().size();
    var drained = new ArrayList<OptionalLong>();
    fleet
        .tally("t0")
        .call(
            node ->
                node.questions()
                    .pollDepots(
                        logs -> node.questions().drain(around, stages, logs, false, drained::add)));

    assertThat(fleet.world.runUntil(() -> !drained.isEmpty(), 30_000)).isTrue();
    // Answers are read once they are synced.
    fleet.world.run(100);
    assertThat(ScriptedFleet.rowsOf(fleet.events("t0", around, Optional.empty()))).hasSize(depth);
  }

  @Test
  void everyPromiseIsKeptInSeededRuns() throws InterruptedException {
    Campaign campaign =
        Campaign.run(
            Workload.FIRST_LINKS_SEED,
            Integer.getInteger("links.seeds", 30),
            OptionalInt.empty(),
            4,
            _ -> {});
    assertThat(campaign.failures())
        .extracting(report -> "seed " + report.seed() + ": " + report.failure().orElseThrow())
        .isEmpty();
  }

  @Test
  void theProgramsOfThoseRunsFetchLinks() {
    for (String shape : Variants.FETCHED_LINKS) {
      var source = new Source("links", Variants.member(shape, 6, new SplittableRandom(1)));
      assertThat(
              Compiler.compile(Workload.SCHEMA, source, new Layout.Fleet(SHARDS))
                  .orElseThrow()
                  .linkStage())
          .as(shape)
          .isPresent();
    }
  }

  private Deployment deploy(String source) {
    String name = "p" + fleet.catalog.fleet().programs().size();
    fleet.catalog.apply(
        new Change.AddProgram(name, source, 0, true)
            .with(ProgramOptions.DEFAULT.withLocalWork(LocalWork.ON_SHARDS)));
    fleet.settle();
    return requireNonNull(fleet.catalog.fleet().programs().get(name));
  }

  private void nestAndScan(String name, long at, boolean isOutermostScanned) {
    fleet.scan(name + "/0", "d000", at, "arrive");
    for (int level = 0; level < DEPTH; level++) {
      fleet.pack(name + "/" + level, name + "/" + (level + 1), "d000", at + level);
    }
    if (isOutermostScanned) {
      fleet.scan(name + "/" + DEPTH, "d000", at + HOUR, "delivered");
    }
  }
}

package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static dev.tallymark.simulator.ScriptedFleet.SCHEMA;
import static dev.tallymark.simulator.ScriptedFleet.example;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.MemoryPool;
import dev.tallymark.node.estimate.CostConstants;
import dev.tallymark.node.estimate.Estimate;
import dev.tallymark.node.estimate.Estimator;
import dev.tallymark.node.estimate.FleetProfile;
import dev.tallymark.node.estimate.Reservations;
import dev.tallymark.node.estimate.TallyRoom;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.oracle.random.RandomCases;
import dev.tallymark.seal.Time;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Estimates from what real depots report, on 48 hours of 300 and 100 scans an hour. */
class EstimateTest {
  private static final long NOW = 48 * HOUR;
  private static final long SCANS_PER_DAY = 24 * 400;
  private static final String OUT = ".decl out(p: symbol, t: time) .output out\n";
  private static final String EVER_TWICE =
      OUT + "out(p, u - t) :- scan{parcel: p, at: t}, scan{parcel: p, at: u}, t < u.";

  private final ScriptedFleet fleet = loaded();

  @Test
  void missingNeedsOneDayOfScansInAnArrangementAndDoesNotGrow() {
    Estimate missing = estimate(example("missing"), NOW, profile());
    assertThat(missing.sharedBytes()).isCloseTo(SCANS_PER_DAY * 27, withinPercentage(10));
    assertThat(missing.backfillFacts()).isCloseTo(SCANS_PER_DAY, withinPercentage(10));
    assertThat(missing.memoryBytes()).isLessThan(missing.sharedBytes() / 10);
    assertThat(missing.growthBytesPerDay()).isZero();
    assertThat(missing.refusal()).isEmpty();
  }

  @Test
  void aFilterOnSingleFactsKeepsNothingAndReadsNothing() {
    Estimate filter = estimate(OUT + "out(p, t) :- scan{parcel: p, at: t}.", NOW, profile());
    assertThat(filter).isEqualTo(Estimate.NOTHING);
  }

  @Test
  void aJoinWithNoWindowGrowsWithItsOwnDepotsTraffic() {
    Estimate all = estimate(EVER_TWICE, NOW, profile());
    assertThat(all.backfillFacts()).isEqualTo(2 * SCANS_PER_DAY);
    assertThat(all.growthBytesPerDay()).isBetween(SCANS_PER_DAY * 27, SCANS_PER_DAY * 4 * 65);
    Estimate one =
        estimate(
            EVER_TWICE
                .replace("at: t", "at: t, depot: \"d001\"")
                .replace("at: u", "at: u, depot: \"d001\""),
            NOW,
            profile());
    assertThat(one.growthBytesPerDay()).isPositive().isLessThan(all.growthBytesPerDay());
  }

  @Test
  void whatCannotFitIsRefusedWithAdviceButNotIfAFilterCouldSaveIt() {
    var small = new FleetProfile(profile().depots(), 1, 100_000, 100_000);
    assertThat(estimate(EVER_TWICE, NOW, small).refusal()).get().asString().contains("for ever");
    assertThat(estimate(example("missing"), NOW, small).refusal())
        .get()
        .asString()
        .contains("24.0 hours", "Shorten");
    String shorter = example("missing").replace("24h", "2h");
    assertThat(estimate(shorter, NOW, small).refusal()).isEmpty();
    String filtered = EVER_TWICE.replace("parcel: p", "parcel: p, route: \"rare\"");
    assertThat(estimate(filtered, NOW, small).refusal()).isEmpty();
  }

  @Test
  @KnownBug("a filter that no scan passes")
  void aFilterOnARareValueSavesNearlyAll() {
    String filtered = EVER_TWICE.replace("parcel: p", "parcel: p, route: \"rare\"");

    assertThat(estimate(filtered, NOW, profile()).growthBytesPerDay())
        .as("a filter that no scan passes")
        .isLessThan(estimate(EVER_TWICE, NOW, profile()).growthBytesPerDay() / 100);
  }

  @Test
  void aProgramThatFitsAloneIsRefusedBesideOneThatHasYetToTakeItsRoom() {
    var reservations = new Reservations(CostConstants.DEFAULT, () -> 0);
    assertThat(refusalOf(EVER_TWICE, "second", Priority.CRITICAL, reservations)).isEmpty();
    assertThat(refusalOf(EVER_TWICE, "first", Priority.NORMAL, reservations))
        .get()
        .asString()
        .contains("beside those that are deployed", "for ever");

    reservations.settle("second", fleet.catalog.fleet().version());
    assertThat(refusalOf(EVER_TWICE, "first", Priority.NORMAL, reservations)).isEmpty();
  }

  @Test
  void anArrangementIsReservedOnceAndLowerLanesDoNotCount() {
    var reservations = new Reservations(CostConstants.DEFAULT, () -> 0);
    fleet.deploy("first", EVER_TWICE);

    assertThat(refusalOf(EVER_TWICE, "second", Priority.BACKGROUND, reservations)).isPresent();
    assertThat(refusalOf(EVER_TWICE, "second", Priority.NORMAL, reservations)).isEmpty();
    assertThat(refusalOf(EVER_TWICE, "second", Priority.CRITICAL, reservations)).isEmpty();
  }

  @Test
  void theRatesComeBackAfterRestartsAndOneClockInTheFutureDoesNotHideThem() {
    Estimate before = estimate(example("missing"), NOW, profile());
    fleet.scan("odd", "d000", 1_000_000 * HOUR, "arrive");
    fleet.member("d000-a").crash();
    fleet.member("d000-a").start();
    fleet.tally("t0").crash();
    fleet.tally("t0").start();
    fleet.world.run(30_000);
    Estimate after = estimate(example("missing"), NOW, profile());
    assertThat(after.sharedBytes()).isCloseTo(before.sharedBytes(), withinPercentage(30));
  }

  @Test
  void everyProgramThatCanBePlannedCanBeEstimated() {
    var genesis =
        new Genesis(Workload.SCHEMA, Map.of(), OptionalLong.empty(), fleet.genesis().fleet());
    for (int seed = 0; seed < 300; seed++) {
      var source = new Source("p", RandomCases.of(seed).program());
      Compiler.compile(
              Workload.SCHEMA,
              source,
              new Layout.Fleet(2),
              StartPoint.at(seed % 2 == 0 ? 5 : Time.NEVER))
          .value()
          .map(
              one ->
                  Estimator.estimate(
                      genesis, profile(), CostConstants.DEFAULT, one.plan(), one.lookBack()))
          .ifPresent(found -> assertThat(found.memoryBytes()).isBetween(0L, 1L << 50));
    }
  }

  private static ScriptedFleet loaded() {
    var fleet = new ScriptedFleet(2, 2, 1);
    for (long hour = 0; hour < 48; hour++) {
      String prefix = hour + "-";
      long at = hour * HOUR + HOUR - 1;
      fleet.scans(IntStream.range(0, 300).mapToObj(i -> prefix + i).toList(), "d000", at, "arrive");
      fleet.scans(IntStream.range(0, 100).mapToObj(i -> prefix + i).toList(), "d001", at, "arrive");
    }
    fleet.close(NOW, "d000", "d001");
    fleet.world.run(12_000);
    return fleet;
  }

  /** On a node with room for one arrangement of all scans, but not for two. */
  private Optional<String> refusalOf(
      String text, String name, Priority lane, Reservations reservations) {
    FleetProfile real = fleet.tally("t0").node().profile(lane);
    TallyRoom room = real.room().orElseThrow();
    long half = 2 * SCANS_PER_DAY * 30;
    var small =
        new TallyRoom(
            new MemoryPool.Capacity(half, half, half),
            room.fleet(),
            lane,
            room.suspended(),
            room.plans(),
            Optional.of(name));
    return reservations.refusal(
        estimate(text, NOW, real).footprint(),
        new FleetProfile(real.depots(), 1, real.roomBytes(), real.freeBytes(), Optional.of(small)),
        deployed -> estimate(deployed.program().source(), NOW, real).footprint());
  }

  private FleetProfile profile() {
    return fleet.tally("t0").node().profile(Priority.NORMAL);
  }

  private Estimate estimate(String text, long start, FleetProfile profile) {
    var source = new Source("p", text);
    Compiler.Compiled compiled =
        Compiler.compile(SCHEMA, source, new Layout.Fleet(1), StartPoint.at(start)).orElseThrow();
    return Estimator.estimate(
        fleet.genesis(), profile, CostConstants.DEFAULT, compiled.plan(), compiled.lookBack());
  }
}

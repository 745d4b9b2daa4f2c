package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static dev.tallymark.simulator.ScriptedFleet.example;
import static dev.tallymark.simulator.ScriptedFleet.site;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * For each of I3 to I7, the executions that go wrong without it. Those of I2 are with the depot's
 * tests.
 */
class InvariantsTest {
  /** Two stages with different keys, so each of two shards feeds the other. */
  static final String LOSSES =
      """
      .decl missing(parcel: symbol, depot: symbol, hour: time)
      missing(p, d, w) :- scan{parcel: p, depot: d, at: t}, w = bucket(t, 1h),
                          !{ scan{parcel: p, at: u}, t < u, u <= t + 24h }.
      .decl losses(depot: symbol, hour: time, parcels: number)
      .output losses
      losses(d, w, n) :- missing(_, d, w), n = count : { missing(_, d, w) }.
      """;

  private static final int HOURS = 8;
  private static final int PARCELS = 12;

  @Test
  void aDepotThatHasNotHeardOfAProgramDoesNotSealItEmpty() {
    // The first reads only stored rows, which a depot sends without the catalog.
    deployUnheard(example("missing"), List.of(List.of("lost", "d000", 1L)));
    deployUnheard(ScriptedFleet.unarrangedMissing(), List.of());
  }

  private static void deployUnheard(String source, List<List<Object>> answersMeanwhile) {
    var fleet = new ScriptedFleet(2, 2, 1);
    site("d001").forEach(node -> fleet.catalog.setCutOff(node, true));
    Deployment missing = fleet.deploy("missing", source);
    fleet.scan("found", "d000", 1, "arrive");
    fleet.scan("lost", "d000", 1, "arrive");
    fleet.scan("found", "d001", 2, "delivered");
    fleet.close(30 * HOUR, "d000", "d001");
    assertThat(fleet.answers("t0", missing)).isEqualTo(answersMeanwhile);

    site("d001").forEach(node -> fleet.catalog.setCutOff(node, false));
    assertThat(fleet.answers("t0", missing)).containsExactly(List.of("lost", "d000", 1L));
  }

  @Test
  void aDepotThatHasHeardOfARemovalDoesNotSealTheProgramEmpty() {
    removeUnheard(example("missing"));
    removeUnheard(ScriptedFleet.unarrangedMissing());
  }

  private static void removeUnheard(String source) {
    var fleet = new ScriptedFleet(2, 1, 1);
    Deployment missing = fleet.deploy("missing", source);
    fleet.scan("found", "d000", 1, "arrive");
    fleet.settle();
    fleet.catalog.setCutOff("t0", true);
    fleet.catalog.apply(new Change.RemoveProgram(missing.id()));
    fleet.settle();
    fleet.scan("found", "d001", 2, "delivered");
    fleet.close(30 * HOUR, "d000", "d001");
    assertThat(fleet.answers("t0", missing)).isEmpty();
  }

  @Test
  void twoShardsThatFeedEachOtherDoNotWaitForEver() {
    var fleet = new ScriptedFleet(2, 4, 2);
    Deployment losses = fleet.deploy("losses", LOSSES);
    loseParcels(fleet);
    fleet.close(40 * HOUR, "d000", "d001");
    assertThat(fleet.answers("t3", losses)).containsExactlyInAnyOrderElementsOf(expectedLosses());
  }

  @Test
  void aShardThatHearsOfAProgramLateMissesNoTuple() {
    for (List<String> late : List.of(List.of("t0", "t1"), List.of("t2", "t3"))) {
      var fleet = new ScriptedFleet(2, 4, 2);
      late.forEach(node -> fleet.catalog.setCutOff(node, true));
      Deployment losses = fleet.deploy("losses", LOSSES);
      loseParcels(fleet);
      fleet.close(40 * HOUR, "d000", "d001");
      fleet.settle();
      late.forEach(node -> fleet.catalog.setCutOff(node, false));

      assertThat(fleet.answers("t0", losses)).containsExactlyInAnyOrderElementsOf(expectedLosses());
    }
  }

  @Test
  void twoTwinsCutsAreNeverMerged() {
    var fleet = new ScriptedFleet(2, 4, 2);
    Deployment losses = fleet.deploy("losses", LOSSES);
    loseParcels(fleet);
    fleet.settle();
    // Between them the first shard's twins hear both closes, but neither can decide anything.
    fleet.world.network().cut(site("d000"), List.of("t0"));
    fleet.world.network().cut(site("d001"), List.of("t1"));
    fleet.close(40 * HOUR, "d000", "d001");
    assertThat(fleet.answers("t2", losses)).isEmpty();

    fleet.world.network().heal();
    assertThat(fleet.answers("t2", losses)).containsExactlyInAnyOrderElementsOf(expectedLosses());
  }

  @Test
  void aClaimIsNeverNewerThanTheStateBehindIt() {
    cutPowerRepeatedly(example("missing"));
    cutPowerRepeatedly(ScriptedFleet.unarrangedMissing());
  }

  private static void cutPowerRepeatedly(String source) {
    var fleet = new ScriptedFleet(2, 1, 1);
    Deployment missing = fleet.deploy("missing", source);
    var expected = new ArrayList<List<Object>>();
    for (long i = 1; i <= 12; i++) {
      fleet.scan("lost" + i, "d000", i, "arrive");
      fleet.close(i, "d000", "d001");
      expected.add(List.of("lost" + i, "d000", i));
      fleet.world.run(1_500 * i);
      fleet.tally("t0").powerCut();
      fleet.tally("t0").start();
    }
    fleet.close(30 * HOUR, "d000", "d001");
    assertThat(fleet.answers("t0", missing)).containsExactlyInAnyOrderElementsOf(expected);
  }

  @Test
  void theSlowerTwinDoesNotReopenAFinishedWindow() {
    var fleet = new ScriptedFleet(2, 4, 2);
    Deployment losses = fleet.deploy("losses", LOSSES);
    fleet.tally("t1").pause();
    loseParcels(fleet);
    fleet.close(40 * HOUR, "d000", "d001");
    fleet.settle();
    fleet.close(80 * HOUR, "d000", "d001");
    assertThat(fleet.answers("t2", losses)).containsExactlyInAnyOrderElementsOf(expectedLosses());

    // It now sends its shard's share of each window, which is a smaller count.
    fleet.tally("t1").resume();
    fleet.settle();
    fleet.close(81 * HOUR, "d000", "d001");
    assertThat(fleet.answers("t2", losses)).containsExactlyInAnyOrderElementsOf(expectedLosses());
  }

  @Test
  void aWitnessIsKeptForADepotThatIsCutOff() {
    aWitnessIsKeptFor(example("missing"));
  }

  /** The batch operators cannot evaluate this test, so the engine sees every candidate. */
  @Test
  void anEngineKeepsAWitnessForADepotThatIsCutOff() {
    aWitnessIsKeptFor(
        example("missing").replace("at: u},", "depot: e, at: u}, cat(d, e) != \"\","));
    aWitnessIsKeptFor(ScriptedFleet.unarrangedMissing());
  }

  /** A program sleeps while the slowest depot stands still, so here that one creeps on. */
  @Test
  void anArrangementKeepsAWitnessForADepotThatIsBehind() {
    var fleet = new ScriptedFleet(2, 2, 1);
    Deployment missing = fleet.deploy("missing", example("missing"));
    fleet.scan("p", "d000", 20 * HOUR, "arrive");
    fleet.scan("p", "d000", 40 * HOUR, "delivered");
    fleet.close(100 * HOUR, "d000");
    for (int hour = 1; hour < 4; hour++) {
      fleet.close(hour * HOUR, "d001");
      fleet.settle();
    }
    fleet.scan("p", "d001", 10 * HOUR, "arrive");
    fleet.scan("lost", "d001", 10 * HOUR, "arrive");
    fleet.close(100 * HOUR, "d001");
    assertThat(fleet.answers("t0", missing)).containsExactly(List.of("lost", "d001", 10 * HOUR));
  }

  private static void aWitnessIsKeptFor(String source) {
    var fleet = new ScriptedFleet(2, 2, 1);
    Deployment missing = fleet.deploy("missing", source);
    fleet.close(HOUR, "d000", "d001");
    fleet.settle();
    fleet.world.network().isolate(site("d001"));
    fleet.scan("p", "d001", 10 * HOUR, "arrive");
    fleet.scan("p", "d000", 20 * HOUR, "arrive");
    fleet.scan("p", "d000", 40 * HOUR, "delivered");
    fleet.close(100 * HOUR, "d000", "d001");
    fleet.settle();
    fleet.world.network().heal();
    assertThat(fleet.answers("t0", missing)).isEmpty();
    assertThat(fleet.events("t0", missing, Optional.empty())).as("progress alone").hasSize(1);
  }

  @Test
  void aParcelThatIsLateAtTwoStopsCountsOnce() {
    var fleet = new ScriptedFleet(2, 4, 2);
    Deployment late = fleet.deploy("late", example("late_per_route"));
    fleet.scan("p", "d000", 1, "arrive");
    fleet.scan("p", "d001", 2, "arrive");
    fleet.close(HOUR, "d000", "d001");
    assertThat(fleet.answers("t0", late)).containsExactly(List.of("r", 0L, 1L));
  }

  @Test
  void equalSharesOfTwoDepotsAreBothCounted() {
    var fleet = new ScriptedFleet(2, 4, 2);
    Deployment scans =
        fleet.deploy(
            "scans",
            """
            .decl scans(hour: time, total: number)
            .output scans
            scans(w, n) :- scan{at: t}, w = bucket(t, 1h),
                           n = count : { scan{at: u}, w = bucket(u, 1h) }.
            """);
    fleet.scan("p", "d000", 1, "arrive");
    fleet.scan("p", "d001", 1, "arrive");
    fleet.close(HOUR, "d000", "d001");

    assertThat(fleet.answers("t0", scans)).containsExactly(List.of(0L, 2L));
  }

  @Test
  void aTallyNodeThatIsCutOffFromTheCatalogWaitsForANewDepot() {
    var fleet = new ScriptedFleet(1, 1, 1);
    Deployment missing = fleet.deploy("missing", example("missing"));
    fleet.scan("found", "d000", 1, "arrive");
    fleet.scan("lost", "d000", 1, "arrive");
    fleet.close(HOUR, "d000");
    fleet.catalog.setCutOff("t0", true);
    fleet.catalog.apply(new Change.AddSite("d001", site("d001"), "a hash"));
    fleet.startDepot("d001");
    fleet.scan("found", "d001", 2 * HOUR, "delivered");
    fleet.close(30 * HOUR, "d000", "d001");
    assertThat(fleet.answers("t0", missing)).isEmpty();

    fleet.catalog.setCutOff("t0", false);
    assertThat(fleet.answers("t0", missing)).containsExactly(List.of("lost", "d000", 1L));
  }

  private static void loseParcels(ScriptedFleet fleet) {
    for (int hour = 0; hour < HOURS; hour++) {
      for (int parcel = 0; parcel < PARCELS; parcel++) {
        fleet.scan("p" + hour + "-" + parcel, "d000", hour * HOUR, "arrive");
      }
    }
  }

  private static List<List<Object>> expectedLosses() {
    return LongStream.range(0, HOURS)
        .mapToObj(hour -> List.<Object>of("d000", hour * HOUR, (long) PARCELS))
        .toList();
  }
}

package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static dev.tallymark.simulator.ScriptedFleet.example;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.estimate.CostConstants;
import dev.tallymark.node.estimate.DepotProfile;
import dev.tallymark.node.estimate.Estimator;
import dev.tallymark.node.estimate.FleetProfile;
import dev.tallymark.node.estimate.LocalWorkChoice;
import dev.tallymark.node.estimate.StoredRows;
import dev.tallymark.node.estimate.StreamProfile;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Priority;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** What the rows that other programs keep mean for a new program's place. */
class LocalWorkChoiceTest {
  private static final long NOW = 100 * HOUR;
  private static final String OUT = ".decl out(p: symbol, t: time) .output out\n";
  private static final String RESCANS =
      "out(p, t) :- scan{parcel: p, depot: d, at: t}, scan{parcel: p, depot: d, at: u}, t < u, u <= t + 1m.";
  private static final String DELIVERIES =
      "out(p, t) :- scan{parcel: p, at: t, status: \"delivered\"}.";

  private ScriptedFleet fleet = new ScriptedFleet(2, 2, 1);
  private final StoredRows stored = new StoredRows();
  private long storedScans = 4_000_000;

  @Test
  void aSmallJoinMovesOnlyIfItsRowsAndColumnsLeaveAnyway() {
    storedScans = 900_000;
    assertThat(choice(RESCANS, NOW)).isEqualTo(LocalWork.AT_DEPOTS);
    fleet.deploy("missing", example("missing"));
    assertThat(choice(RESCANS, NOW)).isEqualTo(LocalWork.ALL_ON_SHARDS);
    assertThat(choice(RESCANS.replace("depot: d", "depot: d, route: r"), NOW))
        .isEqualTo(LocalWork.AT_DEPOTS);
    assertThat(choice(RESCANS.replace("scan", "dispatch"), NOW)).isEqualTo(LocalWork.AT_DEPOTS);
  }

  @Test
  void nothingIsSharedUnaskedUnderAnOffsiteLimit() {
    fleet = ScriptedFleet.withSchema(OffsiteRowsTest.SCHEMA, 2, 2);
    assertThat(choice(RESCANS.replace("1m", "23h"), NOW)).isEqualTo(LocalWork.AT_DEPOTS);
    fleet.deploy("missing", example("missing"));
    assertThat(choice(RESCANS, NOW)).isEqualTo(LocalWork.AT_DEPOTS);
    assertThat(choice(DELIVERIES, NOW)).isEqualTo(LocalWork.AT_DEPOTS);
  }

  @Test
  void aSelectionReadsTheStoreOnlyForAHistoryThatIsThere() {
    assertThat(choice(DELIVERIES, NOW - 12 * HOUR)).isEqualTo(LocalWork.AT_DEPOTS);
    fleet.deploy("missing", example("missing"));
    assertThat(choice(DELIVERIES, NOW - 12 * HOUR)).isEqualTo(LocalWork.ALL_ON_SHARDS);
    assertThat(choice(DELIVERIES, NOW - 30 * HOUR)).isEqualTo(LocalWork.AT_DEPOTS);
    assertThat(choice(DELIVERIES, NOW)).isEqualTo(LocalWork.ALL_ON_SHARDS);
    assertThat(choice(DELIVERIES.replace("status", "route"), NOW - 12 * HOUR))
        .isEqualTo(LocalWork.AT_DEPOTS);
  }

  @Test
  void onlyAnEngineForMostFactsIsReasonForAFurtherColumn() {
    String slack =
        "out(d, m) :- tick(1h, w), region(d, _), m = min x - t : { scan{depot: d, at: t, due: x}, w <= t, t < w + 1h }.";
    assertThat(choice(slack, NOW)).isEqualTo(LocalWork.AT_DEPOTS);
    fleet.deploy("missing", example("missing"));
    assertThat(choice(slack, NOW)).isEqualTo(LocalWork.ALL_ON_SHARDS);
    assertThat(choice(slack.replace("depot: d,", "depot: d, route: \"r1\","), NOW))
        .isEqualTo(LocalWork.AT_DEPOTS);
  }

  @Test
  void aStateIsReadFromTheStoreOnlyIfThatGrowsForEverAnyway() {
    String moved =
        """
          .state held(parcel: symbol)
          +held(p) @ t :- customs{parcel: p, at: t, action: "hold"}.
          -held(p) @ t :- customs{parcel: p, at: t, action: "release"}.
          out(p, t) :- scan{parcel: p, depot: "d000", at: t}, held(p) @ t.""";
    fleet.deploy("missing", example("missing"));
    assertThat(choice(moved, NOW)).isNotEqualTo(LocalWork.ALL_ON_SHARDS);
    fleet.deploy(
        "ever_again", OUT + "out(p, u - t) :- scan{parcel: p, at: t}, scan{parcel: p, at: u}.");
    assertThat(choice(moved, NOW)).isEqualTo(LocalWork.ALL_ON_SHARDS);
  }

  private LocalWork choice(String rules, long start) {
    var scans =
        new StreamProfile(
            0, storedScans, 1_000_000, 24, NOW, 1_000, List.of(1_000, 1, 1_000, 10, 5));
    var profile =
        new FleetProfile(
            new TreeMap<>(Map.of("d000", new DepotProfile(1L << 30, List.of(scans)))),
            1,
            1L << 40,
            1L << 40,
            fleet.tally("t0").node().profile(Priority.NORMAL).room());
    return LocalWorkChoice.choose(
        profile,
        stored.in(profile),
        where -> {
          CompiledProgram compiled =
              CompiledProgram.compile(
                      fleet.genesis().schema(),
                      new Layout.Fleet(2, where),
                      new Source("p", OUT + rules),
                      StartPoint.at(start))
                  .orElseThrow();
          Plan plan = compiled.plan().decode(fleet.genesis().schema()).orElseThrow();
          return Optional.of(
              new LocalWorkChoice.Option(
                  plan,
                  compiled,
                  Estimator.estimate(
                      fleet.genesis(), profile, CostConstants.DEFAULT, plan, compiled.lookBack())));
        });
  }
}

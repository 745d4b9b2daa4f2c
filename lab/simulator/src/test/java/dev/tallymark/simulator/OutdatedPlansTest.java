package dev.tallymark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.LookBack;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.seal.Time;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/** After an upgrade, a run that an earlier build planned with no guards gets a new plan. */
class OutdatedPlansTest {
  private static final String ROAMS =
      """
      .decl roams(parcel: symbol) .output roams
      roams(p) :- scan{parcel: p, depot: "d000"}, scan{parcel: p, depot: "d001"}.
      """;
  private static final StartPoint START = StartPoint.at(1000);

  private final ScriptedFleet fleet = new ScriptedFleet(2, 2, 1);
  private final Reviser ann = new Reviser(fleet, "t0");

  @Test
  void aDerivationBeforeTheStartHidesNoLaterOne() {
    Deployment program = deployWithoutGuards();
    fleet.scan("A", "d000", 100, "arrive");
    fleet.scan("A", "d001", 200, "arrive");
    fleet.close(2000, "d000", "d001");
    fleet.settle();
    restartTallies();
    fleet.scan("A", "d001", 5000, "arrive");

    assertThat(fleet.answers("t0", program)).containsExactly(List.of("A"));
    assertThat(ann.now("roams").requestedStart()).isEqualTo(START);
  }

  @Test
  void thePlansOfThisBuildStay() {
    ann.deploy("roams", ROAMS, START);
    ann.replace(ann.now("roams"), ScriptedFleet.QUIET.replace("quiet", "roams"), 3000);
    ann.replace(ann.now("roams"), ROAMS, 4000);
    assertThat(ann.now("roams").earlierRuns()).isNotEmpty();
    Deployment program = ann.now("roams");
    restartTallies();

    assertThat(ann.now("roams")).isEqualTo(program);
  }

  /** The simulator's seed 5119. Only a node that planned the run again could see the difference. */
  @Test
  void aPlanOfThisBuildIsNotMadeAgainToBeCompared() {
    Deployment program = deploy(withoutGuards());
    restartTallies();

    assertThat(ann.now("roams")).isEqualTo(program);
  }

  @Test
  void theNewPlanWaitsForADepotWhichHasLeftAndIsOff() {
    Deployment program = deployWithoutGuards();
    fleet.scan("A", "d001", 1500, "arrive");
    fleet.close(2000, "d000");
    fleet.close(Time.FOR_EVER, "d001");
    fleet.world.run(60_000);
    ScriptedFleet.site("d001").forEach(node -> fleet.member(node).crash());
    restartTallies();
    fleet.scan("A", "d000", 5000, "arrive");
    ScriptedFleet.site("d001").forEach(node -> fleet.member(node).start());
    fleet.world.run(60_000);
    assertThat(fleet.answers("t0", program)).containsExactly(List.of("A"));
    assertThat(ann.now("roams").options().plan()).isNotEqualTo(program.options().plan());
  }

  @Test
  void aRunIsPlannedAgainOnlyOnceAndRepeatsNothing() {
    Deployment program = deployWithoutGuards();
    fleet.scan("A", "d000", 1500, "arrive");
    fleet.scan("A", "d001", 3000, "arrive");
    fleet.close(2000, "d000", "d001");
    fleet.settle();
    restartTallies();
    Deployment replanned = ann.now("roams");
    fleet.close(4000, "d000", "d001");
    restartTallies();

    assertThat(ann.now("roams")).isEqualTo(replanned).isNotEqualTo(program);
    assertThat(fleet.answers("t1", program)).containsExactly(List.of("A"));
  }

  @Test
  void aRunWhoseFactsHaveExpiredIsSuspendedBeforeItsProgressPassesARow() {
    List.of("t0", "t1").forEach(node -> fleet.tally(node).crash());
    Deployment program = deployWithoutGuards();
    fleet.scan("A", "d000", 100, "arrive");
    fleet.scan("A", "d001", 200, "arrive");
    fleet.close(9 * ScriptedFleet.HOUR, "d000", "d001");
    fleet.catalog.apply(
        new Change.Retain(OptionalLong.of(ScriptedFleet.HOUR), OptionalLong.empty()));
    fleet.catalog.apply(new Change.Expire(8 * ScriptedFleet.HOUR, ScriptedFleet.HOUR));

    List.of("t0", "t1").forEach(node -> fleet.tally(node).start());
    fleet.scan("A", "d001", 10 * ScriptedFleet.HOUR, "arrive");

    fleet.close(20 * ScriptedFleet.HOUR, "d000", "d001");
    fleet.world.run(30_000);
    assertThat(ann.progressAt("t0", program)).isLessThanOrEqualTo(9 * ScriptedFleet.HOUR);
    assertThat(fleet.tally("t0").node().suspended(ann.now("roams")))
        .get()
        .asString()
        .contains("another version of Tallymark planned it", "expired");
  }

  private Deployment deployWithoutGuards() {
    return deploy(withoutGuards().asOfAnEarlierBuild(ScriptedFleet.SCHEMA));
  }

  private static CompiledProgram withoutGuards() {
    return CompiledProgram.compile(
            ScriptedFleet.SCHEMA, 1, new Source("roams", ROAMS), StartPoint.BEGINNING)
        .orElseThrow();
  }

  private Deployment deploy(CompiledProgram plain) {
    var lookBack = new LookBack(START, plain.lookBack().readsFrom());
    fleet.catalog.apply(
        new Change.AddProgram("roams", ROAMS, 0, true)
            .with(new CompiledProgram(lookBack, plain.outline(), plain.plan())));
    Deployment asStored = ann.now("roams");
    fleet.settle();
    return asStored;
  }

  private void restartTallies() {
    for (String node : List.of("t0", "t1")) {
      fleet.tally(node).crash();
      fleet.tally(node).start();
      fleet.settle();
    }
    fleet.settle();
  }
}

package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.Division;
import dev.tallymark.analyzer.lookback.EmbeddedVersions;
import dev.tallymark.analyzer.lookback.LookBack;
import dev.tallymark.analyzer.lookback.RunScope;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.ProgramVersion;
import dev.tallymark.node.fleet.Tenure;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/**
 * A program of store format 3 may owe an ended version's rows through its newest version's plan.
 */
class EmbeddedVersionsTest {
  private static final String MISSING =
      """
      .decl o(parcel: symbol, at: time) .output o
      o(p, t) :- scan{parcel: p, at: t}, !{ scan{parcel: p, at: u}, t < u, u <= t + %dh }.
      """;

  private final ScriptedFleet fleet = new ScriptedFleet(1, 2, 1);
  private final Reviser ann = new Reviser(fleet, "t0");

  @Test
  void aChangeGivesTheEndedVersionARunForThem() {
    Deployment program = storedInMidHandover();
    fleet.scan("open", "d000", 15 * HOUR, "arrive");

    assertThat(ann.replace(program, MISSING.formatted(11), 33 * HOUR))
        .isEqualTo(Reviser.done(33 * HOUR, "p"));
    fleet.close(100 * HOUR, "d000");
    fleet.settle();

    assertThat(ann.rowsAt("t0", program)).containsExactly("open v1");
  }

  @Test
  void soDoesTheLossOfAllItsAnswers() {
    Deployment program = storedInMidHandover();
    fleet.scan("open", "d000", 15 * HOUR, "arrive");
    fleet.close(100 * HOUR, "d000");
    fleet.world.run(60_000);
    assertThat(ann.now("p").earlierRuns()).isEmpty();

    List<String> tallies = List.of("t0", "t1");
    tallies.forEach(node -> fleet.tally(node).wipe());
    tallies.forEach(node -> fleet.tally(node).start());
    fleet.world.run(120_000);

    assertThat(ann.progressAt("t0", ann.now("p"))).isEqualTo(100 * HOUR);
    assertThat(ann.rowsAt("t0", program)).containsExactly("open v1");
  }

  @Test
  void aResumeKeepsThatPlanUntilTheyHaveAllCome() {
    Deployment run = storedInMidHandover();
    var stored = new Out();
    run.write(stored);

    assertThat(Deployment.read(new In(stored.toBytes()))).isEqualTo(run);
    assertThat(CompiledProgram.compile(run, fleet.genesis(), run.startAfter(41 * HOUR))).isEmpty();
    assertThat(CompiledProgram.compile(run, fleet.genesis(), run.startAfter(42 * HOUR)))
        .isPresent();
  }

  /**
   * Its versions have no division, and its plan is marked. {@code StoredFleetsIT} runs real ones.
   */
  private Deployment storedInMidHandover() {
    ann.replace(ann.deploy("p", MISSING.formatted(24)), MISSING.formatted(12), 30 * HOUR);
    Deployment now = ann.now("p");
    Deployment run = now.currentRun();
    RunScope scope = run.startPoint().scope();
    var embedded = Optional.of(new EmbeddedVersions(30 * HOUR, 42 * HOUR, List.of()));
    var start =
        new StartPoint(
            30 * HOUR,
            OptionalLong.empty(),
            new RunScope(
                scope.until(),
                scope.tables(),
                scope.outputs(),
                scope.stretches(),
                embedded,
                List.of(),
                scope.keptFrom(),
                scope.catchUp()));
    var marked =
        new CompiledProgram(
            new LookBack(start, run.options().lookBack().orElseThrow().readsFrom()),
            run.outline().orElseThrow(),
            run.options().plan().orElseThrow());
    Deployment old = now.earlierRuns().getFirst().withTenure(new Tenure(1, Time.NEVER, 30 * HOUR));
    List<ProgramVersion> undivided =
        now.history().stream().map(version -> version.withDivision(Division.NONE)).toList();
    var schedule = new Change.Schedule(now.id(), Deployment.of(List.of(old, run), undivided, 0));
    fleet.catalog.apply(
        new Change.ScheduleRuns(Optional.empty(), Optional.empty(), List.of(schedule), List.of()));
    fleet.catalog.apply(new Change.ResumeProgram(now.id(), 1, Optional.of(marked)));
    fleet.settle();
    return ann.now("p");
  }
}

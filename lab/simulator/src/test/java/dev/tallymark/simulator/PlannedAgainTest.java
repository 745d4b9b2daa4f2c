package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.lookback.LookBack;
import dev.tallymark.analyzer.lookback.RunScope;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.PlanCodec;
import dev.tallymark.engine.Values;
import dev.tallymark.fakes.SmallFleet;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.Planned;
import dev.tallymark.node.fleet.ProgramOptions;
import dev.tallymark.tally.replace.ReplaceOutcome;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A program that is planned again loses no row that its stored plan was still holding back. */
class PlannedAgainTest {
  private static final String NEXT_SCAN =
      """
      .decl next(parcel: symbol, at: time) .output next
      next(p, m) :- scan{parcel: p, at: t}, m = min u : { scan{parcel: p, at: u}, t < u, u <= t + 10h }.
      """;

  private static final String NEXT_BY_DUE =
      NEXT_SCAN.replace("at: t},", "at: t, due: due},").replace("t + 10h", "due");

  private static final String NEXT_OF_ROUTE =
      NEXT_SCAN
          + "next(r, m) :- scan{route: r, at: t}, m = min u : { scan{route: r, at: u}, t < u, u <= t + 10h }.";

  private enum Planner {
    PRESENT,
    AWAITING_BOUNDS,
    EARLIER;

    Deployment deploy(ScriptedFleet fleet, Reviser ann, String text) {
      var layout = new Layout.Fleet(1, LocalWork.AT_DEPOTS, this == AWAITING_BOUNDS, true);
      return ann.deploy(
          "p",
          text,
          this == EARLIER
              ? EarlierPlanner.compile(fleet.genesis(), text)
              : CompiledProgram.compile(
                      fleet.genesis().schema(), layout, new Source("p", text), StartPoint.BEGINNING)
                  .orElseThrow());
    }
  }

  @Test
  void aResumedRunLosesNoMinimumThatWasWaitingForItsBound() {
    for (Planner before : Planner.values()) {
      for (String text : List.of(NEXT_SCAN, NEXT_BY_DUE, NEXT_OF_ROUTE)) {
        var fleet = new ScriptedFleet(2, 2, 1);
        var ann = new Reviser(fleet, "t0");
        Deployment program = before.deploy(fleet, ann, text);
        pickUp(fleet, "P", 1, 10 * HOUR);
        fleet.scan("P", "d001", HOUR, "arrive");
        fleet.close(2 * HOUR, "d000", "d001");
        assertThat(fleet.answers("t0", program).isEmpty()).isEqualTo(before != Planner.PRESENT);

        var resumed =
            CompiledProgram.compile(program, fleet.genesis(), program.startAfter(2 * HOUR));
        if (resumed.isPresent()) {
          fleet.catalog.apply(new Change.ResumeProgram(program.id(), 1, resumed));
        } else {
          assertThat(ann.restart(program)).isInstanceOf(ReplaceOutcome.Done.class);
        }
        fleet.close(20 * HOUR, "d000", "d001");

        assertThat(fleet.answers("t0", program))
            .containsExactlyInAnyOrderElementsOf(
                text.equals(NEXT_OF_ROUTE)
                    ? List.of(List.of("P", HOUR), List.of("r", HOUR))
                    : List.of(List.of("P", HOUR)));
        assertThat(resumed.isEmpty()).isEqualTo(before == Planner.EARLIER);
        assertIsPlannedAlike(ann.now("p"), fleet.genesis());
      }
    }
  }

  @Test
  void aPlanOfAnEarlierBuildGivesWayToTheSameRules() {
    var fleet = new ScriptedFleet(2, 2, 1);
    var ann = new Reviser(fleet, "t0");
    Deployment program = Planner.EARLIER.deploy(fleet, ann, NEXT_SCAN);
    fleet.scan("P", "d000", 1, "arrive");
    fleet.scan("P", "d001", HOUR, "arrive");
    fleet.close(2 * HOUR, "d000", "d001");

    assertThat(ann.replace(program, NEXT_SCAN + "// the same"))
        .isEqualTo(Reviser.done(2 * HOUR, "p"));
    fleet.close(3 * HOUR, "d000", "d001");

    assertThat(ann.rowsAt("t0", program)).containsExactly("P v2");
    assertThat(ann.now("p").canBePlannedAgain()).isTrue();
  }

  /** At the table, one parcel's next scan has been made, and the other's is still to come. */
  @Test
  void aNewTableAndRestartsLoseNoMinimumUpToADeadline() {
    for (Planner before : Planner.values()) {
      var fleet = new ScriptedFleet(2, 2, 1);
      var ann = new Reviser(fleet, "t0");
      ann.putRegion("north");
      String source = NEXT_BY_DUE.replace("due: due},", "due: due, depot: d}, region(d, _),");
      Deployment program = before.deploy(fleet, ann, source);
      pickUp(fleet, "P", 1, 10 * HOUR);
      pickUp(fleet, "Q", 1, 10 * HOUR);
      fleet.scan("P", "d001", HOUR, "arrive");
      fleet.close(2 * HOUR, "d000", "d001");

      assertThat(ann.putRegion("south")).isEqualTo(Reviser.done(2 * HOUR, "p"));
      for (String node : List.of("t0", "t1")) {
        fleet.tally(node).crash();
        fleet.tally(node).start();
      }
      fleet.scan("Q", "d001", 3 * HOUR, "arrive");
      fleet.close(4 * HOUR, "d000", "d001");
      fleet.world.run(30_000);
      assertThat(fleet.answers("t0", program)).hasSize(before == Planner.AWAITING_BOUNDS ? 0 : 2);
      fleet.close(20 * HOUR, "d000", "d001");

      assertThat(fleet.answers("t0", program))
          .containsExactlyInAnyOrder(List.of("P", HOUR), List.of("Q", 3 * HOUR));
    }
  }

  private static void pickUp(ScriptedFleet fleet, String parcel, long at, long due) {
    byte[] row = Values.encode(List.of(parcel, "d000", at, "r", "pickup", due, "a signer"));
    fleet
        .member(ScriptedFleet.site("d000").getFirst())
        .call(node -> node.append(0, List.of(row), false, _ -> {}));
    fleet.settle();
  }

  @Test
  void norDoesAReplacementThatChangesTheBound() {
    for (String bound : List.of("5h", "20h")) {
      var fleet = new ScriptedFleet(2, 2, 1);
      var ann = new Reviser(fleet, "t0");
      Deployment program = ann.deploy("p", NEXT_SCAN);
      var pairs = new ArrayList<List<Object>>();
      for (long hour = 5; hour < 25; hour++) {
        fleet.scan("P" + hour, "d000", hour * HOUR, "depart");
        fleet.scan("P" + hour, "d001", (hour + 4) * HOUR + hour % 2, "arrive");
        pairs.add(List.of("P" + hour, (hour + 4) * HOUR + hour % 2));
      }
      assertThat(ann.replace(program, NEXT_SCAN.replace("10h", bound), 19 * HOUR))
          .isEqualTo(Reviser.done(19 * HOUR, "p"));
      fleet.close(30 * HOUR, "d000", "d001");

      assertThat(fleet.answers("t0", program)).containsExactlyInAnyOrderElementsOf(pairs);
    }
  }

  @Test
  void factsAreNumberedUnderAnOlderSchemaOnlyIfTheyWereBefore() {
    var source =
        new Source(
            "p",
            """
        .decl o(parcel: symbol, n: number) .output o
        o(p, n) :- scan{parcel: p, at: t}, n = count : { scan{parcel: p, at: u}, t <= u, u <= t + 5 }.
        """);
    Genesis genesis = SmallFleet.genesis(Revisions.schema(0), 1, 0, 2, 2);
    List<CompiledProgram> plans =
        Stream.of(true, false)
            .map(numbers -> new Layout.Fleet(2, LocalWork.ON_SHARDS, false, numbers))
            .map(
                layout ->
                    CompiledProgram.compile(
                            Revisions.schema(0), layout, source, StartPoint.BEGINNING)
                        .orElseThrow())
            .toList();
    genesis.schemas().learn(Revisions.changes(2));

    assertThat(plans).doesNotHaveDuplicates();
    for (CompiledProgram plan : plans) {
      var options = ProgramOptions.DEFAULT.withLocalWork(LocalWork.ON_SHARDS).withCompiled(plan);
      assertIsPlannedAlike(new Deployment(1, "p", source.text(), 0).with(options), genesis);
    }
  }

  @Test
  void aCatchUpMayHaveALargerPlanThanItsDraft() {
    var source = new Source("p", NEXT_SCAN);
    Plan plan = Compiler.compile(ScriptedFleet.SCHEMA, source, new Layout.Fleet(1)).orElseThrow();
    var stages = new ArrayList<>(plan.stages());
    while (PlanCodec.encode(plan.with(stages)).length <= 2 << 20) {
      stages.addAll(Collections.nCopies(stages.size(), stages.getLast()));
    }

    var catchUp = new StartPoint(1, OptionalLong.empty(), RunScope.WHOLE.catchingUp(List.of()));

    assertThat(
            Stream.of(StartPoint.BEGINNING, catchUp)
                .map(
                    start ->
                        CompiledProgram.of(
                                source, plan.with(stages), new LookBack(start, new TreeMap<>()))
                            .value()
                            .isPresent()))
        .containsExactly(false, true);
  }

  private static void assertIsPlannedAlike(Deployment program, Genesis genesis) {
    assertThat(
            CompiledProgram.compile(program, genesis, program.startPoint())
                .map(CompiledProgram::plan))
        .isEqualTo(program.options().plan());
    assertThat(Planned.of(program.forDepots(), genesis).unusable()).isEmpty();
  }
}

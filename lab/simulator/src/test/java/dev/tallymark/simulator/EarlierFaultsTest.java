package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Planned;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.node.fleet.Tenure;
import dev.tallymark.tally.RestartOutcome;
import dev.tallymark.tally.RestartRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/** The runs of earlier builds that would go on giving wrong answers, and those that would not. */
class EarlierFaultsTest {
  private static final String HOURLY =
      """
      .decl o(hour: time, n: number) .output o
      o(w, n) :- scan{at: s}, w = bucket(s, 1h),
                 n = sum 1 : { scan{depot: d, at: t}, route_stop("r", d), w <= t, t < w + 1h }.
      """;

  private static final String QUIET =
      """
      .decl o(parcel: symbol) .output o
      o(p) :- scan{parcel: p, at: t, route: z},
              !{ scan{parcel: p, at: u}, t < u, u <= end_of(t + 1d, "day", z) }.
      """;

  private final ScriptedFleet fleet = new ScriptedFleet(2, 2, 1);
  private final Reviser ann = new Reviser(fleet, "t0");

  @Test
  void aShortSumBeginsAgainAsANewVersion() {
    Deployment program = deployWithShortSum(HOURLY);
    scanTwoAtOnce(HOUR);
    fleet.close(5 * HOUR, "d000", "d001");
    fleet.world.run(30_000);

    assertThat(fleet.answers("t0", program)).containsExactly(List.of(HOUR, 2L));
    assertThat(ann.now("p").tenure().version()).isEqualTo(2);
    assertThat(fleet.tally("t0").node().suspended(ann.now("p"))).isEmpty();
  }

  @Test
  void oneWhoseFactsAreGoneIsSuspendedAndSaysWhy() {
    List.of("t0", "t1").forEach(node -> fleet.tally(node).crash());
    Deployment program = deployWithShortSum(HOURLY.replace("w <= t, ", ""));
    scanTwoAtOnce(HOUR);
    fleet.close(9 * HOUR, "d000", "d001");
    fleet.catalog.apply(new Change.Retain(OptionalLong.of(HOUR), OptionalLong.empty()));
    fleet.catalog.apply(new Change.Expire(8 * HOUR, HOUR));
    List.of("t0", "t1").forEach(node -> fleet.tally(node).start());
    scanTwoAtOnce(10 * HOUR);
    fleet.close(20 * HOUR, "d000", "d001");
    fleet.world.run(30_000);

    assertThat(fleet.answers("t0", program)).isEmpty();
    assertThat(fleet.tally("t0").node().suspended(ann.now("p")))
        .get()
        .asString()
        .contains("counts equal facts only once", "expired");
  }

  @Test
  void aRunThatHeldRowsBackForAWaitWithNoValueBeginsAgain() {
    Deployment program = ann.deploy("p", QUIET, EarlierPlanner.compile(fleet.genesis(), QUIET));
    fleet.scan("P", "d000", HOUR, "arrive");
    fleet.close(5 * HOUR, "d000", "d001");
    fleet.world.run(30_000);

    assertThat(ann.now("p").tenure().version()).isEqualTo(2);
    assertThat(fleet.answers("t0", program)).containsExactly(List.of("P"));
  }

  @Test
  void itGoesOnWhileItCanHaveNoNewVersion() {
    List.of("t0", "t1").forEach(node -> fleet.tally(node).crash());
    fleet.catalog.apply(
        new Change.AddProgram("p", QUIET, 0, true)
            .with(EarlierPlanner.compile(fleet.genesis(), QUIET)));
    fleet.tally("t0").start();
    fleet.world.run(30_000);

    assertThat(ann.now("p").tenure().version()).isEqualTo(1);
    assertThat(fleet.tally("t0").node().suspended(ann.now("p"))).isEmpty();
  }

  @Test
  void itBeginsAgainBesideADepotThatIsClosedAheadAndRuns() {
    upgradeBesideAHoliday(false);

    assertThat(ann.now("p").tenure().version()).isEqualTo(2);
  }

  @Test
  @KnownBug("the version in force")
  void andBesideOneThatIsSwitchedOff() {
    upgradeBesideAHoliday(true);

    assertThat(ann.now("p").tenure().version()).as("the version in force").isEqualTo(2);
  }

  private void upgradeBesideAHoliday(boolean isOff) {
    fleet.scan("P", "d001", HOUR, "arrive");
    fleet.close(5 * HOUR, "d000", "d001");
    fleet.closeAhead(fleet.world.wallMillis() + 72 * HOUR, "d001");
    fleet.tally("t1").crash();
    fleet.catalog.apply(
        new Change.AddProgram("p", QUIET, 0, true)
            .with(EarlierPlanner.compile(fleet.genesis(), QUIET)));
    fleet.world.run(30_000);
    if (isOff) {
      ScriptedFleet.site("d001").forEach(node -> fleet.member(node).crash());
    }
    fleet.tally("t1").start();
    fleet.world.run(120_000);
  }

  @Test
  @KnownBug("the version in force")
  void aShortSumBeginsAgainBesideADepotThatIsClosedAhead() {
    scanTwoAtOnce(HOUR);
    fleet.close(5 * HOUR, "d000", "d001");
    fleet.closeAhead(fleet.world.wallMillis() + 72 * HOUR, "d001");
    List.of("t0", "t1").forEach(node -> fleet.tally(node).crash());
    deployWithShortSum(HOURLY);
    List.of("t0", "t1").forEach(node -> fleet.tally(node).start());
    fleet.world.run(120_000);

    assertThat(ann.now("p").tenure().version()).as("the version in force").isEqualTo(2);
  }

  private Deployment scheduleAsAnEarlierBuild() {
    ann.replace(ann.deploy("p", Reviser.hits("arrive")), Reviser.hits("depart"), 9 * HOUR);
    Deployment next = ann.now("p");
    var stored =
        new CompiledProgram(
            next.options().lookBack().orElseThrow(),
            next.outline().orElseThrow(),
            next.options().plan().orElseThrow());
    fleet.catalog.apply(
        new Change.ResumeProgram(
            next.id(), 1, Optional.of(stored.asOfAnEarlierBuild(fleet.genesis().schema()))));
    return next;
  }

  @Test
  @KnownBug("the version that this build has planned")
  void alsoIfItsTimePassesWhileTheTallyNodesAreDown() {
    Deployment next = scheduleAsAnEarlierBuild();
    List.of("t0", "t1").forEach(node -> fleet.tally(node).crash());
    fleet.scan("depart", "d000", 10 * HOUR, "depart");
    fleet.close(11 * HOUR, "d000", "d001");
    List.of("t0", "t1").forEach(node -> fleet.tally(node).start());
    fleet.world.run(120_000);

    assertThat(fleet.answers("t0", next)).containsExactly(List.of("depart", 10 * HOUR));
    assertThat(ann.now("p").tenure().version())
        .as("the version that this build has planned")
        .isGreaterThan(2);
  }

  @Test
  void aChangeThatAnEarlierBuildHasScheduledIsPlannedAgainOnce() {
    Deployment next = scheduleAsAnEarlierBuild();
    fleet.world.run(120_000);
    List.of(8 * HOUR, 10 * HOUR)
        .forEach(
            at -> List.of("arrive", "depart").forEach(kind -> fleet.scan(kind, "d000", at, kind)));
    fleet.close(11 * HOUR, "d000", "d001");
    fleet.world.run(30_000);

    assertThat(ann.now("p").tenure()).isEqualTo(new Tenure(4, 9 * HOUR, Long.MAX_VALUE));
    assertThat(fleet.answers("t0", next))
        .containsExactly(List.of("arrive", 8 * HOUR), List.of("depart", 10 * HOUR));
  }

  @Test
  void aShortSumIsNeverPlannedAgainAsTheSameVersion() {
    Deployment program = deployWithShortSum(HOURLY);

    assertThat(CompiledProgram.compile(program, fleet.genesis(), program.startAfter(HOUR)))
        .isEmpty();
  }

  @Test
  void aStateThatHasYetToListItsTuplesKeepsItsPlanAndItsStart() {
    String held =
        """
        .state o(parcel: symbol) .output o .late scan 6h
        +o(p) @ t :- scan{parcel: p, at: t}.
        """;
    Schema schema = fleet.genesis().schema();
    CompiledProgram own =
        CompiledProgram.compile(schema, 1, new Source("p", held), StartPoint.at(10 * HOUR))
            .orElseThrow();
    Deployment earlier = ann.deploy("earlier", held, own.asOfAnEarlierBuild(schema));
    Deployment present = ann.deploy("present", held, own);

    assertThat(CompiledProgram.compile(earlier, fleet.genesis(), earlier.startAfter(15 * HOUR)))
        .isEmpty();
    assertThat(CompiledProgram.compile(earlier, fleet.genesis(), earlier.startAfter(17 * HOUR)))
        .isPresent();
    assertThat(CompiledProgram.compile(present, fleet.genesis(), present.startAfter(15 * HOUR)))
        .isPresent();

    fleet.close(15 * HOUR, "d000", "d001");
    var outcome = new ArrayList<RestartOutcome>();
    RestartRequest.Planner fromProgress = (_, _, _) -> fail("it is planned again");
    fleet.world.run(10_000);
    fleet
        .tally("t0")
        .call(
            tally ->
                new RestartRequest(
                        tally, fleet.catalogOf("t0"), fromProgress, earlier, outcome::add)
                    .setPriority(Priority.BACKGROUND, true));
    fleet.world.run(30_000);
    assertThat(outcome).singleElement().isInstanceOf(RestartOutcome.Done.class);
  }

  @Test
  void anEditOfCommentsDoesNotMakeARightSumPassForAShortOne() {
    String text = HOURLY + "\n//\0sums count every fact";
    Deployment program = ann.deploy("p", text, EarlierPlanner.compile(fleet.genesis(), text));
    ann.replace(program, HOURLY + "// a remark");
    Deployment edited = ann.now("p");

    assertThat(edited.source()).contains("a remark");
    assertThat(Planned.of(edited, fleet.genesis()).unusable()).isEmpty();
  }

  @Test
  void allOthersKeepTheirRuns() {
    List<String> earlier =
        List.of(
            HOURLY.replace("route_stop(\"r\", d), ", ""),
            HOURLY + "\n//\0sums count every fact",
            HOURLY.replace(" o(", " unused(").replace("\no(", "\nunused(").replace(".output o", "")
                + ScriptedFleet.QUIET,
            QUIET.replace(", z)", ", \"UTC\")"));
    for (String text : earlier) {
      ann.deploy("p" + earlier.indexOf(text), text, EarlierPlanner.compile(fleet.genesis(), text));
    }
    ann.deploy("sum", HOURLY);
    ann.deploy("zone", QUIET);
    var before = fleet.catalog.fleet().programs();
    fleet.world.run(30_000);

    assertThat(fleet.catalog.fleet().programs()).isEqualTo(before).hasSize(6);
    assertThat(before.values())
        .allMatch(program -> fleet.tally("t0").node().suspended(program).isEmpty());
  }

  /** A count takes facts that agree in its variables for one, as those sums did. */
  private Deployment deployWithShortSum(String text) {
    CompiledProgram plan = EarlierPlanner.compile(fleet.genesis(), text.replace("sum 1", "count"));
    fleet.catalog.apply(new Change.AddProgram("p", text, 0, true).with(plan));
    return ann.now("p");
  }

  private void scanTwoAtOnce(long at) {
    fleet.scan("A" + at, "d000", at, "arrive");
    fleet.scan("B" + at, "d000", at, "arrive");
  }
}

package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static dev.tallymark.simulator.ScriptedFleet.site;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.engine.Values;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.tally.Tally;
import dev.tallymark.tally.replace.ReplaceOutcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** B7: answers that wait for a close which their own rule does not need. */
class NeedlessWaitsTest {
  private static final String UNSEEN_ELSEWHERE =
      """
      .decl unseen(parcel: symbol) .output unseen
      unseen(p) :- scan{parcel: p, depot: "d000", at: t},
                   !{ scan{parcel: p, depot: d, at: u}, d != "d001", t < u, u <= t + 24h }.
      """;

  private final ScriptedFleet fleet = new ScriptedFleet(2, 1, 1);

  @Test
  void aDepotThatARuleExcludesIsNotAwaited() {
    Deployment program = deployWithItsPlan();
    fleet.scan("lost", "d000", 1, "arrive");
    fleet.close(30 * HOUR, "d000");

    assertThat(fleet.answers("t0", program))
        .as("while d001 is silent")
        .containsExactly(List.of("lost"));
  }

  /** As a real deploy does. The depots of a fleet of two learn from it that one is excluded. */
  private Deployment deployWithItsPlan() {
    var source = new Source("unseen", UNSEEN_ELSEWHERE);
    fleet.catalog.apply(
        new Change.AddProgram("unseen", UNSEEN_ELSEWHERE, 0, true)
            .with(
                CompiledProgram.compile(ScriptedFleet.SCHEMA, 1, source, StartPoint.BEGINNING)
                    .orElseThrow()));
    fleet.settle();
    return requireNonNull(fleet.catalog.fleet().programs().get("unseen"));
  }

  @Test
  void aBoundedMinWaitsOnlyForTheFactThatItFound() {
    Deployment program =
        fleet.deploy(
            "found",
            """
            .decl found(parcel: symbol, at: time) .output found
            found(p, m) :- scan{parcel: p, at: t}, m = min u : { scan{parcel: p, at: u}, t < u, u <= t + 30d }.
            """);
    fleet.scan("P", "d000", 1, "arrive");
    fleet.scan("P", "d001", HOUR, "arrive");
    fleet.close(2 * HOUR, "d000", "d001");

    assertThat(fleet.answers("t0", program))
        .as("before its bound is closed")
        .containsExactly(List.of("P", HOUR));
  }

  @Test
  void soDoesOneOfAnEarlierBuildOnceItIsReplacedWithAComment() {
    assertThat(foundAfterAReplacementThatAdds("// planned again")).containsExactly(List.of(HOUR));
  }

  @Test
  @KnownBug("after the same text")
  void orByTheSameText() {
    assertThat(foundAfterAReplacementThatAdds(""))
        .as("after the same text")
        .containsExactly(List.of(HOUR));
  }

  private List<List<Object>> foundAfterAReplacementThatAdds(String comment) {
    String text =
        """
        .decl found(at: time) .output found
        found(m) :- scan{parcel: p, at: t}, m = min u : { scan{parcel: p, at: u}, t < u, u <= t + 30d }.
        """;
    var ann = new Reviser(fleet, "t0");
    Deployment program = ann.deploy("found", text, EarlierPlanner.compile(fleet.genesis(), text));
    fleet.close(0, "d000", "d001");
    assertThat(ann.replace(program, text + comment)).isInstanceOf(ReplaceOutcome.Done.class);
    fleet.scan("P", "d000", 1, "arrive");
    fleet.scan("P", "d001", HOUR, "arrive");
    fleet.close(2 * HOUR, "d000", "d001");
    return fleet.answers("t0", program);
  }

  @Test
  void soDoesOneOverAWholeRoute() {
    Deployment program =
        fleet.deploy(
            "next",
            """
            .decl next(at: time) .output next
            next(m) :- scan{route: r, at: t}, m = min u : { scan{route: r, at: u}, t < u, u <= t + 30d }.
            """);
    fleet.scan("P", "d000", 1, "arrive");
    fleet.scan("Q", "d001", HOUR, "arrive");
    fleet.close(2 * HOUR, "d000", "d001");

    assertThat(fleet.answers("t0", program))
        .as("before the route's bound is closed")
        .containsExactly(List.of(HOUR));
  }

  @Test
  void soDoesOneUpToADeadlineOfItsRow() {
    Deployment program =
        fleet.deploy(
            "next",
            """
            .decl next(at: time) .output next
            next(m) :- scan{parcel: p, at: t, due: due},
                       m = min u : { scan{parcel: p, at: u}, t < u, u <= due }.
            """);
    byte[] row = Values.encode(List.of("P", "d000", 1L, "r", "arrive", 99 * HOUR, "a signer"));
    fleet
        .member(site("d000").getFirst())
        .call(node -> node.append(0, List.of(row), false, _ -> {}));
    fleet.settle();
    fleet.scan("P", "d001", HOUR, "arrive");
    fleet.close(2 * HOUR, "d000", "d001");

    assertThat(fleet.answers("t0", program))
        .as("before the deadline is closed")
        .containsExactly(List.of(HOUR));
  }

  @Test
  @KnownBug("before the day is closed")
  void soDoesARoutesFirstScanOfADay() {
    Deployment program =
        fleet.deploy(
            "first",
            """
            .decl first(at: time) .output first
            first(m) :- scan{route: r, at: t}, w = bucket(t, 1d),
                        m = min u : { scan{route: r, at: u}, bucket(u, 1d) = w }.
            """);
    fleet.scan("P", "d000", HOUR, "arrive");
    fleet.close(2 * HOUR, "d000", "d001");

    assertThat(fleet.answers("t0", program))
        .as("before the day is closed")
        .containsExactly(List.of(HOUR));
  }

  @Test
  @KnownBug("while only d001 is silent")
  void aListedDepotThatHasNotJoinedDoesNotMakeItsGroupWaitForAll() {
    Deployment program =
        fleet.deploy(
            "unseen",
            """
            .decl hub(depot: symbol, doors: number)
            hub("d000", 3). hub("planned", 3).
            """
                + UNSEEN_ELSEWHERE.replace("d != \"d001\"", "hub(d, _)"));
    fleet.scan("lost", "d000", 1, "arrive");
    fleet.close(30 * HOUR, "d000");

    assertThat(fleet.answers("t0", program))
        .as("while only d001 is silent")
        .containsExactly(List.of("lost"));
  }

  /** Else no other depot need ever hear of the newcomer. */
  @Test
  void anExcludedDepotLetsNoNewcomerJoinBelowTheAnswersThatPassedIt() {
    Deployment program = deployWithItsPlan();
    fleet.scan("lost", "d000", 1, "arrive");
    fleet.close(HOUR, "d001");
    fleet.close(30 * HOUR, "d000");
    assertThat(fleet.answers("t0", program)).containsExactly(List.of("lost"));

    site("d000").forEach(member -> fleet.catalog.setCutOff(member, true));
    fleet.catalog.apply(new Change.AddSite("d002", site("d002"), "a hash"));
    fleet.startDepot("d002");
    fleet.world.run(30_000);
    assertThat(requireNonNull(fleet.catalog.fleet().sites().get("d002")).joinedAt()).isEmpty();

    site("d000").forEach(member -> fleet.catalog.setCutOff(member, false));
    fleet.world.run(30_000);
    assertThat(requireNonNull(fleet.catalog.fleet().sites().get("d002")).joinedAt())
        .hasValue(30 * HOUR);
  }

  @Test
  void aTickForAnEmptyGroupOfDepotsWaitsForNoCloseOfTheirStream() {
    Deployment program =
        fleet.deploy(
            "idle",
            """
            .decl idle(hour: time) .output idle
            idle(w) :- tick(1h, w), !{ region(d, "nowhere"), scan{depot: d, at: t}, bucket(t, 1h) = w }.
            """);
    fleet.closeOneStream("dispatch", 1, "d000");
    List<List<Object>> early = fleet.answers("t0", program);
    fleet.closeOneStream("scan", 1, "d000");

    assertThat(fleet.answers("t0", program)).containsExactly(List.of(0L));
    assertThat(early).as("before any close of scan").containsExactly(List.of(0L));
  }

  @Test
  void norDoesARuleThatCountsItsRows() {
    assertThat(idlersBeside(1, HOUR)).hasSize(61).allMatch(row -> row.getLast().equals(3L));
  }

  /** The rows that do wait fill the earlier stage, which then makes no more ticks. */
  @Test
  void thatRuleDoesNotCountOnTicksThatAreNotMade() {
    assertThat(idlersBeside(2_000, 20 * HOUR))
        .isNotEmpty()
        .allMatch(row -> row.getLast().equals(3L));
  }

  private static List<List<Object>> idlersBeside(int waitingRows, long closed) {
    var several = new ScriptedFleet(2, 2, 2);
    Deployment program = several.deploy("idle", idlers(waitingRows));
    several.closeOneStream("dispatch", closed, "d000");
    return several.answers("t0", program);
  }

  /**
   * A stage of an earlier build, or what it has saved, does not say how far its ticks have come.
   */
  @Test
  void thePlanOfAnEarlierBuildCountsOnNoTickBeyondTheCloses() {
    var several = new ScriptedFleet(2, 2, 2);
    var source = new Source("idle", idlers(1));
    Compiler.Compiled own =
        Compiler.compile(ScriptedFleet.SCHEMA, source, new Layout.Fleet(2), StartPoint.BEGINNING)
            .orElseThrow();
    Plan plan = own.plan();
    var earlier = new Plan(plan.schema(), plan.stages(), plan.outputs(), plan.streams(), true);
    several.catalog.apply(
        new Change.AddProgram("idle", idlers(1), 0, true)
            .with(CompiledProgram.of(source, earlier, own.lookBack()).orElseThrow()));
    Deployment program = requireNonNull(several.catalog.fleet().programs().get("idle"));

    several.closeOneStream("dispatch", HOUR, "d000");
    assertThat(several.answers("t0", program)).isEmpty();

    several.closeOneStream("scan", HOUR, "d000");
    assertThat(several.answers("t0", program))
        .hasSize(61)
        .allMatch(row -> row.getLast().equals(3L));
  }

  private static String idlers(int waitingRows) {
    return """
            .decl line(route: symbol, n: number)
            line("none", n) :- n = range(0, 3).
            line("r", n) :- n = range(0, %d).
            .decl idle(route: symbol, n: number, minute: time)
            idle(r, n, w) :- line(r, n), tick(1m, w),
                             !{ route_stop(r, d), scan{route: r, depot: d, at: t}, bucket(t, 1m) = w }.
            .decl idlers(minute: time, n: number) .output idlers
            idlers(w, k) :- w = range(0, 1200) * 1m, k = count : { idle("none", _, w) }.
            """
        .formatted(waitingRows);
  }

  @Test
  void ticksDoNotPileUpForAGroupWhoseStreamNobodyCloses() {
    fleet.world.setWallMillis(365 * 24 * HOUR);
    Deployment program =
        fleet.deploy(
            "idle",
            """
            .decl idle(n: number, minute: time) .output idle
            idle(n, w) :- n = range(0, 50), tick(1m, w),
                          !{ route_stop("r", d), scan{depot: d, at: t}, bucket(t, 1m) = w }.
            """);

    fleet.closeOneStream("dispatch", 300 * 24 * HOUR, "d000");

    var usage = new ArrayList<Tally.Usage>();
    fleet.settle();
    fleet.tally("t0").call(node -> node.usage(program, usage::add));
    fleet.settle();
    assertThat(usage.getFirst().meters().orElseThrow().stateBytes()).isLessThan(20 << 20);
    fleet.close(HOUR - 1, "d000", "d001");
    assertThat(fleet.answers("t0", program)).hasSize(50 * 60);
  }

  @Test
  void aDepotThatATableDoesNotListIsNotAwaited() {
    Deployment program =
        fleet.deploy(
            "unseen",
            """
            .decl hub(depot: symbol, doors: number)
            hub("d000", 3).
            """
                + UNSEEN_ELSEWHERE.replace("d != \"d001\"", "hub(d, _)"));
    fleet.scan("lost", "d000", 1, "arrive");

    fleet.close(30 * HOUR, "d000");

    assertThat(fleet.answers("t0", program)).containsExactly(List.of("lost"));
  }

  /** The first plan waits for every depot, as earlier builds made it. The table has no rows. */
  @Test
  void aRunThatIsPlannedAgainForThatTableLosesNoRow() {
    var earlier = new Source("unseen", UNSEEN_ELSEWHERE);
    String rules = UNSEEN_ELSEWHERE.replace("d != \"d001\"", "region(d, _)");
    fleet.catalog.apply(
        new Change.AddProgram("unseen", rules, 0, true)
            .with(
                CompiledProgram.compile(ScriptedFleet.SCHEMA, 1, earlier, StartPoint.BEGINNING)
                    .orElseThrow()));
    fleet.scan("lost", "d000", 1, "arrive");
    fleet.close(HOUR, "d000", "d001");
    Deployment old = requireNonNull(fleet.catalog.fleet().programs().get("unseen"));
    assertThat(fleet.answers("t0", old)).isEmpty();

    StartPoint later = old.startAfter(fleet.progressOf("t0", old));
    fleet.catalog.apply(
        new Change.ResumeProgram(
            old.id(), 1, CompiledProgram.compile(old, fleet.genesis(), later)));
    fleet.close(30 * HOUR, "d000", "d001");

    assertThat(fleet.answers("t0", requireNonNull(fleet.catalog.fleet().programs().get("unseen"))))
        .containsExactly(List.of("lost"));
  }

  /** The inner negation waits for every depot, although the outer one reads only d000. */
  @Test
  void aNegationAboveAnEmptyTableWaitsAsLongAsTheRowsBeneathIt() {
    Deployment program =
        fleet.deploy(
            "moving",
            """
            .decl hub(depot: symbol, doors: number)
            hub("d000", 3).
            .decl still(parcel: symbol, at: time)
            still(p, t) :- hub(h, _), scan{parcel: p, depot: h, at: t},
                           !{ hub(d, _), region(d, _), scan{parcel: p, depot: d, at: u}, u = t }.
            .decl moving(parcel: symbol) .output moving
            moving(p) :- scan{parcel: p, at: t},
                         !{ hub(e, _), scan{parcel: p, depot: e, at: u}, u = t, still(p, t) }.
            """);
    fleet.scan("P", "d000", 1, "arrive");

    fleet.close(HOUR, "d000");

    assertThat(fleet.answers("t0", program)).isEmpty();
  }

  @Test
  void theRowsOfASlidingWindowAreCountedWhenItEnds() {
    Deployment program =
        fleet.deploy(
            "busy",
            """
            .decl on(parcel: symbol, start: time)
            on(p, w) :- scan{parcel: p, at: t}, w = hop(t, 2h, 1h).
            .decl busy(start: time, parcels: number) .output busy
            busy(w, n) :- on(_, w), n = count : { on(_, w) }.
            """);
    fleet.scan("P", "d000", HOUR, "arrive");

    fleet.close(2 * HOUR - 1, "d000", "d001");

    assertThat(fleet.answers("t0", program))
        .as("at the end of the window")
        .containsExactly(List.of(0L, 1L));
  }

  /** A later row refutes the scan already, so no close could make it an answer. */
  @Test
  void waitingNamesNobodyForACandidateThatIsRefuted() {
    assertThat(waitingBeside(1)).isEmpty();
  }

  @Test
  @KnownBug("beside 60000 packings")
  void norIfItsProgramKeepsMuch() {
    assertThat(waitingBeside(60_000)).as("beside 60000 packings").isEmpty();
  }

  private List<Tally.Waiting> waitingBeside(int packings) {
    Deployment program =
        fleet.deploy(
            "unseen",
            """
            .decl boxed(parcel: symbol, box: number, at: time)
            boxed(p, n, t) :- scan{parcel: p, at: t, status: "pack", signer: s}, s != "nobody", n = range(0, %d).
            .decl unseen(parcel: symbol) .output unseen
            unseen(p) :- scan{parcel: p, at: t, status: s}, s != "pack",
                         !{ boxed(p, n, l), l <= t + 1h, scan{parcel: p, at: u}, l + n < u, t - 1h < l, u <= t + 24h }.
            """
                .formatted(packings));
    fleet.scan("P", "d000", 1, "pack");
    fleet.scan("P", "d000", 2, "arrive");
    fleet.settle();
    var replies = new ArrayList<Optional<List<Tally.Waiting>>>();
    fleet.tally("t0").call(node -> node.waiting(program, replies::add));
    fleet.settle();
    return replies.getFirst().orElseThrow();
  }
}

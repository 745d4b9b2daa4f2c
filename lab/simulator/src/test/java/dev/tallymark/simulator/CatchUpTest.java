package dev.tallymark.simulator;

import static dev.tallymark.simulator.Reviser.done;
import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.engine.Values;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.tally.Tally;
import dev.tallymark.tally.replace.ReplaceOutcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the answer logs make of a change: marks, stamps, first totals and versions. */
class CatchUpTest {
  private static final String MISSING =
      """
      .decl o(parcel: symbol, at: time) .output o
      o(p, t) :- scan{parcel: p, at: t}, !{ scan{parcel: p, at: u}, t < u, u <= t + %dh }.
      """;

  /** The total comes first, so that no prefix of a row is its key. */
  private static final String COUNT =
      """
      .decl o(scans: number, parcel: symbol, start: time) .output o
      o(n, p, w) :- scan{parcel: p, depot: "d000", at: t}, w = bucket(t, 10h),
          n = count : { scan{parcel: p, %s at: u}, w <= u, u < w + %s }.
      """;

  private static final String EVERYWHERE = COUNT.formatted("", "10h");
  private static final String AT_ONE_DEPOT = COUNT.formatted("depot: \"d000\",", "20h");

  private final ScriptedFleet fleet = new ScriptedFleet(2, 3, 1);
  private final Reviser ann = new Reviser(fleet, "t0");

  @Test
  void aRowThatCatchesUpIsMarkedAndComesAfterTheProgressOfTheChange() {
    Deployment program = ann.deploy("p", MISSING.formatted(24));
    fleet.scan("past", "d000", HOUR, "arrive");
    fleet.scan("open", "d000", 10 * HOUR, "arrive");
    fleet.scan("later", "d000", 20 * HOUR, "arrive");
    close(30);
    String cursor = fleet.events("t0", program, Optional.empty()).getLast().cursor();

    assertThat(ann.replace(program, MISSING.formatted(12))).isEqualTo(done(30 * HOUR, "p"));
    close(40);
    fleet.tally("t1").crash();
    fleet.tally("t1").start();
    fleet.tally("t2").wipe();
    fleet.tally("t2").start();
    fleet.world.run(60_000);

    for (String node : List.of("t0", "t1", "t2")) {
      assertThat(answers(node, program, Optional.of(cursor)))
          .map(one -> List.of(Values.decode(one.values()).getFirst(), one.stamp(), one.catchUp()))
          .containsExactlyInAnyOrder(
              List.of("open", 30 * HOUR + 1, true), List.of("later", 32 * HOUR, false));
    }
  }

  @Test
  void manyTotalsThatHaveWaitedEnterTheLogAFewAtATime() {
    Deployment program = ann.deploy("p", EVERYWHERE);
    ann.replace(program, AT_ONE_DEPOT, 15 * HOUR);
    int parcels = 5_000;
    fleet.scans(
        IntStream.range(0, parcels).mapToObj(i -> "P" + i).toList(), "d000", 22 * HOUR, "arrive");
    fleet.close(50 * HOUR, "d000");
    assertThat(ann.rowsAt("t0", program)).isEmpty();
    Tally.Subscription reader =
        fleet.tally("t0").node().subscribe(program, Optional.empty(), () -> {});
    var lengths = new ArrayList<>(List.of(0L));

    fleet.member("d001-a").call(depot -> depot.close(50 * HOUR, List.of(0), _ -> {}));
    fleet.world.runUntil(
        () -> lengths.add(reader.logLength()) && lengths.getLast() == parcels, 5_000);

    assertThat(fleet.answers("t0", program)).hasSize(parcels).doesNotHaveDuplicates();
    assertThat(
            IntStream.range(1, lengths.size())
                .mapToLong(i -> lengths.get(i) - lengths.get(i - 1))
                .max()
                .orElseThrow())
        .as("the most that came in one step")
        .isLessThan(parcels / 2);
  }

  @Test
  void aScheduledChangeGivesNoneBeforeItsTimeAndCanBeOverridden() {
    Deployment program = ann.deploy("p", MISSING.formatted(24));
    fleet.scan("found later", "d000", 10 * HOUR, "arrive");
    ann.replace(program, MISSING.formatted(2), 30 * HOUR);
    close(20);
    assertThat(ann.rowsAt("t0", program)).isEmpty();

    assertThat(ann.replace(program, MISSING.formatted(48))).isEqualTo(done(20 * HOUR, "p"));
    fleet.scan("found later", "d000", 50 * HOUR, "arrive");
    close(90);

    assertThat(ann.rowsAt("t0", program)).isEmpty();
  }

  @Test
  void aRowThatWaitedAtAPeerIsNotTakenOnceItsVersionIsOverridden() {
    Deployment program = ann.deploy("p", EVERYWHERE);
    ann.replace(program, AT_ONE_DEPOT, 15 * HOUR);
    fleet.scan("B", "d000", 12 * HOUR, "arrive");
    fleet.close(50 * HOUR, "d000");
    fleet.world.run(60_000);

    // The peers vote for the next change, and do not hear that it was made.
    var bob = new Reviser(fleet, "t2");
    List<ReplaceOutcome> outcome =
        bob.begin(program, COUNT.formatted("status: \"none\",", "10h"), OptionalLong.of(15 * HOUR));
    List<String> peers = List.of("t0", "t1");
    fleet.world.runUntil(
        () ->
            peers.stream()
                .noneMatch(node -> fleet.catalogOf(node).current().revisions().fences().isEmpty()),
        5_000);
    peers.forEach(node -> fleet.catalog.setCutOff(node, true));
    assertThat(bob.finish(outcome)).isEqualTo(done(15 * HOUR, "p"));
    fleet.tally("t2").wipe();
    fleet.tally("t2").start();
    fleet.world.run(15_000);
    peers.forEach(node -> fleet.catalog.setCutOff(node, false));
    close(90);

    assertThat(ann.rowsAt("t2", program)).noneMatch(row -> row.endsWith("v2"));
  }

  @Test
  void aRowOfTablesAloneThatWaitsForTheStartReachesAnEmptiedNode() {
    String listed = "o(\"listed\", 0).";
    Deployment program = ann.deploy("p", MISSING.formatted(2) + listed, StartPoint.at(20 * HOUR));
    close(5);
    fleet.world.run(60_000);

    fleet.tally("t2").wipe();
    fleet.tally("t2").start();
    fleet.world.run(60_000);
    close(30);

    for (String node : List.of("t0", "t1", "t2")) {
      assertThat(ann.rowsAt(node, program)).as(node).containsExactly("listed v1");
    }
  }

  @Test
  void aNewTotalWaitsUntilTheOldVersionHasGivenAllOfItsOwn() {
    itWaitsThrough("nothing");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a restart", "a lost disk"})
  void itWaitsThrough(String meanwhile) {
    Deployment program = ann.deploy("p", EVERYWHERE);
    ann.replace(program, AT_ONE_DEPOT, 15 * HOUR);
    fleet.scan("A", "d000", HOUR, "arrive");
    fleet.scan("B", "d000", 12 * HOUR, "arrive");
    fleet.close(50 * HOUR, "d000");
    fleet.world.run(60_000);
    assertThat(ann.rowsAt("t2", program)).isEmpty();
    switch (meanwhile) {
      case "a restart" -> fleet.tally("t2").crash();
      case "a lost disk" -> fleet.tally("t2").wipe();
      default -> {}
    }
    if (!fleet.tally("t2").isUp()) {
      fleet.tally("t2").start();
    }
    fleet.world.run(60_000);

    fleet.scan("A", "d001", 2 * HOUR, "depart");
    close(50);

    for (String node : List.of("t0", "t2")) {
      assertThat(fleet.answers(node, program))
          .containsExactlyInAnyOrder(List.of(2L, "A", 0L), List.of(1L, "B", 10 * HOUR));
    }
  }

  /** There are more than a log indexes in one step. */
  @Test
  void manyKeysKeepTheirFirstTotalsThroughTwoChanges() {
    List<String> parcels = IntStream.range(0, 2_500).mapToObj(i -> "P" + i).toList();
    Deployment program = ann.deploy("p", EVERYWHERE);
    fleet.scans(parcels, "d000", HOUR, "arrive");
    close(10);
    ann.replace(program, AT_ONE_DEPOT);
    fleet.scans(parcels, "d000", 11 * HOUR, "arrive");
    close(30);
    ann.replace(program, COUNT.formatted("", "40h"));
    fleet.scans(parcels, "d000", 31 * HOUR, "arrive");
    close(100);

    assertThat(ann.progressAt("t1", program)).isEqualTo(100 * HOUR);
    assertThat(fleet.answers("t1", program))
        .hasSize(3 * parcels.size())
        .allMatch(row -> row.getFirst().equals(1L));
  }

  @Test
  void aSealedRowBearsTheFirstVersionThatGivesItHoweverSlowThatIs() {
    Deployment program = ann.deploy("p", MISSING.formatted(2));
    ann.replace(program, MISSING.formatted(12), 5 * HOUR);
    fleet.catalog.apply(new Change.ResumeProgram(oldRun().id(), 0));
    fleet.scan("A", "d000", HOUR, "arrive");
    close(20);

    fleet.catalog.apply(new Change.ResumeProgram(oldRun().id(), 1));
    fleet.world.run(10_000);

    assertThat(ann.rowsAt("t1", program)).containsExactly("A v1");
  }

  @Test
  void aStreamedRowOfTheNewVersionWaitsForNoSilentDepot() {
    Deployment program = ann.deploy("p", Reviser.hits("arrive"));
    ann.replace(program, Reviser.hits("depart"), 5 * HOUR);

    fleet.scan("A", "d000", 6 * HOUR, "depart");
    fleet.settle();

    assertThat(ann.rowsAt("t1", program)).containsExactly("A v2");
  }

  @Test
  void norDoesASealedRowWaitForAStreamThatOnlyAnotherRuleReads() {
    String packed = "o(p, t) :- packed{item: p, at: t}.";
    Deployment program = ann.deploy("p", MISSING.formatted(2) + packed);
    ann.replace(program, MISSING.formatted(3) + packed, 5 * HOUR);

    fleet.scan("A", "d000", 6 * HOUR, "arrive");
    List.of("d000", "d001").forEach(depot -> fleet.closeOneStream("scan", 20 * HOUR, depot));
    fleet.world.run(10_000);

    assertThat(ann.rowsAt("t1", program)).containsExactly("A v2");
  }

  @Test
  @KnownBug("before `packed` is closed")
  void evenIfItShowsNoTime() {
    String rules = MISSING.replace("o(p, t)", "o(p, 0)") + "o(p, t) :- packed{item: p, at: t}.";
    Deployment program = ann.deploy("p", rules.formatted(2));
    ann.replace(program, rules.formatted(3), 5 * HOUR);

    fleet.scan("A", "d000", 6 * HOUR, "arrive");
    List.of("d000", "d001").forEach(depot -> fleet.closeOneStream("scan", 20 * HOUR, depot));
    fleet.world.run(10_000);

    assertThat(ann.rowsAt("t1", program)).as("before `packed` is closed").containsExactly("A v2");
  }

  @Test
  void norDoesANewTotalOnceTheOldVersionHasEnded() {
    Deployment program = ann.deploy("p", EVERYWHERE);
    ann.replace(program, AT_ONE_DEPOT, 15 * HOUR);
    close(16);

    fleet.scan("A", "d000", 21 * HOUR, "arrive");
    fleet.close(50 * HOUR, "d000");
    fleet.world.run(60_000);

    assertThat(ann.rowsAt("t1", program)).containsExactly("1 v2");
  }

  @Test
  void anEditOfCommentsAndNamesMakesNoVersionButIsKept() {
    String seen = ".decl o(parcel: symbol) .output o o(p) :- scan{parcel: p}.";
    String edited = "// every parcel\n" + seen.replace("o(p)", "o(q)").replace(": p}", ": q}");
    Deployment program = ann.deploy("p", seen);
    fleet.scan("A", "d000", HOUR, "arrive");
    close(5);

    assertThat(ann.replace(program, edited)).isInstanceOf(ReplaceOutcome.Done.class);
    fleet.scan("B", "d000", 6 * HOUR, "arrive");
    close(9);

    assertThat(ann.now("p").source()).isEqualTo(edited);
    assertThat(ann.now("p").id()).isEqualTo(program.id());
    assertThat(ann.rowsAt("t1", program)).containsExactly("A v1", "B v1");
  }

  @Test
  void twoChangesOfASuspendedProgramCatchUpFromWhereItFirstStopped() {
    Deployment program = suspendedAtHour30();
    fleet.scan("A", "d000", 31 * HOUR, "arrive");
    assertThat(ann.replace(program, MISSING.formatted(12), 60 * HOUR))
        .isEqualTo(done(60 * HOUR, "p"));
    close(50);
    awaitSuspension();

    assertThat(ann.replace(program, MISSING.formatted(11), 60 * HOUR))
        .isEqualTo(done(60 * HOUR, "p"));
    resumeAndClose();

    assertThat(ann.now("p").history().getLast().stoppedAt()).isEqualTo(30 * HOUR);
    assertThat(ann.progressAt("t0", program)).isEqualTo(100 * HOUR);
    assertThat(ann.rowsAt("t0", program)).containsExactlyInAnyOrder("first v1", "open v3", "A v3");
  }

  @Test
  void whatIsFinalDuringASuspensionCatchesUpThoughItWasNotAwaited() {
    Deployment program = suspendedAtHour30();
    String longer = MISSING.formatted(32).replace("o(p, t) :-", "o(p, t - 1h) :-");

    assertThat(ann.replace(program, longer, 40 * HOUR)).isEqualTo(done(40 * HOUR, "p"));
    resumeAndClose();

    assertThat(ann.rowsAt("t0", program))
        .containsExactlyInAnyOrder("first v1", "first v2", "open v2");
  }

  @Test
  void aSuspendedProgramThatEveryNodeHasLostGivesItsOldAnswersAgain() {
    Deployment program = suspendedAtHour30();
    fleet.scan("later", "d000", 31 * HOUR, "arrive");
    close(32);
    loseEveryDisk();
    awaitSuspension();

    assertThat(ann.replace(program, MISSING.formatted(12))).isInstanceOf(ReplaceOutcome.Done.class);
    resumeAndClose();

    assertThat(ann.now("p").history().getLast().stoppedAt()).isEqualTo(32 * HOUR);
    assertThat(ann.rowsAt("t0", program))
        .containsExactlyInAnyOrder("first v1", "open v2", "later v2");
  }

  @Test
  void soDoesOneThatHadStreamedPastItsProgressAndWasReplaced() {
    Deployment program = ann.deploy("p", Reviser.hits("arrive"));
    fleet.scan("behind", "d000", HOUR, "arrive");
    close(30);
    fleet.scan("ahead", "d000", 31 * HOUR, "arrive");
    fleet.settle();
    fleet.catalog.apply(new Change.ResumeProgram(program.id(), 0));
    awaitSuspension();
    assertThat(ann.replace(program, Reviser.hits("depart"), 40 * HOUR))
        .isEqualTo(done(40 * HOUR, "p"));
    resumeAndClose();
    assertThat(ann.rowsAt("t0", program)).containsExactly("behind v1", "ahead v1");

    loseEveryDisk();

    assertThat(ann.rowsAt("t0", program)).contains("behind v1");
    assertThat(ann.rowsAt("t0", program)).as("a row that was delivered").contains("ahead v1");
  }

  @Test
  void soDoesOneThatHadMadeNoProgressAtAll() {
    streamsAgainWithNoProgress(true);
  }

  @Test
  void andOneThatWasReplacedWithNoHandover() {
    streamsAgainWithNoProgress(false);
  }

  private void streamsAgainWithNoProgress(boolean handover) {
    Deployment program = streamedAndSuspended(Reviser.hits("arrive"));
    if (handover) {
      ann.replace(program, Reviser.hits("depart"), 40 * HOUR);
    } else {
      ann.replaceWithoutHandover(program, Reviser.hits("depart"), OptionalLong.of(40 * HOUR));
    }
    resume();

    loseEveryDisk();
    close(100);

    assertThat(ann.rowsAt("t0", program)).containsExactly("ahead v1");
    assertThat(ann.progressAt("t0", program)).isEqualTo(100 * HOUR);
    assertThat(ann.now("p").earlierRuns()).isEmpty();
  }

  @Test
  void theOldRulesDoNotRunAgainWhileSomeNodeHasTheirRows() {
    Deployment program = streamedAndSuspended(Reviser.hits("arrive"));
    ann.replace(program, Reviser.hits("depart"), 40 * HOUR);
    fleet.scan("never sent", "d001", 20 * HOUR, "arrive");
    resume();
    for (String node : List.of("t0", "t1", "t2")) {
      fleet.tally(node).wipe();
      fleet.tally(node).start();
      fleet.world.run(60_000);
    }
    close(100);

    assertThat(ann.rowsAt("t0", program)).containsExactly("ahead v1");
    assertThat(ann.progressAt("t0", program)).isEqualTo(100 * HOUR);
  }

  @Test
  void theOldRulesRunAgainOnlyAsFarAsAnyNodeHadGiven() {
    Deployment program = streamedAndSuspended(Reviser.hits("arrive"));
    fleet.scan("never sent", "d000", 35 * HOUR, "arrive");
    ann.replace(program, Reviser.hits("depart"), 40 * HOUR);
    resumeAndClose();

    loseEveryDisk();

    assertThat(ann.rowsAt("t0", program)).containsExactly("ahead v1");
  }

  @Test
  void eachVersionThatWasStoppedGivesItsStreamedRowsAgain() {
    Deployment program = streamedAndSuspended(Reviser.hits("arrive"));
    ann.replace(program, Reviser.hits("depart"), 40 * HOUR);
    resume();
    fleet.scan("second", "d000", 41 * HOUR, "depart");
    fleet.settle();
    ann.now("p").runs().forEach(run -> fleet.catalog.apply(new Change.ResumeProgram(run.id(), 0)));
    fleet.scan("unseen", "d001", 60 * HOUR, "depart");
    awaitSuspension();
    ann.replace(program, Reviser.hits("deliver"), 50 * HOUR);
    resumeAndClose();
    assertThat(ann.rowsAt("t0", program)).containsExactly("ahead v1", "second v2");

    loseEveryDisk();

    assertThat(ann.rowsAt("t0", program)).containsExactlyInAnyOrder("ahead v1", "second v2");
    assertThat(ann.progressAt("t0", program)).isEqualTo(100 * HOUR);
  }

  @Test
  void aRerunGivesNoTotalInPlaceOfTheSuccessors() {
    String streamed = " .decl seen(parcel: symbol) .output seen seen(p) :- scan{parcel: p}.";
    Deployment program = streamedAndSuspended(EVERYWHERE + streamed);
    fleet.scan("A", "d000", HOUR, "arrive");
    fleet.scan("A", "d001", 2 * HOUR, "arrive");
    ann.replace(program, AT_ONE_DEPOT + streamed, 40 * HOUR);
    resumeAndClose();
    var given = fleet.answers("t0", program);
    assertThat(given).contains(List.of(1L, "A", 0L));

    loseEveryDisk();

    assertThat(fleet.answers("t0", program)).containsExactlyInAnyOrderElementsOf(given);
  }

  /** Its progress covers the time of a row that only the successor's catch-up would have given. */
  @Test
  void aSubscriberFromBeforeTheLossMissesNoRowThatTheRerunGivesFirst() {
    Deployment program = streamedAndSuspended(Reviser.hits("arrive"));
    fleet.scan("both", "d001", 20 * HOUR, "arrive");
    ann.replace(program, Reviser.hits("arrive").replace("\"arrive\"", "_"), 40 * HOUR);
    resume();
    close(35);
    assertThat(ann.progressAt("t0", program)).isEqualTo(35 * HOUR);
    String cursor = fleet.events("t0", program, Optional.empty()).getLast().cursor();

    loseEveryDisk();
    close(100);

    assertThat(answers("t0", program, Optional.of(cursor)))
        .map(one -> Values.decode(one.values()).getFirst())
        .contains("both");
  }

  @Test
  void aTableMakesNoVersionOfATextThatWasReplacedAtItsStart() {
    String reader =
        ".decl o(p: symbol) .output o o(p) :- scan{parcel: p, depot: d, status: \"%s\"}, region(d, _).";
    Deployment program = ann.deploy("p", reader.formatted("arrive"), StartPoint.at(3 * HOUR));
    ann.replace(program, reader.formatted("depart"), 3 * HOUR);

    assertThat(ann.putRegion("south", 2 * HOUR)).isEqualTo(done(2 * HOUR, "p"));

    assertThat(ann.now("p").history())
        .extracting(version -> version.source().contains("depart"))
        .containsExactly(false, true, true);
  }

  private Deployment streamedAndSuspended(String source) {
    Deployment program = ann.deploy("p", source);
    fleet.scan("ahead", "d000", 31 * HOUR, "arrive");
    fleet.settle();
    fleet.catalog.apply(new Change.ResumeProgram(program.id(), 0));
    awaitSuspension();
    return program;
  }

  @Test
  void aRestartOfEveryNodeDoesNotMakeItsOldRulesRun() {
    Deployment program = suspendedAtHour30();
    List.of("t0", "t1", "t2").forEach(node -> fleet.tally(node).crash());
    List.of("t0", "t1", "t2").forEach(node -> fleet.tally(node).start());
    fleet.world.run(120_000);

    assertThat(ann.replace(program, MISSING.formatted(12), 60 * HOUR))
        .isEqualTo(done(60 * HOUR, "p"));

    assertThat(ann.now("p").history().getLast().stoppedAt()).isEqualTo(30 * HOUR);
  }

  @Test
  void aRestartStopsACatchUpThatIsStuckAndKeepsWhatIsScheduled() {
    Deployment program = ann.deploy("p", MISSING.formatted(24));
    ann.replace(program, MISSING.formatted(12), 30 * HOUR);
    long catchUp = ann.now("p").earlierRuns().getLast().id();
    ann.replaceWithoutHandover(program, MISSING.formatted(1), OptionalLong.of(70 * HOUR));
    fleet.catalog.apply(new Change.ResumeProgram(catchUp, 0));
    fleet.scans(List.of("open", "found"), "d000", 10 * HOUR, "arrive");
    fleet.scan("found", "d000", 11 * HOUR, "arrive");
    close(25);
    awaitSuspension();
    fleet.scan("given up", "d000", 65 * HOUR, "arrive");
    fleet.scan("last", "d000", 80 * HOUR, "arrive");
    close(40);

    var outcome = new ArrayList<ReplaceOutcome>();
    fleet
        .tally("t0")
        .call(
            node -> node.replacements().restart(fleet.catalogOf("t0"), ann.now("p"), outcome::add));
    assertThat(ann.finish(outcome)).isInstanceOf(ReplaceOutcome.Done.class);
    close(81);

    assertThat(ann.rowsAt("t1", program))
        .map(row -> row.replaceAll(" v[24]", ""))
        .containsExactlyInAnyOrder("open", "found", "last v5");
  }

  @Test
  void rowsCatchUpAgainWhenEveryNodeHasLostThem() {
    Deployment program = ann.deploy("p", MISSING.formatted(24));
    fleet.scan("open", "d000", 10 * HOUR, "arrive");
    ann.replace(program, MISSING.formatted(12), 30 * HOUR);
    close(100);
    fleet.world.run(60_000);
    assertThat(ann.now("p").earlierRuns()).isEmpty();

    loseEveryDisk();

    assertThat(ann.progressAt("t0", ann.now("p"))).isEqualTo(100 * HOUR);
    assertThat(ann.rowsAt("t0", program)).containsExactly("open v2");
  }

  private void loseEveryDisk() {
    List<String> tallies = List.of("t0", "t1", "t2");
    tallies.forEach(node -> fleet.tally(node).wipe());
    tallies.forEach(node -> fleet.tally(node).start());
    fleet.world.run(120_000);
  }

  private Deployment suspendedAtHour30() {
    Deployment program = ann.deploy("p", MISSING.formatted(24));
    fleet.scan("first", "d000", HOUR, "arrive");
    fleet.scan("open", "d000", 10 * HOUR, "arrive");
    close(30);
    fleet.catalog.apply(new Change.ResumeProgram(program.id(), 0));
    awaitSuspension();
    return program;
  }

  private void resume() {
    ann.now("p").runs().forEach(run -> fleet.catalog.apply(new Change.ResumeProgram(run.id(), 1)));
    fleet.world.run(10_000);
  }

  private void resumeAndClose() {
    ann.now("p").runs().forEach(run -> fleet.catalog.apply(new Change.ResumeProgram(run.id(), 1)));
    close(100);
  }

  private void awaitSuspension() {
    fleet.world.runUntil(
        () -> fleet.tally("t0").node().suspended(ann.now("p")).isPresent(), 60_000);
    assertThat(fleet.tally("t0").node().suspended(ann.now("p"))).isPresent();
  }

  private Deployment oldRun() {
    return ann.now("p").earlierRuns().getFirst();
  }

  private List<Tally.Answer> answers(String node, Deployment program, Optional<String> cursor) {
    return fleet.events(node, program, cursor).stream()
        .filter(Tally.Answer.class::isInstance)
        .map(Tally.Answer.class::cast)
        .toList();
  }

  private void close(int hour) {
    fleet.close(hour * HOUR, "d000", "d001");
    fleet.world.run(10_000);
  }
}

package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.RestartOutcome;
import dev.tallymark.tally.RestartRequest;
import dev.tallymark.tally.RunToMove;
import dev.tallymark.tally.replace.ReplaceOutcome;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Facts are kept for 50 hours, and pickups are due long after that. */
class WaitsOnExpiredFactsTest {
  private static final String SCHEMA =
      """
      .stream scan(parcel: symbol blinded, depot: symbol owner, at: time clock, route: symbol, status: symbol, due: time, signer: symbol private)
      .static cancelled(parcel: symbol)
      .static holiday(day: time)
      .static grace(hours: number)
      .static sla(route: symbol, hours: number)
      .static promise(parcel: symbol, ordered: time, by: time)
      """;
  private static final String PICKUP =
      "scan{parcel: p, depot: d, at: t, route: r, due: e, status: \"pickup\"}";
  private static final String UNDONE =
      "!{ scan{parcel: p, at: u, status: \"done\"}, t < u, u <= e }";
  private static final String RETURNED_IN_TIME =
      "scan{parcel: p, at: u, status: \"returned\"}, t < u, u <= e";
  private static final String OUTPUT = ".decl o(parcel: symbol, due: time) .output o\n";
  private static final String LATE = rule("!cancelled(p), " + UNDONE);
  private static final String WARNING =
      ".decl soon(parcel: symbol) .output soon soon(p) :- %s, %s.\n"
          .formatted(PICKUP, UNDONE.replace("<= e", "<= e - 2h"));

  private final ScriptedFleet fleet =
      ScriptedFleet.seeded(Language.schema(new Source("schema", SCHEMA)).orElseThrow(), 1, 2, 2, 2);
  private final Reviser admin = new Reviser(fleet, "t0");

  static Stream<Arguments> readersOfCancellations() {
    return Stream.of(
            LATE,
            LATE.replace(", due: time)", ")").replace("o(p, e)", "o(p)"),
            LATE.replace("t < u", "t - 30m <= u"),
            LATE.replace("u <= e", "u <= e + 2h"),
            LATE.replace("due: e,", "due: e, signer: \"a signer\",")
                .replace("!canc", "r != \"x\", !canc"),
            OUTPUT
                + """
                .decl pickup, done(parcel: symbol, at: time, due: time)
                pickup(p, t, e) :- %s, !cancelled(p).
                done(p, u, e) :- scan{parcel: p, at: u, due: e, status: "done"}.
                done(p, u, e) :- scan{parcel: p, at: u, due: e, status: "returned"}.
                o(p, e) :- pickup(p, t, e), !{ done(p, u, _), t < u, u <= e }.
                """
                    .formatted(PICKUP),
            OUTPUT
                + """
                .decl late(parcel: symbol, due: time)
                late(p, e) :- %s, %s.
                o(p, e) :- late(p, e), !cancelled(p).
                """
                    .formatted(PICKUP, UNDONE),
            LATE
                + """
                .decl daily(day: time, n: number) .output daily
                daily(w, n) :- scan{at: t, status: "never"}, w = bucket(t, 1d),
                  n = count : { scan{parcel: q, at: u, status: "never"}, bucket(u, 1d) = w }.
                """)
        .flatMap(
            text ->
                Stream.of(LocalWork.AT_DEPOTS, LocalWork.ALL_ON_SHARDS)
                    .map(where -> Arguments.of(where, text)));
  }

  @ParameterizedTest
  @MethodSource("readersOfCancellations")
  void theyAlertWhenDueUnlessATableOrAFactStopsThem(LocalWork where, String text) {
    Deployment reader = deploy(text, where);
    pickUp(1, 200, "open", "first", "second", "doneEarly", "doneKept", "doneLate", "doneLast");
    done(10, "doneEarly");
    done(70, "doneKept");
    pickUp(80, 200, "recent");
    closeAndExpire(100);

    expectQuietly(put("cancelled", "first"));
    done(120, "doneLate");
    closeAndExpire(180);
    expectQuietly(put("cancelled", "second"));
    done(190, "doneLast");
    close(199);
    assertThat(admin.rowsAt("t1", reader)).isEmpty();
    close(210);

    assertThat(admin.rowsAt("t1", reader)).containsExactlyInAnyOrder("open v3", "recent v3");
    assertThat(admin.now("o").startPoint().scope().gaveUpBefore()).isEqualTo(Time.NEVER);
  }

  @ParameterizedTest
  @EnumSource(names = {"AT_DEPOTS", "ALL_ON_SHARDS"})
  void aHolidayStopsThoseOfItsDay(LocalWork where) {
    Deployment reader = deploy(rule("!holiday(bucket(e, 1d)), " + UNDONE), where);
    pickUp(1, 200, "onHoliday");
    pickUp(1, 220, "dayAfter");
    closeAndExpire(100);

    expectQuietly(put("holiday", 192 * HOUR));
    close(230);

    assertThat(admin.rowsAt("t1", reader)).containsExactly("dayAfter v2");
  }

  @ParameterizedTest
  @EnumSource(names = {"AT_DEPOTS", "ALL_ON_SHARDS"})
  void aTableThatMovesTheirDeadlinesIntoThePastHasThemCatchUp(LocalWork where) {
    put("grace", 100L);
    Deployment reader = deploy(rule("grace(h), " + UNDONE.replace("<= e", "<= e + h * 1h")), where);
    pickUp(1, 60, "overdue", "done");
    pickUp(1, 120, "open");
    done(10, "done");
    closeAndExpire(100);

    expectQuietly(put("grace", 1L));
    close(101);
    assertThat(admin.rowsAt("t1", reader)).singleElement().asString().startsWith("overdue");
    close(121);

    assertThat(fleet.answers("t1", reader))
        .containsExactly(List.of("overdue", 60 * HOUR), List.of("open", 120 * HOUR));
  }

  @ParameterizedTest
  @EnumSource(names = {"ON_SHARDS", "ALL_ON_SHARDS"})
  void anEditDecidesThemByItsOwnRules(LocalWork where) {
    Deployment reader = deploy(rule(UNDONE), where);
    pickUp(1, 200, "open", "inGrace", "done");
    done(10, "done");
    closeAndExpire(100);

    expectQuietly(edit(rule(UNDONE.replace("<= e", "<= e + 10h")), where));
    done(205, "inGrace");
    close(209);
    assertThat(admin.rowsAt("t1", reader)).isEmpty();
    close(210);

    assertThat(admin.rowsAt("t1", reader)).containsExactly("open v2");
  }

  @ParameterizedTest
  @EnumSource(names = {"AT_DEPOTS", "ALL_ON_SHARDS"})
  void aTableIsReadByAColumnThatTheRowDoesNotShow(LocalWork where) {
    put("sla", "r", 1L);
    Deployment reader =
        deploy(rule("sla(r, h), " + UNDONE.replace("<= e", "<= e + h * 1h")), where);
    pickUp(1, 200, "open");
    closeAndExpire(100);

    expectQuietly(put("sla", "r", 9L));
    close(208);
    assertThat(fleet.answers("t1", reader)).isEmpty();
    close(209);

    assertThat(fleet.answers("t1", reader)).containsExactly(List.of("open", 200 * HOUR));
  }

  @Test
  void soAreThoseThatWaitForTheirOwnDepot() {
    Deployment reader = deploy(LATE.replace("at: u", "depot: d, at: u"), LocalWork.ALL_ON_SHARDS);
    pickUp(1, 200, "open", "cancelled", "doneElsewhere", "done");
    closeAndExpire(100);

    expectQuietly(put("cancelled", "cancelled"));
    done(120, "doneElsewhere");
    fleet.scan("done", "d000", 120 * HOUR, "done");
    fleet.closeOneStream("scan", 200 * HOUR, "d000");
    fleet.world.run(5_000);

    assertThat(admin.rowsAt("t1", reader)).containsExactlyInAnyOrder("open v2", "doneElsewhere v2");
  }

  @Test
  void aChangeThatReadsALostColumnPassesOnceTheyHaveEnded() {
    put("sla", "r", 1L);
    Deployment reader = deploy(rule(UNDONE), LocalWork.ALL_ON_SHARDS);
    String edited = rule("sla(r, _), " + UNDONE);
    pickUp(1, 200, "open");
    pickUp(1, 900, "done");
    done(10, "done");
    closeAndExpire(100);

    expectRefusal(edit(edited, LocalWork.ALL_ON_SHARDS), "`route`", "ends at " + 200 * HOUR);
    close(200);

    assertThat(fleet.answers("t1", reader)).containsExactly(List.of("open", 200 * HOUR));
    expectQuietly(edit(edited, LocalWork.ALL_ON_SHARDS));
  }

  @Test
  void soDoesOneThatLooksForOtherWitnesses() {
    deploy(LATE, LocalWork.ALL_ON_SHARDS);
    pickUp(1, 200, "open");
    fleet.scan("open", "d001", 10 * HOUR, "returned");
    closeAndExpire(100);
    String edited = LATE.replace("\"done\"", "\"returned\"");

    expectRefusal(
        edit(edited, LocalWork.ALL_ON_SHARDS), "other expired facts", "ends at " + 200 * HOUR);
    close(200);
    expectQuietly(edit(edited, LocalWork.ALL_ON_SHARDS));
  }

  @Test
  void evenIfAnotherRuleStillHasAUseForThem() {
    Deployment reader = deploy(rule(UNDONE) + WARNING, LocalWork.ALL_ON_SHARDS);
    pickUp(1, 200, "open");
    closeAndExpire(100);

    for (String wait :
        List.of(
            UNDONE.replace("done", "returned"),
            UNDONE + ", " + UNDONE.replace("done", "returned"),
            UNDONE.replace("!{", "n = count : {") + ", n < 2")) {
      expectRefusal(edit(rule(wait) + WARNING, LocalWork.ALL_ON_SHARDS), "other expired facts");
    }
    expectQuietly(
        edit(rule(UNDONE.replace("<= e", "<= e + 1h")) + WARNING, LocalWork.ALL_ON_SHARDS));
    close(201);

    assertThat(fleet.answers("t1", reader))
        .containsExactlyInAnyOrder(List.of("open"), List.of("open", 200 * HOUR));
  }

  @Test
  void orThatReadsALostColumnInOneOfTwoRules() {
    deploy(rule(UNDONE) + WARNING, LocalWork.ALL_ON_SHARDS);
    pickUp(1, 200, "open");
    closeAndExpire(100);

    expectRefusal(
        edit(rule("r != \"x\", " + UNDONE) + WARNING, LocalWork.ALL_ON_SHARDS), "`route`");
  }

  @ParameterizedTest
  @EnumSource(names = {"AT_DEPOTS", "ALL_ON_SHARDS"})
  void rulesForDifferentFactsEachKeepTheirOwn(LocalWork where) {
    String others =
        "o(p, 1) :- %s, d >= \"d001\", %s.\n"
            .formatted(PICKUP, UNDONE.replace("<= e", "<= e + 3h"));
    Deployment reader =
        deploy(
            rule("d < \"d001\", !cancelled(p), " + UNDONE).replace("o(p, e)", "o(p, 0)") + others,
            where);
    pickUp(1, 200, "open", "first", "second");
    fleet.dueScans(List.of("other"), "d001", HOUR, "pickup", 200 * HOUR);
    close(20);
    expectQuietly(put("cancelled", "other"));
    closeAndExpire(100);

    expectQuietly(put("cancelled", "first"));
    closeAndExpire(150);
    expectQuietly(put("cancelled", "second"));
    close(202);
    assertThat(admin.rowsAt("t1", reader)).containsExactly("open v4");
    close(203);

    assertThat(admin.rowsAt("t1", reader)).containsExactlyInAnyOrder("open v4", "other v4");
  }

  @Test
  void aChangeOfTheirDeadlinesBeginsAfterEachScanThatMayHaveEndedOne() {
    LocalWork where = LocalWork.ALL_ON_SHARDS;
    put("grace", 100L);
    Deployment reader = deploy(rule("grace(h), " + UNDONE.replace("<= e", "<= e + h * 1h")), where);
    pickUp(1, 101, "done", "open");
    done(110, "done");
    closeAndExpire(100);

    // From this time, `done` would be owed an alert at 102, and no node has its pickup.
    expectRefusal(
        admin.putRow("grace", List.of(1L), OptionalLong.of(100 * HOUR), true),
        "from " + 110 * HOUR);
    expectQuietly(admin.putRow("grace", List.of(1L), OptionalLong.of(110 * HOUR), true));
    close(120);

    assertThat(fleet.answers("t1", reader)).containsExactly(List.of("open", 101 * HOUR));
  }

  @ParameterizedTest
  @EnumSource(names = {"AT_DEPOTS", "ALL_ON_SHARDS"})
  void soDoesOneThatCountsFewerScans(LocalWork where) {
    deploy(LATE, where);
    pickUp(1, 200, "done");
    long doneAt = 100 * HOUR + 5_000;
    fleet.scan("done", "d001", doneAt, "done");
    closeAndExpire(100);

    assertThat(edit(LATE.replace("t < u", "t < u, u <= t + 20h"), where))
        .isInstanceOfSatisfying(
            ReplaceOutcome.Done.class, done -> assertThat(done.at()).isEqualTo(doneAt));
  }

  @ParameterizedTest
  @MethodSource("readersOfCancellations")
  void aListOfCancellationsWaitsForNoSuchScan(LocalWork where, String text) {
    Deployment reader = deploy(text, where);
    pickUp(1, 105, "cancelled");
    pickUp(1, 200, "done");
    done(110, "done");
    closeAndExpire(100);

    expectQuietly(put("cancelled", "cancelled"));
    close(210);

    assertThat(admin.rowsAt("t1", reader)).isEmpty();
  }

  @Test
  void aRuleWithTheOldWitnessesDoesNotStandInForTheEditedOne() {
    LocalWork where = LocalWork.ALL_ON_SHARDS;
    deploy(rule(UNDONE), where);
    pickUp(1, 200, "open");
    closeAndExpire(100);
    String added = "o(p, e + 1h) :- %s, %s.\n".formatted(PICKUP, UNDONE);
    String returned = UNDONE.replace("done", "returned");

    for (String wait :
        List.of(
            returned,
            returned.replace("<= e", "<= t + 40h"),
            UNDONE + ", " + returned,
            UNDONE.replace("!{", "n = count : {") + ", n < 2")) {
      expectRefusal(edit(rule(wait) + added, where), "other expired facts");
    }
    expectRefusal(edit(rule(RETURNED_IN_TIME) + added, where), "other expired facts");
    expectQuietly(edit(rule(UNDONE) + added, where));
  }

  @Test
  void norDoesOneOfAnotherOutput() {
    deploy(rule(UNDONE) + WARNING, LocalWork.ALL_ON_SHARDS);
    pickUp(1, 200, "open");
    closeAndExpire(100);
    String added = "soon(p) :- %s, !cancelled(p), %s.\n".formatted(PICKUP, UNDONE);

    String ofOtherFacts = rule("e < t").replace("pickup", "never");

    for (String edited : List.of(rule("e < t"), ofOtherFacts)) {
      expectRefusal(edit(edited + WARNING + added, LocalWork.ALL_ON_SHARDS), "other expired facts");
    }
  }

  @Test
  void rulesWithDifferentWitnessesEachKeepTheirOwn() {
    String returned = UNDONE.replace("done", "returned");
    Deployment reader =
        deploy(
            LATE + "o(p, t) :- %s, !cancelled(p), %s.\n".formatted(PICKUP, returned),
            LocalWork.ALL_ON_SHARDS);
    pickUp(1, 200, "open", "done", "cancelled");
    done(10, "done");
    closeAndExpire(100);

    expectQuietly(put("cancelled", "cancelled"));
    close(200);

    assertThat(fleet.answers("t1", reader))
        .containsExactlyInAnyOrder(
            List.of("open", 200 * HOUR), List.of("open", HOUR), List.of("done", HOUR));
  }

  @Test
  void orThatWaitsASecondTime() {
    deploy(LATE, LocalWork.ALL_ON_SHARDS);
    pickUp(1, 200, "open");
    fleet.scan("open", "d001", 10 * HOUR, "returned");
    closeAndExpire(100);

    expectRefusal(
        edit(rule(UNDONE + ", " + UNDONE.replace("done", "returned")), LocalWork.ALL_ON_SHARDS),
        "other expired facts");
  }

  @Test
  void evenBesideARuleThatCounts() {
    String counts =
        "o(p, t) :- %s, r = \"x\", %s, n = 1.\n"
            .formatted(PICKUP, UNDONE.replace("!{", "n = count : {"));
    deploy(LATE + counts, LocalWork.ALL_ON_SHARDS);
    pickUp(1, 200, "open");
    closeAndExpire(100);
    String twice = rule(UNDONE + ", " + UNDONE.replace("done", "returned"));

    expectRefusal(edit(twice + counts, LocalWork.ALL_ON_SHARDS), "other expired facts");
  }

  @Test
  void soDoesOneOfARuleThatLooksForTheFirstScanUpToTheDeadline() {
    String first = rule("!cancelled(p), m = min u : { scan{parcel: p, at: u}, t < u, u <= e }");
    Deployment reader = deploy(first, LocalWork.ALL_ON_SHARDS);
    pickUp(1, 200, "open");
    closeAndExpire(100);

    expectRefusal(put("cancelled", "other"), "can still join", "" + 200 * HOUR);
    done(120, "open");
    close(200);

    assertThat(admin.rowsAt("t1", reader)).containsExactly("open v1");
    expectQuietly(put("cancelled", "other"));
  }

  static Stream<Arguments> readersThatNoShardCanList() {
    String here = UNDONE.replace("at: u", "depot: d, at: u").replace("done", "seen");
    return Stream.of(
            "!cancelled(p), " + here,
            "!cancelled(p), "
                + here.replace("at: u", "at: u, signer: s")
                + ", scan{parcel: p, depot: d, at: t, signer: s}",
            "!cancelled(p), scan{parcel: p, at: v, status: \"pickup\"}, t - 1h <= v, v <= t + 1h, "
                + UNDONE)
        .map(conditions -> Arguments.of(rule(conditions)));
  }

  @ParameterizedTest
  @MethodSource("readersThatNoShardCanList")
  void nothingIsAskedIfEveryExpiredFactWasDue(String text) {
    Deployment reader = deploy(text, LocalWork.AT_DEPOTS);
    pickUp(1, 30, "early");
    pickUp(80, 200, "kept", "cancelled");
    closeAndExpire(100);

    expectQuietly(put("cancelled", "cancelled"));
    expectQuietly(edit(text.replace("u <= e", "u <= e + 1h"), LocalWork.AT_DEPOTS));
    close(201);

    assertThat(admin.rowsAt("t1", reader)).containsExactlyInAnyOrder("early v1", "kept v3");
    assertThat(admin.now("o").startPoint().scope().gaveUpBefore()).isEqualTo(Time.NEVER);
  }

  @ParameterizedTest
  @MethodSource("readersThatNoShardCanList")
  void orElseTheChangePassesOnceTheLastOneIs(String text) {
    Deployment reader = deploy(text, LocalWork.AT_DEPOTS);
    pickUp(1, 200, "open");
    closeAndExpire(100);
    ScriptedFleet.site("d000").forEach(node -> fleet.member(node).crash());
    ScriptedFleet.site("d000").forEach(node -> fleet.member(node).start());
    fleet.world.run(20_000);
    closeAndExpire(150);

    expectRefusal(put("cancelled", "other"), "until " + 200 * HOUR);
    close(200);

    assertThat(admin.rowsAt("t1", reader)).containsExactly("open v1");
    expectQuietly(put("cancelled", "other"));
  }

  @ParameterizedTest
  @MethodSource("readersThatNoShardCanList")
  void suchAReaderChangesItsPriority(String text) {
    Deployment reader = deploy(text, LocalWork.AT_DEPOTS);
    pickUp(1, 30, "early");
    pickUp(80, 200, "kept");
    closeAndExpire(100);

    assertThat(request(one -> one.setPriority(Priority.CRITICAL, true)))
        .isInstanceOf(RestartOutcome.Done.class);
    close(200);

    assertThat(admin.now("o").runs()).map(Deployment::priority).containsExactly(Priority.CRITICAL);
    assertThat(admin.rowsAt("t1", reader)).containsExactly("early v1", "kept v2");
  }

  @ParameterizedTest
  @EnumSource(names = {"AT_DEPOTS", "ALL_ON_SHARDS"})
  void theyGoWithTheirProgramToOtherShardsWhenItIsResumed(LocalWork where) {
    Deployment reader = deploy(LATE, where);
    pickUp(1, 200, "open", "doneEarly", "doneLate");
    done(10, "doneEarly");
    closeAndExpire(100);
    List<String> twins = fleet.catalog.fleet().shards().getFirst();

    long hour = 100;
    for (int shards : List.of(3, 1)) {
      fleet.catalog.apply(new Change.Reshard(Collections.nCopies(shards, twins)));
      fleet.world.run(20_000);
      assertThat(fleet.tally("t0").node().runsToMove())
          .map(RunToMove::step)
          .containsExactly(RunToMove.Step.BLOCKED);
      assertThat(request(one -> one.resume(OptionalInt.empty())))
          .isInstanceOf(RestartOutcome.Done.class);
      closeAndExpire(hour += 5);
      assertThat(fleet.catalog.fleet().generations().leaving()).isEmpty();
    }
    done(150, "doneLate");
    close(200);

    assertThat(admin.rowsAt("t1", reader)).containsExactly("open v3");
  }

  @ParameterizedTest
  @MethodSource("readersOfCancellations")
  void theyGoWithTheirProgramToAnotherLaneAndBack(LocalWork where, String text) {
    Deployment reader = deploy(text, where);
    pickUp(1, 200, "open", "doneEarly", "doneLate");
    done(10, "doneEarly");
    closeAndExpire(100);

    long hour = 100;
    for (Priority priority : List.of(Priority.BACKGROUND, Priority.BACKGROUND, Priority.NORMAL)) {
      assertThat(request(one -> one.setPriority(priority, false)))
          .isInstanceOfSatisfying(
              RestartOutcome.Done.class,
              done -> assertThat(done.program().priority()).isEqualTo(priority));
      closeAndExpire(hour += 5);
    }
    done(120, "doneLate");
    close(210);

    assertThat(admin.rowsAt("t1", reader)).containsExactly("open v3");
  }

  @Test
  void theyOutlastNewQuotas() {
    Deployment reader = deploy(LATE, LocalWork.ALL_ON_SHARDS);
    pickUp(1, 200, "open");
    closeAndExpire(100);

    assertThat(request(one -> one.resume(OptionalInt.of(4))))
        .isInstanceOf(RestartOutcome.Done.class);
    close(200);

    assertThat(admin.now("o").quotas()).isEqualTo(4);
    assertThat(admin.rowsAt("t1", reader)).containsExactly("open v2");
  }

  /** A second change would fail the tag that the caller has sent. */
  @Test
  void whichComeWithTheNewVersion() {
    deploy(LATE, LocalWork.ALL_ON_SHARDS);
    pickUp(1, 200, "open");
    closeAndExpire(100);
    var seen = new ArrayList<List<Integer>>();
    fleet
        .catalogOf("t0")
        .watch(
            now ->
                now.programs()
                    .values()
                    .forEach(one -> seen.add(List.of(one.tenure().version(), one.quotas()))));

    var _ = request(one -> one.resume(OptionalInt.of(4)));

    assertThat(seen).contains(List.of(2, 4)).doesNotContain(List.of(2, 1));
  }

  @Test
  void theyCatchUpIfAReaderWithALatenessIsGivenAFixedWait() {
    String late = "\n.late scan 2h";
    Deployment reader = deploy(LATE + late, LocalWork.AT_DEPOTS);
    pickUp(40, 200, "open", "done");
    done(45, "done");
    closeLateFacts(100);
    closeAndExpire(100);

    expectQuietly(edit(LATE.replace("u <= e", "u <= t + 30h") + late, LocalWork.AT_DEPOTS));
    closeLateFacts(101);
    close(101);

    assertThat(admin.rowsAt("t1", reader)).containsExactly("open v2");
  }

  @Test
  void aListWithRowsFromBeforeTheFactsThatAreKeptIsEdited() {
    admin.putTable(
        "promise",
        List.of(
            List.of("longDone", HOUR, 30 * HOUR),
            List.of("broughtForward", 80 * HOUR, 95 * HOUR),
            List.of("open", 80 * HOUR, 130 * HOUR)));
    String listed =
        ".decl o(parcel: symbol) .output o o(p) :- promise(p, t, x), "
            + UNDONE.replace("<= e", "<= x + %dh")
            + ".";
    Deployment reader = deploy(listed.formatted(10), LocalWork.AT_DEPOTS);
    done(10, "longDone");
    closeAndExpire(100);

    assertThat(edit(listed.formatted(1), LocalWork.AT_DEPOTS))
        .isInstanceOf(ReplaceOutcome.Done.class)
        .asString()
        .contains("catches up only on rows that need no fact from before");
    close(140);

    assertThat(admin.rowsAt("t1", reader)).containsExactly("broughtForward v2", "open v2");
  }

  @Test
  void thoseThatWaitForTheTickAfterTheirDeadlineAreHandedOverToo() {
    String text = rule("tick(10h, w), e <= w, w < e + 10h, " + UNDONE.replace("<= e", "<= w"));
    Deployment reader = deploy(text, LocalWork.AT_DEPOTS);
    pickUp(1, 201, "open", "done", "doneBeforeTheTick");
    done(10, "done");
    closeAndExpire(100);

    expectQuietly(edit(text.replace("10h", "5h"), LocalWork.AT_DEPOTS));
    pickUp(101, 20, "dueLongAgo");
    done(204, "doneBeforeTheTick");
    close(204);
    assertThat(admin.rowsAt("t1", reader)).containsExactly("dueLongAgo v2");
    close(205);

    assertThat(admin.rowsAt("t1", reader)).containsExactly("dueLongAgo v2", "open v2");
  }

  @Test
  void unlessTheNewTickLiesAmongTheExpiredFacts() {
    String text =
        rule(
            "tick(10h, w), e - %1$dh <= w, w < e - %1$dh + 10h, " + UNDONE.replace("<= e", "<= w"));
    Deployment reader = deploy(text.formatted(0), LocalWork.AT_DEPOTS);
    pickUp(1, 120, "open");
    closeAndExpire(100);

    expectRefusal(edit(text.formatted(100), LocalWork.AT_DEPOTS), "a tick that is as old");
    expectQuietly(edit(text.formatted(40), LocalWork.AT_DEPOTS));
    close(101);

    assertThat(admin.rowsAt("t1", reader)).containsExactly("open v2");
  }

  @Test
  void aWaitForSeveralTicksBarsAChangeUntilTheyHavePassed() {
    String text = rule("tick(10h, w), e <= w, w < e + 20h, " + UNDONE.replace("<= e", "<= w"));
    Deployment reader = deploy(text, LocalWork.AT_DEPOTS);
    pickUp(1, 200, "open");
    closeAndExpire(100);

    String fixedWait = rule(UNDONE.replace("<= e", "<= t + 30h"));
    expectRefusal(edit(fixedWait, LocalWork.AT_DEPOTS), "a wait can last until");
    close(220);

    assertThat(admin.rowsAt("t1", reader)).containsExactly("open v1");
    expectQuietly(edit(text.replace("20h", "30h"), LocalWork.AT_DEPOTS));
  }

  @Test
  void aWaitForATickOutlastsTwoQuickEdits() {
    String text = rule("tick(10h, w), e <= w, w < e + 10h, " + UNDONE.replace("<= e", "<= w"));
    Deployment reader = deploy(text, LocalWork.AT_DEPOTS);
    pickUp(1, 101, "open");
    close(105);
    expectQuietly(edit(LATE.replace("pickup", "typo"), LocalWork.AT_DEPOTS));
    close(108);

    expectQuietly(edit(LATE, LocalWork.AT_DEPOTS));
    close(120);

    assertThat(admin.rowsAt("t1", reader)).containsExactly("open v3");
  }

  @Test
  void aReaderOfAllHistoryIsToldOfItsFactsAndNotOfAWrongYear() {
    deploy(rule("scan{parcel: p, status: \"done\"}"), LocalWork.AT_DEPOTS);
    done(1, "wrongYear");
    pickUp(2_000_000, 0, "wrongYear");
    closeAndExpire(100);

    assertThat(request(call -> call.setPriority(Priority.BACKGROUND, true)))
        .isInstanceOf(RestartOutcome.FactsMissing.class);
  }

  @Test
  void aWaitAtTheDepotsBarsAChangeUntilItIsDue() {
    orElseTheChangePassesOnceTheLastOneIs(LATE.replace("at: u", "depot: d, at: u"));
  }

  @Test
  void soDoesAnyFactThatWentUntold() {
    deploy(LATE.replace("at: u", "depot: d, at: u"), LocalWork.AT_DEPOTS);
    pickUp(1, 200, "open");
    close(100);
    Fleet untold = fleet.catalog.fleet();
    closeAndExpire(100);
    ScriptedFleet.site("d000").forEach(node -> fleet.member(node).crash());
    fleet.catalog.loseChangesSince(untold);
    ScriptedFleet.site("d000").forEach(node -> fleet.member(node).start());
    fleet.world.run(20_000);
    closeAndExpire(150);

    expectRefusal(put("cancelled", "other"), "waits at the depots");
  }

  @Test
  void anOutputThatWouldWaitOnThemIsAddedOnlyOnceTheyAreDue() {
    Deployment reader = deploy(LATE, LocalWork.ALL_ON_SHARDS);
    pickUp(1, 200, "open");
    closeAndExpire(100);
    String seen = ".decl seen(parcel: symbol) .output seen seen(p) :- scan{parcel: p}.\n";

    expectRefusal(edit(WARNING + LATE, LocalWork.ALL_ON_SHARDS), "new output `soon`");
    expectQuietly(edit(seen + LATE, LocalWork.ALL_ON_SHARDS));
    done(120, "other");
    closeAndExpire(200);
    expectQuietly(edit(WARNING + seen + LATE, LocalWork.ALL_ON_SHARDS));

    assertThat(fleet.answers("t1", reader))
        .containsExactly(List.of("other"), List.of("open", 200 * HOUR));
    assertThat(admin.now("o").addedOutputs())
        .isEqualTo(Map.of("seen", 100 * HOUR, "soon", 200 * HOUR));
    assertThat(admin.now("o").startPoint().scope().outputs()).containsExactly("o", "seen", "soon");
  }

  @Test
  void oneWrongYearBarsNothingOnceItIsGivenUp() {
    deploy(LATE.replace("at: u", "depot: d, at: u"), LocalWork.AT_DEPOTS);
    pickUp(1, 900_000, "wrong");
    pickUp(60, 70, "right");
    closeAndExpire(100);

    expectRefusal(put("cancelled", "first"), "until " + 900_000 * HOUR);
    assertThat(admin.putRow("cancelled", List.of("first"), OptionalLong.empty(), false))
        .isInstanceOf(ReplaceOutcome.Done.class);
    closeAndExpire(200);

    expectQuietly(put("cancelled", "second"));
  }

  @Test
  void theyAreFoundBeforeAnEngineHasLookedAtThem() {
    Deployment reader = deploy(rule(UNDONE), LocalWork.ALL_ON_SHARDS);
    pickUp(90, 200, "open", "done");
    done(91, "done");
    closeAndExpire(100, 5);

    expectQuietly(edit(rule(UNDONE.replace("<= e", "<= e + 1h")), LocalWork.ALL_ON_SHARDS));
    close(201);

    assertThat(admin.rowsAt("t1", reader)).containsExactly("open v2");
  }

  @Test
  void theyOutliveTheNodesThatListedThem() {
    Deployment reader = deploy(LATE, LocalWork.ALL_ON_SHARDS);
    pickUp(1, 200, "open", "cancelled", "done");
    closeAndExpire(100);
    expectQuietly(put("cancelled", "cancelled"));
    done(120, "done");
    closeAndExpire(180);

    fleet.tally("t1").crash();
    fleet.wipeAndStart("t1");
    fleet.world.run(20_000);
    fleet.tally("t0").crash();
    ScriptedFleet.site("d000").forEach(node -> fleet.member(node).crash());
    ScriptedFleet.site("d000").forEach(node -> fleet.member(node).start());
    fleet.world.run(20_000);
    close(200);

    assertThat(admin.rowsAt("t1", reader)).containsExactly("open v2");
  }

  @Test
  void thousandsAreHandedOver() {
    Deployment reader = deploy(LATE, LocalWork.ALL_ON_SHARDS);
    pickUp(1, 200, IntStream.range(0, 9_000).mapToObj(i -> "P" + i).toArray(String[]::new));
    closeAndExpire(100);

    expectQuietly(put("cancelled", "P0"));
    done(120, IntStream.range(2, 9_000).mapToObj(i -> "P" + i).toArray(String[]::new));
    close(200);

    assertThat(admin.rowsAt("t1", reader)).containsExactly("P1 v2");
  }

  private static String rule(String conditions) {
    return OUTPUT + "o(p, e) :- " + PICKUP + ", " + conditions + ".\n";
  }

  private Deployment deploy(String text, LocalWork where) {
    CompiledProgram compiled =
        CompiledProgram.compile(
                fleet.genesis().schema(),
                new Layout.Fleet(2, where),
                new Source("o", text),
                StartPoint.BEGINNING)
            .orElseThrow();
    Change.AddProgram plain = new Change.AddProgram("o", text, 0, true).with(compiled);
    Change.AddProgram add = plain.with(plain.options().withLocalWork(where));
    fleet.tally("t0").call(tally -> tally.add(fleet.catalogOf("t0"), add, _ -> {}));
    fleet.settle();
    return admin.now("o");
  }

  private void pickUp(long hour, long dueHour, String... parcels) {
    fleet.dueScans(List.of(parcels), "d000", hour * HOUR, "pickup", dueHour * HOUR);
  }

  private void done(long hour, String... parcels) {
    fleet.scans(List.of(parcels), "d001", hour * HOUR, "done");
  }

  private void close(long hour) {
    fleet.closeOneStream("scan", hour * HOUR, "d000");
    fleet.closeOneStream("scan", hour * HOUR, "d001");
    fleet.world.run(5_000);
  }

  private void closeLateFacts(long hour) {
    fleet.closeOneStream("scan_late", hour * HOUR, "d000");
    fleet.closeOneStream("scan_late", hour * HOUR, "d001");
  }

  private void closeAndExpire(long hour) {
    closeAndExpire(hour, 50);
  }

  private void closeAndExpire(long hour, long keptHours) {
    close(hour);
    fleet.catalog.apply(new Change.Retain(OptionalLong.of(keptHours * HOUR), OptionalLong.empty()));
    fleet.catalog.apply(new Change.Expire((hour - keptHours) * HOUR, keptHours * HOUR));
    fleet.world.run(20_000);
  }

  private ReplaceOutcome put(String relation, Object... row) {
    return admin.putRow(relation, List.of(row), OptionalLong.empty(), true);
  }

  private ReplaceOutcome edit(String text, LocalWork where) {
    return admin.finish(admin.begin(admin.now("o"), text, OptionalLong.empty(), true, where));
  }

  /** A later start would spare these readers no fact. */
  private RestartOutcome request(Consumer<RestartRequest> call) {
    var outcome = new ArrayList<RestartOutcome>();
    RestartRequest.Planner planner = (_, _, then) -> then.accept(Optional.empty());
    fleet
        .tally("t0")
        .call(
            tally ->
                call.accept(
                    new RestartRequest(
                        tally, fleet.catalogOf("t0"), planner, admin.now("o"), outcome::add)));
    fleet.world.runUntil(() -> !outcome.isEmpty(), 30_000);
    fleet.settle();
    return outcome.getFirst();
  }

  private static void expectQuietly(ReplaceOutcome outcome) {
    assertThat(outcome)
        .isInstanceOfSatisfying(
            ReplaceOutcome.Done.class, done -> assertThat(done.warnings()).isEmpty());
  }

  private static void expectRefusal(ReplaceOutcome outcome, String... words) {
    assertThat(outcome)
        .isInstanceOf(ReplaceOutcome.CannotStart.class)
        .asString()
        .contains(words)
        .contains("`handover=false`");
  }
}

package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.engine.Values;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.QuestionName;
import dev.tallymark.node.fleet.StaticTable;
import dev.tallymark.oracle.Fact;
import dev.tallymark.tally.question.Ask;
import dev.tallymark.tally.question.Question;
import dev.tallymark.tally.question.QuestionFailed;
import dev.tallymark.tally.replace.NewSource;
import dev.tallymark.tally.replace.NewTable;
import dev.tallymark.tally.replace.ReplaceOutcome;
import dev.tallymark.tally.why.Explanation;
import dev.tallymark.tally.why.Explanation.Verdict;
import dev.tallymark.tally.why.Reason;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** {@code ask} and {@code why} on Northgate's programs, and under faults. */
class QuestionsTest {
  private static final String[] ALL = {"d000", "d001", "d002"};
  private static final String WHERE =
      """
      .decl seen(depot: symbol)
      .output seen
      seen(d) :- scan{parcel: "P", depot: d}.
      """;

  private final String schema =
      Files.readString(
              Path.of(System.getProperty("tallymark.home"), "examples/northgate/schema.dl"))
          .replace(" blinded", "");
  private QuestionFleet fleet = fleetOf(schema);

  QuestionsTest() throws IOException {}

  @Test
  void askEndsAtWhatIsClosedAndLeavesNothingBehind() {
    scan("P", "d000", 9 * HOUR, "arrive");
    scan("P", "d000", HOUR, "arrive");
    scan("P", "d001", 9 * HOUR, "arrive");
    assertThat(ask(WHERE)).isEmpty();
    fleet.closeAll(10 * HOUR, "d000", "d001");
    fleet.closeAll(2 * HOUR, "d002");

    assertThat(ask(WHERE)).containsExactly(List.of("seen", "d000"));
    assertThat(QuestionName.among(fleet.catalog.fleet())).isEmpty();
  }

  @Test
  void askIsNotCompleteWhileADepotIsSilent() {
    scan("P", "d002", HOUR, "arrive");
    fleet.closeAll(2 * HOUR, ALL);
    Runnable heal = fleet.world.network().isolate(ScriptedFleet.site("d002"));
    assertThatThrownBy(() -> ask(WHERE)).hasMessageContaining("d002");

    Ask ask = fleet.start(WHERE, Optional.empty(), OptionalLong.of(2 * HOUR));
    for (int i = 0; i < 60; i++) {
      assertThat(ask.next().state()).isInstanceOf(Question.Running.class);
    }
    heal.run();
    fleet.tally("t1").crash();
    assertThat(fleet.finish(ask)).containsExactly(List.of("seen", "d002"));

    ask = fleet.start(WHERE, Optional.empty(), OptionalLong.of(3 * HOUR));
    for (int i = 0; i < 20; i++) {
      assertThat(ask.next().state()).isInstanceOf(Question.Running.class);
    }
    scan("P", "d000", 3 * HOUR, "arrive");
    fleet.closeAll(3 * HOUR, ALL);
    assertThat(fleet.finish(ask)).containsExactly(List.of("seen", "d000"));
  }

  @Test
  void aQuestionIsRemovedWhenItsCallerOrItsNodeIsGone() {
    startWaiting();
    fleet.world.run(40_000);
    assertThat(QuestionName.among(fleet.catalog.fleet())).hasSize(1);
    fleet.goAway();
    fleet.world.run(500);
    assertThat(QuestionName.among(fleet.catalog.fleet())).isEmpty();

    startWaiting();
    fleet.tally("t0").crash();
    fleet.tally("t0").start();
    fleet.world.run(5_000);
    assertThat(QuestionName.among(fleet.catalog.fleet())).isEmpty();

    startWaiting();
    fleet.tally("t0").crash();
    fleet.world.run(20_000);
    assertThat(QuestionName.among(fleet.catalog.fleet())).isEmpty();
  }

  @Test
  void aQuestionThatWasDroppedWhileItsNodeWasPausedFails() {
    Ask ask = startWaiting();
    fleet.tally("t0").pause();
    fleet.world.run(20_000);
    fleet.tally("t0").resume();
    fleet.closeAll(2 * HOUR, ALL);
    assertThatThrownBy(() -> fleet.finish(ask)).isInstanceOf(QuestionFailed.class);
  }

  @Test
  void onceFactsHaveExpiredAskCoversWhatTheRestDecide() {
    Deployment missing = deploy("missing");
    scan("old", "d000", HOUR, "arrive");
    scan("P", "d000", 100 * HOUR, "arrive");
    fleet.closeAll(130 * HOUR, ALL);
    fleet.world.run(5_000);
    fleet.catalog.apply(new Change.Retain(OptionalLong.of(80 * HOUR), OptionalLong.empty()));
    fleet.catalog.apply(new Change.Expire(50 * HOUR, 80 * HOUR));
    fleet.world.run(5_000);

    assertThat(ask(ScriptedFleet.example("missing")))
        .containsExactly(List.of("missing", "P", "d000", 100 * HOUR));
    assertThatThrownBy(() -> ask(ScriptedFleet.example("moved_while_held")))
        .hasMessageContaining("expired");
    Explanation old = fleet.why(missing, "missing", Map.of("parcel", "old"));
    assertThat(old.verdict()).isEqualTo(Verdict.DERIVED);
    assertThat(old.isIncomplete()).isTrue();
    assertThatThrownBy(() -> fleet.why(missing, "missing", Map.of("last_seen", 2 * HOUR)))
        .hasMessageContaining("expired");
  }

  @Test
  void onlyAQuestionThatRunsIsChargedItsGuesses() {
    IntFunction<String> signers =
        count ->
            IntStream.range(0, count)
                .mapToObj("o(t) :- scan{parcel: \"P\", at: t, signer: \"s%d\"}.\n"::formatted)
                .collect(Collectors.joining("", ".decl o(t: time) .output o\n", ""));
    fleet.closeAll(HOUR, ALL);

    assertThatThrownBy(() -> fleet.start(signers.apply(70), Optional.empty(), OptionalLong.empty()))
        .isInstanceOf(QuestionFailed.class);
    assertThat(fleet.chargedGuesses).isZero();
    fleet.finish(fleet.start(signers.apply(3), Optional.empty(), OptionalLong.empty()));
    assertThat(fleet.chargedGuesses).isEqualTo(3);
  }

  @Test
  void whyFollowsACandidateToItsEnd() {
    Deployment missing = deploy("missing");
    assertThat(why(missing, "P").verdict()).isEqualTo(Verdict.NO_CANDIDATE);
    scan("P", "d000", HOUR, "arrive");
    scan("lost", "d000", HOUR, "arrive");
    assertThat(why(missing, "P").awaits()).containsExactly(ALL);
    fleet.closeAll(30 * HOUR, "d000", "d001");
    assertThat(why(missing, "P").awaits()).containsExactly("d002");

    // No close covers this fact, and it has only just been acknowledged.
    scan("P", "d002", 5 * HOUR, "delivered");
    Explanation refuted = why(missing, "P");
    assertThat(refuted.verdict()).isEqualTo(Verdict.REFUTED);
    assertThat(factsOf(refuted))
        .containsExactly(List.of("P", "d002", 5 * HOUR, "r", "delivered", 0L));

    fleet.closeAll(30 * HOUR, "d002");
    Explanation derived = why(missing, "lost");
    assertThat(derived.verdict()).isEqualTo(Verdict.DERIVED);
    assertThat(factsOf(derived)).containsExactly(List.of("lost", "d000", HOUR, "r", "arrive", 0L));
  }

  @Test
  void whyWaitsForAFactBeyondTheClosesHoweverSlowlyItComes() {
    Deployment missing = deploy("missing");
    scan("P", "d000", HOUR, "arrive");
    scan("P", "d002", 5 * HOUR, "delivered");
    Runnable reply =
        fleet
            .world
            .network()
            .lose(it -> it.topic() == Topic.LOOKUP && it.from().startsWith("d002"));
    fleet.world.after(2_000, reply);
    assertThat(why(missing, "P").verdict()).isEqualTo(Verdict.REFUTED);

    fleet.allowsLookups = false;
    List<Predicate<String>> senders =
        List.of(from -> from.startsWith("d002"), from -> from.startsWith("t"));
    for (Predicate<String> slow : senders) {
      Runnable heal =
          fleet.world.network().lose(it -> it.topic() == Topic.FLOW && slow.test(it.from()));
      fleet.world.after(8_000, heal);
      assertThat(why(missing, "P").verdict()).isEqualTo(Verdict.REFUTED);
    }
  }

  @Test
  void whyDoesNotGuessAtWhatASilentDepotHolds() {
    Deployment missing = deploy("missing");
    scan("lost", "d000", HOUR, "arrive");
    scan("found", "d000", HOUR, "arrive");
    scan("found", "d002", 2 * HOUR, "delivered");
    fleet.closeAll(30 * HOUR, ALL);
    scan("P", "d000", 31 * HOUR, "arrive");
    fleet.world.run(5_000);
    fleet.world.network().isolate(ScriptedFleet.site("d002"));
    fleet.closeAll(60 * HOUR, "d000", "d001");

    assertThat(why(missing, "P").awaits()).containsExactly("d002");
    assertThat(why(missing, "unheard of").verdict()).isEqualTo(Verdict.WAITING);
    assertThat(fleet.why(missing, "missing", Map.of("parcel", "x", "depot", "d000")).verdict())
        .isEqualTo(Verdict.NO_CANDIDATE);
    Explanation found = why(missing, "found");
    assertThat(found.verdict()).isEqualTo(Verdict.WAITING);
    assertThat(found.awaits()).containsExactly("d002");
    assertThat(found.unreachable()).containsExactly("d002");
    Explanation lost = why(missing, "lost");
    assertThat(lost.verdict()).isEqualTo(Verdict.DERIVED);
    assertThat(lost.facts()).hasSize(1);
  }

  @Test
  void aRefutedCandidateDoesNotSpeakForThoseAtASilentDepot() {
    Deployment missing = deploy("missing");
    scan("P", "d000", HOUR, "arrive");
    scan("P", "d000", 2 * HOUR, "delivered");
    scan("P", "d002", 3 * HOUR, "arrive");
    fleet.closeAll(4 * HOUR, ALL);
    fleet.world.run(5_000);
    fleet.world.network().isolate(ScriptedFleet.site("d002"));

    assertThat(why(missing, "P").verdict()).isEqualTo(Verdict.WAITING);
    assertThat(why(missing, "P").awaits()).containsExactly("d002");
  }

  @Test
  void aRowIsNotRefutedByRulesThatAreStillToCome() {
    String source = ScriptedFleet.example("missing");
    Deployment first =
        fleet.deploy("missing", source.replace("24h }", "2h }"), StartPoint.BEGINNING);
    var next =
        new NewSource(
            "missing",
            first.origin(),
            source,
            0,
            LocalWork.AT_DEPOTS,
            OptionalLong.of(100 * HOUR),
            "ann",
            0);
    fleet.world.run(5_000);
    fleet.<ReplaceOutcome>await(
        (node, done) -> node.tally().replacements().replace(node.catalog(), next, done));
    scan("P", "d000", HOUR, "arrive");
    scan("P", "d000", 5 * HOUR, "delivered");

    Explanation explanation =
        why(requireNonNull(fleet.catalog.fleet().programs().get("missing")), "P");

    assertThat(explanation.verdict()).isEqualTo(Verdict.WAITING);
    assertThat(explanation.version()).isEqualTo(1);
  }

  @Test
  void theNextTickDoesNotSpeakForAllLaterOnes() {
    String source =
        """
        .decl idle(depot: symbol, hour: time)
        .output idle
        idle(d, w) :- region(d, _), tick(1h, w), !{ scan{depot: d, at: t}, w <= t, t < w + 1h }.
        """;
    Deployment idle = fleet.deploy("idle", source, StartPoint.BEGINNING);
    scan("P", "d000", 1, "arrive");
    scan("P", "d000", HOUR, "arrive");
    fleet.closeAll(10, ALL);

    assertThatThrownBy(() -> fleet.why(idle, "idle", Map.of("depot", "d000")))
        .hasMessageContaining("Give more of its columns");
    assertThat(fleet.why(idle, "idle", Map.of("depot", "d000", "hour", HOUR)).verdict())
        .isEqualTo(Verdict.REFUTED);
  }

  @Test
  void aTimeThatIsComputedFromATickFindsThatTick() {
    String source =
        """
        .decl idle(depot: symbol, since: time)
        .output idle
        idle(d, w - 1h) :- region(d, _), tick(1h, w), !{ scan{depot: d, at: t}, w - 1h <= t, t <= w }.
        """;
    Deployment idle = fleet.deploy("idle", source, StartPoint.BEGINNING);
    scan("P", "d000", 7 * HOUR + 1, "arrive");
    fleet.closeAll(10, ALL);

    LongFunction<Verdict> verdict =
        since -> fleet.why(idle, "idle", Map.of("depot", "d000", "since", since)).verdict();
    assertThat(verdict.apply(5 * HOUR)).isEqualTo(Verdict.WAITING);
    assertThat(verdict.apply(7 * HOUR)).isEqualTo(Verdict.REFUTED);
    assertThat(verdict.apply(5 * HOUR + 1)).isEqualTo(Verdict.NO_CANDIDATE);
  }

  @Test
  void theNextTickDoesNotSpeakForLaterOnesThoughTheRowHasAnotherTime() {
    String source =
        """
        .decl paused(parcel: symbol, at: time)
        .output paused
        paused(p, t) :- scan{parcel: p, at: t, status: "arrive"}, tick(1h, w), t < w,
                        !{ scan{parcel: p, at: u}, w - 1h < u, u <= w }.
        """;
    Deployment paused = fleet.deploy("paused", source, StartPoint.BEGINNING);
    scan("P", "d000", 1, "arrive");
    fleet.closeAll(10, ALL);

    assertThatThrownBy(() -> fleet.why(paused, "paused", Map.of("parcel", "P", "at", 1L)))
        .hasMessageContaining("too many ticks");
  }

  @Test
  void anAggregateShowsItsValueAndASampleOfItsInput() {
    Deployment perRoute = deploy("late_per_route");
    Deployment trouble = deploy("route_in_trouble");
    for (int i = 0; i < 30; i++) {
      scan("P" + i, "d000", HOUR + i, "arrive");
    }
    Map<String, Object> hour = Map.of("route", "r", "hour", HOUR);
    assertThat(fleet.why(perRoute, "late_per_route", hour).awaits())
        .containsExactly("d000", "d001");
    assertThat(fleet.why(trouble, "route_in_trouble", hour).facts()).hasSizeBetween(25, 26);

    fleet.closeAll(2 * HOUR, "d000", "d001");
    Explanation wrong = fleet.why(perRoute, "late_per_route", Map.of("route", "r", "parcels", 7L));
    assertThat(wrong.verdict()).isEqualTo(Verdict.REFUTED);
    Reason count =
        wrong.tree().getFirst().all().filter(it -> it.value().isPresent()).findAny().orElseThrow();
    assertThat(count.value().map(QuestionFleet::valueOf)).hasValue(30L);
    assertThat(count.isSampled()).isTrue();
  }

  @Test
  void aRecursionIsFollowedToItsFactsEvenRoundACycle() {
    Deployment reached = deploy("reached");
    List<String> hops = List.of("d000", "d001", "d000", "d002", "x");
    for (int i = 0; i + 1 < hops.size(); i++) {
      String depot = hops.get(i);
      fleet.play(new Fact("dispatch", depot, i, List.of("P", depot, hops.get(i + 1), (long) i)));
    }
    Explanation why = fleet.why(reached, "reached", Map.of("from", "d001", "hub", "x"));
    assertThat(why.isIncomplete()).isFalse();
    assertThat(factsOf(why))
        .contains(
            List.of("P", "d001", "d000", 1L),
            List.of("P", "d000", "d002", 2L),
            List.of("P", "d002", "x", 3L));
  }

  @Test
  void aStateShowsTheInsertOrTheDeleteThatDecides() {
    Deployment moved = deploy("moved_while_held");
    fleet.play(new Fact("customs", "d001", HOUR, List.of("P", "d001", HOUR, "hold")));
    fleet.play(new Fact("customs", "d001", 3 * HOUR, List.of("P", "d001", 3 * HOUR, "release")));
    scan("P", "d000", 2 * HOUR, "depart");
    scan("P", "d000", 4 * HOUR, "depart");
    fleet.closeAll(5 * HOUR, ALL);

    assertThat(factsOf(fleet.why(moved, "moved_while_held", Map.of("at", 2 * HOUR))))
        .hasSize(2)
        .contains(List.of("P", "d001", HOUR, "hold"));
    assertThat(factsOf(fleet.why(moved, "moved_while_held", Map.of("at", 4 * HOUR))))
        .containsExactly(List.of("P", "d001", 3 * HOUR, "release"));
  }

  @Test
  void ticksAndStackedRulesHaveCandidatesToo() {
    Deployment quiet = deploy("no_deliveries");
    Deployment worst = deploy("worst_depot");
    scan("P", "d000", HOUR, "delivered");
    scan("lost", "d001", HOUR, "arrive");
    fleet.closeAll(3 * HOUR, ALL);

    Map<Long, Verdict> verdicts =
        Map.of(
            0L,
            Verdict.DERIVED,
            HOUR,
            Verdict.REFUTED,
            9 * HOUR,
            Verdict.WAITING,
            5L,
            Verdict.NO_CANDIDATE);
    verdicts.forEach(
        (hour, verdict) ->
            assertThat(
                    fleet
                        .why(quiet, "no_deliveries", Map.of("region", "north", "hour", hour))
                        .verdict())
                .isEqualTo(verdict));
    assertThat(fleet.why(worst, "worst_depot", Map.of("depot", "d001")).verdict())
        .isEqualTo(Verdict.WAITING);
    fleet.closeAll(30 * HOUR, ALL);
    assertThat(factsOf(fleet.why(worst, "worst_depot", Map.of("depot", "d001"))))
        .containsExactly(List.of("lost", "d001", HOUR, "r", "arrive", 0L));
  }

  @Test
  void noPrivateValueIsShownEvenIfTheRuleNamesIt() {
    Deployment signed =
        fleet.deploy(
            "signed",
            """
            .decl once(parcel: symbol)
            .output once
            once(p) :- scan{parcel: p, depot: d, at: t, signer: s}, scan{parcel: p, depot: d, signer: "a signer"},
                       !{ scan{depot: d, at: u, signer: s}, t < u, u <= t + 1h }.
            """,
            StartPoint.BEGINNING);
    scan("P", "d000", HOUR, "arrive");
    scan("Q", "d000", HOUR + 1, "arrive");
    fleet.closeAll(3 * HOUR, "d000");

    for (String parcel : List.of("P", "Q")) {
      assertThat(factsOf(fleet.why(signed, "once", Map.of("parcel", parcel))))
          .containsExactly(List.of("Q", "d000", HOUR + 1, "r", "arrive", 0L));
    }
  }

  @Test
  void blindedValuesAreDisclosedOnTheAccountOfTheProgram() {
    fleet = fleetOf(schema.replaceAll("(parcel|item|container): symbol", "$0 blinded"));
    Deployment missing = deploy("missing");
    scan("P", "d000", HOUR, "arrive");
    scan("P", "d001", 2 * HOUR, "delivered");
    fleet.closeAll(3 * HOUR, ALL);

    assertThat(factsOf(fleet.why(missing, "missing", Map.of("depot", "d000"))))
        .containsExactly(List.of("P", "d001", 2 * HOUR, "r", "delivered", 0L));
    assertThat(ask(".decl all(p: symbol) .output all all(p) :- scan{parcel: p}."))
        .containsExactly(List.of("all", "P"));
    assertThat(fleet.chargedForDisclosures()).containsExactly(QuestionName.ASK, "missing");
  }

  @Test
  void aQuestionThatATableOvertakesEnds() {
    String source =
        ".decl at(region: symbol, at: time) .output at at(r, t) :- scan{depot: d, at: t}, region(d, r).";
    Ask waiting = fleet.start(source, Optional.empty(), OptionalLong.of(5 * HOUR));
    var rows = StaticTable.Rows.of("region", List.of(Values.encode(List.of("d000", "south"))));
    var table = new NewTable(rows, OptionalLong.of(3 * HOUR), "admin", 0, false);
    fleet.<ReplaceOutcome>await(
        (node, done) -> node.tally().replacements().replace(node.catalog(), table, done));
    scan("P", "d000", 4 * HOUR, "arrive");
    fleet.closeAll(5 * HOUR, ALL);

    assertThatThrownBy(() -> fleet.finish(waiting)).hasMessageContaining("got a new table");
  }

  @Test
  void askLosesNoAnswerToATableThatShortensAWait() {
    String source =
        """
        .decl o(parcel: symbol, at: time)
        .output o
        o(p, t) :- scan{parcel: p, depot: d, at: t}, region(d, r), hours = strlen(r),
            !{ scan{parcel: p, at: u}, t < u, u <= t + hours * 1h }.
        """;
    fleet.world.run(5_000);
    var rows = StaticTable.Rows.of("region", List.of(Values.encode(List.of("d000", "n"))));
    var table = new NewTable(rows, OptionalLong.of(4 * HOUR), "admin", 0, false);
    fleet.<ReplaceOutcome>await(
        (node, done) -> node.tally().replacements().replace(node.catalog(), table, done));
    scan("P", "d000", HOUR, "arrive");
    fleet.closeAll(20 * HOUR, ALL);

    assertThat(fleet.catalog.fleet().revisions().tablesOf("region")).hasSize(1);
    assertThat(ask(source)).containsExactly(List.of("o", "P", HOUR));
  }

  @Test
  void eachAnswerSeesTheTableOfItsOwnTime() {
    String source =
        ".decl at(region: symbol, at: time) .output at at(r, t) :- scan{depot: d, at: t}, region(d, r).";
    Deployment first = fleet.deploy("at", source, StartPoint.BEGINNING);
    scan("P", "d000", HOUR, "arrive");
    fleet.closeAll(2 * HOUR, ALL);
    fleet.world.run(5_000);
    var rows = StaticTable.Rows.of("region", List.of(Values.encode(List.of("d000", "south"))));
    var table = new NewTable(rows, OptionalLong.of(3 * HOUR), "admin", 0, false);
    fleet.<ReplaceOutcome>await(
        (node, done) -> node.tally().replacements().replace(node.catalog(), table, done));
    scan("P", "d000", 3 * HOUR, "arrive");
    scan("P", "d000", 4 * HOUR, "arrive");
    fleet.closeAll(5 * HOUR, ALL);

    assertThat(ask(source))
        .containsExactlyInAnyOrder(
            List.of("at", "north", HOUR),
            List.of("at", "north", 3 * HOUR),
            List.of("at", "south", 4 * HOUR));
    fleet.world.run(5_000);
    Deployment both = fleet.catalog.fleet().programs().getOrDefault("at", first);
    assertThat(fleet.why(both, "at", Map.of("at", HOUR)).version()).isEqualTo(1);
    assertThat(fleet.why(both, "at", Map.of("at", HOUR)).isIncomplete()).isFalse();
    assertThat(fleet.why(both, "at", Map.of("at", 4 * HOUR)).version()).isEqualTo(2);
    assertThat(fleet.why(both, "at", Map.of("region", "south", "at", HOUR)).verdict())
        .isEqualTo(Verdict.NO_CANDIDATE);
  }

  @Test
  void theNextScanIsDecidedOnceTheDepotsHaveClosedThroughIt() {
    String source =
        """
        .decl next(parcel: symbol, at: time, then: time)
        .output next
        next(p, t, n) :- scan{parcel: p, at: t}, n = min u : { scan{parcel: p, at: u}, u > t }.
        """;
    Deployment next = fleet.deploy("next", source, StartPoint.BEGINNING);
    for (long hour = 1; hour <= 3; hour++) {
      scan("P", "d000", hour * HOUR, "arrive");
    }
    fleet.closeAll(2 * HOUR, ALL);

    assertThat(ask(source)).containsExactly(List.of("next", "P", HOUR, 2 * HOUR));
    assertThat(fleet.why(next, "next", Map.of("at", HOUR, "then", 3 * HOUR)).verdict())
        .isEqualTo(Verdict.REFUTED);
  }

  private static QuestionFleet fleetOf(String schema) {
    List<List<Object>> stops = List.of(List.of("r", "d000"), List.of("r", "d001"));
    return new QuestionFleet(
        1, schema, Map.of("route_stop", stops, "region", List.of(List.of("d000", "north"))), 2);
  }

  private Ask startWaiting() {
    Ask ask = fleet.start(WHERE, Optional.empty(), OptionalLong.of(HOUR));
    assertThat(ask.next().state()).isInstanceOf(Question.Running.class);
    return ask;
  }

  private Set<List<Object>> ask(String source) {
    return fleet.finish(fleet.start(source, Optional.empty(), OptionalLong.empty()));
  }

  private Deployment deploy(String example) {
    return fleet.deploy(example, ScriptedFleet.example(example), StartPoint.BEGINNING);
  }

  private Explanation why(Deployment missing, String parcel) {
    return fleet.why(missing, "missing", Map.of("parcel", parcel));
  }

  private void scan(String parcel, String depot, long at, String status) {
    fleet.play(
        new Fact("scan", depot, at, List.of(parcel, depot, at, "r", status, 0L, "a signer")));
  }

  private static List<List<Object>> factsOf(Explanation explanation) {
    return explanation.facts().stream()
        .map(fact -> fact.row().values().stream().map(QuestionFleet::valueOf).toList())
        .toList();
  }
}

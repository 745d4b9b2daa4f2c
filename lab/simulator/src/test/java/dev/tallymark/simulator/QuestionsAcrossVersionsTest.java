package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.engine.Values;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.oracle.Fact;
import dev.tallymark.tally.Tally;
import dev.tallymark.tally.replace.NewSource;
import dev.tallymark.tally.replace.ReplaceOutcome;
import dev.tallymark.tally.why.Explanation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/** {@code held} and {@code why} go by the version whose time a row belongs to. */
class QuestionsAcrossVersionsTest {
  private static final String SCHEMA =
      ".stream scan(parcel: symbol, depot: symbol owner, at: time clock, status: symbol)";

  @Test
  void heldRowsAreThoseThatComeOnBothSidesOfAReplacement() {
    var fleet = new ScriptedFleet(2, 2, 1);
    var ann = new Reviser(fleet, "t0");
    String quiet =
        """
        .decl o(parcel: symbol, at: time) .output o
        o(p, t) :- scan{parcel: p, at: t, status: "%s"}, !{ scan{parcel: p, at: u}, t < u, u <= t + 2h }.
        """;
    ann.replace(ann.deploy("p", quiet.formatted("arrive")), quiet.formatted("depart"), 10 * HOUR);
    for (String status : List.of("arrive", "depart")) {
      fleet.scan("early " + status, "d000", HOUR, status);
      fleet.scan("late " + status, "d000", 20 * HOUR, status);
    }
    fleet.close(30 * HOUR, "d000");
    fleet.settle();
    var replies = new ArrayList<Optional<Tally.Held>>();
    fleet.tally("t1").call(node -> node.held(ann.now("p"), replies::add));
    fleet.settle();
    fleet.close(30 * HOUR, "d001");

    Tally.Held held = replies.getFirst().orElseThrow();
    assertThat(held.complete()).isTrue();
    assertThat(held.rows())
        .map(row -> Values.decode(row.values()))
        .hasSize(2)
        .containsExactlyInAnyOrderElementsOf(fleet.answers("t1", ann.now("p")));
  }

  @Test
  void heldShowsNoSecondTotalOfAKeyThatHasAnAnswer() {
    heldShowsNoSecondTotal(true);
  }

  @Test
  void heldShowsNoSecondTotalOfAKeyWhoseFirstIsHeld() {
    heldShowsNoSecondTotal(false);
  }

  private static void heldShowsNoSecondTotal(boolean isFirstGiven) {
    var fleet = new ScriptedFleet(2, 2, 1);
    var ann = new Reviser(fleet, "t0");
    String report =
        """
        .decl o(parcel: symbol, start: time, n: number) .output o
        o(p, t, n) :- scan{parcel: p, at: t}, n = count : { scan{parcel: p, at: u}, t <= u, u < t + %s }.
        """;
    ann.replace(ann.deploy("p", report.formatted("2h")), report.formatted("20h"), 10 * HOUR);
    fleet.scan("A", "d000", HOUR, "arrive");
    fleet.scan("A", "d000", 7 * HOUR, "arrive");
    fleet.scan("A", "d000", 15 * HOUR, "arrive");
    fleet.close(50 * HOUR, "d000");
    fleet.close(isFirstGiven ? 9 * HOUR : 0, "d001");
    fleet.settle();
    var rows = new ArrayList<>(fleet.answers("t1", ann.now("p")));
    var replies = new ArrayList<Optional<Tally.Held>>();
    fleet.tally("t1").call(node -> node.held(ann.now("p"), replies::add));
    fleet.settle();
    fleet.close(50 * HOUR, "d001");
    fleet.settle();

    Tally.Held held = replies.getFirst().orElseThrow();
    held.rows().forEach(row -> rows.add(Values.decode(row.values())));
    assertThat(held.complete()).isTrue();
    assertThat(rows)
        .containsExactlyInAnyOrder(
            List.of("A", HOUR, 1L), List.of("A", 7 * HOUR, 1L), List.of("A", 15 * HOUR, 1L))
        .containsExactlyInAnyOrderElementsOf(fleet.answers("t1", ann.now("p")));
  }

  @Test
  void aRowThatCaughtUpIsDerivedByTheNewVersion() {
    QuestionFleet fleet = replaced(true);
    scan(fleet, 500, "arrive");
    scan(fleet, 1500, "depart");
    fleet.closeAll(9000, "d000", "d001", "d002");
    fleet.world.run(5_000);

    assertThat(why(fleet).verdict()).isEqualTo(Explanation.Verdict.DERIVED);
    assertThat(why(fleet).version()).isEqualTo(2);
  }

  @Test
  void aRowThatEachTextGivesAloneComes() {
    var fleet = new ScriptedFleet(2, 2, 1);
    var ann = new Reviser(fleet, "t0");
    String seen = ".decl o(parcel: symbol) .output o o(p) :- scan{parcel: p, status: \"%s\"}.";
    ann.replace(ann.deploy("p", seen.formatted("depart")), seen.formatted("arrive"), 2 * HOUR);
    fleet.scan("A", "d000", HOUR, "arrive");
    fleet.scan("A", "d000", 3 * HOUR, "depart");
    fleet.close(9 * HOUR, "d000", "d001");
    fleet.settle();

    assertThat(fleet.answers("t0", ann.now("p"))).as("the row of both texts").hasSize(1);
  }

  @Test
  void aDerivationBeforeTheReplacementHidesNoLaterOne() {
    QuestionFleet fleet = replaced(true);
    fleet.catalog.apply(new Change.ResumeProgram(now(fleet).id(), 0, Optional.empty()));
    fleet.world.run(5_000);
    scan(fleet, 500, "arrive");
    scan(fleet, 1500, "arrive");

    assertThat(why(fleet).verdict()).isEqualTo(Explanation.Verdict.DERIVED);
  }

  @Test
  void aRowThatWasGivenUpIsNotCalledAnAnswer() {
    QuestionFleet fleet = replaced(false);
    scan(fleet, 500, "arrive");
    scan(fleet, 1500, "depart");
    fleet.closeAll(9000, "d000", "d001", "d002");
    fleet.world.run(5_000);

    assertThatThrownBy(() -> why(fleet)).hasMessageContaining("not among the answers");
  }

  private static QuestionFleet replaced(boolean handover) {
    var fleet = new QuestionFleet(1, SCHEMA, Map.of(), 1);
    String seen = ".decl o(parcel: symbol) .output o o(p) :- scan{parcel: p, status: \"%s\"}.";
    Deployment first = fleet.deploy("p", seen.formatted("depart"), StartPoint.BEGINNING);
    var next =
        new NewSource(
            "p",
            first.origin(),
            seen.formatted("arrive"),
            0,
            LocalWork.AT_DEPOTS,
            OptionalLong.of(1000),
            "ann",
            0,
            handover);
    fleet.world.run(5_000);
    ReplaceOutcome outcome =
        fleet.await(
            (node, done) -> node.tally().replacements().replace(node.catalog(), next, done));
    assertThat(outcome).isEqualTo(Reviser.done(1000, "p"));
    return fleet;
  }

  private static void scan(QuestionFleet fleet, long at, String status) {
    fleet.play(new Fact("scan", "d000", at, List.of("A", "d000", at, status)));
  }

  private static Explanation why(QuestionFleet fleet) {
    return fleet.why(now(fleet), "o", Map.of("parcel", "A"));
  }

  private static Deployment now(QuestionFleet fleet) {
    return requireNonNull(fleet.catalog.fleet().programs().get("p"));
  }
}

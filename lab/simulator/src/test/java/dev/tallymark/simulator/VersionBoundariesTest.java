package dev.tallymark.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.engine.Values;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.StaticTable;
import dev.tallymark.tally.Tally;
import dev.tallymark.tally.replace.NewSource;
import dev.tallymark.tally.replace.NewTable;
import dev.tallymark.tally.replace.ReplaceOutcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No answer falls between two versions of a program. */
class VersionBoundariesTest {
  private static final long HOUR = ScriptedFleet.HOUR;
  private static final long MINUTE = HOUR / 60;

  private final ScriptedFleet fleet = new ScriptedFleet(2, 2, 1);

  @ParameterizedTest
  @ValueSource(
      strings = {"parcel: symbol) .output o o(p", "parcel: symbol, at: time) .output o o(p, t"})
  void anAnswerThatWaitsForNoDepotBelongsToTheVersionOfItsFact(String head) {
    String rules =
        ".decl o("
            + head
            + """
            ) :- scan{parcel: p, status: r, at: t},
                !{ scan{parcel: p, depot: d, at: u}, region(d, r), t < u, u <= t + 24h }.
            """;
    Deployment program = deploy(rules);
    replace(
        rules
            .replace("o(p) :-", "o(p) :- p != \"x\",")
            .replace(") :- scan", ") :- p != \"x\", scan"),
        5 * HOUR);
    fleet.scan("A", "d000", HOUR, "no such region");
    fleet.close(50 * HOUR, "d000", "d001");

    assertThat(rowsAt("t0", program)).containsExactly("A v1");
  }

  @Test
  void anAnswerWhoseWaitHasNoTimeBelongsToTheVersionOfItsFact() {
    String rules =
        """
        .decl o(parcel: symbol)
        .output o
        o(p) :- scan{parcel: p, status: s, at: t},
            !{ scan{parcel: p, at: u}, t < u, u <= t + 1000 / (strlen(s) - 1) }.
        """;
    Deployment program = deploy(rules);
    replace(
        rules
            .replace("o(p) :-", "o(p) :- p != \"x\",")
            .replace(") :- scan", ") :- p != \"x\", scan"),
        5 * HOUR);
    fleet.scan("A", "d000", HOUR, "x");
    fleet.close(50 * HOUR, "d000", "d001");

    assertThat(rowsAt("t0", program)).containsExactly("A v1");
  }

  @Test
  void aVersionBetweenTwoOthersStampsItsRowsAsTheyDo() {
    String rules =
        """
        .decl q(depot: symbol, at: time)
        q(d, t) :- scan{depot: d, at: t},
            last = max u : { scan{depot: d, at: u}, bucket(u, 50m) = bucket(t, 40m) }.
        .decl o(parcel: symbol)
        .output o
        o(p) :- scan{parcel: p, depot: d, at: t}, !q(d, t + 50m).
        """;
    Deployment untouched = fleet.deploy("untouched", rules);
    Deployment program = deploy(rules);
    replace(rules + "o(p) :- scan{parcel: p, status: \"second\"}.", 350 * MINUTE);
    replace(rules + "o(p) :- scan{parcel: p, status: \"third\"}.", 445 * MINUTE);
    for (int minute = 10; minute < 600; minute += 10) {
      fleet.scan("P" + minute, "d000", minute * MINUTE, "arrive");
    }
    fleet.close(2000 * MINUTE, "d000", "d001");

    assertThat(fleet.answers("t0", program))
        .hasSizeGreaterThan(40)
        .containsExactlyInAnyOrderElementsOf(fleet.answers("t0", untouched));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aShorterWindowLosesNoAlertThatBothVersionsDerive(boolean rowHasATime) {
    Deployment program = deploy(missing(24, rowHasATime));
    fleet.scan("early", "d000", HOUR, "arrive");
    fleet.scan("between", "d000", 10 * HOUR, "arrive");
    fleet.scan("found in time for the old rules", "d000", 11 * HOUR, "arrive");
    fleet.scan("late", "d000", 20 * HOUR, "arrive");
    fleet.close(30 * HOUR, "d000", "d001");
    replace(missing(12, rowHasATime), 30 * HOUR);
    fleet.scan("found in time for the old rules", "d001", 31 * HOUR, "delivered");
    fleet.close(100 * HOUR, "d000", "d001");

    assertThat(rowsAt("t0", program))
        .containsExactlyInAnyOrder(
            "early v1", "between v2", "found in time for the old rules v2", "late v2");
  }

  @ParameterizedTest
  @CsvSource({"24, 12", "12, 24"})
  void eachParcelGetsAnAlertThoughItsRowShowsTheDeadline(int before, int after) {
    String rules =
        """
        .decl o(parcel: symbol, deadline: time) .output o
        o(p, x) :- scan{parcel: p, at: t}, x = t + %dh, !{ scan{parcel: p, at: u}, t < u, u <= x }.
        """;
    Deployment program = deploy(rules.formatted(before));
    var expected = new ArrayList<String>();
    for (int hour = 1; hour < 30; hour++) {
      fleet.scan("P" + hour, "d000", hour * HOUR, "arrive");
      expected.add("P" + hour + (hour <= 30 - before ? " v1" : " v2"));
    }
    fleet.close(30 * HOUR, "d000", "d001");
    replace(rules.formatted(after), 30 * HOUR);
    fleet.close(100 * HOUR, "d000", "d001");

    assertThat(now().history().getLast().handover().dividedAt()).containsEntry("o", 30 * HOUR);
    // A parcel whose alert had come gets a second one if its new deadline is still ahead.
    for (int hour = 31 - after; hour <= 30 - before; hour++) {
      expected.add("P" + hour + " v2");
    }
    assertThat(rowsAt("t0", program)).containsExactlyInAnyOrderElementsOf(expected);
  }

  @Test
  void anOldVersionJoinsNoFactAfterItsEnd() {
    String stay =
        """
        .decl o(parcel: symbol, from: time, to: time) .output o
        o(p, t, u) :- scan{parcel: p, at: t, status: "arrive"}, scan{parcel: p, at: u, status: "%s"},
                      t < u, u <= t + 9h.
        """;
    Deployment program = deploy(stay.formatted("depart"));
    replace(stay.formatted("lost"), 30 * HOUR);
    fleet.scans(List.of("before", "lost"), "d000", 30 * HOUR, "arrive");
    fleet.scan("lost", "d001", 31 * HOUR, "lost");
    fleet.scan("after", "d000", 30 * HOUR + 1, "arrive");
    fleet.scans(List.of("before", "after"), "d001", 32 * HOUR, "depart");
    fleet.close(100 * HOUR, "d000", "d001");

    assertThat(rowsAt("t0", program)).containsExactly("lost v2");
  }

  /** The old rules wait for one depot, and would have had the rows first. */
  @Test
  void aRowThatIsTheNewVersionsOwnHasOnlyTheNewNeed() {
    Deployment program =
        deploy(missing(24, true).replace("parcel: p, at:", "parcel: p, depot: d, at:"));
    replace(missing(12, true), 30 * HOUR);
    fleet.scan("old", "d000", 10 * HOUR, "arrive");
    fleet.scan("own", "d000", 20 * HOUR, "arrive");
    fleet.close(100 * HOUR, "d000");
    fleet.settle();
    fleet.close(100 * HOUR, "d001");
    fleet.settle();

    assertThat(fleet.events("t0", program, Optional.empty()))
        .filteredOn(Tally.Answer.class::isInstance)
        .map(event -> ((Tally.Answer) event).need().parts().getFirst().through())
        .containsExactlyInAnyOrder(22 * HOUR, 32 * HOUR);
  }

  @Test
  void aRowThatIsStillOpenPassesThroughAShortVersion() {
    Deployment program = deploy(missing(24, true));
    fleet.scan("A", "d000", 10 * HOUR, "arrive");
    replace(missing(12, true), 30 * HOUR);
    replace(missing(13, true), 31 * HOUR);
    fleet.close(100 * HOUR, "d000", "d001");

    assertThat(rowsAt("t0", program)).containsExactly("A v2");
  }

  @Test
  void aLongerWindowNeedsNoOldRules() {
    deploy(missing(12, true));
    replace(missing(24, true), 30 * HOUR);

    assertThat(now().earlierRuns())
        .filteredOn(run -> !run.isCatchUp())
        .map(run -> run.tenure().until())
        .containsExactly(30 * HOUR);
  }

  @Test
  void aTableThatShortensAWaitLosesNoAlert() {
    Deployment program =
        deploy(
            """
            .decl o(parcel: symbol, at: time)
            .output o
            o(p, t) :- scan{parcel: p, depot: d, at: t}, region(d, r), hours = strlen(r),
                !{ scan{parcel: p, at: u}, t < u, u <= t + hours * 1h }.
            """);
    putRegion("ten  hours", HOUR);
    fleet.scan("A", "d000", 15 * HOUR, "arrive");
    putRegion("2h", 20 * HOUR);
    fleet.close(100 * HOUR, "d000", "d001");

    assertThat(rowsAt("t0", program)).containsExactly("A v3");
  }

  @Test
  void aWindowMayGrowOnlyFromATimeAtWhichItReachesNoExpiredAnswer() {
    Deployment program = deploy(missing(24, true));
    fleet.catalog.apply(new Change.Retain(OptionalLong.empty(), OptionalLong.of(12 * HOUR)));
    fleet.scan("expired", "d000", HOUR, "arrive");
    fleet.scan("new", "d000", 20 * HOUR, "arrive");
    fleet.close(40 * HOUR, "d000", "d001");
    fleet.world.run(40_000);

    assertThat(tryToReplace(missing(48, true), 40 * HOUR).toString()).contains("would come twice");
    replace(missing(48, true), 52 * HOUR);
    fleet.close(53 * HOUR, "d000", "d001");
    assertThat(rowsAt("t0", program)).containsExactly("new v1");
  }

  @Test
  void aSubscriberSeesTheVersionThatARowEndsWith() {
    String rules =
        ".decl o(parcel: symbol) .output o o(p) :- scan{parcel: p, status: s}, s != \"%s\".";
    Deployment program = deploy(rules.formatted("x"));
    replace(rules.formatted("y"), 1000);
    fleet.scan("A", "d000", 5000, "arrive");
    fleet.world.run(10_000);
    List<String> seen = rowsAt("t0", program);
    fleet.scan("A", "d001", 200, "arrive");
    fleet.close(9000, "d000", "d001");

    assertThat(rowsAt("t0", program))
        .as("the version that a subscriber saw")
        .isEqualTo(seen)
        .containsExactly("A v2");
  }

  @Test
  void aRowThatEachVersionDerivesOnlyFromTheOthersFactsCatchesUp() {
    String head = ".decl o(parcel: symbol) .output o ";
    Deployment program = deploy(head + "o(p) :- scan{parcel: p, status: \"depart\"}.");
    replace(head + "o(p) :- scan{parcel: p, status: \"arrive\"}.", 1000);
    fleet.scan("A", "d000", 500, "arrive");
    fleet.scan("A", "d000", 1500, "depart");
    fleet.close(9000, "d000", "d001");

    assertThat(rowsAt("t0", program)).containsExactly("A v2");
  }

  private static String missing(int hours, boolean rowHasATime) {
    return """
        .decl o(parcel: symbol%s)
        .output o
        o(p%s) :- scan{parcel: p, at: t, status: "arrive"}, !{ scan{parcel: p, at: u}, t < u, u <= t + %dh }.
        """
        .formatted(rowHasATime ? ", at: time" : "", rowHasATime ? ", t" : "", hours);
  }

  private void putRegion(String name, long from) {
    var rows = StaticTable.Rows.of("region", List.of(Values.encode(List.of("d000", name))));
    var request = new NewTable(rows, OptionalLong.of(from), "admin", 0, false);
    var outcome = new ArrayList<ReplaceOutcome>();
    fleet
        .tally("t0")
        .call(node -> node.replacements().replace(fleet.catalogOf("t0"), request, outcome::add));
    assertThat(finish(outcome)).isInstanceOf(ReplaceOutcome.Done.class);
  }

  private Deployment deploy(String source) {
    var compiled =
        CompiledProgram.compile(
                ScriptedFleet.SCHEMA, 1, new Source("alerts", source), StartPoint.BEGINNING)
            .orElseThrow();
    var addition = new Change.AddProgram("alerts", source, 0, true).with(compiled);
    fleet.tally("t0").call(node -> node.add(fleet.catalogOf("t0"), addition, _ -> {}));
    fleet.settle();
    return now();
  }

  private Deployment now() {
    return requireNonNull(fleet.catalog.fleet().programs().get("alerts"));
  }

  private void replace(String text, long at) {
    assertThat(tryToReplace(text, at)).isInstanceOf(ReplaceOutcome.Done.class);
  }

  private ReplaceOutcome tryToReplace(String text, long at) {
    var request =
        new NewSource(
            "alerts", now().origin(), text, 0, LocalWork.AT_DEPOTS, OptionalLong.of(at), "ann", 0);
    var outcome = new ArrayList<ReplaceOutcome>();
    fleet
        .tally("t0")
        .call(node -> node.replacements().replace(fleet.catalogOf("t0"), request, outcome::add));
    return finish(outcome);
  }

  private ReplaceOutcome finish(List<ReplaceOutcome> outcome) {
    fleet.world.runUntil(() -> !outcome.isEmpty(), 20_000);
    fleet.settle();
    return outcome.getFirst();
  }

  /** The first column of each answer, and its version. */
  private List<String> rowsAt(String node, Deployment program) {
    fleet.settle();
    return fleet.events(node, program, Optional.empty()).stream()
        .flatMap(event -> event instanceof Tally.Answer answer ? Stream.of(answer) : Stream.empty())
        .map(answer -> Values.decode(answer.values()).getFirst() + " v" + answer.version())
        .toList();
  }
}

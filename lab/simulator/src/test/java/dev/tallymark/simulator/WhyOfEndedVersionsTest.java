package dev.tallymark.simulator;

import static dev.tallymark.tally.why.Explanation.Verdict.NO_CANDIDATE;
import static dev.tallymark.tally.why.Explanation.Verdict.REFUTED;
import static dev.tallymark.tally.why.Explanation.Verdict.WAITING;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.engine.Values;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.StaticTable;
import dev.tallymark.oracle.Fact;
import dev.tallymark.tally.replace.NewTable;
import dev.tallymark.tally.replace.ReplaceOutcome;
import dev.tallymark.tally.why.Explanation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A candidate counts under the table of its own time, and under no other. */
class WhyOfEndedVersionsTest {
  private static final long HOUR = 3_600_000;
  private static final String SCAN = "scan{parcel: p, at: t}, region(p, r)";
  private static final String UNSEEN = ", !{ scan{parcel: p, at: u}, t < u, u <= t + 2h }.";

  private final QuestionFleet fleet =
      new QuestionFleet(
          1,
          """
          .stream scan(parcel: symbol, depot: symbol owner, at: time clock)
          .static region(parcel: symbol, name: symbol)
          .static due(at: time)
          .static window(region: symbol, hours: number)
          """,
          Map.of(
              "region", List.of(List.of("A", "north")),
              "due", List.of(List.of(HOUR), List.of(11 * HOUR), List.of(21 * HOUR)),
              "window", List.of(List.of("north", 4L), List.of("east", 2L), List.of("west", 3L))),
          1);

  @ParameterizedTest
  @ValueSource(
      strings = {
        SCAN + UNSEEN,
        SCAN + ", !due(t).",
        "seen(p, r, t)" + UNSEEN + " seen(p, r, t) :- " + SCAN + ".",
        "due(t), region(p, r)" + UNSEEN,
        "tick(1h, t), region(p, r)" + UNSEEN,
        SCAN + ", n = count : { scan{parcel: p, at: u}, t < u, u <= t + 2h }, n > 5.",
        SCAN
            + ", window(r, h), h >= 0, h <= 4, !{ scan{parcel: p, at: u}, t < u, u <= t + h * 1h }.",
        "seen(p, r, t)"
            + UNSEEN
            + " seen(p, r, t) :- due(t), region(p, r). seen(p, r, t) :- "
            + SCAN
            + ", t > 99h."
      })
  void eachTableHasItsOwnCandidates(String body) {
    deploy(body);
    scans(1, 2);
    moveTo("east", 10);
    scans(11, 12);
    moveTo("west", 20);
    scans(21, 22);
    close(40);

    assertThat(verdicts(Map.of("at", HOUR))).containsExactly(REFUTED, NO_CANDIDATE, NO_CANDIDATE);
    assertThat(verdicts(Map.of("at", 11 * HOUR)))
        .containsExactly(NO_CANDIDATE, REFUTED, NO_CANDIDATE);
    assertThat(verdicts(Map.of("at", 21 * HOUR)))
        .containsExactly(NO_CANDIDATE, NO_CANDIDATE, REFUTED);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "scan{parcel: p}, region(p, r), t = 1h, !due(t).",
        "seen(p, r, t), !due(t). seen(p, r, 1h) :- scan{parcel: p}, region(p, r)."
      })
  void aRowThatHidesTheTimeOfItsFactsIsRefutedUnderTheTablesOfThoseFacts(String body) {
    deploy(body);
    scans(1);
    moveTo("east", 10);
    moveTo("west", 20);
    scans(21);
    close(40);

    assertThat(verdicts(Map.of())).containsExactly(REFUTED, NO_CANDIDATE, REFUTED);
  }

  @Test
  void aLaterFactThatTheRowHidesMakesNoCandidateOfAnEarlierTable() {
    deploy("scan{parcel: p, at: t}, scan{parcel: p, at: u}, u > t, region(p, r), !due(t).");
    scans(1);
    moveTo("east", 10);
    scans(12);
    moveTo("west", 20);
    close(40);

    assertThat(verdicts(Map.of("at", HOUR))).containsExactly(NO_CANDIDATE, REFUTED, NO_CANDIDATE);
  }

  @Test
  void aCandidateThatIsOpenAtTheChangeIsTheNewVersions() {
    deploy(SCAN + UNSEEN);
    scans(9);
    moveTo("east", 10);
    assertThat(verdicts(Map.of("at", 9 * HOUR)))
        .containsExactly(NO_CANDIDATE, WAITING, NO_CANDIDATE);

    scans(10);
    close(40);
    assertThat(verdicts(Map.of("at", 9 * HOUR)))
        .containsExactly(NO_CANDIDATE, REFUTED, NO_CANDIDATE);
  }

  @Test
  void aRowOfAnotherVersionsTimeHidesNoCandidateThatWaits() {
    deploy(SCAN + UNSEEN);
    scans(1);
    moveTo("east", 10);
    close(20);
    scans(21);

    assertThat(verdicts(Map.of()))
        .containsExactly(Explanation.Verdict.DERIVED, WAITING, NO_CANDIDATE);
  }

  @Test
  void aRowThatShowsItsTimeIsNotSoughtUnderEveryTable() {
    deploy("scan{at: t}, region(p, r), !due(t).");
    scans(11);
    for (int hour = 2; hour <= 20; hour += 2) {
      moveTo(hour % 4 == 0 ? "north" : "east", hour);
    }
    close(40);
    Deployment program = requireNonNull(fleet.catalog.fleet().programs().get("p"));

    Explanation why = fleet.why(program, "o", Map.of("region", "north", "at", 11 * HOUR));

    assertThat(why.verdict()).isEqualTo(NO_CANDIDATE);
    assertThat(fleet.deployablePlans).as("probes of 11 versions").isLessThan(6);
  }

  private void deploy(String body) {
    String declared = body.contains("seen") ? "o, seen" : "o";
    fleet.deploy(
        "p",
        ".decl %s(parcel: symbol, region: symbol, at: time) .output o o(p, r, t) :- %s"
            .formatted(declared, body),
        StartPoint.BEGINNING);
  }

  /** For the north, the east and the west. */
  private List<Explanation.Verdict> verdicts(Map<String, Object> given) {
    Deployment program = requireNonNull(fleet.catalog.fleet().programs().get("p"));
    return Stream.of("north", "east", "west")
        .map(
            region -> {
              var row = new HashMap<>(given);
              row.putAll(Map.of("parcel", "A", "region", region));
              return fleet.why(program, "o", row).verdict();
            })
        .toList();
  }

  private void scans(long... hours) {
    for (long hour : hours) {
      fleet.play(new Fact("scan", "d000", hour * HOUR, List.of("A", "d000", hour * HOUR)));
    }
  }

  private void close(long hour) {
    fleet.closeAll(hour * HOUR, "d000", "d001", "d002");
    fleet.world.run(5_000);
  }

  private void moveTo(String region, long hour) {
    var rows = StaticTable.Rows.of("region", List.of(Values.encode(List.of("A", region))));
    var table = new NewTable(rows, OptionalLong.of(hour * HOUR), "admin", 0, false);
    ReplaceOutcome outcome =
        fleet.await(
            (node, done) -> node.tally().replacements().replace(node.catalog(), table, done));
    assertThat(outcome).isInstanceOf(ReplaceOutcome.Done.class);
  }
}

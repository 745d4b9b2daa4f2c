package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.engine.Values;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.StaticTable;
import dev.tallymark.oracle.Fact;
import dev.tallymark.tally.question.Ask;
import dev.tallymark.tally.replace.NewTable;
import dev.tallymark.tally.replace.ReplaceOutcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A question gives every answer after the start that it names, whatever tables came between. */
class QuestionsAcrossTablesTest {
  private static final String SCHEMA =
      """
      .stream scan(parcel: symbol, depot: symbol owner, at: time clock)
      .static patience(millis: number)
      """;

  private static final String MISSING =
      """
      .decl o(parcel: symbol, at: time) .output o
      o(p, t) :- scan{parcel: p, at: t}, patience(w), !{ scan{parcel: p, at: u}, t < u, u <= t + w }.
      """;

  private static final String SILENT =
      """
      .decl o(parcel: symbol) .output o
      .decl silent(parcel: symbol, at: time)
      silent(p, t) :- scan{parcel: p, at: t}, patience(w),
          !{ scan{parcel: p, at: u}, t < u, u <= t + w }.
      """;

  private final QuestionFleet fleet =
      new QuestionFleet(1, SCHEMA, Map.of("patience", List.of(List.of(20 * HOUR))), 1);

  /** One rule looks ahead and one back. */
  @Test
  void noAnswerAfterATableIsSkippedOnceFactsHaveExpired() {
    assertThatNoException().isThrownBy(() -> askAfterAnExpiry(96));
  }

  @ParameterizedTest
  @ValueSource(ints = {60, 120})
  void noneIsSkippedAfterAnEarlierOrALaterExpiry(int expiredHour) {
    askAfterAnExpiry(expiredHour);
  }

  @Test
  void theStartSuitsALaterTableThoughTheFirstHasExpired() {
    putPatience(1, 95);
    scanEveryHour(90, 160);
    expireThrough(100);

    Ask ask = assertDoesNotThrow(() -> start(MISSING.replace("t + w", "t + 20h")));

    assertThat(ask.covered().start()).isEqualTo(120 * HOUR);
    assertThat(parcelsOf(ask)).containsExactlyElementsOf(hours(101, 140));
  }

  private void askAfterAnExpiry(int expiredHour) {
    putPatience(1, 130);
    scanEveryHour(90, 160);
    expireThrough(expiredHour);

    Ask ask =
        start(
            """
            .decl o(parcel: symbol, at: time) .output o
            o(p, t) :- scan{parcel: p, at: t}, patience(_), !{ scan{parcel: p, at: u}, t < u, u <= t + 20h }.
            o(p, t) :- scan{parcel: p, depot: d, at: t}, patience(_), scan{parcel: p, depot: e, at: u},
                e != d, t - 30h <= u, u < t.
            """);

    int first = (int) (ask.covered().start() / HOUR) + 1 - 20;
    assertThat(ask.covered().since()).isEmpty();
    assertThat(first).isLessThan(expiredHour + 35);
    assertThat(parcelsOf(ask)).containsExactlyElementsOf(hours(Math.max(90, first), 140));
  }

  @ParameterizedTest
  @ValueSource(ints = {60, 105, 115})
  void aRowWithNoTimeIsGivenAcrossATableOnceFactsHaveExpired(int expiredHour) {
    putPatience(1, 130);
    scanEveryHour(90, 160);
    expireThrough(expiredHour);

    Ask ask =
        start(
            """
            .decl o(parcel: symbol) .output o
            o(p) :- scan{parcel: p, at: t}, patience(_), !{ scan{parcel: p, at: u}, t < u, u <= t + 20h }.
            """);

    int first = (int) (ask.covered().start() / HOUR) + 1 - 20;
    assertThat(first).isLessThanOrEqualTo(expiredHour < 110 ? expiredHour + 1 : 131);
    assertThat(parcelsOf(ask)).containsExactlyElementsOf(hours(Math.max(90, first), 140));
  }

  @ParameterizedTest
  @ValueSource(ints = {130, 132, 149})
  void aStartAfterAShorterTableGivesWhatTheEarlierOneWasWaitingOn(int hour) {
    putPatience(5, 130);
    scanEveryHour(100, 160);

    List<Integer> before =
        parcelsOf(fleet.start(MISSING, Optional.empty(), OptionalLong.of(hour * HOUR)));
    List<Integer> after =
        parcelsOf(
            fleet.start(MISSING, Optional.of(StartPoint.at(hour * HOUR)), OptionalLong.empty()));

    assertThat(after)
        .containsExactlyElementsOf(
            hours(100, 155).stream().filter(one -> !before.contains(one)).toList());
  }

  @Test
  void aRowThatIsStillOpenPassesThroughAShortTable() {
    putPatience(5, 130);
    putPatience(6, 131);
    scanEveryHour(115, 160);

    assertThat(
            parcelsOf(
                fleet.start(MISSING, Optional.of(StartPoint.at(130 * HOUR)), OptionalLong.empty())))
        .containsAll(hours(115, 125));
  }

  @Test
  void aRowThatATableInBetweenGaveBeforeTheStartDoesNotComeAgain() {
    putPatience(5, 130);
    putPatience(3, 135);
    scanEveryHour(100, 160);

    Ask ask = fleet.start(MISSING, Optional.of(StartPoint.at(138 * HOUR)), OptionalLong.empty());

    assertThat(parcelsOf(ask))
        .as("the rows from before the start")
        .doesNotContainAnyElementsOf(hours(126, 130));
  }

  @Test
  void norIfItsWindowIsInAnotherRelation() {
    assertThat(afterTwoTables(SILENT + "o(p) :- silent(p, _)."))
        .containsExactlyElementsOf(hours(136, 157));
  }

  @Test
  void norIfThatIsJoinedWithAnotherFact() {
    assertThat(
            afterTwoTables(
                SILENT + "o(p) :- silent(p, t), scan{parcel: p, at: u}, u <= t, t - 1h <= u."))
        .as("the rows from before the start")
        .doesNotContainAnyElementsOf(hours(126, 130));
  }

  /** A later scan is within the 5 hours of the table in between, and beyond the 3 of the last. */
  @Test
  void aScanOfTheTableInBetweenIsDecidedByThatTableAlone() {
    fleet.play(new Fact("scan", "d000", 128 * HOUR, List.of("1", "d000", 128 * HOUR)));
    fleet.play(new Fact("scan", "d000", 132 * HOUR, List.of("1", "d000", 132 * HOUR)));
    String source =
        MISSING
            + "o(p, t) :- scan{parcel: p, at: t}, patience(w), w > 10h, !{ scan{parcel: p, at: u}, u = t + 20h }.";

    assertThat(afterTwoTables(source)).isNotEmpty().doesNotContain(1);
  }

  private List<Integer> afterTwoTables(String source) {
    putPatience(5, 130);
    putPatience(3, 135);
    scanEveryHour(100, 160);
    return parcelsOf(
        fleet.start(source, Optional.of(StartPoint.at(138 * HOUR)), OptionalLong.empty()));
  }

  /** The last two tables begin at 130 and 135 hours. */
  @ParameterizedTest
  @CsvSource({"20, 5, 3, 132", "20, 5, 3, 142", "20, 10, 3, 138", "4, 20, 3, 138", "20, 3, 5, 138"})
  void theAnswersBeforeAndAfterAStartAreThoseOfOneQuestion(
      int first, int second, int third, int hour) {
    putPatience(first, 50);
    putPatience(second, 130);
    putPatience(third, 135);
    scanEveryHour(110, 160);

    var both =
        new ArrayList<>(
            parcelsOf(fleet.start(MISSING, Optional.empty(), OptionalLong.of(hour * HOUR))));
    both.addAll(
        parcelsOf(
            fleet.start(MISSING, Optional.of(StartPoint.at(hour * HOUR)), OptionalLong.empty())));

    assertThat(both).containsExactlyInAnyOrderElementsOf(hours(110, 160 - third));
  }

  /** Both tables give the rule the same bindings, so no row can fall between them. */
  @Test
  void aTableThatChangesNoRowAddsNothingToTheLookBack() {
    putPatience(1, 130);
    scanEveryHour(100, 160);
    expireThrough(120);
    String lost =
        MISSING.replace(", at: time", "").replace("o(p, t)", "o(p)").replace("t + w", "t + 20h");

    assertThatCode(
            () ->
                fleet.finish(
                    fleet.start(
                        lost, Optional.of(StartPoint.at(141 * HOUR)), OptionalLong.empty())))
        .as("the look-back of a fixed window")
        .doesNotThrowAnyException();
  }

  @Test
  void anEarlierTableGivesItsRowsThoughItsRelationIsAnOutput() {
    putPatience(5, 130);
    scanEveryHour(115, 160);

    Ask ask = start(MISSING + ".output patience");

    assertThat(fleet.finish(ask).stream().map(row -> row.get(1)))
        .containsAll(hours(115, 155).stream().map(String::valueOf).toList());
  }

  /** Each table counts only the scans of its own hour, and neither was in force for its scan. */
  @Test
  void aRowThatEachTableDerivesOnlyFromTheOthersFactsCatchesUp() {
    putPatience(5, 10);
    for (long hour : List.of(5L, 20L)) {
      fleet.play(new Fact("scan", "d000", hour * HOUR, List.of("1", "d000", hour * HOUR)));
    }
    fleet.closeAll(30 * HOUR, "d000", "d001", "d002");
    fleet.world.run(5_000);

    Ask ask =
        start(
            """
            .decl o(parcel: symbol) .output o
            o(p) :- scan{parcel: p, at: t}, patience(w), t = w.
            """);

    assertThat(parcelsOf(ask)).containsExactly(1);
  }

  private Ask start(String source) {
    return fleet.start(source, Optional.empty(), OptionalLong.empty());
  }

  private List<Integer> parcelsOf(Ask ask) {
    return fleet.finish(ask).stream()
        .map(row -> Integer.parseInt((String) row.get(1)))
        .sorted()
        .toList();
  }

  private static List<Integer> hours(int first, int last) {
    return IntStream.rangeClosed(first, last).boxed().toList();
  }

  /** Each parcel is scanned once, and is named after that hour. */
  private void scanEveryHour(int first, int last) {
    for (int hour : hours(first, last)) {
      List<Object> values = List.of(Integer.toString(hour), "d000", hour * HOUR);
      fleet.play(new Fact("scan", "d000", hour * HOUR, values));
    }
    fleet.closeAll(last * HOUR, "d000", "d001", "d002");
    fleet.world.run(5_000);
  }

  private void expireThrough(int hour) {
    long kept = (160 - hour) * HOUR;
    fleet.catalog.apply(new Change.Retain(OptionalLong.of(kept), OptionalLong.empty()));
    fleet.catalog.apply(new Change.Expire(hour * HOUR, kept));
    fleet.world.run(5_000);
    assertThat(fleet.catalog.fleet().retention().expiredThrough()).isEqualTo(hour * HOUR);
  }

  private void putPatience(int hours, int fromHour) {
    fleet.world.run(5_000);
    var rows = StaticTable.Rows.of("patience", List.of(Values.encode(List.of(hours * HOUR))));
    var table = new NewTable(rows, OptionalLong.of(fromHour * HOUR), "admin", 0, false);
    ReplaceOutcome outcome =
        fleet.await(
            (node, done) -> node.tally().replacements().replace(node.catalog(), table, done));
    assertThat(outcome).isInstanceOf(ReplaceOutcome.Done.class);
  }
}

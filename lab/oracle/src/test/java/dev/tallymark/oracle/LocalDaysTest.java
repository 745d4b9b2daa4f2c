package dev.tallymark.oracle;

import static dev.tallymark.oracle.ReportChanges.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.oracle.Answer.Row;
import dev.tallymark.oracle.change.Beginning;
import dev.tallymark.oracle.change.ChangeJudge.Reading;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A depot's days, from the first to the tenth of January 1970, while a change moves their ends. */
class LocalDaysTest {
  private static final String DAILY =
      """
      .decl o(d: symbol, day: %s, n: number) .output o
      o(d, %s, n) :- zone(d, z), tick(15m, w), w = start_of(w, "day", z),
          n = count : { scan{depot: d, at: u}, w <= u, u <= end_of(w, "day", z) }.
      """;
  private static final String BY_START = DAILY.formatted("time", "w");
  private static final String BY_DATE = DAILY.formatted("symbol", "format_time(w, \"%F\", z)");

  @Test
  void aDayThatShowsItsStartHasOneRowWhenItsZoneMoves() {
    assertOneRowForEachDay("UTC", "America/New_York", 108);
    assertOneRowForEachDay("America/New_York", "UTC", 108);
    assertOneRowForEachDay("America/New_York", "UTC", 98);
    assertOneRowForEachDay("UTC", "Asia/Dubai", 94);
    assertOneRowForEachDay("UTC", "America/New_York", 98);
    assertOneRowForEachDay("Asia/Dubai", "UTC", 94);
  }

  private static void assertOneRowForEachDay(String from, String to, long hour) {
    assertThat(rows(version(BY_START, from), hour, version(BY_START, to)))
        .map(row -> ((Long) row.get(1) + 12 * HOUR) / (24 * HOUR))
        .filteredOn(day -> 2 <= day && day <= 5)
        .containsExactlyInAnyOrder(2L, 3L, 4L, 5L);
  }

  @Test
  void anEditGivesNoFinishedDayAgainThoughItsRowHasNoKey() {
    String weekdays = DAILY.formatted("symbol", "format_time(w, \"%a\", z)");
    String more = weekdays.replace(", n) :-", ", n + 1) :-");

    assertThat(rows(version(weekdays, "UTC"), 108, version(more, "UTC")))
        .filteredOn(row -> row.getLast().equals(1L))
        .map(row -> row.get(1))
        .containsExactlyInAnyOrder("Mon", "Tue", "Wed", "Thu", "Fri", "Sat");
  }

  @Test
  void aDayThatShowsItsWeekdayAloneHasOneTotalWhenItsZoneMoves() {
    String weekdays = DAILY.formatted("symbol", "format_time(w, \"%a\", z)");
    var onSundayInUtcAlone =
        new Fact("scan", "d0", 74 * HOUR, List.of("p1", "d0", 74 * HOUR, "new", 1L));

    assertThat(
            rows(
                version(weekdays, "UTC", onSundayInUtcAlone),
                98,
                version(weekdays, "America/New_York", onSundayInUtcAlone)))
        .filteredOn(row -> row.get(1).equals("Sun"))
        .hasSize(1);
  }

  @Test
  void allTheDaysThatALongLatenessHeldCatchUp() {
    assertThat(rows(version(BY_DATE + ".late scan 60h", "UTC"), 140, version(BY_DATE, "UTC")))
        .map(row -> row.get(1))
        .doesNotHaveDuplicates()
        .hasSize(10);
  }

  @Test
  void soDoesOneThatIsNowFinalBeforeTheProgramsStart() {
    var byDepot = new Reading(List::getFirst, false);
    ChangeChain chain =
        ChangeChain.of("days", byDepot, version(BY_DATE + ".late scan 30h", "UTC"), 68 * HOUR)
            .then(version(BY_DATE, "UTC"), Beginning.at(70 * HOUR));

    assertThat(ChangeChecker.rowsOf(chain))
        .map(row -> row.values().get(1))
        .contains("1970-01-02")
        .doesNotContain("1970-01-01");
  }

  @Test
  void aDeadlineAmongManyTicksThatMovesIntoThePastKeepsItsRow() {
    String rules =
        """
        .decl o(d: symbol, day: number, n: number) .output o
        o(d, w / 1d, 0) :- zone(d, _), tick(15m, w), w %% 1d = %dh, 48h < w, w < 144h,
            !{ scan{depot: d, at: u}, w - 1h < u, u <= w }.
        """;

    assertThat(rows(version(rules.formatted(20), "UTC"), 114, version(rules.formatted(2), "UTC")))
        .map(row -> row.get(1))
        .containsExactlyInAnyOrder(2L, 3L, 4L, 5L);
  }

  private static Case version(String text, String zone, Fact... scans) {
    var history = new ArrayList<Event>(List.of(scans));
    history.add(new Event.Close("scan", "d0", 239 * HOUR));
    history.add(new Event.Close("scan_late", "d0", 239 * HOUR));
    return new Case(
        ReportChanges.SCHEMA,
        Map.of("zone", List.of(List.of("d0", zone)), "stop", List.of(), "patience", List.of()),
        List.of("d0"),
        text,
        0,
        history);
  }

  private static List<List<Object>> rows(Case first, long hour, Case second) {
    var byDepot = new Reading(List::getFirst, false);
    ChangeChain chain =
        ChangeChain.of("days", byDepot, first).then(second, Beginning.at(hour * HOUR));
    return ChangeChecker.rowsOf(chain).stream().map(Row::values).toList();
  }
}

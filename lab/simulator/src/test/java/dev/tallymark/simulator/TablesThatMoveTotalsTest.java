package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.depot.Depot;
import dev.tallymark.engine.Values;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.tally.replace.ReplaceOutcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A table or a lateness puts the end of a window off. Each group still gets one whole total. */
class TablesThatMoveTotalsTest {
  private static final long DAY = 24 * HOUR;
  private static final Schema SCHEMA =
      Language.schema(
              new Source(
                  "schema",
                  """
                  .stream scan(parcel: symbol blinded, depot: symbol owner, at: time clock, status: symbol)
                  .static zone(depot: symbol, name: symbol)
                  .static order(parcel: symbol, due: time)
                  .static shift_end(depot: symbol, after: number)
                  .static span(depot: symbol, length: number)
                  """))
          .orElseThrow();
  private static final String FIRST_HOURS =
      """
      .decl o(parcel: symbol, scans: number) .output o
      o(p, n) :- scan{parcel: p, depot: d, at: t, status: "new"}, span(d, h),
          n = count : { scan{parcel: p, at: u}, t < u, u <= t + h }, n > 0.
      """;
  private static final String UNTIL_ORDERED =
      """
      .decl o(parcel: symbol, scans: number) .output o
      o(p, n) :- scan{parcel: p, at: t, status: "new"}, order(p, x), t < x,
          n = count : { scan{parcel: p, at: u}, t < u, u <= x }.
      """;
  private static final String LAST_SCAN =
      """
      .decl o(parcel: symbol, last: time) .output o
      o(p, n) :- scan{parcel: p, depot: d, at: t, status: "new"}, span(d, h), h <= 1d,
          n = top(1) u : { scan{parcel: p, at: u}, t <= u, u <= t + h }.
      """;
  private static final String WEEKDAYS =
      """
      .decl o(day: symbol, scans: number) .output o
      o(format_time(w, "%a", z), n) :- zone(d, z), scan{depot: d, at: t}, w = start_of(t, "day", z),
          n = count : { scan{depot: d, at: u}, w <= u, u <= end_of(w, "day", z) }.
      """;

  private final OfficeFleet fleet = new OfficeFleet(SCHEMA, 1, 2, 2, 2);
  private final Reviser ann = new Reviser(fleet.nodes, "t0");

  @Test
  void aHiddenGroupKeepsItsTotalAndOneThatHadNoneGetsIt() {
    put("span", 5 * HOUR);
    Deployment program = ann.deploy("p", FIRST_HOURS);
    scans("counted", 1, 2, 9);
    scans("passed over", 1, 9);
    scans("open", 7, 8, 15);
    close(10);

    put("span", 12 * HOUR);
    close(11);
    put("span", 13 * HOUR);
    fleet.nodes.tally("t0").crash();
    fleet.nodes.tally("t0").start();
    close(40);

    assertThat(fleet.rows(program))
        .containsExactlyInAnyOrder(
            List.of("counted", 1L), List.of("passed over", 1L), List.of("open", 2L));
  }

  @Test
  void aTableThatWouldGiveATopASecondValueIsRefused() {
    List<Object> other = List.of("d001", 3 * HOUR);
    ann.putTable("span", List.of(List.of("d000", 3 * HOUR), other));
    Deployment program = ann.deploy("p", LAST_SCAN);
    scans("finished", 1, 5);
    scans("open", 9, 15);
    close(10);

    assertThat(ann.putTable("span", List.of(List.of("d000", 20 * HOUR), other)))
        .isInstanceOf(ReplaceOutcome.CannotStart.class);
    close(60);

    assertThat(fleet.rows(program))
        .as("the tops")
        .containsExactlyInAnyOrder(List.of("finished", HOUR), List.of("open", 9 * HOUR));
  }

  @Test
  @KnownBug("a table that shortens it")
  void butNotOneThatOnlyShortensItsWindow() {
    List<Object> other = List.of("d001", 3 * HOUR);
    ann.putTable("span", List.of(List.of("d000", 3 * HOUR), other));
    Deployment program = ann.deploy("p", LAST_SCAN);
    scans("finished", 1, 5);
    close(10);

    assertThat(ann.putTable("span", List.of(List.of("d000", 2 * HOUR), other)))
        .as("a table that shortens it")
        .isInstanceOf(ReplaceOutcome.Done.class);
    close(60);

    assertThat(fleet.rows(program)).containsExactly(List.of("finished", HOUR));
  }

  @Test
  @KnownBug("the early shift's totals")
  void soDoesAFinishedShiftIfAFilterIsEditedDuringTheNext() {
    ann.putTable("span", List.of(List.of("d000", 2 * HOUR), List.of("d000", 10 * HOUR)));
    String rules =
        """
        .decl o(day: symbol, shift: number, scans: number) .output o
        o(format_time(w, "%a"), h, n) :- scan{depot: d, at: t}, w = bucket(t, 1d), span(d, h),
            h >= 0, h <= 12h,
            n = count : { scan{depot: d, at: u, status: s}, s != "none", w + h <= u, u < w + h + 8h }.
        """;
    Deployment program = ann.deploy("p", rules);
    scans("P", 3, 4, 11);
    close(12);

    var _ = ann.replace(program, rules.replace("none", "new"));
    close(60);

    assertThat(fleet.rows(program).stream().filter(row -> row.get(1).equals(2 * HOUR)))
        .as("the early shift's totals")
        .hasSize(1);
  }

  @Test
  void soDoesAPickupWhoseListedDeadlineIsPutOffButNotTheNextPickup() {
    ann.putTable("order", List.of(List.of("P", 5 * HOUR)));
    Deployment program =
        ann.deploy(
            "p",
            """
            .decl o(parcel: symbol, scans: number) .output o
            o(p, n) :- scan{parcel: p, at: t, status: "new"}, order(p, x), t < x,
                n = count : { scan{parcel: p, at: u}, t < u, u <= x }.
            """);
    scans("P", 1, 2);
    scans("P", 8, 9, 11, 12);
    close(10);

    ann.putTable("order", List.of(List.of("P", 20 * HOUR)));
    close(40);

    assertThat(fleet.rows(program)).containsExactly(List.of("P", 1L), List.of("P", 3L));
  }

  @Test
  void soDoesOneThatCaughtUpWhenTheTableIsUndone() {
    put("span", 12 * HOUR);
    Deployment program = ann.deploy("p", FIRST_HOURS);
    scans("P", 1, 2, 9);
    close(10);

    put("span", 5 * HOUR);
    close(11);
    put("span", 12 * HOUR);
    close(40);

    assertThat(fleet.rows(program)).containsExactly(List.of("P", 1L));
  }

  @Test
  void andOneWhoseWindowFiveTablesPutOff() {
    put("span", 5 * HOUR);
    Deployment program = ann.deploy("p", FIRST_HOURS);
    scans("P", 1, 2, 9);
    for (int hour = 10; hour < 15; hour++) {
      close(hour);
      put("span", (10 + hour) * HOUR);
    }
    close(40);

    assertThat(fleet.rows(program)).as("after five tables").containsExactly(List.of("P", 1L));
  }

  @Test
  void aTableThatWouldTakeMoreGuardsThanARunCanHaveWaitsForTheWindowsToEnd() {
    put("span", 5 * HOUR);
    Deployment program = ann.deploy("p", FIRST_HOURS);
    scans("P", 1, 2, 9);
    int hour = 10;
    ReplaceOutcome outcome;
    do {
      close(hour);
      outcome = ann.putTable("span", spans(20 + hour++));
    } while (outcome instanceof ReplaceOutcome.Done && hour < 30);
    assertThat(outcome.toString()).contains("after so many changes");
    close(90);
    put("span", 50 * HOUR);
    close(150);

    assertThat(fleet.rows(program)).containsExactly(List.of("P", 1L));
  }

  /** Thirty reports fill the catalog by themselves, but take over a minute to plan. */
  @Test
  @KnownBug("a table that moves a zone")
  void theGuardsOfThreeDailyReportsFitIntoATenthOfTheCatalog() {
    put("zone", "UTC");
    List.of("a", "b", "c").forEach(name -> ann.deploy(name, WEEKDAYS));
    String large = ".decl o(n: number) .output o o(1). // " + "x".repeat(254_000);
    var admin = new Change.Caller("admin", true, Optional.empty());
    for (int other = 0; other < 42; other++) {
      var add = new Change.AddProgram("other" + other, large, 0, true);
      assertThat(fleet.nodes.catalog.apply(new Change.ByCaller(admin, add)))
          .isEqualTo(Catalog.Outcome.CHANGED);
    }
    scans("P", 1);
    close(2);
    assertThat(ann.putTable("zone", List.of(List.of("d000", "UTC"), List.of("d001", "UTC"))))
        .isInstanceOf(ReplaceOutcome.Done.class);
    close(3);

    assertThat(ann.putTable("zone", List.of(List.of("d000", "America/New_York"))))
        .as("a table that moves a zone")
        .isInstanceOf(ReplaceOutcome.Done.class);
  }

  @Test
  void aGroupKeepsItsTotalThroughManyChangesThatLeaveItsWindowAlone() {
    putOffAmongTables(10, 20);
  }

  @Test
  void alsoIfThoseComeFirst() {
    putOffAmongTables(24, 24);
  }

  private void putOffAmongTables(int atHour, int lastHour) {
    ann.putTable("order", List.of(List.of("P", 5 * HOUR)));
    Deployment program = ann.deploy("p", UNTIL_ORDERED);
    scans("P", 1, 2, 9);
    for (int hour = 10; hour <= lastHour; hour++) {
      close(hour);
      long due = (hour >= atHour ? 30 : 5) * HOUR;
      assertThat(ann.putTable("order", List.of(List.of("P", due), List.of("Q" + hour, 35 * HOUR))))
          .isInstanceOf(ReplaceOutcome.Done.class);
    }
    close(40);

    assertThat(fleet.rows(program)).containsExactly(List.of("P", 1L));
  }

  @Test
  void anEditOfTheFilterAfterTheTableKeepsEachTotalAndLosesNone() {
    editAround(true);
  }

  @Test
  void soDoesOneJustBeforeIt() {
    editAround(false);
  }

  @Test
  void oneThatAltersTheWindowTooWaitsUntilThatHasEnded() {
    put("span", 5 * HOUR);
    Deployment program = ann.deploy("p", FIRST_HOURS);
    scans("P", 1, 2, 9);
    close(10);
    put("span", 12 * HOUR);
    close(11);
    String shorter = FIRST_HOURS.replace("t + h", "t + h - 1h");

    assertThat(ann.replace(program, shorter).toString()).contains("Give a `start`");
    assertThat(ann.replace(program, shorter, 23 * HOUR)).isInstanceOf(ReplaceOutcome.Done.class);
    close(40);
    assertThat(fleet.rows(program)).containsExactly(List.of("P", 1L));
  }

  @Test
  void onceThatIsAcceptedLaterTablesPass() {
    put("span", 5 * HOUR);
    Deployment program = ann.deploy("p", FIRST_HOURS);
    close(10);
    put("span", 12 * HOUR);
    close(11);
    String shorter = FIRST_HOURS.replace("t + h", "t + h - 1h");
    assertThat(ann.replaceWithoutHandover(program, shorter, OptionalLong.empty()))
        .isInstanceOf(ReplaceOutcome.Done.class);
    close(12);

    assertThat(ann.putTable("span", List.of(List.of("d000", 12 * HOUR), List.of("d001", HOUR))))
        .isInstanceOf(ReplaceOutcome.Done.class);
  }

  @Test
  void butNotOneThatOnlyBeginsToReadTheTable() {
    put("span", 5 * HOUR);
    String capped = FIRST_HOURS.replace("u <= t + h", "u <= t + h, u <= t + 12h");
    Deployment program = ann.deploy("p", capped.replace("span(d, h)", "h = 12h"));
    scans("P", 1, 2, 9);
    close(10);

    assertThat(ann.replace(program, capped)).isInstanceOf(ReplaceOutcome.Done.class);
  }

  @Test
  @KnownBug("after fourteen tables")
  void aReaderOfAllHistoryKeepsItsTotalHoweverManyTablesPutOthersOff() {
    ann.putTable("order", List.of(List.of("P", 5 * HOUR)));
    Deployment program = ann.deploy("p", UNTIL_ORDERED);
    scans("P", 1, 2, 9);
    var putOff = new ArrayList<List<Object>>(List.of(List.of("P", 30 * HOUR)));
    for (int hour = 10; hour < 24; hour++) {
      close(hour);
      var table = new ArrayList<>(putOff);
      table.add(List.of("Q" + hour, (hour + 1) * HOUR));
      assertThat(ann.putTable("order", table)).isInstanceOf(ReplaceOutcome.Done.class);
      putOff.add(List.of("Q" + hour, 30 * HOUR));
    }
    close(40);

    assertThat(fleet.rows(program)).as("after fourteen tables").containsExactly(List.of("P", 1L));
  }

  /** Only the old filter counts "mid", and only the new one "late". */
  private void editAround(boolean isTableFirst) {
    String rules = FIRST_HOURS.replace("at: u}", "at: u, status: \"mid\"}");
    put("span", 5 * HOUR);
    Deployment program = ann.deploy("p", rules);
    scans("counted", 1, 2);
    fleet.send("scan", "counted", "d000", 9 * HOUR, "late");
    fleet.send("scan", "counted", "d000", 10 * HOUR, "late");
    scans("passed over", 1);
    fleet.send("scan", "passed over", "d000", 2 * HOUR, "late");
    for (int hour : List.of(10, 11)) {
      close(hour);
      if (isTableFirst == (hour == 10)) {
        put("span", 12 * HOUR);
      } else {
        assertThat(ann.replace(program, rules.replace("mid", "late")))
            .isInstanceOf(ReplaceOutcome.Done.class);
      }
    }
    close(40);

    assertThat(fleet.rows(program))
        .containsExactlyInAnyOrder(List.of("counted", 1L), List.of("passed over", 1L));
  }

  @Test
  void aWindowMayBeMovedByOneTableWhileAnotherOnTheWayGainsARow() {
    put("zone", "north");
    List<List<Object>> lengths = List.of(List.of("north", 5 * HOUR), List.of("south", 12 * HOUR));
    ann.putTable("span", lengths);
    Deployment program =
        ann.deploy("p", FIRST_HOURS.replace("span(d, h)", "zone(d, r), span(r, h)"));
    scans("P", 1, 2, 9);
    close(10);
    put("zone", "south");
    close(11);
    assertThat(ann.putTable("span", List.of(lengths.get(0), lengths.get(1), List.of("west", HOUR))))
        .isInstanceOf(ReplaceOutcome.Done.class);
    close(40);

    assertThat(fleet.rows(program)).containsExactly(List.of("P", 1L));
  }

  @Test
  void andThroughAnyNumberOfTablesThatOnlyGainRows() {
    var rows = new ArrayList<>(spans(5));
    ann.putTable("span", rows);
    Deployment program = ann.deploy("p", FIRST_HOURS);
    scans("P", 1, 2, 9);
    for (int hour = 10; hour < 26; hour++) {
      close(hour);
      rows.add(List.of("new " + hour, 5 * HOUR));
      assertThat(ann.putTable("span", rows)).isInstanceOf(ReplaceOutcome.Done.class);
    }
    close(26);
    put("span", 30 * HOUR);
    close(40);

    assertThat(fleet.rows(program)).containsExactly(List.of("P", 1L));
  }

  @Test
  void butOneThatWasListedAfterItsWindowHadEndedGetsItsFirst() {
    var rows = new ArrayList<List<Object>>(List.of(List.of("d001", 5 * HOUR)));
    ann.putTable("span", rows);
    Deployment program = ann.deploy("p", FIRST_HOURS);
    scans("P", 1, 2, 9);
    for (int hour = 10; hour < 14; hour++) {
      close(hour);
      rows.add(List.of(hour == 10 ? "d000" : "new " + hour, 5 * HOUR));
      assertThat(ann.putTable("span", rows)).isInstanceOf(ReplaceOutcome.Done.class);
    }
    close(14);
    assertThat(fleet.rows(program)).isEmpty();
    ann.putTable("span", List.of(List.of("d000", 30 * HOUR), List.of("d001", 30 * HOUR)));
    close(40);

    assertThat(fleet.rows(program)).containsExactly(List.of("P", 2L));
  }

  @Test
  void andThroughManyResumes() {
    put("span", 5 * HOUR);
    Deployment program = ann.deploy("p", FIRST_HOURS);
    scans("P", 1, 2, 9);
    for (int hour = 10; hour < 24; hour++) {
      close(hour);
      assertThat(ann.restart(ann.now("p"))).isInstanceOf(ReplaceOutcome.Done.class);
    }
    close(24);
    put("span", 30 * HOUR);
    close(40);

    assertThat(fleet.rows(program)).containsExactly(List.of("P", 1L));
  }

  @Test
  void aDayBesideTheDayBeforeKeepsItsTotal() {
    assertThat(daysBeside("w - 26h < v, v < w"))
        .map(row -> row.get(1))
        .as("the dates that have rows")
        .doesNotHaveDuplicates()
        .contains("1970-01-05", "1970-01-06", "1970-01-07", "1970-01-08");
  }

  @Test
  void andSoDoesEachPairOfDaysWhereADayHasRowsAtSeveralTimes() {
    // In UTC the days from 3 January on have 1, 2, 1 and 2 scans. In Dubai, 0, 1, 2, 1 and 3.
    assertThat(daysBeside("w < v, v < w + 50h"))
        .filteredOn(row -> List.of("1970-01-04", "1970-01-05").contains(row.get(1)))
        .map(row -> row.subList(1, 4))
        .containsExactlyInAnyOrder(
            List.of("1970-01-04", 2L, 1L),
            List.of("1970-01-04", 2L, 2L),
            List.of("1970-01-05", 1L, 2L),
            List.of("1970-01-05", 2L, 3L));
  }

  @Test
  void anEditOfSuchAReportCannotCatchUp() {
    List<List<Object>> before = daysBeside("w < v, v < w + 50h");
    Deployment program = ann.now("p");
    String edited = program.source().replace("at: u}", "at: u, status: \"mid\"}");

    assertThat(ann.replace(program, edited).toString()).contains("could get a second");
    assertThat(ann.replaceWithoutHandover(program, edited, OptionalLong.empty()))
        .isInstanceOf(ReplaceOutcome.Done.class);
    close(201);
    assertThat(fleet.rows(program)).containsExactlyInAnyOrderElementsOf(before);
  }

  private List<List<Object>> daysBeside(String range) {
    put("zone", "UTC");
    Deployment program =
        ann.deploy(
            "p",
            """
            .decl daily(depot: symbol, start: time, zone: symbol, scans: number)
            daily(d, w, z, n) :- zone(d, z), tick(1h, w), w = start_of(w, "day", z),
                n = count : { scan{depot: d, at: u}, w <= u, u <= end_of(w, "day", z) }.
            .decl o(depot: symbol, day: symbol, scans: number, other: number) .output o
            o(d, format_time(w, "%F", z), n, m) :- daily(d, w, z, n), daily(d, v, z, m),
            """
                + range
                + ".");
    scans("P", 70, 94, 95, 118, 142, 143, 150);
    close(146);
    put("zone", "Asia/Dubai");
    close(200);
    return List.copyOf(fleet.rows(program));
  }

  @Test
  void aLongerLatenessPassesAndCountsNoGroupAgain() {
    put("span", 5 * HOUR);
    Deployment program = ann.deploy("p", FIRST_HOURS);
    scans("counted", 1, 2);
    scans("passed over", 1);
    close(7);
    fleet.nodes.world.setWallMillis(7 * HOUR);

    assertThat(ann.replace(program, ".late scan 6h\n" + FIRST_HOURS))
        .isEqualTo(Reviser.done(7 * HOUR, "p"));
    for (String parcel : List.of("counted", "passed over")) {
      List<byte[]> late = List.of(Values.encode(List.of(parcel, "d000", 4 * HOUR, "mid")));
      assertThat(fleet.call("d000", (node, done) -> node.append(0, late, true, done)))
          .isInstanceOf(Depot.Acked.class);
    }
    close(40);

    assertThat(fleet.rows(program))
        .containsExactlyInAnyOrder(List.of("counted", 1L), List.of("passed over", 1L));
  }

  @ParameterizedTest
  @ValueSource(ints = {26, 34})
  void aWeekdayKeepsItsTotalWhenItsZoneMovesWestAlsoUnderARetention(int hour) {
    fleet.nodes.catalog.apply(new Change.Retain(OptionalLong.of(7 * DAY), OptionalLong.empty()));
    put("zone", "UTC");
    Deployment program = ann.deploy("p", WEEKDAYS);
    scans("old", 6);
    fleet.nodes.world.setWallMillis(22 * DAY);
    scans("P", 21 * 24 + 2, 21 * 24 + 3, 21 * 24 + 12, 22 * 24 + 1, 22 * 24 + 12);
    close(21 * 24 + hour);
    fleet.nodes.world.run(60_000);
    assertThat(fleet.nodes.catalog.fleet().retention().expiredThrough()).isGreaterThan(DAY);

    assertThat(put("zone", "America/New_York").warnings()).isEmpty();
    close(25 * 24);

    assertThat(fleet.rows(program))
        .containsExactlyInAnyOrder(List.of("Thu", 1L), List.of("Thu", 3L), List.of("Fri", 1L));
  }

  @Test
  void andSoDoesADayThatCaughtUpBeforeItsZoneMovedBack() {
    put("zone", "UTC");
    Deployment program =
        ann.deploy(
            "p",
            """
            .decl o(start: time, scans: number) .output o
            o(w, n) :- zone(d, z), tick(1h, w), w = start_of(w, "day", z),
                n = count : { scan{depot: d, at: u}, w <= u, u <= end_of(w, "day", z) }, n > 0.
            """);
    scans("P", 30, 45, 60);
    close(45);

    put("zone", "Asia/Dubai");
    close(46);
    put("zone", "UTC");
    close(100);

    assertThat(fleet.rows(program)).containsExactly(List.of(20 * HOUR, 1L), List.of(48 * HOUR, 1L));
  }

  @Test
  @KnownBug("the totals of its first day")
  void andOneThatCaughtUpWhenItsDepotWasFirstListed() {
    ann.putTable("zone", List.of(List.of("d001", "UTC")));
    Deployment program =
        ann.deploy(
            "p",
            """
            .decl o(depot: symbol, start: time, scans: number) .output o
            o(d, w, n) :- scan{depot: d, at: t}, zone(d, z), w = start_of(t, "day", z),
                n = count : { scan{depot: d, at: u}, w <= u, u <= end_of(w, "day", z) }.
            """);
    scans("P", 44);
    close(49);
    var zones = new ArrayList<List<Object>>(List.of(List.of("d001", "UTC")));
    for (String depot : List.of("d000", "x", "y")) {
      zones.add(List.of(depot, "UTC"));
      ann.putTable("zone", zones);
      close(48 + zones.size());
    }
    ann.putTable("zone", List.of(List.of("d001", "UTC"), List.of("d000", "America/Los_Angeles")));
    close(90);

    assertThat(fleet.rows(program)).isNotEmpty();
    assertThat(fleet.rows(program)).as("the totals of its first day").hasSize(1);
  }

  @Test
  void aWindowThatOnlyATableDatesIsKnownByItsStart() {
    ann.putTable("order", List.of(List.of("P", 5 * HOUR)));
    String rules =
        """
        .decl o(parcel: symbol, scans: number) .output o
        o(p, n) :- order(p, x), n = count : { scan{parcel: p, at: u}, %s u <= x }.
        """;
    Deployment soFar = ann.deploy("sofar", rules.formatted(""));
    Deployment lastHours = ann.deploy("last", rules.formatted("x - 4h < u,"));
    scans("P", 2, 17, 18);
    close(10);
    assertThat(ann.putTable("order", List.of(List.of("P", 20 * HOUR))))
        .isInstanceOf(ReplaceOutcome.Done.class);
    close(40);

    assertThat(fleet.rows(soFar)).containsExactly(List.of("P", 1L));
    assertThat(fleet.rows(lastHours)).containsExactly(List.of("P", 1L), List.of("P", 2L));
  }

  @Test
  void aTableThatMovesOneOfAGroupsWindowsIsRefusedUnlessTheRowsTellThemApart() {
    ann.putTable("span", spans(5, 8));
    Deployment program = ann.deploy("p", FIRST_HOURS);
    scans("P", 1, 2, 11);
    close(10);

    assertThat(ann.putTable("span", spans(5, 8, 9))).isInstanceOf(ReplaceOutcome.Done.class);
    close(11);
    assertThat(ann.putTable("span", spans(5, 8, 12)))
        .isInstanceOfSatisfying(
            ReplaceOutcome.CannotStart.class,
            refusal -> assertThat(refusal.reasons().get("p")).contains("show the window's end"));

    fleet.nodes.catalog.apply(new Change.RemoveProgram(program.origin()));
    ann.deploy(
        "shown",
        FIRST_HOURS.replace("o(p, n)", "o(p, t + h, n)").replace("scans:", "end: time, scans:"));
    close(12);
    assertThat(ann.putTable("span", spans(5, 8, 12))).isInstanceOf(ReplaceOutcome.Done.class);
  }

  private static List<List<Object>> spans(int... hours) {
    return IntStream.of(hours).mapToObj(one -> List.<Object>of("d000", one * HOUR)).toList();
  }

  @Test
  void soIsOneWhoseFirstTotalsFactsAreGone() {
    fleet.nodes.catalog.apply(new Change.Retain(OptionalLong.of(2 * DAY), OptionalLong.empty()));
    put("zone", "UTC");
    ann.deploy("p", WEEKDAYS);
    scans("old", 6);
    fleet.nodes.world.setWallMillis(22 * DAY);
    scans("P", 21 * 24 + 2, 21 * 24 + 12, 22 * 24 + 1);
    close(22 * 24 + 2);
    fleet.nodes.world.run(60_000);
    List<Object> west = List.of("d000", "America/New_York");

    assertThat(ann.putTable("zone", List.of(west)).toString())
        .contains("the facts of its first are gone", "handover=false");
    assertThat(ann.putRow("zone", west, OptionalLong.empty(), false))
        .isInstanceOf(ReplaceOutcome.Done.class);
  }

  @Test
  @KnownBug("a table of shifts")
  void aReportThatShowsEachShiftsStartTakesATableUnderARetention() {
    fleet.nodes.catalog.apply(new Change.Retain(OptionalLong.of(4 * DAY), OptionalLong.empty()));
    put("span", 6 * HOUR);
    put("shift_end", 14 * HOUR);
    ann.deploy(
        "p",
        """
        .decl o(depot: symbol, start: symbol, scans: number) .output o
        o(d, format_time(w + a, "%F %H:%M"), n) :- scan{depot: d, at: t}, w = bucket(t, 1d), span(d, a),
            shift_end(d, b), 0 <= a, b <= 1d, n = count : { scan{depot: d, at: u}, w + a <= u, u < w + b }.
        """);
    scans("old", 7);
    fleet.nodes.world.setWallMillis(22 * DAY);
    scans("P", 21 * 24 + 7, 22 * 24 + 1);
    close(22 * 24 + 2);
    fleet.nodes.world.run(60_000);

    assertThat(ann.putTable("span", spans(7)))
        .as("a table of shifts")
        .isInstanceOf(ReplaceOutcome.Done.class);
  }

  @Test
  void aListedDeadlineKeepsItsTotalWhileOlderFactsExpire() {
    fleet.nodes.catalog.apply(new Change.Retain(OptionalLong.of(7 * DAY), OptionalLong.empty()));
    ann.putTable("order", List.of(List.of("P", 21 * DAY + 5 * HOUR)));
    Deployment program =
        ann.deploy(
            "p",
            """
            .decl o(parcel: symbol, scans: number) .output o
            o(p, n) :- scan{parcel: p, at: t, status: "new"}, order(p, x), t < x, x < t + 2d,
                n = count : { scan{parcel: p, at: u}, t < u, u <= x }.
            """);
    scans("old", 6);
    fleet.nodes.world.setWallMillis(21 * DAY + 10 * HOUR);
    scans("P", 21 * 24 + 1, 21 * 24 + 2, 21 * 24 + 9);
    close(21 * 24 + 10);
    fleet.nodes.world.run(60_000);

    assertThat(ann.putTable("order", List.of(List.of("P", 22 * DAY))))
        .isInstanceOf(ReplaceOutcome.Done.class);
    close(25 * 24);
    assertThat(fleet.rows(program)).containsExactly(List.of("P", 1L));
  }

  @Test
  void aTableThatLengthensWindowsBeginsWhereBothDo() {
    lengthen("scan{depot: d, at: t}, w = bucket(t, h)");
  }

  @Test
  void alsoThoseOnATick() {
    lengthen("tick(1h, w), w % h = 0");
  }

  private void lengthen(String windows) {
    put("span", 2 * HOUR);
    Deployment program =
        ann.deploy(
            "p",
            """
            .decl o(depot: symbol, start: time, scans: number) .output o
            o(d, w, n) :- span(d, h), %s,
                n = count : { scan{depot: d, at: u}, w <= u, u < w + max(h, 1h) }.
            """
                .formatted(windows));
    scans("P", 1, 5, 11, 15, 23, 25, 40);
    close(10);

    List<Object> daily = List.of("d000", DAY);
    assertThat(ann.putRow("span", daily, OptionalLong.of(12 * HOUR), true).toString())
        .contains("Give the `from` " + (DAY - 1));
    assertThat(put("span", DAY).at()).isEqualTo(DAY - 1);
    assertThat(put("span", DAY).at()).isEqualTo(DAY - 1);
    close(50);

    assertThat(fleet.rows(program).stream().mapToLong(row -> (Long) row.getLast()).sum())
        .isEqualTo(7);
  }

  private ReplaceOutcome.Done put(String table, Object value) {
    ReplaceOutcome outcome = ann.putTable(table, List.of(List.of("d000", value)));
    assertThat(outcome).isInstanceOf(ReplaceOutcome.Done.class);
    return (ReplaceOutcome.Done) outcome;
  }

  private void scans(String parcel, int... hours) {
    for (int hour : hours) {
      fleet.send("scan", parcel, "d000", hour * HOUR, hour == hours[0] ? "new" : "mid");
    }
  }

  private void close(int hour) {
    fleet.close(hour * HOUR, "d000", "d001");
    fleet.nodes.world.run(20_000);
  }
}

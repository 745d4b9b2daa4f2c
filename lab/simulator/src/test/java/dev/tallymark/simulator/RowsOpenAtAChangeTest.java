package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.engine.Values;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.StaticTable;
import dev.tallymark.oracle.Fact;
import dev.tallymark.tally.Tally;
import dev.tallymark.tally.replace.NewSource;
import dev.tallymark.tally.replace.NewTable;
import dev.tallymark.tally.replace.ReplaceOutcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rows that are not yet final when their program is edited, or gets a new table. */
class RowsOpenAtAChangeTest {
  private static final long DAY = 24 * HOUR;
  private static final String SCHEMA =
      """
      .stream scan(parcel: symbol, depot: symbol owner, at: time clock, status: symbol, due: time)
      .stream brief(parcel: symbol, depot: symbol owner, at: time clock, status: symbol) offsite 3d
      .static promise(parcel: symbol, by: time)
      .static cut_off(route: symbol, hour: number)
      .static holiday(route: symbol, day: time)
      .static workday(day: time)
      """;

  private static final String LISTED_OR_DUE =
      """
      .decl overdue(parcel: symbol, by: time) .output overdue
      overdue(p, x) :- promise(p, x), !{ scan{parcel: p, status: "delivered", at: u}, u <= x }.
      overdue(p, x) :- scan{parcel: p, status: "pickup", due: x}, !promise(p, _),
          !{ scan{parcel: p, status: "delivered", at: u}, u <= x }.
      """;

  private final QuestionFleet fleet =
      new QuestionFleet(
          1,
          SCHEMA,
          Map.of(
              "promise", List.of(List.of("P1", 5 * DAY), List.of("P9", 19 * DAY)),
              "cut_off", List.of(List.of("early", 9L), List.of("evening", 20L)),
              "holiday", List.of(List.of("evening", 59 * DAY)),
              "workday", List.of(List.of(4 * DAY), List.of(5 * DAY), List.of(6 * DAY))),
          1);

  @Test
  void aParcelThatIsTakenOffAListGetsTheAlertOfTheOtherRule() {
    deploy(LISTED_OR_DUE);
    scanDueOnDay5("P1", DAY, "pickup");
    close(3 * DAY);
    put("promise", List.of(List.of("P9", 19 * DAY)));
    close(12 * DAY);

    assertThat(rows())
        .as("the alert that either table gives")
        .containsExactly(List.of("P1", 5 * DAY));
  }

  @Test
  void anEditToAnEarlierScanKeepsTheAlertOfAParcelBetweenTheTwo() {
    String old =
        """
        .decl out(parcel: symbol, due: time) .output out
        out(p, due) :- scan{parcel: p, status: "arrive", due: due},
            !{ scan{parcel: p, status: "delivered", at: u}, u <= due }.
        """;
    deploy(old);
    scanDueOnDay5("P1", DAY, "pickup");
    close(2 * DAY);
    edit(old.replace("arrive", "pickup"));
    scanDueOnDay5("P1", 3 * DAY, "arrive");
    close(10 * DAY);

    assertThat(rows())
        .as("the alert that either version gives")
        .containsExactly(List.of("P1", 5 * DAY));
  }

  @Test
  void aNewHolidayCountsAfterAnotherRoutesDeadlineOfThatDay() {
    deploy(
        """
        .decl missed(route: symbol, day: time) .output missed
        missed(r, w) :- cut_off(r, h), tick(1d, w), x = w + h * 1h, w <= x, !holiday(r, w),
            !{ scan{status: r, at: u}, w <= u, u <= x }.
        """);
    close(5 * DAY + 12 * HOUR);
    put("holiday", List.of(List.of("evening", 5 * DAY), List.of("evening", 59 * DAY)));
    close(9 * DAY);

    assertThat(rows()).contains(List.of("early", 5 * DAY), List.of("evening", 6 * DAY));
    assertThat(rows()).as("no alert on the holiday").doesNotContain(List.of("evening", 5 * DAY));
  }

  @Test
  void anEditFromTicksToACalendarLosesNoDay() {
    String text =
        """
        .decl missed(day: time) .output missed
        missed(w) :- %s, !{ scan{status: "depart", at: u}, w <= u, u <= w + %s }.
        """;
    deploy(text.formatted("tick(1d, w)", "18h"));
    close(5 * DAY + 12 * HOUR);
    edit(text.formatted("workday(w)", "9h"));
    close(10 * DAY);

    assertThat(rows()).contains(List.of(4 * DAY), List.of(6 * DAY));
    assertThat(rows()).as("the day of the edit").contains(List.of(5 * DAY));
  }

  @Test
  void aSlidingCountWithARuleForZerosGivesEachWindowOneCount() {
    String old =
        """
        .decl out(start: time, scans: number) .output out
        out(w, n) :- scan{at: t}, w = hop(t, 3h, 1h),
            n = count : { scan{at: u, status: s}, s != "void", w <= u, u < w + 3h }.
        out(w, 0) :- tick(1h, w), !{ scan{at: u}, w <= u, u < w + 3h }.
        """;
    deploy(old);
    for (int hour = 4; hour < 20; hour++) {
      scanDueOnDay5("P" + hour, hour * HOUR + 1, "pickup");
      scanDueOnDay5("P" + hour, hour * HOUR + 2, "arrive");
    }
    close(12 * HOUR + 5);
    edit(old.replace("void", "pickup"));
    close(DAY);

    List<Object> starts = rows().stream().map(List::getFirst).toList();
    assertThat(starts).contains(10 * HOUR, 11 * HOUR, 12 * HOUR, 13 * HOUR);
    assertThat(starts).as("one count for each window").doesNotHaveDuplicates();
  }

  @Test
  void anOrderThatIsCancelledBeforeItsPickupGetsNoAlert() {
    deploy(LISTED_OR_DUE);
    close(3 * DAY);

    put("promise", List.of(List.of("P9", 19 * DAY)));
    close(12 * DAY);
    fleet.world.run(200_000);

    assertThat(rows()).isEmpty();
    assertThat(program().earlierRuns()).isEmpty();
  }

  @Test
  void dailyListsAreTakenOnceFactsHaveExpired() {
    deploy(
        LISTED_OR_DUE
            .replace("due: x}", "at: t}, x = t + 1d")
            .replace("u <= x", "x - 26h <= u, u <= x"));
    fleet.catalog.apply(new Change.Retain(OptionalLong.of(5 * DAY), OptionalLong.empty()));
    scanDueOnDay5("P0", HOUR, "arrive");
    close(10 * DAY);
    scanDueOnDay5("P9", 11 * DAY, "pickup");
    close(13 * DAY);
    fleet.world.run(120_000);
    assertThat(fleet.catalog.fleet().retention().expiredThrough()).isPositive();

    put("promise", List.of(List.of("P8", 20 * DAY)));
    close(14 * DAY);
    put("promise", List.of(List.of("P7", 40 * DAY)));
    close(21 * DAY);

    assertThat(rows()).contains(List.of("P1", 5 * DAY)).doesNotContain(List.of("P9", 19 * DAY));
  }

  @Test
  void anEditOfAFilterAndACountGivesAParcelOneCount() {
    String old =
        """
        .decl out(parcel: symbol, scans: number) .output out
        out(p, n) :- scan{parcel: p, status: "pickup", depot: d, at: t, due: due}, d != "void",
            n = count : { scan{parcel: p, status: s, at: u}, s != "void", t <= u, u <= due }.
        """;
    deploy(old);
    scanDueOnDay5("P1", DAY, "pickup");
    close(2 * DAY);

    edit(old.replace("void", "pickup"));
    close(10 * DAY);

    assertThat(rows()).containsExactly(List.of("P1", 0L));
  }

  @Test
  void anEditToAnEarlierScanInTwoStepsKeepsTheAlert() {
    String head = ".decl out(parcel: symbol, due: time) .output out ";
    String arrival =
        """
        out(p, due) :- scan{parcel: p, status: "arrive", due: due},
            !{ scan{parcel: p, status: "delivered", at: u}, u <= due }.
        """;
    String pickup = arrival.replace("arrive", "pickup");
    deploy(head + arrival);
    scanDueOnDay5("P1", DAY, "pickup");
    close(2 * DAY);
    edit(head + arrival + pickup);
    close(3 * DAY);
    edit(head + pickup);
    scanDueOnDay5("P1", 4 * DAY, "arrive");
    close(10 * DAY);

    assertThat(rows()).as("the alert that all three texts give").hasSize(1);
  }

  @Test
  void aCountByDueDayGetsOneRow() {
    String old =
        """
        .decl out(due: time, parcels: number) .output out
        out(x, n) :- scan{status: "arrive", due: x}, n = count : { scan{status: "arrive", due: x, at: u}, u <= x }.
        """;
    deploy(old);
    scanDueOnDay5("P1", DAY, "arrive");
    scanDueOnDay5("P2", DAY, "arrive");
    close(2 * DAY);
    edit(old.replace("arrive", "pickup"));
    scanDueOnDay5("P3", 3 * DAY, "pickup");
    close(10 * DAY);

    assertThat(rows()).as("one count for the day").hasSize(1);
  }

  @Test
  void aTableThatSwapsTheStatusThatCountsKeepsTheAlert() {
    deploy(
        """
        .decl out(parcel: symbol, due: time) .output out
        out(p, x) :- scan{parcel: p, status: s, due: x}, cut_off(s, _),
            !{ scan{parcel: p, status: "delivered", at: u}, u <= x }.
        """);
    scanDueOnDay5("P1", DAY, "pickup");
    close(2 * DAY);
    put("cut_off", List.of(List.of("pickup", 0L)));
    scanDueOnDay5("P1", 3 * DAY, "early");
    close(10 * DAY);
    assertThat(rows()).containsExactly(List.of("P1", 5 * DAY));
  }

  @Test
  void aRuleThatIsDroppedAfterAnotherWasAddedDecidesItsOpenAlerts() {
    String head = ".decl out(parcel: symbol) .output out ";
    String arrival =
        """
        out(p) :- scan{parcel: p, status: "arrive", at: t},
            !{ scan{parcel: p, status: "delivered", at: u}, t <= u, u <= t + 1d }.
        """;
    String pickup = arrival.replace("arrive", "pickup");
    deploy(head + arrival);
    scanDueOnDay5("P1", HOUR, "pickup");
    scanDueOnDay5("P1", 40 * HOUR, "arrive");
    close(2 * DAY);
    edit(head + arrival + pickup);
    close(2 * DAY + HOUR);
    edit(head + arrival + pickup + "// edited");
    close(2 * DAY + 2 * HOUR);
    edit(head + pickup);
    close(10 * DAY);
    assertThat(rows()).containsExactly(List.of("P1"));
  }

  @Test
  void tablesThatSwapTheStatusAreTakenOnceFactsHaveExpired() {
    deploy(
        """
        .decl out(parcel: symbol) .output out
        out(p) :- scan{parcel: p, status: s, at: t}, cut_off(s, _),
            !{ scan{parcel: p, status: "delivered", at: u}, t <= u, u <= t + 1d }.
        """);
    fleet.catalog.apply(new Change.Retain(OptionalLong.of(5 * DAY), OptionalLong.empty()));
    scanDueOnDay5("P1", HOUR, "pickup");
    close(10 * DAY);
    scanDueOnDay5("P1", 13 * DAY - HOUR, "early");
    close(13 * DAY);
    fleet.world.run(120_000);
    assertThat(fleet.catalog.fleet().retention().expiredThrough()).isGreaterThanOrEqualTo(HOUR);
    put("cut_off", List.of(List.of("pickup", 0L)));
    scanDueOnDay5("P2", 13 * DAY + 1, "depart");
    close(13 * DAY + HOUR);
    put("cut_off", List.of(List.of("pickup", 0L), List.of("depart", 0L)));
    close(15 * DAY);

    assertThat(rows()).as("only by the table in force").containsExactly(List.of("P2"));
  }

  @Test
  void aTableThatLengthensOneWaitAndShortensAnotherAlertsOnce() {
    deploy(
        """
        .decl out(parcel: symbol, by: time) .output out
        out(p, y) :- scan{parcel: p, status: s, at: t, due: x}, cut_off(s, h), y = x + h * 1h,
            !{ scan{parcel: p, status: "delivered", at: u}, t <= u, u <= y }.
        """);
    scanDueOnDay5("P1", DAY, "early");
    close(2 * DAY);
    put("cut_off", List.of(List.of("early", 12L), List.of("evening", 3L)));
    close(10 * DAY);

    assertThat(rows()).containsExactly(List.of("P1", 5 * DAY + 12 * HOUR));
  }

  @Test
  void anEditOfAShownDeadlineCanBeUndone() {
    String text =
        """
        .decl out(parcel: symbol, by: time) .output out
        out(p, y) :- scan{parcel: p, status: "pickup", at: t, due: x}, y = x + 9h,
            !{ scan{parcel: p, status: "delivered", at: u}, t <= u, u <= y }.
        """;
    deploy(text);
    scanDueOnDay5("P1", DAY, "pickup");
    close(2 * DAY);
    edit(text.replace("9h", "2h"));
    close(3 * DAY);
    edit(text);
    close(10 * DAY);
    assertThat(rows()).containsExactly(List.of("P1", 5 * DAY + 9 * HOUR));
  }

  @Test
  void aTableThatSwapsTwoShownNumbersKeepsBothRows() {
    deploy(
        """
        .decl out(parcel: symbol, hour: number) .output out
        out(p, h) :- scan{parcel: p, status: s, due: x}, cut_off(s, h),
            !{ scan{parcel: p, status: "delivered", at: u}, u <= x }.
        """);
    scanDueOnDay5("P1", DAY, "early");
    close(2 * DAY);
    put("cut_off", List.of(List.of("early", 20L), List.of("evening", 9L)));
    scanDueOnDay5("P1", 3 * DAY, "evening");
    close(10 * DAY);
    assertThat(rows()).as("the rows that both tables give").hasSize(2);
  }

  @Test
  void anEditOfAGraceLosesNoRowOfAParcelWithTwoPickups() {
    var _ = lengthenTheGraceBetweenTwoPickups();
    assertThat(rows()).as("the row that both texts give").contains(List.of("P1", 7 * DAY));
  }

  private ReplaceOutcome lengthenTheGraceBetweenTwoPickups() {
    String text =
        """
        .decl out(parcel: symbol, by: time) .output out
        out(p, y) :- scan{parcel: p, status: "pickup", due: x}, y = x + 1d,
            !{ scan{parcel: p, status: "delivered", at: u}, u <= y }.
        """;
    deploy(text);
    scanDueOnDay5("P1", DAY, "pickup");
    close(2 * DAY);
    ReplaceOutcome outcome = offer(text.replace("1d", "2d"));
    fleet.play(
        new Fact("scan", "d000", 3 * DAY, List.of("P1", "d000", 3 * DAY, "pickup", 6 * DAY)));
    close(10 * DAY);
    return outcome;
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "k = d, n = count : { scan{depot: d, status: s, due: y, at: u}, cut_off(s, 9), %s }",
        "k = r, cut_off(r, h), n = count : { scan{status: r, due: y, at: u}, %s + h * 1h }",
        "k = \"all\", cut_off(\"early\", h), n = count : { scan{due: y, at: u}, %s + h * 1h }"
      })
  void aTableGivesADueDayOneTotal(String count) {
    deploy(
        """
        .decl out(name: symbol, day: time, scans: number) .output out
        out(k, w, n) :- scan{depot: d, status: r, due: x}, w = bucket(x, 1d), %s.
        """
            .formatted(count.formatted("bucket(y, 1d) = w, u < w")));
    scanDueOnDay5("P1", DAY, "early");
    close(2 * DAY);
    put("cut_off", List.of(List.of("early", 12L)));
    scanDueOnDay5("P2", 3 * DAY, "early");
    close(10 * DAY);

    assertThat(rows()).hasSize(1);
  }

  @Test
  void aCountForEachParcelGetsOneTotal() {
    var _ = countMoreBetweenTwoScans();
    assertThat(rows()).as("one total").hasSize(1);
  }

  private ReplaceOutcome countMoreBetweenTwoScans() {
    deploy(
        """
        .decl out(parcel: symbol, due: time, scans: number) .output out
        out(p, x, n) :- scan{parcel: p, due: x},
            n = count : { scan{parcel: p, status: s, at: u}, cut_off(s, 9), u <= x }.
        """);
    scanDueOnDay5("P1", DAY, "early");
    close(2 * DAY);
    ReplaceOutcome outcome =
        offer("cut_off", List.of(List.of("early", 9L), List.of("evening", 9L)));
    scanDueOnDay5("P1", 3 * DAY, "evening");
    close(10 * DAY);
    return outcome;
  }

  @Test
  void aRowWithNoTimeCatchesUpUnderABoundOffSite() {
    String old =
        """
        .decl out(parcel: symbol) .output out
        out(p) :- brief{parcel: p, status: "arrive", at: t},
            !{ brief{parcel: p, status: "delivered", at: u}, t <= u, u <= t + 1d }.
        """;
    deploy(old);
    fleet.play(new Fact("brief", "d000", HOUR, List.of("P1", "d000", HOUR, "pickup")));
    fleet.play(new Fact("brief", "d000", 5 * DAY, List.of("P1", "d000", 5 * DAY, "arrive")));
    close(5 * DAY + HOUR);
    edit(old.replace("arrive", "pickup"));
    close(10 * DAY);
    assertThat(rows()).containsExactly(List.of("P1"));
  }

  @Test
  void aStreamingRowThatShowsItsDateAsTextComesIfBothTextsGiveIt() {
    String old =
        """
        .decl seen(parcel: symbol, day: symbol) .output seen
        seen(p, format_time(t, "%F")) :- scan{parcel: p, status: "depart", at: t}.
        """;
    deploy(old);
    scanDueOnDay5("both", DAY + HOUR, "arrive");
    close(DAY + 9 * HOUR);
    edit(old.replace("depart", "arrive"));
    scanDueOnDay5("both", DAY + 23 * HOUR, "depart");
    scanDueOnDay5("only old", DAY + 23 * HOUR, "depart");
    close(4 * DAY);
    assertThat(rows()).containsExactly(List.of("both", "1970-01-02"));
  }

  @Test
  void aParcelThatIsListedWithAPastPromiseGetsItsAlert() {
    deploy(LISTED_OR_DUE.replace("due: x}", "at: t}, x = t + 3d"));
    scanDueOnDay5("P2", DAY, "pickup");
    scanDueOnDay5("P3", DAY, "pickup");
    close(3 * DAY);

    put("promise", List.of(List.of("P2", 2 * DAY), List.of("P3", 19 * DAY)));
    close(12 * DAY);

    assertThat(rows()).containsExactly(List.of("P2", 2 * DAY));
  }

  @Test
  void aStreamingRowThatShowsItsDayComesIfBothTextsGiveIt() {
    String old =
        """
        .decl seen(parcel: symbol, day: time) .output seen
        seen(p, bucket(t, 1d)) :- scan{parcel: p, status: "depart", at: t}.
        """;
    deploy(old);
    scanDueOnDay5("both", DAY + HOUR, "arrive");
    scanDueOnDay5("only new", DAY + HOUR, "arrive");
    close(DAY + 2 * HOUR);

    edit(old.replace("depart", "arrive"));
    scanDueOnDay5("both", DAY + 3 * HOUR, "depart");
    scanDueOnDay5("only old", DAY + 3 * HOUR, "depart");
    close(3 * DAY);
    fleet.world.run(200_000);

    assertThat(rows()).containsExactlyInAnyOrder(List.of("both", DAY), List.of("only new", DAY));
    assertThat(program().earlierRuns()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"due", "due + 1ms"})
  void theNewVersionFindsTheMinimumOfAnOpenCandidate(String end) {
    deploy(
        """
        .decl first(parcel: symbol, at: time) .output first
        first(p, m) :- scan{parcel: p, status: "pickup", at: t, due: due}, promise(p, _),
            m = min u : { scan{parcel: p, status: "delivered", at: u}, t < u, u <= %s }.
        """
            .formatted(end));
    scanDueOnDay5("P1", DAY, "pickup");
    close(2 * DAY);

    put("promise", List.of(List.of("P1", 19 * DAY)));
    fleet.world.run(200_000);
    scanDueOnDay5("P1", 4 * DAY, "delivered");
    close(6 * DAY);
    fleet.world.run(200_000);

    assertThat(rows()).containsExactly(List.of("P1", 4 * DAY));
    assertThat(program().earlierRuns()).isEmpty();
  }

  @Test
  void aTableThatWidensAWindowLeavesAStartItsFirstTotal() {
    deploy(
        """
        .decl out(route: symbol, start: time, scans: number) .output out
        out(r, w, n) :- scan{status: r, at: t}, cut_off(r, h), k = h * 1h, w = t - t % k,
            n = count : { scan{status: r, at: u}, w <= u, u < w + k }.
        """);
    for (int hour = 0; hour < 54; hour++) {
      scanDueOnDay5("P" + hour, hour * HOUR + 1, "early");
    }
    close(12 * HOUR);

    put("cut_off", List.of(List.of("early", 27L), List.of("evening", 20L)));
    close(5 * DAY);

    assertThat(rows()).containsExactly(List.of("early", 0L, 9L), List.of("early", 27 * HOUR, 27L));
  }

  @Test
  void aWindowThatSpansAnEditOfItsLengthSeesTheTableThatComesWhileItIsOpen() {
    String text =
        """
        .decl out(start: time, hour: number, scans: number) .output out
        out(w, h, n) :- scan{status: r, at: t}, cut_off(r, h), w = bucket(t, 5h),
            n = count : { scan{at: u}, bucket(u, 5h) = w }.
        """;
    deploy(text);
    close(10 * HOUR + 1);
    edit(text.replace("5h", "3h"));
    scanDueOnDay5("P1", 11 * HOUR, "early");
    close(11 * HOUR);
    put("cut_off", List.of(List.of("early", 7L)));
    close(DAY);
    assertThat(rows()).containsExactly(List.of(9 * HOUR, 7L, 1L));
  }

  @ParameterizedTest
  @ValueSource(strings = {"3h 6h", "6h 3h", "2h 3h"})
  void aSlidingWindowGetsOneTotalAfterEditsOfItsStepAndItsFilter(String steps) {
    String text =
        """
        .decl out(start: time, scans: number) .output out
        out(w, n) :- scan{at: t}, w = hop(t, 12h, %s),
            n = count : { scan{at: u, status: "%s"}, w <= u, u < w + 12h }.
        """;
    deploy(text.formatted(steps.substring(0, 2), "arrive"));
    scanDueOnDay5("A", DAY + 7 * HOUR, "arrive");
    scanDueOnDay5("B", DAY + 8 * HOUR, "depart");
    scanDueOnDay5("C", DAY + 13 * HOUR, "depart");
    close(DAY + 14 * HOUR);
    edit(text.formatted(steps.substring(3), "arrive"));
    close(DAY + 14 * HOUR + 600_000);
    edit(text.formatted(steps.substring(3), "depart"));
    close(4 * DAY);
    assertThat(rows().stream().map(List::getFirst))
        .doesNotHaveDuplicates()
        .contains(DAY, DAY + 6 * HOUR, DAY + 12 * HOUR);
  }

  @Test
  void aParcelHasOneFirstScanOfTheDayOnWhichATableComes() {
    deploy(
        """
        .decl out(parcel: symbol, day: time, first: time) .output out
        out(p, w, m) :- scan{parcel: p, at: t}, w = bucket(t, 1d),
            m = min u : { scan{parcel: p, at: u, status: s}, cut_off(s, 9), w <= u, u < w + 1d }.
        """);
    countEveningsFromHour6();
    assertThat(rows()).containsExactly(List.of("A", 0L, 2 * HOUR), List.of("A", DAY, DAY + HOUR));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void aWindowBesideAnAlertGetsOneTotal(int hours) {
    deploy(
        """
        .decl out(kind: symbol, at: time, scans: number) .output out
        out("total", w, n) :- scan{at: t}, w = bucket(t, 12h),
            n = count : { scan{at: u, status: s}, cut_off(s, 9), w <= u, u < w + 12h }.
        out("lost", %s, 1) :- scan{parcel: p, at: t}, !{ scan{parcel: p, at: u}, t < u, u <= t + 3h }.
        """
            .formatted(hours == 0 ? "t" : "t + " + hours + "h"));
    countEveningsFromHour6();
    assertThat(rows())
        .containsExactlyInAnyOrder(
            List.of("total", 0L, 2L),
            List.of("total", DAY, 1L),
            List.of("lost", (2 + hours) * HOUR, 1L),
            List.of("lost", (8 + hours) * HOUR, 1L),
            List.of("lost", (25 + hours) * HOUR, 1L));
  }

  private void countEveningsFromHour6() {
    scanDueOnDay5("A", HOUR, "evening");
    scanDueOnDay5("A", 2 * HOUR, "early");
    close(6 * HOUR);
    put("cut_off", List.of(List.of("early", 9L), List.of("evening", 9L)));
    scanDueOnDay5("A", 8 * HOUR, "out");
    scanDueOnDay5("A", DAY + HOUR, "evening");
    close(4 * DAY);
  }

  @Test
  void aTimetableThatMayHaveMovedEitherWayLosesNoDeadline() {
    deploy(
        """
        .decl missed(by: time) .output missed
        missed(x) :- workday(x), !{ scan{status: "depart", at: u}, x - 3h <= u, u <= x }.
        """);
    close(HOUR);
    put("workday", threeDaysFrom(DAY + 20 * HOUR));
    close(2 * DAY + 12 * HOUR);

    put("workday", threeDaysFrom(2 * DAY + 5 * HOUR));
    close(10 * DAY);

    assertThat(rows())
        .containsExactly(
            List.of(DAY + 20 * HOUR),
            List.of(2 * DAY + 5 * HOUR),
            List.of(3 * DAY + 5 * HOUR),
            List.of(4 * DAY + 5 * HOUR));
  }

  @Test
  void aCatchUpSendsOnlyAnswersAndNoneFromBeforeTheStart() {
    assertThat(sentAfterAnEditToPickups("parcel: symbol", "p"))
        .containsExactly("parcel-between", "parcel-open");
    assertThat(rows()).containsExactlyInAnyOrder(List.of("parcel-between"), List.of("parcel-open"));
  }

  @Test
  void alsoIfTheRowShowsItsDeadline() {
    assertThat(sentAfterAnEditToPickups("parcel: symbol, due: time", "p, due"))
        .containsExactly("parcel-open");
    assertThat(rows()).containsExactly(List.of("parcel-open", 5 * DAY));
  }

  /** The parcels that leave a depot, if the program starts on day 2 and is edited on day 4. */
  private List<String> sentAfterAnEditToPickups(String columns, String row) {
    String old =
        """
        .decl out(%s) .output out
        out(%s) :- scan{parcel: p, depot: d, status: "arrive", at: t}, due = t + 36h,
            !{ scan{parcel: p, depot: d, status: "delivered", at: u}, u <= due }.
        """
            .formatted(columns, row);
    var dues =
        new TreeMap<>(
            Map.of("parcel-before", 2 * DAY, "parcel-between", 3 * DAY, "parcel-open", 5 * DAY));
    dues.forEach((parcel, due) -> scanDueOnDay5(parcel, due - 36 * HOUR, "pickup"));
    close(2 * DAY);
    fleet.deploy("p", old, StartPoint.at(2 * DAY));
    close(4 * DAY);
    StringBuilder sent = sentFromNowOn();
    edit(old.replace("arrive", "pickup"));
    close(10 * DAY);
    return dues.keySet().stream().filter(parcel -> sent.indexOf(parcel) >= 0).toList();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"to_string(t / 1d)", "format_time(t, \"%F\")", "cat(d, to_string(bucket(t, 1d)))"})
  void noRowLeavesItsDepotThatIsNoAnswer(String day) {
    String old =
        ".decl seen(parcel: symbol, day: symbol) .output seen seen(p, %s) :- scan{parcel: p, depot: d, status: \"depart\", at: t}."
            .formatted(day);
    deploy(old);
    scanDueOnDay5("parcel-past", HOUR, "arrive");
    scanDueOnDay5("parcel-new", DAY + HOUR, "arrive");
    close(DAY + 2 * HOUR);
    StringBuilder sent = sentFromNowOn();

    assertThat(offer(old.replace("depart", "arrive"), LocalWork.AT_DEPOTS))
        .isInstanceOf(ReplaceOutcome.Done.class);
    scanDueOnDay5("parcel-old", DAY + 3 * HOUR, "depart");
    close(3 * DAY);

    List<Object> answered = rows().stream().map(List::getFirst).toList();
    assertThat(answered).contains("parcel-new").doesNotContain("parcel-old");
    assertThat(List.of("parcel-past", "parcel-new", "parcel-old"))
        .allMatch(parcel -> answered.contains(parcel) == (sent.indexOf(parcel) >= 0));
  }

  private StringBuilder sentFromNowOn() {
    var sent = new StringBuilder();
    fleet
        .world
        .network()
        .tap(
            message -> {
              if (message.from().startsWith("d") && message.to().startsWith("t")) {
                sent.append(new String(message.body(), ISO_8859_1));
              }
            });
    return sent;
  }

  private static List<List<Object>> threeDaysFrom(long first) {
    return List.of(List.of(first), List.of(first + DAY), List.of(first + 2 * DAY));
  }

  private void deploy(String source) {
    fleet.deploy("p", source, StartPoint.at(0));
    fleet.world.run(5_000);
  }

  private Deployment program() {
    return requireNonNull(fleet.catalog.fleet().programs().get("p"));
  }

  private void scanDueOnDay5(String parcel, long at, String status) {
    fleet.play(new Fact("scan", "d000", at, List.of(parcel, "d000", at, status, 5 * DAY)));
  }

  private void close(long through) {
    fleet.closeAll(through, "d000", "d001", "d002");
    fleet.world.run(20_000);
  }

  private void edit(String source) {
    assertThat(offer(source)).isInstanceOf(ReplaceOutcome.Done.class);
  }

  private ReplaceOutcome offer(String source) {
    return offer(source, LocalWork.LEFT_AT_DEPOTS);
  }

  private ReplaceOutcome offer(String source, LocalWork where) {
    var next =
        new NewSource("p", program().origin(), source, 0, where, OptionalLong.empty(), "ann", 0);
    return fleet.await(
        (node, done) -> node.tally().replacements().replace(node.catalog(), next, done));
  }

  private void put(String table, List<List<Object>> rows) {
    assertThat(offer(table, rows)).isInstanceOf(ReplaceOutcome.Done.class);
  }

  private ReplaceOutcome offer(String table, List<List<Object>> rows) {
    var encoded = StaticTable.Rows.of(table, rows.stream().map(Values::encode).toList());
    var next = new NewTable(encoded, OptionalLong.empty(), "admin", 0, false);
    return fleet.await(
        (node, done) -> node.tally().replacements().replace(node.catalog(), next, done));
  }

  private List<List<Object>> rows() {
    Tally.Subscription subscription =
        fleet.tally("t0").node().subscribe(program(), Optional.empty(), () -> {});
    var events = new ArrayList<Tally.Event>();
    while (events.addAll(subscription.poll(Integer.MAX_VALUE))) {
      // One poll reads a bounded number of bytes.
    }
    subscription.cancel();
    return ScriptedFleet.rowsOf(events);
  }
}

package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static dev.tallymark.simulator.ScriptedFleet.site;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.depot.Depot;
import dev.tallymark.depot.Entry;
import dev.tallymark.engine.Values;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.ClosingClock;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.Tally;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No single scanner or depot can move time for the others (D6, N6). */
class WrongTimeTest {
  private static final long DAY = 24 * HOUR;
  private static final long YEAR = 365 * DAY;

  private ScriptedFleet fleet = new ScriptedFleet(3, 2, 1);

  @Test
  void oneDepotsWrongYearExpiresNothingUnderAManualClock() {
    retain(7 * DAY);
    for (String depot : List.of("d000", "d001", "d002")) {
      fleet.scan("P", depot, HOUR, "arrive");
      fleet.close(2 * HOUR, depot);
    }
    fleet.close(Time.FOR_EVER, "d002");
    fleet.scan("misdated", "d001", 70 * YEAR, "arrive");
    fleet.close(71 * YEAR, "d001");
    fleet.world.run(60_000);

    assertThat(fleet.catalog.fleet().retention().expiredThrough()).isNegative();
    assertThat(List.of(logStart("d001"), logStart("d002"))).containsOnly(0L);

    fleet.close(9 * DAY, "d000");
    fleet.world.run(60_000);
    assertThat(fleet.catalog.fleet().retention().expiredThrough()).isBetween(DAY, 2 * DAY);
    assertThat(logStart("d002")).isPositive();
  }

  @Test
  void norWhileTheOthersHaveFactsButHaveNotClosedYet() {
    fleet.world.setWallMillis(50 * YEAR);
    retain(7 * DAY);
    fleet.world.run(10_000);
    fleet.scan("P", "d000", HOUR, "arrive");
    fleet.world.run(10_000);
    fleet.scan("misdated", "d001", 70 * YEAR, "arrive");
    fleet.close(71 * YEAR, "d001");
    fleet.world.run(60_000);
    assertThat(fleet.catalog.fleet().retention().expiredThrough()).isNegative();

    fleet.close(9 * DAY, "d000");
    fleet.world.run(60_000);
    assertThat(fleet.catalog.fleet().retention().expiredThrough()).isBetween(0L, 2 * DAY);
  }

  @Test
  void norDoesAWrongCloseWhileTheOthersHaveNothingYet() {
    fleet.world.setWallMillis(50 * YEAR);
    retain(7 * DAY);
    fleet.world.run(10_000);
    fleet.scan("P", "d000", HOUR, "arrive");
    fleet.close(YEAR, "d000");
    fleet.world.run(60_000);
    assertThat(fleet.catalog.fleet().retention().expiredThrough())
        .as("a lone wrong close")
        .isNegative();

    fleet.scan("Q", "d000", YEAR + HOUR, "arrive");
    fleet.world.run(60_000);
    assertThat(fleet.catalog.fleet().retention().expiredThrough()).isGreaterThan(HOUR);
  }

  @Test
  void norOneThatClosesLastYearsHistoryThroughToday() {
    fleet.world.setWallMillis(YEAR);
    retain(7 * DAY);
    fleet.world.run(10_000);
    fleet.scan("P", "d000", HOUR, "arrive");

    fleet.close(YEAR, "d000");
    fleet.world.run(60_000);

    assertThat(fleet.catalog.fleet().retention().expiredThrough()).isNegative();
  }

  @Test
  void norInAFleetOfOneDepot() {
    fleet = new ScriptedFleet(1, 2, 1);
    fleet.world.setWallMillis(50 * YEAR);
    retain(7 * DAY);
    fleet.scan("P", "d000", HOUR, "arrive");
    fleet.close(YEAR, "d000");
    fleet.world.run(60_000);

    assertThat(fleet.catalog.fleet().retention().expiredThrough())
        .as("the only depot's wrong close")
        .isNegative();
  }

  @Test
  void theOnlyDepotsPlayedTrafficExpires() {
    fleet = new ScriptedFleet(1, 2, 1);
    fleet.world.setWallMillis(50 * YEAR);
    retain(7 * DAY);
    for (long day : List.of(53 * YEAR, 53 * YEAR + 20 * DAY)) {
      fleet.scan("P", "d000", day, "arrive");
      long length = fleet.member("d000-a").node().log().length();
      fleet.close(day + 10 * DAY, "d000");
      fleet.world.run(60_000);
      assertThat(logStart("d000")).isGreaterThanOrEqualTo(length);
      site("d000").forEach(node -> fleet.member(node).crash());
      site("d000").forEach(node -> fleet.member(node).start());
    }
  }

  @Test
  void butAScannersWrongYearCostsItNoFactOfThePresent() {
    fleet = new ScriptedFleet(1, 2, 1);
    fleet.world.setWallMillis(50 * YEAR);
    retain(7 * DAY);
    fleet.scan("misdated", "d000", 51 * YEAR, "arrive");
    fleet.close(50 * YEAR - HOUR, "d000");
    fleet.settle();
    fleet.scan("P", "d000", 50 * YEAR + HOUR, "arrive");
    for (int day = 1; day <= 3; day++) {
      fleet.scan("misdated", "d000", 51 * YEAR + day * DAY, "arrive");
      fleet.close(51 * YEAR + day * DAY, "d000");
      fleet.world.run(30_000);
    }
    assertThat(fleet.catalog.fleet().retention().expiredThrough()).isNegative();
  }

  @ParameterizedTest
  @ValueSource(longs = {10, 31, 365, 3650})
  void aWrongCloseThatEveryDepotGetsAgesNoFactByMoreThanTheTimeOfDay(long daysAhead) {
    long today = 50 * YEAR;
    fleet.world.setWallMillis(today);
    retain(7 * DAY);
    fleet.scan("misdated", "d000", today + 20 * YEAR, "arrive");
    for (String depot : List.of("d000", "d001")) {
      fleet.scan("old", depot, today - 20 * DAY, "arrive");
      fleet.scan("fresh", depot, today - DAY, "arrive");
    }
    fleet.close(today + daysAhead * DAY, "d000", "d001", "d002");
    fleet.world.run(60_000);

    assertThat(fleet.catalog.fleet().retention().expiredThrough())
        .isBetween(today - 20 * DAY, today - 6 * DAY);
  }

  @Test
  void norWhenTheOnlyDepotWithFactsHasNotYetToldOfThem() {
    fleet.world.setWallMillis(50 * YEAR);
    retain(7 * DAY);
    fleet.close(50 * YEAR - 2 * DAY, "d000", "d001", "d002");
    fleet.world.run(10_000);
    fleet.scan("fresh", "d002", 50 * YEAR - DAY, "arrive");
    fleet.close(51 * YEAR, "d000", "d001");
    fleet.world.run(10_000);
    fleet.close(51 * YEAR, "d002");
    fleet.world.run(60_000);

    assertThat(fleet.catalog.fleet().retention().expiredThrough()).isLessThan(50 * YEAR - DAY);
  }

  @Test
  void trafficThatBeginsTodayAndIsPlayedAheadAgesByItsCloses() {
    fleet.world.setWallMillis(50 * YEAR);
    retain(7 * DAY);
    for (long day = 50 * YEAR; day <= 50 * YEAR + 20 * DAY; day += 5 * DAY) {
      fleet.scan("P", "d000", day, "arrive");
      fleet.close(day + HOUR, "d000", "d001", "d002");
    }
    fleet.world.run(60_000);

    assertThat(fleet.catalog.fleet().retention().expiredThrough())
        .isBetween(50 * YEAR + 12 * DAY, 50 * YEAR + 14 * DAY);
  }

  /** These facts are older than the retention by the time of day too. */
  @Test
  @KnownBug("a wrong month")
  void aWrongCloseThatEveryDepotGetsAgesNoHistory() {
    closeAMonthTooFar(3);
  }

  @Test
  @KnownBug("a wrong month")
  void norDoesANearOneAtTheOnlyDepot() {
    closeAMonthTooFar(1);
  }

  @Test
  @KnownBug("what has expired")
  void aWrongYearInEveryFactAndCloseOfTheOnlyDepotBarsNoProgramOfToday() {
    fleet = new ScriptedFleet(1, 2, 1);
    fleet.world.setWallMillis(50 * YEAR);
    retain(7 * DAY);
    fleet.scan("misdated", "d000", 51 * YEAR, "arrive");
    fleet.close(51 * YEAR + 10 * DAY, "d000");
    fleet.world.run(60_000);
    assertThat(fleet.catalog.fleet().retention().expiredThrough())
        .as("what has expired")
        .isLessThan(50 * YEAR);
  }

  private void closeAMonthTooFar(int depots) {
    fleet = new ScriptedFleet(depots, 2, 1);
    fleet.world.setWallMillis(50 * YEAR);
    retain(7 * DAY);
    for (String depot : fleet.catalog.fleet().sites().keySet()) {
      fleet.scan("P", depot, HOUR, "arrive");
      fleet.close(31 * DAY, depot);
    }
    fleet.world.run(60_000);
    assertThat(fleet.catalog.fleet().retention().expiredThrough()).as("a wrong month").isNegative();
  }

  @Test
  void aLateFactCanBeSentAgainForAsLongAsItIsKept() {
    retain(7 * DAY);
    fleet.scan("first", "d001", HOUR, "arrive");
    fleet.close(6 * DAY, "d000", "d001", "d002");
    var late = List.of(Values.encode(List.of("P", "d001", HOUR, "r", "arrive", 0L, "a signer")));
    assertThat(reply((node, done) -> node.append(0, late, true, done)))
        .isInstanceOf(Depot.Acked.class);
    fleet.close(9 * DAY, "d000", "d001", "d002");
    fleet.world.run(60_000);

    assertThat(reply((node, done) -> node.append(0, late, true, done)))
        .as("the retry of a late fact")
        .isInstanceOf(Depot.Acked.class);

    fleet.close(15 * DAY, "d000", "d001", "d002");
    fleet.world.run(60_000);
    assertThat(reply((node, done) -> node.append(0, late, true, done)))
        .isInstanceOf(Depot.Expired.class);
  }

  @Test
  void theAgreementOfTheDepotsTakesNoFurtherTicks() {
    retain(7 * DAY);
    for (int round = 1; round <= 8; round++) {
      fleet.scan("P" + round, "d001", round * 10 * DAY - 9 * DAY, "arrive");
      long before = fleet.catalog.fleet().retention().expiredThrough();
      for (String depot : List.of("d000", "d001", "d002")) {
        long through = round * 10 * DAY;
        fleet.member(depot + "-a").call(node -> node.close(through, Depot.ALL_STREAMS, _ -> {}));
      }
      fleet.world.run(1_700);
      assertThat(fleet.catalog.fleet().retention().expiredThrough()).isGreaterThan(before);
      fleet.world.run(10_000);
    }
  }

  @Test
  void norDoesAnyOtherPartOfAStepOfExpiry() {
    fleet.deploy("missing", ScriptedFleet.example("missing"));
    retain(7 * DAY);
    for (int round = 1; round <= 8; round++) {
      fleet.scan("P" + round, "d001", round * 10 * DAY - 9 * DAY, "arrive");
      fleet.world.run(25_000);
      long before = logStart("d001");
      for (String depot : List.of("d000", "d001", "d002")) {
        long through = round * 10 * DAY;
        fleet.member(depot + "-a").call(node -> node.close(through, Depot.ALL_STREAMS, _ -> {}));
      }
      fleet.world.run(400);
      assertThat(logStart("d001")).as("the start of the log").isGreaterThan(before);
    }
  }

  @Test
  void theFloorStaysDownUntilSomeFactIsOldEnough() {
    retain(7 * DAY);
    fleet.close(10 * DAY, "d000", "d001", "d002");
    fleet.scan("P", "d001", 20 * DAY, "arrive");
    fleet.close(21 * DAY, "d000", "d001", "d002");
    fleet.world.run(30_000);
    assertThat(fleet.catalog.fleet().retention().expiredThrough()).isEqualTo(Time.NEVER);

    fleet.close(28 * DAY, "d000", "d001", "d002");
    fleet.world.run(30_000);
    assertThat(fleet.catalog.fleet().retention().expiredThrough()).isGreaterThanOrEqualTo(20 * DAY);
    assertThat(logStart("d001")).isPositive();
  }

  @Test
  void howeverManyNewerFactsCameBeforeTheFirstClose() {
    retain(7 * DAY);
    for (int batch = 0; batch < 40; batch++) {
      String prefix = "P" + batch + "-";
      fleet.scans(
          IntStream.range(0, 1_000).mapToObj(i -> prefix + i).toList(), "d001", 20 * DAY, "arrive");
    }
    fleet.scan("oldest", "d001", 18 * DAY, "arrive");
    fleet.close(21 * DAY, "d000", "d001", "d002");
    fleet.world.run(30_000);
    assertThat(fleet.catalog.fleet().retention().expiredThrough()).isEqualTo(Time.NEVER);

    fleet.close(26 * DAY, "d000", "d001", "d002");
    fleet.world.run(500);
    assertThat(fleet.catalog.fleet().retention().expiredThrough()).isGreaterThanOrEqualTo(18 * DAY);
  }

  @Test
  void theLastOpenDepotCannotExpireTheFactsOfThoseThatHaveLeft() {
    retain(7 * DAY);
    fleet.scan("P", "d002", 1, "arrive");
    fleet.close(Time.FOR_EVER, "d000", "d002");
    fleet.scan("misdated", "d001", 70 * YEAR, "arrive");
    fleet.close(71 * YEAR, "d001");
    fleet.world.run(60_000);

    assertThat(fleet.catalog.fleet().retention().expiredThrough()).isNegative();
  }

  @Test
  void aManualDepotOfAFleetOnTheWallClockRefusesWhatIsOverADayAhead() {
    for (String depot : List.of("d000", "d002")) {
      fleet.catalog.apply(new Change.ReportClock(depot, new ClosingClock(1, OptionalLong.of(0))));
    }
    fleet.settle();

    assertThat(append(HOUR, 2 * DAY, 70 * YEAR))
        .isInstanceOfSatisfying(
            Depot.FarAhead.class, reply -> assertThat(reply.lines()).containsExactly(1, 2));
    assertThat(reply((node, done) -> node.close(2 * DAY, Depot.ALL_STREAMS, done)))
        .isInstanceOf(Depot.Refused.class);
    assertThat(reply((node, done) -> node.closeAhead(93 * DAY, Depot.ALL_STREAMS, done)))
        .isInstanceOf(Depot.Refused.class);
    var log = fleet.member("d001-a").node().log();
    for (long position = 0; position < log.length(); position++) {
      assertThat(log.read(position)).isNotInstanceOfAny(Entry.Facts.class, Entry.Close.class);
    }

    assertThat(append(HOUR, 23 * HOUR)).isInstanceOf(Depot.Acked.class);
    fleet.close(23 * HOUR, "d001");
    fleet.closeAhead(14 * DAY, "d001");
  }

  @Test
  void oneClockThatIsYearsBehindRefusesNoFact() {
    fleet.world.setWallMillis(50 * YEAR);
    for (String depot : List.of("d000", "d002")) {
      fleet.catalog.apply(new Change.ReportClock(depot, new ClosingClock(1, OptionalLong.of(0))));
    }
    fleet.world.network().isolate(site("d001"));
    fleet.member("d001-a").jumpClock(-50 * YEAR);
    fleet.settle();

    assertThat(append(50 * YEAR)).isInstanceOf(Depot.Acked.class);
  }

  @Test
  void underAManualClockOnlyACloseInAWrongUnitIsRefused() {
    assertThat(reply((node, done) -> node.close(50_000 * YEAR, Depot.ALL_STREAMS, done)))
        .isInstanceOf(Depot.Refused.class);
    assertThat(append(70 * YEAR)).isInstanceOf(Depot.Acked.class);
  }

  @Test
  void largeUploadsOfFutureScansDoNotStopExpiry() {
    retain(7 * DAY);
    for (int upload = 0; upload < 3; upload++) {
      String prefix = "misdated parcel of upload " + upload + ", number ";
      fleet.scans(
          IntStream.range(0, 5_000).mapToObj(i -> prefix + i).toList(),
          "d001",
          70 * YEAR,
          "arrive");
    }
    for (int round = 0; round < 3; round++) {
      fleet.scan("P" + round, "d001", round * 10 * DAY + 1, "arrive");
      var log = fleet.member("d001-a").node().log();
      long length = log.length();
      fleet.close((round + 1) * 10 * DAY, "d000", "d001", "d002");
      fleet.world.run(60_000);
      assertThat(logStart("d001")).isGreaterThanOrEqualTo(length);

      long start = logStart("d001");
      fleet.world.run(20_000);
      assertThat(logStart("d001")).as("at rest").isEqualTo(start);
    }
  }

  @Test
  void aHolidayDoesNotMakeTheTicksOfAProgramThatWaitsForEveryDepot() {
    assertGoesOnThroughAHoliday("!{ scan{at: t}, w <= t, t < w + 1m }");
  }

  @Test
  void norThoseOfOneThatWaitsForAnotherDepot() {
    assertGoesOnThroughAHoliday("!{ scan{depot: \"d000\", at: t}, w <= t, t < w + 1m }");
  }

  @Test
  void norThoseOfACountThatTheDepotsShare() {
    assertGoesOnThroughAHoliday("c = count : { scan{at: t}, bucket(t, 1m) = w }, c < 5");
  }

  @Test
  void aSmallProgramAnswersForTheWholeHolidayOfARowsOwnDepot() {
    Deployment idle = deployPerDepot(1, "");
    fleet.close(DAY - 1, "d002");
    assertThat(fleet.answers("t0", idle).size()).isEqualTo(24 * 60);
  }

  @Test
  void aLargeOneAnswersAsTheTimeComes() {
    Deployment idle = deployPerDepot(100, "");
    fleet.close(14 * DAY, "d002");
    fleet.close(HOUR - 1, "d000", "d001");

    assertThat(fleet.answers("t0", idle).size()).isGreaterThan(201 * 60);
    assertThat(stateBytes(idle)).isLessThan(32 << 20);

    int before = fleet.answers("t0", idle).size();
    fleet.close(2 * HOUR - 1, "d000", "d001");
    assertThat(fleet.answers("t0", idle).size()).isGreaterThanOrEqualTo(before + 200 * 60);
  }

  @Test
  void soDoesOneThatPassesWhatFollowsBetweenShards() {
    fleet = new ScriptedFleet(3, 2, 2);
    Deployment idle =
        deployPerDepot(
            50,
            """
            .decl idle_lines(minute: time, lines: number)
            .output idle_lines
            idle_lines(w, c) :- idle(_, _, w), c = count : idle(_, _, w).
            """);
    fleet.close(14 * DAY, "d002");
    fleet.settle();
    assertThat(fleet.tally("t0").node().suspended(idle))
        .as("the state during the holiday")
        .isEmpty();
    assertThat(stateBytes(idle)).as("the state during the holiday").isLessThan(32 << 20);
  }

  /** It has one row at d002, and so many at each other depot. */
  private Deployment deployPerDepot(int rows, String more) {
    return fleet.deploy(
        "idle",
        """
        .decl line(n: number, depot: symbol)
        line(0, "d002").
        line(n, d) :- route_stop(_, d), d != "d002", n = range(0, %d).
        .decl idle(n: number, depot: symbol, minute: time)
        .output idle
        idle(n, d, w) :- line(n, d), tick(1m, w), !{ scan{depot: d, at: t}, w <= t, t < w + 1m }.
        """
                .formatted(rows)
            + more);
  }

  private long stateBytes(Deployment program) {
    var usage = new ArrayList<Tally.Usage>();
    fleet.tally("t0").call(node -> node.usage(program, usage::add));
    fleet.settle();
    return usage.getFirst().meters().orElseThrow().stateBytes();
  }

  private void assertGoesOnThroughAHoliday(String point) {
    Deployment idle =
        fleet.deploy(
            "idle",
            """
            .decl line(n: number)
            line(1). line(2). line(3).
            .decl idle(n: number, minute: time)
            .output idle
            idle(n, w) :- line(n), tick(1m, w), %s.
            """
                .formatted(point));
    fleet.close(14 * DAY, "d002");
    fleet.close(HOUR - 1, "d000", "d001");
    assertThat(fleet.answers("t0", idle).size()).isEqualTo(3 * 60);

    assertThat(stateBytes(idle)).isLessThan(256 << 10);

    fleet.tally("t0").crash();
    fleet.tally("t0").start();
    fleet.close(2 * HOUR - 1, "d000", "d001");
    assertThat(fleet.answers("t0", idle).size()).isEqualTo(3 * 120);
  }

  private void retain(long millis) {
    fleet.catalog.apply(new Change.Retain(OptionalLong.of(millis), OptionalLong.empty()));
  }

  private long logStart(String depot) {
    return fleet.member(depot + "-a").node().log().start();
  }

  private Depot.Reply append(Long... times) {
    List<byte[]> rows =
        List.of(times).stream()
            .map(at -> Values.encode(List.of("P", "d001", at, "r", "arrive", 0L, "a signer")))
            .toList();
    return reply((node, done) -> node.append(0, rows, false, done));
  }

  /** Through the replica, so that the reply crosses the wire. */
  private Depot.Reply reply(BiConsumer<Depot, Consumer<Depot.Reply>> call) {
    var replies = new ArrayList<Depot.Reply>();
    fleet.member("d001-b").call(node -> call.accept(node, replies::add));
    fleet.settle();
    return replies.getFirst();
  }
}

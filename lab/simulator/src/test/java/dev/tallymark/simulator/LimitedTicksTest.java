package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Quotas;
import dev.tallymark.tally.Tally;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Ticks that are not made yet hide nothing (N6). */
class LimitedTicksTest {
  private static final String IDLE =
      """
      .decl idle(hour: time)
      .output idle
      idle(w) :- tick(1h, w), !{ scan{at: t}, w <= t, t < w + 1h }.
      """;

  private static final String NEVER_IDLE =
      """
      .decl probe(depot: symbol, minute: time)
      probe(d, w) :- scan{depot: d, at: t}, w = bucket(t, 1m).
      probe("d002", w) :- n = range(1, 14), w = n * 1d.
      .decl busy(depot: symbol, minute: time)
      .output busy
      busy(d, w) :- probe(d, w), !idle(_, d, w).
      """;

  /** Its rows pass from the stage that makes the ticks to another. */
  private static final String QUIET_LINES =
      """
      .decl line(route: symbol, depot: symbol)
      line(to_string(n), d) :- n = range(0, %1$d), (d = "d000" ; d = "d001").
      .decl quiet(route: symbol, depot: symbol, from: time)
      .output quiet
      quiet(r, d, w) :- line(r, d), tick(%2$s, w),
                        !{ scan{route: r, depot: d, at: t}, w <= t, t < w + %2$s }.
      """;

  /** So do these. Only one in a thousand waits for d001. */
  private static final String REPORT =
      """
      .decl line(route: symbol, depot: symbol)
      line(to_string(n), "d000") :- n = range(0, 1000).
      line("r", "d000").
      line("r", "d001").
      .decl report(route: symbol, depot: symbol, at: time, scans: number)
      .output report
      report(r, d, w, n) :- line(r, d), tick(1m, w), %s
          n = count : { scan{route: r, depot: d, at: t}, w - 1m < t, t <= w }, n > 0.
      """;

  private final ScriptedFleet fleet = new ScriptedFleet(3, 2, 2);

  @Test
  void waitingNamesTheDepotThatHoldsTheNextTickBack() {
    Deployment idle = fleet.deploy("idle", IDLE);
    fleet.close(HOUR - 1, "d002");
    fleet.close(5 * HOUR, "d000", "d001");
    assertThat(fleet.answers("t0", idle)).containsExactly(List.of(0L));

    assertThat(waiting(idle)).containsExactly(new Tally.Waiting("d002", "scan", HOUR - 1, HOUR));
  }

  @Test
  void andOneThatHasNeverClosed() {
    Deployment idle = fleet.deploy("idle", IDLE);
    fleet.close(5 * HOUR, "d000", "d001");
    fleet.settle();

    assertThat(waiting(idle)).extracting(Tally.Waiting::depot).containsExactly("d002");
  }

  @Test
  void andOneThatHoldsBackARuleThatLooksBackFromItsTick() {
    Deployment idle =
        fleet.deploy("idle", IDLE.replace("w <= t, t < w + 1h", "w - 1h < t, t <= w"));
    fleet.close(HOUR + 5, "d002");
    fleet.close(5 * HOUR, "d000", "d001");
    fleet.settle();

    assertThat(waiting(idle))
        .containsExactly(new Tally.Waiting("d002", "scan", HOUR + 5, 2 * HOUR));
  }

  @Test
  void aSilentDepotDoesNotHoldALargeProgramBackUnderAManualClock() {
    Deployment idle = fleet.deploy("idle", perDepot(1, 200, ""));
    fleet.close(18 * HOUR - 1, "d000");
    fleet.close(18 * HOUR - 1, "d001");

    assertThat(fleet.answers("t0", idle)).hasSize(2 * 18 * 60);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesItWhenClosesComeJustBeforeAndAfterEachTick(boolean restarts) {
    Deployment quiet = fleet.deploy("quiet", QUIET_LINES.formatted(20, "1h"));
    fleet.close(1, "d000", "d001", "d002");

    for (int hour = 1; hour <= 12; hour++) {
      for (int millis = -2; millis <= 1; millis++) {
        fleet.close(hour * HOUR + millis, "d000");
        fleet.world.run(300);
        if (restarts && hour == 8 && millis == -1) {
          fleet.world.run(45_000);
          List.of("t0", "t1").forEach(node -> fleet.tally(node).crash());
          List.of("t0", "t1").forEach(node -> fleet.tally(node).start());
          fleet.settle();
        }
      }
    }

    assertThat(fleet.answers("t0", quiet)).hasSize(20 * 12);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 365 * 24 * HOUR})
  void tuplesThatALaterStageHasDecidedTakeNoRoom(long timeOfDay) {
    var small = new ScriptedFleet(3, 1, 2, Quotas.DEFAULT, _ -> 128 << 20);
    small.world.setWallMillis(timeOfDay);
    Deployment report = small.deploy("report", REPORT.formatted(""));
    small.close(1, "d000", "d001", "d002");
    for (int hour = 1; hour <= 8; hour++) {
      small.scan("P", "d000", hour * HOUR, "arrive");
      small.close(hour * HOUR, "d000");
      assertThat(small.answers("t0", report)).hasSize(hour);
    }
  }

  @Test
  void aRestartJustBeforeADailyReportDoesNotStopTheLaterOnes() {
    Deployment report = fleet.deploy("report", REPORT.formatted("w % 1d = 6h,"));
    fleet.close(1, "d000", "d001", "d002");
    for (int day = 0; day < 5; day++) {
      long due = (24 * day + 6) * HOUR;
      fleet.scan("P", "d000", due, "arrive");
      fleet.close(due - 1_000, "d000");
      if (day == 2) {
        fleet.world.run(45_000);
        List.of("t0", "t1").forEach(node -> fleet.tally(node).crash());
        List.of("t0", "t1").forEach(node -> fleet.tally(node).start());
      }
      fleet.settle();
      fleet.close(due + 1_000, "d000");
      assertThat(fleet.answers("t0", report)).hasSize(day + 1);
    }
  }

  /** All that waits has one route, so the other shards hold nothing of what they send. */
  @Test
  void ticksStopForAPileAtAnotherShardAndGoOnOnceItIsGone() {
    var wide = new ScriptedFleet(3, 1, 4);
    Deployment quiet =
        wide.deploy(
            "quiet",
            """
            .decl quiet(parcel: symbol, at: time)
            .output quiet
            quiet(p, w) :- scan{parcel: p, depot: d, route: r, at: s}, packed{item: p, at: s},
                           tick(1m, w), s < w, w <= s + 5d,
                           1 = count : { scan{route: r, depot: d, at: t}, w - 1m < t, t <= w }.
            """);
    for (int parcel = 0; parcel <= 100; parcel++) {
      String depot = parcel == 0 ? "d000" : "d001";
      wide.scan("P" + parcel, depot, 0, "arrive");
      wide.pack("P" + parcel, "C", depot, 0);
    }
    wide.scan("last", "d000", 120 * HOUR, "arrive");
    wide.close(1, "d000", "d001", "d002");
    wide.close(120 * HOUR, "d000");
    wide.world.run(30_000);
    var usage = new ArrayList<Tally.Usage>();
    wide.tally("t0").call(node -> node.usage(quiet, usage::add));
    assertThat(wide.answers("t0", quiet)).isEmpty();
    assertThat(usage.getFirst().meters().orElseThrow().stateBytes()).isLessThan(32 << 20);

    wide.close(119 * HOUR, "d002", "d001");
    wide.world.run(30_000);
    assertThat(wide.answers("t0", quiet)).containsExactly(List.of("P0", 120 * HOUR));
  }

  @Test
  void waitingNamesTheDepotThatIsBehindWhileTicksWaitForRoom() {
    Deployment quiet = fleet.deploy("quiet", QUIET_LINES.formatted(100, "1m"));
    fleet.close(1, "d001");
    fleet.close(1, "d002");
    fleet.close(30 * 24 * HOUR, "d000");
    fleet.world.run(30_000);

    assertThat(fleet.answers("t0", quiet)).hasSizeBetween(1, 100 * 24 * 60 * 15);
    assertThat(waiting(quiet))
        .extracting(Tally.Waiting::depot)
        .contains("d001", "d002")
        .doesNotContain("d000");
  }

  /** The later stage waits for the row's own depot too, so it could decide ahead of the ticks. */
  @Test
  void aLaterStageDoesNotCountOnTicksThatAreNotMade() {
    Deployment busy = fleet.deploy("busy", perDepot(200, 2, NEVER_IDLE));
    fleet.scan("P", "d002", 7 * 60_000, "arrive");
    fleet.close(14 * 24 * HOUR, "d002");
    fleet.world.run(30_000);
    assertThat(fleet.tally("t0").node().suspended(busy)).isEmpty();
    assertThat(rowsOfBusy(busy)).containsExactly(List.of("d002", 7 * 60_000L));

    fleet.tally("t0").crash();
    fleet.tally("t0").start();
    fleet.close(HOUR - 1, "d000", "d001");
    assertThat(rowsOfBusy(busy)).containsExactly(List.of("d002", 7 * 60_000L));
    assertThat(fleet.progressOf("t0", busy)).isEqualTo(HOUR - 1);
  }

  @Test
  void aSmallProgramOfSeveralStagesAnswersForTheWholeHoliday() {
    Deployment busy = fleet.deploy("busy", perDepot(1, 1, NEVER_IDLE));
    fleet.scan("P", "d002", 23 * HOUR, "arrive");
    fleet.close(23 * HOUR + 59_999, "d002");

    assertThat(rowsOfBusy(busy)).containsExactly(List.of("d002", 23 * HOUR));
  }

  @Test
  void aQuestionIsAnsweredDuringAHoliday() {
    var asked =
        new QuestionFleet(
            1,
            ".stream scan(depot: symbol owner, at: time clock)\n.static route_stop(r: symbol, d: symbol)",
            Map.of("route_stop", List.of(List.of("r", "d000"), List.of("r", "d002"))),
            1);
    asked.closeAll(60_000 - 1, "d000", "d001");
    asked.closeAll(60 * 24 * HOUR, "d002");

    assertThat(
            asked.finish(asked.start(perDepot(500, 1, ""), Optional.empty(), OptionalLong.empty())))
        .hasSize(501);
  }

  @Test
  void aRuleThatNamesTheDepotDoesNotMakeTheTicksOfAnother() {
    String named =
        """
        .decl shut(minute: time)
        .output shut
        shut(w) :- tick(1m, w), !{ scan{depot: "d002", at: t}, w <= t, t < w + 1m }.
        """;
    Deployment idle = fleet.deploy("idle", perDepot(50, 1, named));
    fleet.close(5 * 24 * HOUR, "d002");
    var usage = new ArrayList<Tally.Usage>();
    fleet.settle();
    fleet.tally("t0").call(node -> node.usage(idle, usage::add));
    fleet.settle();

    assertThat(fleet.tally("t0").node().suspended(idle)).isEmpty();
    assertThat(usage.getFirst().meters().orElseThrow().stateBytes()).isLessThan(20 << 20);
  }

  /** Nothing tells such a close from that of a depot whose history has been loaded first. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aCloseBeforeTheTimeOfDayGetsNoProgramSuspendedUnderAManualClock(int shards) {
    var small = new ScriptedFleet(3, 1, shards, Quotas.DEFAULT, _ -> 128 << 20);
    small.world.setWallMillis(365 * 24 * HOUR);
    assertItOutlasts(small, "d002");
  }

  @Test
  void norDoesOneThatMostDepotsHaveMade() {
    assertItOutlasts(new ScriptedFleet(3, 1, 1, Quotas.DEFAULT, _ -> 128 << 20), "d002", "d001");
  }

  private static void assertItOutlasts(ScriptedFleet small, String... ahead) {
    Deployment idle = small.deploy("idle", onlyD000Waits());
    small.close(30 * 24 * HOUR, ahead);
    small.world.run(30_000);
    assertThat(small.tally("t0").node().suspended(idle)).isEmpty();

    small.close(24 * HOUR - 1, "d000", "d001");
    small.world.run(30_000);
    assertThat(small.tally("t0").node().suspended(idle)).isEmpty();
    assertThat(small.progressOf("t0", idle)).isEqualTo(24 * HOUR - 1);
  }

  @Test
  @KnownBug("the state during the holiday")
  void norDoesACloseBeforeTheTimeOfDayUnderAManualClock() {
    fleet.world.setWallMillis(365 * 24 * HOUR);
    Deployment idle = fleet.deploy("idle", perDepot(50, 1, ""));
    fleet.close(5 * 24 * HOUR, "d002");
    var usage = new ArrayList<Tally.Usage>();
    fleet.settle();
    fleet.tally("t0").call(node -> node.usage(idle, usage::add));
    fleet.settle();

    assertThat(usage.getFirst().meters().orElseThrow().stateBytes())
        .as("the state during the holiday")
        .isLessThan(20 << 20);
  }

  @Test
  void aDepotWhoseHistoryIsLoadedFirstHasItsAnswersWhileThereIsRoom() {
    fleet.world.setWallMillis(365 * 24 * HOUR);
    Deployment idle = fleet.deploy("idle", perDepot(50, 1, ""));
    fleet.close(5 * 24 * HOUR - 1, "d002");

    assertThat(fleet.answers("t0", idle)).hasSize(5 * 24 * 60);
  }

  private static String onlyD000Waits() {
    return perDepot(100, 1, "").replace("d != \"d002\"", "d = \"d000\"");
  }

  /** It has so many rows at d002, and at each other depot. */
  private static String perDepot(int others, int ofD002, String more) {
    return """
        .decl line(n: number, depot: symbol)
        line(n, "d002") :- n = range(0, %d).
        line(n, d) :- route_stop(_, d), d != "d002", n = range(0, %d).
        .decl idle(n: number, depot: symbol, minute: time)
        .output idle
        idle(n, d, w) :- line(n, d), tick(1m, w), !{ scan{depot: d, at: t}, w <= t, t < w + 1m }.
        """
            .formatted(ofD002, others)
        + more;
  }

  private List<List<Object>> rowsOfBusy(Deployment program) {
    return fleet.answers("t0", program).stream().filter(row -> row.size() == 2).toList();
  }

  private List<Tally.Waiting> waiting(Deployment program) {
    var replies = new ArrayList<Optional<List<Tally.Waiting>>>();
    fleet.tally("t0").call(node -> node.waiting(program, replies::add));
    fleet.settle();
    return replies.getFirst().orElseThrow();
  }
}

package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.depot.Depot;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A close ahead ages nothing, even if a fact follows it or it leaves some streams out. */
class PartialHolidayRetentionTest {
  private static final long DAY = 24 * HOUR;
  private static final long NOW = 10 * DAY;
  private static final long REOPENING = NOW + 14 * DAY;

  @Test
  void aFactDatedAfterTheReopeningExpiresNoFreshFact() {
    var fleet = new ScriptedFleet(1, 2, 1);
    retainAFreshScanForAWeek(fleet, "d000");
    fleet.closeAhead(REOPENING, "d000");
    fleet.scan("planned", "d000", REOPENING + HOUR, "arrive");
    fleet.world.run(60_000);

    assertThat(fleet.catalog.fleet().retention().expiredThrough())
        .as("facts have expired through")
        .isLessThan(NOW - HOUR);
  }

  @Test
  void closingSomeStreamsAheadExpiresNoFreshAnswer() {
    var fleet = new ScriptedFleet(2, 2, 1);
    Deployment seen = retainAFreshScanForAWeek(fleet, "d000", "d001");
    List<Integer> streams = List.of(ScriptedFleet.SCHEMA.streamNumber("scan"));
    for (String member : List.of("d000-a", "d001-a")) {
      var replies = new ArrayList<Depot.Reply>();
      fleet.member(member).call(node -> node.closeAhead(REOPENING, streams, replies::add));
      fleet.world.runUntil(() -> !replies.isEmpty(), 60_000);
      assertThat(replies).singleElement().isInstanceOf(Depot.ClosedAheadReply.class);
    }
    fleet.world.run(60_000);

    assertThat(fleet.answers("t0", seen))
        .as("the answer of an hour ago")
        .containsExactly(List.of("fresh", NOW - HOUR));
  }

  @Test
  void aStreamThatIsNoLongerClosedKeepsNoAnswerOfAnother() {
    var fleet = new ScriptedFleet(2, 2, 1);
    Deployment seen = retainAFreshScanForAWeek(fleet, "d000", "d001");
    fleet.world.setWallMillis(REOPENING);
    List.of("d000", "d001").forEach(depot -> fleet.closeOneStream("scan", REOPENING, depot));
    fleet.world.run(60_000);

    assertThat(fleet.answers("t0", seen)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aCloseAheadOfWhichTheCatalogNeverHearsExpiresNothing(int depots) {
    var fleet = new ScriptedFleet(depots, 2, 1);
    String[] all = fleet.catalog.fleet().sites().keySet().toArray(String[]::new);
    Deployment seen = retainAFreshScanForAWeek(fleet, all);

    fleet.catalog.setDown(true);
    for (String depot : all) {
      fleet
          .member(depot + "-a")
          .call(node -> node.closeAhead(REOPENING, Depot.ALL_STREAMS, _ -> {}));
    }
    fleet.world.run(30_000);
    fleet.catalog.setDown(false);
    fleet.world.run(60_000);

    assertNothingHasExpired(fleet, seen);
  }

  @Test
  void norDoesOneThatIsFollowedByOrdinaryClosesAndARestart() {
    var fleet = new ScriptedFleet(2, 2, 1);
    Deployment seen = retainAFreshScanForAWeek(fleet, "d000", "d001");

    for (String depot : List.of("d000", "d001")) {
      fleet.closeAhead(REOPENING, depot);
      fleet.scan("planned", depot, REOPENING + HOUR, "depart");
      fleet.close(REOPENING, depot);
      fleet.closeOneStream("dispatch", REOPENING + DAY, depot);
      fleet.closeOneStream("packed", Time.FOR_EVER, depot);
      fleet.world.run(30_000);
      fleet.member(depot + "-a").crash();
      fleet.member(depot + "-a").start();
    }
    fleet.world.run(60_000);

    assertNothingHasExpired(fleet, seen);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesTheOnlyDepotsCloseInAWrongYear(boolean afterAMisdatedScan) {
    var fleet = new ScriptedFleet(1, 2, 1);
    Deployment seen = retainAFreshScanForAWeek(fleet, "d000");

    if (afterAMisdatedScan) {
      fleet.scan("misdated", "d000", NOW + 365 * DAY, "depart");
    }
    fleet.close(NOW + 365 * DAY, "d000");
    fleet.world.run(60_000);

    assertNothingHasExpired(fleet, seen);
  }

  private static void assertNothingHasExpired(ScriptedFleet fleet, Deployment seen) {
    assertThat(fleet.catalog.fleet().retention().expiredThrough()).isLessThan(NOW - HOUR);
    assertThat(fleet.answers("t0", seen)).containsExactly(List.of("fresh", NOW - HOUR));
  }

  private static Deployment retainAFreshScanForAWeek(ScriptedFleet fleet, String... depots) {
    Deployment seen = fleet.deploy("seen", Reviser.hits("arrive"));
    fleet.world.setWallMillis(NOW);
    fleet.catalog.apply(new Change.Retain(OptionalLong.of(7 * DAY), OptionalLong.of(7 * DAY)));
    fleet.scan("fresh", "d000", NOW - HOUR, "arrive");
    fleet.close(NOW, depots);
    assertThat(fleet.answers("t0", seen)).hasSize(1);
    return seen;
  }
}

package dev.tallymark.simulator;

import static dev.tallymark.simulator.Reviser.done;
import static dev.tallymark.simulator.Reviser.hits;
import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static dev.tallymark.simulator.ScriptedFleet.site;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.tally.replace.ReplaceOutcome;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A restarted tally node goes by the promise of a depot on holiday, so no fault may break it. */
class HolidayPromiseTest {
  private final ScriptedFleet fleet = new ScriptedFleet(3, 3, 2);
  private final Reviser admin = new Reviser(fleet, "t1");
  private final Deployment program = admin.deploy("hit", hits("arrive"));
  private final String owner = site("d002").getFirst();

  @Test
  void anOwnerOnAnOldDiskKeepsIt() {
    closeByTheClock();
    takeALaterFactOnAnOldDisk();
    assertThat(admin.rowsAt("t0", program)).isEmpty();

    setCutOff(false);
    fleet.settle();
    assertThat(admin.rowsAt("t0", program)).containsExactly("late v1");
  }

  @Test
  void soDoesOneThatClosesOnlyWhenItIsTold() {
    takeALaterFactOnAnOldDisk();
    assertThat(admin.rowsAt("t0", program)).as("it keeps the promise").isEmpty();
  }

  @Test
  void anOwnerOnAnOldDiskSendsNoSecondCloseAheadEither() {
    closeByTheClock();
    fleet.close(400 * HOUR, "d000", "d001");
    promiseAndGoBack();
    closeAheadUnheard(300 * HOUR);
    assertThat(admin.progressAt("t0", program)).isEqualTo(200 * HOUR);
  }

  @Test
  void aCloseAheadThatTheCatalogMissedIsSentAfterARestart() {
    closeByTheClock();
    fleet.close(400 * HOUR, "d000", "d001");
    setCutOff(true);
    Runnable hear = fleet.loseSeals("d002");
    closeAheadUnheard(200 * HOUR);
    fleet.member(owner).crash();
    hear.run();
    fleet.member(owner).start();
    fleet.world.run(20_000);
    assertThat(admin.progressAt("t0", program)).isEqualTo(200 * HOUR);

    fleet.scan("late", "d002", 210 * HOUR, "arrive");
    setCutOff(false);
    fleet.settle();
    assertThat(admin.rowsAt("t0", program)).containsExactly("late v1");
  }

  @Test
  void anOwnerOnAnOldDiskNeedsNoQuorumOnceThePromiseIsOver() {
    var old = fleet.member(owner).disk().copy();
    fleet.closeAhead(200 * HOUR, "d002");
    fleet.scan("first", "d002", 210 * HOUR, "arrive");
    fleet.settle();
    setCutOff(true);
    fleet.member(owner).restore(old);
    fleet.member(owner).start();
    fleet.scan("second", "d002", 211 * HOUR, "arrive");
    fleet.settle();
    assertThat(admin.rowsAt("t0", program)).containsExactly("first v1", "second v1");
  }

  @Test
  void aPromiseThatTheCatalogHasLostHoldsNothingBack() {
    var before = fleet.catalog.fleet();
    fleet.closeAhead(200 * HOUR, "d002");
    fleet.catalog.loseChangesSince(before);
    fleet.settle();
    fleet.member(owner).crash();
    fleet.member(owner).start();
    fleet.scan("late", "d002", 210 * HOUR, "arrive");
    fleet.settle();
    assertThat(admin.rowsAt("t0", program)).containsExactly("late v1");
  }

  @Test
  void theNoteInTheLogHoldsUpNeitherARepeatedCloseNorARestartedNode() {
    fleet.close(2 * HOUR, "d000", "d001");
    fleet.closeAhead(200 * HOUR, "d002");
    fleet.settle();
    long version = fleet.catalog.fleet().version();
    fleet.closeAhead(200 * HOUR, "d002");
    assertThat(fleet.catalog.fleet().version()).isEqualTo(version);

    fleet.tally("t0").crash();
    fleet.tally("t0").start();
    fleet.world.run(30_000);
    assertThat(admin.replace(program, hits("depart"))).isEqualTo(done(2 * HOUR, "hit"));
  }

  @Test
  void aFactThatWasHeldBackStreamsAtTheReopeningWithNoQuorum() {
    long end = fleet.world.wallMillis() + 60_000;
    fleet.closeAhead(end, "d002");
    setCutOff(true);
    fleet.scan("next", "d002", end + 1, "arrive");
    fleet.settle();
    assertThat(admin.rowsAt("t0", program)).isEmpty();

    fleet.world.run(60_000);
    assertThat(admin.rowsAt("t0", program)).containsExactly("next v1");
  }

  @Test
  void aNodeWhoseClockIsSlowKnowsThatTheHolidayIsOver() {
    fleet.world.setWallMillis(10 * HOUR);
    long end = 10 * HOUR + 60_000;
    fleet.closeAhead(end, "d002");
    setCutOff(true);
    fleet.world.run(60_000);
    site("d002").forEach(node -> fleet.member(node).crash());
    fleet.tally("t0").jumpClock(-HOUR);

    // The sites report every few seconds, so each start falls differently among their reports.
    for (int start = 0; start < 5; start++) {
      fleet.tally("t0").crash();
      fleet.world.run(1_000);
      fleet.tally("t0").start();
      fleet.world.run(30_000);
      assertThat(admin.replace(program, hits("depart"), HOUR))
          .isEqualTo(new ReplaceOutcome.Unsure());
    }
  }

  /** K29. The twins do without its log, and get it after all for another reader of their rows. */
  @Test
  void aProgramThatNamesAnotherDepotGoesOnThroughTheHoliday() {
    fleet.scan("A", "d000", HOUR, "arrive");
    fleet.scan("B", "d002", HOUR, "arrive");
    fleet.scan("C", "d000", HOUR, "arrive");
    fleet.scan("C", "d002", HOUR + 1, "arrive");
    fleet.closeAhead(200 * HOUR, "d002");
    site("d002").forEach(node -> fleet.member(node).crash());
    String source =
        """
        .decl lost(parcel: symbol)
        .output lost
        lost(p) :- scan{parcel: p, depot: "d000", at: t},
                   !{ scan{parcel: p, depot: "d001", at: u}, t < u, u <= t + 1h }.
        """;
    Deployment named = admin.deploy("named", source);
    Deployment witnessed = admin.deploy("witnessed", source.replace("\"d001\"", "_"));
    Deployment atAny = admin.deploy("any", source.replace("\"d000\"", "_"));
    fleet.close(5 * HOUR, "d000", "d001");
    fleet.settle();
    assertThat(admin.rowsAt("t0", named)).containsExactlyInAnyOrder("A v1", "C v1");
    assertThat(admin.rowsAt("t0", witnessed)).isEmpty();
    assertThat(admin.progressAt("t0", atAny)).isLessThan(HOUR);

    site("d002").forEach(node -> fleet.member(node).start());
    fleet.world.run(20_000);
    assertThat(admin.rowsAt("t0", named)).containsExactlyInAnyOrder("A v1", "C v1");
    assertThat(admin.rowsAt("t0", witnessed)).containsExactly("A v1");
    assertThat(admin.rowsAt("t0", atAny)).containsExactlyInAnyOrder("A v1", "B v1", "C v1");
    assertThat(admin.progressAt("t0", named)).isEqualTo(5 * HOUR);
  }

  private void takeALaterFactOnAnOldDisk() {
    promiseAndGoBack();
    fleet.scan("late", "d002", 210 * HOUR, "arrive");
    fleet.settle();
  }

  private void promiseAndGoBack() {
    var old = fleet.member(owner).disk().copy();
    fleet.closeAhead(200 * HOUR, "d002");
    setCutOff(true);
    fleet.member(owner).restore(old);
    fleet.member(owner).start();
    fleet.settle();
  }

  private void closeAheadUnheard(long through) {
    List<Integer> all = IntStream.range(0, ScriptedFleet.SCHEMA.streams().size()).boxed().toList();
    fleet.member(owner).call(node -> node.closeAhead(through, all, _ -> {}));
    fleet.settle();
  }

  private void closeByTheClock() {
    fleet.member(owner).call(node -> node.setClock(OptionalLong.of(1_000), _ -> {}));
    fleet.settle();
  }

  private void setCutOff(boolean off) {
    site("d002").forEach(node -> fleet.catalog.setCutOff(node, off));
  }
}

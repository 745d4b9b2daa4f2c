package dev.tallymark.simulator;

import static dev.tallymark.simulator.Reviser.done;
import static dev.tallymark.simulator.Reviser.hits;
import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.replace.ReplaceOutcome;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/** What a restarted tally node waits for (W9) does not keep ordinary changes from being made. */
class ChangesAfterRestartTest {
  private static final String TICKS =
      ".decl beat(at: time) .output beat beat(t) :- tick(1h, t), !{ scan{at: u}, t - 1h < u, u <= t }.";

  private final ScriptedFleet fleet = new ScriptedFleet(3, 3, 2);
  private final Reviser admin = new Reviser(fleet, "t1");
  private final Deployment program = admin.deploy("hit", hits("arrive"));

  /** It was on again, and may have given the restarted node an answer that no other has. */
  @Test
  void aDepotThatWentOnAfterItsCloseAheadIsWaitedForOnce() {
    fleet.close(2 * HOUR, "d000", "d001");
    fleet.closeAhead(200 * HOUR, "d002");
    fleet.scan("late", "d002", 250 * HOUR, "arrive");
    fleet.settle();
    assertThat(admin.rowsAt("t0", program)).containsExactly("late v1");
    switchOff();
    restart();
    assertThat(admin.replace(program, hits("depart"), 300 * HOUR))
        .isEqualTo(new ReplaceOutcome.Unsure());

    ScriptedFleet.site("d002").forEach(node -> fleet.member(node).start());
    fleet.world.run(10_000);
    switchOff();

    assertThat(admin.replace(program, hits("depart"), 300 * HOUR))
        .isEqualTo(done(300 * HOUR, "hit"));
  }

  @Test
  void aDepotOnHolidayIsNotWaitedFor() {
    goOnHoliday(200 * HOUR);
    restart();

    assertThat(admin.replace(program, hits("depart"), 300 * HOUR))
        .as("a holiday holds no change up")
        .isEqualTo(done(300 * HOUR, "hit"));
  }

  @Test
  void duringAHolidayTheFleetStillChoosesTheEarliestTime() {
    goOnHoliday(200 * HOUR);
    fleet.world.run(30_000);
    fleet.tally("t0").powerCut();
    fleet.tally("t0").start();
    fleet.world.run(30_000);
    expectItIsReplaced();
  }

  @Test
  void aDepotOnHolidaySendsNothingLaterUntilTheCatalogKnows() {
    fleet.closeAhead(200 * HOUR, "d002");
    ScriptedFleet.site("d002").forEach(node -> fleet.catalog.setCutOff(node, true));
    ScriptedFleet.site("d002").forEach(node -> fleet.member(node).powerCut());
    ScriptedFleet.site("d002").forEach(node -> fleet.member(node).start());
    fleet.scan("late", "d002", 250 * HOUR, "arrive");
    fleet.settle();
    assertThat(admin.rowsAt("t0", program)).isEmpty();

    ScriptedFleet.site("d002").forEach(node -> fleet.catalog.setCutOff(node, false));
    fleet.settle();
    assertThat(admin.rowsAt("t0", program)).containsExactly("late v1");
  }

  @Test
  void onceItsHolidayIsOverADepotNeedsNoCatalogAndIsWaitedFor() {
    long end = fleet.world.wallMillis() + 60_000;
    fleet.closeAhead(end, "d002");
    ScriptedFleet.site("d002").forEach(node -> fleet.catalog.setCutOff(node, true));
    fleet.world.run(60_000);
    fleet.scan("next", "d002", end + 1, "arrive");
    fleet.settle();
    assertThat(admin.rowsAt("t0", program)).containsExactly("next v1");

    switchOff();
    restart();
    assertThat(admin.replace(program, hits("depart"), HOUR)).isEqualTo(new ReplaceOutcome.Unsure());
  }

  @Test
  void aDepotThatLeftByAPlainCloseDoesNotStallTheNewVersion() {
    fleet.scan("A", "d002", HOUR, "arrive");
    fleet.close(2 * HOUR, "d000", "d001");
    fleet.close(Time.FOR_EVER, "d002");
    fleet.settle();
    switchOff();
    expectItIsReplaced();
  }

  @Test
  void aVersionThatNeedsTheFactsOfSuchADepotIsRefused() {
    fleet.scan("B", "d002", 3 * HOUR, "depart");
    fleet.close(2 * HOUR, "d000", "d001");
    fleet.close(Time.FOR_EVER, "d002");
    fleet.settle();
    switchOff();
    assertThat(admin.replace(program, hits("depart")))
        .isEqualTo(new ReplaceOutcome.SwitchedOff(List.of("d002")));
  }

  @Test
  void aStalledProgramIsReplacedAboveAllThatItCouldHaveGiven() {
    var blinded = ScriptedFleet.blinded(2, 2, 1);
    var reviser = new Reviser(blinded, "t0");
    Deployment stalled = blinded.deploy("hit", hits("arrive"));
    blinded.world.setWallMillis(5 * HOUR);
    var _ = blinded.world.network().lose(message -> message.topic() == Topic.DISCLOSURE);
    blinded.scan("p", "d000", 3 * HOUR, "arrive");
    blinded.close(2 * HOUR, "d000", "d001");
    blinded.tally("t1").crash();
    blinded.tally("t1").start();
    blinded.world.run(30_000);

    assertThat(reviser.replace(stalled, hits("depart"), 2 * HOUR))
        .isEqualTo(new ReplaceOutcome.Unsure());
    assertThat(reviser.replace(stalled, hits("depart"))).isEqualTo(done(3 * HOUR, "hit"));
  }

  /** K27. */
  @Test
  void aStalledProgramIsReplacedAlthoughADepotHasLeft() {
    var blinded = ScriptedFleet.blinded(2, 2, 1);
    Deployment stalled = blinded.deploy("hit", hits("arrive"));
    blinded.close(Time.FOR_EVER, "d001");
    var _ = blinded.world.network().lose(message -> message.topic() == Topic.DISCLOSURE);
    blinded.scan("p", "d000", HOUR, "arrive");
    blinded.close(2 * HOUR, "d000");
    blinded.tally("t1").crash();
    blinded.tally("t1").start();
    blinded.world.run(30_000);

    assertThat(new Reviser(blinded, "t0").replace(stalled, hits("depart"), 3 * HOUR))
        .as("it can be replaced after a depot has left")
        .isEqualTo(done(3 * HOUR, "hit"));
  }

  @Test
  void theFactsOfADepotThatHasLeftAndIsOffBoundAStalledProgram() {
    var blinded = ScriptedFleet.blinded(2, 2, 1);
    Deployment stalled = stallBesideADepotThatLeft(blinded, hits("arrive"));
    var reviser = new Reviser(blinded, "t0");

    assertThat(reviser.replace(stalled, hits("depart"), 5 * HOUR - 1))
        .isEqualTo(new ReplaceOutcome.Unsure());
    assertThat(reviser.replace(stalled, hits("depart"), 5 * HOUR)).isEqualTo(done(5 * HOUR, "hit"));
  }

  /** The depot that left has settled the hour after its scan, which no other close has reached. */
  @Test
  void aWaitForThatDepotAloneCountsToItsEnd() {
    var blinded = ScriptedFleet.blinded(2, 2, 1);
    Deployment stalled = stallBesideADepotThatLeft(blinded, ScriptedFleet.QUIET);
    var reviser = new Reviser(blinded, "t0");
    String next = ScriptedFleet.QUIET + "// again";

    assertThat(reviser.replace(stalled, next, 6 * HOUR - 1)).isEqualTo(new ReplaceOutcome.Unsure());
    ScriptedFleet.site("d001").forEach(node -> blinded.member(node).start());
    blinded.settle();
    assertThat(reviser.replace(stalled, next, 6 * HOUR)).isEqualTo(done(6 * HOUR, "hit"));
  }

  private static Deployment stallBesideADepotThatLeft(ScriptedFleet blinded, String source) {
    Deployment stalled = blinded.deploy("hit", source);
    var _ = blinded.world.network().lose(message -> message.topic() == Topic.DISCLOSURE);
    blinded.scan("p", "d001", 5 * HOUR, "arrive");
    blinded.close(Time.FOR_EVER, "d001");
    blinded.close(2 * HOUR, "d000");
    blinded.settle();
    ScriptedFleet.site("d001").forEach(node -> blinded.member(node).crash());
    blinded.tally("t1").crash();
    blinded.tally("t1").start();
    blinded.world.run(30_000);
    return stalled;
  }

  @Test
  void aDepotThatHasRetiredIsNotWaitedFor() {
    goOnHoliday(Time.FOR_EVER);
    restart();

    expectItIsReplaced();
  }

  @Test
  void aSiteThatIsWrittenOffIsNotWaitedFor() {
    fleet.scan("A", "d002", HOUR, "arrive");
    fleet.close(2 * HOUR, "d000", "d001");
    fleet.settle();
    switchOff();
    fleet.catalog.apply(new Change.WriteOffSite("d002", "fire", "admin"));
    fleet.world.run(30_000);
    restart();

    expectItIsReplaced();
  }

  @Test
  void aScheduledVersionAndALaterStartAreNotWaitedFor() {
    Deployment later =
        admin.deploy("later", hits("arrive"), new StartPoint(50 * HOUR, OptionalLong.empty()));
    admin.replace(program, hits("lost"), 100 * HOUR);
    fleet.close(2 * HOUR, "d000", "d001", "d002");
    restart();

    assertThat(admin.replace(later, hits("depart"), 60 * HOUR)).isEqualTo(done(60 * HOUR, "later"));
    assertThat(admin.replace(admin.now("hit"), hits("depart"), 3 * HOUR))
        .isEqualTo(done(3 * HOUR, "hit"));
  }

  @Test
  void theTicksOfADepotThatHasClosedAheadAreNotWaitedFor() {
    Deployment beat = admin.deploy("beat", TICKS, new StartPoint(0, OptionalLong.empty()));
    fleet.close(2 * HOUR, "d000", "d001");
    fleet.closeAhead(200 * HOUR, "d002");
    restart();

    assertThat(admin.replace(beat, TICKS.replace("t - 1h", "t - 2h")))
        .isEqualTo(done(2 * HOUR, "beat"));
  }

  private void expectItIsReplaced() {
    assertThat(admin.replace(program, hits("depart"))).isEqualTo(done(2 * HOUR, "hit"));
    fleet.scan("B", "d000", 3 * HOUR, "depart");
    fleet.close(4 * HOUR, "d000", "d001");
    fleet.settle();
    assertThat(admin.rowsAt("t0", program)).containsExactly("A v1", "B v2");
    assertThat(admin.progressAt("t0", program)).isEqualTo(4 * HOUR);
  }

  private void goOnHoliday(long through) {
    fleet.scan("A", "d002", HOUR, "arrive");
    fleet.close(2 * HOUR, "d000", "d001");
    fleet.closeAhead(through, "d002");
    switchOff();
  }

  private void switchOff() {
    ScriptedFleet.site("d002").forEach(node -> fleet.member(node).crash());
  }

  private void restart() {
    fleet.tally("t0").crash();
    fleet.tally("t0").start();
    fleet.world.run(30_000);
  }
}

package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static dev.tallymark.simulator.ScriptedFleet.rowsOf;
import static dev.tallymark.simulator.ScriptedFleet.site;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.tallymark.fakes.FakeDisk;
import dev.tallymark.node.Health;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.tally.view.SiteTrouble;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/**
 * Both disks of a site are put back to a moment before a scan and a close that others have seen.
 */
class OldCopyTest {
  private static final List<Object> LOST = List.of("lost", "d000", HOUR);

  private final ScriptedFleet fleet = new ScriptedFleet(2, 2, 1);
  private final Deployment missing = fleet.deploy("missing", ScriptedFleet.example("missing"));

  @Test
  void theSiteStopsAndIsNamedAndTallyNodesServeAfterARestart() {
    List<FakeDisk.Copy> backup = backUpAndGoOn();
    fleet.world.run(30_000);
    restore(backup);
    expectStopped();

    restartTallies();

    for (String node : List.of("t0", "t1")) {
      assertThat(fleet.tally(node).node().health()).isEqualTo(new Health.Serving());
      assertThat(fleet.answers(node, missing)).containsExactly(LOST);
    }
    expectStopped();
  }

  @Test
  void aCopyIsNoticedEvenIfNoCheckpointIsNewer() {
    List<FakeDisk.Copy> backup = backUpAndGoOn();
    fleet.world.run(300);
    List.of("t0", "t1").forEach(node -> fleet.tally(node).crash());
    restore(backup);

    restartTallies();

    expectStopped();
  }

  @Test
  void soIsOneThatLacksOnlyAClose() {
    List<FakeDisk.Copy> backup = backUp();
    fleet.close(25 * HOUR, "d000", "d001");
    fleet.world.run(300);
    List.of("t0", "t1").forEach(node -> fleet.tally(node).crash());
    restore(backup);

    restartTallies();

    expectStopped();
  }

  @Test
  void anAnswerThatWasDeliveredAnInstantBeforeEveryProcessEndedIsKept() {
    List<FakeDisk.Copy> backup = backUpAndGoOn();
    fleet.world.runUntil(
        () -> !rowsOf(fleet.events("t0", missing, Optional.empty())).isEmpty(), 1_000);
    List.of("t0", "t1").forEach(node -> fleet.tally(node).crash());
    restore(backup);

    restartTallies();

    assertThat(fleet.answers("t0", missing)).containsExactly(LOST);
  }

  @Test
  void aTwinWithAnEmptyDiskIsNotServedTheSecondHistory() {
    restore(backUpAndGoOn());
    site("d001").forEach(node -> fleet.member(node).crash());
    fleet.wipeAndStart("t0");
    fleet.wipeAndStart("t1");
    site("d001").forEach(node -> fleet.member(node).start());
    fleet.close(50 * HOUR, "d000");

    expectStopped();
    assertThat(fleet.answers("t0", missing)).isEmpty();
  }

  @Test
  void oneNewerDiskMendsIt() {
    List<FakeDisk.Copy> backup = backUpAndGoOn();
    FakeDisk.Copy newer = fleet.member("d001-b").disk().copy();
    restore(backup);
    expectStopped();

    fleet.member("d001-a").wipe();
    fleet.member("d001-b").restore(newer);
    site("d001").forEach(node -> fleet.member(node).start());
    fleet.close(50 * HOUR, "d000", "d001");

    assertThat(fleet.answers("t0", missing))
        .containsExactly(LOST, List.of("found", "d001", 2 * HOUR));
    assertThat(fleet.tally("t0").node().troubles()).isEmpty();
  }

  /** In the part that the backup lacks, d001 scans a parcel that would else be missing at d000. */
  private List<FakeDisk.Copy> backUpAndGoOn() {
    List<FakeDisk.Copy> backup = backUp();
    fleet.scan("found", "d001", 2 * HOUR, "arrive");
    fleet.close(25 * HOUR, "d000", "d001");
    return backup;
  }

  private List<FakeDisk.Copy> backUp() {
    fleet.scans(List.of("lost", "found"), "d000", HOUR, "arrive");
    fleet.close(HOUR, "d000", "d001");
    fleet.world.run(20_000);
    List<FakeDisk.Copy> backup =
        site("d001").stream().map(node -> fleet.member(node).disk().copy()).toList();
    // Just after both twins' turns to save.
    fleet.world.run(10_000 - fleet.world.wallMillis() % 10_000 + 1_000);
    return backup;
  }

  private void restore(List<FakeDisk.Copy> backup) {
    for (int i = 0; i < backup.size(); i++) {
      fleet.member(site("d001").get(i)).restore(backup.get(i));
    }
    site("d001").forEach(node -> fleet.member(node).start());
    fleet.settle();
  }

  private void restartTallies() {
    List.of("t0", "t1").forEach(node -> fleet.tally(node).crash());
    List.of("t0", "t1").forEach(node -> fleet.tally(node).start());
    fleet.settle();
  }

  private void expectStopped() {
    fleet.settle();
    for (String node : site("d001")) {
      assertThat(fleet.member(node).node().health()).asString().contains("old copy");
    }
    assertThat(fleet.tally("t1").node().troubles())
        .extracting(SiteTrouble::depot, SiteTrouble::cause)
        .containsExactly(tuple("d001", SiteTrouble.Cause.OLD_COPY));
  }
}

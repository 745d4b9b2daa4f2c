package dev.tallymark.simulator;

import static dev.tallymark.simulator.LineFleet.THIN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.tallymark.fakes.FakeLine;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.tally.view.SiteTrouble;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A site's line is full, and the critical alert must hardly notice (N48, N49). */
class ThinLineTest {
  @ParameterizedTest
  @CsvSource({"256, 2, 40000", "256, 16, 30000", "2000, 2, 200000", "2000, 16, 100000"})
  void aBackfillTakesWhatItsBytesNeedAndTheAlertGoesOn(int kilobits, int shards, int scans) {
    var site = new LineFleet(2, shards, scans);
    var spec = new FakeLine.Spec(kilobits, 250, 30);
    site.line.change(spec);
    long before = site.line.bytesUp();
    long calm = site.run(10, 20);
    long spareBytesASecond = spec.bytesASecond() - (site.line.bytesUp() - before) / 10;

    Deployment old = site.deployOverHistory("old", Priority.BACKGROUND);
    long worst = 0;
    int seconds = 0;
    for (; seconds < 200 && !site.hasBackfilled(old); seconds++) {
      worst = Math.max(worst, site.run(1, 20));
    }

    assertThat(site.rows.sent()).isLessThan(site.rows.needed() * 101 / 100);
    assertThat((long) seconds).isLessThan(3 * site.rows.needed() / spareBytesASecond / 2);
    assertThat(worst).isLessThanOrEqualTo(calm + 300);
  }

  @Test
  void anIdleSiteSendsLittleMoreWithManyShards() {
    long few = idleBytesASecond(4);
    long many = idleBytesASecond(16);
    assertThat(many).isLessThan(3_000).isLessThan(few * 3 / 2);
  }

  @Test
  @KnownBug("just after the line became thin")
  void theAlertGoesOnWhenABusyLineBecomesThin() {
    var site = new LineFleet(2, 2, 100_000);
    site.line.change(new FakeLine.Spec(2_000, 250, 100));
    long calm = site.run(5, 20);
    var _ = site.deployOverHistory("old", Priority.BACKGROUND);
    site.run(4, 20);

    site.line.change(new FakeLine.Spec(256, 60_000, 100));

    assertThat(site.run(8, 20))
        .as("just after the line became thin")
        .isLessThanOrEqualTo(calm + 500);
  }

  private static long idleBytesASecond(int shards) {
    var site = new LineFleet(4, shards, 0);
    var _ = site.deployFromNow("normal", Priority.NORMAL);
    var _ = site.deployFromNow("background", Priority.BACKGROUND);
    site.idle(20);
    long before = site.line.bytesUp();
    site.idle(30);
    return (site.line.bytesUp() - before) / 30;
  }

  @Test
  void aPassThatGetsNoRoomIsNotOrderedAgain() {
    var site = new LineFleet(2, 2, 20_000);
    site.line.change(THIN);
    Deployment background = site.deployOverHistory("background", Priority.BACKGROUND);
    site.run(8, 20);
    var _ = site.deployOverHistory("normal", Priority.NORMAL);
    site.run(60, 20);

    assertThat(site.hasBackfilled(background)).isTrue();
    assertThat(site.passes).as("one for each lane and twin").hasSize(8);
  }

  @Test
  void healthNamesAFullLineAndWhoWaits() {
    var site = new LineFleet(2, 2, 20_000);
    site.line.change(THIN);
    var _ = site.deployOverHistory("old", Priority.BACKGROUND);
    site.run(18, 20);
    assertThat(site.fleet.tally("t0").node().troubles())
        .extracting(SiteTrouble::depot, SiteTrouble::cause)
        .containsExactly(tuple("d000", SiteTrouble.Cause.FULL_LINE));
    assertThat(site.fleet.member("d000-a").node().warning().orElseThrow())
        .contains("holds back the background lane's backfills.");

    site.run(25, 20);
    assertThat(site.fleet.tally("t0").node().troubles()).isEmpty();
  }

  @Test
  void theAlertCatchesUpOnABackupLine() {
    var site = new LineFleet(2, 4, 0);
    var _ = site.deployFromNow("other", Priority.NORMAL);
    site.run(5, 20);
    Runnable mend = site.fleet.world.network().isolate(ScriptedFleet.site("d000"));
    site.run(60, 500);
    site.line.change(THIN);
    mend.run();
    var sinceMended = new RepeatMeter();
    site.fleet.world.network().tap(sinceMended);

    int seconds = 0;
    for (; seconds < 240 && !site.isCurrent(); seconds++) {
      site.run(1, 20);
    }

    assertThat(sinceMended.sent()).isLessThan(sinceMended.needed() * 101 / 100);
    assertThat(seconds).isLessThanOrEqualTo(70);
    long untilCurrent = sinceMended.sent();
    site.run(60, 0);
    // Two lanes send the rows to two twins, and the alert needs one of those four copies.
    assertThat(untilCurrent).isLessThan(sinceMended.sent() * 3 / 8);
  }
}

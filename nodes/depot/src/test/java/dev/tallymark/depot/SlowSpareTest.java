package dev.tallymark.depot;

import static dev.tallymark.depot.Scans.scan;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** A member stops just before a close, at a site whose spare is slow. All times are virtual. */
class SlowSpareTest {
  private static final long ALLOWANCE = 5000;
  private static final long SYNC_MILLIS = 200;

  @Test
  void aMemberThatIsBackBeforeThatSpareIsReadyKeepsItsPlace() {
    for (int stalled = 0; stalled < 2; stalled++) {
      for (long stall = 200; stall <= 360; stall += 20) {
        Rig rig = justBeforeAClose();
        Machine<DepotNode> member = rig.site.get(stalled);
        member.pause();
        rig.world.after(stall, member::resume);

        assertThat(waitOfNextClose(rig)).as("%d for %d", stalled, stall).isLessThan(stall + 20);
        rig.world.run(5000);
        assertThat(rig.listed(Rig.DEPOT).epoch()).isZero();
        assertThat(rig.site).allMatch(Rig::serves);
      }
    }
  }

  @Test
  void soDoesOneThatPausesForSecondsWhileTheSparesSyncsTakeLonger() {
    for (int stalled = 0; stalled < 2; stalled++) {
      for (long stall : List.of(1000L, 2000L, 2800L)) {
        Rig rig = justBeforeAClose();
        rig.spare().disk().setSyncMillis(6000, 6000);
        rig.world.run(20_000);
        Machine<DepotNode> member = rig.site.get(stalled);
        member.pause();
        rig.world.after(stall, member::resume);

        assertThat(waitOfNextClose(rig)).as("%d for %d", stalled, stall).isLessThan(stall + 250);
        assertThat(rig.listed(Rig.DEPOT).epoch()).isZero();
      }
    }
  }

  @Test
  void aSpareThatWasGivenUpDoesNotStopTheSiteWhenItIsLaterCutOff() {
    for (int stalled = 0; stalled < 2; stalled++) {
      Rig rig = justBeforeAClose();
      Machine<DepotNode> member = rig.site.get(stalled);
      member.pause();
      rig.world.after(320, member::resume);
      rig.world.run(30_000);
      assertThat(rig.listed(Rig.DEPOT).spares()).containsExactly(rig.spare().name());
      assertThat(rig.listed(Rig.DEPOT).epoch()).isLessThanOrEqualTo(1);

      rig.catalog.setDown(true);
      member.crash();
      member.start();

      assertThat(rig.serving().append(rig.a, scan("P1", rig.world.wallMillis())))
          .isEqualTo(Rig.acked(1));
    }
  }

  @Test
  void oneThatStaysAwayIsReplacedByItAllTheSame() {
    for (int lost = 0; lost < 2; lost++) {
      Rig rig = justBeforeAClose();
      rig.site.get(lost).pause();

      assertThat(waitOfNextClose(rig)).isLessThan(230 + 3 * SYNC_MILLIS);
    }
  }

  @Test
  @KnownBug("a failover to a slow spare")
  void andThatTakesOneOfItsSyncs() {
    Rig rig = justBeforeAClose();
    rig.site.getFirst().pause();

    assertThat(waitOfNextClose(rig))
        .as("a failover to a slow spare")
        .isLessThan(230 + 3 * SYNC_MILLIS / 2);
  }

  @Test
  void soIsOneThatIsHeardButHearsNothing() {
    for (int deaf = 0; deaf < 2; deaf++) {
      Rig rig = justBeforeAClose();
      String name = rig.site.get(deaf).name();
      var _ = rig.world.network().lose(message -> message.to().equals(name));

      assertThat(waitOfNextClose(rig)).as("%s is deaf", name).isLessThan(4000);
      rig.world.run(5000);
      for (int close = 0; close < 10; close++) {
        assertThat(waitOfNextClose(rig)).as("%s is deaf", name).isLessThan(1000);
      }
      assertThat(rig.listed(Rig.DEPOT).spares()).containsExactly(name);
    }
  }

  @Test
  void andOneThatIsToldToStop() {
    for (int leaving = 0; leaving < 2; leaving++) {
      Rig rig = justBeforeAClose();
      Machine<DepotNode> member = rig.site.get(leaving);
      var stopped = new AtomicBoolean();
      member.call(node -> node.handOver(() -> stopped.set(true)));

      assertThat(rig.world.runUntil(stopped::get, 1500)).isTrue();
      assertThat(rig.listed(Rig.DEPOT).spares()).containsExactly(member.name());
    }
  }

  @Test
  void aMemberThatItHasReplacedHasItsPlaceAgainWithinASecondOfItsReturn() {
    for (int paused = 0; paused < 2; paused++) {
      for (long pause = 1200; pause < 3300; pause += 130) {
        Rig rig = justBeforeAClose();
        Machine<DepotNode> member = rig.site.get(paused);
        rig.site.forEach(
            node -> SlowSiteTest.send(rig, node, rig.world.wallMillis(), 1000, new ArrayList<>()));
        member.pause();
        rig.world.run(pause);
        assertThat(rig.listed(Rig.DEPOT).spares()).containsExactly(member.name());
        member.resume();

        assertThat(rig.world.runUntil(() -> rig.listed(Rig.DEPOT).epoch() == 2, 1000))
            .as("%d for %d", paused, pause)
            .isTrue();
        rig.world.run(10_000);
        assertThat(rig.listed(Rig.DEPOT).spares()).containsExactly(rig.site.get(2).name());
        assertThat(rig.listed(Rig.DEPOT).epoch()).isEqualTo(2);
      }
    }
  }

  @Test
  void aRecruitSyncsTheEntriesThatItLackedTogetherWithItsStanding() {
    Rig rig = justBeforeAClose();
    byte[] row = scan("P1", rig.world.wallMillis());
    rig.append(rig.b, row);
    long before = rig.spare().disk().syncs();
    rig.a.pause();
    rig.world.runUntil(() -> rig.listed(Rig.DEPOT).epoch() == 1, 2000);

    assertThat(rig.spare().disk().syncs() - before).isOne();
    assertThat(rig.copiesOf(List.of(row))).isEqualTo(3);
  }

  private static long waitOfNextClose(Rig rig) {
    long closed = rig.history.closedThrough();
    rig.world.runUntil(() -> rig.history.closedThrough() > closed, 20_000);
    return rig.world.wallMillis() - (closed + 1000 + ALLOWANCE);
  }

  private static Rig justBeforeAClose() {
    Rig rig = Rig.wall(1);
    rig.<Depot.Reply>await(rig.a, (node, done) -> node.setClock(OptionalLong.of(ALLOWANCE), done));
    rig.spare().disk().setSyncMillis(SYNC_MILLIS, SYNC_MILLIS);
    rig.world.run(12_000 + Math.floorMod(950 - rig.world.wallMillis(), 1000));
    return rig;
  }
}

package dev.tallymark.depot;

import static dev.tallymark.depot.Scans.scan;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.Machine;
import dev.tallymark.node.Host;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.link.SiteReport;
import dev.tallymark.seal.Mark;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class WallClockTest {
  private static final long HOUR = 3_600_000;

  private final Rig rig = Rig.wall(0);

  @Test
  void closesAllStreamsOnEachSecond() {
    rig.world.run(3000);
    for (int i = 0; i < 5; i++) {
      long before = rig.history.closedThrough();
      rig.world.runUntil(() -> rig.history.closedThrough() > before, 2000);
      assertThat(rig.history.marks()).containsOnly(new Mark(before + 1000, 0));
      assertThat(rig.world.wallMillis() - Rig.ALLOWANCE - before - 1000).isBetween(0L, 10L);
    }
  }

  @Test
  void afterAPauseInWhichNoCallFailsTheBacklogIsTakenAndTheCloseFollowsAtOnce() {
    for (var member : rig.site) {
      rig.world.run(5000);
      long before = rig.history.closedThrough();
      rig.world.runUntil(() -> rig.history.closedThrough() > before, 2000);
      rig.world.run(980);
      member.pause();
      var replies = new ArrayList<Depot.Reply>();
      var onTime = List.of(scan(member.name(), rig.world.wallMillis() - Rig.ALLOWANCE + 500));
      member.call(node -> node.append(Scans.SCAN, onTime, false, replies::add));
      rig.world.run(2500);
      member.resume();
      rig.world.run(350);
      assertThat(replies).containsExactly(Rig.acked(1));
      assertThat(rig.world.wallMillis() - Rig.ALLOWANCE - rig.history.closedThrough())
          .isBetween(0L, 1010L);
    }
  }

  @Test
  void afterShortPausesOfBothMembersNoCallFailsAndTheCloseFollowsAtOnce() {
    for (var first : rig.site) {
      for (var asked : rig.site) {
        var second = first.equals(rig.a) ? rig.b : rig.a;
        runToJustAfterAClose();
        var replies = new ArrayList<Depot.Reply>();
        first.pause();
        var row = List.of(scan(first.name() + asked.name(), rig.world.wallMillis()));
        asked.call(node -> node.append(Scans.SCAN, row, false, replies::add));
        rig.world.run(2200);
        second.pause();
        rig.world.run(100);
        first.resume();
        rig.world.run(2200);
        second.resume();
        rig.world.run(130);
        assertThat(replies).containsExactly(Rig.acked(1));
        assertThat(rig.world.wallMillis() - Rig.ALLOWANCE - rig.history.closedThrough())
            .isBetween(0L, 1010L);
      }
    }
  }

  @Test
  void aScannerThatWaitsForEachReplyGetsItsWholeBacklogInAfterAPause() {
    for (var member : rig.site) {
      runToJustAfterAClose();
      long paused = rig.world.wallMillis();
      member.pause();
      rig.world.run(2500);
      member.resume();
      for (int batch = 0; batch < 20; batch++) {
        rig.world.run(25);
        byte[] row = scan(member.name() + batch, paused - 500 + batch);
        assertThat(rig.append(rig.b, row)).isEqualTo(Rig.acked(1));
      }
    }
  }

  private void runToJustAfterAClose() {
    rig.world.run(5000);
    long before = rig.history.closedThrough();
    rig.world.runUntil(() -> rig.history.closedThrough() > before, 2000);
  }

  @Test
  void oneClockJumpingEitherWayChangesNothing() {
    for (var member : rig.site) {
      for (long jump : List.of(HOUR, -HOUR)) {
        member.jumpClock(jump + 123);
        rig.world.run(10_000);
        assertThat(rig.world.wallMillis() - Rig.ALLOWANCE - rig.history.closedThrough())
            .isBetween(0L, 1010L);
        member.setClockRight();
      }
    }
  }

  @Test
  void anOwnerThatStartsInTheFutureDoesNotCloseIt() {
    rig.a.crash();
    rig.a.jumpClock(HOUR);
    rig.a.start();
    rig.world.run(10_000);
    assertThat(rig.world.wallMillis() - Rig.ALLOWANCE - rig.history.closedThrough())
        .isBetween(0L, 1010L);
    assertThat(rig.close(rig.a, rig.world.wallMillis() + 60_000)).isInstanceOf(Depot.Refused.class);
  }

  @Test
  void aSiteThatRebootsWithOneClockWrongGoesByTheOther() {
    startTallyClock();
    for (var member : rig.site) {
      for (long jump : List.of(-HOUR, HOUR)) {
        reboot(member, jump);
        assertThat(rig.world.wallMillis() - Rig.ALLOWANCE - rig.history.closedThrough())
            .isBetween(0L, 1010L);
        assertThat(member.node().warning())
            .get()
            .asString()
            .contains(jump < 0 ? "behind" : "ahead of");
        member.setClockRight();
      }
    }
  }

  @Test
  void aTallyNodeThatAgreesWithNeitherClockDecidesNothing() {
    startTallyClock().jumpClock(HOUR / 2);
    reboot(rig.b, HOUR);
    assertThat(rig.world.wallMillis() - Rig.ALLOWANCE - rig.history.closedThrough())
        .isBetween(0L, 1010L);
  }

  @Test
  void aSiteThatLearnsTheTimeStillWaitsForItsBacklog() {
    startTallyClock();
    rig.world.run(3000);
    rig.site.forEach(Machine::crash);
    rig.world.run(60_000);
    long duringOutage = rig.world.wallMillis() - 30_000;
    rig.b.jumpClock(-HOUR);
    rig.site.forEach(Machine::start);
    rig.world.run(5000);
    assertThat(rig.append(rig.a, scan("P1", duringOutage))).isEqualTo(Rig.acked(1));
  }

  @Test
  void whenBothClocksGoBackClosesWaitAndLateFactsStayAboveThem() {
    rig.world.run(5000);
    long closed = rig.history.closedThrough();
    rig.site.forEach(member -> member.jumpClock(-HOUR));
    rig.world.run(10_000);
    assertThat(rig.history.closedThrough()).isBetween(closed, closed + 2000);
    assertThat(rig.keep(rig.a, scan("P1", closed))).isEqualTo(Rig.acked(1, 0));
  }

  @Test
  void theFutureIsRefusedButTheEndOfTimeIsNot() {
    assertThat(rig.close(rig.b, rig.world.wallMillis() + 1000)).isInstanceOf(Depot.Refused.class);
    assertThat(rig.close(rig.b, rig.world.wallMillis())).isInstanceOf(Depot.Closed.class);
    assertThat(rig.close(rig.b, Time.FOR_EVER)).isInstanceOf(Depot.Closed.class);
    int entries = rig.history.entries().size();
    rig.world.run(10_000);
    assertThat(rig.history.entries()).hasSize(entries);
  }

  @Test
  void aCloseAheadIsBoundedAndTheClockTakesOverAfterIt() {
    long reopening = rig.world.wallMillis() + 60_000;
    assertThat(closeAhead(reopening * 1000)).isInstanceOf(Depot.Refused.class);
    // Without the catalog it is closed all the same, but must not be switched off.
    rig.site.forEach(member -> rig.catalog.setCutOff(member.name(), true));
    assertThat(closeAhead(reopening))
        .isEqualTo(new Depot.ClosedAheadReply(new Depot.Closed(reopening), false, true));
    assertThat(rig.append(rig.a, scan("P1", reopening))).isInstanceOf(Depot.Late.class);
    rig.world.run(70_000);
    assertThat(rig.history.closedThrough()).isGreaterThan(reopening);
  }

  @Test
  void aCloseAheadSaysWhetherItLeavesAStreamOpen() {
    long through = rig.world.wallMillis() + HOUR;
    for (int stream : List.of(Scans.SCAN_LATE, Scans.SCAN)) {
      Depot.Reply reply =
          rig.await(rig.b, (node, done) -> node.closeAhead(through, List.of(stream), done));
      assertThat(((Depot.ClosedAheadReply) reply).everyStream()).isEqualTo(stream == Scans.SCAN);
    }
  }

  @Test
  void aCloseAheadMakesNoFactOlder() {
    rig.catalog.apply(new Change.AddTally("t1"));
    rig.catalog.apply(new Change.PlaceShard(0, List.of("t0", "t1")));
    rig.catalog.apply(new Change.Retain(OptionalLong.of(HOUR), OptionalLong.empty()));
    long scanned = rig.world.wallMillis() + 1_000;
    assertThat(rig.append(rig.a, scan("P1", scanned))).isInstanceOf(Depot.Acked.class);
    closeAhead(rig.world.wallMillis() + 100 * HOUR);
    rig.world.run(10_000);
    assertThat(rig.catalog.fleet().retention().expiredThrough()).isEqualTo(Time.NEVER);

    rig.world.run(HOUR + HOUR / 10);
    assertThat(rig.catalog.fleet().retention().expiredThrough())
        .isBetween(scanned, rig.world.wallMillis() - HOUR);
  }

  @Test
  void underAManualClockAWrongCloseRaisesTheExpiryNoFurtherThanTheFacts() {
    assertThat(expiryAfterAManualClose(1_000 * HOUR)).isBetween(5 * HOUR + 1, 6 * HOUR);
    assertThat(expiryAfterAManualClose(100_000 * HOUR)).isLessThanOrEqualTo(6 * HOUR);
  }

  private static long expiryAfterAManualClose(long through) {
    Rig manual = Rig.manual(0);
    manual.world.setWallMillis(2_000 * HOUR);
    manual.catalog.apply(new Change.AddTally("t1"));
    manual.catalog.apply(new Change.PlaceShard(0, List.of("t0", "t1")));
    manual.catalog.apply(new Change.Retain(OptionalLong.of(HOUR), OptionalLong.empty()));
    manual.world.run(3000);
    assertThat(manual.append(manual.a, scan("P1", 5 * HOUR + 1))).isInstanceOf(Depot.Acked.class);
    assertThat(manual.close(manual.a, through)).isInstanceOf(Depot.Closed.class);
    manual.world.run(10_000);
    return manual.catalog.fleet().retention().expiredThrough();
  }

  @Test
  void anIdleSecondCostsOneMessageAndOneSyncAtEachMember() {
    rig.world.run(5500);
    var topics = new ArrayList<Topic>();
    rig.world.network().tap(message -> topics.add(message.topic()));
    long syncs = rig.a.disk().syncs() + rig.b.disk().syncs();
    rig.world.run(100_000);
    assertThat(topics).filteredOn(Topic.PAIR::equals).hasSize(200);
    assertThat(rig.a.disk().syncs() + rig.b.disk().syncs() - syncs).isEqualTo(200);
  }

  private void reboot(Machine<DepotNode> wrong, long jump) {
    rig.site.forEach(Machine::crash);
    wrong.jumpClock(jump);
    rig.site.forEach(Machine::start);
    rig.world.run(15_000);
  }

  private Machine<Host> startTallyClock() {
    return rig.world.start(
        "t0",
        host -> {
          host.network()
              .listen(
                  Topic.SITE,
                  (from, _) ->
                      host.network()
                          .send(
                              from, Topic.SITE, SiteReport.encodeTime(host.clock().wallMillis())));
          return host;
        });
  }

  private Depot.Reply closeAhead(long through) {
    return rig.await(rig.b, (node, done) -> node.closeAhead(through, Scans.ALL, done));
  }
}

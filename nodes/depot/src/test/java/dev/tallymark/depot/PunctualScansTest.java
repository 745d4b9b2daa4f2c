package dev.tallymark.depot;

import static dev.tallymark.depot.Scans.scan;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Closes by the clock do not overtake a scan that the depot itself has kept waiting. */
class PunctualScansTest {
  private static final String LARGE = "x".repeat(5000);

  private final Rig rig = Rig.wall(1);

  PunctualScansTest() {
    rig.world.run(5000);
  }

  @Test
  void aCallThatIsSlowToReachTheOwnerIsWaitedFor() {
    Runnable mend = loseLargeMessages();
    var replies = new ArrayList<Depot.Reply>();
    var rows = List.of(scan(LARGE, rig.world.wallMillis()));
    rig.b.call(node -> node.append(Scans.SCAN, rows, false, replies::add));
    rig.world.run(3500);
    mend.run();
    rig.world.run(2000);

    assertThat(replies).containsExactly(Rig.acked(1));
    assertThat(lagOfCloses(rig)).isLessThan(1100);
  }

  @Test
  void soIsTheRetryOfOneThatAnyNodeGaveUp() {
    for (var asked : List.of(rig.b, rig.spare())) {
      Runnable mend = loseLargeMessages();
      byte[] row = scan(LARGE, rig.world.wallMillis());
      assertThat(rig.append(asked, row)).isInstanceOf(Depot.Unavailable.class);
      rig.world.run(1000);
      assertThat(rig.append(asked, row)).isInstanceOf(Depot.Unavailable.class);
      mend.run();
      rig.world.run(1000);
      assertThat(rig.append(asked, row)).isEqualTo(Rig.acked(1));
      rig.world.run(3000);
      assertThat(lagOfCloses(rig)).isLessThan(1100);
    }
  }

  @Test
  void anUploadIsWaitedForUntilItEndsHoweverItStalls() {
    for (var asked : rig.site) {
      byte[] row = scan("P", rig.world.wallMillis());
      Depot.Upload upload = begin(asked, sender("handheld", "key"));
      rig.world.run(25_000);
      assertThat(rig.append(asked, row)).isEqualTo(Rig.acked(1));
      asked.call(_ -> upload.ended());
      rig.world.run(2500);
      assertThat(lagOfCloses(rig)).isLessThan(1100);
    }
  }

  @Test
  void oneThatNeverEndsIsGivenUpAndHealthNamesItsScanner() {
    begin(rig.b, sender("handheld", "key"));
    rig.world.run(33_000);

    assertThat(lagOfCloses(rig)).isLessThan(1100);
    assertThat(rig.a.node().warning().orElse("")).contains("`handheld`", "late");
    assertThat(rig.site).allMatch(Rig::serves);
  }

  @Test
  void norDoesOneAtANodeThatDiesHoldTheCloses() {
    begin(rig.spare(), sender("handheld", "key"));
    rig.world.run(3000);
    rig.spare().crash();
    rig.world.run(2500);

    assertThat(lagOfCloses(rig)).isLessThan(1100);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aCallThatIsToldToTryAgainIsAwaitedFromItsFirstTryAtAnyNode(boolean keepsItsKey) {
    byte[] row = scan("P", rig.world.wallMillis());
    for (int tries = 0; tries < 5; tries++) {
      var asked = rig.site.get(tries % rig.site.size());
      Depot.Upload upload = begin(asked, sender("belt", keepsItsKey ? "key" : "key" + tries));
      rig.world.run(4000);
      asked.call(_ -> upload.turnedAway());
      rig.world.run(1000);
    }

    assertThat(rig.append(rig.b, row)).isEqualTo(Rig.acked(1));
    rig.world.run(3500);
    assertThat(lagOfCloses(rig)).isLessThan(1100);
  }

  @Test
  void oneThatIsToldSoForEverHoldsTheClosesOnceAndTakesNoTimeFromAnother() {
    turnAway(33, _ -> sender("belt", "key"));
    assertThat(lagOfCloses(rig)).isLessThan(1100);
    assertThat(rig.a.node().warning().orElse("")).contains("`belt`", "late");

    byte[] row = scan("P", rig.world.wallMillis());
    turnAway(20, second -> sender(second % 2 == 0 ? "gate" : "belt", "key"), 500);
    assertThat(rig.append(rig.b, row)).isEqualTo(Rig.acked(1));
    turnAway(5, _ -> sender("belt", "key"));
    assertThat(lagOfCloses(rig)).isLessThan(1100);
  }

  @Test
  void callsThatAreTurnedAwayOneAfterAnotherKeepTheClosesHalfAMinuteBehindAtMost() {
    turnAway(120, second -> sender("belt", "key" + second));

    assertThat(lagOfCloses(rig)).isBetween(29_000L, 32_000L);
  }

  @Test
  @KnownBug("after two minutes of refusals")
  void aScannerWithNoKeyThatIsAlwaysRefusedIsGivenUpToo() {
    turnAway(120, _ -> new Depot.Origin(Optional.of("belt"), Optional.empty()));

    assertThat(lagOfCloses(rig)).as("after two minutes of refusals").isLessThan(1100);
  }

  @Test
  void aScannerThatAnOverloadPutsMinutesBehindLosesNoScan() {
    for (long restMillis : List.of(0, 700, 1500)) {
      long at = rig.world.wallMillis();
      for (int batch = 0; batch < 20; batch++, at += 1000) {
        turnAway(batch % 2 == 0 ? 21 : 2, _ -> Depot.Origin.TRUSTED);
        assertThat(rig.append(rig.b, scan("P", at))).isEqualTo(Rig.acked(1));
        rig.world.run(restMillis);
      }
      rig.world.run(5000);
      assertThat(lagOfCloses(rig)).isLessThan(1100);
    }
  }

  @Test
  void anotherScannersOldScansDoNotLetOneThatIsRefusedStopTheCloses() {
    for (int round = 0; round < 20; round++) {
      turnAway(10, _ -> Depot.Origin.TRUSTED);
      byte[] oldish = scan("P", rig.world.wallMillis() - Rig.ALLOWANCE - 1000);
      assertThat(rig.append(rig.b, oldish)).isEqualTo(Rig.acked(1));
    }

    assertThat(lagOfCloses(rig)).isLessThan(40_000);
  }

  @Test
  void norDoThoseOfAScannerWhoseClockIsStuck() {
    long stuck = rig.world.wallMillis();
    for (int round = 0; round < 20; round++) {
      turnAway(10, _ -> Depot.Origin.TRUSTED);
      rig.append(rig.b, scan("P" + round, stuck));
    }

    assertThat(lagOfCloses(rig)).isLessThan(40_000);
  }

  @Test
  void aCallWithNoKeyDoesNotInheritTheTimeThatAnotherHasUsedUp() {
    turnAway(40, _ -> Depot.Origin.TRUSTED);
    byte[] row = scan("P", rig.world.wallMillis());
    turnAway(20, _ -> Depot.Origin.TRUSTED);

    assertThat(rig.append(rig.b, row)).isEqualTo(Rig.acked(1));
  }

  @Test
  void givingOneUploadUpDropsNoOtherAtItsNode() {
    begin(rig.b, sender("gone", "key"));
    rig.world.run(20_000);
    byte[] row = scan("P", rig.world.wallMillis());
    begin(rig.b, sender("slow", "key"));
    rig.world.run(9000);
    Runnable mend = loseLargeMessages();
    var rows = List.of(scan(LARGE, rig.world.wallMillis()));
    rig.b.call(node -> node.append(Scans.SCAN, rows, false, _ -> {}));
    rig.world.run(3000);
    mend.run();

    assertThat(rig.append(rig.b, row)).isEqualTo(Rig.acked(1));
  }

  @Test
  void theQueueBehindAStalledUploadIsAwaitedToo() {
    for (var asked : rig.site) {
      long at = rig.world.wallMillis();
      Depot.Upload upload = begin(asked, Depot.Origin.TRUSTED);
      rig.world.run(20_000);
      for (int batch = 0; batch < 5; batch++) {
        assertThat(rig.append(asked, scan("P", at + 1000 * batch))).isEqualTo(Rig.acked(1));
        asked.call(_ -> upload.ended());
        rig.world.run(200);
      }
      rig.world.run(2500);
      assertThat(lagOfCloses(rig)).isLessThan(1100);
    }
  }

  private void turnAway(int times, IntFunction<Depot.Origin> sender) {
    turnAway(times, sender, 1000);
  }

  private void turnAway(int times, IntFunction<Depot.Origin> sender, long apartMillis) {
    for (int i = 0; i < times; i++) {
      Depot.Upload upload = begin(rig.b, sender.apply(i));
      rig.b.call(_ -> upload.turnedAway());
      rig.world.run(apartMillis);
    }
  }

  private static Depot.Origin sender(String scanner, String key) {
    return new Depot.Origin(Optional.of(scanner), Optional.of(key));
  }

  private static Depot.Upload begin(Machine<DepotNode> asked, Depot.Origin sender) {
    var begun = new ArrayList<Depot.Upload>();
    asked.call(node -> begun.add(node.upload(sender)));
    return begun.getFirst();
  }

  @Test
  void aSpareThatHearsNothingDoesNotHoldTheCloses() {
    var _ = rig.world.network().lose(message -> message.to().equals(rig.spare().name()));
    for (int i = 0; i < 5; i++) {
      rig.append(rig.spare(), scan("P" + i, rig.world.wallMillis()));
    }
    assertThat(lagOfCloses(rig)).isLessThan(1100);
  }

  @Test
  void aStreamThatIsClosedAheadLeavesTheOthersTheirGrace() {
    Rig pair = Rig.wall(0);
    pair.world.run(5000);
    long out = pair.world.wallMillis();
    pair.a.call(node -> node.closeAhead(out + 86_400_000, List.of(Scans.SCAN_LATE), _ -> {}));
    pair.world.run(100);
    outage(pair, 30_000);
    pair.world.run(4000);
    assertThat(pair.append(pair.a, scan("P", out + 1000))).isEqualTo(Rig.acked(1));
  }

  @Test
  void scansThatQueueBehindABacklogAreBacklogToo() {
    Rig pair = Rig.wall(0);
    pair.world.run(5000);
    long at = pair.world.wallMillis();
    outage(pair, 20_000);
    for (; at < pair.world.wallMillis(); at += 1000) {
      assertThat(pair.append(pair.a, scan("P", at))).isEqualTo(Rig.acked(1));
      pair.world.run(600);
    }
  }

  @Test
  void oneClockThatIsUnderASecondFastClosesNothingEarly() {
    for (var member : List.of(rig.a, rig.b)) {
      member.jumpClock(900);
      for (int i = 0; i < 100; i++) {
        rig.world.run(50);
        assertThat(lagOfCloses(rig)).isBetween(0L, 1100L);
      }
      member.setClockRight();
      rig.world.run(2000);
    }
  }

  private Runnable loseLargeMessages() {
    return rig.world.network().lose(message -> message.body().length > LARGE.length());
  }

  private static void outage(Rig pair, long millis) {
    pair.b.crash();
    pair.world.run(millis);
    pair.b.start();
    pair.serving();
  }

  private static long lagOfCloses(Rig of) {
    return of.world.wallMillis() - Rig.ALLOWANCE - of.history.closedThrough();
  }
}

package dev.tallymark.depot;

import static dev.tallymark.depot.Scans.scan;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.Machine;
import dev.tallymark.node.Envelope;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Under a fault that lasts, a site goes on, fails over, or says what is wrong. */
class SlowSiteTest {
  @Test
  void closesGoOnBesideASlowDiskAndMakeNoQueuedScanLate() {
    for (int slow = 0; slow < 2; slow++) {
      Rig rig = settled(1);
      List<Depot.Reply> replies = scanEverywhere(rig);
      // The spare is slow too, so that the pair stays.
      List.of(rig.site.get(slow), rig.spare()).forEach(it -> it.disk().setSyncMillis(900, 900));
      rig.world.run(60_000);
      assertThat(lag(rig)).isLessThan(10_000);
      assertThat(rig.site).allMatch(Rig::serves);
      assertThat(replies).hasSizeGreaterThan(90).allMatch(Depot.Acked.class::isInstance);
    }
  }

  @Test
  void noDelayOfADiskStopsWorkWhileEveryNodeSaysThatItServes() {
    for (long millis : List.of(1, 30, 150, 300, 600, 1200, 1700, 2500, 3400, 5000, 10_000)) {
      for (int variant = 0; variant < 4; variant++) {
        Rig rig = settled(variant / 2);
        List<Depot.Reply> replies = scanEverywhere(rig);
        rig.site.get(variant % 2).disk().setSyncMillis(millis * 3 / 4, millis);
        rig.world.run(90_000);
        String what = millis + " ms, variant " + variant;
        if (rig.site.size() == 3 || rig.site.stream().allMatch(Rig::serves)) {
          assertThat(lag(rig)).as(what).isLessThan(25_000);
          assertThat(replies.reversed().subList(0, 9))
              .as(what)
              .anyMatch(Depot.Acked.class::isInstance);
        }
        rig.site.get(variant % 2).disk().setSyncMillis(1, 1);
        rig.world.run(40_000);
        assertThat(lag(rig)).as(what).isLessThan(1100);
        assertThat(rig.site).as(what).allMatch(Rig::serves);
        assertThat(replies).as(what).filteredOn(Depot.Late.class::isInstance).isEmpty();
      }
    }
  }

  @Test
  void aScannerThatASlowDiskPutsEverFurtherBehindIsWaitedForAndHealthSaysSo() {
    Rig rig = settled(0);
    var replies = new ArrayList<Depot.Reply>();
    send(rig, rig.b, rig.world.wallMillis(), 2, replies);
    rig.b.disk().setSyncMillis(900, 900);
    rig.world.run(60_000);
    assertThat(rig.a.node().health().toString()).contains("held back", "slow");
    rig.b.disk().setSyncMillis(1, 1);
    rig.world.run(20_000);
    assertThat(replies).filteredOn(Depot.Late.class::isInstance).isEmpty();
    assertThat(lag(rig)).isLessThan(1100);
  }

  @Test
  void closesThatWaitForScannersWhoAreTurnedAwayShowInHealth() {
    Rig rig = settled(0);
    for (int i = 0; i < 20; i++) {
      rig.b.call(node -> node.upload(Depot.Origin.TRUSTED).turnedAway());
      rig.world.run(1000);
    }
    assertThat(rig.a.node().health().toString()).contains("held back", "try again");
    rig.world.run(3000);
    assertThat(rig.site).allMatch(Rig::serves);
  }

  @Test
  void soDoThoseThatWaitForABacklog() {
    Rig rig = settled(0);
    long out = rig.world.wallMillis();
    rig.b.crash();
    rig.world.run(25_000);
    rig.b.start();
    rig.serving();
    for (int i = 0; i < 20; i++) {
      assertThat(rig.append(rig.a, scan("P", out + 1000 * i))).isEqualTo(Rig.acked(1));
      rig.world.run(1000);
    }
    assertThat(rig.a.node().health().toString()).contains("held back", "backlog");
  }

  @Test
  void closesFollowAHandheldThatSendsItsBacklogAtLeisure() {
    Rig rig = settled(0);
    long at = outage(rig);
    for (int i = 0; at < rig.world.wallMillis(); i++, at += 1400) {
      assertThat(rig.append(rig.a, scan("P", at))).isEqualTo(Rig.acked(1));
      rig.world.run(1000);
      if (i > 12) {
        assertThat(at - rig.history.closedThrough()).isLessThan(10_000);
      }
    }
  }

  @Test
  void oneThatIdlesAndWouldNeverCatchUpIsNotWaitedFor() {
    Rig rig = settled(0);
    long out = outage(rig);
    for (int i = 0; i < 25; i++) {
      rig.append(rig.a, scan("P", out + 100 * i));
      rig.world.run(1000);
    }
    assertThat(lag(rig)).isLessThan(1100);
  }

  @Test
  void oneThatSendsAsFastAsItIsAnsweredIsWaitedForInAnyOrder() {
    Rig rig = settled(0);
    long out = outage(rig);
    for (int i = 0; i < 600; i++) {
      assertThat(rig.append(rig.b, scan("P", out + 24_000 - 40 * i))).isEqualTo(Rig.acked(1));
      rig.world.run(100);
    }
  }

  @Test
  void soIsOneThatEmptiesTwoQueuesInTurn() {
    Rig rig = settled(0);
    long out = outage(rig);
    for (String queue : List.of("P", "Q")) {
      for (long at = out; at < rig.world.wallMillis(); at += 300) {
        assertThat(rig.append(rig.a, scan(queue, at))).isEqualTo(Rig.acked(1));
        rig.world.run(100);
      }
    }
  }

  @Test
  void aQueueWhoseDelayPeaksIsStillFollowed() {
    Rig rig = settled(0);
    long at = outage(rig);
    for (int step : List.of(290, 50, 130, 110)) {
      for (long end = rig.world.wallMillis() + 10_000; rig.world.wallMillis() < end; at += step) {
        assertThat(rig.append(rig.a, scan("P", at))).isEqualTo(Rig.acked(1));
        rig.world.run(100);
      }
    }
  }

  @Test
  void aTrickleOfLateFactsHoldsNoCloseAfterAnOutage() {
    for (int gap : List.of(50, 700)) {
      Rig rig = settled(0);
      var _ = outage(rig);
      for (int i = 0; i < 105_000 / gap; i++) {
        long late = rig.world.random().nextLong(5000);
        rig.keep(rig.a, scan("P" + i, rig.world.wallMillis() - Rig.ALLOWANCE - late));
        rig.world.run(gap);
        if (i * gap > (gap < 500 ? 23_000 : 13_000)) {
          assertThat(lag(rig)).isLessThan(10_000);
        }
      }
      assertThat(lag(rig)).isLessThan(1100);
    }
  }

  /** Returns when it began. */
  private static long outage(Rig rig) {
    long out = rig.world.wallMillis();
    rig.b.crash();
    rig.world.run(25_000);
    rig.b.start();
    rig.serving();
    return out;
  }

  @Test
  void anOwnerWithoutItsUplinkIsReplacedOnce() {
    Rig rig = settled(1);
    rig.catalog.setCutOff(rig.a.name(), true);
    rig.world.run(25_000);
    assertThat(rig.listed(Rig.DEPOT).spares()).containsExactly(rig.a.name());
    rig.world.run(60_000);
    assertThat(rig.listed(Rig.DEPOT).epoch()).isOne();
  }

  @Test
  void anUplinkThatTheWholeSiteLostIsHeldAgainstNobody() {
    Rig rig = settled(1);
    for (boolean cut : List.of(true, false)) {
      rig.site.forEach(node -> rig.catalog.setCutOff(node.name(), cut));
      rig.world.run(40_000);
    }
    assertThat(rig.listed(Rig.DEPOT).epoch()).isZero();
  }

  @Test
  void aLightCallThatSilencesEachOwnerIsTakenAfterOneFalseAlarm() {
    Rig rig = settled(1);
    for (int call = 0; call < 4; call++) {
      Machine<DepotNode> owner = rig.machine(rig.listed(Rig.DEPOT).owner());
      var rows = List.of(scan("P" + call, rig.world.wallMillis() + 60_000));
      owner.disk().stallWrites(2000);
      owner.call(node -> node.append(Scans.SCAN, rows, false, _ -> {}));
      owner.disk().stallWrites(0);
      owner.pause();
      rig.world.run(2000);
      owner.resume();
      rig.world.run(3000);
      assertThat(rig.copiesOf(rows)).isGreaterThanOrEqualTo(2);
    }
    long epoch = rig.listed(Rig.DEPOT).epoch();
    assertThat(epoch).isLessThan(2);

    rig.world.run(60_000);
    rig.machine(rig.listed(Rig.DEPOT).owner()).pause();
    rig.world.run(800);
    assertThat(rig.listed(Rig.DEPOT).epoch()).isEqualTo(epoch + 1);
  }

  @Test
  void aCatalogThatAnswersReadsButCommitsNothingFencesNoPair() {
    Rig rig = settled(1);
    rig.catalog.setReadOnly(true);
    assertScansAreTakenAfterAPause(rig);
  }

  @Test
  @KnownBug("waiting for the catalog to change the pair")
  void norDoesOneThatFailsJustAsThePairIsFenced() {
    Rig rig = settled(1);
    rig.b.pause();
    rig.world.runUntil(() -> rig.a.node().health().toString().contains("change the pair"), 2000);
    rig.catalog.setDown(true);
    assertScansAreTakenAfterAPause(rig);
  }

  @Test
  void aSpareWhoseFetchesQueueAtTheOwnerKeepsUpWithAPeak() {
    assertSpareKeepsUp(150);
  }

  @Test
  void soDoesOneThatIsSlowerThanTheOwner() {
    assertSpareKeepsUp(1200);
  }

  private static void assertSpareKeepsUp(long millisForAFetch) {
    Rig rig = settled(1);
    var delayed = Collections.newSetFromMap(new IdentityHashMap<Envelope, Boolean>());
    var _ =
        rig.world
            .network()
            .lose(
                sent -> {
                  if (!sent.from().equals(rig.spare().name()) || delayed.contains(sent)) {
                    return false;
                  }
                  var copy = new Envelope(sent.from(), sent.to(), sent.topic(), sent.body());
                  delayed.add(copy);
                  rig.world.after(millisForAFetch, () -> rig.world.network().replay(copy));
                  return true;
                });
    for (int i = 0; i < 200; i++) {
      rig.append(rig.a, scan("x".repeat(200_000), rig.world.wallMillis()));
      rig.world.run(8);
    }
    byte[] last = scan("last", rig.world.wallMillis());
    rig.append(rig.a, last);
    rig.world.run(1700);
    assertThat(rig.copiesOf(List.of(last))).as("copies of the last scan").isEqualTo(3);
  }

  private static void assertScansAreTakenAfterAPause(Rig rig) {
    rig.b.pause();
    rig.world.run(2000);
    rig.b.resume();
    rig.world.run(15_000);
    assertThat(rig.append(rig.a, scan("P", rig.world.wallMillis()))).isEqualTo(Rig.acked(1));
  }

  private static Rig settled(int spares) {
    Rig rig = Rig.wall(spares);
    rig.world.run(10_000);
    return rig;
  }

  private static List<Depot.Reply> scanEverywhere(Rig rig) {
    var replies = new ArrayList<Depot.Reply>();
    for (var node : rig.site) {
      send(rig, node, rig.world.wallMillis(), 1000, replies);
      rig.world.run(70);
    }
    return replies;
  }

  /** A scanner that scans five times a second, and has one batch under way at a time. */
  static void send(Rig rig, Machine<DepotNode> to, long from, int most, List<Depot.Reply> replies) {
    var rows = new ArrayList<byte[]>();
    for (long at = from; at <= rig.world.wallMillis() && rows.size() < most; at += 200) {
      rows.add(scan(to.name(), at));
    }
    if (rows.isEmpty()) {
      rig.world.after(from - rig.world.wallMillis(), () -> send(rig, to, from, most, replies));
      return;
    }
    to.call(
        node ->
            node.append(
                Scans.SCAN,
                rows,
                false,
                reply -> {
                  replies.add(reply);
                  boolean again = reply instanceof Depot.Unavailable;
                  long next = again ? from : from + 200L * rows.size();
                  rig.world.after(again ? 1000 : 2, () -> send(rig, to, next, most, replies));
                }));
  }

  private static long lag(Rig rig) {
    return rig.world.wallMillis() - Rig.ALLOWANCE - rig.history.closedThrough();
  }
}

package dev.tallymark.depot;

import static dev.tallymark.depot.Rig.acked;
import static dev.tallymark.depot.Scans.scan;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.FakeLine;
import dev.tallymark.fakes.Machine;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SpareTest {
  private static final String ADDED = "d000-new";

  /** In virtual time, so this is the protocol's own waiting and not a measure of speed. */
  @Test
  void acksAndClosesAgainWithinThreeSecondsOfLosingEitherMember() {
    for (int lost = 0; lost < 2; lost++) {
      for (int phase = 0; phase < 1000; phase += 70) {
        var rig = Rig.wall(1);
        rig.world.run(5000 + phase);
        long began = rig.world.now();
        rig.site.get(lost).powerCut();
        byte[] row = scan("P1", rig.world.wallMillis());
        assertThat(rig.append(rig.site.get(1 - lost), row)).isEqualTo(acked(1));
        assertThat(rig.copiesOf(List.of(row))).isEqualTo(2);
        long closed = rig.history.closedThrough();
        rig.world.runUntil(() -> rig.history.closedThrough() > closed, 10_000);
        assertThat(rig.world.now() - began).isLessThan(3000);
      }
    }
  }

  @Test
  void aSurvivorGivesItsPartnerUpOnlyOnceItsOwnDiskIsChecked() {
    for (int lost = 0; lost < 2; lost++) {
      var rig = Rig.manual(1);
      var survivor = rig.site.get(1 - lost);
      survivor.disk().setChecked(false);
      assertThat(rig.append(survivor, scan("P1", 5))).isEqualTo(acked(1));
      rig.site.get(lost).crash();
      rig.world.run(60_000);
      assertThat(rig.listed(Rig.DEPOT).epoch()).isZero();

      survivor.disk().setChecked(true);
      rig.world.run(3_000);
      assertThat(rig.append(survivor, scan("P2", 6))).isEqualTo(acked(1));
      assertThat(rig.listed(Rig.DEPOT).epoch()).isPositive();
    }
  }

  @Test
  void aSpareIsKeptWarm() {
    var rig = Rig.manual(1);
    rig.append(rig.a, scan("P1", 5));
    rig.world.run(1500);
    assertThat(rig.copiesOf(List.of(scan("P1", 5)))).isEqualTo(3);
  }

  @Test
  void anEmptiedSpareOfAnIdleSiteIsFilledAgain() {
    var rig = Rig.manual(0);
    rig.append(rig.a, scan("P1", 5));
    addSpare(rig);
    Machine<DepotNode> spare = rig.machine(ADDED);
    for (int loss = 0; loss < 3; loss++) {
      spare.wipe();
      spare.start();
      rig.world.run(15_000);

      assertThat(spare.node().log().length()).isEqualTo(rig.a.node().log().length());
      assertThat(Rig.serves(spare)).isTrue();
    }
  }

  @Test
  void aSlowMemberMakesWayForANewSpareOnlyOnceThatHasTheLog() {
    var rig = Rig.wall(0);
    for (int call = 0; call < 200; call++) {
      rig.append(rig.a, scan(call + "x".repeat(200_000), rig.world.wallMillis()));
    }
    rig.b.disk().setSyncMillis(60, 60);
    rig.world.run(10_000);
    var _ = rig.world.network().addLine(ADDED::equals, new FakeLine.Spec(20_000, 250, 0));
    rig.catalog.apply(new Change.AddSpare(Rig.DEPOT, ADDED));
    rig.startSite(Rig.DEPOT, List.of(ADDED));

    for (int call = 0; call < 200; call++) {
      long began = rig.world.now();
      assertThat(rig.append(rig.a, scan("P" + call, rig.world.wallMillis()))).isEqualTo(acked(1));
      assertThat(rig.world.now() - began).as("the wait of call %d", call).isLessThan(1000);
      rig.world.run(200);
    }
    assertThat(rig.listed(Rig.DEPOT).spares()).containsExactly(rig.b.name());
  }

  @Test
  void aPausedOwnerComesBackAsASpareAndCanServeAgain() {
    var rig = Rig.manual(1);
    rig.a.pause();
    var replies = new ArrayList<Depot.Reply>();
    rig.a.call(node -> node.append(Scans.SCAN, List.of(scan("P1", 5)), false, replies::add));
    assertThat(rig.close(rig.b, 10)).isEqualTo(new Depot.Closed(10));
    rig.a.resume();
    rig.world.run(2000);
    assertThat(replies).containsExactly(new Depot.Late(List.of(0)));
    assertThat(rig.listed(Rig.DEPOT).spares()).containsExactly(rig.a.name());

    rig.b.crash();
    assertThat(rig.append(rig.a, scan("P2", 11))).isEqualTo(acked(1));
    assertThat(rig.audit(rig.a, Scans.SCAN)).contains(Scans.decoded(List.of(scan("P2", 11))));
  }

  @Test
  void aSurvivorThatMayBeStaleWaitsForItsPartner() {
    var rig = Rig.manual(1);
    var old = rig.a.disk().copy();
    rig.append(rig.a, scan("P1", 5));
    rig.b.crash();
    rig.a.restore(old);
    rig.a.start();
    rig.world.run(60_000);
    assertThat(rig.listed(Rig.DEPOT).epoch()).isZero();
    assertThat(rig.close(rig.a, 10)).isInstanceOf(Depot.Unavailable.class);

    rig.b.start();
    assertThat(rig.serving().audit(rig.a, Scans.SCAN).orElseThrow()).hasSize(1);
  }

  @Test
  void anOldDiskDoesNotReviveTheOldPair() {
    var rig = Rig.manual(1);
    var old = rig.a.disk().copy();
    rig.b.crash();
    assertThat(rig.append(rig.a, scan("P1", 5))).isEqualTo(acked(1));

    rig.catalog.setDown(true);
    Runnable mend = rig.world.network().isolate(List.of(rig.spare().name()));
    rig.a.restore(old);
    rig.world.run(100); // or a beat that is on its way would tell the old partner of the new pair
    rig.a.start();
    rig.b.start();
    assertThat(rig.close(rig.a, 10)).isInstanceOf(Depot.Unavailable.class);

    mend.run();
    assertThat(rig.serving().audit(rig.a, Scans.SCAN).orElseThrow()).hasSize(1);
  }

  @Test
  void theNewPairStartsWithTwoWholeCopies() {
    var rig = Rig.manual(1);
    rig.append(rig.a, scan("P1", 5));
    rig.spare().wipe();
    rig.b.crash();
    rig.spare().start();
    rig.world.runUntil(() -> rig.listed(Rig.DEPOT).epoch() == 1, 5000);
    rig.a.wipe();
    rig.a.start();
    assertThat(rig.serving().audit(rig.a, Scans.SCAN).orElseThrow()).hasSize(1);
  }

  @Test
  void aFencedPairAcksNothingUntilTheCatalogHasDecided() {
    var rig = Rig.manual(1);
    rig.b.pause();
    rig.world.runUntil(() -> rig.a.node().health().toString().contains("change the pair"), 5000);
    rig.catalog.setDown(true);
    rig.b.resume();
    assertThat(rig.append(rig.a, scan("P1", 5))).isInstanceOf(Depot.Unavailable.class);
    assertThat(rig.listed(Rig.DEPOT).epoch()).isZero();

    rig.catalog.setDown(false);
    assertThat(rig.serving().append(rig.a, scan("P1", 5))).isEqualTo(acked(1));
  }

  @Test
  void anOwnerThatHasBeenReplacedUnawaresGivesNoAudit() {
    var rig = Rig.manual(1);
    rig.catalog.setCutOff(rig.a.name(), true);
    rig.world.network().isolate(List.of(rig.a.name()));
    assertThat(rig.append(rig.b, scan("P1", 5))).isEqualTo(acked(1));
    assertThat(rig.a.node().log().leads()).isTrue();
    assertThat(rig.audit(rig.a, Scans.SCAN)).isEmpty();
  }

  @Test
  void anOwnerIsNotReplacedWhileItWorksThroughAHeavyCallButIsIfItDies() {
    var rig = Rig.manual(1);
    byte[] heavy = scan("x".repeat(8 << 20), 5);
    rig.a.pause(); // virtual time stands still while a node works, so this stands for the work
    rig.world.after(3000, rig.a::resume);
    assertThat(rig.append(rig.spare(), heavy)).isEqualTo(acked(1));
    assertThat(rig.listed(Rig.DEPOT).epoch()).isZero();

    rig.a.crash();
    assertThat(rig.world.runUntil(() -> rig.listed(Rig.DEPOT).epoch() == 1, 6000)).isTrue();
  }

  /** The model found this one. */
  @Test
  void aChangeThatAnEmptyDiskHasForgottenCannotTakeEffectLater() {
    var rig = Rig.manual(1);
    rig.b.crash();
    rig.world.runUntil(() -> rig.a.node().health().toString().contains("change the pair"), 5000);
    rig.a.wipe(); // its request is taken to be on its way
    rig.a.start();
    rig.b.start();
    assertThat(rig.serving().append(rig.a, scan("P1", 5))).isEqualTo(acked(1));
    assertThat(rig.catalog.apply(new Change.ChangePair(Rig.DEPOT, 0, "d000-a", "d000-c")))
        .isEqualTo(Catalog.Outcome.REFUSED);
  }

  @Test
  void twoSurvivorsEndInOnePair() {
    var rig = Rig.manual(1);
    rig.world.network().cut(List.of(rig.a.name()), List.of(rig.b.name()));
    assertThat(rig.append(rig.spare(), scan("P1", 5))).isEqualTo(acked(1));
    rig.world.run(20_000);
    assertThat(rig.listed(Rig.DEPOT).epoch()).isEqualTo(1);
  }

  /** The simulator found this one: each of the three waited for the next. */
  @Test
  void aSpareDoesNotKeepItselfForAnOwnerThatHasForgottenIt() {
    var rig = Rig.manual(1);
    rig.append(rig.a, scan("P1", 5));
    rig.world.run(1500);
    var network = rig.world.network();
    network.cut(List.of(rig.a.name()), List.of(rig.b.name()));
    network.cutOneWay(List.of(rig.spare().name()), List.of(rig.a.name()));
    network.cutOneWay(List.of(rig.b.name()), List.of(rig.spare().name()));
    rig.world.run(1700); // both are recruiting, and the spare has said yes to the owner, unheard
    rig.a.crash();
    rig.a.start();
    network.heal();
    assertThat(rig.serving().append(rig.a, scan("P2", 6))).isEqualTo(acked(1));
    assertThat(rig.audit(rig.a, Scans.SCAN).orElseThrow()).hasSize(2);
  }

  @Test
  void aMemberWithAFullDiskIsReplaced() {
    var rig = Rig.manual(1);
    rig.b.disk().setFull(true);
    assertThat(rig.append(rig.a, scan("P1", 5))).isEqualTo(acked(1));
  }

  @Test
  void aSpareTellsTwoOldDisksThatTheyAreOld() {
    var rig = Rig.manual(1);
    var oldA = rig.a.disk().copy();
    var oldB = rig.b.disk().copy();
    rig.append(rig.a, scan("P1", 5));
    rig.world.run(2000);
    rig.a.restore(oldA);
    rig.b.restore(oldB);
    rig.site.forEach(Machine::start);
    assertThat(rig.close(rig.a, 10)).isInstanceOf(Depot.Unavailable.class);
    assertThat(rig.a.node().health().toString()).contains("neither member has all");
  }

  @Test
  void aSpareThatIsAddedTakesThePlaceOfAMemberThatIsThenRemoved() {
    var rig = Rig.manual(0);
    rig.append(rig.a, scan("P1", 5));
    addSpare(rig);

    rig.a.crash();
    assertThat(rig.append(rig.b, scan("P2", 6))).isEqualTo(acked(1));
    assertThat(rig.catalog.apply(new Change.RemoveSpare(Rig.DEPOT, ADDED)))
        .isEqualTo(Catalog.Outcome.REFUSED);
    assertThat(rig.catalog.apply(new Change.RemoveSpare(Rig.DEPOT, rig.a.name())))
        .isEqualTo(Catalog.Outcome.CHANGED);
    rig.b.wipe();
    rig.b.start();
    rig.world.run(5_000);

    assertThat(rig.audit(rig.b, Scans.SCAN))
        .contains(Scans.decoded(List.of(scan("P1", 5), scan("P2", 6))));
  }

  @Test
  void aSpareThatThePartnerHasNotHeardOfIsNotRecruited() {
    var rig = Rig.manual(0);
    rig.catalog.setCutOff(rig.b.name(), true);
    Runnable mend = rig.world.network().isolate(List.of(rig.b.name()));
    addSpare(rig);

    forgetAndMeetTheOldPartner(rig, mend);
  }

  @Test
  void anEmptyDiskThatLacksASpareDoesNotGoOnWithItsOldPartner() {
    var rig = Rig.manual(0);
    addSpare(rig);
    rig.catalog.setCutOff(rig.b.name(), true);
    Runnable mend = rig.world.network().isolate(List.of(rig.b.name()));

    forgetAndMeetTheOldPartner(rig, mend);
  }

  private static void addSpare(Rig rig) {
    rig.catalog.apply(new Change.AddSpare(Rig.DEPOT, ADDED));
    rig.startSite(Rig.DEPOT, List.of(ADDED));
    rig.world.run(5_000);
  }

  /** If the owner has gone on with the spare, then only the spare has that fact afterwards. */
  private static void forgetAndMeetTheOldPartner(Rig rig, Runnable mend) {
    rig.world.run(5_000);
    Depot.Reply withTheSpare = rig.append(rig.a, scan("P1", 5));
    rig.machine(ADDED).pause();
    rig.catalog.setCutOff(rig.a.name(), true);
    rig.a.wipe();
    rig.a.start();
    mend.run();
    rig.world.run(5_000);

    Depot.Reply withThePartner = rig.close(rig.b, 10);

    assertThat(List.of(withTheSpare, withThePartner)).anyMatch(Depot.Unavailable.class::isInstance);
  }
}

package dev.tallymark.depot;

import static dev.tallymark.depot.Rig.acked;
import static dev.tallymark.depot.Scans.scan;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.Machine;
import dev.tallymark.node.Topic;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** All times are virtual, so they are the protocol's own waiting, and no measure of speed. */
class QuickFailoverTest {
  private static final long ALLOWANCE = 5000;

  @Test
  void aClosedSocketIsEvidenceEnough() {
    assertThat(worstWaitForAnAck(Machine::crash)).isLessThan(60);
  }

  @Test
  void aCommitOrAForwardedCallThatIsOverdueIsEvidence() {
    assertThat(worstWaitForAnAck(Machine::pause)).isLessThan(200);
  }

  @Test
  void aDueCloseIsEvidenceAtASiteThatNobodyCalls() {
    for (int lost = 0; lost < 2; lost++) {
      for (int phase = 50; phase < 1000; phase += 100) {
        Rig rig = settledAt(phase);
        long closed = rig.history.closedThrough();
        rig.site.get(lost).pause();
        rig.world.runUntil(() -> rig.history.closedThrough() > closed, 5000);
        assertThat(rig.world.wallMillis() - (closed + 1000 + ALLOWANCE)).isLessThan(230);
      }
    }
  }

  @Test
  void aCloseThatAFailoverHasDelayedWaitsForTheBatchBehindAHeldCall() {
    for (long heldAge : List.of(ALLOWANCE - 20L, 0L)) {
      for (int asked = 1; asked <= 2; asked++) {
        Rig rig = settledAt(950);
        long now = rig.world.wallMillis();
        rig.a.pause();
        assertThat(rig.append(rig.site.get(asked), scan("P1", now - heldAge))).isEqualTo(acked(1));
        rig.world.run(15);
        assertThat(rig.append(rig.site.get(asked), scan("P2", now - ALLOWANCE + 20)))
            .as("behind a scan that was %d ms old, at node %d", heldAge, asked)
            .isEqualTo(acked(1));
      }
    }
  }

  @Test
  void aMemberThatStopsEarlyInASecondIsReplacedBeforeItsEnd() {
    for (int lost = 0; lost < 2; lost++) {
      for (int phase = 50; phase < 500; phase += 100) {
        Rig rig = settledAt(phase);
        long closed = rig.history.closedThrough();
        rig.site.get(lost).pause();
        rig.world.runUntil(() -> rig.history.closedThrough() > closed, 5000);
        assertThat(rig.world.wallMillis() - (closed + 1000 + ALLOWANCE)).isLessThan(15);
      }
    }
  }

  @Test
  void aSpareWhoseCallIsOverdueWarnsTheReplica() {
    Rig rig = settledAt(100);
    long began = rig.world.now();
    rig.a.pause();
    assertThat(rig.append(rig.spare(), scan("P1", rig.world.wallMillis()))).isEqualTo(acked(1));
    assertThat(rig.world.now() - began).isLessThan(240);
  }

  @Test
  void aSlowDiskIsNoLostMember() {
    Rig rig = settledAt(0);
    rig.site.forEach(machine -> machine.disk().setSyncMillis(400, 600));
    rig.world.run(20_000);
    assertThat(rig.listed(Rig.DEPOT).epoch()).isZero();
  }

  @Test
  void aPauseOfTheWholeSiteIsHeldAgainstNobody() {
    Rig rig = settledAt(990);
    rig.site.forEach(Machine::pause);
    rig.world.run(2000);
    rig.b.resume();
    rig.world.run(500); // it hears no spare either
    rig.a.resume();
    rig.world.run(10);
    rig.spare().resume();
    rig.world.run(5000);
    assertThat(rig.listed(Rig.DEPOT).epoch()).isZero();
  }

  @Test
  void aPartnerThatHasBeenSlowOfLateIsGivenLonger() {
    Rig rig = settledAt(990);
    for (long pause : List.of(110L, 190L, 330L, 450L, 450L)) {
      rig.a.pause();
      rig.world.run(pause);
      rig.a.resume();
      rig.world.run(2000 - pause);
    }
    assertThat(rig.listed(Rig.DEPOT).epoch()).isZero();

    rig.world.run(60_000);
    rig.a.pause();
    rig.world.run(220);
    assertThat(rig.listed(Rig.DEPOT).epoch()).isOne();
  }

  @Test
  void anIdleSiteOfThreeSendsNoPing() {
    Rig rig = settledAt(500);
    var topics = new ArrayList<Topic>();
    rig.world.network().tap(message -> topics.add(message.topic()));
    rig.world.run(100_000);
    // A close and its answer, two beats to the spare and two from it, the spare's chunk, and
    // the replica's word between two closes.
    assertThat(topics).filteredOn(Topic.PAIR::equals).hasSize(800);
  }

  @Test
  void underAShortAllowanceAScannerStillHasTimeToTryAnotherNode() {
    Rig rig = settledAt(100, 200);
    byte[] row = scan("P1", rig.world.wallMillis() - 50);
    rig.a.crash();
    rig.world.run(1000);
    assertThat(rig.append(rig.b, row)).isEqualTo(acked(1));
  }

  @Test
  void aSpareDoesNotWaitForTheSecondToFetchABurst() {
    Rig rig = settledAt(100);
    byte[] row = scan("x".repeat(100_000), rig.world.wallMillis());
    rig.append(rig.a, row);
    rig.world.run(50);
    assertThat(rig.copiesOf(List.of(row))).isEqualTo(3);
  }

  @Test
  void aMemberThatIsToldToStopHandsOverBetweenTwoClosesAndAnswersItsCalls() {
    for (int leaving = 0; leaving < 2; leaving++) {
      for (int phase = 0; phase < 1000; phase += 90) {
        Rig rig = settledAt(phase);
        Machine<DepotNode> member = rig.site.get(leaving);
        AtomicBoolean stopped = stop(member);
        for (int call = 0; !stopped.get(); call++) {
          long began = rig.world.now();
          assertThat(rig.append(member, scan("P" + call, rig.world.wallMillis())))
              .isEqualTo(acked(1));
          assertThat(rig.world.now() - began).isLessThan(60);
          rig.world.run(7);
          assertThat(rig.world.wallMillis() - ALLOWANCE - rig.history.closedThrough())
              .isLessThan(1015);
        }
        assertThat(rig.listed(Rig.DEPOT).spares()).containsExactly(member.name());
      }
    }
  }

  @Test
  void theSitesOfALargeFleetHandOverInTurns() {
    var rig = new Rig(1, 48, 1, true);
    rig.world.run(10_000 + Math.floorMod(600 - rig.world.wallMillis(), 1000));
    List<String> depots = List.copyOf(rig.catalog.fleet().sites().keySet());
    List<AtomicBoolean> stopped =
        depots.stream().map(depot -> stop(rig.machine(rig.listed(depot).owner()))).toList();
    rig.world.run(390);
    for (int turn = 0; turn <= 3; turn++) {
      assertThat(stopped).filteredOn(AtomicBoolean::get).hasSize(16 * turn);
      assertThat(depots).filteredOn(depot -> rig.listed(depot).epoch() == 1).hasSize(16 * turn);
      rig.world.run(1000);
    }
  }

  @Test
  void aNodeThatNobodyCanReplaceStopsAtOnce() {
    Rig pair = Rig.wall(0);
    AtomicBoolean stopped = stop(pair.a);
    assertThat(pair.world.runUntil(stopped::get, 50)).isTrue();

    Rig rig = settledAt(800);
    List<AtomicBoolean> all = rig.site.stream().map(QuickFailoverTest::stop).toList();
    rig.world.run(50);
    assertThat(all).allMatch(AtomicBoolean::get);
    rig.world.run(1000);
    assertThat(rig.listed(Rig.DEPOT).epoch()).isZero();
  }

  private static AtomicBoolean stop(Machine<DepotNode> machine) {
    var stopped = new AtomicBoolean();
    machine.call(node -> node.handOver(() -> stopped.set(true)));
    return stopped;
  }

  private static long worstWaitForAnAck(Consumer<Machine<DepotNode>> fault) {
    long worst = 0;
    for (int lost = 0; lost < 2; lost++) {
      for (int phase = 0; phase < 1000; phase += 90) {
        Rig rig = settledAt(phase);
        long began = rig.world.now();
        fault.accept(rig.site.get(lost));
        byte[] row = scan("P1", rig.world.wallMillis());
        assertThat(rig.append(rig.site.get(1 - lost), row)).isEqualTo(acked(1));
        assertThat(rig.copiesOf(List.of(row))).isEqualTo(2);
        worst = Math.max(worst, rig.world.now() - began);
      }
    }
    return worst;
  }

  private static Rig settledAt(long phase) {
    return settledAt(phase, ALLOWANCE);
  }

  /** A site of three that has run for a while, so many milliseconds after a close. */
  private static Rig settledAt(long phase, long allowance) {
    var rig = Rig.wall(1);
    rig.<Depot.Reply>await(rig.a, (node, done) -> node.setClock(OptionalLong.of(allowance), done));
    rig.world.run(10_000 + Math.floorMod(phase - rig.world.wallMillis(), 1000));
    return rig;
  }
}

package dev.tallymark.depot;

import static dev.tallymark.depot.Rig.acked;
import static dev.tallymark.depot.Scans.scan;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.Machine;
import dev.tallymark.fakes.Weather;
import dev.tallymark.seal.Mark;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What each call does when nothing is broken. */
class CallsTest {
  private final Rig rig = Rig.manual(1);

  @Test
  void anyNodeTakesFactsAndEachIsHeldOnce() {
    for (Machine<DepotNode> node : rig.site) {
      assertThat(rig.append(node, scan("P1", 5), scan("P1", 5), scan("P2", 5))).isEqualTo(acked(3));
    }
    assertThat(rig.close(rig.b, 5)).isEqualTo(new Depot.Closed(5));
    assertThat(rig.history.marks()).containsExactly(new Mark(5, 2), new Mark(5, 0));
  }

  @Test
  void oneLateFactStopsItsBatchButAHeldOneIsNotLate() {
    rig.append(rig.a, scan("held", 5));
    rig.close(rig.a, 10);
    assertThat(rig.append(rig.a, scan("new", 11), scan("held", 5), scan("late", 10)))
        .isEqualTo(new Depot.Late(List.of(2)));
    assertThat(rig.history.holds(scan("new", 11))).isFalse();
    assertThat(rig.append(rig.a, scan("held", 5))).isEqualTo(acked(1));
  }

  @Test
  void latenessIsDecidedInTheOrderOfTheLog() {
    var replies = new ArrayList<Depot.Reply>();
    rig.a.node().append(Scans.SCAN, List.of(scan("before", 5)), false, replies::add);
    rig.a.node().close(5, Scans.ALL, replies::add);
    rig.a.node().append(Scans.SCAN, List.of(scan("after", 5)), false, replies::add);
    assertThat(replies).isEmpty();
    rig.world.run(100);
    assertThat(replies).containsExactly(acked(1), new Depot.Closed(5), new Depot.Late(List.of(0)));
  }

  @Test
  void aLateFactIsKeptOnceAndARetryGetsTheSameReply() {
    byte[][] batch = {scan("late", 3), scan("new", 11), scan("late", 3)};
    rig.close(rig.a, 10);
    assertThat(rig.keep(rig.a, batch)).isEqualTo(acked(3, 0, 2));
    rig.close(rig.a, 20);
    assertThat(rig.keep(rig.b, batch)).isEqualTo(acked(3, 0, 2));
    assertThat(rig.audit(rig.b, Scans.SCAN_LATE))
        .contains(List.of(List.of("late", "d000", 3L, 11L)));
    assertThat(rig.history.marks()).containsExactly(new Mark(20, 1), new Mark(20, 1));
  }

  @Test
  void nobodyWritesToACompanion() {
    Depot.Reply reply =
        rig.await(rig.a, (node, done) -> node.append(Scans.SCAN_LATE, List.of(), false, done));
    assertThat(reply).isInstanceOf(Depot.Refused.class);
  }

  @Test
  void anOlderCloseChangesNothing() {
    rig.close(rig.a, 10);
    assertThat(rig.close(rig.a, 9)).isEqualTo(new Depot.Closed(9, 10));
    assertThat(rig.history.entries()).hasSize(1);
  }

  @Test
  void aDepotClosedForEverTakesNothingNewAndKeepsItsHorizon() {
    rig.append(rig.a, scan("held", 50));
    rig.close(rig.a, 10);
    rig.close(rig.a, Time.FOR_EVER);
    assertThat(rig.keep(rig.a, scan("new", 60))).isEqualTo(new Depot.Late(List.of(0)));
    assertThat(rig.keep(rig.a, scan("held", 50))).isEqualTo(acked(1));
    CommittedLog log = rig.a.node().log();
    assertThat(log.prefix(log.length()).horizon()).isEqualTo(10);
    assertThat(log.prefix(log.length()).marks().getFirst()).isEqualTo(new Mark(Time.FOR_EVER, 1));
  }

  @Test
  void callsThatArriveTogetherShareASync() {
    long syncs = rig.a.disk().syncs() + rig.b.disk().syncs();
    var replies = new ArrayList<Depot.Reply>();
    for (int i = 0; i < 100; i++) {
      rig.a.node().append(Scans.SCAN, List.of(scan("P" + i, i)), false, replies::add);
    }
    rig.world.run(10);
    assertThat(replies).hasSize(100).containsOnly(acked(1));
    assertThat(rig.a.disk().syncs() + rig.b.disk().syncs()).isEqualTo(syncs + 2);
  }

  @Test
  void whatIsInFlightIsBounded() {
    rig.b.pause();
    var replies = new ArrayList<Depot.Reply>();
    for (int i = 0; i < 20; i++) {
      rig.a.node().append(Scans.SCAN, List.of(scan("x".repeat(1 << 20), i)), false, replies::add);
    }
    assertThat(replies).hasSize(5).containsOnly(new Depot.Overloaded());
    rig.b.resume();
    rig.world.run(1000);
    assertThat(replies).filteredOn(acked(1)::equals).hasSize(15);
  }

  @Test
  void anAuditPagesThroughALongLogInAStorm() {
    for (int i = 0; i < 10; i++) {
      rig.append(rig.a, scan("x".repeat(400_000), i));
    }
    rig.world.network().setWeather(Weather.STORM);
    assertThat(rig.audit(rig.b, Scans.SCAN).orElseThrow().size()).isEqualTo(10);
  }
}

package dev.tallymark.depot;

import static dev.tallymark.depot.Rig.acked;
import static dev.tallymark.depot.Scans.scan;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** I2, sentence by sentence. The first two are its "Else" executions. */
class CloseIsAPromiseTest {

  @Test
  void theRetryOfA503IsNotAckedFromOneDisk() {
    var rig = Rig.manual(0);
    rig.b.crash();
    var replies = new ArrayList<Depot.Reply>();
    for (int attempt = 0; attempt < 8; attempt++) {
      rig.a.node().append(Scans.SCAN, List.of(scan("P1", 5)), false, replies::add);
      rig.world.run(1000);
    }
    assertThat(rig.copiesOf(List.of(scan("P1", 5)))).isEqualTo(1);
    assertThat(replies).hasSize(8).hasOnlyElementsOfType(Depot.Unavailable.class);

    rig.b.start();
    assertThat(rig.serving().append(rig.a, scan("P1", 5))).isEqualTo(acked(1));
    assertThat(rig.copiesOf(List.of(scan("P1", 5)))).isEqualTo(2);
  }

  @Test
  void twoEmptyDisksAreNotANewQuietDepot() {
    var rig = Rig.wall(0);
    rig.append(rig.a, scan("P1", rig.world.wallMillis()));
    var copy = rig.b.disk().copy();
    int entries = rig.history.entries().size();
    rig.catalog.setDown(true); // so that nobody can tell them that there was a log
    for (var member : rig.site) {
      member.wipe();
      member.start();
    }
    rig.world.run(10_000);
    rig.catalog.setDown(false);
    rig.world.run(10_000);

    assertThat(rig.append(rig.a, scan("P2", Long.MAX_VALUE))).isInstanceOf(Depot.Unavailable.class);
    assertThat(rig.history.entries()).hasSize(entries);
    assertThat(rig.a.node().log().leads()).isFalse();
    for (var member : rig.site) {
      assertThat(member.node().health().toString()).contains("every copy is lost");
    }

    rig.b.restore(copy);
    rig.b.start();
    assertThat(rig.serving().audit(rig.a, Scans.SCAN).orElseThrow()).hasSize(1);
  }

  @Test
  void nothingIsAckedOrAnnouncedBeforeEitherSync() {
    for (int slow = 0; slow < 2; slow++) {
      var rig = Rig.manual(0);
      rig.site.get(slow).disk().setSyncMillis(500, 500);
      var replies = new ArrayList<Depot.Reply>();
      rig.a.node().append(Scans.SCAN, List.of(scan("P1", 5)), false, replies::add);
      rig.a.node().close(5, Scans.ALL, replies::add);
      rig.world.run(499);
      assertThat(replies).isEmpty();
      assertThat(rig.history.entries()).isEmpty();
      rig.world.run(10);
      assertThat(replies).hasSize(2);
    }
  }

  @Test
  void noFactIsCalledLateByACloseThatIsNotCommitted() {
    var rig = Rig.manual(0);
    rig.b.crash();
    rig.a.node().close(10, Scans.ALL, _ -> {});
    assertThat(rig.append(rig.a, scan("P1", 5))).isInstanceOf(Depot.Unavailable.class);

    rig.a.wipe();
    rig.a.start();
    rig.b.start();
    assertThat(rig.serving().append(rig.a, scan("P1", 5))).isEqualTo(acked(1));
  }

  @Test
  void noTimeoutStandsInForAClose() {
    var rig = Rig.manual(0);
    rig.world.run(3_600_000);
    assertThat(rig.history.entries()).isEmpty();
  }

  @Test
  void aDepotThatCannotTakeFactsDoesNotCloseAndThenWaitsForTheBacklog() {
    for (int out = 0; out < 2; out++) {
      var rig = Rig.wall(0);
      rig.world.run(5000);
      long outage = rig.world.wallMillis();
      rig.site.get(out).crash();
      rig.world.run(8000);
      rig.site.get(out).start();
      rig.serving().world.run(1000);
      for (int second = 0; second < 8; second++) {
        assertThat(rig.append(rig.b, scan("P1", outage + 1000L * second))).isEqualTo(acked(1));
        rig.world.run(600);
      }
      rig.world.run(2000);
      assertThat(rig.history.closedThrough()).isGreaterThan(outage + 10_000);
    }
  }

  @Test
  void aPauseIsAnOutageToo() {
    for (int out = 0; out < 2; out++) {
      var rig = Rig.wall(0);
      rig.world.run(5000);
      long outage = rig.world.wallMillis();
      rig.site.get(out).pause();
      rig.world.run(8000);
      rig.site.get(out).resume();
      rig.world.run(1000);
      assertThat(rig.append(rig.a, scan("P1", outage))).isEqualTo(acked(1));
    }
  }

  @Test
  void aRestartedMemberReconcilesFirst() {
    var rig = Rig.manual(0);
    rig.append(rig.a, scan("P1", 5));
    rig.b.crash();
    rig.a.crash();
    rig.a.start();
    assertThat(rig.append(rig.a, scan("P1", 5))).isInstanceOf(Depot.Unavailable.class);
    assertThat(rig.audit(rig.a, Scans.SCAN)).isEmpty();
    assertThat(rig.a.node().log().leads()).isFalse();
    assertThat(rig.a.node().health().toString()).contains("waiting for its partner d000-b");
  }

  @Test
  void aLateFactIsRecordedAboveItsStreamsCloseAndItsCompanions() {
    var rig = Rig.manual(0);
    rig.a.node().close(100, List.of(Scans.SCAN), _ -> {});
    rig.keep(rig.a, scan("P1", 5));
    rig.a.node().close(200, List.of(Scans.SCAN_LATE), _ -> {});
    rig.keep(rig.a, scan("P2", 5));
    assertThat(rig.history.facts(Scans.SCAN_LATE).stream().map(List::getLast))
        .containsExactlyInAnyOrder(101L, 201L);
  }
}

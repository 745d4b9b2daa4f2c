package dev.tallymark.depot;

import static dev.tallymark.depot.Scans.scan;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A source sends an append once, and the owner dies before it has replied. */
class SourceAcrossFailoverTest {
  @Test
  void anAppendThatWasStoredIsNotToldThatNothingWasDone() {
    Rig rig = Rig.manual(1);
    var offset = Map.of("g/scans/0", new SourceOffset("0123456789abcdefghij-_", 0, 1, Time.NEVER));
    var step = new SourceStep(Map.of(), offset, offset, List.of());
    List<byte[]> rows = List.of(scan("P1", 5));
    var replies = new ArrayList<Depot.Reply>();
    rig.b.call(
        node ->
            node.appendFromSource(
                Depot.Origin.TRUSTED, step, Scans.SCAN, rows, false, replies::add));
    assertThat(rig.world.runUntil(() -> rig.copiesOf(rows) == 2, 1000)).isTrue();
    rig.a.crash();
    rig.world.run(10_000);
    assertThat(rig.audit(rig.b, Scans.SCAN)).contains(Scans.decoded(rows));

    assertThat(replies).as("the reply to an append that was stored").containsExactly(Rig.acked(1));
    assertThat(appendAgain(rig, step, rows)).isEqualTo(new Depot.BehindSource());
  }

  @Test
  void norIsOneWhoseFirstAnswerIsLostWithinTheSite() {
    Rig rig = Rig.manual(1);
    var offset = Map.of("g/scans/0", new SourceOffset("0123456789abcdefghij-_", 0, 1, Time.NEVER));
    var step = new SourceStep(Map.of(), offset, offset, List.of());
    List<byte[]> rows = List.of(scan("P1", 5));
    var replies = new ArrayList<Depot.Reply>();
    Runnable mend = rig.world.network().lose(message -> message.to().equals(rig.spare().name()));
    rig.spare()
        .call(
            node ->
                node.appendFromSource(
                    Depot.Origin.TRUSTED, step, Scans.SCAN, rows, false, replies::add));
    rig.world.run(200);
    assertThat(rig.copiesOf(rows)).isEqualTo(2);
    mend.run();
    rig.world.run(2000);

    assertThat(replies).containsExactly(Rig.acked(1));
  }

  private static Depot.Reply appendAgain(Rig rig, SourceStep step, List<byte[]> rows) {
    return rig.await(
        rig.b,
        (node, done) ->
            node.appendFromSource(Depot.Origin.TRUSTED, step, Scans.SCAN, rows, false, done));
  }
}

package dev.tallymark.depot;

import static dev.tallymark.depot.Rig.acked;
import static dev.tallymark.depot.Scans.scan;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.depot.log.IndexLimits;
import dev.tallymark.node.Space;
import dev.tallymark.seal.Mark;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveryTest {
  private final Rig rig = Rig.manual(0);

  @Test
  void anOldDiskWithALongerTailThatWasOverwrittenDoesNotWin() {
    rig.b.crash();
    for (int i = 0; i < 50; i++) {
      rig.a.node().append(Scans.SCAN, List.of(scan("never acked", i)), false, _ -> {});
    }
    var old = rig.a.disk().copy();
    rig.a.wipe();
    rig.a.start();
    rig.b.start();
    assertThat(rig.serving().append(rig.a, scan("acked", 5))).isEqualTo(acked(1));

    rig.a.restore(old);
    rig.a.start();
    rig.serving().close(rig.a, 20);
    assertThat(rig.audit(rig.a, Scans.SCAN)).contains(Scans.decoded(List.of(scan("acked", 5))));
    assertThat(rig.history.marks().getFirst()).isEqualTo(new Mark(20, 1));
  }

  @Test
  void aMemberEmptiedSoFastThatNobodyNoticedIsFilledBeforeTheNextAck() {
    for (int i = 0; i < 2; i++) {
      rig.append(rig.a, scan("before", i));
      rig.site.get(i).wipe();
      rig.site.get(i).start();
      assertThat(rig.append(rig.a, scan("after", i))).isEqualTo(acked(1));
      assertThat(rig.copiesOf(List.of(scan("before", i), scan("after", i)))).isEqualTo(2);
    }
  }

  @Test
  void aLongLogIsCopiedInChunksThroughPowerCuts() {
    for (int i = 0; i < 40; i++) {
      rig.append(rig.a, scan("x".repeat(300_000), i));
    }
    rig.world.network().tap(message -> assertThat(message.body().length).isLessThan(1_500_000));
    rig.a.wipe();
    for (int cut = 0; cut < 3; cut++) {
      rig.a.start();
      rig.world.run(10);
      assertThat(Rig.serves(rig.a)).isFalse();
      rig.a.powerCut();
    }
    rig.a.start();
    assertThat(rig.serving().audit(rig.a, Scans.SCAN).orElseThrow().size()).isEqualTo(40);
  }

  @Test
  void halfACopyIsNotTakenForTheLog() {
    for (int i = 0; i < 40; i++) {
      rig.append(rig.a, scan("x".repeat(300_000), i));
    }
    rig.a.wipe();
    rig.a.start();
    rig.world.run(15);
    rig.a.crash();
    rig.b.wipe();
    rig.a.start();
    rig.b.start();
    rig.world.run(5000);
    assertThat(rig.a.node().health().toString()).contains("neither member has all");
  }

  @Test
  void aPairGoesOnAndRestartsWithTheCatalogDown() {
    for (int spares = 0; spares < 2; spares++) {
      var site = Rig.manual(spares);
      site.catalog.setDown(true);
      assertThat(site.append(site.a, scan("P1", 1))).isEqualTo(acked(1));
      site.b.wipe();
      site.world.run(10_000);
      site.b.start();
      assertThat(site.serving().append(site.a, scan("P2", 2))).isEqualTo(acked(1));
      site.site.forEach(node -> node.powerCut());
      site.site.forEach(node -> node.start());
      assertThat(site.serving().audit(site.b, Scans.SCAN).orElseThrow()).hasSize(2);
    }
  }

  @Test
  void aRestartReadsOnlyTheEndOfTheLog() {
    for (int i = 0; i < 20; i++) {
      rig.append(rig.a, scan("P", i));
      rig.close(rig.a, i);
    }
    // These bring the index's checkpoint, so a restart needs no entry up to theirs.
    rig.append(rig.a, scans("Q", IndexLimits.USUAL.checkpointFacts(), 20));
    rig.close(rig.a, 20);

    // Only the entry of the fact that is retried remains, since a match is confirmed by its row.
    restartWithout(position -> position <= 40 && position != 6);

    assertThat(rig.serving().append(rig.a, scan("P", 3), scan("P", 21))).isEqualTo(acked(2));
    assertThat(rig.a.node().log().read(42))
        .isInstanceOfSatisfying(
            Entry.Facts.class, facts -> assertThat(facts.rows()).containsExactly(scan("P", 21)));
    assertThat(rig.a.starts() + rig.b.starts()).isEqualTo(4);
  }

  @ParameterizedTest
  @ValueSource(ints = {9, 16, 23, 40})
  void aRestartReadsNoMoreFactsThanLieBetweenTwoCheckpoints(int batches) {
    int batchesBetween = 8;
    for (int batch = 0; batch < batches; batch++) {
      rig.append(rig.a, scans("P", IndexLimits.USUAL.checkpointFacts() / batchesBetween, batch));
    }

    restartWithout(position -> position < batches - batchesBetween);

    assertThat(rig.serving().append(rig.a, scan("Q", batches))).isEqualTo(acked(1));
    assertThat(rig.a.starts() + rig.b.starts()).isEqualTo(4);
  }

  private static byte[][] scans(String prefix, int count, long at) {
    var rows = new byte[count][];
    Arrays.setAll(rows, i -> scan(prefix + i, at));
    return rows;
  }

  /** With those entries gone from both disks, a read of any of them would end the node. */
  private void restartWithout(LongPredicate erased) {
    long length = rig.a.node().log().length();
    for (var member : rig.site) {
      var copy = member.disk().copy();
      LongStream.range(0, length)
          .filter(erased)
          .mapToObj(position -> Space.LOG.key().octet(2).fixed(position).toBytes())
          .forEach(key -> assertThat(copy.items().remove(key)).isNotNull());
      member.restore(copy);
      member.start();
    }
  }
}

package dev.tallymark.depot;

import static dev.tallymark.depot.Scans.scan;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One call of 4 MB, on lines that take 8 s to carry it. */
class NarrowLineTest {
  private static final int BYTES = 4_000_000;

  @Test
  void anUploadCrossesTheLineOnce() {
    Rig rig = settled(0);
    rig.world.network().throttle(4);
    upload(rig);
    assertCrossesOnceWithin(rig, 12_000);
  }

  @Test
  void soDoesARefill() {
    for (int spares = 0; spares < 2; spares++) {
      Rig rig = settled(spares);
      upload(rig);
      rig.world.run(3_000);
      rig.world.network().throttle(4);
      rig.site.getLast().wipe();
      rig.site.getLast().start();
      assertCrossesOnceWithin(rig, 15_000);
    }
  }

  @Test
  void aSiteWithASpareGoesOnWhicheverMemberDiesMeanwhile() {
    for (int dead = -1; dead < 2; dead++) {
      Rig rig = settled(1);
      rig.world.network().throttle(4);
      upload(rig);
      rig.world.run(9_000);
      if (dead >= 0) {
        rig.site.get(dead).crash();
      }
      rig.world.run(40_000);
      assertThat(rig.append(rig.spare(), scan("next", rig.world.wallMillis())))
          .as("without member " + dead)
          .isEqualTo(Rig.acked(1));
    }
  }

  @Test
  void whatIsLostIsSoonSentAgain() {
    Rig rig = settled(0);
    upload(rig);
    loseLongMessagesForAWhile(rig);
    assertCrossesOnceWithin(rig, 3_000);
    rig.b.wipe();
    rig.b.start();
    loseLongMessagesForAWhile(rig);
    assertCrossesOnceWithin(rig, 3_000);
  }

  private static void loseLongMessagesForAWhile(Rig rig) {
    Runnable mend = rig.world.network().lose(sent -> sent.body().length > 100_000);
    rig.world.run(3_000);
    mend.run();
  }

  private static Rig settled(int spares) {
    Rig rig = Rig.wall(spares);
    rig.world.run(10_000);
    return rig;
  }

  private static void upload(Rig rig) {
    long at = rig.world.wallMillis() + 600_000;
    var rows = IntStream.range(0, 40).mapToObj(i -> scan(i + "x".repeat(BYTES / 40), at)).toList();
    rig.a.call(node -> node.append(Scans.SCAN, rows, false, _ -> {}));
  }

  private static void assertCrossesOnceWithin(Rig rig, long millis) {
    long before = rig.world.network().bytes();
    rig.world.run(millis);
    assertThat((rig.world.network().bytes() - before) / BYTES).as("crossings").isOne();
    byte[] next = scan("next", rig.world.wallMillis());
    assertThat(rig.append(rig.a, next)).isEqualTo(Rig.acked(1));
    rig.world.run(2_000);
    assertThat(rig.copiesOf(List.of(next))).isEqualTo(rig.site.size());
  }
}

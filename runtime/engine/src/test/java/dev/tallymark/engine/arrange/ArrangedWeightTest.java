package dev.tallymark.engine.arrange;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.engine.Page;
import dev.tallymark.engine.Pages;
import dev.tallymark.engine.Values;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ArrangedWeightTest {
  private static final String MISSING =
      """
      .decl out(p: symbol, t: time)
      .output out
      out(p, t) :- scan{parcel: p, at: t}, !{ scan{parcel: p, at: u}, t < u, u <= t + 2 }.""";

  private static final int KEYS = 100;

  private final Arrangement rows =
      new ArrangedRig(MISSING, LocalWork.AT_DEPOTS, new ArrangementLimits(6, 128, 8, 8, 16, 8, 64))
          .rowsOf("scan");

  @Test
  void theIndexOfHotKeysIsWeighedAndNeverOutgrowsTheWriteBuffer() {
    long mostWhileCold = 0;
    long most = 0;
    for (long time = 0; time < 300; time++) {
      scanEachKey(time);
      most = Math.max(most, rows.heapBytes());
      mostWhileCold = time < 127 ? most : mostWhileCold;
      assertThat(rows.findKey(Values.encode(List.of("C0"))).isHot()).isEqualTo(time >= 127);
    }
    assertThat(most - mostWhileCold).isBetween(1L << 10, 32L << 10);

    while (rows.dropOldestBelow(300)) {}
    assertThat(rows.flush().files()).isEmpty();
    assertThat(rows.heapBytes()).isZero();
  }

  @Test
  void theFilterOfALargeWatchLiesInItsProgramsPages() {
    var taken = new long[1];
    var pages =
        new Pages() {
          @Override
          public Page take() {
            taken[0] += Pages.pageBytes();
            return Pages.HEAP.take();
          }

          @Override
          public void give(Page page) {
            taken[0] -= Pages.pageBytes();
          }
        };
    KeyWatch watch = rows.watches().open(3_000_000, 10, pages);
    new SplittableRandom(1).longs(100_000).forEach(watch::add);

    assertThat(watch.bytes()).isPositive().isEqualTo(taken[0]);
    rows.watches().close(watch);
    assertThat(taken[0]).isZero();
  }

  @Test
  void aWatchIsBilledOnlyForItsOwnKeys() {
    KeyWatch watch = rows.watches().open(1 << 12, 10, Pages.HEAP);
    rows.watches().open(1 << 12, 10, Pages.HEAP).add(2);
    watch.add(1);

    assertThat(watch.bytes()).isEqualTo(8);
  }

  private void scanEachKey(long time) {
    for (int key = 0; key < KEYS; key++) {
      rows.append(Values.encode(List.of("C" + key, time)));
    }
  }
}

package dev.tallymark.engine.arrange;

import static dev.tallymark.engine.arrange.ArrangedRig.closedThrough;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.engine.Values;
import dev.tallymark.seal.Cut;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Candidates are sifted somewhat before they are due, and that delays no answer. */
class EarlySiftTest {
  private static final String MISSING =
      """
      .decl out(p: symbol, t: time)
      .output out
      out(p, t) :- scan{parcel: p, at: t}, !{ scan{parcel: p, at: u}, t < u, u <= t + 640000 }.""";

  private final ArrangedRig rig =
      new ArrangedRig(MISSING, LocalWork.AT_DEPOTS, new ArrangementLimits(6, 20, 8, 8, 999, 8, 8));

  @Test
  void aCutIsFinishedBeforeTheCandidatesThatAreNotDueUnderIt() {
    for (int i = 0; i < 640; i++) {
      rig.append("scan", "p" + i, 10L);
    }

    runUntilFinished(closedThrough(640_009));
    assertThat(rig.engine.pendingCandidates()).isLessThan(64);
    rig.finish();
    assertThat(rig.engine.pendingCandidates())
        .as("so that the next close sifts none")
        .isEqualTo(640);

    runUntilFinished(closedThrough(640_010));
    assertThat(rig.answers).hasSize(640);
  }

  @Test
  void butNotBeforeThoseThatAre() {
    for (int i = 0; i < 640; i++) {
      rig.append("scan", "p" + i, 10L);
    }

    runUntilFinished(closedThrough(640_010));
    assertThat(rig.answers).hasSize(640);
  }

  @Test
  void aCandidateThatIsSiftedAfterItsWaitIsSearchedForOnce() {
    var searches = new ArrayList<byte[]>();
    rig.engine.inputs().forEach(input -> input.table().searchListeners().add(searches::add));
    for (int i = 0; i < 100; i++) {
      rig.append("scan", "p" + i, 10L);
    }

    rig.advance(closedThrough(640_010));
    assertThat(rig.answers).hasSize(100);
    assertThat(searches).hasSize(100);
  }

  @Test
  void oneThatIsSiftedBeforeTheLastDepotHasClosedIsSearchedForAgain() {
    rig.append("scan", "earlier", 5L);
    rig.advance(closedThrough(640_005));
    rig.append("scan", "p", 700_000L);
    rig.advance(closedThrough(1_339_999).after(0, "d0", 1_340_000));
    assertThat(rig.engine.pendingCandidates()).isOne();

    rig.append("scan", "p", 1_340_000L);
    rig.advance(closedThrough(1_340_000));
    assertThat(rig.answers).containsExactly(List.of("earlier", 5L));
  }

  @Test
  void aLongWaitIsSiftedOnlyMinutesAhead() {
    long minute = 60_000;
    var daily =
        new ArrangedRig(
            MISSING.replace("640000", "24h"), LocalWork.AT_DEPOTS, ArrangementLimits.DEFAULT);
    for (int i = 0; i < 120; i++) {
      daily.append("scan", "p" + i, i * minute);
    }

    daily.advance(closedThrough(24 * 60 * minute));
    assertThat(daily.answers).hasSize(1);
    assertThat(daily.engine.pendingCandidates()).isEqualTo(20);
  }

  @Test
  void onlyAnEarlierCandidateDisturbsAProgramThatWaits() {
    rig.append("scan", "first", 10L);

    assertThat(isDisturbedByScanAt(11)).isFalse();
    assertThat(isDisturbedByScanAt(9)).isTrue();
    rig.advance(closedThrough(700_000));
    assertThat(rig.answers).hasSize(3);
  }

  @Test
  void aSelectionSleepsThroughMostClosesWhileOthersKeepItsRowsAnyway() {
    var selection =
        new ArrangedRig(
            ".decl out(p: symbol, t: time) .output out\nout(p, t) :- scan{parcel: p, at: t}, t < 5.",
            LocalWork.ALL_ON_SHARDS,
            ArrangementLimits.DEFAULT);
    selection.append("scan", "p", 10L);
    selection.advance(closedThrough(10_000_000));

    assertThat(selection.engine.due().isReachedBy(closedThrough(10_020_000))).isFalse();
    assertThat(selection.engine.due().isReachedBy(closedThrough(10_060_000))).isTrue();
  }

  private boolean isDisturbedByScanAt(long clock) {
    rig.rowsOf("scan").append(Values.encode(List.of("p" + clock, clock)));
    return rig.engine.inputs().stream().anyMatch(ArrangedInput::hasNewRows);
  }

  private void runUntilFinished(Cut cut) {
    rig.engine.advance(cut);
    while (rig.engine.finished().filter(cut::equals).isEmpty()) {
      var _ = rig.engine.run(10);
    }
  }
}

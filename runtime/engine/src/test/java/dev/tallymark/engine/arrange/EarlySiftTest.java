package dev.tallymark.engine.arrange;

import static dev.tallymark.engine.arrange.ArrangedRig.closedThrough;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.engine.Values;
import dev.tallymark.seal.Cut;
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

package dev.tallymark.engine.arrange;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.engine.Tuple;
import dev.tallymark.engine.Values;
import dev.tallymark.seal.Need;
import java.util.List;
import org.junit.jupiter.api.Test;

class JoinedKeysTest {
  private static final String SCANS_OF_FLAGGED_PARCELS =
      """
      .decl flagged(p: symbol, t: time)
      flagged(p, t) :- hold{parcel: p, depot: "d0", at: t}.
      flagged(p, t) :- damage{parcel: p, depot: "d1", at: t}.
      .decl out(p: symbol, u: time)
      .output out
      out(p, u) :- flagged(p, t), scan{parcel: p, at: u}, t < u, u <= t + 7d.""";

  @Test
  void aProgramWithSeveralWatchesHearsOfTheLaterRowsOfEveryKey() {
    int parcels = 6_000;
    var limits = new ArrangementLimits(6, 20, 8, 8, 16, 8, 256);
    var rig = new ArrangedRig(SCANS_OF_FLAGGED_PARCELS, LocalWork.AT_DEPOTS, limits);
    for (long i = 0; i < parcels; i++) {
      rig.engine.receive("flagged", new Tuple(Values.encode(List.of("P" + i, i)), i, Need.NOTHING));
      rig.finish();
      rig.append("scan", "P" + i, i + 1);
    }

    assertThat(rig.answers.size()).isEqualTo(parcels);
  }

  /** A restart looks at every row since the cut that the program last settled. */
  @Test
  void aProgramThatKeepsRowsForEverIsStillWokenWithinTheHour() {
    String unbounded = SCANS_OF_FLAGGED_PARCELS.replace(", t < u, u <= t + 7d", "");
    var rig = new ArrangedRig(unbounded, LocalWork.AT_DEPOTS, ArrangementLimits.DEFAULT);
    rig.advance(ArrangedRig.closedThrough(1));

    assertThat(rig.engine.awaits(ArrangedRig.closedThrough(60_000))).isFalse();
    assertThat(rig.engine.awaits(ArrangedRig.closedThrough(3_600_000))).isTrue();
  }
}

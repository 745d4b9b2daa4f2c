package dev.tallymark.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.DiskArbiter.Claim;
import dev.tallymark.node.DiskArbiter.Lack;
import dev.tallymark.node.DiskArbiter.Verdict;
import dev.tallymark.node.fleet.Lane;
import org.junit.jupiter.api.Test;

/** In each case the rows of both lanes have taken their last room. Sizes are in MiB. */
class DiskArbiterTest {
  private final DiskArbiter arbiter = new DiskArbiter();

  @Test
  void aLowerLaneGoesFirstIfItsRoomWouldMoveTheHigherOne() {
    judge(Lane.BACKGROUND, 30, 1, false);

    assertThat(judge(Lane.CRITICAL, 140, 1, false)).isEqualTo(Verdict.NOBODY);
    assertThat(judge(Lane.BACKGROUND, 30, 1, false)).isEqualTo(Verdict.ANOTHER_LANE);
  }

  @Test
  void butNotForWhatItTookAfterThatHadStopped() {
    judge(Lane.BACKGROUND, 30, 1, false);

    assertThat(judge(Lane.CRITICAL, 140, 30, false)).isEqualTo(Verdict.ANOTHER_LANE);
    assertThat(judge(Lane.BACKGROUND, 30, 1, false)).isEqualTo(Verdict.NOBODY);
  }

  @Test
  void belowALaneThatMustWaitItStillSuspendsItsOwnHoarders() {
    judge(Lane.BACKGROUND, 30, 1, false);

    assertThat(judge(Lane.CRITICAL, 140, 30, true)).isEqualTo(Verdict.ITS_OWN_PROGRAMS);
    assertThat(judge(Lane.BACKGROUND, 30, 1, false)).isEqualTo(Verdict.ITS_OWN_PROGRAMS);
  }

  private Verdict judge(Lane lane, long held, long missing, boolean isIrreplaceable) {
    return arbiter.judge(
        lane,
        new Claim(
            lane, held << 20, Lack.ALL_ROWS, missing << 20, false, true, false, isIrreplaceable));
  }
}

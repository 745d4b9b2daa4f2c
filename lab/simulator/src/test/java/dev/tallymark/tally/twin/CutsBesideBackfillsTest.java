package dev.tallymark.tally.twin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.simulator.KnownBug;
import org.junit.jupiter.api.Test;

/** With the programs and depots of the full size, where a cut took 50 ms. */
class CutsBesideBackfillsTest {
  private static final long CUT_MILLIS = 50;

  @Test
  @KnownBug("the wait of the last stage")
  void aCloseStillPassesThroughThreeStagesWithinASecond() {
    var schedule = new CutSchedule();
    long now = 0;
    for (int stage = 1; stage <= 3; stage++) {
      schedule.sealed(true, now);
      now = Math.max(now, schedule.due()) + CUT_MILLIS;
      schedule.made(now - CUT_MILLIS, now, 600, 2_400);
    }
    assertThat(now).as("the wait of the last stage").isLessThan(1_000);
  }
}

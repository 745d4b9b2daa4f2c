package dev.tallymark.tally.twin;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SpacingTest {
  private static final long REST = 200;

  private final Spacing spacing = new Spacing();

  @Test
  void whatIsUrgentDoesNotWaitOutARest() {
    spacing.done(0, REST);

    assertThat(spacing.due(false)).isEqualTo(REST);
    assertThat(spacing.due(true)).isNotPositive();
  }

  @Test
  void butGetsNoMoreTimeInTheLongRun() {
    int times = 0;
    for (long now = 0; now < 100 * REST; now++) {
      if (now >= spacing.due(true)) {
        spacing.done(now, REST);
        times++;
      }
    }

    assertThat(times).isBetween(100, 104);
  }
}

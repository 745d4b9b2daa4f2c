package dev.tallymark.tally.twin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class EqualTimeTest {
  private final long[] millisLeft = {1_000, 5_000};
  private long now;
  private final EqualTime jobs =
      new EqualTime(() -> now, List.of(() -> step(0, 1), () -> step(1, 100)));

  @Test
  void shortStepsGetAsMuchTimeAsLongOnes() {
    while (millisLeft[0] > 0) {
      assertThat(jobs.round()).isTrue();
    }

    assertThat(now).isEqualTo(2_000);
  }

  @Test
  void noJobWaitsForOneThatHasNothingToDo() {
    millisLeft[0] = 50;

    while (jobs.round()) {}

    assertThat(millisLeft).containsOnly(0);
  }

  private boolean step(int job, long millis) {
    long taken = Math.min(millis, millisLeft[job]);
    millisLeft[job] -= taken;
    now += taken;
    return taken > 0;
  }
}

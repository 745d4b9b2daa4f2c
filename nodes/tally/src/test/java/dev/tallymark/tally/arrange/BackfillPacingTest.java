package dev.tallymark.tally.arrange;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.tally.arrange.BackfillPacing.Backfill;
import java.util.List;
import org.junit.jupiter.api.Test;

class BackfillPacingTest {
  private static final long HOUR = 3_600_000;
  private static final long PRESENT = 50 * HOUR;

  private final BackfillWindow longest = new BackfillWindow(0);

  @Test
  void aShorterBackfillWaitsForALongerOneAndThenMovesWithIt() {
    var shorter = new BackfillWindow(26 * HOUR);
    long first = shorter.limit();
    while (longest.limit() < first) {
      assertThat(shorter.limit()).isEqualTo(first);
      step(shorter, 0);
    }
    while (longest.limit() < PRESENT) {
      assertThat(shorter.limit()).isEqualTo(longest.limit());
      step(shorter, 0);
    }
  }

  @Test
  void aFarShorterOneGoesAhead() {
    assertGoesAhead(new BackfillWindow(PRESENT - 3 * HOUR), 0);
  }

  @Test
  void noneWaitsForOneThatWasOrderedLongAfterIt() {
    assertGoesAhead(new BackfillWindow(26 * HOUR), BackfillPacing.BURST_MILLIS + 1);
  }

  private void assertGoesAhead(BackfillWindow other, long longestOrderedMillis) {
    long first = other.limit();
    step(other, longestOrderedMillis);
    step(other, longestOrderedMillis);
    assertThat(longest.limit()).isLessThan(first);
    assertThat(other.limit()).isGreaterThan(first);
  }

  /** Every depot has come to each limit. */
  private void step(BackfillWindow other, long longestOrderedMillis) {
    BackfillPacing.advance(
        List.of(
            new Backfill(other, 0, other.limit()),
            new Backfill(longest, longestOrderedMillis, longest.limit())),
        PRESENT);
  }
}

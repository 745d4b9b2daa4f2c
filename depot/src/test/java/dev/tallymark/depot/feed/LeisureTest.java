package dev.tallymark.depot.feed;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LeisureTest {
  private final Leisure leisure = new Leisure();

  @Test
  void aReplayTakesAQuarterOfTheTimeUnlessItIsLosingGround() {
    leisure.worked(1_000, 1_002);
    assertThat(leisure.waitMillis(1_002, true)).isEqualTo(6);
    assertThat(leisure.waitMillis(1_002, false)).isZero();

    var outset = new Leisure.Outset(100, 500);
    assertThat(outset.isOnTime(130, 510)).isTrue();
    assertThat(outset.isOnTime(129, 510)).isFalse();
  }

  @Test
  void closesThatNeverCeaseLeaveItHalfTheTime() {
    int free = 0;
    for (long now = 0; now < 10_000; now++) {
      leisure.closed(now);
      free += leisure.waitMillis(now, true) == 0 ? 1 : 0;
    }
    assertThat(free).isBetween(4_900, 5_100);
  }
}

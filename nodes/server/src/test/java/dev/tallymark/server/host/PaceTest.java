package dev.tallymark.server.host;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PaceTest {
  @Test
  void aTrickleIsNeverBusyAndABurstIsForAMinute() {
    var pace = new Pace();
    for (long second = 0; second < 1000; second++) {
      assertThat(pace.changesWith(10_000, 1000 * second)).isFalse();
    }
    assertThat(pace.changesWith(2 << 20, 1_000_000)).isTrue();
    assertThat(pace.changesWith(1, 1_060_000)).isFalse();
    assertThat(pace.changesWith(1, 1_070_000)).isTrue();
    assertThat(pace.busy()).isFalse();
  }
}

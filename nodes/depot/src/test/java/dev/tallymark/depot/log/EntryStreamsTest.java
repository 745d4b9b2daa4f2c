package dev.tallymark.depot.log;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class EntryStreamsTest {
  @Test
  void itKnowsOnlyWhatItWasToldOfTheNewestEntries() {
    var streams = new EntryStreams();
    long first = 1L << 33;
    for (int n = 0; n < 1_000; n++) {
      streams.put(first + 4_001L * n, n % 200);
    }

    assertThat(streams.get(first + 4_001L * 800)).hasValue(0);
    assertThat(streams.get(first + 4_001L * 926)).hasValue(126);
    assertThat(streams.get(first + 4_001L * 999)).as("too high for a byte").isEmpty();
    assertThat(streams.get(first + 4_001L * 800 + 1)).isEmpty();
    assertThat(streams.get(first)).isEmpty();
  }
}

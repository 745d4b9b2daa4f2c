package dev.tallymark.tally.twin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LanesTest {
  private static final long SLICE = 8_000;

  private final Lanes lanes = new Lanes();
  private final Map<Long, Integer> slices = new HashMap<>();

  @Test
  void theOldestDoesNotQueueBehindAThousandAndTheYoungestIsNotStarved() {
    LongStream.rangeClosed(1, 1_000).forEach(lanes::add);
    lanes.add(0);
    for (int turn = 0; turn < 10; turn++) {
      lanes.turn(_ -> true, this::give);
    }
    assertThat(slices.getOrDefault(0L, 0)).isGreaterThanOrEqualTo(10);
    for (int turn = 0; turn < 1_000; turn++) {
      lanes.turn(_ -> true, this::give);
    }
    assertThat(slices).containsKey(1_000L);
  }

  private long give(long program) {
    slices.merge(program, 1, Integer::sum);
    return SLICE;
  }
}

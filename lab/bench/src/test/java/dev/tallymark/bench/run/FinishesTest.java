package dev.tallymark.bench.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FinishesTest {
  @Test
  void oneStragglerInTwentyShowsOnlyInTheTail() {
    var times = new HashMap<String, Long>();
    for (long time = 1; time < 20; time++) {
      times.put("d" + time, time);
    }
    times.put("slow", 500L);
    assertThat(Finishes.of(times)).isEqualTo(new Finishes(10, 18, 500, "slow"));
  }

  @Test
  void nineTenthsOfAFewAreAllOfThem() {
    assertThat(Finishes.of(Map.of("t0", 7L, "t1", 3L, "t2", 9L)))
        .isEqualTo(new Finishes(7, 9, 9, "t2"));
  }
}

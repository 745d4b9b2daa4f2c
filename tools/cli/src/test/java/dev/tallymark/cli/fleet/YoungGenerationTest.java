package dev.tallymark.cli.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A depot's limits are shares of its heap, so most of that must be able to hold what lives on. */
class YoungGenerationTest {
  @ParameterizedTest
  @CsvSource({"24m, 4m", "64m, 8m", "128M, 16m", "1G, 32m", "2g, 32m"})
  void itTakesAnEighthOfASmallHeap(String heap, String young) {
    assertThat(Jvm.depot(heap))
        .filteredOn(option -> option.contains("MaxNewSize"))
        .containsExactly("-XX:MaxNewSize=" + young);
  }
}

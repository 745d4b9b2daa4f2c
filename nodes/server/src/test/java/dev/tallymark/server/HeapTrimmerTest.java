package dev.tallymark.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.server.HeapTrimmer.FreePercent;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HeapTrimmerTest {
  @Test
  void aSmallHeapHasSlackInProportion() {
    assertThat(FreePercent.beside(0)).isEqualTo(FreePercent.USUAL);
    assertThat(FreePercent.beside(600L << 20)).isEqualTo(FreePercent.USUAL);
  }

  @ParameterizedTest
  @ValueSource(longs = {2, 5, 8, 24})
  void aLargeHeapHasTheSameSlackAtAnySize(long usedGib) {
    FreePercent free = FreePercent.beside(usedGib << 30);
    assertThat(usedGib * free.least() / (100.0 - free.least())).isBetween(1.8, 2.0);
    assertThat(usedGib * free.most() / (100.0 - free.most())).isBetween(2.3, 2.5);
  }
}

package dev.tallymark.bench.run;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ClockOffsetsTest {
  private final ClockOffsets offsets = new ClockOffsets();

  @Test
  void anAnswerWaitsForTheSlowestClockAmongItsDepots() {
    offsets.add("d000", 1_000_000, 980, 1_001_000);
    offsets.add("d001", 1_000_000, 1_030, 1_001_000);
    assertThat(offsets.behind("all")).isEqualTo(20_000);
    assertThat(offsets.behind("d001")).isEqualTo(-30_000);
    assertThat(offsets.error()).isEqualTo(1_000);
  }

  @Test
  void aSlowCallReplacesAQuickOneOnlyWhenThatIsOld() {
    offsets.add("d000", 1_000_000, 1_000, 1_001_000);
    offsets.add("d000", 2_000_000, 2_000, 2_011_000);
    assertThat(offsets.behind("d000")).isZero();
    offsets.add("d000", 1_000_000_000, 1_000_000, 1_000_011_000);
    assertThat(offsets.behind("d000")).isEqualTo(5_000);
  }
}

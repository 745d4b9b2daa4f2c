package dev.tallymark.tally.arrange;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RowRoomTest {
  private static final long MIB = 1 << 20;

  private final RowRoom.Gauge gauge = new RowRoom.Gauge();

  @Test
  void theSlowestDepotMayTakeHalfOfWhatSomethingElseHasLeftOfTheReserve() {
    assertThat(read(400, 1_000)).isEqualTo(RowRoom.AMPLE);

    assertThat(read(60, 1_000)).isEqualTo(RowRoom.RESERVED);
    assertThat(read(31, 1_029)).isEqualTo(RowRoom.RESERVED);
    assertThat(read(29, 1_031)).isEqualTo(RowRoom.NONE);
  }

  @Test
  void evenItLeavesAnEighth() {
    assertThat(read(12, 1_000)).isEqualTo(RowRoom.NONE);
  }

  private RowRoom read(long freeMib, long storedMib) {
    return gauge.read(freeMib * MIB, storedMib * MIB, 100 * MIB);
  }
}

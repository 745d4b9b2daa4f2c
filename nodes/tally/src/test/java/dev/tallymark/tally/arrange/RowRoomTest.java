package dev.tallymark.tally.arrange;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.ArrangementMemory;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import org.junit.jupiter.api.Test;

class RowRoomTest {
  private static final long MIB = 1 << 20;

  private RowRoom.Gauge gauge = new RowRoom.Gauge(new ArrangementMemory(0));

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

  @Test
  void aRestartNeitherGivesMoreRoomNorClearsTheRowsOfBlame() {
    assertThat(read(199, 1_000)).isEqualTo(RowRoom.RESERVED);
    for (int taken = 20; taken < 100; taken += 20) {
      assertThat(read(199 - taken, 1_000 + taken)).isEqualTo(RowRoom.RESERVED);
      var saved = new Out();
      gauge.write(saved);
      gauge = new RowRoom.Gauge(new ArrangementMemory(0));
      gauge.restore(new In(saved.toBytes()), (1_000 + taken) * MIB);
    }
    assertThat(read(99, 1_100)).isEqualTo(RowRoom.NONE);
    assertThat(gauge.rowsTookTheRest()).isTrue();
  }

  private RowRoom read(long freeMib, long storedMib) {
    return gauge.read(freeMib * MIB, storedMib * MIB, storedMib * MIB, 100 * MIB);
  }
}

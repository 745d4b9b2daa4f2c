package dev.tallymark.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SnapshotScheduleTest {
  @Test
  void aLargeCatalogIsNotWrittenAgainForAFewSmallChanges() {
    assertThat(snapshotsAfter(0, 10 << 20, 4_000)).isEmpty();
  }

  @Test
  void largeChangesDoNotPileUp() {
    assertThat(snapshotsAfter(0, 10 << 20, 1 << 20)).startsWith(32, 64).endsWith(224);
  }

  @Test
  void noneComesJustBeforeOneOfRaftsOwn() {
    assertThat(snapshotsAfter(170, 100, 100)).containsExactly(202);
  }

  private static List<Integer> snapshotsAfter(int first, int catalogBytes, int entryBytes) {
    var schedule = new SnapshotSchedule();
    schedule.taken(first, catalogBytes);
    var taken = new ArrayList<Integer>();
    for (int index = first + 1; index < SnapshotSchedule.MOST_ENTRIES; index++) {
      schedule.applied(index, entryBytes);
      if (schedule.isDue()) {
        schedule.taken(index, catalogBytes);
        taken.add(index);
      }
    }
    return taken;
  }
}

package dev.tallymark.engine.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.engine.Pages;
import dev.tallymark.seal.Depots;
import dev.tallymark.seal.Need;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a store keeps beside its rows goes into pages, or else is weighed as it is. */
class TrueWeightTest {
  private static final int ROWS = 100_000;
  private static final long DAY = 86_400_000;

  private final Rows rows = new Rows(1, Pages.HEAP);

  @Test
  void needsOfSeveralPartsLieInPages() {
    var needs = new Needs(rows);
    for (int i = 0; i < ROWS; i++) {
      int row = rows.allocate();
      needs.set(row, needOf(row, 1 + row % 3, "d" + row % 600));
    }

    assertThat(needs.unpagedBytes()).isLessThan(8L * ROWS);
    for (int row = 1; row <= ROWS; row++) {
      assertThat(needs.get(row)).isEqualTo(needOf(row, 1 + row % 3, "d" + row % 600));
    }
    needs.forget(ROWS);
    assertThat(needs.get(ROWS)).isEqualTo(Need.NOTHING);
  }

  @Test
  void partsAtFixedDistancesTakeOneWord() {
    IntFunction<Need> afterAScan =
        row ->
            new Need(
                List.of(
                    new Need.Part(0, row + DAY, Depots.ALL),
                    new Need.Part(1, row + DAY + row % 2 * DAY, Depots.ALL),
                    new Need.Part(2, row - 1L, Depots.OFFICE)));
    var needs = new Needs(rows);
    for (int i = 0; i < ROWS; i++) {
      int row = rows.allocate();
      needs.set(row, afterAScan.apply(row));
    }

    assertThat(needs.bytes()).isLessThan(9L * ROWS);
    for (int row = 1; row <= ROWS; row++) {
      assertThat(needs.get(row)).isEqualTo(afterAScan.apply(row));
    }
  }

  @Test
  void needsThatFitNoPageAreWeighedByTheirPartsAndNames() {
    var needs = new Needs(rows);
    for (int i = 0; i < ROWS; i++) {
      int row = rows.allocate();
      needs.set(row, needOf(row, 2, "d" + row));
    }

    assertThat(needs.unpagedBytes()).isGreaterThan(260L * ROWS);
    assertThat(needs.get(ROWS)).isEqualTo(needOf(ROWS, 2, "d" + ROWS));
  }

  @Test
  void deadlinesThatLieWeeksApartByTurnsAreStowed() {
    assertThat(heapBytesOfRowsDue(row -> row + row % 3 * 30 * DAY)).isLessThan(4L * ROWS);
  }

  @Test
  void deadlinesThatShareNoRunAreWeighedAsTheyAre() {
    assertThat(heapBytesOfRowsDue(row -> row * 30 * DAY)).isGreaterThan(90L * ROWS);
  }

  /** It also checks that they leave in order, and that they weigh nothing then. */
  private long heapBytesOfRowsDue(IntToLongFunction deadline) {
    var spillArea = new SpillArea(rows, Pages.HEAP);
    var heap = new RowHeap(spillArea);
    for (int i = 0; i < ROWS; i++) {
      int row = rows.allocate();
      heap.add(deadline.applyAsLong(row), row);
    }
    long bytes = spillArea.unpagedBytes();
    while (heap.sweep(row -> row % 2 == 0, 1_000) >= 1_000) {}
    long[] times =
        IntStream.range(0, heap.size())
            .mapToLong(_ -> deadline.applyAsLong(heap.takeFirst()))
            .toArray();
    assertThat(times).hasSize(ROWS / 2).isSorted();
    assertThat(spillArea.bytes()).isZero();
    return bytes;
  }

  private static Need needOf(int row, int parts, String depot) {
    return Need.of(
        IntStream.range(0, parts)
            .mapToObj(
                stream ->
                    new Need.Part(stream, 7L * row * stream - 5, Depots.named(List.of(depot))))
            .toList());
  }
}

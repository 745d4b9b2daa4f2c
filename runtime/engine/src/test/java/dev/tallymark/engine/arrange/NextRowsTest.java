package dev.tallymark.engine.arrange;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.plan.ArrangementSpec;
import dev.tallymark.engine.Values;
import dev.tallymark.seal.Time;
import dev.tallymark.storage.MemoryFiles;
import dev.tallymark.storage.Workers;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Ten keys take turns, two minutes apart, in segments of 16 rows. */
class NextRowsTest implements HintRoom {
  private static final int SEGMENT_BYTES = 16 * Integer.BYTES;

  private static final long STEP = 120_000;

  private final NextRows.User user = new NextRows.User(() -> Time.NEVER, Set.of());
  private final Arrangement rows =
      new Arrangement(
          ArrangedRig.SCHEMA,
          new ArrangementSpec(0, 0, List.of(0, 2), List.of()),
          new ArrangementContext(
              new MemoryFiles(),
              Workers.ALONE,
              1,
              new ArrangementLimits(4, 99, 8, 8, 16, 8, 8),
              this));
  private long room = Long.MAX_VALUE;
  private long taken;

  @Override
  public boolean take(long bytes) {
    boolean fits = taken + bytes <= room;
    taken += fits ? bytes : 0;
    return fits;
  }

  @Override
  public void giveBack(long bytes) {
    taken -= bytes;
  }

  @Test
  void earlierRowsAreLinkedOnceSeveralProgramsWantThatAndOnlyUntilOneLeaves() {
    append(50);
    assertThat(linkedRows()).isEmpty();

    addUsers();
    append(50);
    assertThat(linkedRows()).hasSize(90);

    rows.nextRows().removeUser(user);
    append(1);
    assertThat(taken).isZero();
  }

  @Test
  void theOldestLinksGiveWayWhenTheHeapIsShort() {
    addUsers();
    room = 3 * SEGMENT_BYTES;
    append(160);
    assertThat(linkedRows()).hasSize(38).startsWith(112L);

    room = 0;
    append(10);
    assertThat(taken).isZero();
  }

  @Test
  void linksGoWithTheirRows() {
    addUsers();
    append(160);
    while (rows.dropOldestBelow(130 * STEP)) {}
    append(0);

    assertThat(linkedRows()).hasSize(22);
    assertThat(taken).isEqualTo(2 * SEGMENT_BYTES);
    rows.close();
    assertThat(taken).isZero();
  }

  private void addUsers() {
    LongStream.range(0, 4).forEach(_ -> rows.nextRows().addUser(user));
  }

  private void append(int count) {
    for (int i = 0; i < count; i++) {
      rows.append(Values.encode(List.of("p" + rows.head() % 10, rows.head() * STEP)));
    }
    while (rows.compactSome()) {}
  }

  private List<Long> linkedRows() {
    return LongStream.range(rows.tail(), rows.head()).filter(this::isSketched).boxed().toList();
  }

  private boolean isSketched(long row) {
    var batch = new RowBatch(rows.context().limits);
    var _ = batch.selectRange(row, row + 1);
    rows.nextRows().select(batch, batch.rows, Set.of());
    if (batch.rows.size > 0) {
      long sketch = batch.partners[0];
      assertThat((row + 10) * STEP)
          .isBetween(NextRows.clockOf(sketch, false), NextRows.clockOf(sketch, true));
    }
    return batch.rows.size > 0;
  }
}

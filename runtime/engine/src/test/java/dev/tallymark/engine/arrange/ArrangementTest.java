package dev.tallymark.engine.arrange;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.plan.ArrangementSpec;
import dev.tallymark.engine.Pages;
import dev.tallymark.engine.RowSource;
import dev.tallymark.engine.Values;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.seal.Time;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** An arrangement against a plain list of the same rows. */
class ArrangementTest {
  private static final Schema SCHEMA =
      Language.schema(
              new Source(
                  "schema",
                  ".stream scan(parcel: symbol, depot: symbol owner, at: time clock, weight: number)"))
          .orElseThrow();
  private static final ArrangementSpec SPEC =
      new ArrangementSpec(0, 0, List.of(0, 1, 2, 3), List.of());

  private final class Disk implements SpillPages {
    @Override
    public Optional<MemorySegment> take() {
      pagesTaken++;
      return Optional.of(Pages.HEAP.take());
    }

    @Override
    public void give(MemorySegment page) {
      pagesTaken--;
    }
  }

  private final ValueDictionary values = new ValueDictionary(1, new Disk());
  private int pagesTaken;

  @Test
  void aSearchFindsExactlyTheRowsOfItsKeyAndTimesWhileRowsComeAndGoAndSpill() {
    var random = new SplittableRandom(1);
    var rows = new Arrangement(SCHEMA, SPEC, values, new ArrangementLimits(6, 20, 8, 8, 8, 8, 8));
    RowSource.Search search = new ArrangedTable(SCHEMA, SPEC, Time.NEVER, rows).newSearch();
    var model = new ArrayList<List<Object>>();
    long[] extremes = {Long.MIN_VALUE, Long.MAX_VALUE, 0, 7};
    for (long now = 0; now < 30_000; now++) {
      String key = key(random, now);
      List<Object> row =
          List.of(
              key,
              "d" + now / 50,
              now + random.nextInt(100),
              extremes[random.nextInt(now % 999 < 99 ? 4 : 1)]);
      rows.append(Values.encode(row));
      model.add(row);
      long floor = now - 5_000;
      rows.dropOldestBelow(floor);
      if (now % 500 == 0) {
        rows.spillLongStrings();
        while (rows.spillOne()) {}
        model.removeIf(old -> (long) old.get(2) < floor);
      }
      if (now % 20 == 0) {
        long from = floor + random.nextInt(5_000);
        long through = from + random.nextInt(5_000);
        search.start(Values.encode(List.of(key)), from, through);
        assertThat(drain(search))
            .containsExactlyInAnyOrderElementsOf(
                model.stream()
                    .filter(
                        one ->
                            one.getFirst().equals(key)
                                && from <= (long) one.get(2)
                                && (long) one.get(2) <= through)
                    .toList());
      }
    }
    assertThat(rows.rows()).isBetween(5_000L, 5_300L);
    assertThat(pagesTaken).isPositive();

    while (rows.dropOldest()) {}
    assertThat(List.of(rows.rows(), (long) values.size(), (long) pagesTaken)).containsOnly(0L);
  }

  @Test
  void aSearchOfAHotKeyLooksOnlyAtTheRowsInItsTimes() {
    var rows = new Arrangement(SCHEMA, SPEC, values, ArrangementLimits.DEFAULT);
    for (long at = 0; at < 100_000; at++) {
      rows.append(Values.encode(List.of("hot", "d000", at, 1L)));
    }
    RowSource.Search search = new ArrangedTable(SCHEMA, SPEC, Time.NEVER, rows).newSearch();
    search.start(Values.encode(List.of("hot")), 500, 509);

    assertThat(drain(search)).hasSize(10);
    assertThat(search.steps()).isEqualTo(10);
  }

  @Test
  void aRowTakesOnlyTheBytesThatItsSegmentsValuesNeed() {
    var rows = new Arrangement(SCHEMA, SPEC, values, ArrangementLimits.DEFAULT);
    int count = 1 << 20;
    for (long i = 0; i < count; i++) {
      rows.append(
          Values.encode(
              List.of(
                  "NG" + (10_000_000_000_000L + i % (count / 8)),
                  "d" + i % 600,
                  1_800_000_000_000L + i,
                  i % 200)));
    }
    assertThat(rows.heapBytes() / count).isLessThanOrEqualTo(14);
  }

  @Test
  void keysThatAreNoLongerWrittenMoveToTheDiskAndStillWork() {
    var rows = new Arrangement(SCHEMA, SPEC, values, ArrangementLimits.DEFAULT);
    int keys = 100_000;
    for (long i = 0; i < keys; i++) {
      rows.append(Values.encode(List.of("NG" + i, "item " + i, i, 1L)));
    }
    long before = rows.heapBytes() + values.heapBytes();
    while (rows.spillOne() || values.spillOne()) {}
    assertThat(before - rows.heapBytes() - values.heapBytes()).isGreaterThan(25L * keys);

    List<Object> later = List.of("NG77", "item 78", (long) keys, 2L);
    rows.append(Values.encode(later));
    RowSource.Search search = new ArrangedTable(SCHEMA, SPEC, Time.NEVER, rows).newSearch();
    search.start(Values.encode(List.of("NG77")), 0, keys);
    assertThat(drain(search)).containsExactly(later, List.of("NG77", "item 77", 77L, 1L));

    rows.dropOldest();
    List<Object> reusing = List.of("a longer key", "a longer item", 0L, 3L);
    rows.append(Values.encode(reusing));
    for (List<Object> row : List.of(later, reusing)) {
      search.start(Values.encode(row.subList(0, 1)), 0, keys);
      assertThat(drain(search)).containsExactly(row);
    }
    rows.discard().abandon();
    values.abandon();
    assertThat(pagesTaken).isZero();
  }

  @Test
  void aKeyMayComeAgainAndTurnHotWhileItsDroppedRowsAreBeingForgotten() {
    var rows = new Arrangement(SCHEMA, SPEC, values, new ArrangementLimits(10, 3, 8, 8, 8, 8, 8));
    for (long at = 0; at < 1024; at++) {
      rows.append(Values.encode(List.of(at < 1022 ? "p" + at : "again", "d" + at, at, 1L)));
    }
    assertThat(rows.dropOldestBelow(2000)).isTrue();
    assertThat(values.size()).isEqualTo(1024 - Arrangement.ROWS_PER_SLICE);
    RowSource.Search search = new ArrangedTable(SCHEMA, SPEC, Time.NEVER, rows).newSearch();
    search.start(Values.encode(List.of("again")), 0, 3000);
    assertThat(drain(search)).isEmpty();

    List<Object> later = List.of("again", "d0", 2000L, 1L);
    rows.append(Values.encode(later));
    while (rows.dropOldestBelow(2000)) {}

    search.start(Values.encode(List.of("again")), 0, 3000);
    assertThat(drain(search)).containsExactly(later);
    assertThat(values.size()).isEqualTo(1);
  }

  @Test
  void aDiscardedArrangementGivesBackItsKeysAtOnceAndItsSymbolsInSlices() {
    var rows = new Arrangement(SCHEMA, SPEC, values, ArrangementLimits.DEFAULT);
    for (long i = 0; i < 100_000; i++) {
      rows.append(Values.encode(List.of("NG" + i, "item " + i % 50_000, i, 1L)));
    }
    rows.dropOldestBelow(40_000);
    long before = rows.heapBytes();

    DiscardedRows rest = rows.discard();
    assertThat(before - rest.heapBytes()).isGreaterThan(20L * 100_000);
    while (rest.releaseSome()) {}
    assertThat(List.of(rest.heapBytes(), (long) values.size())).containsOnly(0L);
  }

  /** A hot key, ordinary ones that come and go, and long ones. */
  private static String key(SplittableRandom random, long now) {
    long serial = now / 10 + random.nextInt(100);
    return switch (random.nextInt(5)) {
      case 0 -> "hot";
      case 2 -> "é" + serial;
      case 1 -> serial + " is long.".repeat(8 + (int) (serial % 40));
      default -> "p".repeat(1 + (int) (serial % 30)) + serial;
    };
  }

  private static List<List<Object>> drain(RowSource.Search search) {
    var found = new ArrayList<List<Object>>();
    while (search.next() instanceof byte[] row) {
      found.add(Values.decode(row));
    }
    return found;
  }
}

package dev.tallymark.engine.arrange;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.plan.ArrangementSpec;
import dev.tallymark.engine.RowSource;
import dev.tallymark.engine.Values;
import dev.tallymark.seal.Time;
import dev.tallymark.storage.MemoryFiles;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A table's searches give the same, whatever keys it has found before. */
class FoundKeysTest {
  private static final ArrangementSpec SPEC = new ArrangementSpec(0, 0, List.of(0, 2), List.of());

  private final ArrangementContext context =
      new ArrangementContext(new MemoryFiles(), 1, new ArrangementLimits(4, 99, 8, 8, 16, 8, 8));
  private final Arrangement rows = new Arrangement(ArrangedRig.SCHEMA, SPEC, context);
  private final ArrangedTable table = new ArrangedTable(ArrangedRig.SCHEMA, SPEC, 0, rows);

  @Test
  void aKeyIsSearchedForAgainOnceRowsHaveCome() {
    assertThat(clocksOf("a")).isEmpty();
    rows.append(Values.encode(List.of("a", 1L)));
    assertThat(clocksOf("a")).containsExactly(1L);
    rows.append(Values.encode(List.of("a", 2L)));
    assertThat(clocksOf("a")).containsExactly(2L, 1L);
  }

  @Test
  void keysThatAreFetchedTogetherKeepTheirOwnRows() {
    IntStream.range(0, 300).forEach(i -> rows.append(Values.encode(List.of("p" + i, (long) i))));
    var _ = rows.flush();
    table.prefetch(IntStream.range(0, 400).mapToObj(i -> Values.encode(List.of("p" + i))).toList());

    for (long i = 0; i < 400; i++) {
      assertThat(clocksOf("p" + i)).isEqualTo(i < 300 ? List.of(i) : List.of());
    }
  }

  private List<Long> clocksOf(String key) {
    RowSource.Search search = table.newSearch();
    search.start(Values.encode(List.of(key)), Time.NEVER, Time.FOR_EVER);
    var clocks = new ArrayList<Long>();
    while (search.next() instanceof byte[] row) {
      clocks.add(Values.number(row, 0, 1));
    }
    return clocks;
  }
}

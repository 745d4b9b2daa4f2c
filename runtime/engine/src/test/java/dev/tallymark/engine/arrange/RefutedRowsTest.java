package dev.tallymark.engine.arrange;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.arrange.ArrangedRead;
import dev.tallymark.analyzer.arrange.ArrangedReads;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.engine.Values;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.storage.MemoryFiles;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import org.junit.jupiter.api.Test;

class RefutedRowsTest {
  private static final Schema SCHEMA =
      Language.schema(
              new Source(
                  "schema", ".stream scan(parcel: symbol, depot: symbol owner, at: time clock)"))
          .orElseThrow();

  private final RowBatch batch = new RowBatch(ArrangementLimits.DEFAULT);
  private final Arrangement rows =
      new Arrangement(
          SCHEMA,
          silentFor(5).getFirst().spec(),
          new ArrangementContext(new MemoryFiles(), 1, ArrangementLimits.DEFAULT));

  RefutedRowsTest() {
    rows.append(Values.encode(List.of("a", 10L, "a", 12L, "a", 16L)));
  }

  @Test
  void theSecondProgramSearchesOnlyForTheRowsThatPassedTheFirst() {
    TriggerFilter first = filterOf(5, 0);
    TriggerFilter second = filterOf(5, 3);
    assertThat(survivorsOf(first)).containsExactly(2);
    long firstWork = batch.work;

    assertThat(survivorsOf(second)).containsExactly(2);
    assertThat(batch.work - firstWork).isLessThan(firstWork);

    first.close();
    second.close();
    assertThat(rows.refutations()).isEmpty();
  }

  @Test
  void anotherBoundIsAnotherAntiJoin() {
    TriggerFilter longer = filterOf(5, 0);
    TriggerFilter shorter = filterOf(3, 0);

    assertThat(survivorsOf(longer)).containsExactly(2);
    assertThat(survivorsOf(shorter)).containsExactly(1, 2);
  }

  @Test
  void onlyAntiJoinsAreShared() {
    assertThat(RefutedRows.suits(List.of(new BatchOperator.KeyLookup(true, rows, rows, List.of()))))
        .isTrue();
    assertThat(
            RefutedRows.suits(List.of(new BatchOperator.KeyLookup(false, rows, rows, List.of()))))
        .isFalse();
  }

  private int[] survivorsOf(TriggerFilter filter) {
    batch.first = 0;
    filter.selectGuarded(batch, (int) rows.rows());
    filter.sift(batch);
    return Arrays.copyOf(batch.rows.slots, batch.rows.size);
  }

  private TriggerFilter filterOf(int millis, long since) {
    List<ArrangedRead> reads = silentFor(millis);
    var tables = new HashMap<String, ArrangedTable>();
    reads.forEach(
        read -> tables.put(read.relation(), new ArrangedTable(SCHEMA, read.spec(), since, rows)));
    return new TriggerFilter(reads.getFirst(), reads.getFirst().triggers(), tables);
  }

  private static List<ArrangedRead> silentFor(int millis) {
    String program =
        """
        .decl silent(parcel: symbol, at: time) .output silent
        silent(p, t) :- scan{parcel: p, at: t}, !{ scan{parcel: p, at: u}, t < u, u <= t + %d }."""
            .formatted(millis);
    Stage stage =
        Compiler.compile(SCHEMA, new Source("p", program), new Layout.Fleet(1))
            .orElseThrow()
            .stages()
            .get(1);
    return ArrangedReads.of(SCHEMA, stage);
  }
}

package dev.tallymark.engine.arrange;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.arrange.ArrangedRead;
import dev.tallymark.analyzer.arrange.ArrangedReads;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.engine.Pages;
import dev.tallymark.engine.Values;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.seal.Time;
import dev.tallymark.storage.MemoryFiles;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecomputedInputTest {
  private static final Schema SCHEMA =
      Language.schema(
              new Source(
                  "schema", ".stream scan(parcel: symbol, depot: symbol owner, at: time clock)"))
          .orElseThrow();

  private static final String THRICE =
      """
      .decl seen(p: symbol, t: time, w: time)
      seen(p, t, w) :- scan{parcel: p, at: t}, w = bucket(t, 1000000).
      .decl out(p: symbol, w: time)
      .output out
      out(p, w) :- seen(p, _, w), count : { seen(p, _, w) } >= 3.""";

  private static final ArrangementLimits LIMITS = new ArrangementLimits(6, 20, 8, 8, 16, 8, 8);

  private final Stage stage =
      Compiler.compile(SCHEMA, new Source("p", THRICE), new Layout.Fleet(1))
          .orElseThrow()
          .stages()
          .get(1);
  private final ArrangedRead read = ArrangedReads.of(SCHEMA, stage).getFirst();
  private final Arrangement rows =
      new Arrangement(SCHEMA, read.spec(), new ArrangementContext(new MemoryFiles(), 1, LIMITS));
  private final RowBatch batch = new RowBatch(LIMITS);

  @Test
  void aKeyThatIsLoadedAgainRepeatsNothing() {
    RecomputedInput input = startingAt(Time.NEVER);
    scan("a", 1, 2, 3);
    assertThat(handedBy(input)).containsExactly("a");
    for (int other = 0; other < 100; other++) {
      scan("other" + other, 1, 2, 3);
    }
    assertThat(handedBy(input)).hasSize(100);

    scan("a", 4);

    assertThat(handedBy(input)).isEmpty();
  }

  @Test
  void historyIsNotEvaluatedButCountsWithALaterRow() {
    for (int old = 0; old < 10_000; old++) {
      scan("old" + old, 1, 2, 3);
    }
    scan("a", 1, 2);
    RecomputedInput input = startingAt(10);
    assertThat(handedBy(input)).isEmpty();
    assertThat(batch.work).as("a step for each segment").isLessThan(1_000);

    scan("a", 11);

    assertThat(handedBy(input)).containsExactly("a");
  }

  @Test
  void anOldRowThatComesAfterANewOneCompletesItsCount() {
    RecomputedInput input = startingAt(10);
    scan("a", 11);
    assertThat(handedBy(input)).isEmpty();
    for (int old = 0; old < 100; old++) {
      scan("old" + old, 1, 2, 3);
    }

    scan("a", 1, 2);

    assertThat(handedBy(input)).containsExactly("a");
  }

  @Test
  void rowsThatWereTooFewCountOnceTheirWindowHasEnough() {
    RecomputedInput input = startingAt(Time.NEVER);
    scan("a", 1, 2, 3, 5_000_000, 5_000_001);
    assertThat(handedBy(input)).containsExactly("a");

    scan("a", 5_999_999);
    assertThat(handedBy(input)).containsExactly("a");
  }

  @Test
  void aLoneRowIsNotPassedOverOnceItsKeyIsLoaded() {
    RecomputedInput input = startingAt(Time.NEVER);
    scan("a", 1, 2, 3, 5_000_000, 5_000_001, 5_000_002);
    assertThat(handedBy(input)).containsExactly("a", "a");
  }

  @Test
  void aHotKeyIsNotQuadratic() {
    RecomputedInput input = startingAt(Time.NEVER);
    long[] work = new long[2];
    long clock = 0;
    for (int half = 0; half < 2; half++) {
      for (int i = 0; i < 4_000; i++, clock++) {
        scan("hot", clock);
        scan("cold" + clock, clock, clock + 1, clock + 2);
      }
      var _ = handedBy(input);
      work[half] = batch.work;
    }

    assertThat(work[1]).isLessThan(5 * work[0] / 2);
  }

  private RecomputedInput startingAt(long start) {
    var table = new ArrangedTable(SCHEMA, read.spec(), 0, rows);
    var input = new RecomputedInput(SCHEMA, read, table, LIMITS, Pages.HEAP, start, _ -> {});
    input.open();
    return input;
  }

  private void scan(String parcel, long... clocks) {
    for (long clock : clocks) {
      rows.append(Values.encode(List.of(parcel, clock)));
    }
  }

  private List<Object> handedBy(RecomputedInput input) {
    var parcels = new ArrayList<Object>();
    input.queueNewRows();
    while (input.hasRowsDue()) {
      var _ =
          input.siftNext(batch, (_, out) -> parcels.add(Values.decode(out.values()).getFirst()));
    }
    return parcels;
  }
}

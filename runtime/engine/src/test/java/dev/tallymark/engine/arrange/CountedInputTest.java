package dev.tallymark.engine.arrange;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.arrange.ArrangedRead;
import dev.tallymark.analyzer.arrange.ArrangedReads;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.engine.Engine;
import dev.tallymark.engine.Page;
import dev.tallymark.engine.Pages;
import dev.tallymark.engine.Values;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Roster;
import dev.tallymark.storage.MemoryFiles;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CountedInputTest {
  private static final Schema SCHEMA =
      Language.schema(
              new Source(
                  "schema",
                  ".stream scan(parcel: symbol, depot: symbol owner, at: time clock, address: symbol)"))
          .orElseThrow();

  private static final String PARCELS_BY_WINDOW =
      """
      .decl seen(p: symbol, w: time)
      seen(p, w) :- scan{parcel: p, at: t}, w = bucket(t, 10).
      .decl out(w: time, n: number)
      .output out
      out(w, n) :- seen(_, w), n = count : { seen(_, w) }.""";

  private static final String PARCELS_BY_DEPOT =
      """
      .decl seen(p: symbol, d: symbol, w: time)
      seen(p, d, w) :- scan{parcel: p, depot: d, at: t}, w = bucket(t, 10).
      .decl out(d: symbol, w: time, n: number)
      .output out
      out(d, w, n) :- seen(_, d, w), n = count : { seen(_, d, w) }.""";

  private final RowBatch batch = new RowBatch(ArrangementLimits.DEFAULT);

  @Test
  void aRowThatComesAgainAfterItsWindowWasCountedGivesNoSecondTotal() {
    CountedInput input = inputOf(PARCELS_BY_WINDOW);
    Arrangement rows = input.table().arrangement();
    rows.append(Values.encode(List.of("a", 1L)));
    rows.append(Values.encode(List.of("b", 2L)));
    input.aimAt(Cut.level(new Roster(List.of("d0")), 1, 9));
    assertThat(totalsOf(input)).containsExactly(2L);

    rows.append(Values.encode(List.of("a", 1L)));
    assertThat(totalsOf(input)).isEmpty();
    // So looks a repeat whose first copy the store has dropped.
    rows.append(Values.encode(List.of("z", 1L)));
    assertThat(totalsOf(input)).isEmpty();
  }

  @Test
  void rowsThatArePutOffAreCountedAtTheirDepotsClose() {
    CountedInput input = inputOf(PARCELS_BY_DEPOT);
    Arrangement rows = input.table().arrangement();
    Cut open = Cut.level(new Roster(List.of("d0", "d1")), 1, 0);
    input.aimAt(open);
    rows.append(Values.encode(List.of("a", "d0", 1L)));
    assertThat(totalsOf(input)).isEmpty();

    rows.append(Values.encode(List.of("b", "d1", 2L)));
    assertThat(input.hasNewRows()).isFalse();
    input.settle(open);
    assertThat(input.awaits(open.after(0, "d1", 8))).isFalse();
    assertThat(input.awaits(open.after(0, "d1", 9))).isTrue();
  }

  @Test
  void eachDepotsTotalComesWithItsOwnCloseAndOnlyOnce() {
    CountedInput input = inputOf(PARCELS_BY_DEPOT);
    Arrangement rows = input.table().arrangement();
    rows.append(Values.encode(List.of("a", "d0", 1L)));
    rows.append(Values.encode(List.of("b", "d0", 2L)));
    rows.append(Values.encode(List.of("a", "d1", 3L)));
    Cut open = Cut.level(new Roster(List.of("d0", "d1")), 1, 0);
    input.aimAt(open.after(0, "d0", 9));
    assertThat(totalsOf(input)).containsExactly(2L);

    rows.append(Values.encode(List.of("a", "d0", 1L)));
    assertThat(totalsOf(input)).isEmpty();
    input.aimAt(open.after(0, "d0", 9).after(0, "d1", 9));
    assertThat(totalsOf(input)).containsExactly(1L);
  }

  @Test
  void openWindowsAreWeighedUntilTheyAreForgotten() {
    int windows = 1_000;
    CountedInput input = inputOf(PARCELS_BY_WINDOW);
    for (long window = 0; window < windows; window++) {
      input.table().arrangement().append(Values.encode(List.of("p" + window, 10 * window)));
    }
    assertThat(totalsOf(input)).isEmpty();
    assertThat(input.bytes()).isGreaterThan(1_000L * windows);

    input.aimAt(Cut.level(new Roster(List.of("d0")), 1, 10 * windows));
    assertThat(totalsOf(input)).hasSize(windows);
    assertThat(input.bytes()).isZero();
  }

  @Test
  void aHotKeyPaysOnlyForItsRowsInEachWindow() {
    int windows = 2_000;
    int hotRows = 20_000;
    CountedInput input = inputOf(PARCELS_BY_WINDOW);
    Arrangement rows = input.table().arrangement();
    LongStream.rangeClosed(1, windows)
        .forEach(window -> rows.append(Values.encode(List.of("hot", 10 * window))));
    LongStream.range(0, hotRows).forEach(_ -> rows.append(Values.encode(List.of("hot", 0L))));
    LongStream.rangeClosed(1, windows)
        .forEach(window -> rows.append(Values.encode(List.of("hot", 10 * window + 1))));

    input.aimAt(Cut.level(new Roster(List.of("d0")), 1, 10 * windows + 9));
    assertThat(totalsOf(input)).hasSize(windows + 1).containsOnly(1L);
    assertThat(batch.work).isLessThan(10L * (hotRows + 2 * windows));
  }

  @Test
  void noStepReadsAllTheStoredRowsOfAHotKey() {
    CountedInput input = inputOf(PARCELS_BY_DEPOT);
    LongStream.range(0, 200_000)
        .forEach(
            row ->
                input
                    .table()
                    .arrangement()
                    .append(Values.encode(List.of("NOREAD", "d" + row % 50, row % 10))));
    input.queueNewRows();
    while (input.hasRowsDue()) {
      long before = batch.work;
      var _ = input.siftNext(batch, (_, _) -> true);
      assertThat(batch.work - before).isLessThan(20_000);
    }

    input.aimAt(
        Cut.level(new Roster(LongStream.range(0, 50).mapToObj(n -> "d" + n).toList()), 1, 9));
    assertThat(totalsOf(input)).hasSize(50).containsOnly(1L);
  }

  @Test
  void aSharedCountThatCrowdsTheHeapMovesToEachReadersPages() {
    var taken = new long[1];
    var crowded =
        new Pages() {
          @Override
          public Page take() {
            taken[0] += Pages.pageBytes();
            return Pages.HEAP.take();
          }

          @Override
          public void give(Page page) {
            taken[0] -= Pages.pageBytes();
          }

          @Override
          public boolean isCrowdedBy(long heapBytes) {
            return heapBytes > 1 << 20;
          }
        };
    String byName =
        """
    .decl seen(p: symbol, a: symbol, w: time)
    seen(p, a, w) :- scan{parcel: p, at: t, address: a}, w = bucket(t, 1d).
    .decl out(a: symbol, w: time, n: number)
    .output out
    out(a, w, n) :- seen(_, a, w), n = count : { seen(_, a, w) }.""";
    CountedInput closed = inputOf(byName);
    closed.close();
    Arrangement rows = closed.table().arrangement();
    List<CountedInput> inputs =
        List.of(inputOf(byName, _ -> rows, crowded), inputOf(byName, _ -> rows, crowded));
    for (long at = 0; at < 100_000; at++) {
      rows.append(
          Values.encode(
              List.of(
                  "p" + at,
                  at,
                  at + " Long Acre, London",
                  "q" + at,
                  at,
                  at + " Long Acre, London")));
      if (at % 1_000 == 999) {
        inputs.forEach(input -> assertThat(totalsOf(input)).isEmpty());
      }
    }
    assertThat(inputs).allMatch(input -> input.bytes() - input.pagedBytes() < input.bytes() / 50);
    assertThat(taken[0]).isGreaterThan(2 * 100_000 * 40);

    for (CountedInput input : inputs) {
      input.aimAt(Cut.level(new Roster(List.of("d0")), 1, 86_400_000));
      assertThat(totalsOf(input)).hasSize(100_000).allMatch(count -> count.equals(2L));
    }
    assertThat(taken[0]).isZero();
  }

  @Test
  void equalCountsAreFoldedOnceAndEachProgramTakesTheTotalsUnderItsOwnCut() {
    CountedInput first = inputOf(PARCELS_BY_WINDOW);
    CountedInput second = beside(first);
    first.table().arrangement().append(Values.encode(List.of("a", 1L, "b", 2L, "a", 11L)));
    first.aimAt(Cut.level(new Roster(List.of("d0")), 1, 19));
    assertThat(totalsOf(first)).containsExactly(2L, 1L);
    long work = batch.work;

    second.aimAt(Cut.level(new Roster(List.of("d0")), 1, 9));
    assertThat(totalsOf(second)).containsExactly(2L);
    assertThat(batch.work).isEqualTo(work);
  }

  @Test
  void aWindowThatAnotherProgramHasFoldedInChangesWhatThisOneAwaits() {
    CountedInput first = inputOf(PARCELS_BY_WINDOW);
    CountedInput second = beside(first);
    first.table().arrangement().append(Values.encode(List.of("a", 1L)));
    assertThat(totalsOf(first)).isEmpty();

    assertThat(second.awaitedClose()).isEmpty();
    assertThat(totalsOf(second)).isEmpty();
    assertThat(second.awaitedClose()).hasValue(9);
  }

  @Test
  void aProgramThatComesAfterTheTotalsWereGivenCountsForItself() {
    CountedInput first = inputOf(PARCELS_BY_WINDOW);
    first.table().arrangement().append(Values.encode(List.of("a", 1L, "b", 2L)));
    first.aimAt(Cut.level(new Roster(List.of("d0")), 1, 9));
    assertThat(totalsOf(first)).containsExactly(2L);

    CountedInput second = beside(first);
    second.aimAt(Cut.level(new Roster(List.of("d0")), 1, 9));
    assertThat(totalsOf(second)).containsExactly(2L);
  }

  private static CountedInput beside(CountedInput other) {
    return inputOf(PARCELS_BY_WINDOW, _ -> other.table().arrangement());
  }

  private static CountedInput inputOf(String program) {
    var context = new ArrangementContext(new MemoryFiles(), 1, ArrangementLimits.DEFAULT);
    return inputOf(program, read -> new Arrangement(SCHEMA, read.spec(), context));
  }

  private static CountedInput inputOf(String program, Function<ArrangedRead, Arrangement> choice) {
    return inputOf(program, choice, Pages.HEAP);
  }

  private static CountedInput inputOf(
      String program, Function<ArrangedRead, Arrangement> choice, Pages pages) {
    var layout = new Layout.Fleet(1, LocalWork.ON_SHARDS);
    Stage stage =
        Compiler.compile(SCHEMA, new Source("p", program), layout).orElseThrow().stages().get(1);
    ArrangedRead read = ArrangedReads.of(SCHEMA, stage).getFirst();
    ArrangementLimits limits = ArrangementLimits.DEFAULT;
    Arrangement rows = choice.apply(read);
    var setup = new Engine.Setup(SCHEMA, stage, Map.of(), 0);
    var input =
        new CountedInput(
            setup, read, new ArrangedTable(SCHEMA, read.spec(), 0, rows), limits, pages, true);
    input.open();
    return input;
  }

  private List<Object> totalsOf(CountedInput input) {
    var totals = new ArrayList<Object>();
    input.queueNewRows();
    while (input.hasRowsDue()) {
      var _ =
          input.siftNext(batch, (_, total) -> totals.add(Values.decode(total.values()).getLast()));
    }
    return totals;
  }
}

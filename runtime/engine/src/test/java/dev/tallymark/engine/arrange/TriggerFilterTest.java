package dev.tallymark.engine.arrange;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.arrange.ArrangedRead;
import dev.tallymark.analyzer.arrange.ArrangedReads;
import dev.tallymark.analyzer.plan.ArrangementSpec;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.engine.Values;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.seal.Time;
import dev.tallymark.storage.MemoryFiles;
import dev.tallymark.storage.row.Symbols;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which rows the programs on one arrangement sift, alone and in families. */
class TriggerFilterTest {
  private static final Schema SCHEMA =
      Language.schema(
              new Source(
                  "schema",
                  ".stream scan(parcel: symbol, depot: symbol owner, at: time clock, weight: number)"))
          .orElseThrow();
  private static final String SILENT =
      "scan{parcel: p, at: t}, !{ scan{parcel: p, at: u}, t < u, u <= t + %s }";
  private static final String MOVED =
      "scan{parcel: p, at: t, depot: d}, scan{parcel: p, at: u, depot: e}, d != e, t < u, u <= t + %s";

  private final RowBatch batch = new RowBatch(ArrangementLimits.DEFAULT);
  private final Arrangement rows =
      new Arrangement(
          SCHEMA,
          new ArrangementSpec(0, 0, List.of(0, 1, 2, 3), List.of()),
          new ArrangementContext(new MemoryFiles(), 1, ArrangementLimits.DEFAULT));

  @Test
  void theSecondProgramOfAFamilySearchesOnlyForTheRowsThatPassedItsEnvelope() {
    LongStream.of(10, 12, 14, 16, 30).forEach(at -> scan("a", "d0", at, 1));
    TriggerFilter longer = filterOf(SILENT.formatted(20), 0);
    TriggerFilter shorter = filterOf(SILENT.formatted("2 * 5"), 3);

    assertThat(survivorsOf(longer)).containsExactly(4L);
    long firstWork = batch.work;
    assertThat(survivorsOf(shorter)).containsExactly(3L, 4L);
    assertThat(batch.work - firstWork).isLessThan(firstWork / 2);

    longer.close();
    shorter.close();
    assertThat(rows.families().size()).isZero();
  }

  @Test
  void aProgramWithALooserThresholdTakesNoEarlierVerdict() {
    LongStream.of(10, 25).forEach(at -> scan("a", "d0", at, 1));
    var _ = filterOf(SILENT.formatted(21), 0);
    assertThat(survivorsOf(filterOf(SILENT.formatted(20), 0))).containsExactly(1L);

    assertThat(survivorsOf(filterOf(SILENT.formatted(10), 0))).containsExactly(0L, 1L);
    assertThat(rows.families().size()).isOne();
  }

  @Test
  void aRowThatHadNoPartnerIsSearchedAgainOnceRowsHaveCome() {
    scan("a", "d0", 10, 1);
    TriggerFilter first = filterOf(MOVED.formatted(10), 0);
    TriggerFilter second = filterOf(MOVED.formatted(20), 0);
    assertThat(survivorsOf(first)).isEmpty();

    scan("a", "d1", 25, 1);
    assertThat(survivorsOf(first)).isEmpty();
    assertThat(survivorsOf(second)).containsExactly(0L, 1L);
  }

  @Test
  void aWitnessWhoseSumOverflowsForOneProgramRefutesNothingForIt() {
    String heavier =
        "scan{parcel: p, at: t, weight: w}, !{ scan{parcel: p, at: u, weight: x}, t < u, u <= t + 9, x <= w + %s }";
    scan("a", "d0", 10, Long.MAX_VALUE - 15);
    scan("a", "d0", 11, 1);
    TriggerFilter fitting = filterOf(heavier.formatted(10), 0);
    TriggerFilter overflowing = filterOf(heavier.formatted(20), 0);

    assertThat(survivorsOf(fitting)).containsExactly(1L);
    assertThat(survivorsOf(overflowing)).containsExactly(0L, 1L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"x > w + %s", "w + %s < 0", "w + %s < u", "w + %s + 1 < x + 1"})
  void aSumThatWrapsAroundForOneProgramKeepsItsRowBesideAnother(String test) {
    String body =
        "scan{parcel: p, at: t, weight: w}, scan{parcel: p, at: u, weight: x}, t < u, u <= t + 9, "
            + test;
    scan("a", "d0", 10, Long.MAX_VALUE - 15);
    scan("a", "d0", 11, Long.MAX_VALUE - 15);
    var _ = filterOf(body.formatted(10), 0);

    assertThat(survivorsOf(filterOf(body.formatted(20), 0))).contains(0L);
  }

  @Test
  void aProgramForOneDepotLooksOnlyAtItsRowsAndSleepsThroughOthers() {
    LongStream.range(0, 40_000).forEach(at -> scan("p" + at, "d" + at % 100, at, 1));
    var _ = rows.flush();
    TriggerFilter narrow =
        filterOf(SILENT.formatted(9).replace("at: t", "at: t, depot: \"d7\""), 0);

    assertThat(survivorsOf(narrow))
        .isEqualTo(LongStream.range(0, 400).mapToObj(i -> 100 * i + 7).toList());
    assertThat(batch.work).isLessThan(400 * 10);

    var cursor = new TriggerCursor(rows, narrow, 0);
    cursor.queueNewRows(0);
    scan("a", "d8", 40_000, 1);
    assertThat(cursor.hasNewRows()).isFalse();
    scan("a", "d7", 40_000, 1);
    assertThat(cursor.hasNewRows()).isTrue();
  }

  @Test
  void aProgramForAListOfDepotsLooksOnlyAtTheirRows() {
    LongStream.range(0, 40_000).forEach(at -> scan("p" + at, "d" + at % 100, at, 1));
    var _ = rows.flush();
    TriggerFilter listed =
        filterOf(
            SILENT.formatted(9).replace("at: t}", "at: t, depot: d}, ours(d)")
                + ".\n.decl ours(d: symbol)\nours(\"d7\").\nours(\"d57\")",
            0);

    assertThat(survivorsOf(listed))
        .isEqualTo(LongStream.range(0, 800).mapToObj(i -> 50 * i + 7).toList());
    assertThat(batch.work).isLessThan(800 * 10);
  }

  @Test
  void otherWorkersSiftAheadOfALoneProgramWhichFindsTheSameRows() {
    LongStream.range(0, 40_000).forEach(at -> scan("p" + at / 10, "d0", at, 1));
    TriggerFilter lone = filterOf(SILENT.formatted(9), 0);
    List<Long> unaided = survivorsOf(lone);
    long unaidedWork = batch.work;

    var survivors = new TreeSet<Long>();
    var helpers = new RowBatch(ArrangementLimits.DEFAULT);
    var cursor = new TriggerCursor(rows, lone, 0);
    cursor.queueNewRows(0);
    while (cursor.hasRowsThrough(Time.FOR_EVER)) {
      var _ =
          cursor.siftNext(
              batch,
              Time.FOR_EVER,
              new ArrangedTable(SCHEMA, rows.spec(), 0, rows),
              survivors::add);
      cursor.offerNextRows(10_000, offer -> offer.run(helpers, () -> false));
    }

    assertThat(survivors).containsExactlyElementsOf(unaided).hasSize(4_000);
    assertThat(batch.work - unaidedWork).isLessThan(unaidedWork / 2);
  }

  @Test
  void aRowPassesOnlyWithAPartnerThatNoRowLiesBetween() {
    LongStream.of(10, 20, 30).forEach(at -> scan("steady", "d0", at, 1));
    LongStream.of(10, 20, 40).forEach(at -> scan("paused", "d0", at, 1));
    String nextIsLate =
        "scan{parcel: p, at: t}, scan{parcel: p, at: u}, t + 15 < u, u < t + 99,"
            + " !{ scan{parcel: p, at: v}, t < v, v < u }";

    assertThat(survivorsOf(filterOf(nextIsLate, 0))).isNotEmpty().isSubsetOf(4L, 5L);
  }

  @Test
  void symbolsWithOneHashAreUnequal() {
    List<String> depots = Collisions.of(Symbols::wordOf);
    scan("a", depots.getFirst(), 10, 1);
    scan("a", depots.getLast(), 11, 1);
    scan("b", depots.getLast(), 12, 1);
    scan("b", depots.getLast(), 13, 1);
    TriggerFilter moved = filterOf(MOVED.formatted(10), 0);
    assertThat(survivorsOf(moved)).containsExactly(0L, 1L);

    rows.dropOldestBelow(11);
    var _ = rows.flush();
    assertThat(survivorsOf(moved)).as("in a file").containsExactly(0L, 1L);
  }

  /** A candidate or its witness. */
  record Scan(String depot, long at, long weight) {}

  record Negation(String conditions, boolean isSketched, BiPredicate<Scan, Scan> model) {}

  private static Stream<Negation> negations() {
    BiPredicate<Scan, Scan> inTime = (a, b) -> a.at < b.at && b.at <= a.at + 600_000;
    return Stream.of(
        new Negation("t < u, u <= t + 10m", true, inTime),
        new Negation("u > t, 10m >= u - t", true, inTime),
        new Negation("t - u < 0, t - u >= 0 - 10m, u <= t + 1h", true, inTime),
        new Negation(
            "t < u, u <= t + 10m, d != e", true, inTime.and((a, b) -> !a.depot.equals(b.depot))),
        new Negation(
            "t < u, u <= t + 10m, d = e", true, inTime.and((a, b) -> a.depot.equals(b.depot))),
        new Negation(
            "t < u, u <= t + 10m, u != t + 5m",
            false,
            inTime.and((a, b) -> b.at != a.at + 300_000)),
        new Negation(
            "t < u, u <= t + 10m, u % 4m < 2m",
            false, inTime.and((_, b) -> b.at % 240_000 < 120_000)),
        new Negation(
            "t < u, u <= t + 10m, x > w", false, inTime.and((a, b) -> b.weight > a.weight)));
  }

  /** Gaps lie about both ends of the window. Two depots have one hash, and many have no code. */
  @Test
  void aSketchOfTheNextRowRefutesOnlyWhatThatRowDoes() {
    negations().forEach(negation -> new TriggerFilterTest().siftWithSketches(negation));
  }

  private void siftWithSketches(Negation negation) {
    TriggerFilter filter =
        filterOf(
            "scan{parcel: p, at: t, depot: d, weight: w}, !{ scan{parcel: p, at: u, depot: e, weight: x}, %s }"
                .formatted(negation.conditions),
            0,
            LocalWork.ALL_ON_SHARDS);
    var random = new SplittableRandom(3);
    List<String> alike = Collisions.of(Symbols::wordOf);
    long[] gaps = {-1, 0, 1, 300_000, 300_000, 300_000, 599_999, 600_000, 600_001, 630_000};
    var expected = new ArrayList<Long>();
    for (int parcel = 0; parcel < 4_000; parcel++) {
      List<String> depots = parcel % 2 == 0 ? alike : List.of("d" + parcel, "e" + parcel);
      long at = 3_600_000 + random.nextInt(3_600_000);
      List<Scan> scans =
          LongStream.of(at, at + gaps[random.nextInt(gaps.length)])
              .mapToObj(time -> new Scan(depots.get(random.nextInt(2)), time, random.nextInt(2)))
              .toList();
      for (Scan one : scans) {
        if (scans.stream().noneMatch(other -> negation.model.test(one, other))) {
          expected.add(rows.head());
        }
        scan("p" + parcel, one.depot, one.at, one.weight);
      }
    }
    assertThat(survivorsOf(filter))
        .as("%s, without sketches", negation.conditions)
        .isEqualTo(expected);

    assertThat(filter.sketchedColumns().isPresent())
        .as(negation.conditions)
        .isEqualTo(negation.isSketched);
    var user = new NextRows.User(() -> Time.NEVER, Set.of(1));
    IntStream.range(0, 4).forEach(_ -> rows.nextRows().addUser(user));
    while (rows.compactSome()) {}
    assertThat(rows.nextRows().isEmpty()).isFalse();
    assertThat(survivorsOf(filter)).as(negation.conditions).isEqualTo(expected);
  }

  @Test
  void aCandidateThatItsSketchRefutesReadsNoOtherRow() {
    TriggerFilter filter =
        filterOf(
            "scan{parcel: p, at: t, depot: d}, !{ scan{parcel: p, at: u, depot: e}, d != e, t < u, u <= t + 1h }",
            0);
    var user = new NextRows.User(() -> Time.NEVER, filter.sketchedColumns().orElseThrow());
    IntStream.range(0, 4).forEach(_ -> rows.nextRows().addUser(user));
    LongStream.range(0, 100).forEach(step -> scan("a", "d" + step % 2, step * 600_000, 1));

    // A walk from the key's last row would give up on most of them.
    assertThat(survivorsOf(filter)).containsExactly(99L);
  }

  @Test
  void aCandidateWhoseNextRowIsTooLateIsLeftToTheEngineWithNoSearch() {
    TriggerFilter filter = filterOf(SILENT.formatted("1h"), 0);
    var user = new NextRows.User(() -> Time.NEVER, Set.of());
    IntStream.range(0, 4).forEach(_ -> rows.nextRows().addUser(user));
    LongStream.of(0, 120, 30).forEach(minutes -> scan("a", "d0", minutes * 60_000, 1));

    // A search would have found the third row, and discarded the first.
    assertThat(survivorsOf(filter)).containsExactly(0L, 1L, 2L);
  }

  private void scan(String parcel, String depot, long at, long weight) {
    rows.append(Values.encode(List.of(parcel, depot, at, weight)));
  }

  private List<Long> survivorsOf(TriggerFilter filter) {
    var survivors = new TreeSet<Long>();
    var cursor = new TriggerCursor(rows, filter, 0);
    cursor.queueNewRows(0);
    while (cursor.hasRowsThrough(Time.FOR_EVER)) {
      var _ =
          cursor.siftNext(
              batch,
              Time.FOR_EVER,
              new ArrangedTable(SCHEMA, rows.spec(), 0, rows),
              survivors::add);
    }
    return List.copyOf(survivors);
  }

  private TriggerFilter filterOf(String body, long since) {
    return filterOf(body, since, body.contains("ours") ? LocalWork.ON_SHARDS : LocalWork.AT_DEPOTS);
  }

  private TriggerFilter filterOf(String body, long since, LocalWork where) {
    String program =
        ".decl found(parcel: symbol, at: time) .output found\nfound(p, t) :- " + body + ".";
    Stage stage =
        Compiler.compile(SCHEMA, new Source("p", program), new Layout.Fleet(1, where))
            .orElseThrow()
            .stages()
            .get(1);
    List<ArrangedRead> reads = ArrangedReads.of(SCHEMA, stage);
    var tables = new HashMap<String, ArrangedTable>();
    reads.forEach(
        read -> tables.put(read.relation(), new ArrangedTable(SCHEMA, read.spec(), since, rows)));
    ArrangedRead sifted =
        reads.stream().filter(read -> !read.triggers().isEmpty()).findFirst().orElseThrow();
    return new TriggerFilter(sifted, sifted.triggers(), tables, Map.of());
  }
}

package dev.tallymark.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.oracle.Answer.Row;
import dev.tallymark.oracle.naive.Derivations;
import dev.tallymark.oracle.random.IndirectNegations;
import dev.tallymark.oracle.random.LateCases;
import dev.tallymark.oracle.random.RandomCases;
import dev.tallymark.oracle.random.WindowedPrograms;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.LongFunction;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Chains of two to four random texts and tables, some with a start, and some with no hand-over.
 * Each version's plan must give what the oracle says of it, also if it is planned again midway.
 */
class DividedVersionsTest {
  private static final long BINDINGS = 100_000;
  private static final Pattern NUMBER = Pattern.compile("(?<![\\w.\"])\\d{1,2}(?![\\d\"]|\\.\\d)");

  /** The end of a window within a negation or an aggregate. */
  private static final Pattern WINDOW = Pattern.compile("(\\{ [^.]*?<=? \\w+ \\+ \\(?)\\d+");

  /** Bodies for {@code o(p, t)}, in which it is least plain what the positive facts are. */
  private static final List<String> CORNERS =
      List.of(
          "move{parcel: p, at: t}",
          "move{parcel: p, at: t}, count : { scan{parcel: p} } >= 3",
          "move{parcel: p, at: t}, count : { scan{parcel: p, at: u}, t < u, u <= t + 6 } >= 2",
          "move{parcel: p, at: t}, m = max u : { scan{parcel: p, at: u} }, m > t + 3",
          "quota(p, t), count : { scan{parcel: p} } >= 2",
          "quota(p, t), !{ scan{parcel: p, at: u}, t + 4 <= u, u <= t + 6 }",
          "quota(p, t), held(p) @ 7",
          "quota(p, t)",
          "tick(4, t), held(p) @ t",
          "quota(p, _), tick(5, t), !{ scan{parcel: p, at: u}, t - 5 < u, u <= t }",
          "scan{parcel: p, at: u}, tick(3, t), u < t, t <= u + 6, !{ move{parcel: p, at: t} }",
          "scan{parcel: p, at: s}, t = min u : { move{parcel: p, at: u}, u > s }",
          "move{at: t}, _ = max u : { scan{parcel: p, at: u}, u <= t }",
          "scan{parcel: p, due: t}, !{ move{parcel: p, at: u}, t - 2 <= u, u <= t + 4 }",
          "scan{parcel: p, at: t}, quota(p, w), !{ move{parcel: p, at: u}, t < u, u <= t + w + 3 }",
          "scan_late{parcel: p, at: t}, !{ move{parcel: p, at: u}, t < u, u <= t + 4 }",
          "scan{parcel: p, at: t}, move{parcel: p}",
          "o(q, s), pack{item: q, container: p, at: t}, s < t, t <= s + 4",
          "scan{parcel: p, at: t}, !{ o(p, s), t - 3 <= s, s < t }",
          "scan{parcel: p, at: s}, t = s / 4, n = count : { move{at: u}, u / 4 = t }, n < 3");

  private final Queue<String> failures = new ConcurrentLinkedQueue<>();
  private final AtomicInteger decidedAfterTheEnd = new AtomicInteger();

  @Test
  void windowsGrowAndShrink() {
    run(120, DividedVersionsTest::windowed, DividedVersionsTest::withOtherWindows);
  }

  @Test
  void theRulesChangeAltogether() {
    run(120, DividedVersionsTest::windowed, DividedVersionsTest::withOtherRules);
  }

  @Test
  void programsThatNegateIndirectly() {
    run(
        120,
        seed -> RandomCases.around(IndirectNegations.of(new SplittableRandom(seed)), seed),
        DividedVersionsTest::withOtherWindows);
  }

  @Test
  void thresholdsStatesTicksAndRulesWithNoFactReplaceEachOther() {
    run(
        200,
        seed -> RandomCases.around(corners(new SplittableRandom(seed)), seed),
        (_, random) -> corners(random));
  }

  @Test
  void anyProgram() {
    run(80, RandomCases::of, DividedVersionsTest::withOtherNumbers);
  }

  @Test
  void programsOverBlindedParcels() {
    run(
        80,
        seed -> RandomCases.blinded(seed % 2 == 0 ? windowed(seed) : RandomCases.of(seed)),
        DividedVersionsTest::withOtherNumbers);
  }

  @Test
  void theLatenessAndTheWindowsChange() {
    run(
        50,
        seed ->
            LateCases.of(
                seed % 2 == 0
                    ? windowed(seed)
                    : RandomCases.around(corners(new SplittableRandom(seed)), seed),
                seed),
        (old, random) ->
            LateCases.withLateness(
                withOtherWindows(old, random).replaceAll("\\.late .*", ""), random));
  }

  private void run(
      int usually, LongFunction<Case> cases, BiFunction<Case, SplittableRandom, String> edit) {
    try (var pool = new ForkJoinPool(Math.min(4, Runtime.getRuntime().availableProcessors()))) {
      pool.submit(
              () -> Campaign.seeds(usually).parallel().forEach(s -> check(cases.apply(s), s, edit)))
          .join();
    }
    assertThat(failures.stream().sorted((a, b) -> a.length() - b.length()).limit(4))
        .as("%d failures", failures.size())
        .isEmpty();
    assertThat(decidedAfterTheEnd).hasPositiveValue();
  }

  private void check(Case first, long seed, BiFunction<Case, SplittableRandom, String> edit) {
    var random = new SplittableRandom(~seed);
    var layout = new Layout.Fleet(1 + (int) (seed % 3));
    if (!isFit(first, layout)) {
      return;
    }
    long start = random.nextInt(4) == 0 ? random.nextLong(16) : Event.NEVER;
    var chain = new VersionChain(first, layout);
    Case next = first;
    try {
      for (long at : random.longs(random.nextInt(1, 4), 0, 20).distinct().sorted().toArray()) {
        next =
            random.nextInt(4) == 0
                ? withOtherTables(next, random)
                : next.withProgram(edit.apply(first, random));
        if (isFit(next, layout)) {
          chain.change(next, at, random.nextInt(10) > 0);
        }
      }
      for (int place = 0; place < chain.cases().size(); place++) {
        next = chain.cases().get(place);
        checkVersion(chain, place, start, random);
      }
    } catch (AssertionError | RuntimeException failure) {
      failures.add(
          "seed %d, start %d, %s: %s%n%s%s"
              .formatted(seed, start, chain.changes(), failure, next.program(), next.statics()));
    }
  }

  private void checkVersion(VersionChain chain, int place, long start, SplittableRandom random) {
    Case subject = chain.cases().get(place);
    List<Tenure> tenures = Tenure.of(chain.changes(), start);
    Tenure tenure = tenures.get(place);
    Oracle oracle = subject.oracle();
    Derivations all = oracle.derivations(subject.facts(), Event.horizon(subject.history()));
    Case following = chain.cases().get(Math.min(place + 1, chain.cases().size() - 1));
    Derivations next =
        tenure.kept().isEmpty()
            ? all
            : following.oracle().derivations(following.facts(), Event.horizon(following.history()));
    Derivations listed =
        following.oracle().derivations(List.of(), Event.horizon(following.history()));
    long after = tenure.after();
    long until = chain.lastStampOf(place);
    Set<Row> given = after < until ? chain.run(place, after, until, random) : Set.of();
    assertThat(given).as("version %d", place + 1).isSubsetOf(Row.all(subject.model()));
    for (String output : oracle.outputs()) {
      for (Tenure.Change change : chain.changes().stream().skip(place).limit(2).toList()) {
        assertThat(change.dividedAt().getOrDefault(output, Event.FOR_EVER))
            .as("the clock that divides %s at %d", output, change.at())
            .isGreaterThanOrEqualTo(all.leastValidClock(output, change.at()));
      }
      assertThat(List.of(all, next))
          .as("the edge of %s", output)
          .allMatch(one -> tenure.leavesNoFinalWindow(one, output));
      assertThat(subject.facts())
          .as("facts that the edge of %s loses", output)
          .noneMatch(fact -> tenure.losesAFactAtItsEdge(all, next, output, fact.clock()));
      assertThat(all.rows(output))
          .as("open ticks of %s that nobody decides", output)
          .filteredOn(values -> !given.contains(new Row(output, values)))
          .noneMatch(
              values ->
                  tenure.strands(
                      all,
                      tenures.get(Math.min(place + 1, tenures.size() - 1)),
                      next,
                      output,
                      values));
      all.rows(output)
          .forEach(
              values ->
                  checkRow(
                      new Row(output, values),
                      all,
                      tenure.mayBridge(all, next, listed, output, values),
                      tenure.forRow(output, values),
                      given));
    }
    long progress = Math.max(after, 0) + random.nextInt(1, 8);
    if (progress < until) {
      Set<Row> inTwoRuns = chain.run(place, after, progress, random);
      inTwoRuns.addAll(chain.run(place, progress, until, random));
      assertThat(inTwoRuns).as("version %d, cut at %d", place + 1, progress).isEqualTo(given);
    }
  }

  private void checkRow(
      Row row, Derivations all, boolean isPassedOver, Tenure tenure, Set<Row> given) {
    String output = row.relation();
    Set<Derivation> ways = all.of(output, row.values(), tenure.stretchOf(output));
    boolean bounded = all.hasBoundedSpan(output);
    if (!given.contains(row)) {
      assertThat(ways)
          .as("%s is lost by %s", row, tenure)
          .noneMatch(way -> tenure.owes(output, row.values(), way, bounded, Event.FOR_EVER));
    } else if (ways.stream().allMatch(way -> way.finalTime().earliest() != Event.NEVER)) {
      // A row from tables alone is in every plan, and a tally node holds it back.
      assertThat(ways)
          .as("%s is given by %s", row, tenure)
          .anyMatch(way -> tenure.mayGive(output, row.values(), way) || isPassedOver);
      if (ways.stream().allMatch(way -> way.finalTime().earliest() > tenure.endsAt())) {
        decidedAfterTheEnd.incrementAndGet();
      }
    }
  }

  private static boolean isFit(Case subject, Layout layout) {
    return Judge.compile(subject, layout).value().isPresent()
        && subject.oracle().affords(subject.facts(), Event.horizon(subject.history()), BINDINGS);
  }

  private static Case windowed(long seed) {
    return RandomCases.around(WindowedPrograms.of(new SplittableRandom(seed)), seed);
  }

  private static Case withOtherTables(Case old, SplittableRandom random) {
    var tables = RandomCases.around("", random.nextLong()).statics();
    return new Case(old.schema(), tables, old.depots(), old.program(), old.since(), old.history());
  }

  private static String withOtherWindows(Case old, SplittableRandom random) {
    return WINDOW.matcher(old.program()).replaceAll("$1" + random.nextInt(1, 10));
  }

  private static String withOtherNumbers(Case old, SplittableRandom random) {
    return NUMBER
        .matcher(old.program())
        .replaceAll(number -> random.nextInt(5) < 2 ? "" + random.nextInt(1, 8) : number.group());
  }

  /** The comment gets every stream fed. */
  private static String corners(SplittableRandom random) {
    var text =
        new StringBuilder(
            """
            // scan{} scan_late{} move{}
            .state held(p: symbol)
            +held(p) @ t :- pack{item: p, at: t}.
            -held(p) @ t :- pack{container: p, at: t}.
            .decl o(p: symbol, t: time) .output o
            """);
    random
        .ints(random.nextInt(1, 3), 0, CORNERS.size())
        .forEach(body -> text.append("o(p, t) :- %s.%n".formatted(CORNERS.get(body))));
    return text.toString();
  }

  private static String withOtherRules(Case old, SplittableRandom random) {
    List<String> outputs = old.oracle().outputs();
    return Stream.generate(() -> WindowedPrograms.of(random))
        .filter(text -> old.withProgram(text).oracle().outputs().equals(outputs))
        .findFirst()
        .orElseThrow();
  }
}

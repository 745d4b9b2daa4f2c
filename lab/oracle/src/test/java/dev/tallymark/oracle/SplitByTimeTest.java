package dev.tallymark.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.Analysis;
import dev.tallymark.analyzer.Analyzer;
import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.lookback.ExactStamps;
import dev.tallymark.analyzer.lookback.RunScope;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.analyzer.plan.PlanCodec;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Relation;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.oracle.Answer.Row;
import dev.tallymark.oracle.random.IndirectNegations;
import dev.tallymark.oracle.random.RandomCases;
import dev.tallymark.oracle.random.ValuelessWaits;
import dev.tallymark.oracle.random.WindowedPrograms;
import dev.tallymark.seal.Time;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;

/**
 * Random programs, run for the answers between two times. Which rows come must not depend on the
 * order of messages or on the layout, and two runs that meet must give what one run would.
 */
class SplitByTimeTest {
  private static final long BINDINGS = 300_000;

  private final Queue<String> failures = new ConcurrentLinkedQueue<>();
  private final AtomicInteger inexact = new AtomicInteger();

  @Test
  void anyProgram() {
    run(250, RandomCases::of);
    assertThat(inexact.get()).as("inexact, with answers on both sides").isGreaterThan(10);
  }

  @Test
  void programsWithExtremeNumbers() {
    run(100, RandomCases::extreme);
  }

  @Test
  void programsWhoseWindowsAreBounded() {
    run(100, seed -> RandomCases.around(WindowedPrograms.of(new SplittableRandom(seed)), seed));
  }

  @Test
  void programsWhoseWaitsHaveNoValueForSomeRows() {
    run(60, ValuelessWaits::of);
  }

  @Test
  void programsThatNegateIndirectly() {
    run(100, seed -> RandomCases.around(IndirectNegations.of(new SplittableRandom(seed)), seed));
  }

  /** The guard of its look-back rules out an overflow, which would let its maximum stream. */
  @Test
  void aGuardDoesNotChangeWhatAnAggregateWaitsFor() {
    check(RandomCases.extreme(1037), 1037);
    assertThat(failures).isEmpty();
  }

  /** Blinding splits the relation, and the part with the parcels has the shorter window. */
  @Test
  void aRewriteForBlindingDoesNotChangeWhatANegationWaitsFor() {
    String program =
        """
        .decl limit(p: symbol, t: time, x: time)
        limit(p, t, t + 1) :- move{parcel: p, at: t}.
        limit(p, t, t + 6) :- quota(p, _), t = range(0, 2).
        .decl out(p: symbol) .output out
        out(p) :- scan{parcel: p, at: t}, !{ limit(q, t, x), pack{item: q, at: u}, t < u, u <= x }.
        """;
    for (long seed = 0; seed < 40; seed++) {
      check(RandomCases.blinded(RandomCases.around(program, seed)), seed);
    }
    assertThat(failures.stream().limit(1)).isEmpty();
  }

  @Test
  void anOutputMayHoldAConstantBesideParcelsAndOpenValues() {
    String program =
        """
        .decl out(name: symbol) .output out
        out("header").
        out(p) :- move{parcel: p, at: t}, !{ move{parcel: p, at: u}, t < u, u < t + 2 }.
        out(d) :- move{depot: d, at: t}, !{ pack{at: u}, t < u, u < t + 2 }.
        """;
    for (long seed = 0; seed < 10; seed++) {
      check(RandomCases.blinded(RandomCases.around(program, seed)), seed);
    }
    assertThat(failures.stream().limit(1)).isEmpty();
  }

  /** The guard of a start joins the threshold's members to the rule, away from the depots. */
  @Test
  void aThresholdMayTestABlindedValueOfItsRule() {
    for (String rule :
        List.of(
            "pack{at: t, item: i, container: p}, count : { quota(i, _), move{at: u}, t < u, u < t + 5 } >= 1",
            "pack{at: t, container: p}, count : { quota(p, n), move{at: u}, t < u, u < t + 5 } >= 2",
            "scan{parcel: p, at: t}, count : { move{at: u}, t < u, u < t + 5, p != \"a\" } >= 2",
            "quota(p, _), count : { move{parcel: p, at: t}, !{ named(p, u), u < t } } >= 1")) {
      String program =
          """
          .decl named(p: symbol, t: time)
          named("a", t) :- scan{at: t}.
          .decl out(p: symbol) .output out
          out(p) :- %s.
          """;
      for (long seed = 0; seed < 10; seed++) {
        check(RandomCases.blinded(RandomCases.around(program.formatted(rule), seed)), seed);
      }
    }
    assertThat(failures.stream().limit(1)).isEmpty();
  }

  @Test
  void aGuardAgreesWithAWaitThatLeavesSixtyFourBits() {
    String program =
        """
        .decl out(t: time) .output out
        out(t) :- scan{parcel: p, at: t, weight: n, due: x},
                  !{ move{parcel: p, at: u}, t < u, u <= %s }.
        """;
    for (String end : List.of("t + n * 3", "x + 4", "t - n, u <= x - 4")) {
      for (long seed = 0; seed < 25; seed++) {
        check(RandomCases.extremeAround(program.formatted(end), seed), seed);
      }
    }
    assertThat(failures.stream().limit(1)).isEmpty();
  }

  private void run(int usually, LongFunction<Case> cases) {
    try (var pool = new ForkJoinPool(Math.min(3, Runtime.getRuntime().availableProcessors()))) {
      pool.submit(() -> Campaign.seeds(usually).parallel().forEach(s -> check(cases.apply(s), s)))
          .join();
    }
    failures.forEach(failure -> System.out.println(failure.lines().findFirst().orElseThrow()));
    assertThat(failures.stream().sorted(Comparator.comparingInt(String::length)).limit(2))
        .as("%d failures", failures.size())
        .isEmpty();
  }

  private void check(Case drawn, long seed) {
    var random = new SplittableRandom(seed);
    Layout fleet = new Layout.Fleet(1 + (int) seed % 3);
    long horizon = Event.horizon(drawn.history());
    if (horizon < 0
        || Judge.compile(drawn, fleet).value().isEmpty()
        || !drawn.oracle().affords(drawn.facts(), horizon, BINDINGS)) {
      return;
    }
    long middle = random.nextLong(0, horizon + 1);
    long start = random.nextLong(-1, middle);
    try {
      Set<Row> all = answers(drawn, fleet, start, Time.FOR_EVER, random);
      assertThat(answers(drawn, new Layout.OneProcess(), start, Time.FOR_EVER, random))
          .as("in another order")
          .isEqualTo(all);
      Set<Row> after = answers(drawn, fleet, middle, Time.FOR_EVER, random);
      Set<Row> both = answers(drawn, fleet, start, middle, random);
      both.addAll(after);
      assertThat(both).as("in two runs").isEqualTo(all);
      if (!after.isEmpty() && !after.containsAll(all) && !isExact(drawn)) {
        inexact.incrementAndGet();
      }
    } catch (AssertionError | RuntimeException failure) {
      failures.add("seed %d, %d, %d: %s%n%s".formatted(seed, start, middle, failure, drawn));
    }
  }

  private static boolean isExact(Case drawn) {
    return ExactStamps.holdFor(
        Language.check(schemaOf(drawn), sourceOf(drawn)).then(Analyzer::analyze).orElseThrow());
  }

  private static Set<Row> answers(
      Case drawn, Layout layout, long start, long until, SplittableRandom random) {
    OptionalLong since = drawn.since() == 0 ? OptionalLong.empty() : OptionalLong.of(drawn.since());
    var startPoint = new StartPoint(start, since, RunScope.WHOLE.endingAt(until));
    Compiler.Compiled compiled =
        Compiler.compile(schemaOf(drawn), sourceOf(drawn), layout, startPoint).orElseThrow();
    Plan plan = PlanCodec.decode(PlanCodec.encode(compiled.plan()), schemaOf(drawn));
    long earliest = compiled.lookBack().earliest();
    var subject =
        new Case(
            drawn.schema(),
            drawn.statics(),
            drawn.depots(),
            drawn.program(),
            earliest,
            drawn.history());
    var kept = new LinkedHashSet<Row>();
    var dropped = new LinkedHashSet<Row>();
    Consumer<Answer> keep =
        answer -> {
          long stamp = answer.stamp();
          (stamp == Time.NEVER || (start < stamp && stamp <= until) ? kept : dropped)
              .add(answer.row());
        };
    Runner runner =
        layout instanceof Layout.Fleet(int shards, _, _, _, _)
            ? new Fleet(subject, plan, shards, random, keep)
            : new OneProcess(subject, plan, random, keep);
    runner.announce();
    subject.history().forEach(runner::take);
    for (Relation stream : plan.schema().streams()) {
      subject.depots().forEach(d -> runner.take(new Event.Close(stream.name(), d, Event.FOR_EVER)));
    }
    runner.settle();
    assertThat(hasExactOutputs(drawn, dropped))
        .as("only a row that fixes its stamp is dropped: %s", dropped)
        .isTrue();
    return kept;
  }

  private static boolean hasExactOutputs(Case drawn, Set<Row> rows) {
    Analysis analysis =
        Language.check(schemaOf(drawn), sourceOf(drawn)).then(Analyzer::analyze).orElseThrow();
    return rows.stream().map(Row::relation).distinct().allMatch(new ExactStamps(analysis)::isExact);
  }

  private static Schema schemaOf(Case drawn) {
    return Language.schema(new Source("schema.dl", drawn.schema())).orElseThrow();
  }

  private static Source sourceOf(Case drawn) {
    return new Source("program.dl", drawn.program());
  }
}

package dev.tallymark.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.Compiler;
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
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Roster;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Random programs, deployed at a random start. Every answer must be in the naive model of all
 * facts, and every answer of that model must come unless it was final at the start.
 */
class StartTest {
  private static final long BINDINGS = 300_000;

  private final Queue<String> failures = new ConcurrentLinkedQueue<>();
  private final AtomicInteger cutShort = new AtomicInteger();
  private final AtomicInteger rewritten = new AtomicInteger();

  @Test
  void anyProgram() {
    run(600, RandomCases::of);
  }

  @Test
  void programsWithALateness() {
    int cases = run(250, LateProgramsTest::late);
    assertThat(cutShort.get()).as("with answers, on part of the facts").isGreaterThan(cases / 20);
  }

  @Test
  void programsWithExtremeNumbers() {
    run(300, RandomCases::extreme);
  }

  @Test
  void programsWhoseWindowsAreBounded() {
    int cases =
        run(600, seed -> RandomCases.around(WindowedPrograms.of(new SplittableRandom(seed)), seed));
    // A look-back that always took everything would pass the rest.
    assertThat(cutShort.get()).as("with answers, on part of the facts").isGreaterThan(cases / 5);
    assertThat(rewritten.get()).as("with a guard or a filter").isGreaterThan(cases / 10);
  }

  @Test
  void programsWhoseWaitsHaveNoValueForSomeRows() {
    run(100, ValuelessWaits::of);
  }

  @Test
  void programsThatNegateIndirectly() {
    int cases =
        run(
            300,
            seed -> RandomCases.around(IndirectNegations.of(new SplittableRandom(seed)), seed));
    assertThat(cutShort.get()).as("with answers, on part of the facts").isGreaterThan(cases / 5);
  }

  @Test
  void programsWithCalendarsPercentilesAndSlidingWindows() {
    int cases = run(300, seed -> RandomCases.around(EverydayProgramsTest.program(seed), seed));
    assertThat(cutShort.get()).as("with answers, on part of the facts").isGreaterThan(cases / 10);
  }

  @Test
  void aRowOfConstantsWhoseWindowHasNoEnd() {
    String program =
        """
        .decl seen(p: symbol, t: time)
        seen(p, 2) :- quota(p, _).
        seen(p, t) :- move{parcel: p, at: t}.
        .decl out(p: symbol) .output out
        out(p) :- seen(p, t), quota(p, n), !{ move{at: u}, u < t + 4 / n }.
        """;
    for (long seed = 0; seed < 40; seed++) {
      check(RandomCases.around(program, seed).withHistory(List.of()), seed);
    }
    assertThat(failures).isEmpty();
  }

  /** The look-back finds no use for any of these rules, since their windows end before it. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "out(p, n) :- quota(p, n), !{ region(d, \"nowhere\"), scan{depot: d, at: t}, t < -1 }.",
        "out(p, n) :- quota(p, n), count : { scan{at: t}, t < -1 } >= n.",
        "out(p, n) :- quota(p, n), !{ scan{at: t}, t < min(-1, 4 / n) }.",
        """
        out(p, n) :- quota(p, n), !{ out(_, m), m < n },
                     0 = sum w : { region(d, "nowhere"), scan{depot: d, at: t, weight: w}, t < -1 }.""",
        """
        .decl quiet(p: symbol)
        quiet(p) :- quota(p, 1), !{ region(d, "nowhere"), scan{depot: d, at: t}, t < -1 }.
        out(p, n) :- quota(p, n), !quiet(p)."""
      })
  void aRowThatWaitsForNobodyComesAfterAnyStart(String rules) {
    String program = ".decl out(p: symbol, n: number) .output out\n" + rules;
    for (long seed = 0; seed < 12; seed++) {
      Case subject = RandomCases.around(program, seed);
      assertThat(Judge.compile(subject, new Layout.OneProcess()).value()).isPresent();
      check(subject, seed);
    }
    assertThat(failures).isEmpty();
  }

  @Test
  void aFactAfterTheStartWhoseWindowHasNoEnd() {
    String program =
        """
        .decl out(p: symbol) .output out
        out(p) :- scan{parcel: p, at: t, weight: n},
                  !{ move{parcel: p, at: u}, t < u, u <= max(t + 1, t + 4 / n) }.
        """;
    for (long seed = 0; seed < 40; seed++) {
      check(RandomCases.around(program, seed), seed);
    }
    assertThat(failures).isEmpty();
  }

  private int run(int usually, LongFunction<Case> cases) {
    try (var pool = new ForkJoinPool(Math.min(4, Runtime.getRuntime().availableProcessors()))) {
      pool.submit(() -> Campaign.seeds(usually).parallel().forEach(s -> check(cases.apply(s), s)))
          .join();
    }
    System.out.printf("%s cut short, %s rewritten%n", cutShort, rewritten);
    assertThat(failures.stream().limit(3)).as("%d failures", failures.size()).isEmpty();
    return (int) Campaign.seeds(usually).count();
  }

  private void check(Case drawn, long seed) {
    var random = new SplittableRandom(seed);
    Layout layout = seed % 2 == 0 ? new Layout.OneProcess() : new Layout.Fleet(1 + (int) seed % 3);
    long horizon = Event.horizon(drawn.history());
    if (Judge.compile(drawn, layout).value().isEmpty()
        || !drawn.oracle().affords(drawn.facts(), horizon, BINDINGS)) {
      return;
    }
    var startPoint =
        new StartPoint(
            random.nextLong(-1, Math.max(0, horizon) + 2),
            drawn.since() == 0 ? OptionalLong.empty() : OptionalLong.of(drawn.since()));
    Schema schema = Language.schema(new Source("schema.dl", drawn.schema())).orElseThrow();
    var source = new Source("program.dl", drawn.program());
    Compiler.Compiled compiled = Compiler.compile(schema, source, layout, startPoint).orElseThrow();
    long earliest = compiled.lookBack().earliest();

    Plan stored = PlanCodec.decode(PlanCodec.encode(compiled.plan()), schema);
    Set<Row> answers = play(since(drawn, earliest), stored, layout, random);
    Set<Row> model = Row.all(drawn.model());
    var wrong = new ArrayList<>(answers);
    wrong.removeAll(model);
    var missing = new ArrayList<>(model);
    missing.removeAll(answers);
    missing.removeAll(mayBeLeftOut(drawn, startPoint.start()));
    if (!wrong.isEmpty() || !missing.isEmpty()) {
      failures.add(
          "seed %d, %s, %s: wrong %s, missing %s%n%s"
              .formatted(seed, layout, compiled.lookBack(), wrong, missing, drawn));
    }
    if (!answers.isEmpty() && drawn.facts().stream().anyMatch(f -> f.clock() < earliest)) {
      cutShort.incrementAndGet();
    }
    var rules = Language.check(schema, source).orElseThrow().rules();
    if (!compiled.analysis().program().rules().equals(rules)) {
      rewritten.incrementAndGet();
    }
  }

  /** What {@code eval} gives on the facts and closes up to the start, but not before any close. */
  private static Set<Row> mayBeLeftOut(Case subject, long start) {
    Plan plan = Judge.compile(subject, new Layout.OneProcess()).orElseThrow();
    List<Fact> early = subject.facts().stream().filter(fact -> fact.clock() <= start).toList();
    Set<Row> rows = OneProcess.batch(subject, plan, early, level(subject, plan, start));
    rows.removeAll(OneProcess.batch(subject, plan, List.of(), level(subject, plan, Time.NEVER)));
    return rows;
  }

  private static Cut level(Case subject, Plan plan, long through) {
    return Cut.level(new Roster(subject.depots()), plan.schema().streams().size(), through);
  }

  private static Set<Row> play(Case subject, Plan plan, Layout layout, SplittableRandom random) {
    var rows = new LinkedHashSet<Row>();
    Runner runner =
        layout instanceof Layout.Fleet(int shards, _, _, _, _)
            ? new Fleet(subject, plan, shards, random, answer -> rows.add(answer.row()))
            : new OneProcess(subject, plan, random, answer -> rows.add(answer.row()));
    runner.announce();
    subject.history().forEach(runner::take);
    for (Relation stream : plan.schema().streams()) {
      subject.depots().forEach(d -> runner.take(new Event.Close(stream.name(), d, Event.FOR_EVER)));
    }
    runner.settle();
    return rows;
  }

  private static Case since(Case c, long since) {
    return new Case(c.schema(), c.statics(), c.depots(), c.program(), since, c.history());
  }
}

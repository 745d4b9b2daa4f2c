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
import dev.tallymark.language.core.Result;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.oracle.Answer.Row;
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
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;

/**
 * Random programs, run for the answers between two times on all the facts, in any order. Those with
 * stamps up to the end must be just what {@code eval} gives on the facts and closes up to it.
 */
class EndTest {
  private static final long BINDINGS = 300_000;

  private final Queue<String> failures = new ConcurrentLinkedQueue<>();
  private final AtomicInteger exact = new AtomicInteger();
  private final AtomicInteger guarded = new AtomicInteger();
  private final AtomicInteger refused = new AtomicInteger();

  @Test
  void anyProgram() {
    run(400, RandomCases::of);
    assertThat(guarded.get()).as("guarded, with answers on both sides").isGreaterThan(30);
  }

  @Test
  void programsWhoseWindowsAreBounded() {
    run(200, seed -> RandomCases.around(WindowedPrograms.of(new SplittableRandom(seed)), seed));
    assertThat(exact.get()).as("exact, with answers on both sides").isGreaterThan(5);
  }

  @Test
  void programsWhoseWaitsHaveNoValueForSomeRows() {
    run(100, ValuelessWaits::of);
  }

  @Test
  void aWaitForADepotWhoseNameHasNoValue() {
    String program =
        """
        .decl out(p: symbol) .output out
        out(p) :- scan{parcel: p, at: t, weight: n},
                  !{ move{depot: cat("d00", to_string(2 / n)), at: u}, t < u, u <= t + 4 }.
        """;
    for (long seed = 0; seed < 60; seed++) {
      check(RandomCases.around(program, seed), seed);
    }
    assertThat(failures).isEmpty();
  }

  private void run(int usually, LongFunction<Case> cases) {
    try (var pool = new ForkJoinPool(Math.min(4, Runtime.getRuntime().availableProcessors()))) {
      pool.submit(() -> Campaign.seeds(usually).parallel().forEach(s -> check(cases.apply(s), s)))
          .join();
    }
    System.out.printf("%s exact, %s guarded, %s refused%n", exact, guarded, refused);
    assertThat(failures.stream().limit(3)).as("%d failures", failures.size()).isEmpty();
    assertThat(refused.get()).as("refused").isLessThan((int) Campaign.seeds(usually).count() / 100);
  }

  private void check(Case drawn, long seed) {
    var random = new SplittableRandom(seed);
    Layout layout = seed % 2 == 0 ? new Layout.OneProcess() : new Layout.Fleet(1 + (int) seed % 3);
    long horizon = Event.horizon(drawn.history());
    if (horizon < 0
        || Judge.compile(drawn, layout).value().isEmpty()
        || !drawn.oracle().affords(drawn.facts(), horizon, BINDINGS)) {
      return;
    }
    long until = random.nextLong(0, horizon + 1);
    long start = random.nextBoolean() ? Time.NEVER : random.nextLong(-1, until);
    Schema schema = Language.schema(new Source("schema.dl", drawn.schema())).orElseThrow();
    var source = new Source("program.dl", drawn.program());
    var tables = new TreeMap<String, String>();
    var statics = new TreeMap<String, List<List<Object>>>();
    drawn.statics().keySet().forEach(name -> tables.put(name, RunScope.tableName(name, seed)));
    drawn.statics().forEach((name, rows) -> statics.put(RunScope.tableName(name, seed), rows));
    var startPoint =
        new StartPoint(
            start,
            drawn.since() == 0 ? OptionalLong.empty() : OptionalLong.of(drawn.since()),
            new RunScope(until, tables, List.of()));
    Result<Compiler.Compiled> result = Compiler.compile(schema, source, layout, startPoint);
    if (!(result.value().orElse(null) instanceof Compiler.Compiled compiled)) {
      System.out.println("seed " + seed + " is refused: " + result.diagnostics().getFirst().code());
      refused.incrementAndGet();
      return;
    }
    long earliest = compiled.lookBack().earliest();
    var subject =
        new Case(
            drawn.schema(), statics, drawn.depots(), drawn.program(), earliest, drawn.history());
    Plan stored = PlanCodec.decode(PlanCodec.encode(compiled.plan()), schema);
    Set<Row> answers = play(subject, stored, layout, random, until);
    Set<Row> due = finalThrough(drawn, until);
    var wrong = new ArrayList<>(answers);
    wrong.removeAll(due);
    var missing = new ArrayList<>(due);
    missing.removeAll(answers);
    missing.removeAll(start == Time.NEVER ? Set.of() : finalThrough(drawn, start));
    if (!wrong.isEmpty() || !missing.isEmpty()) {
      failures.add(
          "seed %d, %s, %s: wrong %s, missing %s%n%s"
              .formatted(seed, layout, startPoint, wrong, missing, drawn));
    }
    if (!answers.isEmpty() && !due.containsAll(Row.all(drawn.model()))) {
      Analysis whole = Language.check(schema, source).then(Analyzer::analyze).orElseThrow();
      (ExactStamps.holdFor(whole) ? exact : guarded).incrementAndGet();
    }
  }

  private static Set<Row> finalThrough(Case subject, long through) {
    Plan plan = Judge.compile(subject, new Layout.OneProcess()).orElseThrow();
    List<Fact> early = subject.facts().stream().filter(fact -> fact.clock() <= through).toList();
    Cut cut = Cut.level(new Roster(subject.depots()), plan.schema().streams().size(), through);
    return OneProcess.batch(subject, plan, early, cut);
  }

  private static Set<Row> play(
      Case subject, Plan plan, Layout layout, SplittableRandom random, long until) {
    var rows = new LinkedHashSet<Row>();
    Consumer<Answer> keep =
        answer -> {
          if (answer.stamp() <= until) {
            rows.add(answer.row());
          }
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
    return rows;
  }
}

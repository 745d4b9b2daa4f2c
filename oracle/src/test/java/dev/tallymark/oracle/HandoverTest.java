package dev.tallymark.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.lookback.Predecessor;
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
import dev.tallymark.oracle.random.WindowedPrograms;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Random programs, each replaced by the same with other windows. No row may fall between. */
class HandoverTest {
  private static final long BINDINGS = 300_000;

  /** The end of a window within a negation or an aggregate. */
  private static final Pattern WINDOW = Pattern.compile("(\\{ [^.]*?<=? \\w+ \\+ )\\d+");

  private final List<String> failures = new ArrayList<>();
  private int handedOver;

  @Test
  void programsWhoseWindowsAreBounded() {
    run(seed -> RandomCases.around(WindowedPrograms.of(new SplittableRandom(seed)), seed));
  }

  @Test
  void programsThatNegateIndirectly() {
    run(seed -> RandomCases.around(IndirectNegations.of(new SplittableRandom(seed)), seed));
  }

  @Test
  void aTickMayBeEarlierThanEveryFactThatTheOldRulesRead() {
    check(RandomCases.around(WindowedPrograms.of(new SplittableRandom(326)), 326), 326);
    assertThat(failures).isEmpty();
  }

  @Test
  void aRunThatIsPlannedAgainOrCutShortLosesNothing() {
    Campaign.seeds(40)
        .forEach(
            seed ->
                checkChain(
                    RandomCases.around(WindowedPrograms.of(new SplittableRandom(seed)), seed),
                    seed));
    assertThat(failures.stream().limit(2)).as("%d failures", failures.size()).isEmpty();
  }

  /** Three versions, of which the last is planned again from a progress. */
  private void checkChain(Case drawn, long seed) {
    var random = new SplittableRandom(seed);
    List<Case> versions =
        Stream.of(9, 1 + random.nextInt(4), 1 + random.nextInt(6))
            .map(
                window ->
                    with(
                        drawn,
                        WINDOW.matcher(drawn.program()).replaceAll("$1" + window),
                        drawn.since()))
            .toList();
    Layout layout = new Layout.Fleet(1 + (int) seed % 3);
    long horizon = Event.horizon(drawn.history());
    if (horizon < 0 || !versions.stream().allMatch(one -> isFit(one, layout, horizon))) {
      return;
    }
    long first = random.nextLong(0, horizon + 1);
    long second = first + 1 + random.nextInt(4);
    long progress = second + 1 + random.nextInt(4);
    var one = new Predecessor(versions.get(0).program(), 0, RunScope.WHOLE.tables(), first);
    var two = new Predecessor(versions.get(1).program(), 0, RunScope.WHOLE.tables(), second);
    RunScope middle = RunScope.WHOLE.after(List.of(one)).endingAt(second);
    RunScope last = RunScope.WHOLE.after(List.of(two, one));
    Set<Row> given = answers(versions.get(2), layout, second, last, random);
    Set<Row> inTwoRuns = answers(versions.get(2), layout, second, last.endingAt(progress), random);
    inTwoRuns.addAll(answers(versions.get(2), layout, progress, last, random));
    boolean differs = !inTwoRuns.equals(given);
    given.addAll(answers(versions.get(1), layout, first, middle, random));
    given.addAll(
        answers(versions.get(0), layout, Time.NEVER, RunScope.WHOLE.endingAt(first), random));
    Set<Row> lost = Row.all(versions.get(0).model());
    versions.forEach(version -> lost.retainAll(Row.all(version.model())));
    lost.removeAll(given);
    lost.removeIf(row -> row.values().stream().noneMatch(Long.class::isInstance));
    if (differs || !lost.isEmpty()) {
      failures.add(
          "seed %d at %d, %d and %d: lost %s, two runs differ from one: %s%n%s"
              .formatted(seed, first, second, progress, lost, differs, versions.get(2).program()));
    }
  }

  private void run(LongFunction<Case> cases) {
    Campaign.seeds(120).forEach(seed -> check(cases.apply(seed), seed));
    assertThat(failures.stream().limit(2)).as("%d failures", failures.size()).isEmpty();
    assertThat(handedOver).as("with rows that were handed over").isPositive();
  }

  private void check(Case drawn, long seed) {
    var random = new SplittableRandom(seed);
    Case old = with(drawn, WINDOW.matcher(drawn.program()).replaceAll("$16"), drawn.since());
    Case next = with(drawn, WINDOW.matcher(drawn.program()).replaceAll("$11"), drawn.since());
    Layout layout = new Layout.Fleet(1 + (int) seed % 3);
    long horizon = Event.horizon(drawn.history());
    if (horizon < 0 || !isFit(old, layout, horizon) || !isFit(next, layout, horizon)) {
      return;
    }
    long at = random.nextLong(0, horizon + 1);
    var predecessor = new Predecessor(old.program(), 0, RunScope.WHOLE.tables(), at);
    Set<Row> given = answers(old, layout, Time.NEVER, RunScope.WHOLE.endingAt(at), random);
    given.addAll(answers(next, layout, at, RunScope.WHOLE, random));
    Set<Row> added = answers(next, layout, at, RunScope.WHOLE.after(List.of(predecessor)), random);
    Set<Row> both = Row.all(old.model());
    both.retainAll(Row.all(next.model()));
    Set<Row> lost = new LinkedHashSet<>(both);
    lost.removeAll(given);
    lost.removeAll(added);
    // A row with no time may follow in each version from quite another candidate.
    lost.removeIf(row -> row.values().stream().noneMatch(Long.class::isInstance));
    added.removeAll(given);
    handedOver += added.isEmpty() ? 0 : 1;
    added.removeAll(both);
    if (!lost.isEmpty() || !added.isEmpty()) {
      failures.add(
          "seed %d at %d: lost %s, wrong %s%n%s".formatted(seed, at, lost, added, old.program()));
    }
  }

  private static boolean isFit(Case subject, Layout layout, long horizon) {
    return Judge.compile(subject, layout).value().isPresent()
        && subject.oracle().affords(subject.facts(), horizon, BINDINGS);
  }

  private static Case with(Case drawn, String program, long since) {
    return new Case(
        drawn.schema(), drawn.statics(), drawn.depots(), program, since, drawn.history());
  }

  private static Set<Row> answers(
      Case drawn, Layout layout, long start, RunScope scope, SplittableRandom random) {
    OptionalLong since = drawn.since() == 0 ? OptionalLong.empty() : OptionalLong.of(drawn.since());
    Schema schema = Language.schema(new Source("schema.dl", drawn.schema())).orElseThrow();
    var source = new Source("program.dl", drawn.program());
    Compiler.Compiled compiled =
        Compiler.compile(schema, source, layout, new StartPoint(start, since, scope)).orElseThrow();
    Plan plan = PlanCodec.decode(PlanCodec.encode(compiled.plan()), schema);
    Case subject = with(drawn, drawn.program(), compiled.lookBack().earliest());
    var kept = new LinkedHashSet<Row>();
    Consumer<Answer> keep =
        answer -> {
          long stamp = answer.stamp();
          if (stamp == Time.NEVER || (start < stamp && stamp <= scope.until())) {
            kept.add(answer.row());
          }
        };
    Runner runner = new Fleet(subject, plan, ((Layout.Fleet) layout).shards(), random, keep);
    runner.announce();
    subject.history().forEach(runner::take);
    for (Relation stream : plan.schema().streams()) {
      subject.depots().forEach(d -> runner.take(new Event.Close(stream.name(), d, Event.FOR_EVER)));
    }
    runner.settle();
    return kept;
  }
}

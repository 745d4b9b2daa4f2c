package dev.tallymark.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.oracle.Answer.Row;
import dev.tallymark.oracle.naive.Derivations;
import dev.tallymark.oracle.random.IndirectNegations;
import dev.tallymark.oracle.random.RandomCases;
import dev.tallymark.oracle.random.WindowedPrograms;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;

/** The oracle and the engine work out when a derivation is final in unrelated ways, and agree. */
class FinalTimesTest {
  private static final long BINDINGS = 100_000;

  private final List<String> failures = new ArrayList<>();
  private int rows;
  private int exact;

  @Test
  void anyProgram() {
    run(RandomCases::of);
  }

  @Test
  void programsWhoseWindowsAreBounded() {
    run(seed -> RandomCases.around(WindowedPrograms.of(new SplittableRandom(seed)), seed));
  }

  @Test
  void programsThatNegateIndirectly() {
    run(seed -> RandomCases.around(IndirectNegations.of(new SplittableRandom(seed)), seed));
  }

  @Test
  void programsWithALateness() {
    run(LateProgramsTest::late);
  }

  private void run(LongFunction<Case> cases) {
    Campaign.seeds(200).forEach(seed -> check(cases.apply(seed), seed));
    System.out.printf("%d of %d rows have exact times%n", exact, rows);
    assertThat(failures.stream().limit(6)).as("%d failures", failures.size()).isEmpty();
    // Bounds that said nothing would pass the rest.
    assertThat(exact).isGreaterThan(rows / 3);
  }

  private void check(Case subject, long seed) {
    long horizon = Event.horizon(subject.history());
    Optional<Plan> plan = Judge.compile(subject, new Layout.OneProcess()).value();
    if (plan.isEmpty() || !subject.oracle().affords(subject.facts(), horizon, BINDINGS)) {
      return;
    }
    Derivations derivations = subject.oracle().derivations(subject.facts(), horizon);
    for (Answer answer : answers(subject, plan.get(), seed)) {
      Row row = answer.row();
      Set<Derivation> ways = derivations.of(row.relation(), row.values());
      List<FinalTime> times = ways.stream().map(Derivation::finalTime).distinct().toList();
      rows++;
      exact += times.stream().allMatch(FinalTime::isExact) ? 1 : 0;
      long stamp = answer.stamp();
      if (times.stream().noneMatch(time -> time.earliest() <= stamp && stamp <= time.latest())) {
        failures.add(
            "seed %d: %s is final at %d, not %s%n%s"
                .formatted(seed, row, stamp, times, subject.program()));
        return;
      }
    }
  }

  private static List<Answer> answers(Case subject, Plan plan, long seed) {
    var answers = new ArrayList<Answer>();
    var runner = new OneProcess(subject, plan, new SplittableRandom(seed), answers::add);
    runner.announce();
    subject.history().forEach(runner::take);
    for (var stream : plan.schema().streams()) {
      subject.depots().forEach(d -> runner.take(new Event.Close(stream.name(), d, Event.FOR_EVER)));
    }
    runner.settle();
    return answers;
  }
}

package dev.tallymark.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.Plan;
import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Result;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Judges the cases of a run of seeds, and shrinks the first failures of each kind. {@code
 * -Dtallymark.cases=N} and {@code -Dtallymark.seed=S} ask for a longer run, or another.
 */
final class Campaign {
  private static final int SHRUNK_OF_EACH_KIND = Integer.getInteger("tallymark.shrink", 2);
  private static final int THREADS = Math.min(6, Runtime.getRuntime().availableProcessors());
  private static final long BINDINGS = 300_000;
  private static final int SCHEDULES_WHILE_SHRINKING = 3;

  /** The planner's checks of its own work, which no program should ever reach. */
  private static final List<String> LAST_DEFENCES = List.of("private-leak", "blinded-leak");

  private final LongFunction<Case> cases;
  private final LongFunction<Layout> layouts;
  private final Map<String, NavigableSet<Long>> refusals = new ConcurrentSkipListMap<>();
  private final Map<String, NavigableSet<Long>> failures = new ConcurrentSkipListMap<>();
  private final AtomicInteger accepted = new AtomicInteger();
  private final AtomicInteger answered = new AtomicInteger();
  private final AtomicInteger sealed = new AtomicInteger();

  private Campaign(LongFunction<Case> cases, LongFunction<Layout> layouts) {
    this.cases = cases;
    this.layouts = layouts;
  }

  static LongStream seeds(int usually) {
    long first = Long.getLong("tallymark.seed", 0);
    return LongStream.range(first, first + Integer.getInteger("tallymark.cases", usually));
  }

  static void run(int usually, LongFunction<Case> cases, LongFunction<Layout> layouts) {
    var campaign = new Campaign(cases, layouts);
    try (var pool = new ForkJoinPool(THREADS)) {
      pool.submit(() -> seeds(usually).parallel().forEach(campaign::judge)).join();
      System.out.println(campaign.summary());
      String report = pool.submit(campaign::report).join();
      if (!report.isEmpty()) {
        throw new AssertionError(report);
      }
    }
    // A generator whose programs are refused, or derive nothing, would pass all of the above.
    long total = seeds(usually).count();
    if (total >= usually) {
      assertThat(campaign.accepted.get() / (double) total).as("accepted").isGreaterThan(0.7);
      assertThat(campaign.sealed.get() / (double) total).as("with a need").isGreaterThan(0.3);
    }
  }

  private void judge(long seed) {
    try {
      Case subject = cases.apply(seed);
      Result<Plan> plan = compile(subject, seed);
      if (plan.value().isEmpty()) {
        note(refusals, reason(plan), seed);
        return;
      }
      if (!subject.oracle().affords(subject.facts(), Event.horizon(subject.history()), BINDINGS)) {
        note(refusals, "too large for the oracle", seed);
        return;
      }
      accepted.incrementAndGet();
      List<Answer> answers = Judge.check(subject, plan.value().get(), layouts.apply(seed), seed);
      answered.addAndGet(answers.isEmpty() ? 0 : 1);
      sealed.addAndGet(answers.stream().allMatch(a -> a.need().parts().isEmpty()) ? 0 : 1);
    } catch (RuntimeException | AssertionError | StackOverflowError failure) {
      note(failures, kind(failure), seed);
    }
  }

  private Result<Plan> compile(Case subject, long seed) {
    Result<Plan> plan = Judge.compile(subject, layouts.apply(seed));
    if (plan.value().isEmpty() && LAST_DEFENCES.contains(reason(plan))) {
      throw new Violation(Violation.Promise.PRIVATE, "the planner made a plan that leaks");
    }
    return plan;
  }

  private static String reason(Result<Plan> refused) {
    return refused.diagnostics().stream()
        .filter(diagnostic -> diagnostic.severity() == Diagnostic.Severity.ERROR)
        .findFirst()
        .orElseThrow()
        .code();
  }

  private static void note(Map<String, NavigableSet<Long>> notes, String kind, long seed) {
    notes.computeIfAbsent(kind, _ -> new ConcurrentSkipListSet<>()).add(seed);
  }

  private static String kind(Throwable failure) {
    return failure instanceof Violation violation
        ? violation.promise.name()
        : failure.getClass().getSimpleName() + " at " + frames(failure).findFirst().orElse("?");
  }

  private static Stream<String> frames(Throwable failure) {
    return Arrays.stream(failure.getStackTrace())
        .map(StackTraceElement::toString)
        .filter(frame -> frame.startsWith("dev.tallymark") && !frame.contains("Invariant"));
  }

  private String summary() {
    var lines = new ArrayList<String>();
    lines.add("%s accepted, %s with answers, %s with a need".formatted(accepted, answered, sealed));
    refusals.forEach((kind, seeds) -> lines.add("  refused " + tally(kind, seeds)));
    failures.forEach((kind, seeds) -> lines.add("  FAILED " + tally(kind, seeds)));
    return String.join("\n", lines);
  }

  private static String tally(String kind, Set<Long> seeds) {
    return "%d: %s, seeds %s".formatted(seeds.size(), kind, seeds.stream().limit(6).toList());
  }

  private String report() {
    return failures.entrySet().stream()
        .flatMap(
            e ->
                e.getValue().stream().limit(SHRUNK_OF_EACH_KIND).map(s -> Map.entry(e.getKey(), s)))
        .toList()
        .parallelStream()
        .map(failure -> shrunk(failure.getKey(), failure.getValue()))
        .collect(Collectors.joining("\n"));
  }

  private String shrunk(String kind, long seed) {
    Case smallest = Shrinker.shrink(cases.apply(seed), c -> failure(c, kind, seed).isPresent());
    Throwable failure = failure(smallest, kind, seed).orElseThrow();
    String where =
        failure instanceof Violation
            ? ""
            : frames(failure).limit(6).collect(Collectors.joining("\n  in ", "\n  in ", ""));
    return "%n== seed %d, %s: %s%s%n%s"
        .formatted(seed, layouts.apply(seed), failure.getMessage(), where, smallest);
  }

  // A smaller case is scheduled differently, so it gets several chances to fail.
  private Optional<Throwable> failure(Case subject, String kind, long seed) {
    try {
      Optional<Plan> plan = compile(subject, seed).value();
      for (int i = 0; plan.isPresent() && i < SCHEDULES_WHILE_SHRINKING; i++) {
        Judge.check(subject, plan.get(), layouts.apply(seed), seed + i);
      }
      return Optional.empty();
    } catch (RuntimeException | AssertionError | StackOverflowError failure) {
      return kind(failure).equals(kind) ? Optional.of(failure) : Optional.empty();
    }
  }
}

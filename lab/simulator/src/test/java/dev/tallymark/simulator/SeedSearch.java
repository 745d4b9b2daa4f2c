package dev.tallymark.simulator;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * A mutant's check that some seed breaks a promise. A mere exception does not count.
 *
 * @param promise is how the words of the broken promise must start
 */
record SeedSearch(String kind, long first, int count, String promise) {
  static final String PLAIN = "seeds";

  record Find(long seed, String words) {}

  /** Empty if the check names a test. */
  static Optional<SeedSearch> of(String check) {
    return Stream.of(
            new SeedSearch(PLAIN, 0, 400, ""),
            new SeedSearch("drills", Drills.FIRST_SEED, DrillsTest.SEEDS, ""),
            new SeedSearch("later drills", Drills.FIRST_LATER_SEED, DrillsTest.LATER_SEEDS, ""))
        .filter(any -> check.startsWith(any.kind))
        .findFirst()
        .map(
            any ->
                new SeedSearch(
                    any.kind, any.first, any.count, check.substring(any.kind.length()).strip()));
  }

  SeedSearch ofTheFirst(int seeds) {
    return new SeedSearch(kind, first, seeds, promise);
  }

  boolean has(long seed) {
    return seed >= first && seed < first + count;
  }

  /**
   * Tries the {@code likely} seeds, and then the others in order. The caller's thread does that,
   * and {@code helpers} join in once they have nothing else to do.
   */
  Optional<Find> run(MutatedSystem system, List<Long> likely, Executor helpers)
      throws InterruptedException, ExecutionException {
    Optional<Find> found = firstOf(likely.stream().filter(this::has), system, helpers);
    return found.isPresent()
        ? found
        : firstOf(
            LongStream.range(first, first + count).boxed().filter(seed -> !likely.contains(seed)),
            system,
            helpers);
  }

  private Optional<Find> firstOf(Stream<Long> seeds, MutatedSystem system, Executor helpers)
      throws InterruptedException, ExecutionException {
    // Else helpers would go on through all seeds while an earlier one is slow.
    var isFound = new AtomicBoolean();
    List<FutureTask<Optional<Find>>> runs =
        seeds.map(seed -> new FutureTask<>(() -> attempt(system, seed, isFound))).toList();
    runs.forEach(helpers::execute);
    try {
      for (FutureTask<Optional<Find>> run : runs) {
        // This does nothing if a helper has begun it.
        run.run();
        if (run.get().isPresent()) {
          return run.get();
        }
      }
      return Optional.empty();
    } finally {
      runs.forEach(run -> run.cancel(false));
    }
  }

  private Optional<Find> attempt(MutatedSystem system, long seed, AtomicBoolean isFound)
      throws ReflectiveOperationException {
    if (!isFound.get()
        && system.failureOf(seed).orElse(null) instanceof AssertionError broken
        && String.valueOf(broken.getMessage()).startsWith(promise)) {
      isFound.set(true);
      return Optional.of(new Find(seed, String.valueOf(broken.getMessage())));
    }
    return Optional.empty();
  }
}

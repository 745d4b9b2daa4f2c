package dev.tallymark.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/**
 * The simulator under the tiny limits of {@code squeezes.txt}. {@code -Dsqueezed.seeds=N} and
 * {@code -Dsqueezed.firstSeed=S} run more, or replay one, and {@code -Dsqueezed.only=WORDS} picks
 * by name.
 */
class SqueezedTest {
  private static final long FIRST_SEED = Long.getLong("squeezed.firstSeed", 0);
  private static final long SEEDS = Long.getLong("squeezed.seeds", 60);
  private static final int THREADS =
      Integer.getInteger(
          "squeezed.threads", Math.min(4, Runtime.getRuntime().availableProcessors()));

  @TestFactory
  Stream<DynamicTest> everyPromiseIsKept() throws IOException {
    return Mutant.read("squeezes.txt").stream()
        .filter(squeeze -> squeeze.name().contains(System.getProperty("squeezed.only", "")))
        .map(
            squeeze ->
                dynamicTest(
                    squeeze.name(),
                    () -> assertThat(failuresUnder(squeeze)).as(squeeze.name()).isEmpty()));
  }

  private static List<String> failuresUnder(Mutant squeeze) throws Exception {
    var system = new MutatedSystem(squeeze.edits(), List.of(Mutant.SEEDS));
    var runs = new ArrayList<Callable<Optional<String>>>();
    LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS)
        .forEach(
            seed -> runs.add(() -> system.failureOf(seed).map(failure -> describe(seed, failure))));
    var failures = new ArrayList<String>();
    try (var pool = Executors.newFixedThreadPool(THREADS)) {
      for (Future<Optional<String>> run : pool.invokeAll(runs)) {
        run.get().ifPresent(failures::add);
      }
    }
    return failures;
  }

  private static String describe(long seed, Throwable failure) {
    return "%nseed %d: %s, thrown in %s"
        .formatted(seed, failure, Arrays.stream(failure.getStackTrace()).limit(4).toList());
  }
}

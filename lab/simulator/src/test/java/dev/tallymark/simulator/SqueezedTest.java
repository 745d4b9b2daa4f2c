package dev.tallymark.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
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
  private static final ExecutorService POOL =
      Executors.newFixedThreadPool(
          Integer.getInteger(
              "squeezed.threads", Math.min(4, Runtime.getRuntime().availableProcessors())),
          Thread.ofPlatform().daemon().factory());

  @AfterAll
  static void stop() {
    POOL.shutdownNow();
  }

  /** All runs are queued at once, so that no thread waits for a squeeze's slowest seed. */
  @TestFactory
  List<DynamicTest> everyPromiseIsKept() throws IOException {
    return Mutant.read("squeezes.txt").stream()
        .filter(squeeze -> squeeze.name().contains(System.getProperty("squeezed.only", "")))
        .map(SqueezedTest::start)
        .toList();
  }

  private static DynamicTest start(Mutant squeeze) {
    Future<MutatedSystem> system =
        POOL.submit(() -> new MutatedSystem(squeeze.edits(), List.of(Mutant.SEEDS)));
    List<Future<Optional<String>>> runs =
        LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS)
            .mapToObj(seed -> POOL.submit(() -> failureOf(system.get(), seed)))
            .toList();
    return dynamicTest(
        squeeze.name(),
        () -> {
          var failures = new ArrayList<String>();
          for (Future<Optional<String>> run : runs) {
            run.get().ifPresent(failures::add);
          }
          assertThat(failures).as(squeeze.name()).isEmpty();
        });
  }

  private static Optional<String> failureOf(MutatedSystem system, long seed)
      throws ReflectiveOperationException {
    return system.failureOf(seed).map(failure -> describe(seed, failure));
  }

  private static String describe(long seed, Throwable failure) {
    return "%nseed %d: %s, thrown in %s"
        .formatted(seed, failure, Arrays.stream(failure.getStackTrace()).limit(4).toList());
  }
}

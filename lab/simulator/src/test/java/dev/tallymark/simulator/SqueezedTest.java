package dev.tallymark.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.TestFactory;

/**
 * The simulator under the tiny limits of {@code squeezes.txt}, in the groups of {@code
 * squeezed-together.txt}.
 *
 * <p>{@code -Dsqueezed.alone=true} runs each squeeze by itself. {@code -Dsqueezed.seeds=N} and
 * {@code -Dsqueezed.firstSeed=S} run more, or replay one, and {@code -Dsqueezed.only=WORDS} picks
 * by name.
 */
@Tag("squeezes")
class SqueezedTest {
  private static final long FIRST_SEED = Long.getLong("squeezed.firstSeed", 0);
  private static final long SEEDS = Long.getLong("squeezed.seeds", 60);
  // One squeeze can hide the path that another opens. This is off because it takes three times as
  // long; bin/long-checks turns it on. See
  // journal/a-merge-runs-changed-mutants-and-grouped-squeezes.md.
  private static final boolean ALONE = Boolean.getBoolean("squeezed.alone");
  private static final ExecutorService POOL = TestThreads.pool();

  @AfterAll
  static void stop() {
    POOL.shutdownNow();
  }

  /** All runs are queued at once, so that no thread waits for a squeeze's slowest seed. */
  @TestFactory
  List<DynamicTest> everyPromiseIsKept() throws IOException {
    List<Mutant> squeezes = Mutant.read("squeezes.txt");
    return (ALONE ? squeezes : grouped(squeezes))
        .stream()
            .filter(squeeze -> squeeze.name().contains(System.getProperty("squeezed.only", "")))
            .map(SqueezedTest::start)
            .toList();
  }

  /** A squeeze that is in no group is a group of its own. */
  private static List<Mutant> grouped(List<Mutant> squeezes) throws IOException {
    var left = new ArrayList<>(squeezes);
    var groups = new ArrayList<Mutant>();
    for (String paragraph :
        Files.readString(Mutant.RESOURCES.resolve("squeezed-together.txt")).split("\n\n")) {
      List<String> names = paragraph.lines().filter(line -> !line.startsWith("#")).toList();
      List<Mutant> members = left.stream().filter(one -> names.contains(one.name())).toList();
      assertThat(members)
          .extracting(Mutant::name)
          .as("squeezed-together.txt")
          .containsExactlyInAnyOrderElementsOf(names);
      left.removeAll(members);
      if (!members.isEmpty()) {
        List<Mutant.Edit> edits =
            members.stream().flatMap(one -> one.edits().stream()).distinct().toList();
        groups.add(new Mutant(String.join(" + ", names), edits, List.of()));
      }
    }
    groups.addAll(left);
    return groups;
  }

  private static DynamicTest start(Mutant squeeze) {
    Future<MutatedSystem> system =
        POOL.submit(() -> new MutatedSystem(squeeze.edits(), List.of(SeedSearch.PLAIN)));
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

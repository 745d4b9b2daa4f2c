package dev.tallymark.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.language.core.Source;
import dev.tallymark.oracle.hostile.HostilePrograms;
import dev.tallymark.server.CompilingExaminer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Holds hostile programs to the bounds of the compiler and the engine: a few of them, or {@code
 * -Dfuzz.runs} as {@code bin/fuzz programs} does. Each one's costs go to {@code
 * lab/fuzz/target/programs.log}.
 *
 * <p>The limits on time are about ten times what the bounds are meant to allow. They find work that
 * is not charged for, and are no measure of speed.
 */
class HostileProgramsTest {
  private static final long RUNS = Long.getLong("fuzz.runs", 40);
  private static final long SEED = Long.getLong("fuzz.seed", 1);
  private static final int THREADS = Integer.getInteger("fuzz.threads", 2);
  private static final Path LOG =
      Path.of(System.getProperty("tallymark.home"), "lab/fuzz/target/programs.log");

  /** As small as the stack that a node examines programs and runs trials on. */
  private static final long STACK_BYTES = 2 << 20;

  private static final long HANG_MINUTES = 3;
  private static final long LONGEST_BATCH_WORK = 600_000;

  @Test
  void noneCostsMoreThanItIsCharged() throws IOException, InterruptedException {
    var threads =
        Executors.newFixedThreadPool(
            THREADS, Thread.ofPlatform().daemon().stackSize(STACK_BYTES).factory());
    var results = new ArrayList<Future<ProgramCosts>>();
    for (long run = 0; run < RUNS; run++) {
      long seed = SEED + run;
      results.add(threads.submit(() -> new ProgramCosts(HostilePrograms.draw(seed).source())));
    }
    var failures = new ArrayList<String>();
    var outcomes = new ArrayList<String>();
    try (var log = Files.newBufferedWriter(LOG)) {
      for (int run = 0; run < RUNS; run++) {
        String line = HostilePrograms.draw(SEED + run).recipe() + ": ";
        boolean passed = false;
        try {
          ProgramCosts costs = results.get(run).get(HANG_MINUTES, TimeUnit.MINUTES);
          line += costs;
          passed = isBounded(costs);
          outcomes.add(costs.outcome);
        } catch (ExecutionException | TimeoutException e) {
          line += e + (e.getCause() == null ? "" : " at " + List.of(e.getCause().getStackTrace()));
        }
        log.append(passed ? "" : "FAILED ").append(line).append('\n').flush();
        if (!passed) {
          failures.add(line);
        }
      }
    } finally {
      threads.shutdownNow();
    }
    assertThat(failures).isEmpty();
    if (RUNS >= 40) {
      // A generator whose programs were all refused would pass anything.
      assertThat(outcomes).contains("too-large", "finished", "unfinished");
    }
  }

  /** Starting each of these once made more garbage than the watchdog allows a step. */
  @ParameterizedTest
  @ValueSource(longs = {5034, 5181, 470_809_454, 470_809_600, 470_809_816})
  void aLargeProgramIsStartedWithinTheWatchdogsAllowance(long seed) {
    var costs = new ProgramCosts(HostilePrograms.draw(seed).source());

    assertThat(costs.outcome).isNotEqualTo("too-large");
    assertThat(isBounded(costs)).as(costs.toString()).isTrue();
  }

  /** A batch of the sifter cannot be interrupted, and the engine counts the steps that it took. */
  @Test
  void noAttackOnArrangementsMakesALongBatch() {
    var accepted = new ArrayList<String>();
    for (HostilePrograms.Drawn drawn : HostilePrograms.onArrangements(0.2)) {
      var costs = new ProgramCosts(drawn.source());
      assertThat(isBounded(costs)).as("%s: %s", drawn.recipe(), costs).isTrue();
      assertThat(costs.longestSliceWork).as(drawn.recipe()).isLessThan(LONGEST_BATCH_WORK);
      if (!costs.outcome.equals("too-large")) {
        accepted.add(drawn.recipe());
      }
    }
    assertThat(accepted).hasSizeGreaterThan(4);
  }

  /** It takes nine tenths of the budget as a draft, and more than all of it with a start point. */
  @Test
  void aStartPointDoesNotUndoTheVerdictOnADraft() {
    var source = new Source("large.dl", HostilePrograms.draw(5100).source());
    assertThat(examine(source, StartPoint.hidingBefore(1_000)))
        .isEqualTo(examine(source, StartPoint.BEGINNING));
  }

  private static boolean examine(Source source, StartPoint startPoint) {
    return CompilingExaminer.compile(Stage.GENESIS, source, startPoint, () -> {})
        .value()
        .isPresent();
  }

  private static boolean isBounded(ProgramCosts costs) {
    return !costs.outcome.equals("compiler-failed")
        && costs.examining.cpuMillis < 20_000
        && costs.starting.cpuMillis < 3_000
        && costs.starting.allocatedMebibytes < 128
        && costs.slice.cpuMillis < 3_000
        && costs.slice.allocatedMebibytes < 128;
  }
}

package dev.tallymark.server.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallymark.node.Watchdog;
import dev.tallymark.seal.Invariant;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The timeout only turns a hang into a failure. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SamplingWatchdogTest {
  private static final long GUILTY = -7;
  private static final long INNOCENT = 8;
  private static final SamplingWatchdog.Limits LIMITS =
      new SamplingWatchdog.Limits(200, 400, 32 << 20);

  @TempDir Path data;
  private final CompletableFuture<Throwable> halted = new CompletableFuture<>();
  private volatile byte[] garbage = {};

  @Test
  void aStepThatNeverEndsIsBlamedBeforeTheNodeHalts() {
    start()
        .watch(
            GUILTY,
            0,
            () -> {
              while (!halted.isDone()) {
                Thread.onSpinWait();
              }
              assertThat(start().verdict(GUILTY).orElseThrow()).contains(" ms");
              return true;
            });
  }

  @Test
  void onlyTheStepThatTakesTheMemoryIsBlamed() {
    Watchdog watchdog = start();
    var over = new CompletableFuture<Boolean>();
    Thread.ofPlatform().daemon().start(() -> watchdog.watch(INNOCENT, 0, over::join));
    watchdog.watch(
        GUILTY,
        0,
        () -> {
          while (start().verdict(GUILTY).isEmpty()) {
            garbage = new byte[Math.max(garbage.length, 16 << 20)];
            pause(20);
          }
          return true;
        });
    assertThat(start().verdict(GUILTY).orElseThrow()).contains("MiB");
    assertThat(start().verdict(INNOCENT)).isEmpty();
    over.complete(true);
  }

  @Test
  void soIsAStepThatTakesTheMemoryAtOnce() {
    start()
        .watch(
            GUILTY,
            0,
            () -> {
              garbage = new byte[24 << 20];
              garbage = new byte[24 << 20];
              return true;
            });
    assertThat(start().verdict(GUILTY)).as("a fast step is blamed").isPresent();
  }

  /** A node that is killed in the middle of a step has left nothing on its disk. */
  @Test
  void aStepThatOnlyWaitsOrMeetsAFullHeapLeavesNoTrace() {
    Watchdog watchdog = start();
    watchdog.watch(INNOCENT, 0, () -> pause(1_000));
    for (int i = 0; i < 2; i++) {
      fails(
          watchdog,
          INNOCENT,
          () -> {
            throw new OutOfMemoryError();
          });
    }
    assertThat(data).isEmptyDirectory();
    assertThat(halted).isNotDone();
  }

  @Test
  void aBrokenInvariantIsBlamedTheSecondTime() {
    Supplier<Boolean> step =
        () -> {
          Invariant.check(false, "it holds");
          return true;
        };
    fails(start(), GUILTY, step);
    assertThat(start().verdict(GUILTY)).isEmpty();
    fails(start(), GUILTY, step);
    assertThat(start().verdict(GUILTY).orElseThrow()).contains("invariant");
  }

  @Test
  void aVerdictIsLiftedAtOnceAndThenEverMoreRarelyAcrossRestarts() {
    Instant first = Instant.parse("2027-01-01T00:00:00Z");
    var liftedAtMinutes = new ArrayList<Integer>();
    for (int minute = 0; minute <= 100; minute += 5) {
      var verdicts = new VerdictFiles(data.resolve("verdicts"));
      verdicts.put(GUILTY, "it ended the node");
      verdicts.liftIfDue(GUILTY, first.plusSeconds(60L * minute));
      assertThat(start().verdict(GUILTY)).isEqualTo(verdicts.get(GUILTY));
      if (verdicts.get(GUILTY).isEmpty()) {
        liftedAtMinutes.add(minute);
      }
    }
    assertThat(liftedAtMinutes).containsExactly(0, 10, 30, 70);
  }

  @Test
  void theWatchdogLiftsItsVerdictWhenAsked() {
    new VerdictFiles(data.resolve("verdicts")).put(GUILTY, "it ended the node");
    Watchdog watchdog = start();
    watchdog.reconsider(GUILTY);
    assertThat(watchdog.verdict(GUILTY)).isEmpty();
  }

  private static void fails(Watchdog watchdog, long subject, Supplier<Boolean> step) {
    assertThatThrownBy(() -> watchdog.watch(subject, 0, step)).isInstanceOf(Error.class);
  }

  private static boolean pause(long millis) {
    try {
      Thread.sleep(millis);
      return true;
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  /** As a node does when it starts. */
  private Watchdog start() {
    return new SamplingWatchdog(data.resolve("verdicts"), LIMITS, halted::complete);
  }
}

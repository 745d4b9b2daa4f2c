package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Quotas;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One close has more answers than a twin has memory for, and they come before its seal. */
class LargeCloseTest {
  private static final long MIB = 1 << 20;
  private static final int ANSWERS = 40_000;

  private final ScriptedFleet fleet = new ScriptedFleet(1, 1, 1, Quotas.DEFAULT, _ -> 15 * MIB);

  /** Each answer is long, and its columns are symbols that the engine keeps only once. */
  private final Deployment quiet =
      fleet.deploy(
          "quiet",
          ScriptedFleet.QUIET
              .replace("(parcel: symbol)", "(parcel: symbol, note: symbol)")
              .replace("quiet(p) :-", "quiet(p, s) :-")
              .replace("at: t}", "at: t, status: s}"));

  @Test
  void theyWaitOnTheDiskAndHoldProgressBack() {
    Runnable mend = closeWithoutSeals();
    assertThat(fleet.tally("t0").disk().scratchBytes()).isGreaterThan(6 * MIB);
    assertThat(fleet.answers("t0", quiet)).isEmpty();

    mend.run();
    assertAllHaveCome();
  }

  @Test
  void theyOutliveARestart() {
    Runnable mend = closeWithoutSeals();
    fleet.world.run(25_000);
    fleet.tally("t0").crash();
    fleet.tally("t0").start();
    mend.run();

    assertAllHaveCome();
  }

  @Test
  void withNoRoomAnywhereOnlyTheirProgramIsSuspended() {
    fleet.tally("t0").disk().setScratchCapacity(0);
    closeWithoutSeals().run();
    fleet.world.run(25_000);
    fleet.tally("t0").crash();
    fleet.tally("t0").start();
    fleet.settle();

    assertThat(fleet.tally("t0").node().suspended(quiet)).isPresent();
    assertThat(fleet.progressOf("t0", quiet)).isLessThan(2 * HOUR);
  }

  private Runnable closeWithoutSeals() {
    for (int first = 0; first < ANSWERS; first += 1_000) {
      List<String> parcels = IntStream.range(first, first + 1_000).mapToObj(i -> "P" + i).toList();
      fleet.scans(parcels, "d000", HOUR, "a long status ".repeat(15));
    }
    fleet.settle();
    Runnable mend = fleet.loseSeals("d000");
    fleet.close(5 * HOUR, "d000");
    fleet.settle();
    return mend;
  }

  private void assertAllHaveCome() {
    fleet.world.run(10_000);
    assertThat(fleet.tally("t0").node().suspended(quiet)).isEmpty();
    assertThat(fleet.answers("t0", quiet).size()).isEqualTo(ANSWERS);
    assertThat(fleet.progressOf("t0", quiet)).isEqualTo(5 * HOUR);
  }
}

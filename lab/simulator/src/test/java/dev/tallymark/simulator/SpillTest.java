package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Quotas;
import java.util.HashSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** State of several times what a tally node may keep in memory. */
class SpillTest {
  private static final long MIB = 1 << 20;
  private static final long MEMORY_QUOTA = 6 * MIB;
  private static final int BATCHES = 60;
  private static final int BATCH = 1_000;
  private static final List<String> TWINS = List.of("t0", "t1");

  private final ScriptedFleet fleet =
      new ScriptedFleet(2, 2, 1, Quotas.DEFAULT, _ -> MEMORY_QUOTA * 100 / 40);
  private final Deployment missing = fleet.deploy("missing", ScriptedFleet.unarrangedMissing());

  @Test
  void itGoesToTheDiskAndSurvivesARestartAndIsFreedWithItsProgram() {
    for (int batch = 0; batch < BATCHES; batch++) {
      scan(batch, batch + 1);
    }
    fleet.world.run(25_000);
    TWINS.forEach(twin -> fleet.tally(twin).crash());
    TWINS.forEach(twin -> fleet.tally(twin).start());
    fleet.settle();
    assertThat(onDisk()).isGreaterThan(2 * MEMORY_QUOTA);

    fleet.close(25 * HOUR, "d000", "d001");
    assertEveryParcelIsMissing();
    fleet.catalog.apply(new Change.RemoveProgram(missing.origin()));
    fleet.settle();
    assertThat(onDisk()).isZero();
  }

  @Test
  void withTheDiskFullTooItIsSuspendedAndTheNodeGoesOn() {
    TWINS.forEach(twin -> fleet.tally(twin).disk().setScratchCapacity(2 * MIB));
    for (int batch = 0; batch < BATCHES; batch++) {
      scan(batch, batch + 1);
    }
    fleet.settle();
    assertThat(fleet.tally("t0").node().suspended(missing).orElseThrow()).contains("on disk");
    assertThat(fleet.tally("t0").starts()).isEqualTo(1);
    assertThat(onDisk()).isZero();

    TWINS.forEach(twin -> fleet.tally(twin).disk().setScratchCapacity(100 * MIB));
    fleet.catalog.apply(new Change.ResumeProgram(missing.id(), 1));
    fleet.close(25 * HOUR, "d000", "d001");
    fleet.world.run(60_000);
    assertEveryParcelIsMissing();
  }

  @Test
  void duringAnOutageAFillingDiskHoldsItBack() {
    TWINS.forEach(twin -> fleet.tally(twin).disk().setScratchCapacity(6 * MIB));
    fleet.close(1, "d000", "d001");
    fleet.world.network().isolate(ScriptedFleet.site("d001"));
    for (int batch = 0; batch < BATCHES; batch++) {
      scan(batch, (batch + 1) * 24 * HOUR);
    }
    fleet.close((BATCHES + 2) * 24 * HOUR, "d000", "d001");
    fleet.settle();
    assertThat(onDisk()).isBetween(3 * MIB, 6 * MIB);

    fleet.world.network().heal();
    fleet.world.run(60_000);
    assertEveryParcelIsMissing();
  }

  @Test
  void aRunawayGetsNoDisk() {
    Deployment runaway =
        fleet.deploy(
            "runaway",
            """
            .decl n(x: number)
            .decl out(x: number)
            .output out
            n(0) :- scan{parcel: p, depot: d}, scan{parcel: p, depot: e}, d != e.
            n(x + 1) :- n(x). out(x) :- n(x), x % 2 = 2.
            """);
    fleet.scan("p", "d000", 1, "arrive");
    fleet.scan("p", "d001", 1, "arrive");
    fleet.settle();
    assertThat(fleet.tally("t0").node().suspended(runaway).orElseThrow()).contains("kept 6 MiB");
    assertThat(fleet.tally("t0").node().suspended(missing)).isEmpty();
  }

  private void scan(int batch, long at) {
    fleet.scans(
        IntStream.range(0, BATCH).mapToObj(i -> name(batch * BATCH + i)).toList(),
        "d000",
        at,
        "arrive");
    fleet.close(at, "d000", "d001");
    fleet.world.run(100);
  }

  private void assertEveryParcelIsMissing() {
    assertThat(fleet.tally("t0").node().suspended(missing)).isEmpty();
    List<Object> alerts = fleet.answers("t0", missing).stream().map(List::getFirst).toList();
    assertThat(alerts.size()).isEqualTo(BATCHES * BATCH);
    var parcels = new HashSet<>(alerts);
    assertThat(IntStream.range(0, BATCHES * BATCH).filter(i -> !parcels.contains(name(i))))
        .isEmpty();
  }

  private long onDisk() {
    return fleet.tally("t0").disk().scratchBytes();
  }

  private static String name(int parcel) {
    return parcel + " is a long name.".repeat(14);
  }
}

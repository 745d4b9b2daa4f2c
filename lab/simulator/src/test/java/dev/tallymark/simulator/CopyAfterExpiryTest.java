package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static dev.tallymark.simulator.ScriptedFleet.example;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.FakeDisk;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/** Once facts have expired, a copy is the only way back (I4, I8). They are kept for two hours. */
class CopyAfterExpiryTest {
  private static final List<Object> LOST = List.of("lost", "d000", HOUR);

  private final ScriptedFleet fleet = new ScriptedFleet(1, 4, 1);
  private final Deployment missing = fleet.deploy("missing", missingSource());

  String missingSource() {
    return example("missing");
  }

  @Test
  void aTwinFromBeforeTheStartOfADepotsLogCopiesItsTwin() {
    fleet.world.run(15_000);
    FakeDisk.Copy old = fleet.tally("t1").disk().copy();
    expireAScanThatIsStillPending();

    fleet.tally("t1").restore(old);
    fleet.tally("t1").start();
    fleet.settle();
    fleet.tally("t0").crash();
    fleet.close(30 * HOUR, "d000");

    assertThat(fleet.answers("t1", missing)).containsExactly(LOST);
  }

  @Test
  void emptyTwinsWaitForTheSilentNodeThatMayHaveTheLastCopy() {
    expireAScanThatIsStillPending();
    fleet.tally("t0").crash();
    fleet.catalog.apply(new Change.ReplaceTwin(0, "t0", "t2"));
    fleet.wipeAndStart("t1");
    fleet.close(30 * HOUR, "d000");
    fleet.world.run(120_000);
    assertThat(fleet.events("t3", missing, Optional.empty())).hasSize(1);
    assertThat(fleet.tally("t3").node().suspended(missing)).isEmpty();

    fleet.tally("t0").start();

    assertThat(fleet.answers("t3", missing)).containsExactly(LOST);
  }

  @Test
  void withNoCopyAnywhereOnlyTheProgramsThatReadExpiredFactsStop() {
    expireAScanThatIsStillPending();
    fleet.catalog.apply(new Change.AddProgram("recent", missingSource(), 5 * HOUR, true));
    Deployment recent = requireNonNull(fleet.catalog.fleet().programs().get("recent"));
    fleet.scan("later", "d000", 6 * HOUR, "arrive");

    List.of("t0", "t1").forEach(fleet::wipeAndStart);
    fleet.close(30 * HOUR, "d000");

    assertThat(fleet.answers("t3", recent)).containsExactly(List.of("later", "d000", 6 * HOUR));
    assertThat(fleet.answers("t3", missing)).isEmpty();
    assertThat(fleet.tally("t3").node().suspended(missing))
        .get()
        .asString()
        .contains("has expired facts");
  }

  @Test
  void aShardMovesBackToANodeThatWasLeavingItAndHasAnOldDisk() {
    fleet.world.run(15_000);
    FakeDisk.Copy old = fleet.tally("t0").disk().copy();
    expireAScanThatIsStillPending();
    fleet.catalog.apply(new Change.PlaceShard(0, List.of("t2", "t1")));
    fleet.world.run(500);
    fleet.tally("t0").restore(old);
    fleet.tally("t1").crash();
    fleet.catalog.setCutOff("t0", true);
    fleet.catalog.apply(new Change.AddProgram("recent", missingSource(), 5 * HOUR, true));
    fleet.tally("t0").start();
    fleet.tally("t1").start();
    fleet.close(6 * HOUR, "d000");

    fleet.catalog.apply(new Change.PlaceShard(0, List.of("t0", "t2")));
    fleet.settle();
    fleet.catalog.setCutOff("t0", false);
    fleet.world.run(25_000);

    assertThat(fleet.catalog.fleet().shards()).containsExactly(List.of("t0", "t2"));
    fleet.tally("t2").crash();
    fleet.close(30 * HOUR, "d000");
    assertThat(fleet.answers("t3", missing)).containsExactly(LOST);
  }

  private void expireAScanThatIsStillPending() {
    fleet.catalog.apply(new Change.Retain(OptionalLong.of(2 * HOUR), OptionalLong.empty()));
    fleet.scan("lost", "d000", HOUR, "arrive");
    fleet.close(5 * HOUR, "d000");
    fleet.world.run(45_000);
    assertThat(fleet.member("d000-a").node().log().start()).isPositive();
  }
}

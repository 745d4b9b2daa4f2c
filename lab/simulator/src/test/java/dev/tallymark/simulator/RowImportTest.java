package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.Machine;
import dev.tallymark.node.Batch;
import dev.tallymark.node.Space;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Lane;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.node.link.LaneShard;
import dev.tallymark.tally.upgrade.Version4Rows;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Twins whose rows are in a store of version 4, and nowhere else, since the facts have expired. */
class RowImportTest {
  private static final List<String> TWINS = List.of("t0", "t1");

  @Test
  void theRowsOutliveAPowerCutAfterEachWriteOfTheFirstCheckpoint() throws IOException {
    int cutAfter = 0;
    for (boolean hadOldRows = true; hadOldRows; cutAfter++) {
      ScriptedFleet fleet = upgraded();
      fleet.tally("t1").unplug();
      Machine<?> twin = fleet.tally("t0");
      int[] writesLeft = {cutAfter};
      twin.disk()
          .observe(
              batch -> {
                if (batch.edits().stream().anyMatch(RowImportTest::isOfATwin)
                    && writesLeft[0]-- == 0) {
                  twin.disk().setFull(true); // so that its next write, in the same step, ends it
                }
              });
      assertThat(fleet.world.runUntil(() -> writesLeft[0] < 0, 120_000)).isTrue();
      hadOldRows = hasOldRows(twin);
      twin.restore(twin.disk().copy());
      twin.disk().setFull(false);
      twin.start();
      fleet.world.run(120_000);

      assertThat(hasOldRows(twin)).isFalse();
      twin.powerCut();
      twin.start();
      assertAllAreMissing(fleet, "t0");
    }
    assertThat(cutAfter).isGreaterThan(3);
  }

  @Test
  void aTwinCanBeCopiedBeforeItHasSavedItsImport() throws IOException {
    ScriptedFleet fleet = upgraded();
    fleet.tally("t0").disk().files().setMillis(600_000, 600_000);
    fleet.wipeAndStart("t1");
    fleet.world.run(60_000);

    assertThat(TWINS.stream().map(twin -> hasOldRows(fleet.tally(twin))))
        .containsExactly(true, false);
    fleet.tally("t0").unplug();
    assertAllAreMissing(fleet, "t1");
  }

  private static ScriptedFleet upgraded() throws IOException {
    ScriptedFleet fleet = ScriptedFleet.withRealCatalog(1, 3);
    StoredDisks.putInto(fleet.world, "/store-version-4/expired-facts.gz");
    // The site's machines have not rebooted, or it would wait for the tally node that is unplugged.
    List.of("d000-a", "d000-b").forEach(member -> fleet.member(member).disk().markCurrent());
    fleet.world.machines().forEach(Machine::start);
    return fleet;
  }

  private static boolean isOfATwin(Batch.Edit edit) {
    return switch (edit) {
      case Batch.Put(byte[] key, _) -> Space.SHARD.has(key);
      case Batch.DeleteRange(byte[] from, _) -> Space.SHARD.has(from);
      case Batch.Delete _ -> false;
    };
  }

  private static boolean hasOldRows(Machine<?> machine) {
    byte[] prefix =
        Version4Rows.of(
                machine.disk().durableView(), new LaneShard(Lane.founding(Priority.NORMAL), 0))
            .prefix();
    return !machine.disk().items().subMap(prefix, Space.after(prefix)).isEmpty();
  }

  private static void assertAllAreMissing(ScriptedFleet fleet, String twin) {
    fleet.close(30 * HOUR, "d000");
    fleet.world.run(15_000);
    Deployment missing =
        Objects.requireNonNull(fleet.catalogOf(twin).current().programs().get("missing"));
    assertThat(fleet.answers(twin, missing).stream().map(List::getFirst))
        .containsExactlyInAnyOrderElementsOf(
            IntStream.range(0, 300).mapToObj(i -> "p" + i).toList());
  }
}

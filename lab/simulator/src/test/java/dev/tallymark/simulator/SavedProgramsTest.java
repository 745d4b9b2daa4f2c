package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.FakeFiles;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The program reads no arrangement and its facts have expired, so its layers are all there is. */
class SavedProgramsTest {
  private static final int PARCELS = 6_000;

  private ScriptedFleet fleet = new ScriptedFleet(1, 2, 1);

  @Test
  void laterCheckpointsShareTheFileOfALargeLayer() {
    var _ = deployAndSave();
    List<FakeFiles.Name> before = files("t0").names();
    scanOneMore();
    assertThat(files("t0").names()).isNotEmpty().isEqualTo(before);
  }

  @Test
  void aRestartNeedsNoCopy() {
    Deployment missing = deployAndSave();
    scanOneMore();
    fleet.tally("t1").crash();
    fleet.tally("t0").powerCut();
    fleet.tally("t0").start();
    assertAllAreMissing(missing);
  }

  /** A sender that it has not heard may have dropped rows, so it counts only once it has saved. */
  @Test
  void aRestartedTwinSavesAtOnceIfTheOtherIsDown() {
    var two = new ScriptedFleet(1, 3, 2);
    var _ = two.deploy("missing", ScriptedFleet.example("missing"));
    two.scan("p", "d000", HOUR, "out");
    two.close(5 * HOUR, "d000");
    two.world.run(45_000);
    two.tally("t1").crash();
    for (int restart = 0; restart < 3; restart++) {
      two.tally("t0").crash();
      two.tally("t0").start();
      assertThat(two.world.runUntil(() -> two.tally("t0").node().isWhole(), 4_000))
          .as(() -> two.tally("t0").node().awaited().toString())
          .isTrue();
    }
  }

  @Test
  void aRestartedTwinDoesNotWaitForItsTurnToCountAsACopy() {
    var _ = deployAndSave();
    for (int restart = 0; restart < 3; restart++) {
      fleet.tally("t0").crash();
      fleet.tally("t0").start();
      assertThat(fleet.world.runUntil(() -> fleet.tally("t0").node().isWhole(), 4_000)).isTrue();
    }
  }

  @Test
  void aDamagedLayerCostsACopyAndNoAnswer() {
    Deployment missing = deployAndSave();
    scanOneMore();
    fleet.tally("t0").crash();
    files("t0").damage(files("t0").names().getFirst(), 50_000);
    fleet.tally("t0").start();
    fleet.world.run(30_000);
    fleet.tally("t1").crash();
    assertAllAreMissing(missing);
  }

  @Test
  void theLayersOfARemovedProgramLeaveTheDisk() {
    fleet.catalog.apply(new Change.RemoveProgram(deployAndSave().origin()));
    fleet.world.run(30_000);
    assertThat(files("t0").names()).isEmpty();
  }

  @Test
  void underAnOffsiteLimitNoFileOutlivesACheckpoint() {
    String schema =
        ScriptedFleet.read("schema.dl").replace("symbol private)", "symbol private) offsite 3d");
    fleet =
        ScriptedFleet.withSchema(
            Language.schema(new Source("schema", schema.replace(" blinded", ""))).orElseThrow(),
            1,
            2);
    var _ = deployAndSave();
    List<FakeFiles.Name> before = files("t0").names();
    scanOneMore();
    assertThat(files("t0").names()).isNotEmpty().doesNotContainAnyElementsOf(before);
  }

  @Test
  void manySourcesAreWrittenOnceAndReadAtARestart() {
    String padded = ScriptedFleet.QUIET + "// padding\n".repeat(4_000);
    IntStream.range(0, 30).forEach(i -> fleet.deploy("padded" + i, padded));
    fleet.world.run(30_000);
    List<FakeFiles.Name> planFiles = files("t0").names();
    assertThat(planFiles).hasSize(1);

    Deployment missing = deployAndSave();
    scanOneMore();
    assertThat(files("t0").names()).containsAll(planFiles);

    fleet.tally("t1").crash();
    fleet.tally("t0").powerCut();
    fleet.tally("t0").start();
    assertAllAreMissing(missing);
  }

  private Deployment deployAndSave() {
    Deployment missing = fleet.deploy("missing", ScriptedFleet.unarrangedMissing());
    fleet.catalog.apply(new Change.Retain(OptionalLong.of(2 * HOUR), OptionalLong.empty()));
    fleet.scans(IntStream.range(0, PARCELS).mapToObj(i -> "p" + i).toList(), "d000", HOUR, "out");
    fleet.close(5 * HOUR, "d000");
    fleet.world.run(45_000);
    assertThat(fleet.member("d000-a").node().log().start()).isPositive();
    return missing;
  }

  private void scanOneMore() {
    fleet.scan("one more", "d000", 6 * HOUR, "out");
    fleet.world.run(30_000);
  }

  private void assertAllAreMissing(Deployment missing) {
    fleet.close(40 * HOUR, "d000");
    fleet.world.run(30_000);
    assertThat(fleet.answers("t0", missing)).hasSize(PARCELS + 1);
  }

  private FakeFiles files(String node) {
    return fleet.tally(node).disk().files();
  }
}

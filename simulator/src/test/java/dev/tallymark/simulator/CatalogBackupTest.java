package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.example;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.FakeDisk;
import dev.tallymark.node.Space;
import dev.tallymark.node.fleet.Change;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Every tally disk is lost, and only a backup has a program that no depot had heard of. */
class CatalogBackupTest {
  private static final List<String> TALLIES = List.of("t0", "t1", "t2");

  private final ScriptedFleet fleet = ScriptedFleet.withRealCatalog(1, 3);
  private FakeDisk.Copy backup;

  @BeforeEach
  void backUpAndLoseEveryDisk() {
    fleet.propose(new Change.AddProgram("early", example("missing"), 0, true));
    fleet.settle();
    Runnable mend = fleet.world.network().lose(message -> message.to().startsWith("d000"));
    fleet.propose(new Change.AddProgram("late", example("missing"), 0, true));
    fleet.settle();
    var catalog = new TreeMap<>(fleet.tally("t0").disk().items());
    catalog.keySet().removeIf(key -> !Space.CATALOG.has(key));
    backup = new FakeDisk.Copy(catalog);
    TALLIES.forEach(node -> fleet.tally(node).wipe());
    fleet.settle();
    mend.run();
  }

  @Test
  void restoredBeforeAnyNodeStartsItBringsTheProgramBack() {
    restoreAndExpectBothPrograms();
  }

  @Test
  @KnownBug("the programs after the restore")
  void restoredAfterTheNodesHaveRunOnEmptyDisksItDoesSoToo() {
    start();
    TALLIES.forEach(node -> fleet.tally(node).wipe());
    restoreAndExpectBothPrograms();
  }

  private void restoreAndExpectBothPrograms() {
    fleet.tally("t0").restore(backup);
    start();
    assertThat(fleet.catalogOf("t1").current().programs().keySet())
        .as("the programs after the restore")
        .containsExactly("early", "late");
  }

  private void start() {
    TALLIES.forEach(node -> fleet.tally(node).start());
    fleet.world.run(30_000);
  }
}

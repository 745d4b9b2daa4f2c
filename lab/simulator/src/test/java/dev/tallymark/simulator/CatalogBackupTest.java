package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.example;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.FakeDisk;
import dev.tallymark.node.Space;
import dev.tallymark.node.fleet.Bearer;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Grant;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every tally disk is lost, and only a backup has a program that no depot had heard of. */
class CatalogBackupTest {
  private static final List<String> TALLIES = List.of("t0", "t1", "t2");

  private final ScriptedFleet fleet = ScriptedFleet.withRealCatalog(1, 3);
  private FakeDisk.Copy backup;

  @BeforeEach
  void backUpAndLoseEveryDisk() {
    fleet.propose(new Change.AddProgram("early", example("missing"), 0, true));
    fleet.propose(new Change.AddProgram("removed", example("missing"), 0, true));
    fleet.propose(issuing("revoked in the backup"));
    fleet.propose(issuing("revoked since"));
    fleet.settle();
    Runnable mend = fleet.world.network().lose(message -> message.to().startsWith("d000"));
    fleet.propose(new Change.AddProgram("late", example("missing"), 0, true));
    fleet.propose(new Change.RemoveProgram(program("removed").origin()));
    fleet.propose(new Change.RevokeToken("revoked in the backup"));
    fleet.propose(issuing("only in the backup"));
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
  void restoredAfterTheNodesHaveRunOnEmptyDisksItDoesSoToo() {
    start();
    TALLIES.forEach(node -> fleet.tally(node).wipe());
    restoreAndExpectBothPrograms();
  }

  @Test
  void restoredBesideNodesThatRunItKeepsWhatTheyHaveDoneSince() {
    start();
    fleet.propose(new Change.RemoveProgram(program("early").origin()));
    fleet.propose(new Change.AddProgram("since", example("missing"), 0, true));
    fleet.propose(new Change.RevokeToken("revoked since"));
    fleet.propose(issuing("issued since"));

    restoreOneNode();

    assertThat(current().programs().keySet()).containsExactly("late", "since");
    assertThat(current().tokens())
        .containsKeys("only in the backup", "issued since")
        .doesNotContainKeys("revoked in the backup", "revoked since");
    fleet.scan("lost", "d000", 1, "arrive");
    fleet.close(48 * 3_600_000, "d000");
    fleet.world.run(10_000);
    assertThat(fleet.answers("t1", program("late"))).containsExactly(List.of("lost", "d000", 1L));
  }

  @Test
  void restoredASecondTimeItBringsNothingBackThatWasRemovedMeanwhile() {
    start();
    restoreOneNode();
    assertThat(current().membership().gaps()).allMatch(gap -> gap.undone().isEmpty());
    fleet.propose(new Change.RemoveProgram(program("late").origin()));
    fleet.propose(new Change.RevokeToken("only in the backup"));

    restoreOneNode();

    assertThat(current().programs().keySet()).containsExactly("early");
    assertThat(current().tokens()).doesNotContainKey("only in the backup");
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 100, 210, 220, 240, 300, 600})
  void aPowerCutDuringTheMergeLosesNothing(int millis) {
    start();
    fleet.tally("t0").restore(backup);
    fleet.tally("t0").start();
    fleet.world.run(millis);
    fleet.tally("t0").powerCut();
    fleet.tally("t0").start();
    fleet.world.run(30_000);

    assertThat(current().programs().keySet()).containsExactly("early", "late");
  }

  @Test
  void aMergeThatIsInterruptedBringsNothingBackThatWasRemovedMeanwhile() {
    interruptTheMergeAndRemove(true);
  }

  @Test
  void norDoesOneThatIsOnlyCutOff() {
    interruptTheMergeAndRemove(false);
  }

  private void interruptTheMergeAndRemove(boolean byPowerCut) {
    start();
    fleet.tally("t0").restore(backup);
    fleet.tally("t0").start();
    // The node is cut off as it learns of its last step but one, before it can take the last.
    var isCutOff = new AtomicBoolean();
    long restored = fleet.catalogOf("t0").current().version();
    fleet
        .catalogOf("t0")
        .watch(
            now ->
                isCutOff.compareAndSet(
                    false, now.version() > restored && now.programs().containsKey("late")));
    Runnable mend =
        fleet
            .world
            .network()
            .lose(it -> isCutOff.get() && (it.from().equals("t0") || it.to().equals("t0")));
    assertThat(fleet.world.runUntil(isCutOff::get, 30_000)).isTrue();
    if (byPowerCut) {
      fleet.tally("t0").powerCut();
      fleet.tally("t0").start();
    }
    fleet.world.run(10_000);
    proposeAtT1(new Change.RemoveProgram(program("late").origin()));
    proposeAtT1(new Change.RevokeToken("only in the backup"));
    assertThat(current().membership().gaps())
        .as("the merge")
        .anyMatch(gap -> gap.undone().isPresent());

    mend.run();
    fleet.world.run(30_000);

    assertThat(current().programs().keySet()).containsExactly("early");
    assertThat(current().tokens()).doesNotContainKey("only in the backup");
    assertThat(current().membership().gaps()).allMatch(gap -> gap.undone().isEmpty());
  }

  private void proposeAtT1(Change change) {
    long before = current().version();
    fleet.tally("t1").call(_ -> fleet.catalogOf("t1").propose(change, _ -> {}));
    fleet.world.run(3_000);
    assertThat(current().version()).isGreaterThan(before);
  }

  private void restoreOneNode() {
    fleet.tally("t0").restore(backup);
    fleet.tally("t0").start();
    fleet.world.run(30_000);
  }

  private Fleet current() {
    return fleet.catalogOf("t1").current();
  }

  private Deployment program(String name) {
    return requireNonNull(current().programs().get(name));
  }

  private static Change issuing(String hash) {
    return new Change.IssueToken(hash, Bearer.forEver("ann", new Grant.Analyst()), 0);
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

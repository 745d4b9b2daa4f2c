package dev.tallymark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.FakeDisk;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.tally.Tally;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** What a subscriber was given outlives a power cut of every tally node (W13). */
class DurableDeliveryTest {
  private static final long HOUR = ScriptedFleet.HOUR;
  private static final List<String> TALLIES = List.of("t0", "t1", "t2");
  private static final List<String> SITE = ScriptedFleet.site("d000");

  private final ScriptedFleet fleet = new ScriptedFleet(1, 3, 1);
  private final Reviser admin = new Reviser(fleet, "t0");
  private final Deployment missing = admin.deploy("missing", ScriptedFleet.example("missing"));

  @Test
  void anAnswerAndItsProgressAreOnDiskBeforeTheyAreDelivered() {
    deliverAnAnswerAndLoseAllThatIsNotSynced();
    TALLIES.forEach(node -> fleet.tally(node).start());
    fleet.settle();

    assertThat(fleet.answers("t2", missing)).containsExactly(List.of("A", "d000", 2 * HOUR));
    assertThat(admin.progressAt("t2", missing)).isEqualTo(30 * HOUR);
  }

  @Test
  void anOldCopyIsKnownEvenIfTheTwinsDisksAreSlow() {
    List.of("t0", "t1").forEach(twin -> fleet.tally(twin).disk().setSyncMillis(100, 100));
    aBackupThatLacksWhatTheAnswerRestsOnIsKnownForAnOldCopy();
  }

  @Test
  void aBackupThatLacksWhatTheAnswerRestsOnIsKnownForAnOldCopy() {
    List<FakeDisk.Copy> backup = deliverAnAnswerAndLoseAllThatIsNotSynced();
    SITE.forEach(node -> fleet.member(node).restore(backup.get(SITE.indexOf(node))));
    SITE.forEach(node -> fleet.member(node).start());
    TALLIES.forEach(node -> fleet.tally(node).start());
    fleet.world.run(15_000);

    assertThat(fleet.member(SITE.getFirst()).node().health()).asString().contains("old copy");
  }

  /** Node t2 has no twin. It returns a backup of the site from before the answer's facts. */
  private List<FakeDisk.Copy> deliverAnAnswerAndLoseAllThatIsNotSynced() {
    fleet.scan("A", "d000", HOUR, "arrive");
    fleet.close(HOUR, "d000");
    fleet.world.run(20_000);
    List<FakeDisk.Copy> backup =
        SITE.stream().map(node -> fleet.member(node).disk().copy()).toList();
    // Just after every turn to save.
    fleet.world.run(10_000 - fleet.world.wallMillis() % 10_000 + 1_500);
    Tally.Subscription subscription =
        fleet.tally("t2").node().subscribe(missing, Optional.empty(), () -> {});
    fleet.scan("A", "d000", 2 * HOUR, "arrive");
    fleet.close(30 * HOUR, "d000");
    fleet.world.runUntil(
        () ->
            subscription.poll(100).stream()
                .anyMatch(one -> one instanceof Tally.Progress told && told.through() > HOUR),
        1_000);
    var delivered = new ArrayList<Boolean>();
    fleet.tally("t2").call(_ -> subscription.whenDurable(() -> delivered.add(true)));
    fleet.world.runUntil(() -> !delivered.isEmpty(), 1_000);
    assertThat(delivered).isNotEmpty();
    TALLIES.forEach(node -> fleet.tally(node).restore(fleet.tally(node).disk().durableCopy()));
    SITE.forEach(node -> fleet.member(node).crash());
    return backup;
  }
}

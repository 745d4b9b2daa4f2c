package dev.tallymark.simulator;

import static dev.tallymark.simulator.Reviser.hits;
import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static dev.tallymark.simulator.ScriptedFleet.site;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.depot.pair.SiteBackup;
import dev.tallymark.fakes.FakeDisk;
import dev.tallymark.node.Batch;
import dev.tallymark.node.Health;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.link.LinkText;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** A site is lost while the tally nodes have only a part of what it has told them of. */
class LostSiteEdgesTest {
  private final ScriptedFleet fleet = new ScriptedFleet(3, 2, 1);
  private final Reviser admin = new Reviser(fleet, "t1");
  private final Deployment program = admin.deploy("hit", hits("arrive"));

  @Test
  void aRestartedNodeDoesNotWaitForTheRestOfALogThatIsWrittenOff() {
    fleet.close(2 * HOUR, "d000", "d001", "d002");
    var _ =
        fleet
            .world
            .network()
            .lose(
                message -> site("d002").contains(message.from()) && message.topic() == Topic.FLOW);
    fleet.scan("unsent", "d002", 3 * HOUR, "arrive");
    fleet.tally("t0").crash();
    fleet.tally("t0").start();
    fleet.world.run(30_000);
    site("d002").forEach(node -> fleet.member(node).crash());
    fleet.catalog.apply(new Change.WriteOffSite("d002", "fire", "admin"));
    fleet.world.run(30_000);

    assertThat(admin.replace(program, hits("depart"), 10 * HOUR))
        .isEqualTo(Reviser.done(10 * HOUR, "hit"));
    // A time so late would do even for a stalled program. This one is below the unsent fact.
    assertThat(admin.replace(admin.now("hit"), hits("lost"), 2 * HOUR))
        .isEqualTo(Reviser.done(2 * HOUR, "hit"));
  }

  @Test
  void norForTheTicksOfACloseThatOnlyItHasHeardOf() {
    fleet.close(2 * HOUR, "d000", "d001", "d002");
    var _ =
        fleet
            .world
            .network()
            .lose(
                message -> site("d002").contains(message.from()) && message.topic() == Topic.FLOW);
    fleet.close(5 * HOUR, "d002");
    fleet.tally("t0").crash();
    fleet.tally("t0").start();
    fleet.world.run(30_000);
    site("d002").forEach(node -> fleet.member(node).crash());
    fleet.catalog.apply(new Change.WriteOffSite("d002", "fire", "admin"));
    fleet.world.run(30_000);

    assertThat(admin.replace(program, hits("depart"), 2 * HOUR))
        .isEqualTo(Reviser.done(2 * HOUR, "hit"));
  }

  @Test
  void aBackupThatLacksAFactWhichStreamedAheadOfItsSealIsFoundOut() {
    expectOldCopyAfter(() -> {});
  }

  @Test
  void soItIsIfEveryTallyNodeLosesPowerAsTheAnswerComes() {
    expectOldCopyAfter(
        () -> {
          List.of("t0", "t1").forEach(node -> fleet.tally(node).powerCut());
          List.of("t0", "t1").forEach(node -> fleet.tally(node).start());
        });
  }

  private void expectOldCopyAfter(Runnable fault) {
    fleet.close(HOUR, "d000", "d001", "d002");
    fleet.settle();
    var items = new TreeMap<>(fleet.member("d002-b").disk().copy().items());
    Runnable mend =
        fleet.world.network().lose(message -> LinkText.isSeal(message.topic(), message.body()));
    fleet.scan("streamed", "d002", 3 * HOUR, "arrive");
    assertThat(admin.rowsAt("t0", program)).containsExactly("streamed v1");

    site("d002").forEach(node -> fleet.member(node).wipe());
    fault.run();
    mend.run();
    for (Batch.Edit edit : SiteBackup.restoring(items::get).edits()) {
      items.put(((Batch.Put) edit).key(), ((Batch.Put) edit).value());
    }
    fleet.member("d002-a").restore(new FakeDisk.Copy(items));
    site("d002").forEach(node -> fleet.member(node).start());
    fleet.world.run(30_000);

    assertThat(fleet.member("d002-a").node().health())
        .as("a site whose backup lacks the fact of an answer")
        .isNotEqualTo(new Health.Serving());
  }
}

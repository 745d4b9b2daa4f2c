package dev.tallymark.simulator;

import static dev.tallymark.simulator.Reviser.done;
import static dev.tallymark.simulator.Reviser.hits;
import static dev.tallymark.simulator.Reviser.tooLate;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.replace.ReplaceOutcome;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** No change begins behind a subscriber, whatever its node has forgotten since (W9). */
class ForgottenSubscribersTest {
  private static final ReplaceOutcome UNSURE = new ReplaceOutcome.Unsure();

  private final ScriptedFleet fleet = new ScriptedFleet(2, 3, 1);
  private final Reviser admin = new Reviser(fleet, "t1");
  private final Deployment program = admin.deploy("hit", hits("arrive"));

  @Test
  void nodesThatStayedUpDoNotVouchForOneThatLostItsDisk() {
    Runnable heal = giveProgressAtT0Alone();
    fleet.tally("t0").crash();
    Runnable hear = fleet.world.network().isolate(ScriptedFleet.site("d001"));
    fleet.wipeAndStart("t0");
    heal.run();
    fleet.world.run(30_000);

    assertThat(admin.replace(program, hits("depart"))).isEqualTo(UNSURE);

    hear.run();
    fleet.settle();
    assertThat(admin.replace(program, hits("depart"))).isEqualTo(done(4_000, "hit"));
  }

  @Test
  void aNodeThatIsRemovedMayHavePassedTheTime() {
    fleet.catalog.apply(new Change.AddTally("t3"));
    fleet.close(1_000, "d000", "d001");
    fleet.settle();
    Runnable hear = fleet.world.network().isolate(ScriptedFleet.site("d001"));
    assertThat(fleet.catalog.apply(new Change.RemoveTally("t3")))
        .isEqualTo(Catalog.Outcome.CHANGED);
    fleet.world.run(30_000);

    assertThat(admin.replace(program, hits("depart"))).isEqualTo(UNSURE);

    hear.run();
    fleet.settle();
    assertThat(admin.replace(program, hits("depart"))).isEqualTo(done(1_000, "hit"));
  }

  @Test
  void anAnswerBeyondTheClosesCountsWhileItIsOnItsWayAgain() {
    fleet.close(1_000, "d000", "d001");
    fleet.world.run(30_000);
    List<String> tallies = List.of("t0", "t1", "t2");
    var disks = tallies.stream().map(node -> fleet.tally(node).disk().copy()).toList();
    fleet.scan("A", "d001", 3_000, "arrive");
    fleet.settle();
    assertThat(admin.rowsAt("t0", program)).containsExactly("A v1");
    Runnable flow =
        fleet
            .world
            .network()
            .lose(one -> one.topic() == Topic.FLOW && one.from().startsWith("d001"));
    tallies.forEach(node -> fleet.tally(node).restore(disks.get(tallies.indexOf(node))));
    tallies.forEach(node -> fleet.tally(node).start());
    fleet.world.run(30_000);

    assertThat(admin.replace(program, hits("depart"), 2_000)).isEqualTo(UNSURE);

    flow.run();
    fleet.settle();
    assertThat(admin.replace(program, hits("depart"), 2_000)).isEqualTo(tooLate("hit", 3_000));
    assertThat(admin.replace(program, hits("depart"), 3_000)).isEqualTo(done(3_000, "hit"));
  }

  /** Seed 1303896. */
  @Test
  void aSuspendedProgramCountsAsHavingGivenAllThatItCould() {
    String source = ScriptedFleet.example("missing");
    Deployment missing = admin.deploy("missing", source);
    long day = 24 * ScriptedFleet.HOUR;
    fleet.scan("A", "d000", 100, "arrive");
    fleet.close(2 * day, "d000", "d001");
    fleet.settle();
    assertThat(admin.rowsAt("t0", missing)).containsExactly("A v1");
    fleet.catalog.apply(new Change.ResumeProgram(missing.id(), 0, Optional.empty()));
    fleet.settle();
    List.of("t0", "t1", "t2").forEach(fleet::wipeAndStart);
    fleet.world.run(30_000);
    assertThat(fleet.tally("t1").node().suspended(missing)).isPresent();
    assertThat(admin.progressAt("t0", missing)).isLessThan(day);

    String longer = source.replace("24h }", "30h }");
    assertThat(admin.replace(missing, longer, day)).isEqualTo(tooLate("missing", 2 * day));
    assertThat(admin.replace(missing, longer)).isEqualTo(done(2 * day, "missing"));
  }

  @Test
  void aLogThatEndsInFactsIsDrainedToo() {
    fleet.close(1_000, "d000", "d001");
    fleet.scan("A", "d001", 3_000, "depart");
    fleet.tally("t2").crash();
    fleet.tally("t2").start();
    fleet.settle();

    assertThat(admin.replace(program, hits("depart"))).isEqualTo(done(1_000, "hit"));
  }

  @Test
  void aDepotThatHasLeftIsNotWaitedFor() {
    fleet.close(1_000, "d000");
    fleet.close(Time.FOR_EVER, "d001");
    fleet.world.run(30_000);
    ScriptedFleet.site("d001").forEach(node -> fleet.member(node).crash());
    fleet.tally("t0").crash();
    fleet.tally("t0").start();
    fleet.world.run(30_000);

    assertThat(admin.replace(program, hits("depart"))).isEqualTo(done(1_000, "hit"));
  }

  private Runnable giveProgressAtT0Alone() {
    fleet.close(1_000, "d000", "d001");
    fleet.settle();
    Runnable heal = fleet.world.network().isolate(List.of("t1", "t2"));
    fleet.close(4_000, "d000", "d001");
    fleet.settle();
    assertThat(admin.progressAt("t0", program)).isEqualTo(4_000);
    return heal;
  }
}

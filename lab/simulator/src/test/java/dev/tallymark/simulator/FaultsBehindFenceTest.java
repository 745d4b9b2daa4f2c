package dev.tallymark.simulator;

import static dev.tallymark.simulator.Reviser.hits;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.Envelope;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Deployment;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/**
 * A node may go on by itself behind a fence (N14). Whenever the fault comes, no change may then
 * take force below what that node has given (W9).
 */
class FaultsBehindFenceTest {
  private enum Fault {
    OWNER_PAUSED,
    VOTER_LOSES_POWER,
    VOTER_ON_OLD_DISK,
    OWNER_AND_VOTER_APART
  }

  private static final List<String> TALLIES = List.of("t0", "t1", "t2");

  @Test
  void theOwnerPauses() {
    atEachMoment(Fault.OWNER_PAUSED);
  }

  @Test
  void aVoterLosesPower() {
    atEachMoment(Fault.VOTER_LOSES_POWER);
  }

  @Test
  void aVoterGoesBackToAnOldDisk() {
    atEachMoment(Fault.VOTER_ON_OLD_DISK);
  }

  @Test
  void aVoterHearsNoMoreOfTheOwner() {
    atEachMoment(Fault.OWNER_AND_VOTER_APART);
  }

  private static void atEachMoment(Fault fault) {
    int millis = 0;
    while (!run(fault, millis)) {
      millis += 2;
    }
    assertThat(millis).as("how long the fence stands").isPositive();
  }

  /** Says whether the change had been made before the fault. */
  private static boolean run(Fault fault, int millis) {
    var fleet = new ScriptedFleet(2, 3, 1);
    var admin = new Reviser(fleet, "t1");
    Deployment program = admin.deploy("hit", hits("arrive"));
    fleet.close(100, "d000", "d001");
    fleet.settle();
    var old = fleet.tally("t0").disk().copy();
    var sent = new ArrayList<Envelope>();
    var _ = fleet.world.network().lose(one -> one.topic() == Topic.VERSIONS && !sent.add(one));
    admin.begin(program, hits("depart"), OptionalLong.empty());
    fleet.world.runUntil(() -> !fleet.catalog.fleet().revisions().fences().isEmpty(), 5_000);
    fleet.world.run(millis);
    boolean isOver = fleet.catalog.fleet().revisions().fences().isEmpty();

    // Nobody can lift the fence, and t0 hears nothing of what becomes of it.
    fleet.catalog.setCutOff("t0", true);
    fleet.catalog.setCutOff("t2", true);
    Runnable hear =
        fleet.world.network().lose(one -> one.topic() == Topic.VERSIONS && one.to().equals("t0"));
    switch (fault) {
      case OWNER_PAUSED -> fleet.tally("t1").pause();
      case VOTER_LOSES_POWER -> fleet.tally("t0").powerCut();
      case VOTER_ON_OLD_DISK -> fleet.tally("t0").restore(old);
      case OWNER_AND_VOTER_APART -> {}
    }
    if (!fleet.tally("t0").isUp()) {
      fleet.tally("t0").start();
    }
    fleet.scan("A", "d000", 150, "arrive");
    fleet.scan("B", "d000", 150, "depart");
    fleet.world.run(10_000);
    List<String> given = admin.rowsAt("t0", program);

    hear.run();
    if (fault == Fault.OWNER_PAUSED) {
      fleet.tally("t1").resume();
    }
    List.copyOf(sent).reversed().stream().limit(500).forEach(fleet::repeat);
    fleet.world.run(2_000);
    TALLIES.forEach(node -> fleet.catalog.setCutOff(node, false));
    fleet.world.run(20_000);

    long from = admin.now("hit").tenure().from();
    boolean replaced = admin.now("hit").tenure().version() > 1 && from < 150;
    for (String node : TALLIES) {
      assertThat(admin.rowsAt(node, program))
          .as("at %s, with the fault after %d ms", node, millis)
          .containsExactly(replaced ? "B v2" : "A v1")
          .containsAll(given);
    }
    return isOver;
  }
}

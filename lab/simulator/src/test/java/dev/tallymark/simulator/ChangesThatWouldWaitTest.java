package dev.tallymark.simulator;

import static dev.tallymark.simulator.Reviser.done;
import static dev.tallymark.simulator.Reviser.hits;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.tally.replace.ReplaceOutcome;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** A change does not leave running programs waiting, and is not put off in silence. */
class ChangesThatWouldWaitTest {
  private static final long HOUR = ScriptedFleet.HOUR;

  private final ScriptedFleet fleet = new ScriptedFleet(2, 2, 1);
  private final Reviser admin = new Reviser(fleet, "t0");

  /** N14. */
  @Test
  void aFenceBehindWhichNothingWasProposedHoldsNothingWithoutAQuorum() {
    Deployment program = admin.deploy("hit", hits("arrive"));
    List<ReplaceOutcome> outcome = admin.begin(program, hits("depart"), OptionalLong.empty());
    fleet.world.runUntil(
        () -> !fleet.catalogOf("t0").current().revisions().fences().isEmpty(), 5_000);
    fleet.tally("t1").pause();
    fleet.catalog.setDown(true);

    expectItGoesOn(program);
    assertThat(outcome).containsExactly(new ReplaceOutcome.Silent(List.of("t1")));
  }

  /** N14. */
  @Test
  void aQuorumThatIsLostWhileAChangeIsPreparedHoldsNothing() {
    Deployment program = admin.deploy("hit", hits("arrive"));
    admin.begin(program, hits("depart"), OptionalLong.empty());
    fleet.world.runUntil(
        () ->
            !fleet.catalogOf("t1").current().revisions().fences().isEmpty()
                && !fleet.catalogOf("t0").current().revisions().fences().isEmpty(),
        5_000);
    List.of("t0", "t1").forEach(node -> fleet.catalog.setCutOff(node, true));

    expectItGoesOn(program);
  }

  /** N14. The node that took the call stops too, after the other has given a first reply. */
  @Test
  void aNodeThatHasGivenNoFinalReplyGoesOnByItself() {
    Deployment program = admin.deploy("hit", hits("arrive"));
    new Reviser(fleet, "t1").begin(program, hits("depart"), OptionalLong.empty());
    fleet.world.runUntil(() -> !fleet.catalog.fleet().revisions().fences().isEmpty(), 5_000);
    Runnable hear = fleet.world.network().lose(one -> one.topic() == Topic.REVISIONS);
    fleet.world.run(1_000);
    fleet.tally("t1").pause();
    fleet.catalog.setDown(true);
    expectItGoesOn(program);

    fleet.catalog.setDown(false);
    hear.run();
    fleet.tally("t1").resume();
    fleet.scan("B", "d000", 300, "arrive");
    fleet.scan("C", "d000", 300, "depart");
    fleet.close(400, "d000", "d001");
    fleet.world.run(30_000);
    assertThat(admin.rowsAt("t1", program))
        .startsWith("A v1")
        .isEqualTo(admin.rowsAt("t0", program));
  }

  @Test
  void aFinalReplyBindsNoNodeOnceTheOwnerHasGivenUp() {
    Deployment program = admin.deploy("hit", hits("arrive"));
    List<ReplaceOutcome> outcome = admin.begin(program, hits("depart"), OptionalLong.empty());
    fleet.world.runUntil(() -> !fleet.catalog.fleet().revisions().fences().isEmpty(), 5_000);
    Runnable hear = fleet.world.network().lose(one -> one.topic() == Topic.REVISIONS);
    fleet.world.run(1_000);
    fleet.tally("t1").pause();
    hear.run();
    fleet.world.run(1_000);
    fleet.catalog.setDown(true);

    expectItGoesOn(program);
    assertThat(outcome).containsExactly(new ReplaceOutcome.Silent(List.of("t1")));
  }

  @Test
  void aNodeThatHasGivenItsFinalReplyDoesNotGuess() {
    Deployment program = admin.deploy("hit", hits("arrive"));
    makeAChangeThatT0DoesNotHearOf(program);
    fleet.scan("A", "d000", 150, "arrive");
    fleet.scan("B", "d000", 150, "depart");
    fleet.world.run(20_000);
    assertThat(admin.rowsAt("t0", program)).isEmpty();

    fleet.catalog.setCutOff("t0", false);
    fleet.settle();
    assertThat(admin.rowsAt("t0", program)).containsExactly("B v2");
  }

  /** N14. The change may have been made or not, and either version's answers could be wrong. */
  @Test
  @KnownBug("goes on without a quorum")
  void aFenceWhoseChangeIsInDoubtHoldsNothingWithoutAQuorum() {
    Deployment program = admin.deploy("hit", hits("arrive"));
    makeAChangeThatT0DoesNotHearOf(program);
    fleet.close(200, "d000", "d001");
    fleet.world.run(20_000);
    assertThat(admin.progressAt("t0", program)).as("it goes on without a quorum").isEqualTo(200);
  }

  @Test
  void aChangeWithNoTimeIsNotPutOffByTheSameOneThatIsScheduled() {
    Deployment program = admin.deploy("hit", hits("arrive"));
    fleet.close(500, "d000", "d001");
    admin.replace(program, hits("depart"), HOUR);
    admin.putRegion("north", HOUR);

    assertThat(admin.replace(program, hits("depart"))).isEqualTo(done(500, "hit"));
    assertThat(admin.putRegion("north")).isEqualTo(done(500));

    fleet.close(900, "d000", "d001");
    long version = fleet.catalog.fleet().version();
    assertThat(admin.replace(program, hits("depart"))).isEqualTo(done(500, "hit"));
    assertThat(admin.putRegion("north")).isEqualTo(done(500));
    assertThat(fleet.catalog.fleet().version()).isEqualTo(version);
  }

  /** N6. */
  @Test
  void anAnswerOfTheFarFutureIsNamed() {
    Deployment program = admin.deploy("hit", hits("arrive"));
    long future = fleet.world.wallMillis() + 12 * HOUR;
    fleet.scan("A", "d000", future, "arrive");
    fleet.settle();

    assertThat(admin.replace(program, hits("depart")))
        .isEqualTo(new ReplaceOutcome.FarAhead(new TreeMap<>(Map.of("hit", future))));
    assertThat(admin.replace(program, hits("depart"), future)).isEqualTo(done(future, "hit"));
  }

  /** N6. */
  @Test
  void aFactOfTheFarFutureThatNoProgramReadsPutsNoTableOff() {
    fleet.close(500, "d000", "d001");
    fleet.scan("A", "d000", fleet.world.wallMillis() + 12 * HOUR, "arrive");

    assertThat(admin.putRegion("north")).isEqualTo(done(500));
  }

  /** N12. */
  @Test
  void aVersionThatNeedsFactsOfADepotThatIsOffIsRefused() {
    String source = ScriptedFleet.example("missing");
    Deployment program = admin.deploy("missing", source);
    fleet.scan("A", "d001", HOUR, "arrive");
    fleet.close(2 * HOUR, "d000");
    fleet.closeAhead(200 * HOUR, "d001");
    ScriptedFleet.site("d001").forEach(node -> fleet.member(node).crash());
    String longer = source.replace("24h }", "30h }");

    assertThat(admin.replace(program, longer))
        .isEqualTo(new ReplaceOutcome.SwitchedOff(List.of("d001")));
    assertThat(admin.replace(program, longer, 100 * HOUR)).isEqualTo(done(100 * HOUR, "missing"));

    fleet.close(150 * HOUR, "d000");
    fleet.settle();
    assertThat(admin.progressAt("t1", program)).isEqualTo(150 * HOUR);
  }

  @Test
  void aChangeOfPriorityMovesTheVersionThatIsAnsweringToo() {
    Deployment program = admin.deploy("hit", hits("arrive"));
    admin.replace(program, hits("depart"), HOUR);
    fleet.scan("A", "d000", 100, "arrive");

    while (admin.now("hit").firstRunOutside(Priority.CRITICAL).orElse(null)
        instanceof Deployment run) {
      fleet.catalog.apply(new Change.SetPriority(run.id(), Priority.CRITICAL, Optional.empty()));
    }
    fleet.world.run(20_000);
    assertThat(admin.now("hit").runs())
        .hasSize(2)
        .allMatch(it -> it.priority() == Priority.CRITICAL);
    fleet.scan("B", "d000", 200, "arrive");
    fleet.scan("C", "d000", 2 * HOUR, "depart");
    fleet.close(3 * HOUR, "d000", "d001");
    fleet.settle();

    assertThat(admin.rowsAt("t1", program)).containsExactly("A v1", "B v1", "C v2");
  }

  private void makeAChangeThatT0DoesNotHearOf(Deployment program) {
    List<ReplaceOutcome> outcome =
        new Reviser(fleet, "t1").begin(program, hits("depart"), OptionalLong.of(100));
    fleet.world.runUntil(
        () -> !fleet.catalogOf("t0").current().revisions().fences().isEmpty(), 5_000);
    fleet.catalog.setCutOff("t0", true);
    assertThat(admin.finish(outcome)).isEqualTo(done(100, "hit"));
  }

  private void expectItGoesOn(Deployment program) {
    fleet.scan("A", "d000", 150, "arrive");
    fleet.close(200, "d000", "d001");
    fleet.world.run(20_000);
    assertThat(admin.progressAt("t0", program)).as("it goes on without a quorum").isEqualTo(200);
    assertThat(admin.rowsAt("t0", program)).containsExactly("A v1");
  }
}

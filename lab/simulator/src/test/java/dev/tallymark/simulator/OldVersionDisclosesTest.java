package dev.tallymark.simulator;

import static dev.tallymark.simulator.Reviser.done;
import static dev.tallymark.simulator.Reviser.hits;
import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Deployment;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/** A version that ends at 3 h has nothing disclosed for what it would have given later. */
class OldVersionDisclosesTest {
  private final ScriptedFleet fleet = ScriptedFleet.blinded(1, 3, 1);
  private final Reviser reviser = new Reviser(fleet, "t0");
  private final Deployment program = fleet.deploy("hit", hits("arrive"));

  @Test
  void afterTheReplacement() {
    assertThat(reviser.replace(program, hits("depart"), 3 * HOUR)).isEqualTo(done(3 * HOUR, "hit"));
    fleet.scan("early", "d000", 2 * HOUR, "arrive");
    scanLaterOnes();
    fleet.close(5 * HOUR, "d000");
    fleet.settle();

    assertThat(reviser.rowsAt("t0", program)).containsExactly("early v1");
    assertThat(LesserPromisesTest.disclosed(fleet.world)).isBetween(1L, 2L);
  }

  @Test
  void aReplacementThatComesLaterKeepsTheAnswersBetween() {
    reviser.replace(program, hits("depart"), 3 * HOUR);
    reviser.replace(reviser.now("hit"), hits("lost"), 6 * HOUR);
    scanLaterOnes();
    fleet.scan("between", "d000", 6 * HOUR, "depart");
    fleet.scan("after", "d000", 6 * HOUR + 1, "depart");
    fleet.scan("last", "d000", 7 * HOUR, "lost");
    fleet.close(8 * HOUR, "d000");
    fleet.settle();

    assertThat(reviser.rowsAt("t0", program)).containsExactly("between v2", "last v3");
    assertThat(LesserPromisesTest.disclosed(fleet.world)).isBetween(2L, 4L);
  }

  @Test
  void whileATwinHasNotHeardOfTheReplacement() {
    var outcome = reviser.begin(program, hits("depart"), OptionalLong.of(3 * HOUR));
    fleet.world.runUntil(() -> reviser.now("hit").tenure().version() == 2, 30_000);
    fleet.catalog.setCutOff("t1", true);
    assertThat(reviser.finish(outcome)).isEqualTo(done(3 * HOUR, "hit"));
    scanLaterOnes();
    fleet.settle();

    assertThat(reviser.rowsAt("t0", program)).isEmpty();
    assertThat(LesserPromisesTest.disclosed(fleet.world)).as("no value is disclosed").isZero();
  }

  @Test
  void whatWaitedBehindTheFenceIsDroppedOnceTheTwinHasHeard() {
    var outcome = reviser.begin(program, hits("depart"), OptionalLong.of(3 * HOUR));
    fleet.world.runUntil(() -> reviser.now("hit").tenure().version() == 2, 30_000);
    List.of("t0", "t1").forEach(node -> fleet.catalog.setCutOff(node, true));
    scanLaterOnes();
    fleet.scan("early", "d000", 2 * HOUR, "arrive");
    fleet.close(5 * HOUR, "d000");
    List.of("t0", "t1").forEach(node -> fleet.catalog.setCutOff(node, false));
    assertThat(reviser.finish(outcome)).isEqualTo(done(3 * HOUR, "hit"));

    assertThat(reviser.rowsAt("t2", program)).containsExactly("early v1");
    assertThat(reviser.progressAt("t2", program)).isEqualTo(5 * HOUR);
    assertThat(LesserPromisesTest.disclosed(fleet.world)).isBetween(1L, 2L);
  }

  @Test
  void aFenceThatIsGivenUpWithNoQuorumHoldsNoDisclosureBack() {
    reviser.begin(program, hits("depart"), OptionalLong.of(3 * HOUR));
    fleet.world.runUntil(() -> !fleet.catalog.fleet().revisions().fences().isEmpty(), 5_000);
    var _ = fleet.world.network().lose(message -> message.topic() == Topic.REVISIONS);
    fleet.world.run(1_000);
    fleet.catalog.setDown(true);
    scanLaterOnes();
    fleet.world.run(20_000);

    assertThat(reviser.rowsAt("t2", program)).hasSize(5);
  }

  private void scanLaterOnes() {
    fleet.scans(List.of("A", "B", "C", "D", "E"), "d000", 4 * HOUR, "arrive");
  }
}

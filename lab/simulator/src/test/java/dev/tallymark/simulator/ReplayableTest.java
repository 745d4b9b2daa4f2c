package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.fleet.Change;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When the last voter lets two others give up stores that they cannot read. */
class ReplayableTest {
  private final ScriptedFleet fleet = new ScriptedFleet(2, 3, 1);

  @BeforeEach
  void deploy() {
    fleet.deploy("missing", ScriptedFleet.example("missing"));
    fleet.scan("A", "d001", HOUR, "arrive");
    fleet.settle();
  }

  @ParameterizedTest
  @ValueSource(strings = {"d001-a", "d001-b", "d001-a d001-b"})
  void onlyWhileEverySiteServes(String nodes) {
    List<String> down = List.of(nodes.split(" "));
    assertThat(isReplayableAtTheLastVoter()).isTrue();
    down.forEach(node -> fleet.member(node).crash());
    assertThat(isReplayableAtTheLastVoter()).as("without " + nodes).isFalse();
    down.forEach(node -> fleet.member(node).start());
    assertThat(isReplayableAtTheLastVoter()).isTrue();
  }

  @Test
  void notWhileASiteMayBeSwitchedOff() {
    fleet.closeAhead(fleet.world.wallMillis() + HOUR, "d001");
    assertThat(isReplayableAtTheLastVoter()).isFalse();
  }

  @Test
  void notAfterAWriteOff() {
    fleet.catalog.apply(new Change.WriteOffSite("d001", "fire", "admin"));
    assertThat(isReplayableAtTheLastVoter()).isFalse();
  }

  @Test
  void notIfFactsMayExpire() {
    fleet.propose(new Change.Retain(OptionalLong.of(HOUR), OptionalLong.empty()));
    assertThat(isReplayableAtTheLastVoter()).isFalse();
  }

  private boolean isReplayableAtTheLastVoter() {
    fleet.settle();
    List.of("t0", "t1").forEach(node -> fleet.tally(node).crash());
    fleet.catalog.setDown(true);
    fleet.world.run(30_000);
    return fleet.tally("t2").node().isReplayable();
  }
}

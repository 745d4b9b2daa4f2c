package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static dev.tallymark.simulator.ScriptedFleet.example;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.node.fleet.ProgramOptions;
import dev.tallymark.node.fleet.Quotas;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A twin that has suspended a program is no copy of its state (I8). Facts are kept for 2 hours. */
class LoneSuspensionTest {
  private static final List<Object> LOST = List.of("lost", "d000", HOUR);

  private final Set<String> withoutMemory = new HashSet<>();
  private final ScriptedFleet fleet =
      new ScriptedFleet(
          1, 3, 1, Quotas.DEFAULT, node -> withoutMemory.contains(node) ? 0 : 1 << 30);

  @Test
  void noFactExpiresWhileOnlyOneTwinRunsAProgram() {
    starve("t0");
    starve("t2");
    fleet.deploy("missing", example("missing"));
    ageAScanThatIsStillPending();

    assertThat(logStart()).isZero();
    assertThat(fleet.tally("t0").node().isWhole()).isFalse();
  }

  @Test
  void theTwinCopiesTheOtherOnceItHasRoom() {
    starve("t0");
    Deployment missing = fleet.deploy("missing", example("missing"));
    ageAScanThatIsStillPending();
    withoutMemory.clear();
    restart("t0");
    fleet.world.run(60_000);

    assertThat(logStart()).isPositive();
    fleet.tally("t1").crash();
    fleet.close(30 * HOUR, "d000");
    assertThat(fleet.answers("t2", missing)).containsExactly(LOST);
  }

  @Test
  void theTwinKeepsItsOwnStateUntilThatCopyIsWhole() {
    fleet.catalog.apply(new Change.Retain(OptionalLong.of(2 * HOUR), OptionalLong.empty()));
    Deployment missing = fleet.deploy("missing", example("missing"));
    Deployment quiet = fleet.deploy("quiet", ScriptedFleet.QUIET);
    ageAScanThatIsStillPending();
    assertThat(logStart()).isPositive();

    var piecesSent = new boolean[1];
    fleet
        .world
        .network()
        .lose(
            message ->
                message.topic() == Topic.COPY && Moves.isPiece(message) && (piecesSent[0] = true));
    fleet.tally("t0").watchWith(new VerdictTest.Blaming(Set.of(quiet.mark())));
    restart("t0");
    assertThat(fleet.world.runUntil(() -> piecesSent[0], 60_000)).isTrue();
    fleet.tally("t1").wipe();
    restart("t0");

    fleet.close(30 * HOUR, "d000");
    assertThat(fleet.answers("t2", missing)).containsExactly(LOST);
  }

  @ParameterizedTest
  @EnumSource
  void aProgramThatEveryTwinHasSuspendedPinsNoFact(Priority lane) {
    starve("t0");
    starve("t1");
    fleet.catalog.apply(
        new Change.AddProgram("missing", example("missing"), 0, true)
            .with(ProgramOptions.DEFAULT.withPriority(lane)));
    ageAScanThatIsStillPending();

    assertThat(logStart()).isPositive();
  }

  @Test
  void norDoesTheRunThatItHasInItsOldLane() {
    starve("t0");
    starve("t1");
    Deployment missing = fleet.deploy("missing", example("missing"));
    fleet.close(1, "d000");
    fleet.settle();
    fleet.catalog.apply(new Change.SetPriority(missing.id(), Priority.BACKGROUND));
    List.of("t0", "t1").forEach(this::restart);
    ageAScanThatIsStillPending();

    assertThat(logStart()).isPositive();
  }

  @Test
  void norDoesOneThatADeadTwinWasHandingOver() {
    starve("t0");
    starve("t2");
    fleet.deploy("missing", example("missing"));
    fleet.tally("t1").crash();
    fleet.catalog.apply(new Change.Retain(OptionalLong.of(2 * HOUR), OptionalLong.empty()));
    fleet.catalog.apply(new Change.PlaceShard(0, List.of("t0", "t2")));
    ageAScanThatIsStillPending();
    fleet.world.run(60_000);

    assertThat(logStart()).isPositive();
  }

  private void starve(String node) {
    withoutMemory.add(node);
    restart(node);
  }

  private void restart(String node) {
    fleet.tally(node).crash();
    fleet.tally(node).start();
  }

  private void ageAScanThatIsStillPending() {
    fleet.catalog.apply(new Change.Retain(OptionalLong.of(2 * HOUR), OptionalLong.empty()));
    fleet.scan("lost", "d000", HOUR, "arrive");
    fleet.close(5 * HOUR, "d000");
    fleet.world.run(45_000);
  }

  private long logStart() {
    return fleet.member("d000-a").node().log().start();
  }
}

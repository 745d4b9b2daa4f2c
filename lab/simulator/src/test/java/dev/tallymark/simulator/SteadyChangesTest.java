package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.Weather;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.node.fleet.QuestionName;
import dev.tallymark.node.link.Route;
import dev.tallymark.seal.In;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Programs that keep coming and going do not keep a twin from counting as a copy. */
class SteadyChangesTest {
  private static final Weather SLOW = new Weather(100, 100, 0, 0, 0, 0);

  private final ScriptedFleet fleet = new ScriptedFleet(2, 3, 1);
  private final Deployment missing = fleet.deploy("missing", ScriptedFleet.example("missing"));
  private int changes;

  SteadyChangesTest() {
    fleet.scan("lost", "d000", HOUR, "arrive");
    fleet.close(2 * HOUR, "d000", "d001");
    fleet.world.run(20_000);
    // Each change below then comes just before a checkpoint would begin.
    fleet.world.run(1_200 - fleet.world.now() % 1_000);
    fleet.world.network().setWeather(SLOW);
  }

  @ParameterizedTest
  @EnumSource(Priority.class)
  void aMoveEnds(Priority lane) {
    fleet.catalog.apply(new Change.PlaceShard(0, List.of("t1", "t2")));

    changeUntil(
        this::hasMoved,
        lane == Priority.NORMAL ? this::addOneMore : () -> addAndRemove("p" + changes, lane));

    assertThat(hasMoved()).as("the move has ended").isTrue();
    fleet.tally("t1").crash();
    fleet.close(50 * HOUR, "d000", "d001");
    assertThat(fleet.answers("t2", missing)).containsExactly(List.of("lost", "d000", HOUR));
  }

  @Test
  void aRestartedNodeBecomesWhole() {
    fleet.tally("t0").crash();
    fleet.tally("t0").start();

    changeUntil(() -> isWhole("t0"), this::addOneMore);

    assertThat(isWhole("t0")).as("whole").isTrue();
  }

  @Test
  void aNodeStaysWholeWhileQuestionsAreAsked() {
    changeUntil(() -> !isWhole("t0"), () -> addAndRemove(question(), Priority.BACKGROUND));

    assertThat(isWhole("t0")).as("whole").isTrue();
  }

  @Test
  void butNotWhenTheirLaneGetsItsFirstProgram() {
    add(question(), Priority.BACKGROUND);
    fleet.world.run(20_000);
    fleet.world.network().lose(one -> one.topic() == Topic.FLOW && one.from().startsWith("d001"));
    fleet.world.run(20_000);
    add("first", Priority.BACKGROUND);
    fleet.world.run(1_500);

    assertThat(isWhole("t0")).as("whole").isFalse();
  }

  @Test
  void twinsThatAreRebuiltFromNothingDoNotWaitForProgramsThatCameLater() {
    lengthenTheLogs();
    List.of("t0", "t1").forEach(node -> fleet.tally(node).wipe());
    List.of("t0", "t1").forEach(node -> fleet.tally(node).start());

    changeUntil(
        () -> isWhole("t0"),
        () -> {
          add("p" + changes, Priority.NORMAL);
          fleet.world.run(700);
        });

    assertThat(isWhole("t0")).as("whole").isTrue();
  }

  /** It has caught up with the founding catalog, which has no programs. That must not count. */
  @Test
  void anEmptiedNodeIsNotWholeForHavingCaughtUpBeforeItHeardOfItsPrograms() {
    lengthenTheLogs();
    add("seen", Priority.NORMAL);
    List.of("t0", "t1").forEach(node -> fleet.tally(node).wipe());
    fleet.catalog.setCutOff("t0", true);
    fleet.tally("t0").start();
    fleet.world.run(4_000);
    fleet
        .world
        .network()
        .lose(one -> one.topic() == Topic.FLOW && Route.read(new In(one.body())).isBackfill());
    fleet.catalog.setCutOff("t0", false);
    fleet.world.run(30_000);

    assertThat(isWhole("t0")).as("whole").isFalse();
    // Its answers or a lag may keep the node from being whole too, but the twin must say so itself.
    assertThat(fleet.tally("t0").node().awaited())
        .anyMatch(step -> step.contains("(normal): catching up"));
  }

  /** A new program then needs a backfill. */
  private void lengthenTheLogs() {
    fleet.world.network().heal();
    for (int hour = 3; hour < 83; hour++) {
      fleet.scan("p" + hour, "d000", hour * HOUR, "arrive");
      fleet.close(hour * HOUR, "d000", "d001");
    }
    fleet.world.network().setWeather(SLOW);
  }

  private void changeUntil(BooleanSupplier done, Runnable change) {
    for (; changes < 40 && !done.getAsBoolean(); changes++) {
      change.run();
    }
  }

  private void addOneMore() {
    add("p" + changes, Priority.NORMAL);
    fleet.world.run(1_000);
  }

  /** In an idle lane, each program is the first. */
  private void addAndRemove(String name, Priority lane) {
    Deployment program = add(name, lane);
    fleet.world.run(700);
    fleet.catalog.apply(new Change.RemoveProgram(program.id()));
    fleet.world.run(300);
  }

  private Deployment add(String name, Priority lane) {
    var add = new Change.AddProgram(name, Reviser.hits("s" + changes), 0, true);
    fleet.catalog.apply(add.with(add.options().withPriority(lane)));
    return requireNonNull(fleet.catalog.fleet().programs().get(name));
  }

  private String question() {
    return new QuestionName("t2", changes, QuestionName.ASK).toString();
  }

  private boolean hasMoved() {
    return fleet.catalog.fleet().shards().equals(List.of(List.of("t1", "t2")));
  }

  private boolean isWhole(String node) {
    return fleet.tally(node).node().isWhole();
  }
}

package dev.tallymark.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.engine.Values;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.StaticTable;
import dev.tallymark.tally.replace.NewTable;
import dev.tallymark.tally.replace.ReplaceOutcome;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** A program that takes long to plan holds back no other program's answers. */
class SlowPlanningTest {
  private final ScriptedFleet fleet = new ScriptedFleet(1, 2, 1);
  private final Reviser ann = new Reviser(fleet, "t0");

  @Test
  void noFenceWaitsForTheWorkOfAnotherRequest() {
    Deployment program = ann.deploy("p", Reviser.hits("arrive"));
    closeAnHour();
    fleet.busyThreads.occupy(purpose -> purpose.startsWith("versions") && fences() > 0);
    ann.begin(program, Reviser.hits("depart"), OptionalLong.empty());
    fleet.settle();
    fleet.scan("A", "d000", ScriptedFleet.HOUR + 1, "depart");

    assertThat(fleet.answers("t0", program)).hasSize(1);
  }

  @Test
  void aRequestWaitsForWorkersBeforeItPutsUpItsFence() {
    List<Deployment> programs =
        List.of("a", "b", "c").stream().map(it -> ann.deploy(it, Reviser.hits("arrive"))).toList();
    closeAnHour();
    Runnable free = fleet.busyThreads.occupy(purpose -> purpose.startsWith("fenced"));
    var outcomes = new ArrayList<List<ReplaceOutcome>>();
    for (Deployment program : programs) {
      outcomes.add(ann.begin(program, Reviser.hits("depart"), OptionalLong.empty()));
      fleet.settle();
    }
    fleet.scan("A", "d000", ScriptedFleet.HOUR + 1, "arrive");
    assertThat(fleet.answers("t0", programs.getLast())).hasSize(1);

    free.run();
    outcomes.forEach(one -> assertThat(ann.finish(one)).isInstanceOf(ReplaceOutcome.Done.class));
  }

  @Test
  void theReadersOfATableDoNotWaitWhileOneOfThemIsPlanned() {
    String reads = Reviser.hits("arrive").replace("}.", ", depot: d}, !region(d, \"none\").");
    Deployment program = ann.deploy("p", reads);
    ann.deploy("slow", reads + "// slow");
    closeAnHour();
    fleet.busyThreads.occupy(purpose -> purpose.equals("fenced-0-1"));
    var rows = StaticTable.Rows.of("region", List.of(Values.encode(List.of("d000", "north"))));
    var request = new NewTable(rows, OptionalLong.empty(), "admin", 0, false);
    fleet
        .tally("t0")
        .call(node -> node.replacements().replace(fleet.catalogOf("t0"), request, _ -> {}));
    fleet.settle();
    fleet.scan("A", "d000", ScriptedFleet.HOUR + 1, "arrive");
    fleet.world.run(30_000);

    assertThat(fleet.answers("t0", program)).as("the answers of another reader").hasSize(1);
  }

  @Test
  void plansThatTookLongServeIfNoSubscriberHasPassedTheirTime() {
    Deployment program = deployTwoReaders();
    Runnable free = fleet.busyThreads.occupy(purpose -> purpose.equals("fenced-0-1"));
    List<ReplaceOutcome> outcome = beginTable(false);
    fleet.world.run(20_000);
    free.run();

    assertThat(ann.finish(outcome)).isEqualTo(Reviser.done(ScriptedFleet.HOUR, "p", "slow"));
    fleet.scan("A", "d000", ScriptedFleet.HOUR + 1, "arrive");
    fleet.settle();
    assertThat(ann.rowsAt("t1", program)).containsExactly("A v2");
  }

  @Test
  void underAWallClockTheTableIsThenPlannedForALaterTimeWithNoFence() {
    Deployment program = deployTwoReaders();
    fleet.world.setWallMillis(ScriptedFleet.HOUR);
    Runnable free = fleet.busyThreads.occupy(purpose -> purpose.equals("fenced-0-1"));
    List<ReplaceOutcome> outcome = beginTable(true);
    fleet.world.run(20_000);
    fleet.scan("A", "d000", fleet.world.wallMillis(), "arrive");
    fleet.world.run(1_000);
    free.run();
    fleet.world.runUntil(() -> fences() > 0, 5_000);
    var _ = fleet.busyThreads.occupy(purpose -> purpose.startsWith("fenced"));
    long now = fleet.world.wallMillis();

    assertThat(ann.finish(outcome))
        .isInstanceOfSatisfying(
            ReplaceOutcome.Done.class,
            done -> assertThat(done.at()).isBetween(now + 21_000, now + 50_000));
    fleet.scan("B", "d000", now + 50_001, "arrive");
    fleet.settle();
    assertThat(ann.rowsAt("t1", program)).containsExactly("A v1", "B v2");
  }

  @Test
  void underAManualClockItIsPlannedAgainBehindAFence() {
    Deployment program = deployTwoReaders();
    Runnable free = fleet.busyThreads.occupy(purpose -> purpose.equals("fenced-0-1"));
    List<ReplaceOutcome> outcome = beginTable(false);
    fleet.world.run(20_000);
    fleet.scan("A", "d000", ScriptedFleet.HOUR + 1, "arrive");
    fleet.world.run(1_000);
    free.run();

    assertThat(ann.finish(outcome)).isEqualTo(Reviser.done(ScriptedFleet.HOUR + 1, "p", "slow"));
    assertThat(ann.rowsAt("t1", program)).containsExactly("A v1");
  }

  @Test
  void andTheOtherReadersDoNotWaitForThatEither() {
    Deployment program = deployTwoReaders();
    Runnable free = fleet.busyThreads.occupy(purpose -> purpose.equals("fenced-0-1"));
    beginTable(false);
    fleet.world.run(20_000);
    fleet.scan("A", "d000", ScriptedFleet.HOUR + 1, "arrive");
    fleet.world.run(1_000);
    free.run();
    fleet.world.runUntil(() -> fences() > 0, 5_000);
    var _ = fleet.busyThreads.occupy(purpose -> purpose.equals("fenced-0-1"));
    fleet.world.run(5_000);
    fleet.scan("B", "d000", ScriptedFleet.HOUR + 2, "arrive");
    fleet.world.run(30_000);

    assertThat(fleet.answers("t0", program)).as("the answers of another reader").hasSize(2);
  }

  /** The depot closes one more minute every second, and each planning takes twenty seconds. */
  @Test
  void aTableWhoseTimeWasPassedTwiceIsPlannedAheadOfTheSubscribers() {
    Deployment program = deployTwoReaders();
    fleet.world.setWallMillis(1_000 * ScriptedFleet.HOUR);
    Predicate<String> slow = purpose -> purpose.equals("fenced-0-1");
    Runnable free = fleet.busyThreads.occupy(slow);
    List<ReplaceOutcome> outcome = beginTable(false);
    long closed = ScriptedFleet.HOUR;
    for (int tries = 0; tries < 4 && outcome.isEmpty(); tries++) {
      for (int second = 0; second < 20; second++) {
        closed += 60_000;
        fleet.close(closed, "d000");
        fleet.world.run(1_000);
      }
      assertThat(ann.progressAt("t0", program)).isEqualTo(closed);
      free.run();
      fleet.world.run(20);
      free = fleet.busyThreads.occupy(slow);
      fleet.world.run(3_000);
    }

    long passed = closed;
    long planning = 20 * 60_000;
    assertThat(outcome)
        .singleElement()
        .isInstanceOfSatisfying(
            ReplaceOutcome.Done.class,
            done -> assertThat(done.at()).isBetween(passed + planning, passed + 2 * planning));
  }

  /** The time was chosen behind the first fence, and only the other node has passed it since. */
  @Test
  void aProgressThatOneNodeGaveWhileTheFenceWasLiftedPutsTheTableOff() {
    Deployment program = deployTwoReaders();
    Runnable free = fleet.busyThreads.occupy(purpose -> purpose.equals("fenced-0-1"));
    List<ReplaceOutcome> outcome = beginTable(false);
    fleet.world.run(20_000);
    var _ = fleet.world.network().cut(List.of("t0"), List.of("t1", "d000-a", "d000-b"));
    fleet.close(2 * ScriptedFleet.HOUR, "d000");
    fleet.settle();
    assertThat(ann.progressAt("t1", program)).isEqualTo(2 * ScriptedFleet.HOUR);
    fleet.world.network().heal();
    free.run();

    assertThat(ann.finish(outcome)).isEqualTo(Reviser.done(2 * ScriptedFleet.HOUR, "p", "slow"));
  }

  @Test
  void aReaderThatIsAddedWhileTheFenceIsLiftedGetsTheTableToo() {
    Deployment program = deployTwoReaders();
    Runnable free = fleet.busyThreads.occupy(purpose -> purpose.equals("fenced-0-1"));
    List<ReplaceOutcome> outcome = beginTable(false);
    fleet.world.run(20_000);
    ann.deploy("third", program.source());
    free.run();

    assertThat(ann.finish(outcome))
        .isEqualTo(Reviser.done(ScriptedFleet.HOUR, "p", "slow", "third"));
  }

  @Test
  void aReaderThatIsReplacedWhileTheFenceIsLiftedKeepsItsNewRules() {
    Deployment program = deployTwoReaders();
    Runnable free = fleet.busyThreads.occupy(purpose -> purpose.equals("fenced-0-1"));
    List<ReplaceOutcome> outcome = beginTable(false);
    fleet.world.run(20_000);
    String departures = program.source().replace("arrive", "depart");
    assertThat(new Reviser(fleet, "t1").replace(program, departures, ScriptedFleet.HOUR))
        .isInstanceOf(ReplaceOutcome.Done.class);
    free.run();

    assertThat(ann.finish(outcome)).isInstanceOf(ReplaceOutcome.Done.class);
    fleet.scan("A", "d000", 2 * ScriptedFleet.HOUR, "arrive");
    fleet.scan("B", "d000", 2 * ScriptedFleet.HOUR, "depart");
    fleet.settle();
    assertThat(ann.rowsAt("t1", program)).containsExactly("B v3");
  }

  private Deployment deployTwoReaders() {
    String reads = Reviser.hits("arrive").replace("}.", ", depot: d}, !region(d, \"none\").");
    Deployment program = ann.deploy("p", reads);
    ann.deploy("slow", reads + "// slow");
    closeAnHour();
    return program;
  }

  private List<ReplaceOutcome> beginTable(boolean wallClock) {
    var outcome = new ArrayList<ReplaceOutcome>();
    var rows = StaticTable.Rows.of("region", List.of(Values.encode(List.of("d000", "north"))));
    var request = new NewTable(rows, OptionalLong.empty(), "admin", 0, wallClock);
    fleet
        .tally("t0")
        .call(node -> node.replacements().replace(fleet.catalogOf("t0"), request, outcome::add));
    return outcome;
  }

  private void closeAnHour() {
    fleet.close(ScriptedFleet.HOUR, "d000");
    fleet.settle();
  }

  private int fences() {
    return fleet.catalog.fleet().revisions().fences().size();
  }
}

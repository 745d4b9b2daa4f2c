package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Quotas;
import dev.tallymark.tally.Tally;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A fault that has ended leaves no ordinary program suspended, or beyond resuming. */
class NeedlessSuspensionTest {
  private static final List<Object> LOST = List.of("lost", "d000", HOUR);

  private static final String MANY_ROWS_FOR_EACH_LAST_SCAN =
      """
      .decl last(p: symbol, t: time)
      .output last
      last(p, t) :- scan{parcel: p, at: t, signer: n}, n != "nobody",
        !{ scan{parcel: p, at: u, signer: m}, m != "nobody", t < u, u <= t + 1 }.
      .decl notify(p: symbol, t: time, n: number)
      .output notify
      notify(p, t, n) :- last(p, t), n = range(0, 20).
      """;

  private final Set<String> withoutMemory = new HashSet<>();

  @Test
  void candidatesKeepWhatTheyEarnedWhileADepotIsSilent() {
    var fleet =
        new ScriptedFleet(2, 1, 1, new Quotas(Quotas.DEFAULT.work(), 256 << 10, 40), _ -> 1 << 30);
    Deployment notify = fleet.deploy("notify", MANY_ROWS_FOR_EACH_LAST_SCAN);
    for (int hour = 1; hour <= 5; hour++) {
      String name = "P" + hour + "-";
      fleet.scans(
          IntStream.range(0, 1_000).mapToObj(i -> name + i).toList(),
          "d000",
          hour * HOUR,
          "arrive");
      fleet.close(hour * HOUR + 1, "d000");
      fleet.settle();
    }
    fleet.close(5 * HOUR + 1, "d001");
    fleet.settle();

    assertThat(fleet.tally("t0").node().suspended(notify)).isEmpty();
    assertThat(fleet.progressOf("t0", notify)).isEqualTo(5 * HOUR + 1);
  }

  @Test
  void aTwinThatAloneHasSuspendedAProgramIsMendedThoughNoFactExpires() {
    ScriptedFleet fleet = twins();
    withoutMemory.add("t0");
    restart(fleet, "t0");
    Deployment missing = fleet.deploy("missing", ScriptedFleet.example("missing"));
    fleet.scan("lost", "d000", HOUR, "arrive");
    fleet.world.run(25_000);
    withoutMemory.clear();
    restart(fleet, "t0");
    fleet.world.run(60_000);
    fleet.tally("t1").crash();
    fleet.close(30 * HOUR, "d000");

    assertThat(fleet.answers("t0", missing)).containsExactly(LOST);
  }

  @Test
  void twinsThatHaveEachSuspendedAnotherProgramEvaluateThemAfresh() {
    ScriptedFleet fleet = twins();
    Deployment missing = fleet.deploy("missing", ScriptedFleet.example("missing"));
    Deployment quiet = fleet.deploy("quiet", ScriptedFleet.QUIET);
    fleet.scan("lost", "d000", HOUR, "arrive");
    fleet.tally("t0").watchWith(new VerdictTest.Blaming(Set.of(missing.mark())));
    fleet.tally("t1").watchWith(new VerdictTest.Blaming(Set.of(quiet.mark())));
    List.of("t0", "t1").forEach(node -> restart(fleet, node));
    fleet.world.run(90_000);
    assertThat(fleet.tally("t0").node().isWhole()).isTrue();
    fleet.tally("t1").crash();
    fleet.close(30 * HOUR, "d000");

    assertThat(fleet.answers("t0", missing)).containsExactly(LOST);
  }

  /** It is too late to give `missing` another id, and nobody but the node lifts t0's verdict. */
  @Test
  void theyAreMendedAlsoOnceTheFirstFactsHaveExpired() {
    ScriptedFleet fleet = twins();
    fleet.catalog.apply(new Change.Retain(OptionalLong.of(2 * HOUR), OptionalLong.empty()));
    Deployment missing = fleet.deploy("missing", ScriptedFleet.example("missing"));
    Deployment quiet = fleet.deploy("quiet", ScriptedFleet.QUIET);
    fleet.scan("lost", "d000", HOUR, "arrive");
    fleet.close(5 * HOUR, "d000");
    fleet.world.run(45_000);
    fleet.tally("t0").watchWith(VerdictTest.Lifting.of(missing));
    fleet.tally("t1").watchWith(VerdictTest.Lifting.of(quiet));
    List.of("t0", "t1").forEach(node -> restart(fleet, node));
    fleet.world.run(90_000);

    assertThat(fleet.tally("t0").node().isWhole())
        .as("the twins still each lack a program")
        .isTrue();
  }

  @Test
  @KnownBug("expiry")
  void andAlsoIfTheyReadAllHistoryAndNoCheckpointCouldBeKept() {
    ScriptedFleet fleet = twins();
    fleet.catalog.apply(new Change.Retain(OptionalLong.of(2 * HOUR), OptionalLong.empty()));
    String text =
        """
        .decl first(p: symbol, t: time) .output first
        first(p, t) :- scan{parcel: p, status: "%s", at: t}, !{ scan{parcel: p, at: u}, u < t }.
        """;
    Deployment one = fleet.deploy("one", text.formatted("arrive"));
    Deployment other = fleet.deploy("other", text.formatted("depart"));
    fleet.scan("old", "d000", HOUR, "arrive");
    fleet.close(5 * HOUR, "d000");
    fleet.world.run(45_000);
    fleet.tally("t0").watchWith(VerdictTest.Lifting.of(one));
    fleet.tally("t1").watchWith(VerdictTest.Lifting.of(other));
    List.of("t0", "t1").forEach(node -> fleet.tally(node).disk().setFreeBytes(400 << 20));
    List.of("t0", "t1").forEach(node -> restart(fleet, node));
    fleet.scan("new", "d000", 6 * HOUR, "arrive");
    long length = fleet.member("d000-a").node().log().length();
    fleet.close(10 * HOUR, "d000");
    fleet.world.run(60_000);
    List.of("t0", "t1").forEach(node -> fleet.tally(node).disk().setFreeBytes(1L << 40));
    fleet.world.run(400_000);

    assertThat(fleet.member("d000-a").node().log().start())
        .as("expiry")
        .isGreaterThanOrEqualTo(length);
  }

  @Test
  void whileThatFaultLastsTheOtherTwinIsMended() {
    ScriptedFleet fleet = twins();
    fleet.catalog.apply(new Change.Retain(OptionalLong.of(2 * HOUR), OptionalLong.empty()));
    Deployment missing = fleet.deploy("missing", ScriptedFleet.example("missing"));
    Deployment quiet = fleet.deploy("quiet", ScriptedFleet.QUIET);
    fleet.scan("lost", "d000", HOUR, "arrive");
    fleet.close(5 * HOUR, "d000");
    fleet.world.run(45_000);
    fleet.tally("t0").watchWith(new VerdictTest.Blaming(Set.of(missing.mark())));
    fleet.tally("t1").watchWith(new VerdictTest.Blaming(Set.of(quiet.mark())));
    List.of("t0", "t1").forEach(node -> restart(fleet, node));
    fleet.world.run(90_000);

    assertThat(fleet.tally("t1").node().isWhole()).isTrue();
    fleet.tally("t0").crash();
    fleet.scan("later", "d000", 6 * HOUR, "delivered");
    fleet.close(30 * HOUR, "d000");
    assertThat(fleet.answers("t1", missing)).containsExactly(LOST);
    assertThat(fleet.answers("t1", quiet)).map(List::getFirst).containsExactly("lost", "later");
  }

  @Test
  void andBothHaveAllTheAnswersOnceTheFaultHasEnded() {
    assertMendedAfterExpiry(ScriptedFleet.QUIET);
  }

  /** Both look back a day, and facts are kept for two hours. */
  @Test
  void andEvenIfNeitherCanBeResumed() {
    assertMendedAfterExpiry(ScriptedFleet.QUIET.replace("1h", "23h"));
  }

  private void assertMendedAfterExpiry(String otherSource) {
    ScriptedFleet fleet = twins();
    fleet.catalog.apply(new Change.Retain(OptionalLong.of(2 * HOUR), OptionalLong.empty()));
    Deployment missing = fleet.deploy("missing", ScriptedFleet.example("missing"));
    Deployment quiet = fleet.deploy("quiet", otherSource);
    fleet.scan("lost", "d000", HOUR, "arrive");
    fleet.close(5 * HOUR, "d000");
    fleet.world.run(45_000);
    var blamedAtT0 = new HashSet<>(Set.of(missing.mark()));
    var blamedAtT1 = new HashSet<>(Set.of(quiet.mark()));
    fleet.tally("t0").watchWith(new VerdictTest.Blaming(blamedAtT0));
    fleet.tally("t1").watchWith(new VerdictTest.Blaming(blamedAtT1));
    List.of("t0", "t1").forEach(node -> restart(fleet, node));
    fleet.world.run(20_000);
    blamedAtT0.clear();
    blamedAtT1.clear();
    fleet.world.run(70_000);

    assertThat(List.of("t0", "t1"))
        .as("the twins still each lack a program")
        .allMatch(node -> fleet.tally(node).node().isWhole());
    fleet.tally("t1").crash();
    fleet.scan("later", "d000", 6 * HOUR, "delivered");
    fleet.close(30 * HOUR, "d000");
    assertThat(fleet.answers("t0", missing)).containsExactly(LOST);
    assertThat(fleet.answers("t0", quiet)).map(List::getFirst).containsExactly("lost", "later");
  }

  /** Some of its answers are ahead of the progress from which it goes on, and a node restarts. */
  @ParameterizedTest
  @ValueSource(ints = {0, 29_500, 30_200, 31_000, 32_000, 34_000})
  void aProgramThatATwinResumesLosesAndRepeatsNoAnswer(int millisToRestart) {
    var fleet = new ScriptedFleet(2, 2, 2);
    fleet.catalog.apply(new Change.Retain(OptionalLong.of(2 * HOUR), OptionalLong.empty()));
    Deployment missing = fleet.deploy("missing", ScriptedFleet.example("missing"));
    Deployment quiet = fleet.deploy("quiet", ScriptedFleet.QUIET);
    fleet.scan("lost", "d000", HOUR, "arrive");
    fleet.scan("waits", "d001", 4 * HOUR + 1, "delivered");
    fleet.scan("again", "d001", 4 * HOUR + 2, "delivered");
    fleet.scan("ahead", "d000", 5 * HOUR, "delivered");
    fleet.close(5 * HOUR, "d001");
    fleet.close(6 * HOUR, "d000");
    fleet.world.run(45_000);
    List<Tally.Event> before = fleet.events("t0", quiet, Optional.empty());
    var blamedAtT0 = new HashSet<>(Set.of(missing.mark()));
    var blamedAtT1 = new HashSet<>(Set.of(quiet.mark()));
    fleet.tally("t0").watchWith(new VerdictTest.Blaming(blamedAtT0));
    fleet.tally("t1").watchWith(new VerdictTest.Blaming(blamedAtT1));
    List.of("t0", "t1").forEach(node -> restart(fleet, node));
    fleet.world.run(millisToRestart);
    restart(fleet, "t0");
    fleet.world.run(20_000);
    blamedAtT0.clear();
    blamedAtT1.clear();
    fleet.scan("again", "d001", 5 * HOUR + 1, "delivered");
    fleet.world.run(120_000);
    fleet.close(30 * HOUR, "d000", "d001");
    fleet.settle();

    assertThat(fleet.catalog.fleet().programs().values()).doesNotContain(quiet);
    assertThat(ScriptedFleet.rowsOf(before))
        .containsExactlyInAnyOrder(List.of("lost"), List.of("ahead"));
    for (String node : List.of("t0", "t1")) {
      assertThat(fleet.tally(node).node().isWhole()).isTrue();
      assertThat(fleet.answers(node, missing)).containsExactly(LOST);
      assertThat(
              ScriptedFleet.rowsOf(
                  fleet.events(node, quiet, Optional.of(before.getLast().cursor()))))
          .containsExactlyInAnyOrder(List.of("waits"), List.of("again"));
    }
  }

  @Test
  void aNodeThatHasLostItsDiskCopiesTheProgressOfASuspendedProgram() {
    ScriptedFleet fleet = twins();
    Deployment missing = fleet.deploy("missing", ScriptedFleet.example("missing"));
    fleet.scan("lost", "d000", HOUR, "arrive");
    fleet.close(30 * HOUR, "d000");
    fleet.settle();
    for (String node : List.of("t0", "t1")) {
      fleet.tally(node).watchWith(new VerdictTest.Blaming(Set.of(missing.mark())));
      restart(fleet, node);
    }
    fleet.world.run(45_000);
    assertThat(fleet.tally("t0").node().suspended(missing)).isPresent();
    fleet.wipeAndStart("t1");
    fleet.world.run(30_000);
    restart(fleet, "t1");
    fleet.settle();

    assertThat(fleet.progressOf("t1", missing)).isEqualTo(30 * HOUR);
  }

  private ScriptedFleet twins() {
    return new ScriptedFleet(
        1, 2, 1, Quotas.DEFAULT, node -> withoutMemory.contains(node) ? 0 : 1 << 30);
  }

  private static void restart(ScriptedFleet fleet, String node) {
    fleet.tally(node).crash();
    fleet.tally(node).start();
  }
}

package dev.tallymark.simulator;

import static dev.tallymark.simulator.Reviser.hits;
import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.Machine;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.Tally;
import dev.tallymark.tally.replace.ReplaceOutcome;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A program cannot give again what it may have given before a restart, and one depot has closed for
 * ever. It may be replaced only above all of that (K27).
 */
class StalledProgramBoundTest {
  private static final String OUTPUT = ".decl out(parcel: symbol) .output out ";
  private static final String UNBOUNDED =
      "out(p) :- scan{parcel: p, depot: d, at: t, status: s}, !{ scan{parcel: p, depot: d, at: u}, t < u, u <= t + strlen(s) * 1h }.";
  private static final String DEPARTED = OUTPUT + "out(p) :- scan{parcel: p, status: \"depart\"}.";

  /** Another fleet, in which nothing stalls, shows how far a subscriber can have come. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        """
        .decl due(parcel: symbol, depot: symbol, at: time)
        due(p, d, t + 1h) :- scan{parcel: p, depot: d, at: t}, !{ scan{parcel: p, depot: d, at: u}, t < u, u <= t + 1h }.
        out(p) :- due(p, d, t), !{ scan{parcel: p, depot: d, at: u}, t < u, u <= t + 2h }.
        """,
        """
        .decl quiet(parcel: symbol, depot: symbol, at: time)
        quiet(p, d, t) :- scan{parcel: p, depot: d, at: t}, !{ scan{parcel: p, depot: d, at: u}, t < u, u <= t + 3h }.
        out(p) :- scan{parcel: p, depot: d, at: t}, !{ quiet(p, d, u), t < u, u <= t + 2h }.
        """,
        "out(p) :- scan{parcel: p, depot: d, at: t}, n = count : { scan{depot: d, at: u}, t <= u, u < t + 4h }, n < 5.",
        "out(p) :- scan{parcel: p, at: t}, !{ scan{parcel: p, depot: \"d001\", at: u}, t < u, u <= t + 7h }.",
        "out(p) :- scan{parcel: p, depot: d, at: t}, !{ scan{parcel: p, depot: d, at: u}, t < u, u <= 2 * t }.",
        "out(p) :- scan{parcel: p, depot: d, at: t}, !{ scan{parcel: p, depot: d, at: u}, t < u, u <= 90h }."
      })
  void noReplacementBeginsBelowAnAnswerThatItCouldHaveGiven(String rules) {
    var running = ScriptedFleet.blinded(2, 2, 1);
    Deployment program = running.deploy("p", OUTPUT + rules);
    scanAndLeave(running);
    long reached =
        running.events("t0", program, Optional.empty()).stream()
            .filter(Tally.Answer.class::isInstance)
            .mapToLong(event -> ((Tally.Answer) event).stamp())
            .max()
            .orElseThrow();

    assertThat(reached).isGreaterThan(5 * HOUR);
    assertThat(replaceStalled(OUTPUT + rules, reached - 1)).isEqualTo(new ReplaceOutcome.Unsure());
  }

  @Test
  void norBelowOneThatWaitsToBeDisclosed() {
    String source = OUTPUT + UNBOUNDED;
    long stamp = 5 * HOUR + "arrive".length() * HOUR;

    assertThat(replaceStalled(source, stamp - 1)).isEqualTo(new ReplaceOutcome.Unsure());
    assertThat(replaceStalled(source, stamp)).isInstanceOf(ReplaceOutcome.Done.class);
  }

  @Test
  void aSuspendedOneWhoseWaitTheRulesDoNotBoundIsReplaced() {
    var fleet = new ScriptedFleet(2, 2, 1);
    Deployment program = fleet.deploy("p", OUTPUT + UNBOUNDED);
    scanAndLeave(fleet);
    for (String node : List.of("t0", "t1")) {
      fleet.tally(node).watchWith(new VerdictTest.Blaming(Set.of(program.mark())));
      fleet.tally(node).crash();
      fleet.tally(node).start();
    }
    fleet.world.run(30_000);
    assertThat(fleet.tally("t0").node().suspended(program)).isPresent();

    assertThat(new Reviser(fleet, "t0").replace(program, DEPARTED, 1_000 * HOUR))
        .as("the suspended program is replaced")
        .isInstanceOf(ReplaceOutcome.Done.class);
  }

  @Test
  void butNotBelowAnAnswerThatItHasGiven() {
    var fleet = new ScriptedFleet(2, 2, 1);
    Deployment program = fleet.deploy("p", OUTPUT + UNBOUNDED);
    scanAndLeave(fleet);
    suspendByRestarts(fleet, program, Machine::crash);
    long stamp = 5 * HOUR + "arrive".length() * HOUR;
    var ann = new Reviser(fleet, "t0");

    assertThat(ann.replace(program, DEPARTED, stamp - 1)).isEqualTo(Reviser.tooLate("p", stamp));
    assertThat(ann.replace(program, DEPARTED, stamp)).isEqualTo(Reviser.done(stamp, "p"));
  }

  @Test
  void aFactThatIsDatedFarAheadDoesNotBarIt() {
    var fleet = new ScriptedFleet(2, 2, 1);
    Deployment program = fleet.deploy("p", DEPARTED);
    fleet.scan("wrong year", "d000", 900_000 * HOUR, "arrive");
    fleet.close(2 * HOUR, "d000", "d001");
    fleet.settle();
    suspendByRestarts(fleet, program, Machine::crash);

    assertThat(new Reviser(fleet, "t0").replace(program, DEPARTED + " // again"))
        .isEqualTo(Reviser.done(2 * HOUR, "p"));
  }

  @Test
  void norDoesAWriteOffAfterAPowerCutIfTheOldRulesAreGivenUp() {
    var fleet = new ScriptedFleet(2, 2, 1);
    Deployment program = fleet.deploy("p", hits("arrive"));
    fleet.scan("A", "d001", 5 * HOUR, "depart");
    fleet.close(2 * HOUR, "d000", "d001");
    fleet.world.run(15_000);
    ScriptedFleet.site("d001").forEach(node -> fleet.member(node).crash());
    fleet.catalog.apply(new Change.WriteOffSite("d001", "fire", "admin"));
    fleet.world.run(30_000);
    suspendByRestarts(fleet, program, Machine::powerCut);

    assertThat(
            new Reviser(fleet, "t0")
                .replaceWithoutHandover(program, hits("depart"), OptionalLong.of(9 * HOUR)))
        .isEqualTo(Reviser.done(9 * HOUR, "p"));
  }

  /** The second restart finds disks that have not gone back since the first. */
  @Test
  void norBelowOneThatOldDisksHaveLost() {
    var fleet = new ScriptedFleet(2, 2, 1);
    Deployment program = fleet.deploy("p", OUTPUT + UNBOUNDED);
    fleet.world.run(15_000);
    var oldDisks = List.of(fleet.tally("t0").disk().copy(), fleet.tally("t1").disk().copy());
    scanAndLeave(fleet);
    var next = oldDisks.iterator();
    suspendByRestarts(fleet, program, node -> node.restore(next.next()));
    suspendByRestarts(fleet, program, Machine::crash);
    var ann = new Reviser(fleet, "t0");

    assertThat(ann.rowsAt("t0", program)).isEmpty();
    assertThat(ann.replace(program, DEPARTED, 6 * HOUR)).isEqualTo(new ReplaceOutcome.Unsure());
  }

  /** Nothing shows that the disks are not old copies. */
  @Test
  @KnownBug("the suspended program is replaced")
  void aSuspendedOneIsReplacedAfterItsMachinesHaveRestarted() {
    var fleet = new ScriptedFleet(2, 2, 1);
    Deployment program = fleet.deploy("p", OUTPUT + UNBOUNDED);
    scanAndLeave(fleet);
    suspendByRestarts(fleet, program, Machine::powerCut);

    assertThat(new Reviser(fleet, "t0").replace(program, DEPARTED, 1_000 * HOUR))
        .as("the suspended program is replaced")
        .isInstanceOf(ReplaceOutcome.Done.class);
  }

  @Test
  void oneWhoseWaitTheRulesDoNotBoundIsReplaced() {
    String rules =
        "out(p) :- scan{parcel: p, depot: d, at: t, status: s}, !{ scan{parcel: p, depot: d, at: u}, t < u, u <= t + strlen(s) * 1h }.";

    assertThat(replaceStalled(OUTPUT + rules, 1_000 * HOUR))
        .as("the stalled program is replaced")
        .isInstanceOf(ReplaceOutcome.Done.class);
  }

  @Test
  void oneBesideASiteThatIsWrittenOffIsReplaced() {
    var fleet = ScriptedFleet.blinded(2, 2, 1);
    Deployment program = fleet.deploy("p", hits("arrive"));
    var _ = fleet.world.network().lose(message -> message.topic() == Topic.DISCLOSURE);
    fleet.scan("A", "d000", HOUR, "arrive");
    fleet.close(2 * HOUR, "d000", "d001");
    ScriptedFleet.site("d001").forEach(node -> fleet.member(node).crash());
    fleet.catalog.apply(new Change.WriteOffSite("d001", "fire", "admin"));
    fleet.world.run(30_000);
    restart(fleet);

    assertThat(new Reviser(fleet, "t0").replace(program, hits("depart"), 1_000 * HOUR))
        .as("the stalled program is replaced")
        .isInstanceOf(ReplaceOutcome.Done.class);
  }

  private static ReplaceOutcome replaceStalled(String source, long at) {
    var fleet = ScriptedFleet.blinded(2, 2, 1);
    Deployment program = fleet.deploy("p", source);
    var _ = fleet.world.network().lose(message -> message.topic() == Topic.DISCLOSURE);
    scanAndLeave(fleet);
    restart(fleet);
    return new Reviser(fleet, "t0").replace(program, source + "// again", at);
  }

  private static void suspendByRestarts(
      ScriptedFleet fleet, Deployment program, Consumer<Machine<?>> stop) {
    for (String node : List.of("t0", "t1")) {
      fleet.tally(node).watchWith(new VerdictTest.Blaming(Set.of(program.mark())));
      stop.accept(fleet.tally(node));
      fleet.tally(node).start();
    }
    fleet.world.run(30_000);
    assertThat(fleet.tally("t0").node().suspended(program)).isPresent();
  }

  private static void scanAndLeave(ScriptedFleet fleet) {
    fleet.scan("A", "d001", 4 * HOUR, "arrive");
    fleet.scans(List.of("A", "B"), "d001", 5 * HOUR, "arrive");
    fleet.close(Time.FOR_EVER, "d001");
    fleet.close(2 * HOUR, "d000");
    fleet.settle();
  }

  private static void restart(ScriptedFleet fleet) {
    fleet.tally("t1").crash();
    fleet.tally("t1").start();
    fleet.world.run(30_000);
  }
}

package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Planned;
import dev.tallymark.tally.replace.ReplaceOutcome;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The count of a sliding window comes when it ends. Earlier builds gave it up to a step later. */
class SlidingWindowStampsTest {
  private static final String BUSY =
      """
      .decl on(parcel: symbol, start: time)
      on(p, w) :- scan{parcel: p, at: t}, w = hop(t, 2h, 1h).
      .decl busy(start: time, parcels: number) .output busy
      busy(w, n) :- on(_, w), n = count : { on(_, w) }.
      """;
  private static final String PLAIN =
      """
      .decl busy(start: time, parcels: number) .output busy
      busy(t, 7) :- scan{at: t, status: "none"}.
      """;

  /** The first window has ended, and an earlier build is still waiting for it. */
  private static final long BETWEEN = 2 * HOUR + 5;

  private final ScriptedFleet fleet = new ScriptedFleet(2, 1, 1);
  private final Reviser ann = new Reviser(fleet, "t0");

  @Test
  void anOldProgramThatIsResumedBetweenTheTwoStampsLosesNoCount() {
    Deployment old = waitingOldProgram(BUSY);

    assertThat(ann.restart(old)).isInstanceOf(ReplaceOutcome.Done.class);

    fleet.close(9 * HOUR, "d000", "d001");
    assertThat(ann.rowsAt("t0", ann.now("busy"))).containsExactlyInAnyOrder("0 v2", HOUR + " v2");
  }

  @Test
  void norOneThatIsReplacedThereAndThenResumed() {
    Deployment old = waitingOldProgram(BUSY);

    assertThat(ann.replace(old, BUSY.replace("busy(w, n)", "busy(w, n + 1)"), BETWEEN))
        .isEqualTo(Reviser.done(BETWEEN, "busy"));
    fleet.close(BETWEEN + 5, "d000", "d001");
    fleet.world.run(60_000);
    resume(ann.now("busy"));

    fleet.close(9 * HOUR, "d000", "d001");
    assertThat(fleet.answers("t0", ann.now("busy")))
        .containsExactlyInAnyOrder(List.of(0L, 2L), List.of(HOUR, 2L));
  }

  @Test
  void norOneThatGetsANewTableThere() {
    waitingOldProgram(BUSY.replace("at: t}", "at: t, depot: d}, !region(d, \"closed\")"));

    assertThat(ann.putRegion("north", BETWEEN)).isEqualTo(Reviser.done(BETWEEN, "busy"));

    fleet.close(9 * HOUR, "d000", "d001");
    assertThat(ann.rowsAt("t0", ann.now("busy"))).containsExactlyInAnyOrder("0 v2", HOUR + " v2");
  }

  @Test
  void norOneWhoseSecondRuleReadsThatTable() {
    waitingOldProgram(BUSY + "busy(t, 7) :- scan{at: t, depot: d}, region(d, \"closed\").");

    assertThat(ann.putRegion("north", BETWEEN)).isEqualTo(Reviser.done(BETWEEN, "busy"));
    fleet.close(9 * HOUR, "d000", "d001");

    assertThat(ann.rowsAt("t0", ann.now("busy"))).containsExactlyInAnyOrder("0 v2", HOUR + " v2");
  }

  @Test
  void anOldProgramWithNoSuchWindowGetsTheShortWaitWithItsFirst() {
    Deployment old = deployAsEarlier(PLAIN);
    ann.replace(old, BUSY, 10);

    assertCountedWhenItEnds();
  }

  @Test
  void aNewProgramKeepsTheShortWaitThroughOtherVersionsAndAResume() {
    ann.deploy("busy", BUSY);
    ann.replace(ann.now("busy"), PLAIN, 10);
    fleet.close(15, "d000", "d001");
    fleet.world.run(60_000);
    ann.replace(ann.now("busy"), BUSY, 20);
    fleet.close(25, "d000", "d001");
    fleet.world.run(60_000);
    resume(ann.now("busy"));

    assertCountedWhenItEnds();
  }

  /** A catalog that was salvaged from the depots has only the digests of its plans. */
  @Test
  void eitherKindOfPlanIsKnownFromItsDigest() {
    for (Deployment program : List.of(deployAsEarlier(BUSY), ann.deploy("new", BUSY))) {
      assertThat(program.forDepots().mayWaitLonger()).isEqualTo(program.name().equals("busy"));
    }
    assertThat(Planned.of(ann.now("new").forDepots(), fleet.genesis()).unusable()).isEmpty();
  }

  /** The shortest wait would end a millisecond before the tick, and so be refused. */
  @Test
  void aWindowThatEndsAtItsTickIsStillAccepted() {
    Deployment program =
        ann.deploy(
            "busy",
            BUSY.replace(
                "on(_, w), n = count : { on(_, w) }", "tick(1h, w), n = count : { on(_, w - 2h) }"),
            StartPoint.at(10));
    fleet.scan("P", "d000", HOUR, "arrive");
    fleet.close(3 * HOUR, "d000", "d001");

    assertThat(fleet.answers("t0", program)).contains(List.of(2 * HOUR, 1L));
  }

  private void assertCountedWhenItEnds() {
    fleet.scan("P", "d000", HOUR, "arrive");
    fleet.close(2 * HOUR - 2, "d000", "d001");
    assertThat(fleet.answers("t0", ann.now("busy"))).isEmpty();
    fleet.close(2 * HOUR - 1, "d000", "d001");
    assertThat(fleet.answers("t0", ann.now("busy"))).containsExactly(List.of(0L, 1L));
  }

  private Deployment deployAsEarlier(String rules) {
    return ann.deploy("busy", rules, EarlierPlanner.compile(fleet.genesis(), rules));
  }

  private Deployment waitingOldProgram(String rules) {
    Deployment old = deployAsEarlier(rules);
    fleet.scan("P", "d000", HOUR, "arrive");
    fleet.close(BETWEEN, "d000", "d001");
    assertThat(fleet.answers("t0", old)).isEmpty();
    return old;
  }

  private void resume(Deployment program) {
    StartPoint later = program.startAfter(fleet.progressOf("t0", program));
    fleet.catalog.apply(
        new Change.ResumeProgram(
            program.id(), 1, CompiledProgram.compile(program, fleet.genesis(), later)));
    assertThat(ann.now("busy").startPoint().start()).isEqualTo(later.start());
  }
}

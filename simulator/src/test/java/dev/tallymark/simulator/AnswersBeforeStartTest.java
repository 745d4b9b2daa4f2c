package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Deployment;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Twins may differ in which answers they derive from before a program's start. */
class AnswersBeforeStartTest {
  private static final String MOVED =
      """
      .decl moved(parcel: symbol, at: time)
      .output moved
      moved(p, u) :- scan{parcel: p, depot: d, at: t}, scan{parcel: p, depot: e, at: u}, d != e, t < u, u <= t + 12h.""";

  private static final String SEEN =
      """
      .decl seen(parcel: symbol)
      .output seen
      seen(p) :- scan{parcel: p, at: t}, scan{parcel: p, at: u}, t <= u.""";

  private final ScriptedFleet fleet = new ScriptedFleet(2, 2, 1);

  @Test
  void oneThatOnlyTheSlowerTwinDerivesNeverComesAfterProgress() {
    Deployment moved = deploy(MOVED, 90 * HOUR);
    fleet.tally("t1").crash();
    fleet.scan("old", "d000", 81 * HOUR, "depart");
    fleet.scan("old", "d001", 82 * HOUR, "arrive");
    fleet.close(85 * HOUR, "d000", "d001");
    assertThat(fleet.answers("t0", moved)).isEmpty();

    fleet.scan("old", "d000", 91 * HOUR, "arrive");
    ScriptedFleet.site("d001").forEach(name -> fleet.member(name).pause());
    fleet.tally("t1").start();
    fleet.settle();
    ScriptedFleet.site("d001").forEach(name -> fleet.member(name).resume());
    fleet.settle();

    assertThat(fleet.answers("t0", moved)).containsExactly(List.of("old", 91 * HOUR));
  }

  @Test
  void aSealedOneIsDerivedByBothTwinsAndHaltsNoNode() {
    String unheld =
        MOVED.replace("12h.", "12h, !{ scan{parcel: p, at: v, status: \"held\"}, t <= v, v < u }.");
    Deployment moved = deploy(unheld, 90 * HOUR);
    fleet.tally("t1").crash();
    fleet.scan("old", "d000", 81 * HOUR, "depart");
    fleet.scan("old", "d001", 82 * HOUR, "arrive");
    fleet.close(85 * HOUR, "d000", "d001");
    assertThat(fleet.answers("t0", moved)).containsExactly(List.of("old", 82 * HOUR));

    fleet.scan("old", "d000", 91 * HOUR, "arrive");
    ScriptedFleet.site("d001").forEach(name -> fleet.member(name).pause());
    fleet.tally("t1").start();
    fleet.settle();
    ScriptedFleet.site("d001").forEach(name -> fleet.member(name).resume());
    fleet.settle();
    fleet.close(95 * HOUR, "d000", "d001");

    assertThat(fleet.answers("t0", moved))
        .containsExactly(List.of("old", 82 * HOUR), List.of("old", 91 * HOUR));
  }

  /** The first twin derives it from before the start, and the second from after it. */
  @Test
  void oneWithNoClockThatTheTwinsDeriveAtDifferentTimesHaltsNoNode() {
    Deployment seen = deploy(SEEN, 90 * HOUR);
    fleet.tally("t1").crash();
    fleet.scan("old", "d001", 81 * HOUR, "arrive");
    fleet.settle();
    fleet.scan("old", "d000", 91 * HOUR, "arrive");
    fleet.scan("new", "d000", 92 * HOUR, "arrive");
    fleet.close(95 * HOUR, "d000", "d001");
    assertThat(fleet.answers("t0", seen)).containsExactly(List.of("new"));

    ScriptedFleet.site("d001").forEach(name -> fleet.member(name).pause());
    fleet.tally("t1").start();
    fleet.settle();
    ScriptedFleet.site("d001").forEach(name -> fleet.member(name).resume());
    fleet.settle();

    assertThat(fleet.answers("t0", seen)).containsExactly(List.of("new"));
  }

  private Deployment deploy(String source, long start) {
    var compiled =
        CompiledProgram.compile(
                ScriptedFleet.SCHEMA, 1, new Source("moved", source), StartPoint.at(start))
            .orElseThrow();
    fleet.catalog.apply(new Change.AddProgram("moved", source, 0, true).with(compiled));
    fleet.settle();
    return requireNonNull(fleet.catalog.fleet().programs().get("moved"));
  }
}

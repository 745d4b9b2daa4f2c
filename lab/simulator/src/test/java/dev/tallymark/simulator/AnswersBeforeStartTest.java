package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.Compiler;
import dev.tallymark.analyzer.lookback.LookBack;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.Watchdog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.Tally;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A program gives the rows that have a derivation after its start, whichever twin is first. */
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
  void aSealedOneIsWithheldByBothTwinsAndHaltsNoNode() {
    String unheld =
        MOVED.replace("12h.", "12h, !{ scan{parcel: p, at: v, status: \"held\"}, t <= v, v < u }.");
    Deployment moved = deploy(unheld, 90 * HOUR);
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
    fleet.close(95 * HOUR, "d000", "d001");

    assertThat(fleet.answers("t0", moved)).containsExactly(List.of("old", 91 * HOUR));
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
    assertThat(fleet.answers("t0", seen)).containsExactly(List.of("old"), List.of("new"));

    ScriptedFleet.site("d001").forEach(name -> fleet.member(name).pause());
    fleet.tally("t1").start();
    fleet.settle();
    ScriptedFleet.site("d001").forEach(name -> fleet.member(name).resume());
    fleet.settle();

    assertThat(fleet.answers("t0", seen)).containsExactly(List.of("old"), List.of("new"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"d000", "d001"})
  void aThresholdThatTheStartCutsIsGivenWhicheverDepotIsLate(String late) {
    Deployment busy =
        deploy(
            """
            .decl on(parcel: symbol, hour: time)
            on(p, w) :- scan{parcel: p, at: t}, w = bucket(t, 1h).
            .decl busy(hour: time)
            .output busy
            busy(w) :- on(_, w), count : { on(_, w) } >= 2.""",
            1000);
    Runnable early = () -> fleet.scans(List.of("P1", "P2"), "d000", 500, "arrive");
    Runnable later = () -> fleet.scan("P3", "d001", 1500, "arrive");
    (late.equals("d000") ? later : early).run();
    fleet.settle();
    (late.equals("d000") ? early : later).run();
    fleet.close(2 * HOUR, "d000", "d001");

    assertThat(fleet.answers("t0", busy)).containsExactly(List.of(0L));
  }

  @Test
  void aStreamedDerivationBeforeTheStartDoesNotHideOneThatWaits() {
    Deployment trouble =
        deploy(
            """
            .decl trouble(parcel: symbol)
            .output trouble
            trouble(p) :- scan{parcel: p, status: "damaged"}.
            trouble(p) :- scan{parcel: p, depot: d, status: "arrive", at: t},
                !{ scan{parcel: p, depot: d, at: u}, t < u, u <= t + 6h }.""",
            10 * HOUR);
    fleet.tally("t1").crash();
    fleet.scans(List.of("both", "damaged"), "d000", 5 * HOUR, "damaged");
    fleet.settle();
    fleet.scan("both", "d001", 6 * HOUR, "arrive");
    fleet.close(20 * HOUR, "d000", "d001");
    assertThat(fleet.answers("t0", trouble)).containsExactly(List.of("both"));

    ScriptedFleet.site("d000").forEach(name -> fleet.member(name).pause());
    fleet.tally("t1").start();
    fleet.settle();
    ScriptedFleet.site("d000").forEach(name -> fleet.member(name).resume());
    fleet.settle();

    assertThat(fleet.answers("t1", trouble)).containsExactly(List.of("both"));
  }

  @Test
  void aRowOfARecursionIsGivenIfAnyOfItsLegsIsAfterTheStart() {
    Deployment linked =
        deploy(
            """
            .decl leg(from: symbol, to: symbol)
            leg(p, s) :- scan{parcel: p, status: s}.
            .decl path(from: symbol, to: symbol)
            .output path
            path(a, b) :- leg(a, b).
            path(a, c) :- path(a, b), path(b, c).""",
            1000);
    fleet.scan("a", "d000", 100, "b");
    fleet.scan("b", "d000", 200, "c");
    fleet.settle();
    fleet.scan("b", "d001", 2000, "c");
    fleet.close(3000, "d000", "d001");

    assertThat(fleet.answers("t0", linked))
        .containsExactlyInAnyOrder(List.of("b", "c"), List.of("a", "c"));
  }

  /** Such a plan, which has no guards, may still be in a catalog that an earlier build wrote. */
  @Test
  void anAnswerAfterItsProgressSuspendsOnlyItsOwnProgram() {
    var defects = new ArrayList<String>();
    for (String node : List.of("t0", "t1")) {
      fleet.tally(node).crash();
      fleet.tally(node).watchWith(new Lenient(defects));
      fleet.tally(node).start();
    }
    Deployment other = fleet.deploy("other", SEEN);
    var source = new Source("moved", SEEN);
    var whole = Compiler.compile(ScriptedFleet.SCHEMA, source, new Layout.Fleet(1)).orElseThrow();
    var lookBack =
        new LookBack(StartPoint.at(90 * HOUR), new TreeMap<>(Map.of("scan", Time.NEVER)));
    // Under its own source, a node would know the plan for an earlier build's, and replace it.
    String harmless = ".decl seen(parcel: symbol) .output seen seen(p) :- region(p, _).";
    Deployment seen = deploy(harmless, CompiledProgram.of(source, whole, lookBack).orElseThrow());
    fleet.tally("t1").crash();
    fleet.scan("old", "d001", 81 * HOUR, "arrive");
    fleet.settle();
    fleet.scan("old", "d000", 91 * HOUR, "arrive");
    fleet.close(95 * HOUR, "d000", "d001");
    fleet.settle();

    ScriptedFleet.site("d001").forEach(name -> fleet.member(name).pause());
    fleet.tally("t1").start();
    fleet.settle();
    ScriptedFleet.site("d001").forEach(name -> fleet.member(name).resume());
    fleet.scan("new", "d000", 96 * HOUR, "arrive");
    fleet.settle();

    assertThat(defects).isNotEmpty().allMatch(what -> what.startsWith("no answer comes after"));
    assertThat(fleet.events("t0", seen, Optional.empty()))
        .anyMatch(
            event ->
                event instanceof Tally.Status status
                    && status.suspended().orElse("").startsWith("an answer came after"));
    assertThat(fleet.answers("t0", other)).containsExactly(List.of("old"), List.of("new"));
  }

  /** As on a real node, which logs a defect and goes on. */
  private record Lenient(List<String> defects) implements Watchdog {
    @Override
    public <T> T watch(long subject, long stateBytes, Supplier<T> step) {
      return step.get();
    }

    @Override
    public Optional<String> verdict(long subject) {
      return Optional.empty();
    }

    @Override
    public void sawDefect(String what) {
      defects.add(what);
    }
  }

  private Deployment deploy(String source, long start) {
    var compiled =
        CompiledProgram.compile(
                ScriptedFleet.SCHEMA, 1, new Source("moved", source), StartPoint.at(start))
            .orElseThrow();
    return deploy(source, compiled);
  }

  private Deployment deploy(String source, CompiledProgram compiled) {
    fleet.catalog.apply(new Change.AddProgram("moved", source, 0, true).with(compiled));
    fleet.settle();
    return requireNonNull(fleet.catalog.fleet().programs().get("moved"));
  }
}

package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Quotas;
import dev.tallymark.tally.Tally;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A result with no value reaches the program's meters from wherever it arises. */
class UndefinedResultsTest {
  private static final String OUT = ".decl out(x: number)\n.output out\n";
  private static final String DIVIDES = "out(12 / (t - 1)) :- scan{at: t}.";

  private final ScriptedFleet fleet =
      new ScriptedFleet(2, 3, 2, new Quotas(20_000_000, 1 << 20, 40), _ -> 1 << 30);

  /** In each, only the scan at time 1 has a result with no value. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        // An extract, with and without a guard that the depot fits.
        DIVIDES,
        "out(12 / (t - 1)) :- scan{at: t, depot: \"d000\", status: \"arrive\"}.",
        "out(t) :- scan{at: t, due: 12 / (t - 1)}.",
        "out(t) :- scan{at: t, status: s}, match(substr(\"(a\", t - 1, 1), s).",
        // A depot's stateful part.
        "out(12 / (t + u - 2)) :- scan{at: t, depot: d}, scan{at: u, depot: d}.",
        "out(n) :- scan{at: t, depot: d}, n = sum 12 / (u - 1) : { scan{at: u, depot: d}, u <= t }.",
        // A depot's share of a sum.
        "out(n) :- n = sum 12 / (t - 1) : { scan{at: t}, t < 1h }.",
        // A join on a shard, and a stage after it.
        "out(12 / (t + u - 2)) :- scan{at: t, parcel: p}, scan{at: u, parcel: p}.",
        ".decl a(t: time) a(t) :- scan{at: t, parcel: p}, scan{at: u, parcel: p}, t < u."
            + " out(12 / (t + u - 2)) :- a(t), scan{at: u}, u = t.",
        // The bound of a need, and a filter inside a negation.
        "out(t) :- scan{at: t, parcel: p}, !{ scan{at: u, parcel: p}, t < u, u <= t + 12 / (t - 1) }.",
        "out(t) :- scan{at: t, parcel: p}, !{ scan{at: u, parcel: p}, t < u, u <= bucket(t, t - 1) }.",
        "out(t) :- scan{at: t, parcel: p}, !{ scan{at: u, parcel: p}, u < t, 12 / (u - 1) = 5 }.",
        // After a negation.
        "out(12 / (t - 1)) :- scan{at: t, parcel: p}, !{ scan{at: u, parcel: p}, t < u, u <= t + 1 }.",
        // With no fact at all.
        ".decl a(x: number) a(0). out(12 / x) :- a(x)."
      })
  void isCountedWhereverItArises(String rules) {
    Deployment program = fleet.deploy("partial", OUT + rules);
    fleet.scan("p", "d000", 1, "arrive");
    fleet.scan("p", "d000", 3, "arrive");
    fleet.scan("p", "d001", 5, "arrive");
    fleet.close(2 * HOUR, "d000", "d001");
    assertThat(undefined(program)).isPositive();

    restartEveryNode();
    assertThat(undefined(program)).as("after restarts").isPositive();
  }

  @Test
  void whatIsSkippedInFrontOfAnEngineIsSavedWithIt() {
    Deployment program =
        fleet.deploy(
            "partial",
            OUT
                + """
                .decl seen(p: symbol, t: time, w: time)
                seen(p, t, w) :- scan{parcel: p, at: t}, w = bucket(t, 1h).
                out(w) :- seen(p, t, w), 12 / (t - 1) > 0, count : { seen(p, _, w) } >= 2.""");
    fleet.scan("p", "d000", 1, "arrive");
    fleet.scan("p", "d001", 3, "arrive");
    fleet.close(2 * HOUR, "d000", "d001");
    long counted = undefined(program);
    assertThat(counted).isPositive();

    restartEveryNode();
    assertThat(undefined(program)).isGreaterThanOrEqualTo(counted);
  }

  @Test
  void aProgramIsNotChargedWithWhatAnotherSkippedInTheSameExtract() {
    Deployment first = fleet.deploy("first", OUT + DIVIDES);
    fleet.scan("p", "d000", 1, "arrive");
    fleet.settle();
    fleet.catalog.apply(new Change.AddProgram("later", OUT + DIVIDES, 2, true));
    fleet.settle();
    Deployment later = requireNonNull(fleet.catalog.fleet().programs().get("later"));
    fleet.scan("p", "d000", 3, "arrive");
    assertThat(undefined(first)).isOne();
    assertThat(undefined(later)).isZero();
  }

  @Test
  void theCountOutlivesARestartOfTheDepot() {
    Deployment program = fleet.deploy("partial", OUT + DIVIDES);
    fleet.scan("p", "d000", 1, "arrive");
    assertThat(undefined(program)).isOne();
    ScriptedFleet.site("d000").forEach(member -> fleet.member(member).crash());
    ScriptedFleet.site("d000").forEach(member -> fleet.member(member).start());
    fleet.scan("p", "d000", 3, "arrive");
    assertThat(undefined(program)).isOne();
  }

  @Test
  @KnownBug("two facts with no value")
  void andOneThatComesJustAfterTheFact() {
    Deployment program = fleet.deploy("partial", OUT + DIVIDES);
    fleet.settle();
    fleet.scan("p", "d000", 1, "arrive");
    ScriptedFleet.site("d000").forEach(member -> fleet.member(member).crash());
    ScriptedFleet.site("d000").forEach(member -> fleet.member(member).start());
    fleet.scan("q", "d000", 1, "arrive");
    fleet.close(HOUR, "d000", "d001");

    assertThat(undefined(program)).as("two facts with no value").isEqualTo(2);
  }

  @Test
  void theSealThatCoversAResultCountsItAtACrowdedDepotToo() {
    String joins = OUT + "out(%d / (t + u - 2)) :- scan{at: t, depot: d}, scan{at: u, depot: d}.";
    for (int i = 0; i < 20; i++) {
      fleet.deploy("other" + i, joins.formatted(i));
    }
    Deployment program = fleet.deploy("partial", OUT + "out(12 / (t - 7)) :- scan{at: t}.");
    fleet.settle();
    for (int time : List.of(5, 7)) {
      fleet.scan("p", "d000", time, "arrive");
      fleet.close(time, "d000", "d001");
    }

    var counts = new ArrayList<OptionalLong>();
    fleet.world.run(300);
    fleet.tally("t2").call(node -> node.undefinedResults(program, counts::add));
    fleet.settle();
    assertThat(counts).containsExactly(OptionalLong.of(1));
  }

  private void restartEveryNode() {
    fleet.world.run(60_000);
    var machines = List.copyOf(fleet.world.machines());
    machines.forEach(machine -> machine.crash());
    machines.forEach(machine -> machine.start());
    fleet.world.run(60_000);
  }

  private long undefined(Deployment program) {
    fleet.settle();
    var usages = new ArrayList<Tally.Usage>();
    fleet.tally("t2").call(node -> node.usage(program, usages::add));
    fleet.settle();
    return usages.getFirst().meters().orElseThrow().undefinedResults();
  }
}

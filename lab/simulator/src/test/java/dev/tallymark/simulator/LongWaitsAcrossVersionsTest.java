package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.RunScope;
import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.engine.Values;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Diagnostic;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.StaticTable;
import dev.tallymark.oracle.random.RandomCases;
import dev.tallymark.tally.replace.NewTable;
import dev.tallymark.tally.replace.ReplaceOutcome;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/** The new version catches up on what the old one was waiting on, however long that wait was. */
class LongWaitsAcrossVersionsTest {
  private static final String HEAD = ".decl o(parcel: symbol, at: time) .output o ";
  private static final String ARRIVED = "o(p, t) :- scan{parcel: p, at: t, status: \"arrive\"}";

  private final ScriptedFleet fleet = new ScriptedFleet(2, 2, 1);
  private final Reviser ann = new Reviser(fleet, "t0");

  @Test
  void aRowThatTheOldRulesCouldDeriveWithALaterFactComesAtOnce() {
    Deployment program = ann.deploy("p", HEAD + ARRIVED + followedWithin("24h") + ".");
    fleet.scan("A", "d000", 10 * HOUR, "arrive");
    fleet.scan("departs too late", "d000", 10 * HOUR, "arrive");
    assertThat(replace(HEAD + ARRIVED + ".", 20 * HOUR)).isEmpty();
    assertThat(rowsThrough(20 * HOUR, program))
        .containsExactlyInAnyOrder("A v2", "departs too late v2");
  }

  @Test
  void soIsOneWhoseOldCandidateComesLaterAndThenWaitsForNoKnownTime() {
    String waits = ", !{ scan{parcel: p, at: v}, u < v, v <= u + strlen(p) * 1h }.";
    Deployment program = ann.deploy("p", HEAD + ARRIVED + followedWithin("24h") + waits);
    fleet.scan("A", "d000", 10 * HOUR, "arrive");
    assertThat(replace(HEAD + ARRIVED + ".", 20 * HOUR)).isEmpty();
    fleet.scan("A", "d001", 30 * HOUR, "depart");

    assertThat(rowsThrough(100 * HOUR, program)).containsExactly("A v2");
  }

  @Test
  void soAreBlindedAndOpenValuesInOneColumn() {
    var blinded = ScriptedFleet.blinded(2, 2, 1);
    var bob = new Reviser(blinded, "t0");
    String depots = "o(d, t) :- scan{depot: d, at: t}, !{ scan{at: u}, t < u, u <= t + %s }.";
    String source = missing("24h") + depots.formatted("24h");
    var compiled =
        CompiledProgram.compile(
            blinded.genesis().schema(), 1, new Source("p", source), StartPoint.BEGINNING);
    blinded.catalog.apply(new Change.AddProgram("p", source, 0, true).with(compiled.orElseThrow()));
    blinded.scan("A", "d000", HOUR, "arrive");
    blinded.settle();
    bob.replace(bob.now("p"), missing("2h") + depots.formatted("2h"), 20 * HOUR);
    blinded.close(100 * HOUR, "d000", "d001");
    blinded.settle();

    assertThat(bob.rowsAt("t0", bob.now("p"))).containsExactlyInAnyOrder("A v2", "d000 v2");
  }

  @Test
  void aVersionMayLookUpABlindedValueThatItsRuleNames() {
    var blinded = ScriptedFleet.blinded(1, 2, 1);
    var bob = new Reviser(blinded, "t0");
    String source =
        HEAD
            + """
            .decl busy(at: time)
            busy(t) :- scan{parcel: p, at: t}, p = "r",
                count : { route_stop(p, _), scan{at: u}, t < u, u <= t + 4h } > 1.
            o("any", t) :- busy(t).
            o(p, t) :- route_stop(p, _), busy(t), count : { scan{parcel: p, at: u} } > 1.
            """;
    var compiled =
        CompiledProgram.compile(
            blinded.genesis().schema(), 1, new Source("p", source), StartPoint.BEGINNING);
    blinded.catalog.apply(new Change.AddProgram("p", source, 0, true).with(compiled.orElseThrow()));
    blinded.settle();
    assertThat(bob.replace(bob.now("p"), source.replace("4h", "5h"), HOUR))
        .isEqualTo(Reviser.done(HOUR, "p"));
    blinded.scans(List.of("r", "other"), "d000", 2 * HOUR, "arrive");
    blinded.scans(List.of("r", "other"), "d000", 3 * HOUR, "depart");
    blinded.scan("other", "d000", 4 * HOUR, "depart");
    blinded.settle();

    assertThat(bob.rowsAt("t0", bob.now("p"))).containsExactlyInAnyOrder("any v2", "r v2");
  }

  @Test
  void orOneThatItCountsTheRowsOfATableFor() {
    Schema schema = Language.schema(new Source("schema", RandomCases.BLINDED_SCHEMA)).orElseThrow();
    String rules =
        """
        .decl o(p: symbol) .output o
        o(p) :- pack{at: t, item: i, container: p, depot: "d001"},
            n = count : { quota(i, _), move{parcel: p, at: u}, u = t + 5ms }.
        """;
    var source = new Source("p", rules);
    var cut = new StartPoint(1, OptionalLong.empty(), RunScope.WHOLE.endingAt(17));
    assertThat(CompiledProgram.compile(schema, 2, source, StartPoint.BEGINNING).value())
        .isPresent();

    assertThat(CompiledProgram.compile(schema, 2, source, cut).diagnostics())
        .map(Diagnostic::message)
        .noneMatch(message -> message.contains("cannot be matched"));
  }

  @Test
  void aRowThatIsStillOpenOutlastsAnyNumberOfVersions() {
    Deployment program = ann.deploy("p", missing("100h"));
    fleet.scan("A", "d000", HOUR, "arrive");
    for (int i = 0; i < 12; i++) {
      fleet.close((20 + i) * HOUR, "d000", "d001");
      replace(missing((60 + i) + "m"), (20 + i) * HOUR);
    }

    assertThat(rowsThrough(200 * HOUR, program)).containsExactly("A v2");
  }

  @Test
  void andAnyNumberOfTablesThatSetTheWait() {
    var tables = new WaitTables();
    Deployment program = tables.deploy();
    tables.put(100, 0);
    tables.fleet.scan("A", "d000", HOUR, "arrive");
    for (int i = 0; i < 12; i++) {
      tables.put(1 + i, (20 + i) * HOUR);
    }
    tables.fleet.closeOneStream("scan", 200 * HOUR, "d000");

    assertThat(tables.fleet.answers("t0", program)).hasSize(1);
    tables.put(50, 200 * HOUR);
    assertThat(tables.waitingAfter(200 * HOUR)).as("those that may still wait").isEmpty();
  }

  /** The old rules read all history, since their waits come from the facts. */
  @Test
  void rulesWhoseLastRowHasComeDoNotKeepAProgramFromChangingOnceFactsHaveExpired() {
    String late =
        """
        .decl o(parcel: symbol, due: time) .output o
        o(p, d) :- scan{parcel: p, at: t, due: d}, %s !{ scan{parcel: p, at: u}, t < u, u <= d + %s }.
        """;
    ann.deploy("p", late.formatted("", "2h"));
    replace(late.formatted("t <= d, d <= t + 9h,", "1h"), 10 * HOUR);
    fleet.catalog.apply(new Change.Retain(OptionalLong.of(20 * HOUR), OptionalLong.empty()));
    fleet.scan("A", "d000", 50 * HOUR, "arrive");
    fleet.close(100 * HOUR, "d000", "d001");
    fleet.world.run(60_000);
    assertThat(fleet.catalog.fleet().retention().expiredThrough()).isGreaterThan(10 * HOUR);

    Deployment now = ann.now("p");
    assertThat(
            CompiledProgram.compile(now, fleet.genesis(), now.startAfter(100 * HOUR))
                .orElseThrow()
                .lookBack()
                .earliest())
        .as("where a resume reads from")
        .isGreaterThan(80 * HOUR);
    replace(late.formatted("t <= d, d <= t + 9h,", "30m"), 100 * HOUR);
  }

  @Test
  void aJoinThatNothingBoundsGoesOnOverAllFactsByItsNewRules() {
    String join = HEAD + ARRIVED + ", scan{parcel: p, status: \"%s\"}.";
    Deployment program = ann.deploy("p", join.formatted("depart"));
    fleet.scans(List.of("before", "old join", "new join"), "d000", 500, "arrive");
    fleet.scan("before", "d001", 1000, "depart");

    assertThat(replace(join.formatted("lost"), 1000)).isEmpty();
    fleet.scan("old join", "d001", 1001, "depart");
    fleet.scan("new join", "d001", 1001, "lost");
    assertThat(rowsThrough(HOUR, program)).containsExactly("before v1", "new join v2");
  }

  @Test
  void aWaitWithNoKnownEndOutlastsAnyNumberOfItsLike() {
    Deployment program = ann.deploy("p", missing("strlen(p) * 100h"));
    fleet.scan("A", "d000", HOUR, "arrive");
    for (int i = 0; i < 9; i++) {
      assertThat(replace(missing("strlen(p) * " + (20 - i) + "m"), (20 + i) * HOUR)).isEmpty();
    }

    assertThat(rowsThrough(200 * HOUR, program))
        .as("the row of a version that was given up")
        .hasSize(1);
  }

  /** A fleet whose table {@code region} says for how many hours each depot's parcels may rest. */
  private static final class WaitTables {
    final ScriptedFleet fleet = ScriptedFleet.withSchema(schema(), 1, 2);

    static Schema schema() {
      return Language.schema(
              new Source(
                  "schema.dl",
                  """
                  .stream scan(parcel: symbol, depot: symbol owner, at: time clock, route: symbol,
                               status: symbol, due: time, signer: symbol)
                  .static region(depot: symbol, hours: number)
                  .static route_stop(route: symbol, depot: symbol)
                  """))
          .orElseThrow();
    }

    Deployment deploy() {
      String source =
          missing("h * 1h").replace("\"arrive\"}", "\"arrive\", depot: d}, region(d, h)");
      var compiled =
          CompiledProgram.compile(schema(), 1, new Source("p", source), StartPoint.BEGINNING);
      var add = new Change.AddProgram("p", source, 0, true).with(compiled.orElseThrow());
      fleet.tally("t0").call(node -> node.add(fleet.catalogOf("t0"), add, _ -> {}));
      fleet.settle();
      return new Reviser(fleet, "t0").now("p");
    }

    void put(long hours, long from) {
      var rows = StaticTable.Rows.of("region", List.of(Values.encode(List.of("d000", hours))));
      var request = new NewTable(rows, OptionalLong.of(from), "admin", 0, false);
      var outcome = new ArrayList<ReplaceOutcome>();
      fleet
          .tally("t0")
          .call(node -> node.replacements().replace(fleet.catalogOf("t0"), request, outcome::add));
      assertThat(new Reviser(fleet, "t0").finish(outcome)).isEqualTo(Reviser.done(from, "p"));
    }

    List<Deployment> waitingAfter(long time) {
      return new Reviser(fleet, "t0")
          .now("p").earlierRuns().stream()
              .filter(run -> !run.isCatchUp() && run.tenure().until() > time)
              .toList();
    }
  }

  private static String followedWithin(String window) {
    return ", scan{parcel: p, at: u, status: \"depart\"}, t < u, u <= t + " + window;
  }

  private static String missing(String window) {
    return HEAD + ARRIVED + ", !{ scan{parcel: p, at: u}, t < u, u <= t + " + window + " }.";
  }

  /** Gives the warnings. */
  private List<String> replace(String source, long at) {
    ReplaceOutcome outcome = ann.replace(ann.now("p"), source, at);
    assertThat(outcome).isEqualTo(Reviser.done(at, "p"));
    return ((ReplaceOutcome.Done) outcome).warnings();
  }

  private List<String> rowsThrough(long time, Deployment program) {
    fleet.close(time, "d000", "d001");
    fleet.settle();
    return ann.rowsAt("t0", program);
  }
}

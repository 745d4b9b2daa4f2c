package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static dev.tallymark.simulator.ScriptedFleet.site;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.depot.Depot;
import dev.tallymark.engine.Values;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.KnownSchema;
import dev.tallymark.node.fleet.SchemaChanges;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.replace.LostAdditions.Objections;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The catalog loses the column {@code weight}, which d000 has stored, and is given {@code fee}. */
class LostAdditionTest {
  private static final String FOUNDING =
      """
      .stream scan(parcel: symbol, depot: symbol owner, at: time clock,
                   route: symbol, status: symbol, due: time, signer: symbol private%s)
      .stream dispatch(parcel: symbol, depot: symbol owner, next: symbol, at: time clock)
      .stream packed(item: symbol, container: symbol, depot: symbol owner, at: time clock)
      .stream customs(parcel: symbol, depot: symbol owner, at: time clock, action: symbol)
      .static region(depot: symbol, name: symbol)
      .static route_stop(route: symbol, depot: symbol)
      """;

  private static final SchemaChanges WEIGHT = adding(", weight: number = 0");
  private static final SchemaChanges FEE = adding(", fee: number = 0");
  private static final List<String> TALLIES = List.of("t0", "t1", "t2");

  private static final String FEES =
      ".decl fees(p: symbol, v: number) .output fees fees(p, v) :- scan{parcel: p, fee: v}.";

  /** It reads an arrangement, where {@link #FEES} runs at the depots. */
  private static final String LAST_FEES =
      """
      .decl fees(p: symbol, v: number) .output fees
      fees(p, v) :- scan{parcel: p, fee: v, at: t}, !{ scan{parcel: p, at: u}, t < u, u <= t + 1h }.
      """;

  @Test
  void afterALostLogEverySiteIsHeardFirstAndTheLostAdditionComesFirst() {
    var fleet = ScriptedFleet.withRealCatalog(2, 3);
    crash(fleet, "d001");
    fleet.propose(new Change.ExtendSchema(WEIGHT));
    weigh(fleet);
    crash(fleet, "d000");
    TALLIES.forEach(node -> fleet.tally(node).crash());
    TALLIES.forEach(fleet::wipeAndStart);
    start(fleet, "d001");
    fleet.world.run(30_000);
    assertThat(fleet.catalogOf("t0").current().schema().revision()).isZero();

    assertThat(objectionsTo(FEE, fleet)).isEqualTo(new Objections(List.of(), List.of("d000")));

    crash(fleet, "d001");
    start(fleet, "d000");
    assertThat(objectionsTo(FEE, fleet)).isEqualTo(new Objections(site("d000"), List.of()));
    assertThat(objectionsTo(adding(", weight: number = 1"), fleet).holders()).isNotEmpty();
    assertThat(objectionsTo(WEIGHT, fleet)).isEqualTo(Objections.NONE);
  }

  @Test
  void aDepotThatHasLeftIsAskedToo() {
    var fleet = ScriptedFleet.withRealCatalog(2, 3);
    fleet.close(Time.FOR_EVER, "d000");
    fleet.world.run(30_000);
    crash(fleet, "d001");
    fleet.propose(new Change.ExtendSchema(WEIGHT));
    crash(fleet, "d000");
    TALLIES.forEach(node -> fleet.tally(node).crash());
    TALLIES.forEach(fleet::wipeAndStart);
    start(fleet, "d001");
    fleet.world.run(30_000);
    start(fleet, "d000");

    assertThat(objectionsTo(FEE, fleet).holders()).isEqualTo(site("d000"));
  }

  @Test
  void aDepotReadsItsLogByItsOwnAccountHoweverFarTheOtherGoesOn() {
    ScriptedFleet fleet = withBothAdditions();
    var known = new KnownSchema(ScriptedFleet.SCHEMA);
    known.learn(FEE);
    var longer = new Source("schema.dl", FOUNDING.formatted(", fee: number = 0, toll: number = 0"));
    fleet.catalog.apply(
        new Change.ExtendSchema(FEE.followedBy(longer, known.newest()).orElseThrow()));
    start(fleet, "d000");
    fleet.member("d000-b").crash();
    fleet.member("d000-b").wipe();
    fleet.member("d000-b").start();
    fleet.world.run(30_000);

    for (int restarts = 0; restarts < 2; restarts++) {
      for (String node : site("d000")) {
        assertThat(fleet.member(node).node().schema().streams().getFirst().columnNames())
            .as(node)
            .endsWith("weight");
      }
      crash(fleet, "d000");
      start(fleet, "d000");
    }
  }

  @Test
  void aSilentDepotHoldsNoAdditionUpAfterAnOrdinaryRestart() {
    var fleet = ScriptedFleet.withRealCatalog(2, 3);
    crash(fleet, "d000");
    TALLIES.forEach(node -> fleet.tally(node).crash());
    TALLIES.forEach(node -> fleet.tally(node).start());
    fleet.world.run(30_000);
    assertThat(fleet.catalogOf("t0").current().membership().gaps()).isNotEmpty();

    assertThat(objectionsTo(FEE, fleet)).isEqualTo(Objections.NONE);
  }

  @Test
  @KnownBug("after a reboot of the voters")
  void norAfterTheVotersHaveRebooted() {
    var fleet = ScriptedFleet.withRealCatalog(2, 3);
    crash(fleet, "d000");
    TALLIES.forEach(node -> fleet.tally(node).powerCut());
    TALLIES.forEach(node -> fleet.tally(node).start());
    fleet.world.run(30_000);

    assertThat(objectionsTo(FEE, fleet))
        .as("after a reboot of the voters")
        .isEqualTo(Objections.NONE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a removal", "a reboot then", "a reboot later"})
  void norWhateverElseBefallsTheNodeThatIsAsked(String event) {
    var fleet = ScriptedFleet.withRealCatalog(2, 3);
    crash(fleet, "d000");
    if (event.equals("a reboot then")) {
      fleet.tally("t0").powerCut();
    }
    TALLIES.forEach(node -> fleet.tally(node).crash());
    TALLIES.forEach(node -> fleet.tally(node).start());
    fleet.world.run(30_000);
    if (event.equals("a removal")) {
      fleet.propose(new Change.AddSpare("d001", "d001-c"));
      fleet.propose(new Change.RemoveSpare("d001", "d001-c"));
    } else if (event.equals("a reboot later")) {
      fleet.tally("t0").powerCut();
      fleet.tally("t0").start();
      fleet.world.run(30_000);
    }

    assertThat(objectionsTo(FEE, fleet)).isEqualTo(Objections.NONE);
  }

  @Test
  void itDoesAtAnIntactVoterThatMissedWhatTheOthersLost() {
    var fleet = ScriptedFleet.withRealCatalog(2, 3);
    crash(fleet, "d001");
    fleet.tally("t0").crash();
    fleet.world.run(10_000);
    List<String> others = List.of("t1", "t2");
    var old = others.stream().map(node -> fleet.tally(node).disk().copy()).toList();
    fleet
        .tally("t1")
        .call(_ -> fleet.catalogOf("t1").propose(new Change.ExtendSchema(WEIGHT), _ -> {}));
    fleet.world.run(20_000);
    weigh(fleet);
    crash(fleet, "d000");
    others.forEach(node -> fleet.tally(node).restore(old.get(others.indexOf(node))));
    TALLIES.forEach(node -> fleet.tally(node).start());
    start(fleet, "d001");
    fleet.world.run(30_000);

    assertThat(objectionsTo(FEE, fleet)).isEqualTo(new Objections(List.of(), List.of("d000")));
  }

  @Test
  void butItDoesAfterTheVotersWentBackToOldDisks() {
    var fleet = ScriptedFleet.withRealCatalog(2, 3);
    crash(fleet, "d001");
    var old = TALLIES.stream().map(node -> fleet.tally(node).disk().copy()).toList();
    fleet.propose(new Change.ExtendSchema(WEIGHT));
    weigh(fleet);
    crash(fleet, "d000");
    TALLIES.forEach(node -> fleet.tally(node).restore(old.get(TALLIES.indexOf(node))));
    TALLIES.forEach(node -> fleet.tally(node).start());
    start(fleet, "d001");
    fleet.world.run(30_000);

    assertThat(objectionsTo(FEE, fleet)).isEqualTo(new Objections(List.of(), List.of("d000")));
  }

  @Test
  void aDepotWithTheLostAdditionPassesNoValueOffAsTheOthers() {
    for (String text : List.of(FEES, LAST_FEES)) {
      ScriptedFleet fleet = withBothAdditions();
      Deployment fees = deploy(fleet, "fees", text);
      start(fleet, "d000");
      fleet.close(2 * HOUR, "d000", "d001");
      assertThat(fleet.answers("t0", fees)).as(text).doesNotContain(List.of("A", 42L));

      for (int restarts = 0; restarts < 2; restarts++) {
        crash(fleet, "d000");
        start(fleet, "d000");
        fleet.close((3 + restarts) * HOUR, "d000");
        Deployment again = deploy(fleet, "again" + restarts, text);
        assertThat(fleet.answers("t0", again)).as(text).doesNotContain(List.of("A", 42L));
        assertThat(fleet.member("d000-a").node().warning().orElseThrow()).contains("revision 1");
      }
    }
  }

  @Test
  void aDepotWithTheLostAdditionStillServesTheOtherColumns() {
    ScriptedFleet fleet = withBothAdditions();
    start(fleet, "d000");
    Deployment missing = deploy(fleet, "missing", ScriptedFleet.example("missing"));
    fleet.close(30 * HOUR, "d000", "d001");

    assertThat(fleet.answers("t0", missing)).containsExactly(List.of("A", "d000", 5L));
  }

  @Test
  @KnownBug("the default of the later addition")
  void aDepotWithTheLostAdditionServesTheLaterOne() {
    ScriptedFleet fleet = withBothAdditions();
    start(fleet, "d000");

    assertThat(fleet.answers("t0", deploy(fleet, "fees", FEES)))
        .as("the default of the later addition")
        .containsExactly(List.of("A", 0L));
  }

  /** Only d000 has heard of the first, and it is down. */
  private static ScriptedFleet withBothAdditions() {
    var fleet = new ScriptedFleet(2, 1, 1);
    Fleet before = fleet.catalog.fleet();
    List<String> others = List.of("t0", "d001-a", "d001-b");
    others.forEach(node -> fleet.catalog.setCutOff(node, true));
    fleet.catalog.apply(new Change.ExtendSchema(WEIGHT));
    fleet.settle();
    weigh(fleet);
    crash(fleet, "d000");
    fleet.catalog.loseChangesSince(before);
    others.forEach(node -> fleet.catalog.setCutOff(node, false));
    fleet.catalog.apply(new Change.ExtendSchema(FEE));
    fleet.settle();
    return fleet;
  }

  private static SchemaChanges adding(String column) {
    Schema founding =
        Language.schema(new Source("schema.dl", FOUNDING.formatted(""))).orElseThrow();
    return SchemaChanges.NONE
        .followedBy(new Source("schema.dl", FOUNDING.formatted(column)), founding)
        .orElseThrow();
  }

  private static void weigh(ScriptedFleet fleet) {
    byte[] row = Values.encode(List.of("A", "d000", 5L, "r", "arrive", 0L, "a signer", 42L));
    var replies = new ArrayList<Depot.Reply>();
    fleet.member("d000-a").call(node -> node.append(0, List.of(row), false, replies::add));
    fleet.settle();
    assertThat(replies).singleElement().isInstanceOf(Depot.Acked.class);
  }

  private static Objections objectionsTo(SchemaChanges next, ScriptedFleet fleet) {
    var replies = new ArrayList<Objections>();
    fleet.tally("t0").call(node -> node.checkAddition(next, replies::add));
    fleet.settle();
    assertThat(replies).hasSize(1);
    return replies.getFirst();
  }

  private static Deployment deploy(ScriptedFleet fleet, String name, String text) {
    var known = new KnownSchema(ScriptedFleet.SCHEMA);
    known.learn(FEE);
    CompiledProgram compiled =
        CompiledProgram.compile(known.newest(), 1, new Source(name, text), StartPoint.BEGINNING)
            .orElseThrow();
    fleet.catalog.apply(new Change.AddProgram(name, text, 0, true).with(compiled));
    fleet.settle();
    return requireNonNull(fleet.catalog.fleet().programs().get(name));
  }

  private static void crash(ScriptedFleet fleet, String depot) {
    site(depot).forEach(node -> fleet.member(node).crash());
  }

  private static void start(ScriptedFleet fleet, String depot) {
    site(depot).forEach(node -> fleet.member(node).start());
    fleet.settle();
  }
}

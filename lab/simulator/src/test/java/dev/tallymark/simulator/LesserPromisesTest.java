package dev.tallymark.simulator;

import static dev.tallymark.simulator.Reviser.hits;
import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static dev.tallymark.simulator.ScriptedFleet.example;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.depot.DepotNode;
import dev.tallymark.fakes.World;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.Batch;
import dev.tallymark.node.Health;
import dev.tallymark.node.Space;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.DisclosureCap;
import dev.tallymark.oracle.Fact;
import dev.tallymark.tally.Tally;
import dev.tallymark.tally.replace.ReplaceOutcome;
import dev.tallymark.tally.why.Explanation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Promises that are still broken, though no fact is lost and no answer is wrong. */
class LesserPromisesTest {
  private static final List<String> TALLIES = List.of("t0", "t1", "t2");

  /** Long enough for every twin to save. */
  private static final long SAVED = 60_000;

  private static final String JOIN =
      """
      .decl seen(parcel: symbol, from: time, to: time)
      .output seen
      seen(p, t, u) :- scan{parcel: p, at: t}, scan{parcel: p, at: u}.
      """;

  /** K27. */
  @Test
  void aStalledProgramCanBeReplacedAfterEveryTallyNodeHasRestarted() {
    assertThat(replaceAStalledProgram(List.of())).isInstanceOf(ReplaceOutcome.Done.class);
    assertThat(replaceAStalledProgram(TALLIES))
        .as("a stalled program can be replaced after a restart")
        .isInstanceOf(ReplaceOutcome.Done.class);
  }

  /** K30. */
  @Test
  void aCappedProgramThatWaitsForTheCatalogHoldsUpNoCheckpoint() {
    assertThat(savesWhileTheseWait(5)).isTrue();
    assertThat(savesWhileTheseWait(4_000)).as("the twin saves while the catalog is down").isTrue();
  }

  /** K33. Two depots count each value. */
  @Test
  void anExplanationDisclosesOnlyWhatItShows() throws IOException {
    Map<String, List<List<Object>>> statics =
        Map.of("route_stop", List.of(List.of("r", "d000")), "region", List.of());
    var fleet = new QuestionFleet(1, schemaText(), statics, 1);
    Deployment late = fleet.deploy("late", example("late_per_route"), StartPoint.BEGINNING);
    for (String parcel : parcels(200)) {
      fleet.play(
          new Fact("scan", "d000", HOUR, List.of(parcel, "d000", HOUR, "r", "arrive", 0L, "")));
    }
    fleet.closeAll(3 * HOUR, "d000", "d001", "d002");
    assertThat(disclosed(fleet.world)).isZero();

    Explanation why = fleet.why(late, "late_per_route", Map.of("route", "r"));
    assertThat(why.verdict()).isEqualTo(Explanation.Verdict.DERIVED);
    String shown = why.facts().stream().map(fact -> fact.row().values()).toList().toString();
    long parcelsShown = parcels(200).stream().filter(shown::contains).count();
    assertThat(parcelsShown).isPositive();
    assertThat(disclosed(fleet.world))
        .as("an explanation discloses only what it shows")
        .isLessThanOrEqualTo(2 * parcelsShown);
  }

  /** K34. The plan was made for a schema in which the signer is not private. */
  @Test
  void aDepotRefusesAPlanThatSendsAPrivateColumn() throws IOException {
    String open = schemaText().replace(" blinded,", ",").replace("symbol private", "symbol");
    Schema forged = Language.schema(new Source("schema.dl", open)).orElseThrow();
    String source = ".decl who(name: symbol) .output who who(n) :- scan{signer: n}.";
    CompiledProgram plan =
        CompiledProgram.compile(forged, 1, new Source("who", source), StartPoint.BEGINNING)
            .orElseThrow();
    var fleet = new ScriptedFleet(1, 2, 1);
    fleet.catalog.apply(new Change.AddProgram("who", source, 0, true).with(plan));
    fleet.signedScan("P", "d000", HOUR, "a secret");

    assertThat(fleet.answers("t0", new Reviser(fleet, "t0").now("who")))
        .as("a depot refuses a forged plan")
        .doesNotContain(List.of("a secret"));
  }

  /** K35. */
  @Test
  void waitingNamesADepotWhileNoneDiscloses() {
    var fleet = ScriptedFleet.blinded(2, 2, 1);
    Deployment missing = fleet.deploy("missing", example("missing"));
    fleet.world.network().lose(message -> message.topic() == Topic.DISCLOSURE);
    fleet.scan("lost", "d000", HOUR, "arrive");
    fleet.close(30 * HOUR, "d000", "d001");
    assertThat(fleet.answers("t0", missing)).isEmpty();

    var replies = new ArrayList<Optional<List<Tally.Waiting>>>();
    fleet.tally("t0").call(node -> node.waiting(missing, replies::add));
    fleet.settle();
    assertThat(replies.getFirst().orElseThrow())
        .as("`waiting` names a depot while disclosure is stuck")
        .isNotEmpty();
  }

  /** K37. */
  @Test
  void theCountOfUndefinedResultsOutlivesRestartsOfTheDepotAndTheTwins() {
    var fleet = new ScriptedFleet(1, 3, 1);
    Deployment program =
        fleet.deploy(
            "partial", ".decl out(x: number) .output out out(12 / (t - 1)) :- scan{at: t}.");
    fleet.scan("p", "d000", 1, "arrive");
    fleet.close(HOUR, "d000");
    fleet.world.run(SAVED);
    assertThat(undefined(fleet, program)).isOne();

    ScriptedFleet.site("d000").forEach(node -> fleet.member(node).crash());
    TALLIES.forEach(node -> fleet.tally(node).crash());
    ScriptedFleet.site("d000").forEach(node -> fleet.member(node).start());
    TALLIES.forEach(node -> fleet.tally(node).start());
    fleet.world.run(SAVED);
    assertThat(undefined(fleet, program)).as("the count outlives restarts").isOne();
  }

  /** K38. */
  @Test
  void aTallyNodeThatIsCutOffSaysThatItCannotServe() {
    var fleet = new ScriptedFleet(1, 3, 1);
    Deployment program = fleet.deploy("hit", hits("arrive"));
    fleet.world.network().isolate(List.of("t2"));
    fleet.catalog.setCutOff("t2", true);
    fleet.scan("p", "d000", 1, "arrive");
    fleet.world.run(5 * SAVED);
    assertThat(fleet.answers("t0", program)).hasSize(1);
    assertThat(fleet.answers("t2", program)).isEmpty();

    assertThat(fleet.tally("t2").node().health())
        .as("a node that is cut off says that it cannot serve")
        .isInstanceOf(Health.NotServing.class);
  }

  /** Its one answer is never disclosed. The new version begins after every close. */
  private static ReplaceOutcome replaceAStalledProgram(List<String> restarted) {
    var fleet = ScriptedFleet.blinded(2, 3, 1);
    Deployment program = fleet.deploy("hit", hits("arrive"));
    fleet.world.network().lose(message -> message.topic() == Topic.DISCLOSURE);
    fleet.scan("p", "d000", HOUR, "arrive");
    fleet.close(2 * HOUR, "d000", "d001");
    fleet.world.run(SAVED);
    restarted.forEach(node -> fleet.tally(node).crash());
    restarted.forEach(node -> fleet.tally(node).start());
    fleet.world.run(SAVED);
    return new Reviser(fleet, "t0").replace(program, hits("depart"), 3 * HOUR);
  }

  /** Whether a twin writes to its checkpoint while so many answers wait to be disclosed. */
  private static boolean savesWhileTheseWait(int answers) {
    var fleet = ScriptedFleet.blinded(2, 2, 1);
    fleet.catalog.apply(
        new Change.CapDisclosures(DisclosureCap.ofProgram("capped"), OptionalLong.of(1_000_000)));
    Deployment capped = fleet.deploy("capped", JOIN);
    fleet.deploy("other", example("late_per_route"));
    fleet.catalog.setDown(true);
    List<String> wide = parcels(answers).stream().map("x".repeat(1_000)::concat).toList();
    for (int i = 0; i < answers; i += 500) {
      fleet.scans(wide.subList(i, Math.min(answers, i + 500)), "d000", HOUR, "arrive");
    }
    fleet.close(30 * HOUR, "d000", "d001");
    fleet.world.run(SAVED);
    assertThat(fleet.answers("t0", capped)).isEmpty();

    var edits = new ArrayList<Batch.Edit>();
    fleet.tally("t0").disk().observe(batch -> edits.addAll(batch.edits()));
    fleet.scan("later", "d000", 31 * HOUR, "arrive");
    fleet.close(33 * HOUR, "d000", "d001");
    fleet.world.run(SAVED);
    return edits.stream()
        .anyMatch(edit -> edit instanceof Batch.Put put && Space.SHARD.has(put.key()));
  }

  private static long undefined(ScriptedFleet fleet, Deployment program) {
    var usages = new ArrayList<Tally.Usage>();
    fleet.tally("t2").call(node -> node.usage(program, usages::add));
    fleet.settle();
    return usages.getFirst().meters().orElseThrow().undefinedResults();
  }

  /** The sum of the sites' ledgers. */
  static long disclosed(World world) {
    var values = new AtomicLong();
    world.machines().stream()
        .filter(machine -> machine.name().endsWith("-a"))
        .forEach(
            machine ->
                machine.call(
                    node ->
                        ((DepotNode) node)
                            .ledger(
                                ledger ->
                                    ledger
                                        .orElseThrow()
                                        .values()
                                        .forEach(totals -> values.addAndGet(totals.values())))));
    world.run(5_000);
    return values.get();
  }

  private static List<String> parcels(int count) {
    return IntStream.range(0, count).mapToObj("P%05d"::formatted).toList();
  }

  static String schemaText() throws IOException {
    return Files.readString(
        Path.of(System.getProperty("tallymark.home"), "examples/northgate/schema.dl"));
  }
}

package dev.tallymark.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.depot.Depot;
import dev.tallymark.engine.Values;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.fleet.AnswerFence;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Genesis;
import dev.tallymark.node.fleet.KnownSchema;
import dev.tallymark.node.fleet.Planned;
import dev.tallymark.node.fleet.SchemaChanges;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.replace.ReplaceOutcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** What the random runs seldom reach, or do not ask, when the schema grows. */
class SchemaGrowthTest {
  private static final long HOUR = ScriptedFleet.HOUR;
  private static final int SCAN = 0;
  private static final int DISPATCH = 2;
  private static final int DAMAGE = 8;

  private static final String GROWN =
      """
      .stream damage(parcel: symbol, depot: symbol owner, at: time clock)
      .stream scan(parcel: symbol, lane: symbol = "main", depot: symbol owner, at: time clock,
                   route: symbol, status: symbol, due: time, signer: symbol private)
      .stream dispatch(parcel: symbol, depot: symbol owner, next: symbol, at: time clock)
      .stream packed(item: symbol, container: symbol, depot: symbol owner, at: time clock)
      .stream customs(parcel: symbol, depot: symbol owner, at: time clock, action: symbol)
      .static region(depot: symbol, name: symbol)
      .static route_stop(route: symbol, depot: symbol, minutes: number = 10)
      """;

  private static final String UNDAMAGED =
      """
      .decl fine(parcel: symbol)
      .output fine
      fine(p) :- scan{parcel: p, at: t}, !{ damage{parcel: p, at: u}, t < u, u <= t + 1h }.
      """;

  private static final String COUNTED =
      """
      .decl hourly(n: number)
      .output hourly
      hourly(n) :- scan{at: t}, h = bucket(t, 1h), n = count : { scan(_, _, u, _, _, _, _), h <= u, u < h + 1h }.
      """;

  private final ScriptedFleet fleet = new ScriptedFleet(2, 2, 2);
  private final Reviser reviser = new Reviser(fleet, "t0");
  private final KnownSchema known = new KnownSchema(ScriptedFleet.SCHEMA);

  @Test
  void aRetryWithTheDefaultSpelledOutIsTheSameFact() {
    fleet.scan("P1", "d000", 5, "arrive");
    fleet.close(HOUR, "d000");
    grow();

    assertThat(append("d000-a", SCAN, scan("P1", "main"))).isInstanceOf(Depot.Acked.class);
    assertThat(append("d000-a", SCAN, scan("P1", "side"))).isInstanceOf(Depot.Late.class);
  }

  @Test
  void aRetryIsTheSameFactAfterItsStreamHasGainedItsFirstPrivateColumn() {
    String withGate = GROWN.replace("next: symbol,", "next: symbol, gate: number = 0,");
    List<Object> fact = List.of("P1", "d000", "d001", 5L, 7L);
    grow(withGate);
    assertThat(append("d000-a", DISPATCH, fact)).isInstanceOf(Depot.Acked.class);
    fleet.close(HOUR, "d000");
    grow(withGate.replace("next: symbol,", "next: symbol, driver: symbol private = \"\","));

    assertThat(append("d000-a", DISPATCH, fact)).isInstanceOf(Depot.Acked.class);
  }

  @Test
  void aProgramThatCountsWholeFactsFollowsAnAddedColumnAndNoOtherDoes() {
    String whole = "count : { scan(_, _, u, _, _, _, _), ";
    Deployment counted = deploy("counted", COUNTED);
    Deployment summed =
        deploy(
            "summed",
            COUNTED.replace(whole, "sum 5 : { scan{at: u, depot: d}, route_stop(\"r\", d), "));
    List<Deployment> others =
        List.of(
            deploy("quiet", ScriptedFleet.QUIET),
            deploy(
                "named", COUNTED.replace(whole, "count distinct p : { scan{parcel: p, at: u}, ")),
            deploy("other", COUNTED.replace(whole, "count : { dispatch{at: u}, ")));
    fleet.scan("P1", "d000", 5, "arrive");
    fleet.close(4, "d000", "d001");
    assertThat(extend().warnings()).isEmpty();

    append("d000-a", SCAN, scan("P1", "side"));
    fleet.close(2 * HOUR, "d000", "d001");
    fleet.world.run(30_000);

    assertThat(fleet.answers("t0", counted)).containsExactly(List.of(2L));
    assertThat(fleet.answers("t0", summed)).containsExactly(List.of(10L));
    assertThat(fleet.catalog.fleet().programs().values()).containsAll(others);
  }

  @Test
  void oneThatCannotBarsTheAdditionUntilTheCallerAcceptsThat() {
    deploy("all", COUNTED.replace("h <= u, ", ""));
    fleet.scan("P1", "d000", 5, "arrive");
    fleet.close(9 * HOUR, "d000", "d001");
    fleet.catalog.apply(new Change.Retain(OptionalLong.of(HOUR), OptionalLong.empty()));
    fleet.catalog.apply(new Change.Expire(8 * HOUR, HOUR));

    assertThat(tryToExtend())
        .isInstanceOfSatisfying(
            ReplaceOutcome.CannotStart.class,
            no -> assertThat(no.reasons().get("all")).contains("expired", "handover=false"));
    assertThat(fleet.catalog.fleet().schema().revision()).isZero();

    var accepted = (ReplaceOutcome.Done) reviser.finish(beginToExtend(false));
    assertThat(accepted.warnings()).singleElement().asString().contains("`all`", "expired");
    assertThat(fleet.catalog.fleet().schema().revision()).isOne();
  }

  @Test
  void theVersionInForceFollowsItThoughAnotherIsScheduled() {
    Deployment counted = deploy("counted", COUNTED);
    String other = COUNTED.replace("scan(_, _, u, _, _, _, _)", "dispatch{at: u}");
    assertThat(reviser.replace(counted, other, 100 * HOUR)).isInstanceOf(ReplaceOutcome.Done.class);
    extend();

    assertThat(countOfTwoLanes(counted)).containsExactly(List.of(2L));
  }

  @Test
  void soDoesAVersionThatIsRestored() {
    Deployment counted = deploy("counted", COUNTED.replace("count : {", "sum 7 : {"));
    extend();
    assertThat(reviser.replace(reviser.now("counted"), COUNTED))
        .isInstanceOf(ReplaceOutcome.Done.class);

    assertThat(countOfTwoLanes(counted)).containsExactly(List.of(2L));
  }

  @Test
  void andAProgramThatCameWhileTheOthersGotTheirVersions() {
    deploy("first", COUNTED);
    List<ReplaceOutcome> replies = beginToExtend(true);
    fleet.catalog.apply(adding("second", COUNTED, StartPoint.BEGINNING, LocalWork.AT_DEPOTS));
    assertThat(fleet.catalog.fleet().schema().revision()).isZero();
    assertThat(reviser.finish(replies)).isInstanceOf(ReplaceOutcome.Done.class);

    assertThat(countOfTwoLanes(reviser.now("second"))).containsExactly(List.of(2L));
  }

  @Test
  void alsoBesideOthersThatGetVersions() {
    deploy("first", COUNTED);
    itHasItsVersionFromTheVeryMomentOfTheAddition();
  }

  @Test
  void itHasItsVersionFromTheVeryMomentOfTheAddition() {
    List<ReplaceOutcome> replies = beginToExtend(true);
    fleet.catalog.apply(adding("second", COUNTED, StartPoint.BEGINNING, LocalWork.AT_DEPOTS));
    for (int i = 0; i < 60_000 && fleet.catalog.fleet().schema().revision() == 0; i++) {
      fleet.world.run(1);
    }

    assertThat(reviser.now("second").schemaRevision()).isEqualTo(1);
    assertThat(reviser.finish(replies)).isInstanceOf(ReplaceOutcome.Done.class);
  }

  @Test
  void sumsThatAreDeployedWithoutAPauseGiveWayToIt() {
    deploy("first", COUNTED);
    List<ReplaceOutcome> replies = beginToExtend(true);
    for (int i = 0; i < 100 && fleet.catalog.fleet().schema().revision() == 0; i++) {
      if (!AnswerFence.holdsOff(COUNTED, fleet.catalog.fleet())) {
        fleet.catalog.apply(adding("p" + i, COUNTED, StartPoint.BEGINNING, LocalWork.AT_DEPOTS));
      }
      fleet.world.run(20);
    }

    assertThat(fleet.catalog.fleet().schema().revision()).isEqualTo(1);
    assertThat(reviser.finish(replies)).isInstanceOf(ReplaceOutcome.Done.class);
    fleet.world.run(1_000);
    assertThat(AnswerFence.holdsOff(COUNTED, fleet.catalog.fleet())).isFalse();
  }

  @Test
  void aDeployThatTheAdditionHasOvertakenIsRefused() {
    Change planned = adding("slow", COUNTED, StartPoint.BEGINNING, LocalWork.AT_DEPOTS);
    extend();
    var ann = new Change.Caller("ann", false, Optional.empty());

    fleet.catalog.apply(new Change.ByCaller(ann, planned));
    assertThat(fleet.catalog.fleet().programs()).isEmpty();
    fleet.catalog.apply(
        new Change.ByCaller(
            ann, adding("slow", COUNTED, StartPoint.BEGINNING, LocalWork.AT_DEPOTS)));
    assertThat(fleet.catalog.fleet().programs()).containsKey("slow");
  }

  private List<List<Object>> countOfTwoLanes(Deployment program) {
    append("d000-a", SCAN, scan("P1", "main"));
    append("d000-a", SCAN, scan("P1", "side"));
    fleet.close(2 * HOUR, "d000", "d001");
    fleet.world.run(30_000);
    return fleet.answers("t0", program);
  }

  @Test
  void noDepotTakesTheColumnWhileACountLacksItsVersion() {
    Deployment counted = deploy("counted", COUNTED);
    fleet.scan("P1", "d000", 5, "arrive");
    fleet.tally("t1").crash();

    assertThat(tryToExtend()).isEqualTo(new ReplaceOutcome.Silent(List.of("t1")));
    assertThat(fleet.catalog.fleet().schema().revision()).isZero();
    fleet.tally("t1").start();
    fleet.world.run(30_000);
    extend();

    append("d000-a", SCAN, scan("P1", "side"));
    fleet.close(2 * HOUR, "d000", "d001");
    fleet.world.run(30_000);
    assertThat(fleet.answers("t0", counted)).containsExactly(List.of(2L));
  }

  @Test
  void aDepotThatIsBehindHasItsNewFactsCountedByTheNewVersion() {
    Deployment counted =
        deploy(
            "counted",
            """
            .decl o(depot: symbol, n: number) .output o
            o(d, n) :- scan{depot: d, at: t}, h = bucket(t, 1h), n = count : { scan{depot: d, at: u}, h <= u, u < h + 1h }.
            """);
    fleet.world.setWallMillis(2 * HOUR);
    fleet.scan("P1", "d000", 5, "arrive");
    fleet.scan("P2", "d001", HOUR + 5, "arrive");
    fleet.close(2 * HOUR, "d001");
    extend();

    append("d000-a", SCAN, scan("P1", "side"));
    fleet.close(3 * HOUR, "d000", "d001");
    fleet.world.run(30_000);
    assertThat(fleet.answers("t0", counted))
        .containsExactly(List.of("d001", 1L), List.of("d000", 2L));
  }

  private ReplaceOutcome.Done extend() {
    var done = (ReplaceOutcome.Done) tryToExtend();
    known.learn(next(GROWN));
    assertThat(fleet.catalog.fleet().schema()).isEqualTo(known.changes());
    return done;
  }

  private ReplaceOutcome tryToExtend() {
    return reviser.finish(beginToExtend(true));
  }

  private List<ReplaceOutcome> beginToExtend(boolean handover) {
    var replies = new ArrayList<ReplaceOutcome>();
    fleet
        .tally("t0")
        .call(
            node ->
                node.replacements()
                    .extendSchema(fleet.catalogOf("t0"), next(GROWN), handover, replies::add));
    return replies;
  }

  @Test
  void anOldVersionDoesNotCountWhatOnlyANewColumnTellsApart() {
    Deployment before = deploy("before", COUNTED);
    fleet.scan("P1", "d000", 5, "arrive");
    grow();
    Deployment after = deploy("after", COUNTED);

    append("d000-a", SCAN, scan("P1", "side"));
    fleet.close(2 * HOUR, "d000", "d001");

    assertThat(fleet.answers("t0", before)).containsExactly(List.of(1L));
    assertThat(fleet.answers("t0", after)).containsExactly(List.of(2L));
  }

  @Test
  void norDoesOneThatCountsWholeFactsOnTheShards() {
    String counted = COUNTED.replace("h <= u, u < h + 1h", "bucket(u, 1h) = h");
    Deployment before = deploy("before", counted, StartPoint.BEGINNING, LocalWork.ALL_ON_SHARDS);
    fleet.scan("P1", "d000", 5, "arrive");
    grow();
    Deployment after = deploy("after", counted, StartPoint.BEGINNING, LocalWork.ALL_ON_SHARDS);
    append("d000-a", SCAN, scan("P1", "side"));
    append("d000-a", SCAN, scan("P2", "side"));
    append("d000-a", SCAN, scan("P2", "main"));
    append("d000-a", SCAN, List.of("P2", "d000", 5L, "r", "arrive", 0L, "another signer", "side"));
    fleet.close(2 * HOUR, "d000", "d001");
    assertThat(before.options().outline().orElseThrow().remainder()).isEmpty();
    assertThat(fleet.answers("t0", before)).containsExactly(List.of(3L));
    assertThat(fleet.answers("t0", after)).containsExactly(List.of(5L));
  }

  @Test
  void stateAtADepotIsFedTheOldFactsThatOnlyTheirDefaultSelects() {
    fleet.scan("P1", "d000", 5, "arrive");
    grow();
    Deployment quiet =
        deploy(
            "quiet",
            ScriptedFleet.QUIET
                .replace("at: t}", "at: t, lane: \"main\"}")
                .replace("at: u}", "at: u, lane: \"main\"}"));

    fleet.scan("P2", "d000", 6, "arrive");
    append("d000-a", SCAN, scan("P3", "side"));
    fleet.close(2 * HOUR, "d000", "d001");

    assertThat(fleet.answers("t0", quiet)).containsExactlyInAnyOrder(List.of("P1"), List.of("P2"));
  }

  @Test
  void aDeployedProgramKeepsANameThatTheSchemaTakes() {
    Deployment own =
        deploy(
            "own",
            ".decl damage(p: symbol)\n.output damage\ndamage(p) :- scan{parcel: p}, route_stop(_, _).");
    grow();
    List.of("t0", "t1").forEach(fleet::wipeAndStart);
    fleet.scan("P1", "d000", 5, "arrive");

    assertThat(fleet.answers("t0", own)).containsExactly(List.of("P1"));
    Genesis informed = fleet.genesis().atRevision(0);
    informed.schemas().learn(known.changes());
    assertThat(CompiledProgram.compile(own, informed, StartPoint.at(HOUR)))
        .as("another plan")
        .isPresent();
    // This thread still has the plan that it loaded before the schema grew.
    Planned loaded =
        CompletableFuture.supplyAsync(() -> Planned.of(own, informed), Thread.ofVirtual()::start)
            .join();
    assertThat(loaded.genesis().schema().revision()).as("its schema").isZero();
  }

  @Test
  void aNewStreamBeginsClosedAsFarAsAllTheOthers() {
    fleet.close(HOUR, "d000");
    grow();

    assertThat(append("d000-a", DAMAGE, List.of("P1", "d000", HOUR)))
        .isInstanceOf(Depot.Late.class);
    assertThat(append("d000-a", DAMAGE, List.of("P1", "d000", HOUR + 1)))
        .isInstanceOf(Depot.Acked.class);
  }

  @Test
  void nobodyWaitsForADepotThatLeftBeforeTheStreamCame() {
    fleet.closeAhead(Time.FOR_EVER, "d001");
    ScriptedFleet.site("d001").forEach(node -> fleet.catalog.setCutOff(node, true));
    grow();
    Deployment fine = deploy("fine", UNDAMAGED, StartPoint.hidingBefore(1_000_000 * HOUR));
    ScriptedFleet.site("d001").forEach(node -> fleet.member(node).powerCut());

    fleet.scan("P1", "d000", 1_000_000 * HOUR, "arrive");
    call("d000-a", (node, done) -> node.close(1_000_002 * HOUR, Depot.ALL_STREAMS, done));

    assertThat(fleet.answers("t0", fine)).containsExactly(List.of("P1"));
  }

  @Test
  void anOwnerThatIsCutOffHearsOfTheSchemaFromItsReplica() {
    fleet.catalog.setCutOff("d000-a", true);
    grow();

    assertThat(append("d000-b", DAMAGE, List.of("P1", "d000", 5L))).isInstanceOf(Depot.Acked.class);
  }

  @Test
  void aReplicaThatIsCutOffHasTheSchemaFromTheLogEvenAfterARestart() {
    fleet.catalog.setCutOff("d000-b", true);
    grow();
    append("d000-a", DAMAGE, List.of("P1", "d000", 5L));

    fleet.member("d000-b").powerCut();
    assertThatCode(fleet.member("d000-b")::start).doesNotThrowAnyException();

    assertThat(fleet.member("d000-b").node().schema().revision()).isOne();
  }

  @Test
  void aCloseOfAllStreamsCoversOneThatTheMemberHasNotHeardOf() {
    ScriptedFleet.site("d001").forEach(node -> fleet.catalog.setCutOff(node, true));
    grow();
    call("d001-b", (node, done) -> node.close(3 * HOUR, Depot.ALL_STREAMS, done));
    ScriptedFleet.site("d001").forEach(node -> fleet.catalog.setCutOff(node, false));
    Deployment fine = deploy("fine", UNDAMAGED);

    fleet.scans(List.of("P1", "P2"), "d000", 5, "arrive");
    append("d000-a", DAMAGE, List.of("P2", "d000", 6L));
    call("d000-b", (node, done) -> node.close(3 * HOUR, Depot.ALL_STREAMS, done));

    assertThat(fleet.answers("t1", fine)).containsExactly(List.of("P1"));
  }

  @Test
  void aDepotThatIsBehindSendsNoColumnThatItLacks() {
    fleet.scan("P1", "d000", 5, "arrive");
    ScriptedFleet.site("d000").forEach(node -> fleet.catalog.setCutOff(node, true));
    grow();
    Deployment lanes =
        deploy(
            "lanes",
            """
            .decl last(parcel: symbol, lane: symbol)
            .output last
            last(p, l) :- scan{parcel: p, lane: l, at: t}, !{ scan{parcel: p, at: u}, t < u, u <= t + 1h }.
            """);
    fleet.close(2 * HOUR, "d000", "d001");
    ScriptedFleet.site("d000").forEach(node -> fleet.catalog.setCutOff(node, false));

    assertThat(fleet.answers("t0", lanes)).containsExactly(List.of("P1", "main"));
  }

  @Test
  void aChangeThatWasComparedWithAnOlderSchemaIsRefused() {
    SchemaChanges rival = next(GROWN.replace("damage", "theft"));
    grow();

    assertThat(fleet.catalog.apply(new Change.ExtendSchema(rival)))
        .isEqualTo(Catalog.Outcome.REFUSED);
  }

  @Test
  void aDepotThatHasLeftWritesNoSchemaToItsLog() {
    call("d000-a", (node, done) -> node.close(Time.FOR_EVER, Depot.ALL_STREAMS, done));
    long length = fleet.member("d000-a").node().log().length();
    grow();
    Deployment fine = deploy("fine", UNDAMAGED);
    fleet.scan("P1", "d001", 5, "arrive");
    call("d001-a", (node, done) -> node.close(2 * HOUR, Depot.ALL_STREAMS, done));

    assertThat(fleet.member("d000-a").node().log().length()).isEqualTo(length);
    assertThat(fleet.answers("t0", fine)).containsExactly(List.of("P1"));
  }

  private SchemaChanges next(String text) {
    return known.changes().followedBy(new Source("schema.dl", text), known.newest()).orElseThrow();
  }

  private void grow() {
    grow(GROWN);
  }

  private void grow(String text) {
    known.learn(next(text));
    fleet.catalog.apply(new Change.ExtendSchema(known.changes()));
    fleet.settle();
  }

  private Deployment deploy(String name, String text) {
    return deploy(name, text, StartPoint.BEGINNING);
  }

  private Deployment deploy(String name, String text, StartPoint start) {
    return deploy(name, text, start, LocalWork.AT_DEPOTS);
  }

  private Deployment deploy(String name, String text, StartPoint start, LocalWork where) {
    fleet.catalog.apply(adding(name, text, start, where));
    fleet.settle();
    return requireNonNull(fleet.catalog.fleet().programs().get(name));
  }

  private Change adding(String name, String text, StartPoint start, LocalWork where) {
    CompiledProgram compiled =
        CompiledProgram.compile(
                known.newest(), new Layout.Fleet(2, where), new Source(name, text), start)
            .orElseThrow();
    return new Change.AddProgram(name, text, 0, true).with(compiled);
  }

  private static List<Object> scan(String parcel, String lane) {
    return List.of(parcel, "d000", 5L, "r", "arrive", 0L, "a signer", lane);
  }

  private Depot.Reply append(String member, int stream, List<Object> values) {
    return call(
        member, (node, done) -> node.append(stream, List.of(Values.encode(values)), false, done));
  }

  private Depot.Reply call(String member, BiConsumer<Depot, Consumer<Depot.Reply>> call) {
    var replies = new ArrayList<Depot.Reply>();
    assertThatCode(
            () -> {
              fleet.member(member).call(node -> call.accept(node, replies::add));
              fleet.settle();
            })
        .doesNotThrowAnyException();
    return replies.getFirst();
  }
}

package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static dev.tallymark.simulator.ScriptedFleet.example;
import static dev.tallymark.simulator.ScriptedFleet.rowsOf;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.plan.Layout;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.depot.Depot;
import dev.tallymark.fakes.FakeDisk;
import dev.tallymark.fakes.Machine;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.Envelope;
import dev.tallymark.node.Health;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Generation;
import dev.tallymark.node.fleet.Lane;
import dev.tallymark.node.fleet.PlacedShard;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.node.fleet.ProgramOptions;
import dev.tallymark.node.fleet.SurvivingCloses;
import dev.tallymark.node.fleet.Transition;
import dev.tallymark.node.fleet.WriteOff;
import dev.tallymark.node.fleet.WrittenOffSites;
import dev.tallymark.node.link.LaneShard;
import dev.tallymark.node.link.Route;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.RunToMove;
import dev.tallymark.tally.RunToMove.Step;
import dev.tallymark.tally.Tally;
import dev.tallymark.tally.copy.TwinStore;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A fleet goes from one number of shards to another, and its subscribers notice nothing. */
class ReshardingTest {
  private static final List<Object> EARLY = List.of("early", "d000", 1L);
  private static final List<Object> LATE = List.of("late", "d000", 26 * HOUR);
  private static final List<Object> LAST = List.of("last", "d000", 52 * HOUR);
  private static final List<List<String>> TWO = List.of(List.of("t1", "t2"), List.of("t2", "t0"));
  private static final List<List<String>> THREE =
      List.of(List.of("t0", "t1"), List.of("t1", "t2"), List.of("t2", "t0"));

  /** It goes by parcel and then by route, which is one stage on one shard and two on several. */
  private static final String ROUTES =
      """
      .decl routes(route: symbol, hour: time, scans: number)
      .output routes
      .decl alone(parcel: symbol, route: symbol, at: time)
      alone(p, r, t) :- scan{parcel: p, route: r, at: t}, !{ scan{parcel: p, at: u}, t < u, u <= t + 1ms }.
      routes(r, w, n) :- alone(_, r, t), w = bucket(t, 1h), n = count : { alone(_, r, u), bucket(u, 1h) = w }.
      """;

  private static final String HELD =
      """
      .state held(parcel: symbol)
      .output held
      +held(p) @ t :- scan{parcel: p, at: t, status: "arrive"}.
      -held(p) @ t :- scan{parcel: p, at: t, status: "delivered"}.
      """;

  private static final String DUE =
      """
      .decl due(parcel: symbol, due: time)
      .output due
      due(p, d) :- scan{parcel: p, status: "pickup", due: d, at: t},
                   !{ scan{parcel: p, status: "delivered", at: u}, t <= u, u <= d }.
      """;

  private ScriptedFleet fleet = new ScriptedFleet(2, 3, 1);

  @Test
  void totalsAndCursorsGoOnAcrossTheShards() {
    Deployment program = deploy("routes", ROUTES);
    scanTwenty(0);
    fleet.close(HOUR, "d000", "d001");
    fleet.settle();
    List<Tally.Event> first =
        fleet.tally("t2").node().subscribe(program, Optional.empty(), () -> {}).poll(100);
    assertThat(rowsOf(first)).containsExactly(List.of("r", 0L, 20L));
    String cursor =
        first.stream().map(Tally.Event::cursor).filter(one -> !one.isEmpty()).toList().getLast();
    scanTwenty(HOUR + 1);

    reshard(THREE);
    scanTwenty(HOUR + 100);
    reshard(TWO);
    scanTwenty(HOUR + 200);
    fleet.close(2 * HOUR, "d000", "d001");
    fleet.settle();

    assertThat(catalog().shards()).isEqualTo(TWO);
    assertThat(
            rowsOf(
                fleet
                    .tally("t0")
                    .node()
                    .subscribe(now(program), Optional.of(cursor), () -> {})
                    .poll(100)))
        .containsExactly(List.of("r", HOUR, 60L));
  }

  /** Each shard names its part of a count by the number of shards that the plan was made for. */
  @Test
  void equalPartsOfACountStayApartOnMoreShards() {
    Deployment program =
        deploy(
            "routes",
            """
        .decl routes(route: symbol, hour: time, scans: number)
        .output routes
        routes(r, w, n) :- scan{route: r, at: t}, w = bucket(t, 1h), n = count : { scan{parcel: p, route: r, at: u}, bucket(u, 1h) = w }.
        """,
            LocalWork.ALL_ON_SHARDS);
    reshard(TWO);
    reshard(Stream.concat(TWO.stream(), TWO.stream()).toList());
    for (int parcel = 0; parcel < 80; parcel++) {
      fleet.scan("p" + parcel, "d000", parcel / 2 * HOUR, "arrive");
    }
    fleet.close(41 * HOUR, "d000", "d001");
    assertThat(fleet.answers("t2", program)).hasSize(40).allMatch(row -> row.getLast().equals(2L));
  }

  @Test
  void theOldShardsAnswerUntilBothTwinsOfEachNewOneAreLevel() {
    Deployment program = deployMissing();
    loseAParcel(EARLY);
    Runnable mend = loseFromDepotsToNewShards("t0"::equals);
    begin(TWO);
    loseAParcel(LATE);
    assertThat(fleet.answers("t2", program)).containsExactly(EARLY, LATE);
    assertThat(steps()).containsExactly(Step.BACKFILLING);

    mend.run();
    awaitEnd();
    loseAParcel(LAST);
    assertThat(fleet.answers("t2", program)).containsExactly(EARLY, LATE, LAST);
  }

  @Test
  void aProgramWhoseLookBackHasExpiredStaysUntilTheNewShardsHaveGatheredIt() {
    keepFactsForTwoHours();
    Deployment program = deployMissing();
    fleet.scan("open", "d000", 10 * HOUR, "arrive");
    loseAParcel(EARLY);
    fleet.world.run(45_000);
    assertThat(catalog().retention().expiredThrough()).isGreaterThanOrEqualTo(10 * HOUR);

    begin(TWO);
    assertThat(steps()).containsExactly(Step.GATHERING);
    loseAParcel(LATE);
    awaitEnd();
    loseAParcel(LAST);
    assertThat(fleet.answers("t2", program))
        .containsExactlyInAnyOrder(EARLY, List.of("open", "d000", 10 * HOUR), LATE, LAST);
  }

  @Test
  void aProgramThatReadsExpiredFactsWithoutABoundStaysAndSaysWhy() {
    keepFactsForTwoHours();
    Deployment program =
        deploy(
            "first",
            """
            .decl first(parcel: symbol, at: time)
            .output first
            first(p, t) :- scan{parcel: p, at: t}, !{ scan{parcel: p, at: u}, u < t }.
            """);
    loseAParcel(EARLY);
    fleet.world.run(45_000);
    begin(TWO);
    loseAParcel(List.of("early", "d000", 26 * HOUR));
    assertThat(fleet.answers("t2", program)).containsExactly(List.of("early", 1L));
    assertThat(fleet.tally("t2").node().runsToMove())
        .singleElement()
        .satisfies(run -> assertThat(run.detail()).contains("without a bound", "have expired"));
    assertThat(fleet.tally("t2").node().warning()).get().asString().contains("cannot move");

    fleet.catalog.apply(new Change.RemoveProgram(program.origin()));
    awaitEnd();
  }

  @Test
  void onlyTheProgramsThatCouldNeverMoveBarAResharding() {
    keepFactsForTwoHours();
    deployMissing();
    deploy("held", HELD);
    deploy("due", DUE, LocalWork.ALL_ON_SHARDS);
    assertThat(immovable()).isEmpty();
    loseAParcel(EARLY);
    fleet.world.run(45_000);
    assertThat(catalog().retention().expiredThrough()).isPositive();

    assertThat(immovable()).containsExactly("held");
  }

  @Test
  void noFactExpiresThatAProgramNeedsInOrderToMove() {
    keepFactsForTwoHours();
    Deployment held = deploy("held", HELD);
    Runnable mend = loseFromDepotsToNewShards(_ -> true);
    fleet.close(0, "d000", "d001");
    begin(TWO);
    loseAParcel(EARLY);
    fleet.world.run(45_000);
    assertThat(fleet.catalog.apply(new Change.EndPreviousRun(held.id())))
        .isEqualTo(Catalog.Outcome.CHANGED);

    mend.run();
    awaitEnd();
    assertThat(catalog().retention().expiredThrough()).isPositive();
    assertThat(fleet.answers("t2", held)).containsExactly(List.of("early", 1L, "insert"));
  }

  @Test
  void factsExpireWhileItWaitsForASilentDepot() {
    Deployment program = deployAndSilenceOneOfThreeDepots();
    begin(TWO);

    assertThat(factsKeptLongAfterAScan()).isZero();
    assertThat(steps()).hasSize(2);

    ScriptedFleet.site("d001").forEach(member -> fleet.member(member).start());
    fleet.settle();
    fleet.close(30 * HOUR, "d001");
    awaitEnd();
    assertThat(fleet.answers("t2", program)).containsExactly(EARLY);
  }

  @Test
  @KnownBug("the facts of d000")
  void andAfterATwinHasRestartedBesideOne() {
    deployAndSilenceOneOfThreeDepots();
    fleet.tally("t0").crash();
    fleet.tally("t0").start();

    assertThat(factsKeptLongAfterAScan()).as("the facts of d000").isZero();
  }

  private Deployment deployAndSilenceOneOfThreeDepots() {
    fleet = new ScriptedFleet(3, 3, 1);
    keepFactsForTwoHours();
    Deployment program = deployMissing();
    deploy("due", DUE, LocalWork.ALL_ON_SHARDS);
    fleet.close(0, "d000", "d001", "d002");
    fleet.settle();
    ScriptedFleet.site("d001").forEach(member -> fleet.member(member).crash());
    return program;
  }

  private int factsKeptLongAfterAScan() {
    fleet.scan("early", "d000", (Long) EARLY.getLast(), "arrive");
    fleet.close(30 * HOUR, "d000", "d002");
    fleet.world.run(60_000);
    var pages = new ArrayList<Optional<Depot.Page>>();
    int scans = fleet.genesis().schema().streamNumber("scan");
    fleet.member("d000-a").call(node -> node.facts(scans, Optional.empty(), pages::add));
    fleet.settle();
    return pages.getFirst().orElseThrow().rows().size();
  }

  @Test
  void aStateThatCameDuringAReshardingBarsTheWayBack() {
    keepFactsForTwoHours();
    deployMissing();
    fleet.scan("open", "d000", 10 * HOUR, "arrive");
    loseAParcel(EARLY);
    fleet.world.run(45_000);
    begin(TWO);
    fleet.catalog.apply(new Change.AddProgram("held", HELD, 25 * HOUR, true));
    fleet.settle();
    assertThat(immovable()).isEmpty();
    fleet.scan("late", "d000", 26 * HOUR, "arrive");
    fleet.close(30 * HOUR, "d000", "d001");
    fleet.world.run(45_000);

    assertThat(steps()).containsExactly(Step.GATHERING);
    assertThat(immovable()).containsExactly("held");
  }

  /** t2 hears of a close only from the new shards, and before they take over. */
  @Test
  void aProgressThatOnlyTheSuccessorHasToldCountsOnceThatTakesOver() {
    Deployment program = deployMissing();
    loseAParcel(EARLY);
    Runnable mend = loseFromDepotsToNewShards("t0"::equals);
    begin(TWO);
    fleet
        .world
        .network()
        .lose(
            one ->
                one.to().equals("t2")
                    && routeOf(one)
                        .filter(route -> route.lane().generation().isFounding())
                        .isPresent());
    fleet.close(30 * HOUR, "d000", "d001");
    fleet.settle();

    mend.run();
    awaitEnd();
    assertThat(fleet.progressOf("t2", program)).isEqualTo(30 * HOUR);
  }

  @Test
  void aNodeThatDiesMeanwhileIsReplacedSoonThoughEveryNodeRunsManyTwins() {
    Deployment program = deployMissing();
    loseAParcel(EARLY);
    fleet.tally("t2").crash();
    begin(Collections.nCopies(4, THREE).stream().flatMap(List::stream).toList());

    awaitEnd();
    loseAParcel(LATE);
    assertThat(fleet.answers("t1", program)).containsExactly(EARLY, LATE);
  }

  @Test
  void aSuccessorTakesOverOnlyFromAnswersThatTwoNodesHaveSaved() {
    Deployment program = deployMissing();
    Runnable mend =
        fleet
            .world
            .network()
            .lose(
                one ->
                    !one.to().equals("t0")
                        && routeOf(one)
                            .filter(
                                route ->
                                    route.to() == Route.ANSWERS
                                        && route.lane().generation().isFounding())
                            .isPresent());
    loseAParcel(EARLY);
    fleet
        .world
        .network()
        .lose(one -> one.topic() == Topic.COPY && LaneShard.read(new In(one.body())).isAnswers());
    begin(TWO);
    assertThat(now(program).successor())
        .hasValueSatisfying(successor -> assertThat(successor.resumedFrom()).isPositive());

    mend.run();
    awaitEnd();
    assertThat(fleet.answers("t2", program)).containsExactly(EARLY);
  }

  @Test
  void theCatalogRefusesASuccessorThatWouldReadExpiredFacts() {
    keepFactsForTwoHours();
    Deployment program = deployMissing();
    loseAParcel(EARLY);
    fleet.world.run(45_000);
    Fleet begun = after(catalog(), new Change.Reshard(TWO));
    assertThat(Transition.of(begun, successorOf(program, begun)).outcome())
        .isEqualTo(Catalog.Outcome.REFUSED);
  }

  @Test
  void factsExpireOnlyOnceTheSuccessorsHaveSavedTheirEffects() {
    Deployment program = deployMissing();
    Runnable mend = loseFromDepotsToNewShards(_ -> true);
    fleet.close(0, "d000", "d001");
    begin(TWO);
    keepFactsForTwoHours();
    loseAParcel(EARLY);
    fleet.world.run(45_000);
    assertThat(fleet.member("d000-a").node().log().start()).isZero();

    mend.run();
    awaitEnd();
    assertThat(fleet.member("d000-a").node().log().start()).isPositive();
    assertThat(fleet.answers("t2", program)).containsExactly(EARLY);
  }

  @Test
  void aWriteOffCountsTheTwinsOfBothGenerations() {
    Fleet state = after(after(catalog(), new Change.Reshard(TWO)), writeOff());
    long round = state.version();
    for (PlacedShard shard : state.everyShard()) {
      for (Lane lane : shard.generation().lanes()) {
        assertThat(WrittenOffSites.of(state).newest().orElseThrow().holds()).isFalse();
        var survived =
            new TreeMap<>(
                Map.of("d001", new SurvivingCloses(List.of(), round, new TreeSet<>(), Time.NEVER)));
        state =
            after(
                state,
                new Change.ChooseTwin(
                    round, new WriteOff.Choice(lane, shard.number(), 1), survived));
      }
    }
    assertThat(WrittenOffSites.of(state).newest().orElseThrow().holds()).isTrue();
  }

  @Test
  void shardsThatBeginAfterAWriteOffHoldNoAnswerUp() {
    Deployment program = deployMissing();
    loseAParcel(EARLY);
    fleet.catalog.apply(writeOff());
    fleet.world.run(30_000);
    Runnable mend =
        fleet
            .world
            .network()
            .lose(
                one ->
                    one.topic() == Topic.COPY
                        && !LaneShard.read(new In(one.body())).lane().generation().isFounding());
    begin(TWO);
    fleet.scan("late", "d000", 26 * HOUR, "arrive");
    fleet.close(51 * HOUR, "d000");
    assertThat(fleet.answers("t2", program)).containsExactly(EARLY, LATE);
    assertThat(fleet.progressOf("t2", program)).isEqualTo(51 * HOUR);

    mend.run();
    awaitEnd();
    fleet.scan("last", "d000", 52 * HOUR, "arrive");
    fleet.close(80 * HOUR, "d000");
    assertThat(fleet.answers("t2", program)).containsExactly(EARLY, LATE, LAST);
  }

  @Test
  void aSuccessorFromBeforeAWriteOffNeverTakesOver() {
    Deployment program = deployMissing();
    Fleet begun = after(catalog(), new Change.Reshard(TWO));
    Fleet succeeded = after(begun, successorOf(program, begun));
    var takeOver =
        new Change.TakeOver(List.of(new Change.Takeover(program.id(), succeeded.version())));
    assertThat(Transition.of(succeeded, takeOver).outcome()).isEqualTo(Catalog.Outcome.CHANGED);
    assertThat(Transition.of(after(succeeded, writeOff()), takeOver).outcome())
        .isEqualTo(Catalog.Outcome.REFUSED);
  }

  @Test
  void theOldShardsStayUntilTheNewOnesHaveHeardEveryDepot() {
    fleet.settle();
    Runnable mend =
        fleet
            .world
            .network()
            .lose(one -> one.from().startsWith("d001") && one.topic() == Topic.FLOW);
    begin(TWO);
    fleet.world.run(60_000);
    assertThat(catalog().generations().leaving()).isPresent();

    mend.run();
    awaitEnd();
  }

  @Test
  void theOldShardsAndTheirNodesStayWhileARunIsThere() {
    deployMissing();
    Fleet begun =
        after(catalog(), new Change.Reshard(List.of(List.of("t0", "t2"), List.of("t2", "t0"))));
    for (Change change :
        List.of(
            new Change.EndResharding(Generation.FOUNDING),
            new Change.RemoveTally("t1"),
            new Change.Reshard(THREE))) {
      assertThat(Transition.of(begun, change).outcome())
          .as("%s", change)
          .isEqualTo(Catalog.Outcome.REFUSED);
    }
  }

  @Test
  void aChangeOfPriorityGivesTheSuccessorUp() {
    Deployment program = deployMissing();
    Fleet begun = after(catalog(), new Change.Reshard(TWO));
    Fleet moved =
        after(
            after(begun, successorOf(program, begun)),
            new Change.SetPriority(program.id(), Priority.CRITICAL));
    assertThat(requireNonNull(moved.programs().get("missing")).previousRun()).contains(program);
  }

  @Test
  void aCancelledReshardingLeavesARunThatHasNotMovedAsItWas() {
    keepFactsForTwoHours();
    Deployment program = deployMissing();
    fleet.scan("done", "d000", 10 * HOUR, "delivered");
    loseAParcel(EARLY);
    fleet.world.run(45_000);
    begin(TWO);
    assertThat(now(program).successor()).isPresent();

    fleet.catalog.apply(new Change.TurnResharding(Generation.FOUNDING));
    awaitEnd();
    assertThat(now(program)).isEqualTo(program);
    loseAParcel(LATE);
    assertThat(fleet.answers("t2", program)).containsExactly(EARLY, LATE);
  }

  @Test
  void aSuspendedProgramMovesAsItIsAndCanBeResumedThere() {
    Deployment program = deployMissing();
    fleet.catalog.apply(new Change.ResumeProgram(program.id(), 0));
    loseAParcel(EARLY);
    String reason = fleet.tally("t2").node().suspended(program).orElseThrow();

    reshard(TWO);
    loseAParcel(LATE);
    assertThat(fleet.tally("t2").node().suspended(program)).contains(reason);
    assertThat(fleet.answers("t2", program)).doesNotContain(LATE);
    fleet.catalog.apply(new Change.ResumeProgram(now(program).id(), 1));
    assertThat(fleet.answers("t2", program)).containsExactly(EARLY, LATE);
  }

  @Test
  void aNodeThatRestartsDoesNotWaitForTheSuccessors() {
    deployMissing();
    loseAParcel(EARLY);
    fleet
        .world
        .network()
        .lose(
            one ->
                routeOf(one).filter(route -> !route.lane().generation().isFounding()).isPresent());
    begin(TWO);
    fleet.tally("t2").crash();
    fleet.tally("t2").start();
    fleet.settle();
    assertThat(fleet.tally("t2").node().readiness()).isEqualTo(new Health.Serving());
  }

  @Test
  void aNodeThatWasDownDeletesTheOldShardsWhenItHearsOfTheirEnd() {
    deployMissing();
    loseAParcel(EARLY);
    fleet.world.run(30_000);
    var old = new LaneShard(Lane.founding(Priority.NORMAL), 0);
    fleet.tally("t1").crash();
    reshard(List.of(List.of("t0", "t2"), List.of("t2", "t0")));
    assertThat(TwinStore.hasCheckpoint(fleet.tally("t0").disk().durableView(), old)).isFalse();
    assertThat(TwinStore.hasCheckpoint(fleet.tally("t1").disk().durableView(), old)).isTrue();

    fleet.tally("t1").start();
    fleet.world.run(30_000);
    assertThat(TwinStore.hasCheckpoint(fleet.tally("t1").disk().durableView(), old)).isFalse();
    assertThat(fleet.tally("t1").disk().files().names())
        .noneMatch(name -> name.folder().equals(old.folderName()));
  }

  @Test
  void whatIsLeftOfOldShardsIsDeletedAtAStart() {
    fleet.settle();
    reshard(TWO);
    var old = new LaneShard(catalog().generation().lane(Priority.CRITICAL), 1);
    reshard(THREE);
    Machine<?> machine = fleet.tally("t1");
    byte[] leftOver = TwinStore.checkpointKey(old);
    machine.powerCut();
    var items = new TreeMap<>(machine.disk().items());
    items.put(leftOver, new byte[0]);
    machine.restore(new FakeDisk.Copy(items));

    machine.start();
    fleet.settle();
    assertThat(machine.disk().items().containsKey(leftOver)).isFalse();
  }

  private Fleet catalog() {
    return fleet.catalog.fleet();
  }

  private Deployment now(Deployment program) {
    return requireNonNull(catalog().programs().get(program.name()));
  }

  private List<Step> steps() {
    return fleet.tally("t2").node().runsToMove().stream().map(RunToMove::step).toList();
  }

  private List<String> immovable() {
    var found = new ArrayList<List<String>>();
    fleet.tally("t2").call(node -> node.findImmovable(found::add));
    fleet.settle();
    return found.getFirst();
  }

  private void begin(List<List<String>> shards) {
    fleet.catalog.apply(new Change.Reshard(shards));
    fleet.world.run(15_000);
  }

  private void reshard(List<List<String>> shards) {
    begin(shards);
    awaitEnd();
  }

  private void awaitEnd() {
    fleet.world.run(45_000);
    assertThat(catalog().generations().leaving()).isEmpty();
  }

  private static Fleet after(Fleet before, Change change) {
    Transition made = Transition.of(before, change);
    assertThat(made.outcome()).as("%s", change).isEqualTo(Catalog.Outcome.CHANGED);
    return made.fleet();
  }

  private static Change writeOff() {
    return new Change.WriteOffSite("d001", "fire", "admin");
  }

  private static Change successorOf(Deployment program, Fleet begun) {
    var successor =
        new Change.Successor(
            program.id(),
            Optional.of(compile(program.source(), new Layout.Fleet(begun.shards().size()))),
            Optional.empty());
    return new Change.AddSuccessors(begun.generation(), List.of(successor));
  }

  private static CompiledProgram compile(String source, Layout.Fleet layout) {
    return CompiledProgram.compile(
            ScriptedFleet.SCHEMA, layout, new Source("program", source), StartPoint.BEGINNING)
        .orElseThrow();
  }

  private Deployment deployMissing() {
    return deploy("missing", example("missing"));
  }

  private Deployment deploy(String name, String source) {
    return deploy(name, source, LocalWork.AT_DEPOTS);
  }

  private Deployment deploy(String name, String source, LocalWork where) {
    fleet.catalog.apply(
        new Change.AddProgram(name, source, Time.NEVER, true)
            .with(ProgramOptions.DEFAULT.withLocalWork(where))
            .with(compile(source, new Layout.Fleet(1, where))));
    fleet.settle();
    return requireNonNull(catalog().programs().get(name));
  }

  private void scanTwenty(long from) {
    for (int parcel = 0; parcel < 20; parcel++) {
      fleet.scan("p" + parcel, "d00" + parcel % 2, from + parcel, "arrive");
    }
  }

  private void loseAParcel(List<Object> alert) {
    long at = (Long) alert.getLast();
    fleet.scan((String) alert.getFirst(), "d000", at, "arrive");
    fleet.close(at + 25 * HOUR - 2, "d000", "d001");
    fleet.settle();
  }

  private void keepFactsForTwoHours() {
    fleet.catalog.apply(new Change.Retain(OptionalLong.of(2 * HOUR), OptionalLong.empty()));
  }

  private Runnable loseFromDepotsToNewShards(Predicate<String> nodes) {
    return fleet
        .world
        .network()
        .lose(
            one ->
                nodes.test(one.to())
                    && routeOf(one)
                        .filter(
                            route ->
                                route.from() == Route.DEPOT
                                    && !route.lane().generation().isFounding())
                        .isPresent());
  }

  private static Optional<Route> routeOf(Envelope message) {
    return message.topic() == Topic.FLOW
        ? Optional.of(Route.read(new In(message.body())))
        : Optional.empty();
  }
}

package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static dev.tallymark.simulator.ScriptedFleet.SCHEMA;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.plan.PlanCodec;
import dev.tallymark.catalog.Catalogs;
import dev.tallymark.engine.Values;
import dev.tallymark.fakes.FakeDisk;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.Space;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.ProgramOptions;
import dev.tallymark.node.fleet.StoredPlan;
import dev.tallymark.node.link.Route;
import dev.tallymark.seal.In;
import dev.tallymark.tally.Tally;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Nodes run the plan that the catalog holds, whatever their own planner would make. */
class StoredPlansTest {
  private static final String TWO_OUTPUTS =
      """
      .decl arrived, departed(parcel: symbol)
      .output arrived, departed
      arrived(p) :- scan{parcel: p, status: "arrive"}.
      departed(p) :- scan{parcel: p, status: "depart"}.
      """;
  private static final List<String> ANSWERS = List.of("arrived[a]", "departed[b]");
  private static final CompiledProgram OWN =
      CompiledProgram.compile(SCHEMA, 1, new Source("p", TWO_OUTPUTS), StartPoint.BEGINNING)
          .orElseThrow();
  private static final CompiledProgram OTHER =
      OtherPlanner.compile(SCHEMA, 1, new Source("p", TWO_OUTPUTS), StartPoint.BEGINNING);
  private static final Change.AddProgram ADD = new Change.AddProgram("p", TWO_OUTPUTS, 0, true);

  private final ScriptedFleet fleet = ScriptedFleet.withRealCatalog(2, 3);

  @Test
  void aPlanOfAnotherPlannerRunsAsItIsAcrossRestarts() {
    assertThat(OTHER.outline()).isNotEqualTo(OWN.outline());
    Deployment program = programIn(fleet.propose(ADD.with(OTHER)));
    fleet.scan("a", "d000", 1, "arrive");
    fleet.settle();
    List.of("t0", "t1", "t2").forEach(this::restart);
    fleet.scan("b", "d001", 2, "depart");
    assertThat(answers(program)).containsExactlyInAnyOrderElementsOf(ANSWERS);
    assertThat(savedAt("t0")).isEqualTo(program);
  }

  @Test
  void aProgramThatThisCompilerRefusesGoesOnWithItsStoredPlan() {
    var add = new Change.AddProgram("p", TWO_OUTPUTS + " no longer allowed", 0, true);
    Deployment program = programIn(fleet.propose(add.with(OWN)));
    scanTwoParcels();
    assertThat(answers(program)).containsExactlyInAnyOrderElementsOf(ANSWERS);
  }

  @Test
  void aProgramFromBeforePlansWereStoredIsPlannedAgain() {
    scanTwoParcels();
    fleet.propose(ADD.with(ProgramOptions.DEFAULT.withOutline(OTHER.outline())));
    Deployment now = savedAt("t0");
    assertThat(now.options().plan()).isPresent();
    assertThat(now.startPoint()).isEqualTo(StartPoint.hidingBefore(0));
    assertThat(answers(now)).containsExactlyInAnyOrderElementsOf(ANSWERS);
    assertThat(fleet.tally("t2").node().suspended(now)).isEmpty();
  }

  @Test
  void aPlanOfAVersionThatThisBuildDoesNotRunIsReplaced() {
    byte[] future = PlanCodec.encode(OWN.plan().decode(SCHEMA).orElseThrow());
    future[0]++;
    fleet.propose(
        ADD.with(new CompiledProgram(OWN.lookBack(), OWN.outline(), StoredPlan.of(future))));
    scanTwoParcels();
    assertThat(savedAt("t0").options().plan()).contains(OWN.plan());
    assertThat(answers(savedAt("t0"))).containsExactlyInAnyOrderElementsOf(ANSWERS);
  }

  @Test
  void aNewPlanKeepsTheAnswersAndRepeatsNone() {
    Deployment program = programIn(fleet.propose(ADD.with(OWN)));
    fleet.scan("a", "d000", 1, "arrive");
    assertThat(answers(program)).hasSize(1);
    Deployment now = programIn(fleet.propose(new Change.ReplanProgram(program.id(), OTHER)));
    fleet.scan("b", "d001", 2, "depart");
    assertThat(answers(now)).containsExactlyInAnyOrderElementsOf(ANSWERS);
  }

  @Test
  void aProgramWithNoPlanThatThisCompilerRefusesIsSuspendedAlone() {
    var refused = new Change.AddProgram("old", TWO_OUTPUTS + " arrived(p) :- nothing(p).", 0, true);
    Fleet added = fleet.propose(refused.with(ProgramOptions.DEFAULT.withOutline(OWN.outline())));
    Deployment program = programIn(fleet.propose(ADD.with(OWN)));
    scanTwoParcels();
    assertThat(answers(program)).containsExactlyInAnyOrderElementsOf(ANSWERS);
    Optional<String> reason =
        fleet.tally("t2").node().suspended(requireNonNull(added.programs().get("old")));
    assertThat(reason).get().asString().contains("this version of Tallymark refuses it");
  }

  @Test
  void depotsHoldOnlyTheDigestAndThatIsEnoughWhenAllTallyDisksAreLost() {
    Deployment program = programIn(fleet.propose(ADD.with(OWN)));
    Deployment atDepot =
        programIn(Catalogs.savedOn(fleet.member("d000-a").disk().durableView(), fleet.genesis()));
    assertThat(atDepot).isEqualTo(program);
    assertThat(atDepot.planBytes()).isEqualTo(Long.BYTES);

    List.of("t0", "t1", "t2").forEach(name -> fleet.tally(name).wipe());
    List.of("t0", "t1", "t2").forEach(name -> fleet.tally(name).start());
    scanTwoParcels();
    fleet.settle();
    assertThat(savedAt("t0")).isEqualTo(program);
    assertThat(answers(program)).containsExactlyInAnyOrderElementsOf(ANSWERS);
  }

  @Test
  void noFactExpiresOnTheWordOfATwinThatAloneCannotRunAPlan() {
    fleet.propose(new Change.Retain(OptionalLong.of(2 * HOUR), OptionalLong.empty()));
    fleet.world.run(20_000);
    fleet.tally("t1").crash();
    fleet.world.run(3_000);
    Deployment program = programIn(fleet.propose(ADD.with(OTHER)));
    fleet.scan("a", "d000", 1, "arrive");
    fleet.close(5 * HOUR, "d000", "d001");
    fleet.world.run(5_000);
    var withDigests = new TreeMap<>(fleet.tally("t1").disk().items());
    fleet.member("d000-a").disk().items().entrySet().stream()
        .filter(item -> Space.CATALOG.has(item.getKey()))
        .forEach(item -> withDigests.put(item.getKey(), item.getValue()));
    fleet.tally("t1").restore(new FakeDisk.Copy(withDigests));
    Runnable allowCopies =
        fleet
            .world
            .network()
            .lose(message -> Moves.isPiece(message) || message.topic() == Topic.PROGRESS);
    fleet.tally("t1").start();
    fleet.world.run(45_000);
    assertThat(fleet.member("d000-a").node().log().start()).isZero();
    assertThat(fleet.tally("t1").node().isWhole()).isFalse();
    assertThat(answers(program)).hasSize(1);

    // The other twin's checkpoint has the plan as well as the state.
    allowCopies.run();
    fleet.world.run(45_000);
    assertThat(fleet.member("d000-a").node().log().start()).isPositive();
    fleet.tally("t0").crash();
    fleet.scan("b", "d001", 6 * HOUR, "depart");
    assertThat(answers(program)).containsExactlyInAnyOrderElementsOf(ANSWERS);
    assertThat(fleet.answers("t1", program)).hasSize(2);
  }

  @Test
  void aNodeThatCannotRunAPlanStillTakesEveryAnswerOfItsLane() {
    fleet.propose(new Change.Retain(OptionalLong.of(2 * HOUR), OptionalLong.empty()));
    Deployment program = programIn(fleet.propose(ADD.with(OTHER)));
    fleet.scan("a", "d000", 1, "arrive");
    fleet.close(5 * HOUR, "d000", "d001");
    fleet.world.run(60_000);
    assertThat(fleet.member("d000-a").node().log().start()).isPositive();
    // Any later change of the catalog would bring the plan back.
    fleet.propose(new Change.Retain(OptionalLong.empty(), OptionalLong.empty()));
    fleet.settle();
    var withDigests = new TreeMap<>(fleet.tally("t2").disk().items());
    fleet.member("d000-a").disk().items().entrySet().stream()
        .filter(item -> Space.CATALOG.has(item.getKey()))
        .forEach(item -> withDigests.put(item.getKey(), item.getValue()));
    fleet.tally("t2").restore(new FakeDisk.Copy(withDigests));
    // So that the program gets no new plan, and the node copies no answers.
    fleet.world.network().lose(it -> it.topic() == Topic.PROGRESS || it.topic() == Topic.COPY);
    fleet.tally("t2").start();
    fleet.settle();
    fleet.scan("b", "d001", 6 * HOUR, "depart");

    assertThat(answers(program)).containsExactlyInAnyOrderElementsOf(ANSWERS);
    assertThat(programIn(fleet.catalogOf("t2").current()).planBytes()).isEqualTo(Long.BYTES);
  }

  @Test
  void aProgramThatNoTwinCanRunDoesNotPinTheFactsOfAnother() {
    assertFactsExpireBeside(List.of(ADD.with(OWN)));
  }

  @Test
  void aProgramThatNoTwinCanRunPinsNoFactsEvenIfItIsAloneInItsLane() {
    assertFactsExpireBeside(List.of());
  }

  private void assertFactsExpireBeside(List<Change> others) {
    fleet.propose(new Change.Retain(OptionalLong.of(2 * HOUR), OptionalLong.empty()));
    var refused = new Change.AddProgram("old", TWO_OUTPUTS + " arrived(p) :- nothing(p).", 0, true);
    fleet.propose(refused.with(ProgramOptions.DEFAULT.withOutline(OWN.outline())));
    others.forEach(fleet::propose);
    fleet.scan("a", "d000", 1, "arrive");
    restart("t1");
    fleet.close(5 * HOUR, "d000", "d001");
    fleet.world.run(45_000);
    assertThat(fleet.member("d000-a").node().log().start()).isPositive();
  }

  @Test
  void whatOneShardHadDoneUnderTheOldPlanIsNoProgressUnderTheNew() {
    var sharded = new ScriptedFleet(2, 2, 2);
    var source = new Source("p", TWO_OUTPUTS);
    sharded.catalog.apply(
        ADD.with(CompiledProgram.compile(SCHEMA, 2, source, StartPoint.BEGINNING).orElseThrow()));
    Deployment program = programIn(sharded.catalog.fleet());
    sharded.settle();
    Runnable mendSecond = loseAnswersOf(sharded, 1);
    sharded.close(10, "d000", "d001");
    sharded.settle();

    Runnable mendFirst = loseAnswersOf(sharded, 0);
    var other = OtherPlanner.compile(SCHEMA, 2, source, StartPoint.BEGINNING);
    sharded.catalog.apply(new Change.ReplanProgram(program.id(), other));
    sharded.settle();
    mendSecond.run();
    sharded.settle();
    Deployment now = programIn(sharded.catalog.fleet());
    assertThat(sharded.events("t0", now, Optional.empty()))
        .noneMatch(Tally.Progress.class::isInstance);
    mendFirst.run();
    sharded.settle();
    assertThat(sharded.events("t0", now, Optional.empty()))
        .anyMatch(Tally.Progress.class::isInstance);
  }

  private static Runnable loseAnswersOf(ScriptedFleet fleet, int shard) {
    return fleet
        .world
        .network()
        .lose(
            message ->
                message.topic() == Topic.FLOW
                    && Route.read(new In(message.body())) instanceof Route route
                    && route.from() == shard
                    && route.to() == Route.ANSWERS);
  }

  private void scanTwoParcels() {
    fleet.scan("a", "d000", 1, "arrive");
    fleet.settle();
    fleet.scan("b", "d001", 2, "depart");
  }

  private List<String> answers(Deployment program) {
    fleet.settle();
    return fleet.events("t2", program, Optional.empty()).stream()
        .filter(Tally.Answer.class::isInstance)
        .map(Tally.Answer.class::cast)
        .map(answer -> answer.relation().name() + Values.decode(answer.values()))
        .toList();
  }

  private void restart(String node) {
    fleet.tally(node).crash();
    fleet.tally(node).start();
    fleet.settle();
  }

  private Deployment savedAt(String node) {
    return programIn(Catalogs.savedOn(fleet.tally(node).disk().durableView(), fleet.genesis()));
  }

  private static Deployment programIn(Fleet version) {
    return requireNonNull(version.programs().get("p"));
  }
}

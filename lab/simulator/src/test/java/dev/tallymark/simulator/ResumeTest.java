package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static dev.tallymark.simulator.ScriptedFleet.SCHEMA;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.CompiledProgram;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.node.fleet.StoredPlan;
import dev.tallymark.node.link.Route;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.Tally;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** A program that is evaluated afresh goes on from its last progress. */
class ResumeTest {
  private static final List<String> NODES = List.of("t0", "t1", "t2");
  private static final Source MISSING = new Source("missing", ScriptedFleet.example("missing"));
  private static final List<Object> EARLY = List.of("early", "d000", HOUR);
  private static final List<Object> PENDING = List.of("pending", "d000", 90 * HOUR);
  private static final long PROGRESS = 100 * HOUR;

  private final ScriptedFleet fleet = new ScriptedFleet(1, 3, 1);
  private final Deployment first = deploy();

  @Test
  void itCanBeResumedAfterItsFirstFactsHaveExpired() {
    Tally.Subscription subscription =
        fleet.tally("t2").node().subscribe(first, Optional.empty(), () -> {});
    oneAnswerAndOnePending();
    expireTheFirstFacts();

    resume();
    fleet.close(130 * HOUR, "d000");
    fleet.settle();

    assertThat(now().resumedFrom()).isEqualTo(PROGRESS);
    assertThat(now().since()).isGreaterThan(75 * HOUR);
    assertThat(now().requestedStart()).isEqualTo(StartPoint.BEGINNING);
    assertThat(ScriptedFleet.rowsOf(subscription.poll(100))).containsExactly(EARLY, PENDING);
    assertThat(progressAt("t2")).isEqualTo(130 * HOUR);
  }

  @Test
  void whileItChangesLanesTheOldRunKeepsItsOwnPlanAndFacts() {
    oneAnswerAndOnePending();
    expireTheFirstFacts();
    Runnable mend = loseFlows(route -> route.lane().priority() == Priority.CRITICAL);
    var other = OtherPlanner.compile(SCHEMA, 1, MISSING, first.startAfter(savedProgress()));

    fleet.catalog.apply(new Change.SetPriority(first.id(), Priority.CRITICAL, Optional.of(other)));
    fleet.close(130 * HOUR, "d000");
    assertThat(now().previousRun()).contains(first);
    assertThat(fleet.answers("t2", first)).containsExactly(EARLY, PENDING);

    mend.run();
    fleet.world.run(10_000);
    fleet.close(140 * HOUR, "d000");
    assertThat(now().runs()).hasSize(1);
    assertThat(fleet.answers("t2", first)).containsExactly(EARLY, PENDING);
    assertThat(progressAt("t2")).isEqualTo(140 * HOUR);
  }

  @Test
  void aNodeThatWasAwayTellsNoProgressUntilItHasCopiedTheEarlierAnswers() {
    fleet.tally("t2").crash();
    oneAnswerAndOnePending();
    resume();
    Runnable allowCopies = fleet.world.network().lose(Moves::isPiece);
    fleet.tally("t2").start();
    fleet.close(130 * HOUR, "d000");

    assertThat(fleet.answers("t2", first)).containsExactly(PENDING);
    assertThat(progressAt("t2")).isEqualTo(Time.NEVER);
    assertThat(fleet.tally("t2").node().isWhole()).isFalse();

    allowCopies.run();
    fleet.world.run(10_000);
    assertThat(fleet.answers("t2", first)).containsExactly(PENDING, EARLY);
    assertThat(progressAt("t2")).isEqualTo(130 * HOUR);
  }

  @Test
  void itGoesOnOnlyFromWhatTwoNodesHave() {
    fleet.close(1, "d000");
    fleet.settle();
    fleet
        .world
        .network()
        .lose(message -> message.topic() == Topic.FLOW && !message.to().equals("t0"));
    oneAnswerAndOnePending();

    assertThat(progressAt("t0")).isEqualTo(PROGRESS);
    assertThat(savedProgress()).isEqualTo(1);
  }

  @Test
  void theProgressOutlastsABlackout() {
    oneAnswerAndOnePending();
    NODES.forEach(node -> fleet.tally(node).disk().setSyncMillis(500, 500));
    assertThat(savedProgress()).isEqualTo(PROGRESS);

    loseFlows(_ -> true);
    NODES.forEach(node -> fleet.tally(node).restore(fleet.tally(node).disk().durableCopy()));
    NODES.forEach(node -> fleet.tally(node).start());
    fleet.settle();

    assertThat(NODES).filteredOn(node -> progressAt(node) == PROGRESS).hasSizeGreaterThan(1);
  }

  @Test
  void earlierAnswersThatEveryNodeHasLostAreDerivedAgain() {
    oneAnswerAndOnePending();
    resume();
    NODES.forEach(fleet::wipeAndStart);
    fleet.close(130 * HOUR, "d000");
    fleet.settle();

    assertThat(fleet.answers("t2", first)).containsExactlyInAnyOrder(EARLY, PENDING);
    assertThat(progressAt("t2")).isEqualTo(130 * HOUR);
  }

  @Test
  void ifTheirFactsHaveExpiredTooTheProgramSaysSo() {
    oneAnswerAndOnePending();
    expireTheFirstFacts();
    resume();
    NODES.forEach(fleet::wipeAndStart);
    fleet.close(101 * HOUR, "d000");
    fleet.world.run(10_000);

    assertThat(progressAt("t2")).isEqualTo(Time.NEVER);
    assertThat(fleet.tally("t2").node().suspended(first).orElseThrow()).contains("state is lost");
  }

  @Test
  void aPlanThatNoNodeCanRunIsReplacedFromTheLastProgress() {
    oneAnswerAndOnePending();
    CompiledProgram own =
        CompiledProgram.compile(SCHEMA, 1, MISSING, StartPoint.BEGINNING).orElseThrow();
    var foreign =
        new CompiledProgram(own.lookBack(), own.outline(), StoredPlan.of(new byte[] {99}));
    savedProgress();

    fleet.catalog.apply(new Change.Retain(OptionalLong.of(48 * HOUR), OptionalLong.empty()));
    fleet.catalog.apply(new Change.ReplanProgram(first.id(), foreign));
    fleet.catalog.apply(new Change.Expire(50 * HOUR, 48 * HOUR));
    fleet.settle();
    fleet.close(120 * HOUR, "d000");

    assertThat(fleet.answers("t2", first)).containsExactly(EARLY, PENDING);
    assertThat(now().resumedFrom()).isEqualTo(PROGRESS);
  }

  @Test
  void aProgramThatReadsNoStreamNeedsNoFactAtAll() {
    oneAnswerAndOnePending();
    expireTheFirstFacts();
    var source = new Source("p", ".decl p(w: time)\n.output p\np(0).");

    fleet.catalog.apply(
        new Change.AddProgram("p", source.text(), 0, true)
            .with(CompiledProgram.compile(SCHEMA, 1, source, StartPoint.BEGINNING).orElseThrow()));

    assertThat(fleet.catalog.fleet().programs()).containsKey("p");
    assertThat(fleet.answers("t2", requireNonNull(fleet.catalog.fleet().programs().get("p"))))
        .containsExactly(List.of(0L));
  }

  private Deployment deploy() {
    fleet.catalog.apply(
        new Change.AddProgram("missing", MISSING.text(), 0, true)
            .with(CompiledProgram.compile(SCHEMA, 1, MISSING, StartPoint.BEGINNING).orElseThrow()));
    fleet.settle();
    return now();
  }

  private void oneAnswerAndOnePending() {
    fleet.scan("early", "d000", HOUR, "arrive");
    fleet.close(50 * HOUR, "d000");
    fleet.settle();
    fleet.scan("pending", "d000", 90 * HOUR, "arrive");
    fleet.close(PROGRESS, "d000");
    fleet.settle();
  }

  private void expireTheFirstFacts() {
    fleet.catalog.apply(new Change.Retain(OptionalLong.of(48 * HOUR), OptionalLong.empty()));
    fleet.world.run(45_000);
    assertThat(fleet.member("d000-a").node().log().start()).isPositive();
  }

  private void resume() {
    fleet.catalog.apply(new Change.ResumeProgram(first.id(), 1, planFromProgress()));
    assertThat(now().id()).isGreaterThan(first.id());
    fleet.settle();
  }

  private Optional<CompiledProgram> planFromProgress() {
    return CompiledProgram.compile(first, fleet.genesis(), first.startAfter(savedProgress()));
  }

  private long savedProgress() {
    var told = new ArrayList<Long>();
    fleet.tally("t0").call(node -> node.savedProgress(first, told::add));
    assertThat(fleet.world.runUntil(() -> !told.isEmpty(), 5_000)).isTrue();
    return told.getFirst();
  }

  private long progressAt(String node) {
    return fleet.events(node, first, Optional.empty()).stream()
        .filter(Tally.Progress.class::isInstance)
        .mapToLong(event -> ((Tally.Progress) event).through())
        .max()
        .orElse(Time.NEVER);
  }

  private Runnable loseFlows(Predicate<Route> which) {
    return fleet
        .world
        .network()
        .lose(
            message ->
                message.topic() == Topic.FLOW && which.test(Route.read(new In(message.body()))));
  }

  private Deployment now() {
    return requireNonNull(fleet.catalog.fleet().programs().get("missing"));
  }
}

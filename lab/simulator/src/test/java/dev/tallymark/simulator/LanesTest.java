package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static dev.tallymark.simulator.ScriptedFleet.example;
import static dev.tallymark.simulator.ScriptedFleet.rowsOf;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.Envelope;
import dev.tallymark.node.Health;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.node.fleet.Transition;
import dev.tallymark.node.link.LinkText;
import dev.tallymark.node.link.Route;
import dev.tallymark.seal.In;
import dev.tallymark.tally.Tally;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** Lanes wait for each other only where a copy of something could be lost. */
class LanesTest {
  private static final List<Object> EARLY = List.of("early", "d000", 1L);
  private static final List<Object> LATE = List.of("late", "d000", 26 * HOUR);

  private final ScriptedFleet fleet = new ScriptedFleet(2, 3, 1);

  @Test
  void aCloseIsSealedInTheCriticalLaneBeforeTheOthersHearOfIt() {
    deploy("normal", Priority.NORMAL);
    deploy("critical", Priority.CRITICAL);
    var sealedAt = new EnumMap<Priority, Long>(Priority.class);
    fleet
        .world
        .network()
        .tap(
            message -> {
              if (message.from().equals("d000-a")
                  && LinkText.isSeal(message.topic(), message.body())) {
                sealedAt.putIfAbsent(
                    Route.read(new In(message.body())).lane().priority(), fleet.world.now());
              }
            });
    fleet.close(HOUR, "d000");
    fleet.settle();
    assertThat(sealedAt.get(Priority.CRITICAL)).isLessThan(sealedAt.get(Priority.NORMAL));
  }

  @Test
  void aLaneWithoutProgramsAsksNothingOfALargeFleet() {
    var large = new ScriptedFleet(40, 2, 1);
    large.deploy("normal", example("missing"));
    large.settle();
    var asking = new TreeSet<Priority>();
    large
        .world
        .network()
        .tap(
            message -> {
              if (message.topic() == Topic.FLOW_REPLY && message.to().startsWith("d")) {
                asking.add(Route.read(new In(message.body())).lane().priority());
              }
            });

    large.deploy("another", example("missing"));
    large.world.run(10_000);

    assertThat(asking).containsExactly(Priority.NORMAL);
  }

  @Test
  void criticalAnswersComeWhileTheOtherLanesStandStill() {
    Deployment normal = deploy("normal", Priority.NORMAL);
    Deployment critical = deploy("critical", Priority.CRITICAL);
    Runnable mend = loseFlowsOf(Priority.NORMAL);
    loseAParcel(EARLY);
    assertThat(fleet.answers("t2", critical)).containsExactly(EARLY);
    assertThat(fleet.answers("t2", normal)).isEmpty();

    fleet.tally("t2").crash();
    fleet.tally("t2").start();
    fleet.settle();
    assertThat(fleet.tally("t2").node().health(Priority.CRITICAL)).isEqualTo(new Health.Serving());
    assertThat(fleet.tally("t2").node().health()).isInstanceOf(Health.NotServing.class);
    mend.run();
    assertThat(fleet.answers("t2", normal)).containsExactly(EARLY);
  }

  @Test
  void aChangeOfPriorityLosesNoAnswerAndRepeatsNone() {
    Deployment program = deploy("missing", Priority.NORMAL);
    Tally.Subscription subscription =
        fleet.tally("t2").node().subscribe(program, Optional.empty(), () -> {});
    loseAParcel(EARLY);
    assertThat(rowsOf(subscription.poll(100))).containsExactly(EARLY);

    fleet.catalog.apply(new Change.SetPriority(program.id(), Priority.CRITICAL));
    loseFlowsOf(Priority.NORMAL);
    loseAParcel(LATE);
    assertThat(rowsOf(subscription.poll(100))).containsExactly(LATE);
  }

  @Test
  void theOldLaneAnswersUntilTheNewOneHasCaughtUp() {
    Deployment program = deploy("missing", Priority.NORMAL);
    Runnable mend = loseFlowsOf(Priority.CRITICAL);
    fleet.catalog.apply(new Change.SetPriority(program.id(), Priority.CRITICAL));
    loseAParcel(EARLY);
    assertThat(fleet.answers("t2", program)).containsExactly(EARLY);
    assertThat(fleet.catalog.fleet().runs()).hasSize(2);

    mend.run();
    fleet.world.run(10_000);
    assertThat(fleet.catalog.fleet().runs())
        .extracting(Deployment::priority)
        .containsExactly(Priority.CRITICAL);
    loseAParcel(LATE);
    assertThat(fleet.answers("t2", program)).containsExactly(EARLY, LATE);
  }

  @Test
  void aProgramWhoseFactsHaveExpiredKeepsItsPriority() {
    keepFactsForTwoHours();
    Deployment program = deploy("missing", Priority.NORMAL);
    loseAParcel(EARLY);
    fleet.world.run(45_000);
    assertThat(
            Transition.of(
                    fleet.catalog.fleet(), new Change.SetPriority(program.id(), Priority.CRITICAL))
                .outcome())
        .isEqualTo(Catalog.Outcome.REFUSED);
  }

  @Test
  void aLaneWhoseLastProgramHasGoneCostsTheDepotsNothingAndLetsFactsExpire() {
    Deployment program = deploy("missing", Priority.CRITICAL);
    fleet.catalog.apply(new Change.RemoveProgram(program.origin()));
    fleet.settle();
    var messages = new ArrayList<Envelope>();
    fleet.world.network().tap(messages::add);
    keepFactsForTwoHours();
    loseAParcel(EARLY);
    fleet.world.run(45_000);

    assertThat(logStart()).isPositive();
    List<Envelope> critical =
        messages.stream().filter(one -> isFlowOf(Priority.CRITICAL, one)).toList();
    assertThat(critical).noneMatch(one -> Route.read(new In(one.body())).from() == Route.DEPOT);
    int links = 2 * 3;
    assertThat(critical)
        .filteredOn(one -> LinkText.isSeal(one.topic(), one.body()))
        .hasSizeLessThan(links * 10);
  }

  @Test
  void factsExpireOnlyOnceEveryLaneHasSavedTheirEffects() {
    keepFactsForTwoHours();
    deploy("critical", Priority.CRITICAL);
    Deployment background = deploy("background", Priority.BACKGROUND);
    Runnable mend = loseFlowsOf(Priority.BACKGROUND);
    loseAParcel(EARLY);
    fleet.world.run(45_000);
    assertThat(logStart()).isZero();

    mend.run();
    fleet.world.run(45_000);
    assertThat(logStart()).isPositive();
    assertThat(fleet.answers("t2", background)).containsExactly(EARLY);
  }

  @Test
  void aMoveEndsOnlyOnceTheNewTwinIsGoodInEveryLane() {
    deploy("critical", Priority.CRITICAL);
    Runnable mend =
        fleet
            .world
            .network()
            .lose(one -> one.to().equals("t2") && isFlowOf(Priority.CRITICAL, one));
    fleet.catalog.apply(new Change.PlaceShard(0, List.of("t1", "t2")));
    fleet.world.run(60_000);
    assertThat(fleet.catalog.fleet().shards()).containsExactly(List.of("t1", "t2", "t0"));

    mend.run();
    fleet.world.run(30_000);
    assertThat(fleet.catalog.fleet().shards()).containsExactly(List.of("t1", "t2"));
  }

  @Test
  void aTwinThatWasGoodWithNoProgramsIsNotGoodForItsFirstOne() {
    fleet.world.run(30_000);
    assertThat(fleet.tally("t0").node().isWhole()).isTrue();
    loseFlowsOf(Priority.CRITICAL);
    deploy("critical", Priority.CRITICAL);
    assertThat(fleet.tally("t0").node().isWhole()).isFalse();
  }

  private Deployment deploy(String name, Priority lane) {
    var add = new Change.AddProgram(name, example("missing"), 0, true);
    fleet.catalog.apply(add.with(add.options().withPriority(lane)));
    fleet.settle();
    return requireNonNull(fleet.catalog.fleet().programs().get(name));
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

  private long logStart() {
    return fleet.member("d000-a").node().log().start();
  }

  private Runnable loseFlowsOf(Priority lane) {
    return fleet.world.network().lose(message -> isFlowOf(lane, message));
  }

  private static boolean isFlowOf(Priority lane, Envelope message) {
    return message.topic() == Topic.FLOW
        && Route.read(new In(message.body())).lane().priority() == lane;
  }
}

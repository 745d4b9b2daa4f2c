package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static dev.tallymark.simulator.ScriptedFleet.example;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.Envelope;
import dev.tallymark.node.Health;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.link.Item;
import dev.tallymark.node.link.LinkText;
import dev.tallymark.node.link.Route;
import dev.tallymark.node.link.Squeeze;
import dev.tallymark.seal.In;
import dev.tallymark.seal.flow.Forward;
import dev.tallymark.tally.view.TwinView;
import dev.tallymark.tally.view.View;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Programs that are deployed onto a log that is long enough for them to be far behind. */
class BackfillTest {
  private static final int HOURS = 80;
  private static final String SEEN =
      ".decl seen(p: symbol)\n.output seen\nseen(p) :- scan{parcel: p}.";

  /**
   * It has the answers of {@code missing}. Its test of a private column keeps its candidates out of
   * the arrangement, so that they have to be backfilled.
   */
  private static final String MISSING_BY_EXTRACT =
      example("missing").replace("status: s},", "status: s, signer: n}, n != \"nobody\",");

  /** It reads a column that the live program's arrangement lacks, so a new one is backfilled. */
  private static final String MISSING_BY_ROUTE =
      example("missing").replace("at: u},", "at: u, route: r}, r != p,");

  private final ScriptedFleet fleet = new ScriptedFleet(2, 2, 1);
  private final Deployment live = fleet.deploy("live", MISSING_BY_EXTRACT);
  private final List<Envelope> sent = new ArrayList<>();

  BackfillTest() {
    for (int hour = 1; hour <= HOURS; hour++) {
      fleet.scan("p" + hour, "d000", hour * HOUR, "arrive");
      fleet.close(hour * HOUR, "d000", "d001");
    }
    fleet.settle();
    fleet.world.network().tap(sent::add);
  }

  @Test
  void programsThatAreDeployedTogetherShareOnePassAndThenGoLive() {
    List<Deployment> programs =
        IntStream.range(0, 10).mapToObj(i -> add("seen" + i, SEEN)).toList();
    fleet.settle();
    assertThat(backfilledTuples()).isEqualTo(HOURS);

    fleet.world.run(15_000);
    sent.clear();
    fleet.scan("later", "d000", 200 * HOUR, "arrive");
    programs.forEach(one -> assertThat(fleet.answers("t0", one)).hasSize(HOURS + 1));
    assertThat(sent).noneMatch(BackfillTest::isBackfill);
  }

  @Test
  void aProgramAboutOneParcelFindsItByTheIndexOfSymbols() {
    for (int hour = HOURS + 1; hour <= 5 * HOURS; hour++) {
      String prefix = hour + "_";
      fleet.scans(
          IntStream.range(0, 60).mapToObj(i -> prefix + i).toList(),
          "d000",
          hour * HOUR,
          "delivered");
      fleet.close(hour * HOUR, "d000");
    }
    for (String parcel : List.of("nowhere", "p1", "p40", "200_0", "400_59")) {
      Deployment one =
          add("about_" + parcel, SEEN.replace("p}.", "p}, p = \"%s\".".formatted(parcel)));
      fleet.world.run(20_000);
      assertThat(fleet.answers("t0", one))
          .isEqualTo(parcel.equals("nowhere") ? List.of() : List.of(List.of(parcel)));
    }
  }

  @Test
  void aProgramIsSealedNoFurtherThanItsNewArrangement() {
    Deployment late = add("late", MISSING_BY_ROUTE);
    fleet.world.run(20_000);
    assertThat(fleet.answers("t0", late)).hasSize(HOURS - 24);
  }

  @Test
  void aDepotIsShownAsBackfillingUntilItHasSentTheRowsOfANewArrangement() {
    Runnable mend = fleet.world.network().lose(BackfillTest::isBackfill);
    Deployment late = add("late", MISSING_BY_ROUTE);
    fleet.world.run(10_000);
    assertThat(fleet.answers("t0", late)).isEmpty();
    TwinView.Depot behind = firstDepot();
    assertThat(behind.backfilling()).isEqualTo(1);
    assertThat(behind.entries()).isLessThan(behind.entriesKnown());

    mend.run();
    fleet.world.run(20_000);
    TwinView.Depot level = firstDepot();
    assertThat(level.backfilling()).isZero();
    assertThat(level.entries()).isEqualTo(level.entriesKnown());
  }

  private TwinView.Depot firstDepot() {
    var views = new ArrayList<View>();
    fleet.tally("t0").node().look(views::add);
    fleet.world.run(2_000);
    return requireNonNull(views.getFirst().shards().getFirst().get("t0")).depots().getFirst();
  }

  @Test
  void aBackfillThatStandsStillHoldsUpNoLiveProgramOfItsLane() {
    Runnable mend = fleet.world.network().lose(BackfillTest::isBackfill);
    Deployment late = add("late", MISSING_BY_EXTRACT);
    fleet.close(200 * HOUR, "d000", "d001");
    assertThat(fleet.answers("t0", live)).hasSize(HOURS);
    assertThat(fleet.answers("t0", late)).isEmpty();

    mend.run();
    fleet.world.run(10_000);
    assertThat(fleet.answers("t0", late)).hasSize(HOURS);
  }

  @Test
  void aBackfillWhoseSealsOvertakeItsDataLosesNothing() {
    Runnable mend = fleet.world.network().lose(one -> isBackfill(one) && !isSeal(one));
    Deployment late = add("late", MISSING_BY_EXTRACT);
    fleet.world.run(1_000);
    mend.run();
    fleet.world.run(20_000);
    assertThat(fleet.answers("t0", late)).hasSize(HOURS - 24);
  }

  @Test
  void anArrangementWhoseSealsOvertakeItsRowsLosesNothing() {
    Runnable mend = fleet.world.network().lose(one -> isFlow(one) && !isSeal(one));
    Deployment late = add("late", MISSING_BY_ROUTE);
    fleet.world.run(1_000);
    mend.run();
    fleet.world.run(20_000);
    assertThat(fleet.answers("t0", late)).hasSize(HOURS - 24);
  }

  @Test
  void anArrangementsBackfillGoesOnAfterItsDepotHasRestarted() {
    Runnable mend = fleet.world.network().lose(one -> isFlow(one) && isSeal(one));
    Deployment late = add("late", MISSING_BY_ROUTE);
    assertThat(fleet.answers("t0", late)).isEmpty();
    fleet.member("d000-a").crash();
    mend.run();
    fleet.member("d000-a").start();
    fleet.close(200 * HOUR, "d000", "d001");
    fleet.world.run(15_000);
    assertThat(fleet.answers("t0", late)).hasSize(HOURS);
  }

  @Test
  void aProgramThatIsLessFarBehindDoesNotWaitForALongPass() {
    // So many that a depot cannot find all their first entries before it seals.
    IntStream.range(0, 25)
        .forEach(
            i -> fleet.catalog.apply(new Change.AddProgram("recent" + i, SEEN, 40 * HOUR, true)));
    add("everything", SEEN);
    fleet.settle();
    assertThat(
            sent.stream()
                .filter(one -> one.to().equals("t0") && isBackfill(one))
                .map(one -> Route.read(new In(one.body())).cohort())
                .distinct())
        .hasSize(2);
  }

  @Test
  void aProgramThatNeedsNoHistoryIsLiveAtOnceThoughACrowdCameWithIt() {
    fleet.catalog.apply(new Change.RemoveProgram(live.origin()));
    fleet.settle();
    var _ = fleet.world.network().lose(one -> isBackfill(one) && !isSeal(one));
    fleet.catalog.setDown(true);
    IntStream.range(0, 40)
        .forEach(i -> fleet.catalog.apply(new Change.AddProgram("old" + i, SEEN, 0, true)));
    fleet.catalog.apply(new Change.AddProgram("new", SEEN, 100 * HOUR, true));
    fleet.catalog.setDown(false);
    Deployment fresh = requireNonNull(fleet.catalog.fleet().programs().get("new"));
    fleet.scan("later", "d000", 100 * HOUR, "arrive");
    fleet.close(100 * HOUR, "d000", "d001");
    fleet.world.run(900);

    assertThat(ScriptedFleet.rowsOf(fleet.events("t0", fresh, Optional.empty())))
        .containsExactly(List.of("later"));
    assertThat(tuples(message -> !isBackfill(message)))
        .as("no history comes on the live flow")
        .isEqualTo(1);
  }

  @Test
  void whatADepotDerivesItselfIsBackfilledToo() {
    Deployment quiet = add("quiet", ScriptedFleet.QUIET);
    assertThat(fleet.answers("t0", quiet)).hasSize(HOURS - 1);
    assertThat(backfilledTuples()).isPositive();
  }

  @Test
  void aBackfillGoesOnAfterItsDepotHasRestarted() {
    Runnable mend = fleet.world.network().lose(one -> isBackfill(one) && isSeal(one));
    Deployment late = add("late", MISSING_BY_EXTRACT);
    fleet.settle();
    fleet.member("d000-a").crash();
    mend.run();
    fleet.member("d000-a").start();
    fleet.close(200 * HOUR, "d000", "d001");
    fleet.world.run(15_000);
    assertThat(fleet.answers("t0", late)).hasSize(HOURS);
  }

  @Test
  void twinsThatRestartDuringAProgramsFirstBackfillServeTheOthers() {
    fleet.world.run(15_000);
    fleet.world.network().lose(BackfillTest::isBackfill);
    Deployment saved = add("saved", SEEN);
    fleet.world.run(15_000);
    add("unsaved", MISSING_BY_EXTRACT);

    restartTwins();
    fleet.world.run(30_000);

    assertThat(fleet.answers("t0", saved)).isEmpty();
    assertThat(fleet.tally("t0").node().health()).isEqualTo(new Health.Serving());
    assertThat(fleet.tally("t0").node().isWhole()).isTrue();
  }

  @Test
  void butNotWhileAProgramThatWasLiveIsBehindEvenAfterAnotherRestart() {
    fleet.world.run(15_000);
    List.of("t0", "t1").forEach(node -> fleet.tally(node).crash());
    for (int hour = HOURS + 1; hour <= 8 * HOURS; hour++) {
      fleet.scan("p" + hour, "d000", hour * HOUR, "arrive");
      fleet.close(hour * HOUR, "d000", "d001");
    }
    // Each twin gets the first part of the log, so it knows that the program is far behind.
    var sealed = new HashSet<String>();
    Set<byte[]> withheld = Collections.newSetFromMap(new IdentityHashMap<>());
    fleet
        .world
        .network()
        .tap(
            one -> {
              if (one.from().startsWith("d000") && isSeal(one)) {
                sealed.add(one.to());
              } else if (sealed.contains(one.to()) && isDataFromADepot(one)) {
                withheld.add(one.body());
              }
            });
    fleet.world.network().lose(one -> withheld.contains(one.body()));

    for (int restarts = 0; restarts < 2; restarts++) {
      sealed.clear();
      restartTwins();
      fleet.world.run(14_000);
      assertThat(fleet.tally("t0").node().health()).isInstanceOf(Health.NotServing.class);
    }
  }

  @Test
  void norWhileTheyAreRebuiltFromNothing() {
    fleet.world.network().lose(BackfillTest::isBackfill);
    for (String node : List.of("t0", "t1")) {
      fleet.catalog.setCutOff(node, true);
      fleet.wipeAndStart(node);
    }
    fleet.settle();
    List.of("t0", "t1").forEach(node -> fleet.catalog.setCutOff(node, false));
    fleet.world.run(30_000);

    assertThat(fleet.tally("t0").node().health()).isInstanceOf(Health.NotServing.class);
  }

  private void restartTwins() {
    List.of("t0", "t1").forEach(node -> fleet.tally(node).crash());
    List.of("t0", "t1").forEach(node -> fleet.tally(node).start());
  }

  private static boolean isDataFromADepot(Envelope message) {
    var in = new In(message.body());
    return isFlow(message)
        && Route.read(in).from() == Route.DEPOT
        && Forward.read(in) instanceof Forward.Data;
  }

  private Deployment add(String name, String source) {
    fleet.catalog.apply(new Change.AddProgram(name, source, 0, true));
    fleet.world.run(50);
    return requireNonNull(fleet.catalog.fleet().programs().get(name));
  }

  private long backfilledTuples() {
    return tuples(BackfillTest::isBackfill);
  }

  private long tuples(Predicate<Envelope> which) {
    long tuples = 0;
    for (Envelope message : sent) {
      var in = new In(message.body());
      if (message.to().equals("t0")
          && isFlow(message)
          && which.test(message)
          && Route.read(in).from() == Route.DEPOT
          && Forward.read(in) instanceof Forward.Data data) {
        for (Item item : Item.readAll(Squeeze.unpack(data.body()))) {
          tuples += item instanceof Item.Shared shared ? shared.tuples().size() : 1;
        }
      }
    }
    return tuples;
  }

  private static boolean isFlow(Envelope message) {
    return message.topic() == Topic.FLOW
        && Route.read(new In(message.body())).from() == Route.DEPOT;
  }

  private static boolean isSeal(Envelope message) {
    return LinkText.isSeal(message.topic(), message.body());
  }

  private static boolean isBackfill(Envelope message) {
    return message.topic() == Topic.FLOW && Route.read(new In(message.body())).isBackfill();
  }
}

package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.depot.CommittedLog;
import dev.tallymark.depot.Depot;
import dev.tallymark.engine.Values;
import dev.tallymark.fakes.Machine;
import dev.tallymark.node.Health;
import dev.tallymark.node.Space;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.ProgramOptions;
import dev.tallymark.node.link.LaneShard;
import dev.tallymark.seal.In;
import dev.tallymark.tally.Tally;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/** I8, one execution at a time. Facts are kept for two hours. */
class ExpiryTest {
  /** A depot keeps its candidates for longer than their facts are kept. */
  static final String DWELL = ScriptedFleet.QUIET.replace("1h", "10h");

  private static final String SEEN =
      """
      .decl seen(parcel: symbol)
      .output seen
      seen(p) :- scan{parcel: p}.
      """;

  private static final String DEPOT = "d000";
  private static final String OWNER = "d000-a";
  private static final String REPLICA = "d000-b";

  private final ScriptedFleet fleet = new ScriptedFleet(1, 2, 1);

  ExpiryTest() {
    fleet.catalog.apply(new Change.Retain(OptionalLong.of(2 * HOUR), OptionalLong.empty()));
  }

  private CommittedLog log(String member) {
    return fleet.member(member).node().log();
  }

  /** Closes, and gives the twins time to save, and then the depot to log its states and expire. */
  private void age(long through) {
    fleet.close(through, DEPOT);
    fleet.world.run(45_000);
  }

  private void wipe(Machine<?> machine) {
    machine.wipe();
    machine.start();
    fleet.settle();
  }

  @Test
  void stateDerivedAtTheDepotOutlivesItsFactsAndEachDiskInTurn() {
    Deployment dwell = fleet.deploy("dwell", DWELL);
    fleet.scan("P1", DEPOT, 1, "arrive");
    age(5 * HOUR);
    assertThat(log(OWNER).start()).isPositive().isEqualTo(log(REPLICA).start());
    wipe(fleet.member(REPLICA));
    fleet.scan("P2", DEPOT, 6 * HOUR, "arrive");
    wipe(fleet.member(OWNER));
    fleet.close(11 * HOUR, DEPOT);
    assertThat(fleet.answers("t0", dwell)).containsExactly(List.of("P1"));
    assertThat(log(OWNER).prefix(log(OWNER).length()).marks().getFirst().count()).isEqualTo(2);
  }

  @Test
  void nothingExpiresWhileOneTwinHasNotSavedIt() {
    fleet.deploy("seen", SEEN);
    fleet.tally("t1").powerCut();
    fleet.scan("P1", DEPOT, 1, "arrive");
    age(5 * HOUR);
    assertThat(log(OWNER).start()).isZero();
    fleet.tally("t1").start();
    fleet.world.run(45_000);
    assertThat(log(OWNER).start()).isPositive();
  }

  @Test
  void nothingExpiresWhileTheOwnersDiskIsUnchecked() {
    fleet.deploy("seen", SEEN);
    fleet.member(OWNER).disk().setChecked(false);
    fleet.scan("P1", DEPOT, 1, "arrive");
    age(5 * HOUR);
    assertThat(log(OWNER).start()).isZero();
    fleet.member(OWNER).disk().setChecked(true);
    fleet.world.run(45_000);
    assertThat(log(OWNER).start()).isPositive();
  }

  @Test
  void tallyDisksCanBeTakenInTurnAsSoonAsTheNodesSayThatTheyAreWhole() {
    Deployment missing = fleet.deploy("missing", ScriptedFleet.example("missing"));
    fleet.scan("P1", DEPOT, 1, "arrive");
    age(5 * HOUR);
    assertThat(log(OWNER).start()).isPositive();
    for (String name : List.of("t0", "t1", "t0")) {
      fleet.wipeAndStart(name);
      assertThat(fleet.tally(name).node().isWhole()).isFalse();
      fleet.world.runUntil(() -> fleet.tally(name).node().isWhole(), 30_000);
      assertThat(fleet.tally(name).node().isWhole()).isTrue();
      fleet.tally(name).powerCut();
      fleet.tally(name).start();
    }
    fleet.close(30 * HOUR, DEPOT);
    assertThat(fleet.answers("t1", missing)).hasSize(1);
  }

  @Test
  void aNodeThatServesFromTheOtherTwinIsNotWholeUntilItHasItsOwn() {
    fleet.deploy("seen", SEEN);
    fleet.scan("P1", DEPOT, 1, "arrive");
    age(5 * HOUR);
    Runnable mend =
        fleet
            .world
            .network()
            .lose(
                message ->
                    Moves.isPiece(message) && !LaneShard.read(new In(message.body())).isAnswers());
    fleet.wipeAndStart("t0");
    fleet.world.run(30_000);
    assertThat(fleet.tally("t0").node().health()).isEqualTo(new Health.Serving());
    assertThat(fleet.tally("t0").node().isWhole()).isFalse();
    mend.run();
    fleet.world.run(30_000);
    assertThat(fleet.tally("t0").node().isWhole()).isTrue();
  }

  @Test
  void aProgramThatTheTwinsHaveNotHeardOfPinsItsFacts() {
    fleet.deploy("seen", SEEN);
    fleet.scan("P1", DEPOT, 1, "arrive");
    age(HOUR);
    List.of("t0", "t1").forEach(node -> fleet.catalog.setCutOff(node, true));
    Deployment late = fleet.deploy("late", SEEN);
    age(5 * HOUR);
    assertThat(log(OWNER).start()).isZero();
    List.of("t0", "t1").forEach(node -> fleet.catalog.setCutOff(node, false));
    assertThat(fleet.answers("t0", late)).containsExactly(List.of("P1"));
  }

  @Test
  void aProgramIsTakenOnlyIfItsFactsAreThere() {
    fleet.deploy("seen", SEEN);
    fleet.scan("P1", DEPOT, 1, "arrive");
    fleet.scan("P2", DEPOT, 4 * HOUR, "arrive");
    age(5 * HOUR);
    fleet.catalog.apply(new Change.AddProgram("early", SEEN, 3 * HOUR, true));
    fleet.catalog.apply(new Change.AddProgram("later", SEEN, 3 * HOUR + 1, true));
    assertThat(fleet.catalog.fleet().programs()).containsOnlyKeys("seen", "later");
    assertThat(fleet.answers("t0", requireNonNull(fleet.catalog.fleet().programs().get("later"))))
        .containsExactly(List.of("P2"));
  }

  @Test
  void withEveryCopyOfItsStateLostAProgramStopsRatherThanRunOverTheHole() {
    loseEveryCopy(ScriptedFleet.example("missing"));
  }

  @Test
  void withEveryCopyLostAProgramOfExtractsStopsToo() {
    loseEveryCopy(ScriptedFleet.unarrangedMissing());
  }

  private void loseEveryCopy(String source) {
    Deployment missing = fleet.deploy("missing", source);
    fleet.scan("P1", DEPOT, 1, "arrive");
    age(5 * HOUR);
    fleet.tally("t0").wipe();
    wipe(fleet.tally("t1"));
    fleet.tally("t0").start();
    age(30 * HOUR);
    assertThat(fleet.tally("t0").node().suspended(missing).orElse("")).contains("expired");
    assertThat(fleet.events("t0", missing, Optional.empty()))
        .noneMatch(event -> event instanceof Tally.Progress progress && progress.through() > 0);
  }

  @Test
  void aFactFromTheFutureKeepsNothingButItself() {
    fleet.deploy("seen", SEEN);
    fleet.scan("P1", DEPOT, 100 * HOUR, "arrive");
    fleet.scan("P2", DEPOT, 1, "arrive");
    age(5 * HOUR);
    assertThat(log(OWNER).start()).isEqualTo(2);
    wipe(fleet.member(OWNER));
    fleet.catalog.apply(new Change.AddProgram("later", SEEN, 4 * HOUR, true));
    assertThat(fleet.answers("t0", requireNonNull(fleet.catalog.fleet().programs().get("later"))))
        .containsExactly(List.of("P1"));
    fleet.scan("P1", DEPOT, 100 * HOUR, "arrive");
    fleet.close(100 * HOUR - 1, DEPOT);
    fleet.scan("P3", DEPOT, 101 * HOUR, "arrive");
    fleet.close(100 * HOUR, DEPOT);
    assertThat(log(OWNER).prefix(log(OWNER).length()).marks().getFirst().count()).isEqualTo(2);
  }

  @Test
  void factsThatDifferOnlyInPrivateAreEachCountedOnceThoughTheyAreCarriedOn() {
    String counting =
        """
          .decl scans(parcel: symbol, n: number) .output scans
          scans(p, n) :- scan{parcel: p, at: t}, n = count : { scan{parcel: p, at: u}, t <= u, u <= t + 1h }.""";
    fleet.catalog.apply(
        new Change.AddProgram("scans", counting, 0, true)
            .with(ProgramOptions.DEFAULT.withLocalWork(LocalWork.ON_SHARDS)));
    fleet.settle();
    for (String signer : List.of("kim", "lee")) {
      byte[] row = Values.encode(List.of("P1", DEPOT, 100 * HOUR, "r", "arrive", 0L, signer));
      fleet.member(OWNER).call(node -> node.append(0, List.of(row), false, _ -> {}));
      fleet.settle();
    }
    fleet.scan("P2", DEPOT, 1, "arrive");
    age(5 * HOUR);
    assertThat(log(OWNER).start()).isGreaterThanOrEqualTo(3);
    wipe(fleet.member(OWNER));
    age(20 * HOUR);
    age(102 * HOUR);
    assertThat(fleet.answers("t0", requireNonNull(fleet.catalog.fleet().programs().get("scans"))))
        .contains(List.of("P1", 2L));
  }

  @Test
  void theRetryOfAnExpiredFactIsNotKeptAsALateOne() {
    fleet.deploy("seen", SEEN);
    fleet.scan("P1", DEPOT, 1, "arrive");
    age(5 * HOUR);
    byte[] row = Values.encode(List.of("P1", DEPOT, 1L, "r", "arrive", 0L, "a signer"));
    var replies = new ArrayList<Depot.Reply>();
    fleet.member(REPLICA).call(node -> node.append(0, List.of(row), true, replies::add));
    fleet.settle();
    // Facts go in steps of a sixteenth of the retention, and the first covers this one.
    assertThat(replies).containsExactly(new Depot.Expired(List.of(0), 2 * HOUR / 16));
  }

  @Test
  void theDiskLevelsOff() {
    fleet.deploy("dwell", DWELL);
    var keys = new ArrayList<Long>();
    for (int day = 0; day < 12; day++) {
      for (int i = 1; i <= 20; i++) {
        fleet.scan("P" + day + "-" + i, DEPOT, day * 24 * HOUR + i * 1000, "arrive");
      }
      age((day + 1) * 24 * HOUR);
      keys.add(
          fleet.member(OWNER).disk().items().keySet().stream()
              .filter(key -> key[0] <= Space.FEED.ordinal())
              .count());
    }
    assertThat(keys.getLast()).isLessThanOrEqualTo(keys.get(3)).isLessThan(20);
  }
}

package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static dev.tallymark.simulator.ScriptedFleet.example;
import static dev.tallymark.simulator.ScriptedFleet.site;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.Envelope;
import dev.tallymark.node.Health;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Lane;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.node.fleet.ProgramOptions;
import dev.tallymark.node.link.LaneShard;
import dev.tallymark.node.link.LinkText;
import dev.tallymark.node.link.Route;
import dev.tallymark.seal.In;
import dev.tallymark.seal.flow.Forward;
import dev.tallymark.tally.Tally;
import dev.tallymark.tally.copy.Note;
import dev.tallymark.tally.copy.TwinStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Twins and answers that are copied from a peer, and shards that move (I4, I8). */
class CopyTest {
  /** Long enough for every twin to save, and for the outboxes to be trimmed. */
  private static final long SAVED = 25_000;

  private static final List<Object> EARLY = List.of("early", "d000", 1L);
  private static final List<Object> PENDING = List.of("pending", "d000", 20 * HOUR);

  @Test
  void anEmptiedNodeCopiesItsTwinAndTheAnswersAndAsksTheDepotsForNothingOld() {
    var fleet = new ScriptedFleet(2, 2, 1);
    Deployment missing = oneAnswerAndOnePending(fleet);
    String seal =
        ((Tally.Answer) fleet.events("t0", missing, Optional.empty()).getFirst())
            .seal()
            .orElseThrow();
    Runnable mend = fleet.world.network().lose(CopyTest::isDataFromADepot);

    fleet.wipeAndStart("t1");
    fleet.settle();
    fleet.tally("t0").crash();
    fleet.close(50 * HOUR, "d000", "d001");

    assertThat(fleet.answers("t1", missing)).containsExactly(EARLY, PENDING);
    assertThat(fleet.tally("t1").node().evidence(seal)).isInstanceOf(Tally.Marks.class);
    mend.run();
  }

  /** At a large fleet, a node that starts hears nobody for some seconds. */
  @ParameterizedTest
  @EnumSource
  void anEmptiedNodeThatHearsOfTheCopyLateStillTakesIt(Priority lane) {
    var fleet = new ScriptedFleet(2, 2, 1);
    fleet.catalog.apply(
        new Change.AddProgram("missing", example("missing"), 0, true)
            .with(ProgramOptions.DEFAULT.withPriority(lane)));
    Deployment missing = oneAnswerAndOnePending(fleet);
    fleet.world.network().lose(CopyTest::isDataFromADepot);

    Runnable mend = fleet.world.network().isolate(List.of("t1"));
    fleet.catalog.setCutOff("t1", true);
    fleet.wipeAndStart("t1");
    fleet.world.run(8_000);
    mend.run();
    fleet.settle();
    fleet.catalog.setCutOff("t1", false);
    fleet.settle();
    fleet.tally("t0").crash();
    fleet.close(50 * HOUR, "d000", "d001");

    assertThat(fleet.answers("t1", missing)).containsExactly(EARLY, PENDING);
  }

  @Test
  void aCopyThatHasTakenLongOutlastsALongerSilence() {
    var fleet = new ScriptedFleet(1, 2, 1);
    // Each is too small for a file, so the checkpoint's keys take several pieces.
    for (int program = 0; program < 200; program++) {
      fleet.catalog.apply(
          new Change.AddProgram("p" + program, ScriptedFleet.unarrangedMissing(), 0, true));
    }
    fleet.scan(noise(fleet), "d000", 1, "arrive");
    fleet.world.run(SAVED);
    var firstPulls = new HashSet<Long>();
    var pullsAreLost = new AtomicBoolean();
    fleet
        .world
        .network()
        .tap(
            message -> {
              switch (noteOnTheTwin(message)) {
                case Note.Pull pull when pull.cursor().length == 0 -> firstPulls.add(pull.name());
                case Note.Piece _ -> pullsAreLost.set(true);
                case null, default -> {}
              }
            });
    fleet
        .world
        .network()
        .lose(message -> noteOnTheTwin(message) instanceof Note.Pull && pullsAreLost.get());

    fleet.wipeAndStart("t1");
    for (long silence : List.of(0L, 5_000L, 5_000L, 9_000L)) {
      fleet.world.run(silence);
      pullsAreLost.set(false);
      assertThat(fleet.world.runUntil(pullsAreLost::get, 1_000)).isTrue();
    }
    fleet.world.network().heal();
    fleet.world.run(SAVED);

    assertThat(firstPulls).as("the copies that began").hasSize(1);
    assertThat(fleet.tally("t1").node().isWhole()).isTrue();
  }

  @Test
  void aCopyThatIsNewerThanItsNodesCatalogIsFed() {
    var fleet = new ScriptedFleet(2, 2, 1);
    fleet.deploy("ordered", ScriptedFleet.unarrangedMissing());
    Deployment missing = oneAnswerAndOnePending(fleet);
    fleet.catalog.setCutOff("t1", true);
    fleet.wipeAndStart("t1");
    fleet.settle();

    // A depot that doubted the twin's programs would log an error, and send it nothing.
    var seals = new ArrayList<Envelope>();
    fleet
        .world
        .network()
        .tap(
            message -> {
              if (message.from().startsWith("d")
                  && message.to().equals("t1")
                  && LinkText.isSeal(message.topic(), message.body())) {
                seals.add(message);
              }
            });
    fleet.close(40 * HOUR, "d000");
    fleet.settle();
    assertThat(seals).isNotEmpty();

    fleet.catalog.setCutOff("t1", false);
    fleet.settle();

    fleet.tally("t0").crash();
    fleet.close(50 * HOUR, "d000", "d001");

    assertThat(fleet.answers("t1", missing)).containsExactly(EARLY, PENDING);
  }

  @Test
  void halfACopyIsNotTakenForACheckpoint() {
    var fleet = new ScriptedFleet(2, 2, 1);
    Deployment missing = oneAnswerAndOnePending(fleet);
    Runnable mend = loseAllButTheFirstPiece(fleet, 0);
    fleet.wipeAndStart("t1");
    fleet.world.run(2_000);

    fleet.tally("t0").crash();
    fleet.tally("t1").crash();
    mend.run();
    fleet.tally("t1").start();
    fleet.close(50 * HOUR, "d000", "d001");
    fleet.settle();

    assertThat(fleet.answers("t1", missing)).containsExactlyInAnyOrder(EARLY, PENDING);
    assertThat(fleet.tally("t1").disk().files().missedUnharmed()).isEmpty();
  }

  @Test
  void aTwinNeitherSavesNorTrimsWhileItIsCopied() {
    // A checkpoint is due every ten seconds, so some of these copies span one.
    for (int phase = 0; phase < 10_000; phase += 2_000) {
      var fleet = new ScriptedFleet(2, 2, 1);
      Deployment missing = oneAnswerAndOnePending(fleet);
      fleet.world.run(phase);
      var checkpointsByLoan = new HashMap<String, Set<String>>();
      // A piece that was lost is sent again as it was read, so it is the requests that are lost.
      Runnable mend =
          fleet
              .world
              .network()
              .lose(
                  message -> {
                    if (!(noteOnTheTwin(message) instanceof Note.Pull pull)
                        || pull.cursor().length == 0) {
                      return false;
                    }
                    byte[] saved =
                        TwinStore.holdingsOn(
                                fleet.tally("t0").disk().durableView(),
                                new LaneShard(Lane.founding(Priority.NORMAL), 0))
                            .orElseThrow();
                    checkpointsByLoan
                        .computeIfAbsent(Arrays.toString(pull.cursor()), _ -> new HashSet<>())
                        .add(Arrays.toString(saved));
                    return true;
                  });
      fleet.wipeAndStart("t1");
      fleet.close(50 * HOUR, "d000", "d001");
      fleet.world.run(5_000);
      assertThat(checkpointsByLoan.values()).isNotEmpty().allMatch(seen -> seen.size() == 1);
      mend.run();
      fleet.settle();
      fleet.tally("t0").crash();

      assertThat(fleet.answers("t1", missing)).containsExactlyInAnyOrder(EARLY, PENDING);
    }
  }

  @Test
  void aCopyOfTheAnswersThatBreaksOffClaimsNothing() {
    var fleet = new ScriptedFleet(1, 3, 1);
    Deployment missing = fleet.deploy("missing", example("missing"));
    IntStream.range(0, 12).forEach(i -> fleet.scan(i + "p".repeat(50_000), "d000", 1, "arrive"));
    fleet.close(30 * HOUR, "d000");
    fleet.world.run(SAVED);
    Runnable mend = loseAllButTheFirstPiece(fleet, Route.ANSWERS);

    fleet.wipeAndStart("t2");
    fleet.world.run(8_000);
    assertThat(fleet.tally("t2").node().health()).isInstanceOf(Health.NotServing.class);
    mend.run();

    assertThat(fleet.answers("t2", missing)).hasSize(12);
  }

  @Test
  void whenBothTwinsLoseWhatOtherShardsHaveTrimmedTheProgramIsEvaluatedAfresh() {
    // Which shard counts depends on a hash, so each is lost in turn.
    assertThat(
            Stream.of(List.of("t0", "t1"), List.of("t2", "t3"))
                .map(CopyTest::countsSurviveTheLossOf)
                .toList())
        .contains(true);
  }

  /** Says whether that took a fresh evaluation. */
  private static boolean countsSurviveTheLossOf(List<String> twins) {
    var fleet = new ScriptedFleet(2, 4, 2);
    Deployment losses = fleet.deploy("losses", InvariantsTest.LOSSES);
    for (int parcel = 0; parcel < 64; parcel++) {
      fleet.scan("p" + parcel, "d000", parcel / 8 * HOUR + parcel, "arrive");
    }
    // The parcels are found missing and sent on, but the last hours cannot be counted yet.
    fleet.close(27 * HOUR + 100, "d000", "d001");
    fleet.world.run(SAVED);

    twins.forEach(fleet::wipeAndStart);
    fleet.settle();
    fleet.close(40 * HOUR, "d000", "d001");
    fleet.settle();

    assertThat(fleet.answers("t0", losses))
        .containsExactlyInAnyOrderElementsOf(
            LongStream.range(0, 8)
                .mapToObj(hour -> List.<Object>of("d000", hour * HOUR, 8L))
                .toList());
    return !losses.equals(fleet.catalog.fleet().programs().get("losses"));
  }

  @Test
  void theTwinThatLeavesGoesOnUntilTheNewOneHasCaughtUpAndSaved() {
    var fleet = new ScriptedFleet(2, 3, 1);
    Deployment missing = oneAnswerAndOnePending(fleet);
    Runnable mend = fleet.world.network().cut(site("d001"), List.of("t2"));

    fleet.catalog.apply(new Change.PlaceShard(0, List.of("t1", "t2")));
    fleet.world.run(60_000);
    assertThat(fleet.catalog.fleet().shards()).containsExactly(List.of("t1", "t2", "t0"));
    mend.run();
    fleet.world.run(SAVED);

    assertThat(fleet.catalog.fleet().shards()).containsExactly(List.of("t1", "t2"));
    assertThat(
            TwinStore.hasCheckpoint(
                fleet.tally("t0").disk().durableView(),
                new LaneShard(Lane.founding(Priority.NORMAL), 0)))
        .isFalse();
    fleet.tally("t1").crash();
    fleet.close(50 * HOUR, "d000", "d001");
    assertThat(fleet.answers("t0", missing)).containsExactly(EARLY, PENDING);
  }

  @Test
  void aMoveDoesNotWaitOutTheRestAfterASlowCheckpoint() {
    // Rests end on multiples of their length, so one that starts at the wrong time is short.
    for (int phase = 0; phase < 160_000; phase += 5_000) {
      var fleet = new ScriptedFleet(2, 3, 1);
      oneAnswerAndOnePending(fleet);
      fleet.world.run(phase);
      Runnable mend = fleet.world.network().cut(site("d001"), List.of("t2"));
      fleet.catalog.apply(new Change.PlaceShard(0, List.of("t2", "t1")));
      fleet.world.run(1_000);

      // The new twin saves slowly, and before it has heard every depot, so that does not count.
      fleet.tally("t2").disk().stallWrites(1_000);
      fleet.close(31 * HOUR, "d000");
      fleet.world.run(11_000);
      fleet.tally("t2").disk().stallWrites(0);
      assertThat(fleet.catalog.fleet().shards()).containsExactly(List.of("t2", "t1", "t0"));
      mend.run();
      // One slow step earns a rest of two periods at most, so only one period may pass.
      fleet.world.run(13_000);

      assertThat(fleet.catalog.fleet().shards()).containsExactly(List.of("t2", "t1"));
    }
  }

  @Test
  void twinsThatWereGivenUpTooSoonKeepTheirStateForThoseThatReplaceThem() {
    var fleet = new ScriptedFleet(2, 4, 1);
    Deployment missing = oneAnswerAndOnePending(fleet);
    fleet.world.network().lose(CopyTest::isDataFromADepot);
    Runnable mend = fleet.world.network().isolate(List.of("t2", "t3"));

    fleet.catalog.setCutOff("t2", true);
    fleet.catalog.setCutOff("t3", true);
    fleet.catalog.apply(new Change.ReplaceTwin(0, "t0", "t2"));
    fleet.catalog.apply(new Change.ReplaceTwin(0, "t1", "t3"));
    fleet.settle();
    mend.run();
    fleet.catalog.setCutOff("t2", false);
    fleet.catalog.setCutOff("t3", false);
    fleet.close(50 * HOUR, "d000", "d001");

    assertThat(fleet.answers("t3", missing)).containsExactly(EARLY, PENDING);
  }

  static Deployment oneAnswerAndOnePending(ScriptedFleet fleet) {
    Deployment missing = fleet.deploy("missing", example("missing"));
    fleet.scan("early", "d000", 1, "arrive");
    fleet.scan("pending", "d000", 20 * HOUR, "arrive");
    fleet.close(30 * HOUR, "d000", "d001");
    fleet.world.run(SAVED);
    return missing;
  }

  private static Runnable loseAllButTheFirstPiece(ScriptedFleet fleet, int part) {
    var first = new ArrayList<byte[]>();
    return fleet
        .world
        .network()
        .lose(
            message -> {
              if (!Moves.isPiece(message)
                  || !LaneShard.read(new In(message.body()))
                      .equals(new LaneShard(Lane.founding(Priority.NORMAL), part))) {
                return false;
              }
              first.add(message.body());
              return !Arrays.equals(first.getFirst(), message.body());
            });
  }

  private static @Nullable Note noteOnTheTwin(Envelope message) {
    return message.topic() == Topic.COPY
            && LaneShard.read(new In(message.body()))
                .equals(new LaneShard(Lane.founding(Priority.NORMAL), 0))
        ? Moves.noteIn(message)
        : null;
  }

  /** A long name that stays long when it is compressed. */
  private static String noise(ScriptedFleet fleet) {
    byte[] bytes = new byte[24_000];
    fleet.world.random().nextBytes(bytes);
    return Base64.getEncoder().encodeToString(bytes);
  }

  private static boolean isDataFromADepot(Envelope message) {
    var in = new In(message.body());
    return message.topic() == Topic.FLOW
        && Route.read(in).from() == Route.DEPOT
        && Forward.read(in) instanceof Forward.Data;
  }
}

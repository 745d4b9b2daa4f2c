package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.engine.token.TokenCipher;
import dev.tallymark.fakes.SmallFleet;
import dev.tallymark.node.Batch;
import dev.tallymark.node.Envelope;
import dev.tallymark.node.Space;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.DisclosureCap;
import dev.tallymark.node.link.LinkText;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.Tally;
import dev.tallymark.tally.view.SiteTrouble;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The twins work on tokens, and depots turn those in answers back into parcel numbers. */
class DisclosureTest {
  private static final List<Object> ALERT = List.of("lost-parcel", "d000", HOUR);

  /** Longer than a twin waits between checkpoints. */
  private static final long CHECKPOINT_MILLIS = 30_000;

  private final ScriptedFleet fleet = ScriptedFleet.blinded(4, 2, 1);
  private final Deployment missing = fleet.deploy("missing", ScriptedFleet.example("missing"));

  @Test
  void onlyTheParcelInAnAlertLeavesItsDepot() {
    var seen = new StringBuilder();
    fleet
        .world
        .network()
        .tap(
            message ->
                seen.append(
                    message.topic() == Topic.PAIR
                        ? ""
                        : LinkText.describe(message.topic(), message.body())));
    loseOneParcel();

    assertThat(fleet.answers("t0", missing)).containsExactly(ALERT);
    assertThat(seen.toString()).contains("lost-parcel").doesNotContain("found-parcel");
  }

  @Test
  void anAnswerHoldsProgressBackUntilSomeDepotDisclosesIt() {
    Runnable mend = loseDisclosures();
    loseOneParcel();
    assertThat(fleet.answers("t0", missing)).isEmpty();
    assertThat(progress(missing)).isLessThan(25 * HOUR);

    mend.run();
    assertThat(fleet.answers("t0", missing)).containsExactly(ALERT);
    assertThat(progress(missing)).isEqualTo(30 * HOUR);
  }

  @ParameterizedTest
  @ValueSource(strings = {"d000", "d001", "d002", "d003"})
  void anyOneDepotIsEnough(String depot) {
    fleet
        .world
        .network()
        .lose(
            message ->
                message.topic() == Topic.DISCLOSURE
                    && message.to().startsWith("d")
                    && !message.to().startsWith(depot));
    loseOneParcel();

    assertThat(fleet.answers("t0", missing)).containsExactly(ALERT);
  }

  @Test
  void anUndisclosedAnswerSurvivesACrashOfBothTwins() {
    Runnable mend = loseDisclosures();
    loseOneParcel();
    fleet.world.run(CHECKPOINT_MILLIS);
    List.of("t0", "t1").forEach(node -> fleet.tally(node).powerCut());
    mend.run();
    List.of("t0", "t1").forEach(node -> fleet.tally(node).start());

    assertThat(fleet.answers("t1", missing)).containsExactly(ALERT);
  }

  /** A program that stops after a checkpoint has saved it runs again from that checkpoint. */
  @Test
  void theAnswersOfAProgramThatStopsDuringACheckpointAreSavedWithIt() {
    fleet.tally("t1").crash();
    IntStream.range(0, 8)
        .forEach(i -> fleet.deploy("other" + i, ScriptedFleet.example("late_per_route")));
    fleet.catalog.apply(new Change.CapDisclosures(DisclosureCap.FLEET, OptionalLong.of(0)));
    var refusals = new ArrayList<Envelope>();
    fleet
        .world
        .network()
        .lose(
            message ->
                message.topic() == Topic.DISCLOSURE
                    && message.to().equals("t0")
                    && refusals.add(message));
    loseOneParcel();
    fleet.world.run(4 * CHECKPOINT_MILLIS);
    fleet.close(31 * HOUR, "d000");
    var saving = new ArrayList<Batch>();
    fleet
        .tally("t0")
        .disk()
        .observe(batch -> saving.addAll(isCheckpoint(batch) ? List.of(batch) : List.of()));
    assertThat(fleet.world.runUntil(() -> !saving.isEmpty(), 4 * CHECKPOINT_MILLIS)).isTrue();
    fleet.world.network().heal();
    refusals.forEach(fleet.world.network()::replay);
    fleet.world.run(1_000);

    fleet.tally("t0").crash();
    fleet.catalog.apply(new Change.CapDisclosures(DisclosureCap.FLEET, OptionalLong.empty()));
    fleet.settle();
    fleet.tally("t0").start();
    assertThat(fleet.answers("t0", missing)).containsExactly(ALERT);
  }

  @Test
  void aProgramWhoseAnswersCannotBeDisclosedWaitsWithABoundedQueue() {
    Runnable mend = loseDisclosures();
    List<String> parcels = IntStream.range(0, 40_000).mapToObj(i -> "P" + i).toList();
    fleet.scans(parcels, "d000", HOUR, "arrive");
    fleet.close(30 * HOUR, "d000", "d001", "d002", "d003");
    fleet.settle();
    long workWhileWaiting = work(missing);

    mend.run();
    assertThat(fleet.answers("t0", missing)).hasSize(parcels.size());
    assertThat(workWhileWaiting).isLessThan(work(missing));
  }

  @Test
  void aDepotDisclosesNothingForAProgramThatTheCatalogLacks() {
    var requests = new ArrayList<Envelope>();
    fleet
        .world
        .network()
        .lose(message -> message.topic() == Topic.DISCLOSURE && requests.add(message));
    loseOneParcel();
    fleet.catalog.apply(new Change.RemoveProgram(missing.origin()));
    fleet.deploy("missing", ScriptedFleet.example("late_per_route"));
    fleet.world.network().heal();
    var replies = new StringBuilder();
    fleet.world.network().tap(message -> replies.append(new String(message.body(), UTF_8)));

    assertThat(requests).isNotEmpty().allSatisfy(fleet.world.network()::replay);
    fleet.settle();
    assertThat(replies.toString()).doesNotContain("lost-parcel");
  }

  @Test
  void aDepotWithAnotherKeyIsNamedAndRaisesNoFalseAlert() {
    byte[] other = new byte[TokenCipher.KEY_BYTES];
    other[0] = 1;
    fleet.restartWithKey("d001-a", Optional.of(new TokenCipher(other)));
    loseOneParcel();

    assertThat(fleet.answers("t0", missing)).isEmpty();
    assertThat(fleet.tally("t0").node().troubles())
        .singleElement()
        .matches(
            trouble ->
                trouble.cause() == SiteTrouble.Cause.WRONG_KEY
                    && trouble.detail().contains("d001-a"));

    fleet.restartWithKey("d001-a", SmallFleet.cipher());
    assertThat(fleet.answers("t0", missing)).containsExactly(ALERT);
    assertThat(fleet.tally("t0").node().troubles()).isEmpty();
  }

  @Test
  void aDepotWithNoKeyStillTakesFacts() {
    fleet.restartWithKey("d001-a", Optional.empty());
    loseOneParcel();
    fleet.restartWithKey("d001-a", SmallFleet.cipher());

    assertThat(fleet.answers("t0", missing)).containsExactly(ALERT);
  }

  private void loseOneParcel() {
    fleet.scans(List.of("lost-parcel", "found-parcel"), "d000", HOUR, "arrive");
    fleet.scan("found-parcel", "d001", 20 * HOUR, "delivered");
    fleet.close(30 * HOUR, "d000", "d001", "d002", "d003");
    fleet.settle();
  }

  private Runnable loseDisclosures() {
    return fleet.world.network().lose(message -> message.topic() == Topic.DISCLOSURE);
  }

  private static boolean isCheckpoint(Batch batch) {
    return batch.edits().stream()
        .anyMatch(edit -> edit instanceof Batch.Put put && Space.SHARD.has(put.key()));
  }

  private long work(Deployment program) {
    var usages = new ArrayList<Tally.Usage>();
    fleet.tally("t0").call(node -> node.usage(program, usages::add));
    fleet.settle();
    return usages.getFirst().meters().orElseThrow().work();
  }

  private long progress(Deployment program) {
    return fleet.events("t0", program, Optional.empty()).stream()
        .filter(Tally.Progress.class::isInstance)
        .mapToLong(event -> ((Tally.Progress) event).through())
        .max()
        .orElse(Time.NEVER);
  }
}

package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static dev.tallymark.simulator.ScriptedFleet.example;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.FakeFiles;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Lane;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.node.link.LaneShard;
import dev.tallymark.seal.Time;
import dev.tallymark.storage.StoredFile;
import dev.tallymark.tally.copy.Note;
import dev.tallymark.tally.copy.TwinStore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The facts have expired, so the files of the twins t0 and t1 are all that is left of them (I8).
 */
class TwinFilesTest {
  private static final LaneShard SHARD = new LaneShard(Lane.founding(Priority.NORMAL), 0);

  private final ScriptedFleet fleet = new ScriptedFleet(1, 2, 1);
  private final Deployment missing = fleet.deploy("missing", example("missing"));
  private final Random random = new Random(1);
  private final List<String> lost = new ArrayList<>();
  private long fetchedBytes;
  private long now = 5 * HOUR;

  @BeforeEach
  void expireScansThatAreStillPending() {
    fleet.catalog.apply(new Change.Retain(OptionalLong.of(2 * HOUR), OptionalLong.empty()));
    scan(2_000, HOUR);
    fleet.close(now, "d000");
    fleet.world.run(45_000);
    assertThat(fleet.member("d000-a").node().log().start()).isPositive();
    fleet
        .world
        .network()
        .tap(
            message -> {
              if (message.topic() == Topic.COPY
                  && Moves.noteIn(message) instanceof Note.Bytes bytes) {
                fetchedBytes += bytes.body().length;
              }
            });
  }

  @Test
  void atEveryMomentTheDurableCheckpointNamesOnlyDurableFiles() {
    fleet.tally("t0").disk().setSyncMillis(2_000, 2_000);
    files("t0").setMillis(5_000, 5_000);
    for (int day = 1; day <= 4; day++) {
      scan(100, now + 1);
      now += 25 * HOUR;
      fleet.close(now - 2 * HOUR, "d000");
      assertThat(fleet.world.runUntil(() -> !saved("t0").allMatch(files("t0")::isSynced), 40_000))
          .isFalse();
    }
    fleet.world.run(40_000);
    assertThat(files("t0").names()).containsExactlyInAnyOrderElementsOf(saved("t0").toList());
    assertAnsweredBy("t0");
  }

  @Test
  void aRestartFetchesNothingAndDeletesWhatNoCheckpointNames() {
    files("t0").setMillis(500, 500);
    scan(100, now + 1);
    assertThat(fleet.world.runUntil(() -> hasASyncedOrphan("t0"), 20_000)).isTrue();
    fleet.tally("t0").powerCut();
    fleet.tally("t0").start();
    fleet.world.run(40_000);

    assertThat(fetchedBytes).isZero();
    assertThat(files("t0").names()).containsExactlyInAnyOrderElementsOf(saved("t0").toList());
    assertAnsweredBy("t0");
  }

  @Test
  void damageThatAProgramMeetsCostsACopyAndNoAnswer() {
    saved("t0").forEach(this::damageAllOf);
    fleet.close(40 * HOUR, "d000");
    fleet.world.run(30_000);

    assertThat(fetchedBytes).isPositive();
    assertThat(fleet.tally("t0").starts()).as("its other lanes go on").isOne();
    assertAnsweredBy("t0");
  }

  @Test
  void damageThatNothingReadsIsMendedInTimeForTheOtherTwinsLoss() {
    files("t0").damage(largest("t0"), 0);
    fleet.world.run(40_000);
    fleet.wipeAndStart("t1");
    fleet.world.run(30_000);

    assertAnsweredBy("t1");
  }

  @Test
  void soIsAFileThatHasGoneMissing() {
    files("t0").lose(largest("t0"));
    fleet.world.run(40_000);
    fleet.tally("t1").crash();
    fleet.tally("t0").crash();
    fleet.tally("t0").start();

    assertAnsweredBy("t0");
  }

  @Test
  void aTwinIsNoFullCopyUntilItHasReadItsFiles() {
    fleet.world.run(7_000);
    fleet.tally("t0").crash();
    files("t0").setMillis(60_000, 60_000);
    fleet.tally("t0").start();
    fleet.world.run(1);
    files("t0").setMillis(1, 1);

    assertThat(fleet.world.runUntil(() -> fleet.tally("t0").node().isWhole(), 55_000)).isFalse();
    assertThat(fleet.tally("t0").node().awaited())
        .containsExactly("shard 0 (normal): checking its files");
    assertThat(fleet.world.runUntil(() -> fleet.tally("t0").node().isWhole(), 10_000)).isTrue();
    assertThat(fleet.tally("t0").node().awaited()).isEmpty();
  }

  @Test
  void twinsThatAreBothDamagedSayWhatToDo() {
    damageBothTwins();
    assertThat(fleet.tally("t0").node().warning()).get().asString().contains("resume or remove");

    List.of("t0", "t1").forEach(twin -> fleet.tally(twin).crash());
    List.of("t0", "t1").forEach(twin -> fleet.tally(twin).start());
    fleet.world.run(30_000);
    assertThat(fleet.tally("t0").node().health().toString()).contains("resume or remove");
  }

  @Test
  void andAProgramThatNeedsNoExpiredFactRunsMeanwhile() {
    damageBothTwins();
    long since = 1_000 * 24 * ScriptedFleet.HOUR;
    fleet.catalog.apply(
        new Change.AddProgram("constant", ".decl o(n: number) .output o o(1).", since, true));
    Deployment constant = fleet.catalog.fleet().programs().get("constant");
    fleet.world.run(120_000);
    assertThat(fleet.answers("t0", Objects.requireNonNull(constant)))
        .as("a new program beside the damage")
        .hasSize(1);
    assertThat(fleet.tally("t0").node().suspended(missing)).isPresent();
  }

  @Test
  @KnownBug("within a minute")
  void andNeedNotWaitForTheDamagedFiles() {
    List.of("t0", "t1").forEach(twin -> files(twin).damage(largest(twin), 0));
    fleet.world.run(40_000);
    fleet.catalog.apply(
        new Change.AddProgram("constant", ".decl o(n: number) .output o o(1).", 99 * HOUR, true));
    Deployment constant = Objects.requireNonNull(fleet.catalog.fleet().programs().get("constant"));
    fleet.world.run(60_000);
    assertThat(fleet.answers("t0", constant)).as("within a minute").hasSize(1);
  }

  @Test
  void aProgramWhoseLookBackIsStoredGoesOnByItself() {
    fleet.catalog.apply(new Change.Retain(OptionalLong.of(48 * HOUR), OptionalLong.empty()));
    scan(2_000, now + 25 * HOUR);
    now += 30 * HOUR;
    fleet.close(now, "d000");
    fleet.world.run(45_000);
    List.of("t0", "t1").forEach(twin -> files(twin).damage(largest(twin), 0));
    fleet.world.run(40_000);
    fleet.close(now + 30 * HOUR, "d000");
    fleet.world.run(20_000);

    Deployment resumed = Objects.requireNonNull(fleet.catalog.fleet().programs().get("missing"));
    assertThat(fleet.answers("t0", resumed)).hasSameSizeAs(lost).doesNotHaveDuplicates();
  }

  @Test
  void lastingDamageIsKeptWhileTheOtherTwinIsDown() {
    fleet.tally("t1").crash();
    files("t0").damage(largest("t0"), 0);
    fleet.world.run(400_000);

    assertThat(TwinStore.hasCheckpoint(fleet.tally("t0").disk().durableView(), SHARD)).isTrue();
  }

  private void damageBothTwins() {
    List.of("t0", "t1").forEach(twin -> files(twin).damage(largest(twin), 0));
    fleet.world.run(120_000);
  }

  @Test
  void theLastCopiesAreKeptWhileTheyAreDamagedAndServeAgainIfThatPasses() {
    List<String> twins = List.of("t0", "t1");
    List<FakeFiles.Name> harmed = twins.stream().map(this::largest).toList();
    IntStream.range(0, 2).forEach(i -> files(twins.get(i)).damage(harmed.get(i), 0));
    fleet.world.run(120_000);
    assertThat(fleet.tally("t0").node().isWhole()).isFalse();
    assertThat(twins)
        .allMatch(twin -> TwinStore.hasCheckpoint(fleet.tally(twin).disk().durableView(), SHARD));

    IntStream.range(1, 256).forEach(_ -> files("t0").damage(harmed.getFirst(), 0));
    fleet.world.run(60_000);
    assertAnsweredBy("t1");
  }

  @Test
  void aWriteOffHoldsThoughOneTwinIsDamaged() {
    Runnable mend = fleet.world.network().lose(message -> message.topic() == Topic.COPY);
    files("t0").damage(largest("t0"), 0);
    fleet.world.run(40_000);
    ScriptedFleet.site("d000").forEach(node -> fleet.member(node).crash());
    fleet.catalog.apply(new Change.WriteOffSite("d000", "fire", "admin"));
    fleet.settle();
    mend.run();
    fleet.world.run(60_000);
    fleet.catalog.apply(new Change.AddSite("d001", ScriptedFleet.site("d001"), "a hash"));
    fleet.startDepot("d001");
    fleet.settle();
    fleet.close(Time.FOR_EVER, "d001");

    assertThat(fleet.answers("t0", missing)).hasSameSizeAs(lost);
  }

  @Test
  void aDamagedTwinIsMendedThoughTheOtherCannotCatchUp() {
    ScriptedFleet.site("d000").forEach(node -> fleet.member(node).crash());
    fleet.tally("t1").crash();
    fleet.tally("t1").start();
    files("t0").damage(largest("t0"), 0);
    fleet.world.run(60_000);

    assertThat(saved("t0")).isNotEmpty().allMatch(files("t0")::isWhole);
    ScriptedFleet.site("d000").forEach(node -> fleet.member(node).start());
    assertAnsweredBy("t0");
  }

  @Test
  void aDamagedFileIsNotCopied() {
    fleet.wipeAndStart("t1");
    FakeFiles.Name harmed = largest("t0");
    files("t0").damage(harmed, (int) harmed.file().bytes() / 2);

    assertThat(
            fleet.world.runUntil(
                () -> TwinStore.hasCheckpoint(fleet.tally("t1").disk().durableView(), SHARD),
                60_000))
        .isFalse();
    assertThat(fetchedBytes).isBetween(1L, 3 * files("t0").bytes());
  }

  @Test
  void aSecondCopyFetchesOnlyWhatIsLacking() {
    scan(10, now + 1);
    fleet.world.run(25_000);
    fleet.wipeAndStart("t1");
    fleet.world.run(30_000);
    assertThat(fetchedBytes).isEqualTo(files("t0").bytes());

    fetchedBytes = 0;
    FakeFiles.Name smallest =
        saved("t1").min(Comparator.comparingLong(name -> name.file().bytes())).orElseThrow();
    files("t1").damage(smallest, 0);
    fleet.world.run(40_000);

    assertThat(fetchedBytes).isEqualTo(smallest.file().bytes());
    assertAnsweredBy("t1");
  }

  /** No close lets {@code again} go on without the expired scan, so the copy stays its last. */
  @ParameterizedTest
  @ValueSource(ints = {10, 30})
  void anEmptyTwinGivesNothingUpWhileTheLastCopyIsDamaged(int closedHours) {
    String source =
        """
        .decl again(parcel: symbol) .output again
        again(p) :- scan{parcel: p, at: t}, scan{parcel: p, at: u}, t < u, u <= t + 1000d.""";
    fleet.catalog.apply(new Change.AddProgram("again", source, now, true));
    Deployment again = Objects.requireNonNull(fleet.catalog.fleet().programs().get("again"));
    fleet.scan("twice", "d000", now + 1, "delivered");
    now += 4 * HOUR;
    fleet.close(now, "d000");
    fleet.world.run(45_000);
    FakeFiles.Name harmed = damageTheLastCopyAndClose(closedHours);
    fleet.world.run(60_000);

    assertThat(fleet.tally("t1").node().suspended(missing)).isEmpty();
    assertThat(saved("t0")).as("the last copy").contains(harmed);
    IntStream.range(1, 256).forEach(_ -> files("t0").damage(harmed, 0));
    fleet.world.run(60_000);
    fleet.scan("twice", "d000", now + 40 * HOUR, "delivered");
    assertAnsweredBy("t1");
    assertThat(fleet.answers("t1", again)).containsExactly(List.of("twice"));
  }

  @Test
  void thatCopyGoesOnlyOnceNoProgramReadsAnExpiredFact() {
    FakeFiles.Name harmed = damageTheLastCopyAndClose(30);

    assertThat(fleet.world.runUntil(() -> !files("t0").names().contains(harmed), 60_000)).isTrue();
    long expired = fleet.catalog.fleet().retention().expiredThrough();
    assertThat(fleet.catalog.fleet().programs().values()).allMatch(one -> one.since() > expired);
    assertThat(fleet.tally("t1").node().suspended(missing)).isEmpty();
    fleet.world.run(60_000);
    assertAnsweredBy("t1");
  }

  private FakeFiles.Name damageTheLastCopyAndClose(int hours) {
    fleet.wipeAndStart("t1");
    FakeFiles.Name harmed = largest("t0");
    files("t0").damage(harmed, 0);
    fleet.catalog.apply(new Change.AddProgram("recent", example("missing"), now, true));
    fleet.scan("later", "d000", now + 1, "arrive");
    lost.add("later");
    fleet.close(now + hours * HOUR, "d000");
    return harmed;
  }

  @Test
  void aCopyThatHasNoRoomWaitsForIt() {
    fleet.tally("t1").wipe();
    files("t1").setCapacity(files("t0").bytes() - 1);
    fleet.tally("t1").start();
    fleet.world.run(60_000);
    assertThat(fleet.tally("t1").starts()).isEqualTo(2);

    files("t1").setCapacity(1 << 30);
    fleet.world.run(30_000);
    assertAnsweredBy("t1");
  }

  private void assertAnsweredBy(String twin) {
    fleet.tally(twin.equals("t0") ? "t1" : "t0").crash();
    scan(1, now + 50 * HOUR);
    fleet.close(now + 100 * HOUR, "d000");
    assertThat(
            fleet.answers(twin, missing).stream()
                .map(row -> (String) row.getFirst())
                .sorted()
                .toList())
        .isEqualTo(lost.stream().sorted().toList());
    assertThat(fleet.tally(twin).node().suspended(missing)).isEmpty();
  }

  private void scan(int count, long at) {
    List<String> parcels = random.longs(count).mapToObj(Long::toHexString).toList();
    lost.addAll(parcels);
    fleet.scans(parcels, "d000", at, "arrive");
  }

  private boolean hasASyncedOrphan(String twin) {
    return files(twin).names().stream()
        .filter(files(twin)::isSynced)
        .anyMatch(name -> saved(twin).noneMatch(name::equals));
  }

  private void damageAllOf(FakeFiles.Name name) {
    for (int offset = 0; offset < name.file().bytes(); offset += 64) {
      files("t0").damage(name, offset);
    }
  }

  private FakeFiles.Name largest(String twin) {
    return saved(twin).max(Comparator.comparingLong(name -> name.file().bytes())).orElseThrow();
  }

  private Stream<FakeFiles.Name> saved(String twin) {
    List<StoredFile> named = TwinStore.filesOn(fleet.tally(twin).disk().durableView(), SHARD);
    return named.stream().map(file -> new FakeFiles.Name("normal-0", file));
  }

  private FakeFiles files(String twin) {
    return fleet.tally(twin).disk().files();
  }
}

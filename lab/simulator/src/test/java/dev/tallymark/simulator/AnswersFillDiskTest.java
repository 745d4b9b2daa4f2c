package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.FakeDisk;
import dev.tallymark.node.Batch;
import dev.tallymark.node.Space;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Lane;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.node.fleet.ProgramOptions;
import dev.tallymark.node.link.LaneShard;
import dev.tallymark.storage.StoredFile;
import dev.tallymark.tally.Tally;
import dev.tallymark.tally.copy.TwinStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** t0 and t1 are the twins, and t2 only keeps the answers. */
class AnswersFillDiskTest {
  /** 1 MB of answers for each scan. */
  private static final String HOG =
      """
      .decl copy(at: time, n: number, text: symbol)
      .output copy
      copy(t, n, "%s") :- scan{at: t}, m = count : { scan{at: t} }, n = range(m, m + 50).
      """
          .formatted("x".repeat(20_000));

  /** It keeps 1 MB for each scan, and answers nothing. */
  private static final String KEEPER =
      """
      .decl kept(at: time, text: symbol)
      kept(t, cat(to_string(t), to_string(n), "%s")) :- scan{at: t}, m = count : { scan{at: t} }, n = range(m, m + 50).
      .decl o(at: time)
      .output o
      o(t) :- kept(t, s), customs{action: s}.
      """
          .formatted("x".repeat(20_000));

  /** It keeps many small numbers, which are saved in few bytes. */
  private static final String COUNTER =
      """
      .decl kept(at: time, n: number, a: number, b: number, c: number)
      kept(t, n, n % 3, n % 5, n % 7) :- scan{at: t}, m = count : { scan{at: t} }, n = range(m, m + 50000).
      .decl o(at: time, n: number, a: number, b: number, c: number)
      .output o
      o(t, n, a, b, c) :- kept(t, n, a, b, c), customs{action: s}, s = to_string(n).
      """;

  private final ScriptedFleet fleet = new ScriptedFleet(1, 3, 1);

  @ParameterizedTest
  @ValueSource(strings = {"t0", "t2"})
  void theProgramThatWritesMuchIsSuspendedAndTheOthersGoOn(String node) {
    Deployment hog = deploy("hog", HOG, "eve");
    Deployment own = deploy("own", ScriptedFleet.QUIET, "eve");
    Deployment other = deploy("other", ScriptedFleet.QUIET, "ann");
    fleet.tally(node).disk().setFreeBytes(100 << 20);
    scan(12);

    for (String tally : List.of("t0", "t1", "t2")) {
      assertThat(fleet.tally(tally).node().suspended(hog))
          .get()
          .asString()
          .contains("fill the disk");
    }
    assertThat(fleet.answers(node, own)).hasSize(12);
    assertThat(fleet.answers(node, other)).hasSize(12);
  }

  @Test
  void withRoomOnTheDiskItGoesOn() {
    Deployment hog = deploy("hog", HOG, "eve");
    fleet.tally("t2").disk().setFreeBytes(3L << 30);
    scan(12);

    assertThat(fleet.tally("t2").node().suspended(hog)).isEmpty();
  }

  @Test
  void aProgramWhoseSavedStateWouldTakeTheLastRoomIsSuspended() {
    Deployment keeper = deploy("keeper", KEEPER, "eve");
    Deployment other = deploy("other", ScriptedFleet.QUIET, "ann");
    List.of("t0", "t1").forEach(twin -> fleet.tally(twin).disk().setFreeBytes(8 << 20));
    long[] largest = watchCheckpoints("t0");

    scan(12);
    fleet.world.run(120_000);

    assertThat(fleet.tally("t0").node().suspended(keeper))
        .as("its checkpoints may fill the disk")
        .isPresent();
    assertThat(largest[0]).isLessThan(9 << 20);
    assertThat(fleet.answers("t0", other)).hasSize(12);
    assertThat(fleet.tally("t0").node().isWhole()).isTrue();
  }

  @Test
  void theOtherTwinGoesOnWithItAndIsCopiedOnceThereIsRoom() {
    Deployment keeper = deploy("keeper", KEEPER, "eve");
    fleet.tally("t0").disk().setFreeBytes(8 << 20);
    fleet.tally("t2").disk().setFreeBytes(8 << 20); // or it would take the twin

    scan(12);
    fleet.world.run(120_000);
    assertThat(stops(keeper)).extracting(Tally.Stop::node).containsExactly("t0");
    assertThat(fleet.progressOf("t0", keeper)).isEqualTo(36 * HOUR);

    fleet.tally("t0").disk().setFreeBytes(3L << 30);
    fleet.world.run(200_000);
    assertThat(stops(keeper)).isEmpty();
    assertThat(fleet.tally("t0").node().isWhole()).isTrue();
  }

  @Test
  void aCriticalProgramIsNotStoppedForADiskThatSomethingElseHasFilled() {
    Deployment alert = deployCritical("critical", HOG);
    fleet.tally("t2").disk().setFreeBytes(50 << 20);
    scan(12);

    assertThat(fleet.tally("t0").node().suspended(alert)).as("at a node with room").isEmpty();
    assertThat(fleet.progressOf("t0", alert)).isEqualTo(36 * HOUR);
  }

  @Test
  void norIsANormalOne() {
    Deployment report = deploy("report", HOG, "ann");
    fleet.tally("t2").disk().setFreeBytes(50 << 20);
    scan(12);

    assertThat(fleet.tally("t0").node().suspended(report)).as("at a node with room").isEmpty();
  }

  @Test
  void itIsIfAnotherNodeIsShortToo() {
    checkThatItIsStoppedAfter(() -> fleet.tally("t1").disk().setFreeBytes(1_000 << 20));
  }

  @Test
  void orDead() {
    checkThatItIsStoppedAfter(() -> fleet.tally("t1").crash());
  }

  @Test
  void itIsNotIfAReturningNodeFillsItsDiskWithWhatItHasMissed() {
    Deployment alert = deployCritical("critical", HOG);
    FakeDisk disk = fleet.tally("t2").disk();
    fleet.tally("t2").crash();
    scan(50);
    long[] free = {130 << 20};
    disk.setFreeBytes(free[0]);
    disk.observe(
        batch -> {
          free[0] = Math.max(40 << 20, free[0] - 2 * bytesIn(Space.ANSWERS, batch));
          disk.setFreeBytes(free[0]);
        });
    fleet.tally("t2").start();
    fleet.world.run(30_000);

    assertThat(free[0]).isEqualTo(40 << 20);
    assertThat(stops(alert)).isEmpty();
  }

  private void checkThatItIsStoppedAfter(Runnable secondFault) {
    Deployment alert = deployCritical("critical", HOG);
    fleet.tally("t2").disk().setFreeBytes(50 << 20);
    secondFault.run();
    scan(20);

    assertThat(stops(alert))
        .first()
        .extracting(Tally.Stop::reason)
        .asString()
        .contains("fill the disk");
  }

  @Test
  void itIsIfItsOwnAnswersTakeTheRoom() {
    FakeDisk disk = fleet.tally("t2").disk();
    disk.setFreeBytes(150 << 20);
    Deployment hog = deployCritical("critical", HOG);
    for (int i = 0; i < 60 && fleet.tally("t0").node().suspended(hog).isEmpty(); i++) {
      fleet.scan("p" + i, "d000", (3 * i + 1) * HOUR, "arrive");
      fleet.close((3 * i + 3) * HOUR, "d000");
      fleet.settle();
      disk.setFreeBytes((148L - 2 * i) << 20);
    }

    assertThat(fleet.tally("t0").node().suspended(hog)).get().asString().contains("fill the disk");
  }

  @Test
  void soAreSeveralThatTakeItTogetherButNotASmallOneBesideThem() {
    FakeDisk disk = fleet.tally("t2").disk();
    disk.setFreeBytes(160 << 20);
    List<Deployment> hogs =
        Stream.of("a", "b", "c", "d").map(name -> deployCritical(name, HOG)).toList();
    Deployment alert = deployCritical("alert", ScriptedFleet.QUIET);
    for (int i = 0; i < 16; i++) {
      fleet.scan("p" + i, "d000", (3 * i + 1) * HOUR, "arrive");
      fleet.close((3 * i + 3) * HOUR, "d000");
      fleet.settle();
      disk.setFreeBytes((152L - 8 * i) << 20);
    }

    assertThat(hogs).allMatch(hog -> fleet.tally("t0").node().suspended(hog).isPresent());
    assertThat(fleet.answers("t0", alert)).hasSize(16);
  }

  private Deployment deployCritical(String name, String source) {
    fleet.catalog.apply(
        new Change.AddProgram(name, source, 0, true)
            .with(ProgramOptions.DEFAULT.withPriority(Priority.CRITICAL)));
    fleet.settle();
    return Objects.requireNonNull(fleet.catalog.fleet().programs().get(name));
  }

  @Test
  void aShortageThatPassesSuspendsNothing() {
    Deployment keeper = deploy("keeper", KEEPER, "eve");
    scan(12);
    fleet.tally("t0").disk().setFreeBytes(8 << 20);
    fleet.close(40 * HOUR, "d000");
    fleet.world.run(40_000);
    fleet.tally("t0").disk().setFreeBytes(3L << 30);

    for (int look = 0; look < 10; look++) {
      assertThat(stops(keeper)).isEmpty();
    }
  }

  /** Its checkpoint is far smaller than its state, and the twin knew that before it restarted. */
  @Test
  void aRestartDoesNotSuspendAProgramWhoseCheckpointsFit() {
    Deployment counter = deploy("counter", COUNTER, "eve");
    scan(12);
    long[] largest = watchCheckpoints("t0");
    fleet.close(39 * HOUR, "d000");
    fleet.world.run(30_000);
    fleet.tally("t0").disk().setFreeBytes(largest[0] * 5 / 4);
    fleet.close(40 * HOUR, "d000");
    fleet.world.run(90_000);
    assertThat(stops(counter)).isEmpty();

    fleet.tally("t0").crash();
    fleet.tally("t0").start();
    fleet.close(41 * HOUR, "d000");

    for (int look = 0; look < 20; look++) {
      assertThat(stops(counter)).as("after the restart").isEmpty();
    }
  }

  @Test
  void stateThatGoesDuringACheckpointIsNotBilledToTheRest() {
    Deployment large = deploy("large", KEEPER.replace("m + 50", "m + 200"), "eve");
    Deployment keeper = deploy("keeper", KEEPER, "ann");
    scan(12);
    fleet.world.run(30_000);
    var disk = fleet.tally("t0").disk();
    disk.files().setMillis(20_000, 20_000); // The checkpoint waits, with both programs written.
    fleet.scan("one more", "d000", 37 * HOUR, "arrive");
    fleet.close(39 * HOUR, "d000");
    BooleanSupplier isWaiting =
        () -> !disk.files().names().stream().allMatch(disk.files()::isSynced);
    assertThat(fleet.world.runUntil(isWaiting, 60_000)).isTrue();
    fleet.settle();
    assertThat(disk.files().bytes()).isGreaterThan(60_000_000);
    fleet.catalog.apply(new Change.RemoveProgram(large.origin()));
    fleet.settle();
    assertThat(isWaiting.getAsBoolean()).isTrue();
    disk.files().setMillis(1, 3);
    disk.setFreeBytes(40 << 20);
    fleet.settle();
    fleet.close(40 * HOUR, "d000");

    for (int look = 0; look < 20; look++) {
      assertThat(stops(keeper)).as("with room for its checkpoint").isEmpty();
    }
  }

  @Test
  void aFirstCopyDoesNotTakeTheLastRoomAndComesOnceThereIsMore() {
    Deployment keeper = deploy("keeper", KEEPER, "eve");
    scan(12);
    fleet.world.run(30_000);
    fleet.tally("t0").disk().setFreeBytes(4 << 20);
    fleet.tally("t2").disk().setFreeBytes(4 << 20); // or it would take the twin
    fleet.wipeAndStart("t0");
    fleet.tally("t0").disk().setFreeBytes(4 << 20);
    long[] written = {0};
    fleet.tally("t0").disk().observe(batch -> written[0] += bytesIn(Space.SHARD, batch));
    fleet.world.run(60_000);
    assertThat(written[0] + fleet.tally("t0").disk().files().bytes())
        .as("what the copy has written")
        .isLessThan(5 << 20);
    assertThat(fleet.tally("t0").node().isWhole()).isFalse();

    fleet.tally("t0").disk().setFreeBytes(3L << 30);
    fleet.world.run(30_000);
    assertThat(fleet.tally("t0").node().isWhole()).isTrue();
    assertThat(stops(keeper)).isEmpty();
  }

  @Test
  void aFirstCopyThatFitsComesOnASmallDiskToo() {
    deploy("keeper", KEEPER, "eve");
    scan(12);
    fleet.world.run(30_000);
    fleet.wipeAndStart("t0");
    fleet.tally("t0").disk().setFreeBytes(30 << 20);
    fleet.world.run(30_000);

    assertThat(fleet.tally("t0").node().isWhole()).isTrue();
  }

  /** The size of the largest checkpoint so far. */
  private long[] watchCheckpoints(String node) {
    long[] largest = {0};
    long[] draft = {0};
    FakeDisk disk = fleet.tally(node).disk();
    disk.observe(
        batch -> {
          draft[0] = batch.edits().stream().anyMatch(Batch.Delete.class::isInstance) ? 0 : draft[0];
          draft[0] += bytesIn(Space.SHARD, batch);
          var shard = new LaneShard(Lane.founding(Priority.NORMAL), 0);
          long named = StoredFile.bytesOf(TwinStore.filesOn(disk.durableView(), shard));
          largest[0] = Math.max(largest[0], draft[0] + named);
        });
    return largest;
  }

  private static long bytesIn(Space space, Batch batch) {
    return batch.edits().stream()
        .mapToLong(
            edit -> edit instanceof Batch.Put put && space.has(put.key()) ? put.value().length : 0)
        .sum();
  }

  private List<Tally.Stop> stops(Deployment program) {
    var usage = new ArrayList<Tally.Usage>();
    fleet.tally("t2").call(node -> node.usage(program, usage::add));
    fleet.settle();
    return usage.getFirst().stops();
  }

  private Deployment deploy(String name, String source, String author) {
    fleet.catalog.apply(new Change.AddProgram(name, source, 0, true, author));
    fleet.settle();
    return Objects.requireNonNull(fleet.catalog.fleet().programs().get(name));
  }

  private void scan(int parcels) {
    for (int i = 0; i < parcels; i++) {
      fleet.scan("p" + i, "d000", (3 * i + 1) * HOUR, "arrive");
      fleet.close((3 * i + 3) * HOUR, "d000");
      fleet.settle();
    }
  }
}

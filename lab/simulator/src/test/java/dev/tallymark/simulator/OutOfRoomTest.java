package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static dev.tallymark.simulator.ScriptedFleet.example;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.FakeFiles;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.node.fleet.Quotas;
import dev.tallymark.tally.Meters;
import dev.tallymark.tally.Tally;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Rows that have no room wait in the depots' logs. Only hoarders are suspended. */
class OutOfRoomTest {
  private static final long DAY = 24 * HOUR;
  private static final long HEAP_BYTES = 8 << 20;
  private static final long DISK_BYTES = 3 << 20;

  private static final String STATELESS =
      """
      .decl seen(parcel: symbol)
      .output seen
      seen(p) :- scan{parcel: p, status: "watched"}.""";

  /** It keeps the scans that its argument selects for years. */
  private static final String HOARDER =
      """
      .decl first(parcel: symbol)
      .output first
      first(p) :- scan{parcel: p, at: t, status: "rare"}, !{ scan{parcel: p, at: u%s}, t - 1000d <= u, u < t }.""";

  private final ScriptedFleet fleet = new ScriptedFleet(2, 1, 1, Quotas.DEFAULT, _ -> HEAP_BYTES);
  private final Deployment missing = fleet.deploy("missing", example("missing"));
  private final FakeFiles files = fleet.tally("t0").disk().files();
  private final Random random = new Random(1);
  private final List<String> lost = new ArrayList<>();

  @Test
  void aWindowOfTwiceTheHeapLiesInFilesAndLeavesWithItsProgram() {
    for (int batch = 1; files.bytes() < 2 * HEAP_BYTES; batch++) {
      scan("d000", batch);
      fleet.close(batch, "d000", "d001");
    }
    fleet.world.run(25_000);
    fleet.tally("t0").powerCut();
    fleet.tally("t0").start();
    fleet.settle();
    assertThat(fleet.tally("t0").disk().scratchBytes()).isZero();
    assertAllAnswered(2 * DAY);

    scan("d000", 3 * DAY);
    fleet.world.run(15_000);
    fleet.catalog.apply(new Change.RemoveProgram(missing.origin()));
    fleet.world.run(25_000);
    assertThat(files.names()).isEmpty();
  }

  @Test
  void aWindowThatDoesNotFitWaitsForRoomWhileOtherProgramsGoOn() {
    Deployment stateless = fleet.deploy("stateless", STATELESS);
    files.setCapacity(DISK_BYTES);
    for (int batch = 1; batch <= 100; batch++) {
      scan("d000", batch);
      fleet.close(batch, "d000", "d001");
    }
    fleet.scan("p", "d001", 101, "watched");
    fleet.scan("p", "d001", 102, "delivered");
    fleet.world.run(300_000);

    assertThat(fleet.tally("t0").starts()).isOne();
    assertThat(meters().waitsForRoom()).isTrue();
    assertThat(fleet.answers("t0", stateless)).containsExactly(List.of("p"));
    assertThat(fleet.tally("t0").node().warning()).get().asString().contains("no room");
    var waiting = new ArrayList<Optional<List<Tally.Waiting>>>();
    fleet.tally("t0").call(node -> node.waiting(missing, waiting::add));
    fleet.settle();
    assertThat(waiting.getFirst().orElseThrow())
        .extracting(one -> one.depot() + " " + one.stream())
        .containsExactly("t0 (room)");

    files.setCapacity(Long.MAX_VALUE);
    assertAllAnswered(2 * DAY);
    assertThat(fleet.tally("t0").node().warning()).isEmpty();
  }

  @Test
  void theLastRoomIsKeptForTheDepotThatIsBehind() {
    files.setCapacity(10 * DISK_BYTES);
    fleet.close(1, "d000", "d001");
    fleet.settle();
    fleet.world.network().isolate(ScriptedFleet.site("d001"));
    for (int day = 1; day <= 100; day++) {
      scan("d000", day * DAY, 8_000, 8);
      scan("d001", day * DAY, 800, 8);
      fleet.close(day * DAY, "d000", "d001");
    }
    // Each merge of files gives some room back for a moment. The wait must outlast those.
    fleet.world.run(60_000);
    assertThat(meters().waitsForRoom()).isTrue();
    var waiting = new ArrayList<Optional<List<Tally.Waiting>>>();
    fleet.tally("t0").call(node -> node.waiting(missing, waiting::add));
    fleet.settle();
    assertThat(waiting.getFirst().orElseThrow().getFirst().depot()).isEqualTo("d001");

    // Something else takes most of what is left.
    files.setCapacity(files.bytes() * 12 / 10);
    fleet.settle();
    fleet.world.network().heal();
    fleet.world.run(600_000);
    assertAllAnswered(102 * DAY);
    assertThat(meters().waitsForRoom()).isFalse();
    assertThat(fleet.tally("t0").starts()).as("restarts for want of room").isOne();
  }

  @Test
  void aProgramThatKeepsEverybodysRowsForYearsGoesAndTheOthersGoOn() {
    assertOnlyTheyAreSuspended(List.of(addHoarder("all", "")));
  }

  @Test
  void soItDoesBesideAProgramWhoseStateLiesInFiles() {
    Deployment bystander =
        fleet.deploy(
            "ever",
            """
      .state delivered(parcel: symbol)
            +delivered(p) @ t :- scan{parcel: p, at: t, status: "delivered"}, t < 10.
            -delivered(p) @ t :- scan{parcel: p, at: t, status: "returned"}.
            .decl again(parcel: symbol)
            .output again
            again(p) :- scan{parcel: p, at: t, status: "rare"}, delivered(p) @ t.""");
    scan("d000", 1, 4_000, 64);
    assertOnlyTheyAreSuspended(List.of(addHoarder("all", "")));
    assertThat(fleet.tally("t0").node().suspended(bystander)).isEmpty();
  }

  @Test
  void aHoarderThatIsAloneInItsLaneGivesWayToAHigherLane() {
    fleet.catalog.apply(new Change.SetPriority(missing.id(), Priority.CRITICAL));
    fleet.close(1, "d000", "d001");
    fleet.world.run(30_000);
    Deployment hoarder = addHoarder("all", "");
    files.setCapacity(32 * DISK_BYTES);
    for (int day = 1; day <= 170; day++) {
      scan("d000", day * DAY, 1_000, 256);
      fleet.close(day * DAY, "d000", "d001");
      fleet.world.run(1_000);
    }
    for (int batch = 1; batch <= 70; batch++) {
      scan("d000", 170 * DAY + batch, 1_000, 256);
      fleet.close(170 * DAY + batch, "d000", "d001");
    }
    fleet.world.run(120_000);
    assertThat(fleet.tally("t0").node().suspended(hoarder))
        .get()
        .asString()
        .contains("fill the disk");
    assertAllAnswered(172 * DAY);
  }

  @Test
  @KnownBug("the progress below a hoarder")
  void aLowerLaneGoesOnWithoutHavingAHigherOneSuspended() {
    fleet.catalog.apply(new Change.SetPriority(addHoarder("all", "").id(), Priority.CRITICAL));
    fleet.close(1, "d000", "d001");
    fleet.world.run(30_000);
    files.setCapacity(12 * DISK_BYTES);
    for (int step = 1; step <= 130; step++) {
      long at = Math.min(step, 100) * DAY + step;
      scan("d000", at, 800, 256);
      fleet.close(at, "d000", "d001");
      fleet.world.run(3_000);
    }
    fleet.world.run(120_000);

    Deployment hoarder = requireNonNull(fleet.catalog.fleet().programs().get("all"));
    assertThat(fleet.tally("t0").node().suspended(hoarder)).isEmpty();
    assertThat(fleet.tally("t0").node().warning()).get().asString().contains("no room");
    assertThat(fleet.progressOf("t0", missing))
        .as("the progress below a hoarder")
        .isEqualTo(100 * DAY + 130);
  }

  @Test
  void soDoTheProgramsOfAnAuthorWhoHasManySuch() {
    assertOnlyTheyAreSuspended(
        IntStream.range(0, 10)
            .mapToObj(i -> addHoarder("h" + i, ", status: \"delivered\""))
            .toList());
  }

  @Test
  void aDiskThatSomethingElseHasFilledCostsNotEvenAHoarder() {
    Deployment hoarder = addHoarder("all", "");
    for (int day = 1; day <= 10; day++) {
      scan("d000", day * DAY);
      fleet.close(day * DAY, "d000", "d001");
    }
    fleet.settle();
    files.denyRoom(true);
    fleet.close(11 * DAY, "d000", "d001");
    scan("d000", 12 * DAY);
    fleet.world.run(300_000);
    assertThat(meters().waitsForRoom()).isTrue();

    files.denyRoom(false);
    assertAllAnswered(14 * DAY);
    assertThat(fleet.tally("t0").node().suspended(hoarder)).isEmpty();
  }

  private void assertOnlyTheyAreSuspended(List<Deployment> hoarders) {
    // Several segments, since rows leave a segment at a time.
    files.setCapacity(16 * DISK_BYTES);
    for (int day = 1; day <= 100; day++) {
      scan("d000", day * DAY, 1_000, 256);
      fleet.close(day * DAY, "d000", "d001");
      fleet.world.run(1_000);
    }
    fleet.world.run(600_000);

    assertThat(hoarders)
        .allSatisfy(
            one ->
                assertThat(fleet.tally("t0").node().suspended(one))
                    .get()
                    .asString()
                    .contains("fill the disk"));
    assertAllAnswered(102 * DAY);
    assertThat(fleet.tally("t0").starts()).isOne();
  }

  private Deployment addHoarder(String name, String selection) {
    fleet.catalog.apply(new Change.AddProgram(name, HOARDER.formatted(selection), 0, true, "eve"));
    fleet.settle();
    return requireNonNull(fleet.catalog.fleet().programs().get(name));
  }

  private void scan(String depot, long at) {
    scan(depot, at, 500, 64);
  }

  /** One more parcel is never seen again. */
  private void scan(String depot, long at, int parcels, int nameBytes) {
    lost.add(parcel(nameBytes));
    fleet.scan(lost.getLast(), depot, at, "arrive");
    fleet.scans(
        Stream.generate(() -> parcel(nameBytes)).limit(parcels).toList(), depot, at, "delivered");
    fleet.world.run(100);
  }

  private String parcel(int bytes) {
    byte[] name = new byte[bytes];
    random.nextBytes(name);
    return HexFormat.of().formatHex(name);
  }

  private void assertAllAnswered(long through) {
    fleet.close(through, "d000", "d001");
    fleet.world.run(30_000);
    assertThat(fleet.tally("t0").node().suspended(missing)).isEmpty();
    assertThat(fleet.answers("t0", missing).stream().map(List::getFirst))
        .containsExactlyInAnyOrderElementsOf(lost);
  }

  private Meters meters() {
    var usage = new ArrayList<Tally.Usage>();
    fleet.tally("t0").call(node -> node.usage(missing, usage::add));
    fleet.settle();
    return usage.getFirst().meters().orElseThrow();
  }
}

package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.fakes.FakeFiles;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Quotas;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.Meters;
import dev.tallymark.tally.Tally;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** While room is short, depots wait for the slowest. That one must never be made to wait. */
class CrowdedPaceTest {
  private static final long MIB = 1 << 20;
  private static final long DAY = 24 * HOUR;

  private static final String SORTED =
      """

      .decl sorted(parcel: symbol)
      .output sorted
      sorted(p) :- scan{parcel: p, status: "sorted"}.
      """;

  /** What a program has left to grow into. */
  enum Room {
    SOME_DISK,
    SOME_MEMORY,
    NONE
  }

  private ScriptedFleet fleet = new ScriptedFleet(2, 1, 1, Quotas.DEFAULT, _ -> 15 * MIB);

  @Test
  void aDepotThatHasLeftHoldsNobodyBack() {
    norWhileThereIsSomeRoom(Room.NONE);
  }

  @ParameterizedTest
  @EnumSource(names = {"SOME_DISK", "SOME_MEMORY"})
  void norWhileThereIsSomeRoom(Room room) {
    Deployment missing = leave(room, ScriptedFleet.unarrangedMissing());
    fleet.close(Time.FOR_EVER, "d001");
    for (int hour = 1; hour <= 3; hour++) {
      fleet.close(hour * HOUR, "d000");
    }
    fleet.settle();

    assertThat(fleet.progressOf("t0", missing)).isEqualTo(3 * HOUR);
  }

  @Test
  void aStreamThatIsClosedAheadHoldsNoProgramBack() {
    norAProgramThatHasSomeRoom(Room.NONE);
  }

  @ParameterizedTest
  @EnumSource(names = {"SOME_DISK", "SOME_MEMORY"})
  void norAProgramThatHasSomeRoom(Room room) {
    assertProgressBesideAStreamThatIsClosedAhead(leave(room, ScriptedFleet.unarrangedMissing()));
  }

  @Test
  void aSilentDepotHoldsBackOnlyTheAnswersThatNeedIt() {
    assertAnAnswerBesideASilentDepot(crowd(ScriptedFleet.unarrangedMissing() + SORTED));
  }

  private void assertAnAnswerBesideASilentDepot(Deployment both) {
    for (int hour = 1; hour <= 3; hour++) {
      fleet.close(hour * HOUR, "d000");
      fleet.settle();
    }
    fleet.scan("late", "d000", 4 * HOUR, "sorted");

    assertThat(fleet.answers("t0", both)).as("an answer that needs no close").hasSize(1);
  }

  @Test
  void withNextToNoRoomASilentDepotHoldsBackOnlyTheAnswersThatNeedIt() {
    assertAnAnswerBesideASilentDepot(fill(ScriptedFleet.unarrangedMissing() + SORTED));
  }

  @Test
  @KnownBug("an answer that needs no close")
  void andSoItDoesWithNoRoomAtAll() {
    fleet.tally("t0").disk().setScratchCapacity(4 * MIB);
    Deployment both = fleet.deploy("missing", ScriptedFleet.unarrangedMissing() + SORTED);
    fleet.close(1, "d000", "d001");
    for (int day = 1; day <= 60; day++) {
      scanMany(day * DAY, "delivered");
      fleet.close(day * DAY, "d000");
      fleet.world.run(100);
    }
    fleet.scan("late", "d000", 61 * DAY, "sorted");

    assertThat(fleet.answers("t0", both)).as("an answer that needs no close").hasSize(1);
  }

  @Test
  void norDoesItHoldBackTheReadersOfAnArrangementThatStillHasRoom() {
    Deployment missing = fleet.deploy("missing", ScriptedFleet.example("missing"));
    for (int batch = 1; batch <= 120; batch++) {
      scanMany(batch, "delivered");
      fleet.close(batch, "d000", "d001");
      fleet.world.run(100);
    }
    leaveRoomForRows(Room.SOME_DISK);
    long received = meters(missing).bytesFromDepots();
    for (int hour = 1; hour <= 3; hour++) {
      fleet.close(hour * HOUR, "d000");
      fleet.settle();
    }
    fleet.scan("late", "d000", 4 * HOUR, "arrive");

    assertThat(meters(missing).bytesFromDepots()).isGreaterThan(received);
    assertThat(meters(missing).waitsForRoom()).isFalse();
  }

  @Test
  void aProgramThatHasNoRoomLeftSaysSoAndNamesTheDepot() {
    assertItWaitsForRoom(ScriptedFleet.unarrangedMissing());
  }

  /** The quota is 24 MiB, and large enough for all of it to be used. */
  @Test
  void theWaitBeginsOnlyOnceTheWholeQuotaIsUsed() {
    fleet = new ScriptedFleet(2, 1, 1, Quotas.DEFAULT, _ -> 60 * MIB);
    fleet.tally("t0").disk().setScratchCapacity(0);
    Deployment missing = fleet.deploy("missing", ScriptedFleet.unarrangedMissing());
    fleet.close(1, "d000", "d001");
    for (int day = 1; day <= 110; day++) {
      scanMany(day * DAY, "delivered");
      fleet.close(day * DAY, "d000");
      fleet.world.run(100);
    }
    assertThat(meters(missing).waitsForRoom()).isTrue();
    assertThat(meters(missing).stateBytes()).isBetween(24 * MIB, 30 * MIB);

    fleet.close(110 * DAY, "d001");
    fleet.world.run(120_000);
    assertThat(fleet.tally("t0").node().suspended(missing)).isEmpty();
    assertThat(fleet.progressOf("t0", missing)).isEqualTo(110 * DAY);
  }

  /** It is beyond its quota, by the part that a program which waits for a depot may have. */
  @Test
  void restartsDuringThatWaitSuspendNothing() {
    assertItOutlastsRestarts(ScriptedFleet.unarrangedMissing());
  }

  @Test
  void norDoTheySuspendTheReaderOfAnArrangement() {
    assertItOutlastsRestarts(ScriptedFleet.example("missing"));
  }

  private void assertItOutlastsRestarts(String source) {
    fleet = new ScriptedFleet(2, 1, 1, Quotas.DEFAULT, _ -> 60 * MIB);
    fleet.tally("t0").disk().setScratchCapacity(0);
    fleet.tally("t0").disk().files().setCapacity(24 * MIB);
    Deployment missing = fleet.deploy("missing", source);
    fleet.close(1, "d000", "d001");
    for (int day = 1; day <= 160; day++) {
      scanMany(day * DAY, "delivered");
      fleet.close(day * DAY, "d000");
      fleet.world.run(100);
    }
    for (int restart = 0; restart < 2; restart++) {
      fleet.world.run(30_000);
      fleet.tally("t0").crash();
      fleet.tally("t0").start();
      fleet.world.run(70_000);
      assertThat(fleet.tally("t0").node().suspended(missing)).isEmpty();
    }

    fleet.close(160 * DAY, "d001");
    fleet.world.run(120_000);
    assertThat(fleet.tally("t0").node().suspended(missing)).isEmpty();
    assertThat(fleet.progressOf("t0", missing)).isEqualTo(160 * DAY);
  }

  @Test
  void aMinuteAfterARestartTheQuotaHoldsAgain() {
    fleet = new ScriptedFleet(2, 1, 1, Quotas.DEFAULT, _ -> 60 * MIB);
    fleet.tally("t0").disk().setScratchCapacity(0);
    Deployment missing = fleet.deploy("missing", ScriptedFleet.unarrangedMissing());
    fleet.close(1, "d000", "d001");
    fleet.world.run(30_000);
    fleet.tally("t0").crash();
    fleet.tally("t0").start();
    fleet.world.run(70_000);
    for (int batch = 2; batch <= 110; batch++) {
      scanMany(batch, "arrive");
      fleet.close(batch, "d000", "d001");
      fleet.world.run(100);
    }
    fleet.settle();

    assertThat(fleet.tally("t0").node().suspended(missing))
        .get()
        .asString()
        .containsPattern("this one kept 2[345] MiB");
  }

  private void assertItWaitsForRoom(String source) {
    fleet.tally("t0").disk().setScratchCapacity(4 * MIB);
    Deployment missing = fleet.deploy("missing", source);
    fleet.close(1, "d000", "d001");
    scanMany(DAY, "delivered");
    fleet.close(DAY, "d000");
    assertThat(meters(missing).waitsForRoom()).isFalse();

    for (int day = 2; day <= 60; day++) {
      scanMany(day * DAY, "delivered");
      fleet.close(day * DAY, "d000");
      fleet.world.run(100);
    }
    assertThat(meters(missing).waitsForRoom()).isTrue();
    assertThat(fleet.tally("t0").disk().scratchBytes()).isEqualTo(4 * MIB);
    var waiting = new ArrayList<Optional<List<Tally.Waiting>>>();
    fleet.tally("t0").call(node -> node.waiting(missing, waiting::add));
    fleet.settle();
    assertThat(waiting.getFirst().orElseThrow().getFirst().depot()).isEqualTo("d001");

    fleet.close(60 * DAY, "d001");
    fleet.world.run(120_000);
    assertThat(meters(missing).waitsForRoom()).isFalse();
    assertThat(fleet.tally("t0").node().suspended(missing)).isEmpty();
    assertThat(fleet.progressOf("t0", missing)).isEqualTo(60 * DAY);
  }

  /** The symbols of the first answers are dead, and must not take the room of the later ones. */
  @Test
  void aProgramThatHasForgottenItsRowsHasTheirRoomAgain() {
    Deployment missing = crowd(ScriptedFleet.unarrangedMissing());
    long full = meters(missing).stateBytes();
    fleet.close(2 * DAY, "d000", "d001");
    fleet.settle();

    assertThat(meters(missing).stateBytes()).isLessThan(full / 3);
  }

  private Meters meters(Deployment program) {
    var usage = new ArrayList<Tally.Usage>();
    fleet.settle();
    fleet.tally("t0").call(node -> node.usage(program, usage::add));
    fleet.settle();
    return usage.getFirst().meters().orElseThrow();
  }

  @Test
  void aLongSilenceDelaysAProgramAndDoesNotSuspendIt() {
    fleet.tally("t0").disk().setScratchCapacity(13 * MIB);
    Deployment missing = fleet.deploy("missing", ScriptedFleet.unarrangedMissing());
    fleet.close(1, "d000", "d001");
    for (int day = 2; day <= 200; day += 2) {
      scanMany(day * DAY, "delivered");
      fleet.close(day * DAY, "d000");
      fleet.world.run(100);
    }
    fleet.settle();
    assertThat(fleet.tally("t0").node().suspended(missing)).isEmpty();

    fleet.close(200 * DAY, "d001");
    fleet.world.run(30_000);
    assertThat(fleet.tally("t0").node().suspended(missing)).isEmpty();
    assertThat(fleet.progressOf("t0", missing)).isEqualTo(200 * DAY);
  }

  @Test
  void norDoesItSuspendOneThatWasCrowdedBefore() {
    Deployment missing = crowd(ScriptedFleet.unarrangedMissing());
    for (int day = 2; day <= 200; day += 2) {
      scanMany(day * DAY, "delivered");
      fleet.close(day * DAY, "d000");
      fleet.world.run(100);
    }
    fleet.settle();
    assertThat(fleet.tally("t0").node().suspended(missing)).isEmpty();

    fleet.close(200 * DAY, "d001");
    fleet.world.run(30_000);
    assertThat(fleet.tally("t0").node().suspended(missing)).isEmpty();
    assertThat(fleet.progressOf("t0", missing)).isEqualTo(200 * DAY);
  }

  @Test
  void aStreamThatIsClosedAheadHoldsNoArrangementBack() {
    assertArrangedProgress(Room.NONE);
  }

  @Test
  void norAnArrangementThatHasSomeRoom() {
    assertArrangedProgress(Room.SOME_DISK);
  }

  private void assertArrangedProgress(Room room) {
    Deployment missing = fleet.deploy("missing", ScriptedFleet.example("missing"));
    for (int batch = 1; batch <= 50; batch++) {
      scanMany(batch, "arrive");
      fleet.close(batch, "d000", "d001");
    }
    leaveRoomForRows(room);
    assertProgressBesideAStreamThatIsClosedAhead(missing);
  }

  /** With none, there is still what is reserved for the slowest depot. */
  private void leaveRoomForRows(Room room) {
    fleet.world.run(40_000);
    FakeFiles files = fleet.tally("t0").disk().files();
    files.setCapacity(files.bytes() * (room == Room.NONE ? 14 : 17) / 10);
  }

  private void assertProgressBesideAStreamThatIsClosedAhead(Deployment missing) {
    fleet.closeOneStream("packed", 30 * DAY, "d001");
    for (int hour = 1; hour <= 3; hour++) {
      fleet.scan("late", "d000", hour * HOUR, "arrive");
      fleet.close(hour * HOUR, "d000", "d001");
      fleet.settle();
    }

    assertThat(fleet.progressOf("t0", missing)).isEqualTo(3 * HOUR);
  }

  private void scanMany(long at, String status) {
    String name = " is a long name.".repeat(14) + at;
    fleet.scans(IntStream.range(0, 1_000).mapToObj(i -> i + name).toList(), "d000", at, status);
  }

  private Deployment leave(Room room, String source) {
    Deployment program = room == Room.SOME_DISK ? crowd(source) : fill(source);
    for (int batch = 51; room == Room.NONE && batch <= 58; batch++) {
      scanMany(batch, "arrive");
      fleet.close(batch, "d000", "d001");
      fleet.world.run(100);
    }
    return program;
  }

  /** Leaves the program no disk at all to grow into. */
  private Deployment fill(String source) {
    Deployment program = crowd(source);
    fleet.tally("t0").disk().setScratchCapacity(fleet.tally("t0").disk().scratchBytes());
    fleet.settle();
    return program;
  }

  /** Fills most of the disk that the program's state may have. */
  private Deployment crowd(String source) {
    Deployment missing = fleet.deploy("missing", source);
    for (int batch = 1; batch <= 50; batch++) {
      scanMany(batch, "arrive");
      fleet.close(batch, "d000", "d001");
      fleet.world.run(100);
    }
    fleet.settle();
    long onDisk = fleet.tally("t0").disk().scratchBytes();
    assertThat(onDisk).isPositive();
    fleet.tally("t0").disk().setScratchCapacity(onDisk + MIB);
    fleet.settle();
    return missing;
  }
}

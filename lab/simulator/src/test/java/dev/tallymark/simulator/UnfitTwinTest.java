package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Quotas;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The shard is on t0 and t1. No node that cannot carry a twin keeps it from one that can. */
class UnfitTwinTest {
  private static final long TOO_LITTLE_BYTES = 64 << 10;

  private final Random random = new Random(1);
  private ScriptedFleet fleet = new ScriptedFleet(2, 3, 1);
  private int parcels;

  @Test
  void aNodeWithNoRoomDoesNotStandIn() {
    Deployment missing = fill();
    setRoom("t2", TOO_LITTLE_BYTES);
    fleet.tally("t1").crash();
    fleet.world.run(90_000);
    assertThat(twins()).containsExactly("t0", "t1");
    assertThat(warningOf("t0")).contains("shard 0 is a twin short", "t1 is silent");

    fleet.wipeAndStart("t1");
    assertServesAlone("t1", missing);
  }

  @Test
  void norDoesOneThatTheCopyWouldLeaveWithNone() {
    fill();
    setRoom("t2", fleet.tally("t0").disk().files().bytes() + (16 << 20));
    fleet.tally("t1").crash();
    fleet.world.run(90_000);
    assertThat(twins()).containsExactly("t0", "t1");
  }

  @Test
  void oneThatLosesItsRoomGivesThePlaceBack() {
    Deployment missing = fill();
    fleet.tally("t1").crash();
    fleet.catalog.apply(new Change.ReplaceTwin(0, "t1", "t2"));
    setRoom("t2", TOO_LITTLE_BYTES);
    fleet.world.run(90_000);
    for (String node : List.of("t0", "t2")) {
      assertThat(warningOf(node)).contains("shard 0 is a twin short", "t2 has no room");
    }

    fleet.wipeAndStart("t1");
    assertServesAlone("t1", missing);
  }

  @Test
  void aMoveOntoANodeWithNoRoomIsTakenBack() {
    Deployment missing = fill();
    setRoom("t2", TOO_LITTLE_BYTES);
    fleet.catalog.apply(new Change.PlaceShard(0, List.of("t0", "t2")));
    assertServesAlone("t1", missing);
  }

  @Test
  void aTwinWhoseDiskFillsUpMovesToANodeWithRoom() {
    Deployment missing = fill();
    setRoom("t1", TOO_LITTLE_BYTES);
    scan();
    assertServesAlone("t2", missing);
  }

  @Test
  void aReshardingOntoANodeWithNoRoomEndsOnOthers() {
    Deployment missing = fill();
    setRoom("t2", TOO_LITTLE_BYTES);
    fleet.catalog.apply(new Change.Reshard(List.of(List.of("t0", "t2"), List.of("t0", "t1"))));
    fleet.world.run(60_000);
    assertServesAlone("t1", missing);
    assertThat(fleet.catalog.fleet().generations().leaving()).isEmpty();
  }

  @Test
  void aTwinThatNeverOutlivesItsStartIsReplaced() {
    Deployment missing = fill();
    fleet.tally("t1").crash();
    Runnable mend = cutFromADepot("t1");
    for (int life = 0; life < 30; life++) {
      fleet.wipeAndStart("t1");
      fleet.world.run(2_500);
      fleet.tally("t1").crash();
      fleet.world.run(500);
    }
    assertThat(twins()).startsWith("t0", "t2");
    mend.run();
    fleet.tally("t1").start();
    assertServesAlone("t2", missing);
  }

  @Test
  void aTwinThatIsShortOfMemoryMovesToANodeWithMore() {
    fleet =
        new ScriptedFleet(2, 3, 1, Quotas.DEFAULT, node -> node.equals("t1") ? 2 << 20 : 1 << 30);
    fleet.tally("t1").disk().setScratchCapacity(0);
    Deployment missing = fleet.deploy("missing", ScriptedFleet.unarrangedMissing());
    scan();
    assertServesAlone("t2", missing);
  }

  @Test
  void aShardThatFitsNowhereStaysWhereItIs() {
    fill();
    List.of("t0", "t1", "t2").forEach(node -> setRoom(node, TOO_LITTLE_BYTES));
    scan();
    for (int look = 0; look < 70; look++) {
      fleet.world.run(1_000);
      assertThat(twins()).containsExactly("t0", "t1");
    }
  }

  /** Or the next step of a rolling restart would stop the only copy. */
  @Test
  void aNodeThatReturnsIsWholeOnlyOnceItsStandInIs() {
    fill();
    fleet.tally("t1").crash();
    Runnable mend = cutFromADepot("t2");
    fleet.world.run(45_000);
    fleet.tally("t1").start();
    fleet.world.run(30_000);
    assertThat(twins()).containsExactly("t0", "t2");
    assertThat(fleet.tally("t1").node().isWhole()).isFalse();

    mend.run();
    fleet.world.run(45_000);
    assertThat(fleet.tally("t1").node().isWhole()).isTrue();
  }

  /** So its twin never becomes a copy. */
  private Runnable cutFromADepot(String node) {
    return fleet
        .world
        .network()
        .lose(one -> one.to().equals(node) && one.from().startsWith("d001"));
  }

  private Deployment fill() {
    Deployment missing = fleet.deploy("missing", ScriptedFleet.example("missing"));
    scan();
    fleet.world.run(30_000);
    return missing;
  }

  private void scan() {
    for (int batch = 0; batch < 20; batch++) {
      fleet.scans(Stream.generate(this::parcel).limit(500).toList(), "d000", HOUR, "arrive");
    }
  }

  private String parcel() {
    parcels++;
    var bytes = new byte[40];
    random.nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }

  private void setRoom(String node, long bytes) {
    fleet.tally(node).disk().files().setCapacity(bytes);
  }

  private List<String> twins() {
    return fleet.catalog.fleet().shards().getFirst();
  }

  private String warningOf(String node) {
    return fleet.tally(node).node().warning().orElse("");
  }

  private void assertServesAlone(String node, Deployment missing) {
    fleet.world.run(120_000);
    assertThat(twins()).containsExactlyInAnyOrder("t0", node);
    assertThat(warningOf("t0")).isEmpty();
    assertThat(fleet.tally(node).node().isWhole()).isTrue();
    fleet.tally("t0").crash();
    fleet.close(48 * HOUR, "d000", "d001");
    assertThat(fleet.answers(node, missing).size()).isEqualTo(parcels);
  }
}

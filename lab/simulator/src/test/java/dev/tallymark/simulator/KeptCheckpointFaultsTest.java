package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static dev.tallymark.simulator.ScriptedFleet.site;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.Batch;
import dev.tallymark.node.Space;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.tally.Tally;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Further faults and changes come while each twin keeps a checkpoint for another program (N8). */
class KeptCheckpointFaultsTest {
  private static final List<String> TWINS = List.of("t0", "t1");

  private final ScriptedFleet fleet = new ScriptedFleet(2, 2, 2);
  private final Set<Long> blamedAtT0 = new HashSet<>();
  private final Set<Long> blamedAtT1 = new HashSet<>();
  private final List<Object> parcels = new ArrayList<>();
  private int hour = 1;

  KeptCheckpointFaultsTest() {
    fleet.catalog.apply(new Change.Retain(OptionalLong.of(2 * HOUR), OptionalLong.empty()));
    fleet.deploy("first", ScriptedFleet.example("missing"));
    fleet.deploy("second", ScriptedFleet.example("missing").replace("24h", "23h"));
    fleet.deploy("bystander", ScriptedFleet.unarrangedMissing().replace("24h", "22h"));
    scanForHours(5);
    fleet.world.run(45_000);
    fleet.tally("t0").watchWith(new VerdictTest.Blaming(blamedAtT0));
    fleet.tally("t1").watchWith(new VerdictTest.Blaming(blamedAtT1));
    blamedAtT0.add(program("first").mark());
    blamedAtT1.add(program("second").mark());
    TWINS.forEach(this::restart);
    scanForHours(26);
    fleet.settle();
  }

  @ParameterizedTest
  @ValueSource(strings = {"t0", "t1"})
  void oneTwinLosesItsDisk(String node) {
    fleet.wipeAndStart(node);
    scanForHours(3);

    assertHealed("first", "second", "bystander");
  }

  @Test
  void bothLoseTheirPower() {
    TWINS.forEach(node -> fleet.tally(node).powerCut());
    TWINS.forEach(node -> fleet.tally(node).start());

    assertHealed("first", "second", "bystander");
  }

  @Test
  void oneIsAwayForLong() {
    fleet.tally("t1").crash();
    scanForHours(10);
    fleet.world.run(300_000);
    fleet.tally("t1").start();

    assertHealed("first", "second", "bystander");
  }

  @Test
  void oneGivesItsCheckpointUpForLackOfRoom() {
    fleet.tally("t0").disk().setFreeBytes(400 << 20);
    scanForHours(3);
    fleet.world.run(60_000);

    assertHealed("first", "second", "bystander");
  }

  @Test
  void aProgramIsRemoved() {
    fleet.catalog.apply(new Change.RemoveProgram(program("first").id()));
    scanForHours(3);

    assertHealed("second", "bystander");
  }

  @Test
  void bothShardsMoveToOtherNodes() {
    for (String node : List.of("t2", "t3")) {
      fleet.catalog.apply(new Change.AddTally(node));
      fleet.startTally(node);
    }
    fleet.settle();
    fleet.catalog.apply(new Change.PlaceShard(0, List.of("t2", "t3")));
    fleet.catalog.apply(new Change.PlaceShard(1, List.of("t2", "t3")));
    scanForHours(3);
    fleet.world.run(200_000);

    assertThat(fleet.catalog.fleet().shards()).containsOnly(List.of("t2", "t3"));
    assertHealed("first", "second", "bystander");
  }

  @Test
  void aDepotIsSilentWhileTheyGoBack() {
    site("d001").forEach(node -> fleet.member(node).crash());
    endFault();
    site("d001").forEach(node -> fleet.member(node).start());
    scanForHours(3);
    fleet.world.run(400_000);

    assertHealed("first", "second", "bystander");
  }

  /** All that the site had sent was at both twins for minutes, so no alert may be false. */
  @Test
  void aSiteIsDestroyedBeforeTheyGoBack() {
    fleet.world.run(60_000);
    site("d001").forEach(node -> fleet.member(node).crash());
    endFault();
    fleet.catalog.apply(new Change.WriteOffSite("d001", "fire", "admin"));
    fleet.world.run(60_000);
    fleet.close(100 * HOUR, "d000");
    fleet.world.run(60_000);

    for (String node : TWINS) {
      assertThat(fleet.tally(node).node().suspended(program("bystander"))).isEmpty();
      assertThat(alerts(node, "bystander")).containsExactlyInAnyOrderElementsOf(parcels);
    }
  }

  @Test
  void aSiteIsDestroyedJustAsBothCrash() {
    fleet.world.run(60_000);
    site("d001").forEach(node -> fleet.member(node).crash());
    TWINS.forEach(node -> fleet.tally(node).crash());
    TWINS.forEach(node -> fleet.tally(node).start());
    endFault();
    fleet.catalog.apply(new Change.WriteOffSite("d001", "fire", "admin"));
    fleet.world.run(60_000);
    fleet.close(100 * HOUR, "d000");
    fleet.world.run(60_000);

    assertThat(alerts("t0", "bystander"))
        .as("alerts for scans that both twins had held")
        .containsExactlyInAnyOrderElementsOf(parcels);
  }

  /** A twin that has gone back hears no more from the site. */
  @Test
  void aSiteIsDestroyedJustAsOneGoesBack() {
    destroyTheSiteAsOneGoesBack(2_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20})
  void orEvenSooner(int millisLater) {
    destroyTheSiteAsOneGoesBack(millisLater);
  }

  /** That twin then has more entries than the other, if they are added up over its programs. */
  @Test
  void evenToACheckpointThatHasMostOfTheLog() {
    endFault();
    blamedAtT0.add(program("first").mark());
    blamedAtT1.add(program("second").mark());
    TWINS.forEach(this::restart);
    scanForHours(3);

    destroyTheSiteAsOneGoesBack(2_000);
  }

  /** The new program has none of the site's log, which says nothing of what the twins forgot. */
  @ParameterizedTest
  @ValueSource(strings = {"t0", "t1"})
  void aMuchLaterWriteOffChoosesTheTwinThatHasMore(String behind) {
    endFault();
    var _ = fleet.world.network().cut(List.of(behind), site("d001"));
    scanForHours(3);
    fleet.settle();
    site("d001").forEach(node -> fleet.member(node).crash());
    assertThat(
            fleet.catalog.apply(
                new Change.AddProgram("newcomer", Reviser.hits("damaged"), hour * HOUR, true)))
        .isEqualTo(Catalog.Outcome.CHANGED);
    fleet.world.run(20_000);
    TWINS.forEach(this::restart);

    assertNoFalseAlertAfterTheWriteOff();
  }

  private void destroyTheSiteAsOneGoesBack(int millisLater) {
    fleet.world.run(60_000);
    Set<String> erased = new HashSet<>();
    for (String node : TWINS) {
      fleet
          .tally(node)
          .disk()
          .observe(
              batch -> {
                if (batch.edits().stream().anyMatch(KeptCheckpointFaultsTest::beginsACopy)) {
                  erased.add(node);
                }
              });
    }
    var _ =
        fleet
            .world
            .network()
            .lose(
                message -> erased.contains(message.to()) && site("d001").contains(message.from()));
    blamedAtT0.clear();
    blamedAtT1.clear();
    fleet.world.runUntil(() -> !erased.isEmpty(), 400_000);
    assertThat(erased).isNotEmpty();
    fleet.world.run(millisLater);
    site("d001").forEach(node -> fleet.member(node).crash());

    assertNoFalseAlertAfterTheWriteOff();
  }

  @Test
  void aSiteIsDestroyedAndThenOneTwinLosesItsDisk() {
    destroyTheSiteAndThenWipe("t1");
  }

  @Test
  void orTheOtherDoes() {
    destroyTheSiteAndThenWipe("t0");
  }

  private void destroyTheSiteAndThenWipe(String node) {
    fleet.world.run(60_000);
    site("d001").forEach(member -> fleet.member(member).crash());
    endFault();
    fleet.wipeAndStart(node);
    fleet.world.run(60_000);

    assertNoFalseAlertAfterTheWriteOff();
  }

  private static boolean beginsACopy(Batch.Edit edit) {
    return edit instanceof Batch.Put put && Space.COPY.has(put.key()) && put.value().length == 0;
  }

  private void assertNoFalseAlertAfterTheWriteOff() {
    fleet.catalog.apply(new Change.WriteOffSite("d001", "fire", "admin"));
    fleet.world.run(60_000);
    fleet.close(100 * HOUR, "d000");
    fleet.world.run(60_000);

    for (String node : TWINS) {
      assertThat(alerts(node, "bystander")).containsExactlyInAnyOrderElementsOf(parcels);
    }
  }

  @Test
  void aDepotThatHasSentNothingSinceTheirCheckpointsDoesNotKeepThemFromGoingBack() {
    assertHealed("first", "second", "bystander");
    fleet.tally("t0").start();
    fleet.world.run(60_000);
    site("d001").forEach(node -> fleet.member(node).crash());
    blamedAtT0.add(program("first").mark());
    blamedAtT1.add(program("second").mark());
    TWINS.forEach(this::restart);
    fleet.world.run(20_000);
    assertThat(stoppedTwins("first")).isNotEmpty();
    endFault();

    for (String name : List.of("first", "second")) {
      assertThat(stoppedTwins(name)).isEmpty();
    }
  }

  private void endFault() {
    blamedAtT0.clear();
    blamedAtT1.clear();
    fleet.world.run(400_000);
  }

  private void assertHealed(String... programs) {
    endFault();
    assertThat(TWINS).allMatch(node -> fleet.tally(node).node().isWhole());
    fleet.tally("t0").crash();
    fleet.close(100 * HOUR, "d000", "d001");
    for (String name : programs) {
      assertThat(alerts("t1", name)).as(name).containsExactlyInAnyOrderElementsOf(parcels);
    }
  }

  private List<Object> alerts(String node, String name) {
    return fleet.answers(node, program(name)).stream().map(List::getFirst).toList();
  }

  private List<Tally.Stop> stoppedTwins(String name) {
    var usages = new ArrayList<Tally.Usage>();
    fleet.tally("t1").call(node -> node.usage(program(name), usages::add));
    fleet.settle();
    return usages.getFirst().stops();
  }

  private Deployment program(String name) {
    return requireNonNull(fleet.catalog.fleet().programs().get(name));
  }

  /** Each hour one parcel is scanned for the last time, and another is delivered elsewhere. */
  private void scanForHours(int hours) {
    for (int end = hour + hours; hour < end; hour++) {
      parcels.add("lost" + hour);
      fleet.scan("lost" + hour, "d000", hour * HOUR, "arrive");
      fleet.scan("fine" + hour, "d000", hour * HOUR, "arrive");
      fleet.scan("fine" + hour, "d001", hour * HOUR + 1, "delivered");
      fleet.close(hour * HOUR + 1, "d000", "d001");
    }
  }

  private void restart(String node) {
    fleet.tally(node).crash();
    fleet.tally(node).start();
  }
}

package dev.tallymark.simulator;

import static dev.tallymark.simulator.Reviser.hits;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.tally.replace.Replacements;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A name passes to another program while a tally node is away. */
class NameGuardTest {
  private static final List<String> DEPOT_NODES = List.of("d000-a", "d000-b", "d001-a", "d001-b");

  private final ScriptedFleet fleet = new ScriptedFleet(2, 3, 1);
  private final Deployment earlier = new Reviser(fleet, "t0").deploy("hit", hits("arrive"));

  @Test
  void aNameIsUsedAgainWhileATallyNodeIsDown() {
    fleet.tally("t2").crash();
    remove();

    assertThat(add("hit").outcome()).isEqualTo(Catalog.Outcome.CHANGED);
  }

  @Test
  void orWhileADepotIsDown() {
    ScriptedFleet.site("d001").forEach(node -> fleet.member(node).crash());
    remove();

    assertThat(add("hit").outcome()).isEqualTo(Catalog.Outcome.CHANGED);
  }

  @Test
  void aNodeWithNoQuorumGoesOnServingWhileItReachesOneSite() {
    splitOff("t2", "d001-b");

    assertThat(servesAt("t2")).isTrue();
  }

  /** P5. It cannot tell this from a fleet that has given the name to another program. */
  @Test
  @KnownBug("a new subscriber at the last node")
  void soDoesOneThatIsAllThatIsLeft() {
    switchOffTheDepots();
    fleet.catalog.setDown(true);
    List.of("t0", "t1").forEach(node -> fleet.tally(node).crash());

    assertThat(servesAt("t2")).as("a new subscriber at the last node").isTrue();
  }

  @Test
  void aNodeThatReachesNobodyCannotTellWhoHasTheName() {
    splitOff("t2");

    assertThat(servesAt("t2")).isFalse();
  }

  @Test
  void aNodeWithNoQuorumLearnsOfTheRemovalFromTheSites() {
    fleet.catalog.setCutOff("t2", true);
    fleet.world.network().cut(List.of("t2"), List.of("t0", "t1"));
    remove();
    assertThat(add("hit").outcome()).isEqualTo(Catalog.Outcome.CHANGED);

    assertThat(servesAt("t2")).isFalse();
  }

  @Test
  void theNameWaitsWhileANodeAndASiteAreAwayTogether() {
    splitOff("t2", "d001-b");
    remove();

    assertThat(add("hit").uninformed()).containsExactly("t2", "d001-b");
    assertThat(fleet.catalog.fleet().programs()).isEmpty();
    assertThat(add("other").outcome()).isEqualTo(Catalog.Outcome.CHANGED);

    fleet.catalog.setCutOff("t2", false);
    fleet.world.network().heal();
    assertThat(add("hit").outcome()).isEqualTo(Catalog.Outcome.CHANGED);
  }

  /** Otherwise a tally node on an old disk would find no site that knows better. */
  @Test
  void theNameWaitsUntilHalfOfTheSitesKnowOfTheRemoval() {
    List.of("d000-a", "d001-b").forEach(node -> fleet.catalog.setCutOff(node, true));
    remove();

    assertThat(add("hit").uninformed()).containsExactly("d000-a", "d001-b");
  }

  @Test
  void aRemovalThatOvertakesTheCallIsWaitedForToo() {
    splitOff("t2", "d001-b");
    List<Replacements.Added> outcome = beginToAdd("hit");
    fleet.catalog.apply(new Change.RemoveProgram(earlier.origin()));
    fleet.settle();

    assertThat(outcome.getFirst().uninformed()).containsExactly("t2", "d001-b");
  }

  @Test
  void aNameThatTheCatalogNoLongerListsIsWaitedForToo() {
    splitOff("t2", "d001-b");
    remove();
    for (int i = 0; i < 1_100; i++) {
      fleet.catalog.apply(new Change.AddProgram("p" + i, "", 0, true));
      fleet.catalog.apply(new Change.RemoveProgram(fleet.catalog.fleet().version()));
    }
    fleet.settle();

    assertThat(fleet.catalog.fleet().revisions().removed().versions()).doesNotContainKey("hit");
    assertThat(add("hit").uninformed()).containsExactly("t2", "d001-b");
  }

  @Test
  void aNameIsUsedAgainWhileEveryDepotIsOff() {
    switchOffTheDepots();
    remove();

    assertThat(add("hit").outcome()).isEqualTo(Catalog.Outcome.CHANGED);
  }

  @Test
  void butNotIfATallyNodeIsAwayToo() {
    switchOffTheDepots();
    splitOff("t2");
    remove();

    assertThat(add("hit").uninformed()).contains("t2");
  }

  @Test
  void whileTheDepotsAreClosedAheadALoneNodeServesUntilTheyReopen() {
    closeAheadForAnHour();
    switchOffTheDepots();
    fleet.catalog.setDown(true);
    List.of("t0", "t1").forEach(node -> fleet.tally(node).crash());
    assertThat(servesAt("t2")).isTrue();

    fleet.world.setWallMillis(fleet.world.wallMillis() + ScriptedFleet.HOUR);
    assertThat(servesAt("t2")).isFalse();
  }

  @Test
  void andSoTheNameWaitsForItEvenIfTheyAreOn() {
    closeAheadForAnHour();
    splitOff("t2");
    remove();

    assertThat(add("hit").uninformed()).containsExactly("t2");
  }

  /** Only the other tally nodes know, and they may as well be down. */
  @Test
  void aNodeOnAnOldDiskIsNotMisledByDepotsThatWereOff() {
    fleet.world.run(20_000);
    var old = fleet.tally("t2").disk().copy();
    switchOffTheDepots();
    remove();
    assertThat(add("hit").outcome()).isEqualTo(Catalog.Outcome.CHANGED);

    splitOff("t2", "d000-a", "d000-b", "d001-a", "d001-b");
    fleet.tally("t2").restore(old);
    fleet.tally("t2").start();
    DEPOT_NODES.forEach(node -> fleet.member(node).start());
    fleet.world.run(20_000);

    assertThat(servesAt("t2")).as("the earlier program is served").isFalse();
  }

  @Test
  void norByDepotsThatWereCutOffAndNeverStopped() {
    fleet.world.run(20_000);
    var old = fleet.tally("t2").disk().copy();
    splitOff("d000-a", "d000-b", "d001-a", "d001-b");
    remove();
    assertThat(add("hit").outcome()).isEqualTo(Catalog.Outcome.CHANGED);

    fleet.tally("t2").restore(old);
    fleet.world.network().heal();
    splitOff("t2", "d000-a", "d000-b", "d001-a", "d001-b");
    fleet.tally("t2").start();
    fleet.world.run(20_000);
    assertThat(servesAt("t2")).isFalse();

    fleet.tally("t2").crash();
    fleet.tally("t2").start();
    fleet.world.run(20_000);
    assertThat(servesAt("t2")).as("after one more restart").isFalse();
  }

  /** The old machine may be cut off with that site, and would go on serving the earlier program. */
  @Test
  void theNameWaitsForASiteThatHasNotHeardOfAVotersMove() {
    splitOff("d001-a", "d001-b");
    moveT2();
    remove();

    assertThat(add("hit").uninformed()).containsExactly("t2", "d001-a", "d001-b");
    assertThat(add("other").outcome()).isEqualTo(Catalog.Outcome.CHANGED);
  }

  @Test
  void butNotForOneThatHadHeardOfIt() {
    moveT2();
    splitOff("d001-a", "d001-b");
    remove();

    assertThat(add("hit").outcome()).isEqualTo(Catalog.Outcome.CHANGED);
  }

  /** Until then the old machine asks nobody. */
  @Test
  void afterAMoveOnAHolidayTheNameWaitsUntilTheDepotsReopen() {
    closeAheadForAnHour();
    moveT2();
    remove();
    assertThat(add("hit").uninformed()).containsExactly("t2");

    fleet.world.setWallMillis(fleet.world.wallMillis() + ScriptedFleet.HOUR);
    fleet.world.run(5_000);
    assertThat(add("hit").outcome()).isEqualTo(Catalog.Outcome.CHANGED);
  }

  /** It may be an old machine, whose partner has a quorum with the new one. */
  @Test
  void oneOfTwoVotersNeedsTheWordOfASiteToo() {
    var pair = new ScriptedFleet(1, 2, 1);
    Deployment program = new Reviser(pair, "t0").deploy("hit", hits("arrive"));
    pair.catalog.setDown(true);
    var serves = new ArrayList<Boolean>();

    for (List<String> unreachable : List.of(List.of("t0"), ScriptedFleet.site("d000"))) {
      pair.world.network().cut(List.of("t1"), unreachable);
      pair.tally("t1").call(node -> node.checkName(program, serves::add));
      pair.settle();
    }

    assertThat(serves).containsExactly(true, false);
  }

  @Test
  void aNodeThatIsCutOffIsNotMisledByAMemberOnAnOldDisk() {
    fleet.world.run(20_000);
    var old = fleet.member("d001-b").disk().copy();
    splitOff("t2");
    remove();
    assertThat(add("hit").outcome()).isEqualTo(Catalog.Outcome.CHANGED);

    fleet.member("d001-b").restore(old);
    fleet.world.network().heal();
    splitOff("t2", "d001-b");
    fleet.member("d001-b").start();

    assertThat(servesAt("t2")).isFalse();
  }

  @Test
  void aRemovedNodeIsNotMisledByASiteThatIsCutOffWithIt() {
    addTally("t3");
    splitOff("t3", "d001-a", "d001-b");
    fleet.catalog.apply(new Change.RemoveTally("t3"));
    remove();
    assertThat(add("hit").outcome()).isEqualTo(Catalog.Outcome.CHANGED);

    assertThat(servesAt("t3")).isFalse();
  }

  @Test
  void aNodeThatDoesNotVoteServesWithNoQuorumWhileItReachesAVoter() {
    addTally("t3");
    fleet.catalog.setDown(true);
    List.of("t0", "t1").forEach(node -> fleet.tally(node).crash());

    assertThat(servesAt("t3")).isTrue();
  }

  @Test
  void theNameWaitsForANodeThatMayStillAskASiteThatIsWrittenOff() {
    splitOff("t2", "d001-a", "d001-b");
    fleet.catalog.apply(new Change.WriteOffSite("d001", "fire", "admin"));
    remove();

    assertThat(add("hit").uninformed()).containsExactly("t2");
  }

  @Test
  void butNotForOneThatHadHeardOfTheWriteOff() {
    ScriptedFleet.site("d001").forEach(node -> fleet.member(node).crash());
    fleet.catalog.apply(new Change.WriteOffSite("d001", "fire", "admin"));
    fleet.settle();
    splitOff("t2");
    remove();

    assertThat(add("hit").outcome()).isEqualTo(Catalog.Outcome.CHANGED);
  }

  @Test
  void theNameWaitsForANodeThatMayStillAskARemovedSpare() {
    fleet.catalog.apply(new Change.AddSpare("d001", "d001-c"));
    fleet.startDepotNode("d001-c");
    fleet.settle();
    splitOff("t2", "d001-c");
    fleet.catalog.apply(new Change.RemoveSpare("d001", "d001-c"));
    remove();

    assertThat(add("hit").uninformed()).containsExactly("t2");
  }

  @Test
  void aLoneNodeWhoseProcessHasRestartedServes() {
    fleet.catalog.setDown(true);
    List.of("t0", "t1", "t2").forEach(node -> fleet.tally(node).crash());
    fleet.tally("t2").start();
    fleet.world.run(20_000);

    assertThat(servesAt("t2")).isTrue();
  }

  @Test
  void oneWhoseMachineHasRestartedNeedsTheWordOfAVoter() {
    fleet.world.run(20_000);
    fleet.catalog.setDown(true);
    fleet.tally("t0").crash();
    // Its host cannot tell a restart of the machine from a return to a copy.
    fleet.tally("t2").restore(fleet.tally("t2").disk().copy());
    fleet.tally("t2").start();
    fleet.world.run(20_000);
    assertThat(servesAt("t2")).isTrue();

    fleet.tally("t1").crash();
    assertThat(servesAt("t2")).isFalse();

    fleet.catalog.setDown(false);
    fleet.world.run(20_000);
    fleet.catalog.setDown(true);
    assertThat(servesAt("t2")).as("once a quorum has confirmed its copy").isTrue();
  }

  private void moveT2() {
    fleet.moved.add("t2");
    fleet.tally("t2").crash();
    fleet.tally("t2").start();
    fleet.world.run(20_000);
  }

  private void addTally(String node) {
    fleet.catalog.apply(new Change.AddTally(node));
    fleet.startTally(node);
    fleet.world.run(20_000);
  }

  private void closeAheadForAnHour() {
    long end = fleet.world.wallMillis() + ScriptedFleet.HOUR;
    List.of("d000", "d001").forEach(depot -> fleet.closeAhead(end, depot));
    fleet.settle();
  }

  private void switchOffTheDepots() {
    DEPOT_NODES.forEach(node -> fleet.member(node).crash());
  }

  private void splitOff(String... nodes) {
    List<String> away = List.of(nodes);
    away.forEach(node -> fleet.catalog.setCutOff(node, true));
    List<String> others =
        Stream.of("t0", "t1", "t2", "d000-a", "d000-b", "d001-a", "d001-b")
            .filter(node -> !away.contains(node))
            .toList();
    fleet.world.network().cut(away, others);
  }

  private void remove() {
    fleet.catalog.apply(new Change.RemoveProgram(earlier.origin()));
    fleet.settle();
  }

  private Replacements.Added add(String name) {
    List<Replacements.Added> outcome = beginToAdd(name);
    fleet.world.runUntil(() -> !outcome.isEmpty(), 10_000);
    fleet.settle();
    return outcome.getFirst();
  }

  private List<Replacements.Added> beginToAdd(String name) {
    var outcome = new ArrayList<Replacements.Added>();
    var add = new Change.AddProgram(name, hits("depart"), 0, true);
    fleet.tally("t0").call(node -> node.add(fleet.catalogOf("t0"), add, outcome::add));
    return outcome;
  }

  private boolean servesAt(String tally) {
    var sure = new ArrayList<Boolean>();
    fleet.tally(tally).call(node -> node.checkName(earlier, sure::add));
    fleet.settle();
    return sure.getFirst();
  }
}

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
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** t3 does not vote, and reaches no voter. It may have been removed or moved meanwhile. */
class NameWithoutVotersTest {
  private static final List<String> VOTERS = List.of("t0", "t1", "t2");
  private static final List<String> SITES = List.of("d000-a", "d000-b", "d001-a", "d001-b");

  private final ScriptedFleet fleet = new ScriptedFleet(2, 4, 1);
  private final Deployment earlier = new Reviser(fleet, "t0").deploy("hit", hits("arrive"));

  @BeforeEach
  void confirmTheDisks() {
    fleet.world.run(20_000);
  }

  @Test
  void itServesWhileAllVotersAreDown() {
    stopTheVoters();
    assertThat(serves()).isTrue();
    restart("t3");
    assertThat(serves()).as("after a restart").isTrue();
  }

  @Test
  void butNotOnAnOldDisk() {
    var old = fleet.tally("t3").disk().copy();
    splitOff(SITES);
    assertThat(useTheNameAgain().outcome()).isEqualTo(Catalog.Outcome.CHANGED);
    stopTheVoters();
    fleet.tally("t3").restore(old);
    fleet.world.network().heal();
    fleet.tally("t3").start();
    fleet.world.run(20_000);
    assertThat(serves()).isFalse();
  }

  @Test
  void theNameWaitsWhileARemovedNodeMayHaveEverySitesWord() {
    splitOff(with("t3", SITES));
    removeT3();
    assertThat(useTheNameAgain().uninformed()).containsAll(SITES);
    fleet.catalog.setCutOff("d001-b", false);
    fleet.world.network().heal();
    splitOff(List.of("t3", "d000-a", "d000-b", "d001-a"));
    assertThat(useTheNameAgain().outcome()).isEqualTo(Catalog.Outcome.CHANGED);
    assertThat(serves()).isFalse();
  }

  @Test
  void alsoIfThoseAreWrittenOff() {
    splitOff(with("t3", SITES));
    removeT3();
    for (String depot : List.of("d000", "d001")) {
      fleet.catalog.apply(new Change.WriteOffSite(depot, "fire", "admin"));
    }
    assertThat(useTheNameAgain().uninformed()).containsExactly("t3");
  }

  @Test
  void orWhileItsOldMachineMay() {
    splitOff(SITES);
    fleet.world.network().cut(List.of("t3"), SITES);
    fleet.moved.add("t3");
    restart("t3");
    assertThat(useTheNameAgain().uninformed()).containsAll(SITES);
  }

  @Test
  void depotsThatHadHeardOfTheRemovalMayBeOff() {
    removeT3();
    fleet.world.run(3_000);
    SITES.forEach(node -> fleet.member(node).crash());
    assertThat(useTheNameAgain().outcome()).isEqualTo(Catalog.Outcome.CHANGED);
  }

  /** To the others, that looks like a removed node which is cut off together with the sites. */
  @Test
  @KnownBug("while all that missed the removal are off")
  void andSoMayThoseThatHadNot() {
    SITES.forEach(node -> fleet.member(node).crash());
    fleet.tally("t3").crash();
    removeT3();

    assertThat(useTheNameAgain().uninformed())
        .as("while all that missed the removal are off")
        .isEmpty();
  }

  @Test
  void soMayThoseThatHadHeardOfTheMove() {
    fleet.moved.add("t3");
    restart("t3");
    SITES.forEach(node -> fleet.member(node).crash());
    assertThat(useTheNameAgain().outcome()).isEqualTo(Catalog.Outcome.CHANGED);
  }

  @Test
  void aRemovedNodeIsNotMisledByTheSitesThatItKnowsOf() {
    splitOff(List.of("t3"));
    fleet.catalog.apply(new Change.AddSite("d002", ScriptedFleet.site("d002"), "hash"));
    fleet.startDepot("d002");
    fleet.world.run(20_000);
    splitOff(SITES);
    removeT3();
    assertThat(useTheNameAgain().outcome()).isEqualTo(Catalog.Outcome.CHANGED);
    assertThat(serves()).isFalse();
  }

  private void removeT3() {
    assertThat(fleet.catalog.apply(new Change.RemoveTally("t3")))
        .isEqualTo(Catalog.Outcome.CHANGED);
  }

  private void stopTheVoters() {
    fleet.catalog.setDown(true);
    VOTERS.forEach(node -> fleet.tally(node).crash());
  }

  private void restart(String tally) {
    fleet.tally(tally).crash();
    fleet.tally(tally).start();
    fleet.world.run(20_000);
  }

  private static List<String> with(String node, List<String> others) {
    return Stream.concat(Stream.of(node), others.stream()).toList();
  }

  private void splitOff(List<String> nodes) {
    nodes.forEach(node -> fleet.catalog.setCutOff(node, true));
    fleet.world.network().cut(nodes, VOTERS);
  }

  private Replacements.Added useTheNameAgain() {
    fleet.catalog.apply(new Change.RemoveProgram(earlier.origin()));
    fleet.settle();
    var outcome = new ArrayList<Replacements.Added>();
    var add = new Change.AddProgram("hit", hits("depart"), 0, true);
    fleet.tally("t0").call(node -> node.add(fleet.catalogOf("t0"), add, outcome::add));
    fleet.world.runUntil(() -> !outcome.isEmpty(), 10_000);
    return outcome.getFirst();
  }

  private boolean serves() {
    var sure = new ArrayList<Boolean>();
    fleet.tally("t3").call(node -> node.checkName(earlier, sure::add));
    fleet.settle();
    return sure.getFirst();
  }
}

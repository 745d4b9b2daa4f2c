package dev.tallymark.simulator;

import static dev.tallymark.simulator.OfficeFleet.OFFICE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.fakes.Machine;
import dev.tallymark.language.core.Reference;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.PurgeReports;
import dev.tallymark.node.fleet.Retention;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A purge is reported only once no node has its rows, and then it is. */
class PurgeReportTest {
  private static final long DELETED_AT = 10_000;
  private static final String SECRET = "a secret name";
  private static final String SHARED =
      ".decl o(n: symbol) .output o o(n) :- booked{customer: c, at: t}, person{id: p, name: n} @ t, scan{parcel: p, at: t}.";
  private static final String OWN =
      ".decl o(n: symbol) .output o o(n) :- booked{at: t}, person{id: \"one who leaves\", name: n} @ t.";
  private static final String JOIN =
      ".decl o(s: symbol) .output o o(s) :- scan{parcel: p, status: s}, booked{parcel: p}.";
  private static final String BY_STATUS =
      ".decl o(k: symbol) .output o o(k) :- scan{status: c, at: t}, account{customer: c, tier: k} @ t.";

  private final OfficeFleet fleet = new OfficeFleet(1, 3, 3, 1).withOffice();

  PurgeReportTest() {
    fleet.retain(16_000);
    fleet.change("person", false, "one who leaves", Reference.BEGINNING, SECRET, "a@b");
    fleet.change("person", true, "one who leaves", DELETED_AT, "", "");
  }

  @Test
  void itWaitsForAReaderThatASilentDepotHoldsBack() {
    holdBack(SHARED);
  }

  @Test
  void alsoIfThatHasRowsOfItsOwn() {
    holdBack(OWN);
  }

  @Test
  void alsoIfAnEarlierBuildHasPurgedTheOffice() {
    deploy("names", SHARED);
    fleet.close(100_000, "d000", "d001", OFFICE);
    watch();
    List<String> office = ScriptedFleet.site(OFFICE);
    office.forEach(member -> fleet.nodes.member(member).crash());
    Fleet now = fleet.nodes.catalog.fleet();
    Retention noted = now.retention();
    var ofFormats10 =
        new Retention(noted.factsMillis(), noted.answersMillis(), noted.purgedThrough());
    fleet.nodes.catalog.loseChangesSince(now.with(now.version(), ofFormats10));
    office.forEach(member -> fleet.nodes.member(member).start());
    watch();
    assertThat(PurgeReports.awaited(fleet.nodes.catalog.fleet())).containsExactly("t0", "t1");

    fleet.close(100_000, "d002");
    watch();
    assertThat(fleet.reportedPurge()).isEqualTo(fleet.purgedThrough());
  }

  private void holdBack(String rules) {
    deploy("names", rules);
    fleet.close(100_000, "d000", "d001", OFFICE);
    watch();
    assertThat(fleet.purgedThrough()).isGreaterThanOrEqualTo(DELETED_AT);
    assertThat(fleet.nodesWith(SECRET)).containsExactly("t0", "t1");
    assertThat(PurgeReports.awaited(fleet.nodes.catalog.fleet())).containsExactly("t0", "t1");

    fleet.close(100_000, "d002");
    watch();
    assertThat(fleet.reportedPurge()).isEqualTo(fleet.purgedThrough());
  }

  @ParameterizedTest
  @ValueSource(strings = {"t0", "t2", "office-b"})
  void andForANodeThatIsDown(String name) {
    deploy("names", SHARED);
    closeAll(12_000);
    watch();
    Machine<?> node = name.startsWith("t") ? fleet.nodes.tally(name) : fleet.nodes.member(name);
    node.crash();
    fleet.close(100_000, "d000", "d001", "d002");
    watch();
    assertThat(fleet.reportedPurge()).isLessThan(DELETED_AT);

    node.start();
    fleet.close(100_000, OFFICE);
    watch();
    assertThat(fleet.reportedPurge())
        .isEqualTo(fleet.purgedThrough())
        .isGreaterThanOrEqualTo(DELETED_AT);
  }

  @Test
  void aDamagedStoreThatANodeHasSetAsideGoesBeforeThat() {
    alsoAtTheOtherNodes("office-a");
  }

  @ParameterizedTest
  @ValueSource(strings = {"t0", "t2", "office-b"})
  void alsoAtTheOtherNodes(String name) {
    deploy("names", SHARED);
    closeAll(12_000);
    watch();
    Machine<?> node = name.startsWith("t") ? fleet.nodes.tally(name) : fleet.nodes.member(name);
    damage(node);
    watch();
    assertThat(node.disk().hasDamagedStores()).as("while no purge is under way").isTrue();

    closeAll(100_000);
    assertThat(fleet.nodes.world.runUntil(() -> fleet.reportedPurge() >= DELETED_AT, 300_000))
        .isTrue();

    assertThat(node.disk().hasDamagedStores()).isFalse();
  }

  @Test
  void butNotWhileItMayBeTheLastCopy() {
    deploy("names", SHARED);
    fleet.nodes.tally("t2").crash();
    closeAll(100_000);
    watch();
    fleet.nodes.member("office-b").crash();

    damage(fleet.nodes.member("office-a"));
    watch();

    assertThat(PurgeReports.awaited(fleet.nodes.catalog.fleet())).contains("office-a");
    assertThat(fleet.nodes.member("office-a").disk().hasDamagedStores()).isTrue();
  }

  @Test
  void itGoesTooWhereAReaderLooksBackFurtherThanTheRetention() {
    String rules =
        ".decl o(k: symbol) .output o o(k) :- booked{customer: c, at: t}, account{customer: c, tier: k} @ t - 30s.";
    fleet.change("account", false, "ann", Reference.BEGINNING, "gold", 1L);
    deploy("tiers", rules);
    closeAll(100_000);
    watch();
    damage(fleet.nodes.tally("t0"));
    watch();

    fleet.change("person", true, "another", 110_000L, "", "");
    fleet.send("booked", "p", "d000", 180_000L, "ann");
    closeAll(200_000);
    watch();

    assertThat(fleet.nodes.tally("t0").disk().hasDamagedStores()).isFalse();
    assertThat(fleet.reportedPurge()).isGreaterThan(110_000).isLessThan(fleet.purgedThrough());
  }

  private static void damage(Machine<?> node) {
    node.disk().keepAsDamaged(_ -> false);
    node.wipe();
    node.start();
  }

  @Test
  @KnownBug("the nodes that have her")
  void anErasedCustomerLeavesAJoinWhoseColumnOnlyAnotherProgramShowsToHaveKeys() {
    fleet.change("account", false, "a customer who leaves", Reference.BEGINNING, "gold", 1L);
    fleet.change("account", true, "a customer who leaves", DELETED_AT, "", 0L);
    deploy("join", JOIN);
    deploy("tiers", BY_STATUS);
    fleet.send("scan", "p", "d000", 5_000L, "a customer who leaves");
    closeAll(100_000);
    watch();

    assertThat(fleet.nodesWith("a customer who leaves")).as("the nodes that have her").isEmpty();
  }

  @Test
  void andForAJoinWhoseColumnOnlyAnotherProgramShowsToHaveKeys() {
    Deployment join = deploy("join", JOIN);
    deploy("tiers", BY_STATUS);
    closeAll(100_000);
    watch();
    assertThat(fleet.reportedPurge()).isLessThan(DELETED_AT);
    assertThat(fleet.nodes.tally("t2").node().programsKeepingKeys()).containsExactly("join");

    fleet.nodes.catalog.apply(new Change.RemoveProgram(join.origin()));
    fleet.nodes.settle();
    fleet.change("person", true, "another", 110_000L, "", "");
    closeAll(200_000);
    watch();
    assertThat(fleet.reportedPurge()).isEqualTo(fleet.purgedThrough()).isGreaterThan(100_000);
  }

  private Deployment deploy(String name, String rules) {
    return fleet.deploy(name, rules, StartPoint.hidingBefore(1), LocalWork.ON_SHARDS);
  }

  private void closeAll(long through) {
    fleet.close(through, "d000", "d001", "d002", OFFICE);
  }

  private void watch() {
    for (int step = 0; step < 1_500; step++) {
      fleet.nodes.world.run(200);
      if (fleet.reportedPurge() >= DELETED_AT) {
        assertThat(fleet.nodesWith(SECRET)).as("the nodes that have a purged row").isEmpty();
      }
    }
  }
}

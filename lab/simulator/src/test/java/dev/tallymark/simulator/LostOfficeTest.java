package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.site;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.lookback.StartPoint;
import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.depot.Depot;
import dev.tallymark.depot.SnapshotStep;
import dev.tallymark.depot.pair.SiteBackup;
import dev.tallymark.fakes.FakeDisk;
import dev.tallymark.language.core.Reference;
import dev.tallymark.node.Batch;
import dev.tallymark.node.Health;
import dev.tallymark.node.Permit;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.PurgeReports;
import dev.tallymark.seal.Time;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Both members of the office lose their disks. */
class LostOfficeTest {
  private static final String OFFICE = Reference.OFFICE;
  private static final String TIERS =
      """
      .decl o(p: symbol, k: symbol)
      .output o
      o(p, k) :- booked{parcel: p, customer: c, at: t}, account{customer: c, tier: k} @ t.
      o(p, "unknown") :- booked{parcel: p, customer: c, at: t}, !account{customer: c} @ t.
      """;
  private static final String SEEN = ".decl o(p: symbol) .output o o(p) :- booked{parcel: p}.";

  private final OfficeFleet fleet = new OfficeFleet(1, 2, 3, 2).withOffice();

  LostOfficeTest() {
    fleet.change("account", false, "ann", Reference.BEGINNING, "gold", 1L);
  }

  @Test
  void aBackupFromBeforeAPurgeServes() {
    fleet.retain(16_000);
    Deployment tiers = deployAfter(0, "tiers", TIERS);
    fleet.change("account", false, "ann", 5_000L, "a tier that ends", 1L);
    fleet.change("account", false, "ann", 6_000L, "basic", 1L);
    fleet.close(200_000, OFFICE);
    FakeDisk.Copy backup = backUp();
    fleet.close(100_000, "d000", "d001");
    rest();
    assertThat(fleet.nodesWith("a tier that ends")).isEmpty();

    lose(backup);

    assertThat(health("office-a")).isInstanceOf(Health.Serving.class);
    fleet.send("booked", "p", "d000", 110_000L, "ann");
    fleet.close(120_000, "d000", "d001");
    rest();
    assertThat(fleet.rows(tiers)).containsExactly(List.of("p", "basic"));
    assertThat(fleet.nodesWith("a tier that ends")).isEmpty();
    assertThat(fleet.rows(deployAfter(100_000, "later", TIERS)))
        .containsExactly(List.of("p", "basic"));
  }

  @Test
  @KnownBug("the office's health")
  void orFromBeforeOneThatHasNotEnded() {
    fleet.retain(16_000);
    deployAfter(0, "tiers", TIERS);
    fleet.change("account", false, "ann", 5_000L, "basic", 1L);
    fleet.close(200_000, OFFICE);
    FakeDisk.Copy backup = backUp();
    fleet.close(100_000, "d000", "d001");
    long before = fleet.nodes.member("office-a").node().log().length();
    fleet.nodes.world.runUntil(
        () -> fleet.nodes.member("office-a").node().log().length() > before + 2, 60_000);
    fleet.nodes.world.run(100);

    lose(backup);

    assertThat(health("office-a")).as("the office's health").isInstanceOf(Health.Serving.class);
  }

  @Test
  void alsoFromBeforeTwoThatFollowEachOther() {
    fleet.retain(16_000);
    deployAfter(0, "tiers", TIERS);
    for (long at = 5_000; at < 90_000; at += 5_000) {
      fleet.change("account", false, "ann", at, "from " + at, 1L);
    }
    fleet.close(200_000, OFFICE);
    FakeDisk.Copy backup = backUp();
    for (long at = 30_000; at < 100_000; at += 5_000) {
      fleet.close(at, "d000", "d001");
      fleet.nodes.world.run(1_000);
    }
    rest();

    lose(backup);

    assertThat(health("office-a")).isInstanceOf(Health.Serving.class);
  }

  @ParameterizedTest
  @CsvSource({"true,office-a", "true,office-b", "false,office-a", "false,office-b", "false,both"})
  void itsReadersGoOnFromAWholeSnapshotOnceTheLossIsAccepted(boolean hasBackup, String told) {
    Deployment tiers = fleet.deploy("tiers", TIERS);
    Deployment seen = fleet.deploy("seen", SEEN);
    FakeDisk.Copy backup = backUp();
    fleet.change("account", false, "bob", 1_000L, "lost with the office", 1L);
    fleet.send("booked", "before", "d000", 5_000L, "bob");
    fleet.close(10_000, "d000", "d001", OFFICE);
    rest();
    lose(hasBackup ? backup : null);
    fleet.send("booked", "of ann", "d000", 15_000L, "ann");
    fleet.send("booked", "of bob", "d001", 15_000L, "bob");
    fleet.close(20_000, "d000", "d001");
    rest();
    assertThat(health("office-a")).asString().contains("accept-loss office-a");
    assertThat(health("office-b")).asString().contains("accept-loss office-b");

    acceptLoss(told.equals("both") ? site(OFFICE) : List.of(told));

    assertThat(health("office-a")).isInstanceOf(Health.Serving.class);
    new OfficeWriter(fleet).snapshot("after the loss", Map.of("ann", "new"));
    fleet.close(20_000, OFFICE);
    rest();

    assertThat(fleet.rows(tiers))
        .containsExactlyInAnyOrder(
            List.of("before", "lost with the office"),
            List.of("of ann", "new"),
            List.of("of bob", "unknown"));
    assertThat(fleet.rows(seen)).hasSize(3);
  }

  @Test
  void itClosesNoReferenceBeforeItsSnapshot() {
    Deployment tiers = fleet.deploy("tiers", TIERS);
    fleet.close(10_000, "d000", "d001", OFFICE);
    rest();
    lose(null);
    acceptLoss(List.of("office-a"));

    fleet.send("booked", "p", "d000", 15_000L, "ann");
    fleet.close(20_000, "d000", "d001", OFFICE);
    rest();

    assertThat(fleet.rows(tiers)).isEmpty();
    var replies = new ArrayList<Depot.Reply>();
    int account = OfficeFleet.SCHEMA.streamNumber("account");
    var change = List.of(OfficeFleet.row(true, "ann", 30_000L, "", 0L));
    fleet.nodes.member("office-a").call(node -> node.append(account, change, false, replies::add));
    rest();
    assertThat(replies).singleElement().isInstanceOf(Depot.Unavailable.class);
    assertThat(fleet.offer("past", TIERS, StartPoint.BEGINNING, LocalWork.AT_DEPOTS))
        .isEqualTo(Catalog.Outcome.REFUSED);
  }

  @Test
  void aReaderThatStillNeedsTheLostRowsHasThem() {
    Deployment tiers = fleet.deploy("tiers", TIERS);
    fleet.close(5_000, "d000", "d001");
    fleet.close(10_000, OFFICE);
    rest();
    lose(null);
    acceptLoss(List.of("office-a"));
    new OfficeWriter(fleet).snapshot("after the loss", Map.of("ann", "new"));
    fleet.send("booked", "p", "d000", 7_000L, "ann");
    fleet.send("booked", "q", "d000", 10_002L, "ann");
    fleet.close(20_000, "d000", "d001", OFFICE);
    rest();

    assertThat(fleet.rows(tiers))
        .containsExactlyInAnyOrder(List.of("p", "gold"), List.of("q", "new"));
  }

  @Test
  void aTwinThatHasMissedAChangeDoesNotGoOnWithoutIt() {
    assertThat(rowsAfterPuttingBack("t0")).containsExactly(List.of("p", "later"));
  }

  @Test
  void aChangeThatNoTallyNodeHasIsPartOfTheOutage() {
    assertThat(rowsAfterPuttingBack("t0", "t1", "t2")).containsExactly(List.of("p", "new"));
  }

  @Test
  void aCloseThatNoCheckpointHasIsNotTakenBack() {
    Deployment tiers = fleet.deploy("tiers", TIERS);
    List<Integer> other = List.of(OfficeFleet.SCHEMA.streamNumber("person"));
    fleet.close(5_000, "d000", "d001", OFFICE);
    fleet.call(OFFICE, (node, done) -> node.close(50_000, other, done));
    fleet.send("booked", "p", "d000", 7_000L, "ann");
    rest();
    // The twins take turns to save, just after every fifth second.
    fleet.nodes.world.run(7_000 - Math.floorMod(fleet.nodes.world.wallMillis(), 5_000));
    fleet.close(10_000, OFFICE);
    fleet.nodes.world.run(300);
    assertThat(fleet.answers("t0", tiers)).hasSize(1);
    List<String> tallies = List.of("t0", "t1", "t2");
    site(OFFICE).forEach(member -> fleet.nodes.member(member).crash());
    tallies.forEach(node -> fleet.nodes.tally(node).crash());
    tallies.forEach(node -> fleet.nodes.tally(node).start());
    lose(null);
    acceptLoss(List.of("office-a"));
    new OfficeWriter(fleet).snapshot("after the loss", Map.of("ann", "new"));
    fleet.send("booked", "q", "d000", 10_002L, "ann");
    fleet.close(60_000, "d000", "d001", OFFICE);
    rest();

    assertThat(fleet.rows(tiers)).containsExactly(List.of("p", "gold"), List.of("q", "new"));
  }

  @Test
  void aFleetThatKeepsAllFactsAwaitsNoPurgeAfterwards() {
    fleet.change("account", false, "bob", Reference.BEGINNING, "lost with the office", 1L);
    fleet.deploy("tiers", TIERS);
    fleet.close(10_000, "d000", "d001", OFFICE);
    rest();
    lose(null);
    acceptLoss(List.of("office-a"));
    new OfficeWriter(fleet).snapshot("after the loss", Map.of("ann", "new"));
    fleet.close(20_000, "d000", "d001", OFFICE);
    rest();
    rest();

    assertThat(PurgeReports.awaited(fleet.nodes.catalog.fleet())).isEmpty();
    assertThat(fleet.nodesWith("lost with the office")).isEmpty();
  }

  @Test
  void aRowThatWasDatedAheadIsLostAndItsReadersGoOn() {
    Deployment tiers = fleet.deploy("tiers", TIERS);
    fleet.close(10_000, "d000", "d001", OFFICE);
    fleet.releaseEarly("account", OfficeFleet.row(false, "ann", 12_000L, "dated ahead", 1L));
    assertThat(fleet.nodesWith("dated ahead")).contains("t0");

    fleet.send("booked", "p", "d000", 15_000L, "ann");
    beginAnewWith(Map.of("ann", "new"));

    assertThat(fleet.rows(tiers)).containsExactly(List.of("p", "new"));
  }

  @Test
  void whatAReaderHasDerivedFromSuchARowGivesNoAnswer() {
    assertThat(listedBesideARowDatedAhead()).isSubsetOf(List.of(List.of("p", "ann", 1L)));
  }

  @Test
  @KnownBug("the reader's rows")
  void andThatReaderGoesOnToo() {
    assertThat(listedBesideARowDatedAhead()).as("the reader's rows").isNotEmpty();
  }

  private List<List<Object>> listedBesideARowDatedAhead() {
    Deployment listed =
        fleet.deploy(
            "listed",
            """
            .decl o(p: symbol, c: symbol, z: number) .output o
            o(p, c, z) :- scan{parcel: p, status: s, at: t}, account{customer: c, tier: s, zone: z} @ t.
            """);
    fleet.close(10_000, "d000", "d001", OFFICE);
    fleet.releaseEarly("account", OfficeFleet.row(false, "ann", 10_001L, "new", 77L));
    fleet.send("scan", "p", "d000", 15_000L, "new");
    rest();
    beginAnewWith(Map.of("ann", "new"));
    return fleet.rows(listed);
  }

  @Test
  void aReaderWithItsOwnRowsGoesOnAndLosesThem() {
    fleet.change("person", false, "p1", Reference.BEGINNING, "lost with the office", "x");
    fleet.close(10_000, "d000", "d001", OFFICE);
    Deployment own =
        fleet.deploy(
            "own",
            """
            .decl o(p: symbol, n: number) .output o
            o(p, strlen(n)) :- scan{parcel: p, at: t}, person{id: p, name: n, mail: "x"} @ t.
            o(p, 0) :- scan{parcel: p, at: t}, !person{id: "p1"} @ t.
            """);
    rest();
    assertThat(fleet.nodesWith("lost with the office")).containsAnyOf("t0", "t1", "t2");
    lose(null);
    acceptLoss(List.of("office-a"));
    fleet.send("scan", "p1", "d000", 15_000L, "out");
    int person = OfficeFleet.SCHEMA.streamNumber("person");
    for (var step : List.of(new SnapshotStep.Begin(), new SnapshotStep.End(0))) {
      fleet.call(OFFICE, (node, done) -> node.snapshot(person, "empty", step, done));
    }
    rest();
    fleet.close(20_000, "d000", "d001", OFFICE);
    rest();
    rest();

    assertThat(fleet.rows(own)).containsExactly(List.of("p1", 0L));
    assertThat(fleet.nodesWith("lost with the office")).isEmpty();
  }

  @Test
  void butOneThatNeverRestsHoldsNoOtherReaderBack() {
    fleet.change("person", false, "p1", Reference.BEGINNING, "ann", "x");
    Deployment tiers = fleet.deploy("tiers", TIERS);
    Deployment busy =
        fleet.deploy(
            "busy",
            """
        .decl o(p: symbol, n: number) .output o
        o(p, strlen(n)) :- scan{parcel: p, at: t}, person{id: p, name: n, mail: "x"} @ t.
        o(p, x) :- scan{parcel: p, at: t}, !{ scan{parcel: p, at: u}, t < u, u <= t + 1 },
          x = range(t, 9000000000000), x % 2 = 2.
        """);
    fleet.close(9_000, "d000", "d001", OFFICE);
    rest();
    fleet.nodes.busyThreads.slowDown(1_000);
    IntStream.range(0, 8).forEach(i -> fleet.send("scan", "p" + i, "d000", 9_500L, "out"));
    fleet.close(10_000, "d000", "d001", OFFICE);
    rest();
    assertThat(fleet.nodes.tally("t0").node().suspended(busy)).isEmpty();
    fleet.send("booked", "p", "d000", 15_000L, "bob");
    beginAnewWith(Map.of("bob", "new"));

    assertThat(fleet.nodes.progressOf("t0", tiers)).isEqualTo(20_000);
    assertThat(fleet.rows(tiers)).contains(List.of("p", "new"));
  }

  private void beginAnewWith(Map<String, String> tiers) {
    lose(null);
    acceptLoss(List.of("office-a"));
    new OfficeWriter(fleet).snapshot("after the loss", tiers);
    fleet.close(20_000, "d000", "d001", OFFICE);
    rest();
  }

  @Test
  void aKeyThatTheSnapshotLacksIsDeleted() {
    Deployment tiers = fleet.deploy("tiers", TIERS);
    fleet.close(10_000, "d000", "d001", OFFICE);
    rest();
    lose(null);
    acceptLoss(List.of("office-a"));
    new OfficeWriter(fleet).snapshot("after the loss", Map.of("bob", "new"));
    fleet.send("booked", "p", "d000", 10_002L, "ann");
    fleet.close(20_000, "d000", "d001", OFFICE);
    rest();

    assertThat(fleet.rows(tiers)).containsExactly(List.of("p", "unknown"));
  }

  private List<List<Object>> rowsAfterPuttingBack(String... nodes) {
    Deployment tiers = fleet.deploy("tiers", TIERS);
    fleet.close(5_000, "d000", "d001", OFFICE);
    rest();
    List<String> behind = List.of(nodes);
    List<FakeDisk.Copy> disks =
        behind.stream().map(it -> fleet.nodes.tally(it).disk().copy()).toList();
    fleet.change("account", false, "ann", 6_000L, "later", 1L);
    fleet.close(10_000, OFFICE);
    rest();
    site(OFFICE).forEach(member -> fleet.nodes.member(member).crash());
    for (int node = 0; node < behind.size(); node++) {
      fleet.nodes.tally(behind.get(node)).restore(disks.get(node));
      fleet.nodes.tally(behind.get(node)).start();
    }
    lose(null);
    acceptLoss(List.of("office-a"));
    new OfficeWriter(fleet).snapshot("after the loss", Map.of("ann", "new"));
    fleet.send("booked", "p", "d000", 7_000L, "ann");
    fleet.close(20_000, "d000", "d001", OFFICE);
    rest();

    return fleet.rows(tiers);
  }

  @Test
  void aCloseIsTakenBackOnlyOnceNoProgramHasAnswersFromIt() {
    Deployment old = fleet.deploy("old", TIERS);
    Deployment seen = fleet.deploy("seen", SEEN);
    fleet.close(Time.FOR_EVER, OFFICE);
    fleet.close(10_000, "d000", "d001");
    rest();
    lose(null);

    acceptLoss(List.of("office-a"));
    assertThat(health("office-a")).asString().contains("delete the programs [old]");
    fleet.nodes.catalog.apply(new Change.RemoveProgram(old.origin()));
    rest();
    Deployment tiers = deployAfter(10_001, "tiers", TIERS);
    new OfficeWriter(fleet).snapshot("after the loss", Map.of("ann", "new"));
    fleet.send("booked", "p", "d000", 15_000L, "ann");
    fleet.close(20_000, "d000", "d001", OFFICE);
    rest();

    assertThat(fleet.rows(tiers)).containsExactly(List.of("p", "new"));
    assertThat(fleet.rows(seen)).hasSize(1);
  }

  @Test
  void aReferenceThatWasClosedFarAheadBarsNoReaderOfAnother() {
    Deployment tiers = fleet.deploy("tiers", TIERS);
    List<Integer> calendar = List.of(OfficeFleet.SCHEMA.streamNumber("person"));
    fleet.close(10_000, "d000", "d001", OFFICE);
    fleet.call(OFFICE, (node, done) -> node.close(50 * 24 * ScriptedFleet.HOUR, calendar, done));
    rest();
    lose(null);
    fleet.send("booked", "p", "d000", 15_000L, "ann");
    fleet.close(20_000, "d000", "d001");

    acceptLoss(List.of("office-b"));
    new OfficeWriter(fleet).snapshot("after the loss", Map.of("ann", "new"));
    fleet.close(20_000, OFFICE);
    rest();

    assertThat(fleet.purgedThrough()).isEqualTo(10_001);
    assertThat(fleet.rows(tiers)).containsExactly(List.of("p", "new"));
  }

  @Test
  void aFactJustAfterTheLostCloseKeepsItsOneRow() {
    Deployment tiers = fleet.deploy("tiers", TIERS);
    fleet.send("booked", "p", "d000", 10_001L, "ann");
    fleet.close(10_000, OFFICE);
    fleet.close(20_000, "d000", "d001");
    rest();
    lose(null);

    acceptLoss(List.of("office-a"));
    new OfficeWriter(fleet).snapshot("after the loss", Map.of("ann", "new"));
    fleet.close(20_000, OFFICE);
    rest();

    assertThat(fleet.rows(tiers)).containsExactly(List.of("p", "gold"));
  }

  @Test
  void aReaderOutlastsAnOutageThatIsLongerThanTheRetention() {
    fleet.change("account", false, "bob", Reference.BEGINNING, "lost with the office", 1L);
    fleet.retain(16_000);
    Deployment tiers = deployAfter(0, "tiers", TIERS);
    fleet.close(10_000, "d000", "d001", OFFICE);
    rest();
    lose(null);
    fleet.send("booked", "p", "d000", 15_000L, "ann");
    fleet.close(100_000, "d000", "d001");
    rest();

    acceptLoss(List.of("office-a"));
    new OfficeWriter(fleet).snapshot("after the loss", Map.of("ann", "new"));
    fleet.close(100_000, OFFICE);
    rest();

    assertThat(fleet.rows(tiers)).containsExactly(List.of("p", "new"));
    assertThat(expiredThrough()).isGreaterThanOrEqualTo(15_000);

    fleet.send("booked", "q", "d000", 105_000L, "ann");
    fleet.close(110_000, "d000", "d001", OFFICE);
    rest();
    assertThat(fleet.nodesWith("lost with the office")).isEmpty();
    assertThat(fleet.rows(tiers)).containsExactly(List.of("p", "new"), List.of("q", "new"));
  }

  @Test
  void andOneInWhichNoMemberWasThereToTellOfTheLoss() {
    fleet.retain(16_000);
    Deployment tiers = deployAfter(0, "tiers", TIERS);
    fleet.close(10_000, "d000", "d001", OFFICE);
    rest();
    site(OFFICE).forEach(member -> fleet.nodes.member(member).crash());
    fleet.send("booked", "p", "d000", 15_000L, "ann");
    fleet.close(100_000, "d000", "d001");
    rest();
    lose(null);

    acceptLoss(List.of("office-a"));
    new OfficeWriter(fleet).snapshot("after the loss", Map.of("ann", "new"));
    fleet.close(100_000, OFFICE);
    rest();

    assertThat(fleet.rows(tiers)).containsExactly(List.of("p", "new"));
  }

  private long expiredThrough() {
    return fleet.nodes.catalog.fleet().retention().expiredThrough();
  }

  @Test
  void itWaitsForATallyNodeThatMayHaveSeenMore() {
    fleet.deploy("tiers", TIERS);
    fleet.close(10_000, "d000", "d001", OFFICE);
    rest();
    lose(null);
    fleet.nodes.tally("t2").crash();

    acceptLoss(List.of("office-a"));

    assertThat(health("office-a")).asString().contains("loss is accepted", "[t2]");
    assertThat(fleet.purgedThrough()).isEqualTo(Time.NEVER);
  }

  @Test
  void anOldDiskThatComesBackTakesTheNewLog() {
    Deployment tiers = fleet.deploy("tiers", TIERS);
    fleet.close(10_000, "d000", "d001", OFFICE);
    rest();
    FakeDisk.Copy old = fleet.nodes.member("office-b").disk().copy();
    lose(null);
    acceptLoss(List.of("office-a"));
    new OfficeWriter(fleet).snapshot("after the loss", Map.of("ann", "new"));

    fleet.nodes.member("office-b").restore(old);
    fleet.nodes.member("office-b").start();
    rest();
    fleet.send("booked", "p", "d000", 15_000L, "ann");
    fleet.close(20_000, "d000", "d001", OFFICE);
    rest();

    assertThat(fleet.rows(tiers)).containsExactly(List.of("p", "new"));
    assertThat(fleet.nodes.member("office-b").node().log().start()).isPositive();
  }

  private Deployment deployAfter(long start, String name, String source) {
    Deployment program = fleet.deploy(name, source, StartPoint.at(start), LocalWork.AT_DEPOTS);
    rest();
    return program;
  }

  private FakeDisk.Copy backUp() {
    fleet.nodes.settle();
    var items = new TreeMap<>(fleet.nodes.member("office-b").disk().copy().items());
    for (Batch.Edit edit : SiteBackup.restoring(items::get).edits()) {
      items.put(((Batch.Put) edit).key(), ((Batch.Put) edit).value());
    }
    return new FakeDisk.Copy(items);
  }

  private void lose(FakeDisk.@Nullable Copy backup) {
    site(OFFICE).forEach(member -> fleet.nodes.member(member).wipe());
    if (backup != null) {
      fleet.nodes.member("office-a").restore(backup);
    }
    site(OFFICE).forEach(member -> fleet.nodes.member(member).start());
    rest();
  }

  private void acceptLoss(List<String> members) {
    members.forEach(member -> fleet.nodes.member(member).disk().grant(Permit.REFERENCES_LOST));
    rest();
  }

  private Health health(String node) {
    return fleet.nodes.member(node).node().health();
  }

  private void rest() {
    fleet.nodes.world.run(60_000);
  }
}

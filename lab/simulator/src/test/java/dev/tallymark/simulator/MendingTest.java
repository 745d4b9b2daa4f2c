package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static dev.tallymark.simulator.ScriptedFleet.site;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.depot.Entry;
import dev.tallymark.depot.log.Log;
import dev.tallymark.depot.log.Streams;
import dev.tallymark.depot.pair.SiteBackup;
import dev.tallymark.engine.Values;
import dev.tallymark.fakes.FakeDisk;
import dev.tallymark.node.Batch;
import dev.tallymark.node.Health;
import dev.tallymark.node.Space;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Neither member of a site has a whole store, but between them they may have every entry. */
class MendingTest {
  private static final int SCANS = 20;
  private static final List<String> WITH_SPARE = List.of("d000-a", "d000-b", "d000-c");
  private static final Predicate<byte[]> HEAD =
      key -> Arrays.equals(key, Space.LOG.key().octet(0).toBytes());

  private final ScriptedFleet fleet = new ScriptedFleet(1, 2, 1);
  private final Deployment missing = fleet.deploy("missing", ScriptedFleet.example("missing"));

  @Test
  void eachTakesFromTheOtherWhatItCannotRead() {
    scanAll();
    condemn("d000-a", entry(3).or(entry(15)));
    condemn("d000-b", entry(9));

    expectEveryFact();
  }

  @Test
  void aSiteWithDamagedStoresDoesNotPassForANewOneWhenTheCatalogIsLostToo() {
    ScriptedFleet real = ScriptedFleet.withRealCatalog(1, 2);
    real.world.run(10_000);
    real.scan("p", "d000", HOUR, "arrive");
    for (String node : site("d000")) {
      real.member(node).disk().keepAsDamaged(entry(0));
      real.member(node).wipe();
    }
    List<String> tallies = List.of("t0", "t1");
    tallies.forEach(node -> real.tally(node).wipe());
    tallies.forEach(node -> real.tally(node).start());
    site("d000").forEach(node -> real.member(node).start());
    real.world.run(30_000);

    assertThat(real.member("d000-a").node().health().toString()).contains("every copy is lost");
  }

  @Test
  void norDoesOneWhoseOwnerHasAnEmptyDisk() {
    ScriptedFleet real = ScriptedFleet.withRealCatalog(1, 2);
    real.world.run(10_000);
    real.scan("p", "d000", HOUR, "arrive");
    real.member("d000-b").disk().keepAsDamaged(entry(0));
    site("d000").forEach(node -> real.member(node).wipe());
    List<String> tallies = List.of("t0", "t1");
    tallies.forEach(node -> real.tally(node).wipe());
    tallies.forEach(node -> real.tally(node).start());
    site("d000").forEach(node -> real.member(node).start());
    real.world.run(30_000);

    assertThat(real.member("d000-a").node().health().toString())
        .as("a site whose replica has a damaged store")
        .contains("every copy is lost");
  }

  @ParameterizedTest
  @ValueSource(strings = {"d000-a", "d000-b"})
  void norDoesOneWhoseDamagedStoreCannotBeReadAtAll(String node) {
    ScriptedFleet real = ScriptedFleet.withRealCatalog(1, 2);
    real.world.run(10_000);
    real.scan("p", "d000", HOUR, "arrive");
    real.member(node).disk().keepAsDamaged(_ -> true);
    startOnEmptyDisks(real);

    for (String member : site("d000")) {
      assertThat(real.member(member).node().health().toString()).contains("every copy is lost");
    }
  }

  @Test
  void aSiteThatWasTakenForNoNewOneIsMendedOnceTheCatalogKnowsItsLog() {
    ScriptedFleet real = ScriptedFleet.withRealCatalog(1, 2);
    real.world.run(10_000);
    real.scan("p", "d000", HOUR, "arrive");
    real.world.run(10_000);
    long length = real.member("d000-a").node().log().length();
    List<String> tallies = List.of("t0", "t1");
    var copies = tallies.stream().map(node -> real.tally(node).disk().copy()).toList();
    real.member("d000-b").disk().keepAsDamaged(Space.FACTS::has);
    startOnEmptyDisks(real);

    tallies.forEach(node -> real.tally(node).restore(copies.get(tallies.indexOf(node))));
    tallies.forEach(node -> real.tally(node).start());
    real.world.run(60_000);

    assertThat(real.member("d000-a").node().health()).isEqualTo(new Health.Serving());
    assertThat(real.member("d000-a").node().log().length()).isGreaterThanOrEqualTo(length);
  }

  private static void startOnEmptyDisks(ScriptedFleet real) {
    site("d000").forEach(node -> real.member(node).wipe());
    List<String> tallies = List.of("t0", "t1");
    tallies.forEach(node -> real.tally(node).wipe());
    tallies.forEach(node -> real.tally(node).start());
    site("d000").forEach(node -> real.member(node).start());
    real.world.run(30_000);
  }

  @Test
  void anEntryWithoutAChecksumIsTakenIfItsDigestIsRight() {
    scanAll();
    fleet.member("d000-a").disk().keepAsDamaged(entry(9), whole -> List.of(flipped(whole), whole));
    fleet.member("d000-a").wipe();
    condemn("d000-b", entry(9));

    expectEveryFact();
  }

  @Test
  void andNotOtherwise() {
    scanAll();
    fleet
        .member("d000-a")
        .disk()
        .keepAsDamaged(entry(9), whole -> List.of(flipped(whole), new byte[3]));
    fleet.member("d000-a").wipe();
    condemn("d000-b", entry(9));

    expectStopped();
  }

  @Test
  void aStoreWithADamagedIndexNeedsNothingFromItsPartner() {
    scanAll();
    fleet.member("d000-a").wipe();
    condemn("d000-b", Space.FACTS::has);

    expectEveryFact();
  }

  @Test
  void aStoreThatDoesNotKnowWhereItEndedStillGivesItsEntries() {
    scanAll();
    condemn("d000-a", entry(3));
    condemn("d000-b", key -> !entry(3).test(key));

    expectEveryFact();
  }

  @ParameterizedTest
  @ValueSource(strings = {"d000-a", "d000-b"})
  void twoStoresThatDoNotKnowWhereTheyEndedAreMendedOnlyWithConsent(String node) {
    scanAll();
    condemn("d000-a", HEAD.or(entry(3)).or(entry(15)));
    condemn("d000-b", HEAD.or(entry(9)));
    expectStopped();

    site("d000").forEach(member -> fleet.member(member).crash());
    consentAt(node);
    expectEveryFact();
  }

  @Test
  void consentDoesNotLetASiteGoOnWithoutAnEntryThatATwinHasSeen() {
    scanAll();
    fleet.settle();
    site("d000").forEach(node -> condemn(node, HEAD.or(entry(9))));
    consentAt("d000-a");

    expectStopped();
  }

  @ParameterizedTest
  @CsvSource({"0, true", "9, true", "9, false"})
  void withConsentTheFactsBeyondAHoleCanBeSalvaged(int hole, boolean knowsItsEnd) {
    scanAll();
    fleet.settle();
    long lost = fleet.member("d000-a").node().log().read(hole) instanceof Entry.Facts ? 1 : 0;
    condemn("d000-a", knowsItsEnd ? entry(hole) : HEAD.or(entry(hole)));
    fleet.member("d000-b").wipe();
    consentAt("d000-a");
    expectStopped();

    var disk = FakeDisk.viewOf(fleet.member("d000-a").disk().copy());
    assertThat(SiteBackup.objection(disk::get, "d000-a")).isEmpty();
    var log = new Log(disk, new Streams(ScriptedFleet.SCHEMA));
    var parcels = new ArrayList<Object>(OldDiskAfterRestoreTest.parcelsIn(log));
    log.setAside()
        .forEachStranded(
            facts -> facts.rows().forEach(row -> parcels.add(Values.decode(row).getFirst())));
    assertThat(parcels).doesNotHaveDuplicates().hasSize((int) (SCANS - lost));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theSearchBeyondAHoleGoesOnOnceTheSiteServes(boolean powerCut) {
    fleet.settle();
    List.of("t0", "t1").forEach(tally -> fleet.tally(tally).crash());
    scanAll();
    long hole = fleet.member("d000-a").node().log().length();
    fleet.scan("in the hole", "d000", 11 * HOUR, "arrive");
    var beyond = new ArrayList<Object>();
    for (int parcel = 0; parcel < 3_000; parcel++) {
      beyond.add("q" + parcel);
      fleet.scan("q" + parcel, "d000", 11 * HOUR + parcel, "arrive");
    }
    byte[] first = Space.LOG.key().octet(2).fixed(hole).toBytes();
    condemn("d000-a", HEAD.or(key -> Arrays.compareUnsigned(key, first) >= 0));
    condemn("d000-b", entry(hole));
    consentAt("d000-a");
    List.of("t0", "t1").forEach(tally -> fleet.tally(tally).start());
    fleet.world.run(10_000);
    site("d000").forEach(node -> fleet.member(node).start());
    fleet.world.run(30_000);
    // The worst end of the race: the replica has the owner's log, and has searched nothing.
    var replica = fleet.member("d000-b");
    replica.crash();
    consentAt("d000-b");
    replica.start();
    for (int millis = 0; !(replica.node().health() instanceof Health.Serving); millis++) {
      assertThat(millis).as("the wait for the site").isLessThan(60_000);
      fleet.world.run(1);
    }
    var warning = replica.node().warning();
    if (powerCut) {
      replica.powerCut();
      replica.start();
    }
    fleet.world.run(30_000);

    var found = new ArrayList<Object>();
    new Log(FakeDisk.viewOf(replica.disk().copy()), new Streams(ScriptedFleet.SCHEMA))
        .setAside()
        .forEachStranded(
            facts -> facts.rows().forEach(row -> found.add(Values.decode(row).getFirst())));
    assertThat(found.size()).as("facts beyond the hole").isEqualTo(beyond.size());
    assertThat(found).isEqualTo(beyond);
    assertThat(warning).get().asString().contains("still searching");
    assertThat(replica.node().warning()).get().asString().contains("has set aside");
    assertThat(replica.disk().items()).doesNotContainKey(consent().key());
  }

  @Test
  void aSpareSearchesBeyondAHoleToo() {
    consentAtAnyNodeHasEveryNodeSearch("d000-c", "d000-a", 9);
  }

  @ParameterizedTest
  @CsvSource({
    "d000-c, d000-b, 9",
    "d000-c, d000-c, 9",
    "d000-c, d000-c, 0",
    "d000-b, d000-a, 9",
    "d000-a, d000-c, 9"
  })
  void consentAtAnyNodeHasEveryNodeSearch(String holder, String consenting, int hole) {
    int intact = leaveOneDamagedStore(holder, hole);
    consentAt(consenting);
    fleet.member("d000-c").start();
    expectStopped();

    assertThat(salvaged()).hasSize(intact);
    assertThat(fleet.member(holder).node().warning()).get().asString().contains("has set aside");
    assertThat(fleet.member("d000-c").disk().items()).doesNotContainKey(consent().key());
  }

  @ParameterizedTest
  @ValueSource(ints = {150, 400, 700})
  void alsoThroughPowerCuts(int millis) {
    int intact = leaveOneDamagedStore("d000-c", 9);
    consentAt("d000-c");
    for (int round = 1; round <= 5; round++) {
      WITH_SPARE.forEach(node -> fleet.member(node).start());
      fleet.world.run((long) round * millis);
      WITH_SPARE.forEach(node -> fleet.member(node).powerCut());
    }
    fleet.member("d000-c").start();
    expectStopped();

    assertThat(salvaged()).hasSize(intact);
  }

  @ParameterizedTest
  @ValueSource(strings = {"d000-a", "d000-c"})
  void aNodeOfASiteThatIsWrittenOffStillSearches(String holder) {
    int intact = leaveOneDamagedStore(holder, 9);
    fleet.catalog.apply(new Change.WriteOffSite("d000", "fire", "admin"));
    consentAt(holder);
    fleet.member(holder).start();
    assertThat(
            fleet.world.runUntil(
                () -> fleet.member(holder).node().health().toString().contains("still searching"),
                5_000))
        .isTrue();
    fleet.world.run(30_000);

    assertThat(salvaged()).hasSize(intact);
  }

  /** Without a table file's footer, its entries have no checksums. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aWideHoleThatHidesTheLogsEndDoesNotEndTheSearch(boolean hasChecksums) {
    for (int parcel = 0; parcel < 1_100; parcel++) {
      fleet.scan("q" + parcel, "d000", HOUR, "arrive");
    }
    long end = fleet.member("d000-a").node().log().length();
    addSpareAndScan();
    byte[] beyond = Space.LOG.key().octet(2).fixed(end).toBytes();
    var items = new TreeMap<>(fleet.member("d000-a").disk().items());
    items.subMap(Space.LOG.key().toBytes(), beyond).clear();
    fleet.member("d000-a").restore(new FakeDisk.Copy(items));
    fleet
        .member("d000-a")
        .disk()
        .keepAsDamaged(_ -> !hasChecksums, whole -> List.of(flipped(whole), new byte[3], whole));
    WITH_SPARE.forEach(node -> fleet.member(node).wipe());
    consentAt("d000-a");
    fleet.member("d000-c").start();
    expectStopped();

    assertThat(salvaged())
        .as("all that a checksum or a digest vouches for")
        .hasSize(hasChecksums ? SCANS : SCANS - 1);
  }

  @Test
  void aSpareThatHasCaughtUpKeepsNoConsent() {
    addSpareAndScan();
    condemn("d000-c", entry(9));
    consentAt("d000-c");
    fleet.member("d000-c").start();
    fleet.settle();

    assertThat(fleet.member("d000-c").disk().items()).doesNotContainKey(consent().key());
    assertThat(fleet.member("d000-c").node().warning()).isEmpty();
  }

  /** The spare catches up, and so uses its consent up, before the members lose their disks. */
  @Test
  void consentThatCameTooEarlyCanBeGivenAgain() {
    addSpareAndScan();
    condemn("d000-c", entry(9));
    consentAt("d000-c");
    fleet.member("d000-c").start();
    fleet.settle();
    site("d000").forEach(node -> fleet.member(node).wipe());
    expectStopped();
    assertThat(salvaged()).hasSize(SCANS);
    site("d000").forEach(node -> fleet.member(node).crash());
    consentAt("d000-c");
    fleet.member("d000-c").start();
    expectEveryFact();
  }

  /** Only an owner that serves warms a spare, and then no member has anything to mend. */
  @Test
  void aSpareKeepsItsConsentUntilTheMembersAreBack() {
    int intact = leaveOneDamagedStore("d000-c", 9);
    consentAt("d000-c");
    fleet.member("d000-c").start();
    fleet.world.run(60_000);
    assertThat(fleet.member("d000-c").disk().items()).containsKey(consent().key());
    expectStopped();
    assertThat(salvaged()).hasSize(intact);
  }

  @Test
  void aSpareThatIsWarmedFromAnOlderLogStillGivesTheRest() {
    fleet.settle();
    List.of("t0", "t1").forEach(tally -> fleet.tally(tally).crash());
    var old = site("d000").stream().map(node -> fleet.member(node).disk().copy()).toList();
    int intact = leaveOneDamagedStore("d000-c", 9);
    for (String node : site("d000")) {
      fleet.member(node).restore(old.get(site("d000").indexOf(node)));
      fleet.member(node).start();
    }
    List.of("t0", "t1").forEach(tally -> fleet.tally(tally).start());
    fleet.world.run(30_000);
    for (int parcel = 0; parcel < 30; parcel++) {
      fleet.scan("later" + parcel, "d000", 12 * HOUR, "arrive");
    }
    consentAt("d000-c");
    fleet.member("d000-c").start();
    fleet.world.run(30_000);
    assertThat(salvaged()).hasSize(intact + 30);
  }

  private void addSpareAndScan() {
    fleet.catalog.apply(new Change.AddSpare("d000", "d000-c"));
    fleet.startDepotNode("d000-c");
    scanAll();
    fleet.settle();
  }

  /** Returns how many scans it has intact. */
  private int leaveOneDamagedStore(String holder, int hole) {
    addSpareAndScan();
    int lost = fleet.member(holder).node().log().read(hole) instanceof Entry.Facts ? 1 : 0;
    fleet.member(holder).disk().keepAsDamaged(entry(hole));
    WITH_SPARE.forEach(node -> fleet.member(node).wipe());
    return SCANS - lost;
  }

  /** From every node that can be backed up. */
  private Set<Object> salvaged() {
    var parcels = new HashSet<Object>();
    for (String node : WITH_SPARE) {
      var disk = FakeDisk.viewOf(fleet.member(node).disk().copy());
      if (SiteBackup.objection(disk::get, node).isEmpty()) {
        var log = new Log(disk, new Streams(ScriptedFleet.SCHEMA));
        parcels.addAll(OldDiskAfterRestoreTest.parcelsIn(log));
        log.setAside()
            .forEachStranded(
                facts -> facts.rows().forEach(row -> parcels.add(Values.decode(row).getFirst())));
      }
    }
    return parcels;
  }

  @Test
  void consentHoldsOnlyOnce() {
    scanAll();
    site("d000").forEach(node -> condemn(node, HEAD));
    consentAt("d000-a");
    expectEveryFact();

    assertThat(fleet.member("d000-a").disk().items()).doesNotContainKey(consent().key());
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 20, 50, 100, 150, 250, 400})
  void powerCutsInTheMiddleOfItLoseNothing(int millis) {
    scanAll();
    condemn("d000-a", entry(3).or(entry(15)));
    condemn("d000-b", entry(9));
    for (int round = 1; round <= 4; round++) {
      site("d000").forEach(node -> fleet.member(node).start());
      fleet.world.run((long) round * millis);
      site("d000").forEach(node -> fleet.member(node).powerCut());
    }

    expectEveryFact();
  }

  @Test
  void aMendedLogThatIsDamagedAgainIsMendedAgain() {
    scanAll();
    condemn("d000-a", entry(3));
    condemn("d000-b", entry(9));
    site("d000").forEach(node -> fleet.member(node).start());
    fleet.settle();
    fleet.scan("later", "d000", 11 * HOUR, "delivered");
    condemn("d000-a", entry(4));
    condemn("d000-b", entry(fleet.member("d000-b").node().log().length() - 1));
    site("d000").forEach(node -> fleet.member(node).start());
    fleet.settle();
    long length = fleet.member("d000-a").node().log().length();
    fleet.scan("later", "d000", 11 * HOUR, "delivered");

    assertThat(fleet.member("d000-a").node().log().length()).as("a retry").isEqualTo(length);
  }

  @Test
  void aLogWhoseStartHasExpiredIsMendedFromItsBase() {
    fleet.propose(new Change.Retain(OptionalLong.of(HOUR), OptionalLong.empty()));
    fleet.scan("old", "d000", HOUR, "delivered");
    fleet.close(10 * HOUR, "d000");
    fleet.world.run(300_000);
    long start = fleet.member("d000-a").node().log().start();
    assertThat(start).isPositive();
    scanAll();
    condemn("d000-a", entry(start + 3));
    condemn("d000-b", entry(start + 9));

    expectEveryFact();
  }

  @Test
  void storesThatWereUnreadableForAWhileAreMendedWithNoRestart() {
    scanAll();
    var failing = new AtomicBoolean(true);
    site("d000").forEach(node -> condemn(node, _ -> failing.get()));
    expectStopped();

    failing.set(false);
    fleet.world.run(30_000);

    assertThat(fleet.member("d000-a").node().health()).isEqualTo(new Health.Serving());
  }

  @Test
  void anEntryThatNeitherCanReadKeepsTheSiteStopped() {
    scanAll();
    condemn("d000-a", entry(9));
    condemn("d000-b", entry(9));

    expectStopped();
  }

  @Test
  void aStoreThatWasSetAsideLongAgoIsNeverTakenForTheLatest() {
    scanAll();
    condemn("d000-a", Space.FACTS::has);
    fleet.member("d000-a").start();
    fleet.settle();
    List.of("t0", "t1").forEach(tally -> fleet.tally(tally).crash());
    fleet.scan("unseen", "d000", 12 * HOUR, "arrive");
    site("d000").forEach(node -> fleet.member(node).wipe());
    List.of("t0", "t1").forEach(tally -> fleet.tally(tally).start());

    expectStopped();
  }

  private void scanAll() {
    for (int parcel = 0; parcel < SCANS; parcel++) {
      fleet.scan("p" + parcel, "d000", 11 * HOUR, "arrive");
    }
  }

  private static byte[] flipped(byte[] whole) {
    byte[] copy = whole.clone();
    copy[copy.length - 1] ^= 1;
    return copy;
  }

  private void condemn(String node, Predicate<byte[]> unreadable) {
    fleet.member(node).disk().keepAsDamaged(unreadable);
    fleet.member(node).wipe();
  }

  private void consentAt(String node) {
    var items = new TreeMap<>(fleet.member(node).disk().items());
    items.put(consent().key(), consent().value());
    fleet.member(node).restore(new FakeDisk.Copy(items));
  }

  private static Batch.Put consent() {
    return (Batch.Put) SiteBackup.restoringFromDamagedStores().edits().getFirst();
  }

  private static Predicate<byte[]> entry(long position) {
    return key -> Arrays.equals(key, Space.LOG.key().octet(2).fixed(position).toBytes());
  }

  private void expectEveryFact() {
    site("d000").forEach(node -> fleet.member(node).start());
    fleet.settle();
    long length = fleet.member("d000-a").node().log().length();
    scanAll();
    assertThat(fleet.member("d000-a").node().log().length()).as("retries").isEqualTo(length);
    fleet.close(40 * HOUR, "d000");
    assertThat(fleet.answers("t0", missing)).hasSize(SCANS);
  }

  private void expectStopped() {
    site("d000").forEach(node -> fleet.member(node).start());
    fleet.world.run(30_000);
    assertThat(fleet.member("d000-a").node().health()).isInstanceOf(Health.NotServing.class);
  }
}

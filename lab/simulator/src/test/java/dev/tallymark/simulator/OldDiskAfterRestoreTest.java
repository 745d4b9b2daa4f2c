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
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A site has gone on from an earlier copy of its log, and has so forgotten the terms of its last
 * restarts. A disk from that time then comes back beside a whole partner.
 */
class OldDiskAfterRestoreTest {
  private final ScriptedFleet fleet = new ScriptedFleet(1, 2, 1);
  private final Deployment missing = fleet.deploy("missing", ScriptedFleet.example("missing"));

  @ParameterizedTest
  @CsvSource({"d000-a, false", "d000-b, false", "d000-a, true", "d000-b, true"})
  void aDiskWithAnEntryThatWasLostDoesNotReplaceThePartnersLog(String node, boolean asBackup) {
    FakeDisk.Copy old = restorePastAnEntry(node);
    assertThatLaterFactsSurvive(node, asBackup ? asRestored(old) : old);
  }

  /** Returns a disk with that entry. No twin has seen it. */
  private FakeDisk.Copy restorePastAnEntry(String node) {
    FakeDisk.Copy backup = backUpAndRestart();
    Runnable connect = fleet.world.network().cut(site("d000"), List.of("t0", "t1"));
    fleet.scan("unseen", "d000", 2 * HOUR, "delivered");
    FakeDisk.Copy old = fleet.member(node).disk().copy();
    site("d000").forEach(member -> fleet.member(member).wipe());
    connect.run();
    fleet.member("d000-a").restore(asRestored(backup));
    site("d000").forEach(member -> fleet.member(member).start());
    return old;
  }

  @ParameterizedTest
  @CsvSource({"d000-a, false", "d000-b, false", "d000-a, true", "d000-b, true"})
  void norDoesOneAfterBothMachinesWereRolledBackAndLostNothing(String node, boolean asBackup) {
    FakeDisk.Copy image = backUpAndRestart();
    FakeDisk.Copy old = fleet.member(node).disk().copy();
    site("d000").forEach(member -> fleet.member(member).restore(image));
    site("d000").forEach(member -> fleet.member(member).start());

    assertThatLaterFactsSurvive(node, asBackup ? asRestored(old) : old);
  }

  @ParameterizedTest
  @ValueSource(strings = {"d000-a", "d000-b"})
  void norDoesABackupWithAnEntryThatWasLostWhenBothMachinesWereRolledBack(String node) {
    assertThatLaterFactsSurvive(node, asRestored(rollBackPastAnEntry(node)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"d000-a", "d000-b"})
  void norIfNoTwinHasSeenTheLaterFactsEither(String node) {
    FakeDisk.Copy old = rollBackPastAnEntry(node);
    fleet.settle();
    Runnable connect = fleet.world.network().cut(site("d000"), List.of("t0", "t1"));
    fleet.world.after(60_000, connect);
    fleet.scan("late", "d000", 3 * HOUR, "arrive");
    restartWith(node, asRestored(old));
    fleet.world.run(70_000);
    chooseThePartnerOf(node);
    assertThatBothAlertsCome();
  }

  @Test
  void norDoesASnapshotOfAWholeMachineWithSuchAnEntry() {
    assertThatLaterFactsSurvive("d000-b", rollBackPastAnEntry("d000-b"));
  }

  @Test
  void norAtTheOwner() {
    assertThatLaterFactsSurvive("d000-a", rollBackPastAnEntry("d000-a"));
  }

  @ParameterizedTest
  @CsvSource({"d000-a, false", "d000-b, false", "d000-a, true", "d000-b, true"})
  void norIfNoTwinHasSeenEitherEnd(String node, boolean partnerRuns) {
    FakeDisk.Copy old = rollBackPastAnEntry(node, 5_000);
    fleet.settle();
    Runnable connect = fleet.world.network().cut(site("d000"), List.of("t0", "t1"));
    fleet.scan("late", "d000", 3 * HOUR, "arrive");
    fleet.world.run(5_000);
    List<String> stopped = partnerRuns ? List.of(node) : site("d000");
    stopped.forEach(member -> fleet.member(member).crash());
    fleet.member(node).restore(old);
    stopped.forEach(member -> fleet.member(member).start());
    fleet.world.run(10_000);
    assertThat(fleet.member("d000-a").node().health()).asString().contains("end differently");
    connect.run();
    fleet.settle();
    chooseThePartnerOf(node);
    assertThatBothAlertsCome();
  }

  /** The site went on from the middle of the snapshot's own term, so it needs no operator. */
  @ParameterizedTest
  @ValueSource(strings = {"d000-a", "d000-b"})
  void aSnapshotGivesWayToItsDescendantAndKeepsItsFacts(String node) {
    FakeDisk.Copy old = rollBackPastAnEntry(backUp(), node, 5_000);
    fleet.settle();
    Runnable connect = fleet.world.network().cut(site("d000"), List.of("t0", "t1"));
    fleet.scan("late", "d000", 3 * HOUR, "arrive");
    restartWith(node, old);
    fleet.world.run(10_000);
    assertThat(fleet.member("d000-a").node().health()).asString().contains("end differently");
    connect.run();

    assertThatBothAlertsCome();
    assertThat(fleet.member(node).node().warning()).asString().contains("salvage --set-aside");
    fleet.member(node).powerCut();
    assertThat(parcelsSetAsideAt(node)).containsExactly("unseen");
  }

  /** The site must have stopped, and touched neither log. The operator then follows the runbook. */
  private void chooseThePartnerOf(String node) {
    assertThat(fleet.member("d000-a").node().health()).asString().contains("two histories");
    for (String member : site("d000")) {
      assertThat(parcelsInTheLogOf(member))
          .containsExactly("early", member.equals(node) ? "unseen" : "late");
    }
    fleet.member(node).wipe();
    fleet.member(node).start();
  }

  @Test
  void suchFactsShouldStayInTheLog() {
    FakeDisk.Copy old = rollBackPastAnEntry("d000-b");
    fleet.settle();
    Runnable connect = fleet.world.network().cut(site("d000"), List.of("t0", "t1"));
    fleet.scan("late", "d000", 3 * HOUR, "arrive");
    site("d000").forEach(member -> fleet.member(member).crash());
    fleet.member("d000-b").restore(old);
    site("d000").forEach(member -> fleet.member(member).start());
    fleet.world.run(10_000);
    connect.run();
    fleet.settle();
    chooseThePartnerOf("d000-b");
    fleet.close(30 * HOUR, "d000");

    assertThat(fleet.answers("t0", missing))
        .as("the fact that was acknowledged just before the snapshot came back")
        .contains(List.of("late", "d000", 3 * HOUR));
  }

  @Test
  void aSpareSetsAsideWhatBothMembersHaveLostUntilItExpires() {
    fleet.catalog.apply(new Change.AddSpare("d000", "d000-c"));
    fleet.startDepotNode("d000-c");
    fleet.settle();
    rollBackPastAnEntry("d000-a", 5_000);
    fleet.member("d000-c").crash();
    fleet.settle();
    fleet.scan("late", "d000", 3 * HOUR, "arrive");
    fleet.member("d000-c").start();
    fleet.settle();
    assertThat(parcelsSetAsideAt("d000-c")).containsExactly("unseen");
    assertThat(fleet.member("d000-c").node().warning()).isPresent();

    fleet.world.setWallMillis(100 * HOUR);
    fleet.close(99 * HOUR, "d000");
    fleet.catalog.apply(new Change.Retain(OptionalLong.of(2 * HOUR), OptionalLong.empty()));
    fleet.world.run(60_000);
    assertThat(parcelsSetAsideAt("d000-c")).isEmpty();
  }

  @Test
  void aSpareThatHasRestartedStillKnowsThatThoseWereAcknowledged() {
    fleet.catalog.apply(new Change.AddSpare("d000", "d000-c"));
    fleet.startDepotNode("d000-c");
    fleet.settle();
    rollBackPastAnEntry("d000-a", 5_000);
    fleet.member("d000-c").crash();
    fleet.member("d000-c").start();
    fleet.settle();
    fleet.scan("late", "d000", 3 * HOUR, "arrive");
    fleet.settle();

    assertThat(parcelsSetAsideAt("d000-c")).containsExactly("unseen");
    assertThat(fleet.member("d000-c").node().warning()).isPresent();
  }

  @ParameterizedTest
  @CsvSource({"d000-a, false", "d000-b, false", "d000-a, true", "d000-b, true"})
  void norDoesACopyThatHasExpiredPastTheEndOfTheLiveLog(String node, boolean asBackup) {
    FakeDisk.Copy old = rollBackTheFleetPastAnExpiry(backUpAndRestart(), node);
    fleet.scan("late", "d000", 60 * HOUR, "arrive");
    fleet.settle();

    fleet.member(node).restore(asBackup ? asRestored(old) : old);
    fleet.member(node).start();
    fleet.world.run(10_000);
    assertThat(fleet.member("d000-a").node().health()).asString().contains("two histories");
    site("d000").forEach(member -> fleet.member(member).crash());
    fleet.member(node).wipe();
    site("d000").forEach(member -> fleet.member(member).start());
    fleet.settle();
    fleet.close(90 * HOUR, "d000");

    assertThat(fleet.answers("t0", missing)).contains(List.of("late", "d000", 60 * HOUR));
  }

  @ParameterizedTest
  @CsvSource({"d000-a, d000-b", "d000-b, d000-a"})
  void butSuchABackupReplacesAnOldDiskThatTheTwinsRefute(String old, String restored) {
    FakeDisk.Copy image = backUpAndRestart();
    fleet.member(restored).restore(asRestored(goOnAndExpire(restored)));
    fleet.member(old).restore(image);
    site("d000").forEach(member -> fleet.member(member).start());
    fleet.world.run(10_000);

    assertThat(fleet.member("d000-a").node().health()).isEqualTo(new Health.Serving());
  }

  /** It has no mark and the later term, and no digest is left to compare. */
  @Test
  void aSnapshotThatHasExpiredEveryTimeOfTheLiveLogShouldNotReplaceIt() {
    FakeDisk.Copy old = rollBackTheFleetPastAnExpiry(backUpAndRestart(), "d000-b");
    fleet.scan("late", "d000", 3 * HOUR, "arrive");
    fleet.settle();

    restartWith("d000-b", old);
    fleet.world.run(10_000);

    assertThat(fleet.member("d000-a").node().log().start())
        .as("the entries that the live log has given up")
        .isZero();
    assertThat(parcelsInTheLogOf("d000-a")).containsExactly("early", "late");
  }

  @ParameterizedTest
  @CsvSource({"d000-a, 0", "d000-b, 0", "d000-a, 40", "d000-b, 40"})
  void anExpiredSnapshotGivesWayToItsDescendantAndKeepsItsFacts(String node, int laterEntries) {
    FakeDisk.Copy old = rollBackTheFleetPastAnExpiry(backUp(), node);
    fleet.scan("late", "d000", 3 * HOUR, "arrive");
    deliver(laterEntries);
    restartWith(node, old);
    fleet.world.run(20_000);

    assertThatBothAlertsCome();
    assertThat(parcelsSetAsideAt(node)).containsExactly("unexpired");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 40})
  void aSpareWithSuchASnapshotSaysSoAndCanStillStandIn(int laterEntries) {
    fleet.catalog.apply(new Change.AddSpare("d000", "d000-c"));
    fleet.startDepotNode("d000-c");
    fleet.settle();
    FakeDisk.Copy image = backUpAndRestart();
    fleet.member("d000-c").crash();
    FakeDisk.Copy old = rollBackTheFleetPastAnExpiry(image, "d000-b");
    fleet.scan("late", "d000", 3 * HOUR, "arrive");
    deliver(laterEntries);
    fleet.member("d000-c").restore(old);
    fleet.member("d000-c").start();
    fleet.world.run(10_000);
    assertThat(fleet.member("d000-c").node().health()).asString().contains("another history");

    fleet.member("d000-b").crash();
    fleet.world.run(20_000);
    assertThatBothAlertsCome();
    assertThat(parcelsSetAsideAt("d000-c")).containsExactly("unexpired");
  }

  private void deliver(int parcels) {
    for (int parcel = 0; parcel < parcels; parcel++) {
      fleet.scan("D" + parcel, "d000", 3 * HOUR, "delivered");
    }
  }

  /** Returns a disk from the abandoned time. */
  private FakeDisk.Copy rollBackTheFleetPastAnExpiry(FakeDisk.Copy image, String node) {
    var catalog = fleet.catalog.fleet();
    FakeDisk.Copy old = goOnAndExpire(node);
    List.of("t0", "t1").forEach(tally -> fleet.tally(tally).wipe());
    site("d000").forEach(member -> fleet.member(member).restore(image));
    fleet.catalog.loseChangesSince(catalog);
    List.of("t0", "t1").forEach(tally -> fleet.tally(tally).start());
    site("d000").forEach(member -> fleet.member(member).start());
    fleet.settle();
    return old;
  }

  private FakeDisk.Copy goOnAndExpire(String node) {
    fleet.world.setWallMillis(100 * HOUR);
    for (int hour = 2; hour < 12; hour++) {
      fleet.scan("P" + hour, "d000", hour * HOUR, "delivered");
      fleet.close(hour * HOUR, "d000");
    }
    fleet.close(50 * HOUR, "d000");
    fleet.catalog.apply(new Change.Retain(OptionalLong.of(2 * HOUR), OptionalLong.empty()));
    fleet.world.run(60_000);
    assertThat(fleet.member(node).node().log().start()).isGreaterThan(10);
    fleet.scan("unexpired", "d000", 51 * HOUR, "delivered");
    return fleet.member(node).disk().copy();
  }

  private Log logOf(String node) {
    return new Log(
        FakeDisk.viewOf(fleet.member(node).disk().copy()), new Streams(ScriptedFleet.SCHEMA));
  }

  private List<Object> parcelsInTheLogOf(String node) {
    return parcelsIn(logOf(node));
  }

  static List<Object> parcelsIn(Log log) {
    var parcels = new ArrayList<Object>();
    for (long position = log.start(); position < log.length(); position++) {
      if (log.read(position) instanceof Entry.Facts facts) {
        facts.rows().forEach(row -> parcels.add(Values.decode(row).getFirst()));
      }
    }
    return parcels;
  }

  private List<Object> parcelsSetAsideAt(String node) {
    var parcels = new ArrayList<Object>();
    logOf(node)
        .setAside()
        .forEach(facts -> facts.rows().forEach(row -> parcels.add(Values.decode(row).getFirst())));
    return parcels;
  }

  @Test
  void anOwnerWithSuchABackupGivesWayToAReplicaThatStillRuns() {
    FakeDisk.Copy old = rollBackPastAnEntry("d000-a");
    fleet.settle();
    fleet.scan("late", "d000", 3 * HOUR, "arrive");
    fleet.scan("late", "d000", 4 * HOUR, "delivered");
    fleet.settle();
    fleet.member("d000-a").restore(asRestored(old));
    fleet.member("d000-a").start();
    fleet.close(30 * HOUR, "d000");

    assertThat(fleet.answers("t0", missing)).containsExactly(List.of("early", "d000", HOUR));
  }

  @ParameterizedTest
  @CsvSource({"d000-a, d000-b", "d000-b, d000-a"})
  void aBackupThatTheTwinsBearOutReplacesAnOldDiskWithAnotherEnd(String old, String restored) {
    FakeDisk.Copy otherEnd = rollBackPastAnEntry(old);
    for (int restart = 0; restart < 5; restart++) {
      fleet.settle();
      fleet.member("d000-a").crash();
      fleet.member("d000-a").start();
    }
    fleet.scan("late", "d000", 3 * HOUR, "arrive");
    fleet.settle();
    fleet.member(restored).restore(asRestored(fleet.member(restored).disk().copy()));
    fleet.member(old).restore(otherEnd);
    site("d000").forEach(member -> fleet.member(member).start());
    fleet.close(30 * HOUR, "d000");

    assertThat(fleet.answers("t0", missing)).contains(List.of("late", "d000", 3 * HOUR));
  }

  /** Returns a disk with that entry. No twin has seen it, and nothing marks the machines. */
  private FakeDisk.Copy rollBackPastAnEntry(String node) {
    return rollBackPastAnEntry(node, 0);
  }

  private FakeDisk.Copy rollBackPastAnEntry(String node, long idleMillis) {
    return rollBackPastAnEntry(backUpAndRestart(), node, idleMillis);
  }

  private FakeDisk.Copy rollBackPastAnEntry(FakeDisk.Copy image, String node, long idleMillis) {
    Runnable connect = fleet.world.network().cut(site("d000"), List.of("t0", "t1"));
    fleet.scan("unseen", "d000", 2 * HOUR, "delivered");
    if (idleMillis > 0) {
      fleet.world.run(idleMillis);
    }
    FakeDisk.Copy old = fleet.member(node).disk().copy();
    site("d000").forEach(member -> fleet.member(member).restore(image));
    connect.run();
    site("d000").forEach(member -> fleet.member(member).start());
    return old;
  }

  /** No twin sees the later facts, so only the epoch tells the two copies apart. */
  @Test
  void aRestoredLogGoesOnInANewEpoch() {
    FakeDisk.Copy old = restorePastAnEntry("d000-b");
    fleet.settle();
    Runnable connect = fleet.world.network().cut(site("d000"), List.of("t0", "t1"));
    fleet.scan("late", "d000", 3 * HOUR, "arrive");
    site("d000").forEach(member -> fleet.member(member).crash());
    fleet.member("d000-b").restore(old);
    site("d000").forEach(member -> fleet.member(member).start());
    fleet.world.run(10_000);
    connect.run();
    fleet.settle();
    fleet.close(30 * HOUR, "d000");

    assertThat(fleet.answers("t0", missing))
        .containsExactlyInAnyOrder(
            List.of("early", "d000", HOUR), List.of("late", "d000", 3 * HOUR));
  }

  /** The catalog goes back too, and a failover then gives the abandoned epoch's number again. */
  @Test
  void anAbandonedDiskDoesNotWinByAnEpochWhoseNumberHasRecurred() {
    fleet.catalog.apply(new Change.AddSpare("d000", "d000-c"));
    FakeDisk.Copy image = backUp();
    var catalog = fleet.catalog.fleet();
    fleet.startDepotNode("d000-c");
    fleet.settle();
    fleet.member("d000-b").crash();
    fleet.settle();
    Runnable connect =
        fleet.world.network().cut(List.of("d000-a", "d000-b", "d000-c"), List.of("t0", "t1"));
    fleet.scan("unseen", "d000", 2 * HOUR, "delivered");
    FakeDisk.Copy abandoned = fleet.member("d000-c").disk().copy();
    site("d000").forEach(member -> fleet.member(member).restore(image));
    fleet.member("d000-c").wipe();
    fleet.catalog.loseChangesSince(catalog);
    List.of("d000-a", "d000-b", "d000-c").forEach(node -> fleet.member(node).start());
    fleet.scan("late", "d000", 3 * HOUR, "arrive");
    fleet.settle();

    fleet.member("d000-b").crash();
    fleet.world.runUntil(
        () -> fleet.catalog.fleet().sites().firstEntry().getValue().epoch() == 2, 60_000);
    fleet.member("d000-a").crash();
    fleet.member("d000-c").restore(asRestored(abandoned));
    List.of("d000-a", "d000-b", "d000-c").forEach(node -> fleet.member(node).start());
    fleet.settle();
    connect.run();
    fleet.world.run(20_000);

    assertThat(parcelsInTheLogOf("d000-a")).containsExactly("early", "late");
    assertThat(fleet.member("d000-a").node().health()).asString().contains("two histories");
  }

  /** A mutant can name only a test with no parameters. */
  @Test
  void aDescendantWinsOnceEveryTwinHasBeenAsked() {
    aSnapshotGivesWayToItsDescendantAndKeepsItsFacts("d000-a");
  }

  @Test
  void anAbandonedLogIsSetAside() {
    anExpiredSnapshotGivesWayToItsDescendantAndKeepsItsFacts("d000-b", 0);
  }

  @Test
  void anExpiredCopyIsNotBelievedToGoFurther() {
    norDoesACopyThatHasExpiredPastTheEndOfTheLiveLog("d000-b", true);
  }

  @Test
  void theCopyThatGoesFurtherIsTaken() {
    norDoesOneAfterBothMachinesWereRolledBackAndLostNothing("d000-a", false);
  }

  private FakeDisk.Copy backUp() {
    fleet.scan("early", "d000", HOUR, "arrive");
    fleet.close(HOUR, "d000");
    fleet.settle();
    return fleet.member("d000-b").disk().copy();
  }

  /** Each restart raises the term, and adds nothing to the log. */
  private FakeDisk.Copy backUpAndRestart() {
    FakeDisk.Copy backup = backUp();
    for (int restart = 0; restart < 3; restart++) {
      fleet.member("d000-a").crash();
      fleet.member("d000-a").start();
      fleet.settle();
    }
    return backup;
  }

  private void assertThatLaterFactsSurvive(String node, FakeDisk.Copy old) {
    fleet.settle();
    fleet.scan("late", "d000", 3 * HOUR, "arrive");
    restartWith(node, old);
    assertThatBothAlertsCome();
  }

  private void restartWith(String node, FakeDisk.Copy old) {
    site("d000").forEach(member -> fleet.member(member).crash());
    fleet.member(node).restore(old);
    site("d000").forEach(member -> fleet.member(member).start());
  }

  private void assertThatBothAlertsCome() {
    fleet.settle();
    fleet.close(30 * HOUR, "d000");

    assertThat(fleet.answers("t0", missing))
        .containsExactlyInAnyOrder(
            List.of("early", "d000", HOUR), List.of("late", "d000", 3 * HOUR));
  }

  private static FakeDisk.Copy asRestored(FakeDisk.Copy backup) {
    var items = new TreeMap<>(backup.items());
    for (Batch.Edit edit : SiteBackup.restoring(items::get).edits()) {
      items.put(((Batch.Put) edit).key(), ((Batch.Put) edit).value());
    }
    return new FakeDisk.Copy(items);
  }
}

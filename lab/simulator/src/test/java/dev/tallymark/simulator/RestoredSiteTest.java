package dev.tallymark.simulator;

import static dev.tallymark.simulator.ScriptedFleet.HOUR;
import static dev.tallymark.simulator.ScriptedFleet.site;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.depot.Depot;
import dev.tallymark.depot.SourceState;
import dev.tallymark.depot.log.Log;
import dev.tallymark.depot.log.Streams;
import dev.tallymark.depot.pair.SiteBackup;
import dev.tallymark.engine.Values;
import dev.tallymark.fakes.FakeDisk;
import dev.tallymark.fakes.Machine;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.Batch;
import dev.tallymark.node.Envelope;
import dev.tallymark.node.Health;
import dev.tallymark.node.Topic;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.KnownSchema;
import dev.tallymark.node.fleet.LogPoint;
import dev.tallymark.node.fleet.LogTail;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.node.link.HeardPoints;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.TallyNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A site that was restored takes nothing until every twin has confirmed its log. */
class RestoredSiteTest {
  private static final List<String> TALLIES = List.of("t0", "t1");

  private ScriptedFleet fleet = new ScriptedFleet(1, 2, 1);
  private final Deployment missing = fleet.deploy("missing", ScriptedFleet.example("missing"));

  @ParameterizedTest
  @ValueSource(strings = {"d000-a", "d000-b"})
  void anOldBackupAcknowledgesNothingWhetherOrNotTheTallyNodesAreHeard(String node) {
    FakeDisk.Copy backup = backUp();
    fleet.close(2 * HOUR, "d000");
    fleet.settle();
    TALLIES.forEach(tally -> fleet.tally(tally).pause());
    restore(backup, node);

    assertThat(repliesToAScannerThatKeepsTrying()).noneMatch(Depot.Acked.class::isInstance);
    assertThat(health("d000-a")).asString().contains("restored", "[t0, t1]");

    TALLIES.forEach(tally -> fleet.tally(tally).resume());
    assertThat(repliesToAScannerThatKeepsTrying()).noneMatch(Depot.Acked.class::isInstance);
    assertThat(health("d000-a")).asString().contains("old copy");
    assertThat(fleet.tally("t0").node().troubles()).hasSize(1);
  }

  @Test
  void untilItHasTheCatalogItFillsItsLineWithNoAnswersThatItMustIgnore() {
    FakeDisk.Copy backup = backUp();
    fleet.catalog.setDown(true);
    restore(backup, "d000-a");
    var sent = new ArrayList<Envelope>();
    fleet.world.network().tap(sent::add);
    fleet.world.run(10_000);
    assertThat(sent)
        .filteredOn(one -> one.topic() == Topic.SEEN)
        .noneMatch(one -> one.from().equals("d000-a"));

    fleet.catalog.setDown(false);
    fleet.world.run(5_000);
    assertThat(health("d000-a")).isInstanceOf(Health.Serving.class);
  }

  @Test
  void aBackupFromBeforeAnotherDepotJoinedServes() {
    FakeDisk.Copy backup = backUp();
    long length = fleet.member("d000-a").node().log().length();
    fleet.catalog.apply(new Change.AddSite("d600", site("d600"), "a hash", false));
    fleet.startDepot("d600");
    fleet.world.run(10_000);
    assertThat(fleet.member("d000-a").node().log().length()).isGreaterThan(length);

    restore(backup, "d000-a");
    fleet.world.run(10_000);

    assertThat(health("d000-a")).isInstanceOf(Health.Serving.class);
    fleet.close(30 * HOUR, "d000", "d600");
    fleet.settle();
    assertThat(fleet.answers("t0", missing)).containsExactly(List.of("kept", "d000", HOUR));
  }

  @Test
  void theCatalogRefusesATailThatNoDepotWouldReport() {
    var forged = new LogTail(List.of(LogTail.Step.of(LogPoint.START, new byte[1 << 20])));

    assertThat(new ScriptedFleet(1, 1, 1).catalog.apply(new Change.ReportTail("d000", forged)))
        .isEqualTo(Catalog.Outcome.REFUSED);
  }

  @Test
  void aBackupFromAfterACloseAheadServesThoughFactsWereDueToExpire() {
    fleet.scan("old", "d000", 1, "arrive");
    FakeDisk.Copy backup = closeAheadAndBackUp();
    fleet.catalog.apply(new Change.Retain(OptionalLong.of(2 * HOUR), OptionalLong.empty()));
    assertThatTheLogRestsFor(40_000);
    restore(backup, "d000-a");
    fleet.settle();
    assertThat(health("d000-a")).isInstanceOf(Health.Serving.class);

    fleet.scan("new", "d000", 20 * HOUR + 1, "arrive");
    fleet.world.run(40_000);
    assertThat(fleet.member("d000-a").node().log().start()).as("once it goes on").isPositive();
  }

  @Test
  void andThoughTheSchemaHasGrown() {
    FakeDisk.Copy backup = closeAheadAndBackUp();
    growSchema();
    assertThatTheLogRestsFor(15_000);
    restore(backup, "d000-a");
    fleet.settle();

    assertThat(health("d000-a")).isInstanceOf(Health.Serving.class);
    fleet.scan("new", "d000", 20 * HOUR + 1, "arrive");
    fleet.close(50 * HOUR, "d000");
    fleet.settle();
    assertThat(fleet.answers("t0", missing)).hasSize(1);
  }

  @Test
  void andThoughItHasLetADepotJoin() {
    FakeDisk.Copy backup = closeAheadAndBackUp();
    fleet.catalog.apply(new Change.AddSite("d001", site("d001"), "a hash"));
    fleet.startDepot("d001");
    fleet.world.run(30_000);
    restore(backup, "d000-a");
    fleet.settle();

    assertThat(health("d000-a"))
        .as("the site that was restored")
        .isInstanceOf(Health.Serving.class);
  }

  @Test
  void andThoughItHasClosedForEverAndExpiredFacts() {
    fleet = new ScriptedFleet(2, 2, 1);
    fleet.deploy("missing", missing.source());
    fleet.scan("old", "d000", 1, "arrive");
    fleet.scan("later", "d001", 50 * HOUR, "arrive");
    fleet.world.setWallMillis(100 * HOUR);
    fleet.close(99 * HOUR, "d000", "d001");
    fleet.close(Time.FOR_EVER, "d000");
    fleet.settle();
    FakeDisk.Copy backup = fleet.member("d000-a").disk().copy();
    fleet.catalog.apply(new Change.Retain(OptionalLong.of(2 * HOUR), OptionalLong.empty()));
    fleet.world.run(60_000);
    assertThat(fleet.member("d000-a").node().log().start()).as("facts have expired").isPositive();
    restore(backup, "d000-a");
    fleet.settle();

    assertThat(health("d000-a"))
        .as("the site that had closed for ever")
        .isInstanceOf(Health.Serving.class);
  }

  @Test
  void andThoughItsAllowanceHasBeenSet() {
    FakeDisk.Copy backup = closeAheadAndBackUp();
    fleet.member("d000-a").call(node -> node.setClock(OptionalLong.of(3_000), _ -> {}));
    fleet.world.run(15_000);
    restore(backup, "d000-a");
    fleet.settle();

    assertThat(health("d000-a"))
        .as("the site whose clock was set")
        .isInstanceOf(Health.Serving.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"d000-a", "d000-b"})
  void andAfterSeveralSuchEntriesOfWhichItLosesNone(String node) {
    fleet.scan("kept", "d000", HOUR, "arrive");
    FakeDisk.Copy backup = closeAheadAndBackUp();
    for (long allowance : List.of(3_000L, 4_000L)) {
      fleet.member("d000-a").call(it -> it.setClock(OptionalLong.of(allowance), _ -> {}));
      fleet
          .member("d000-a")
          .call(
              it ->
                  it.changeSources(
                      SourceState.ofNotes(Map.of("topic", "id" + allowance)), _ -> {}));
      fleet.world.run(5_000);
      fleet.member("d000-a").crash();
      fleet.member("d000-a").start();
      fleet.settle();
    }
    restore(backup, node);
    for (int look = 0; look < 100; look++) {
      fleet.world.run(100);
      assertThat(health("d000-a")).asString().doesNotContain("old copy");
    }

    assertThat(fleet.member("d000-a").node().closeAllowanceMillis()).hasValue(4_000);
    var replies = new ArrayList<Depot.Reply>();
    fleet.member("d000-a").call(it -> it.changeSources(SourceState.NONE, replies::add));
    fleet.settle();
    assertThat(replies)
        .containsExactly(
            new Depot.Sources(SourceState.ofNotes(Map.of("topic", "id4000")).atRevision(2)));
    fleet.world.setWallMillis(30 * HOUR);
    fleet.world.run(20_000);
    assertThat(fleet.answers("t0", missing)).containsExactly(List.of("kept", "d000", HOUR));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRestartAfterTheSchemaHasGrownDoesNotMakeABackupOld(boolean hasLeft) {
    growSchema();
    fleet.scan("kept", "d000", HOUR, "arrive");
    fleet.close(hasLeft ? Time.FOR_EVER : HOUR, "d000");
    fleet.settle();
    FakeDisk.Copy backup = fleet.member("d000-a").disk().copy();
    site("d000").forEach(member -> fleet.member(member).crash());
    site("d000").forEach(member -> fleet.member(member).start());
    fleet.world.run(15_000);
    restore(backup, "d000-a");
    fleet.settle();

    assertThat(health("d000-a")).isInstanceOf(Health.Serving.class);
  }

  @Test
  void andThoughItHasClosedForEverAndSavedAProgramsState() {
    restoreARetiredSiteAfterAnExpiry(1);
  }

  @Test
  void howeverManyProgramsKeptStateThere() {
    restoreARetiredSiteAfterAnExpiry(1_000);
  }

  private void restoreARetiredSiteAfterAnExpiry(int programs) {
    fleet = new ScriptedFleet(2, 2, 1);
    for (int i = 1; i < programs; i++) {
      fleet.catalog.apply(new Change.AddProgram("dwell" + i, ExpiryTest.DWELL, 0, true));
    }
    Deployment dwell = fleet.deploy("dwell", ExpiryTest.DWELL);
    fleet.scan("old", "d000", 1, "arrive");
    fleet.scan("later", "d001", 50 * HOUR, "arrive");
    fleet.world.setWallMillis(100 * HOUR);
    fleet.close(99 * HOUR, "d000", "d001");
    fleet.close(Time.FOR_EVER, "d000");
    fleet.settle();
    FakeDisk.Copy backup = fleet.member("d000-a").disk().copy();
    fleet.catalog.apply(new Change.Retain(OptionalLong.of(2 * HOUR), OptionalLong.empty()));
    fleet.world.run(60_000);
    assertThat(fleet.member("d000-a").node().log().start()).as("facts have expired").isPositive();
    restore(backup, "d000-a");
    fleet.settle();

    assertThat(health("d000-a"))
        .as("the site that had saved a program's state")
        .isInstanceOf(Health.Serving.class);
    fleet.close(100 * HOUR, "d001");
    fleet.settle();
    assertThat(fleet.progressOf("t0", dwell)).isEqualTo(100 * HOUR);
    assertThat(fleet.tally("t0").node().suspended(dwell)).isEmpty();
  }

  @Test
  void butNotIfAFactCameBetweenThem() {
    FakeDisk.Copy backup = closeAheadAndBackUp();
    fleet
        .member("d000-a")
        .call(node -> node.changeSources(SourceState.ofNotes(Map.of("topic", "one")), _ -> {}));
    fleet.settle();
    fleet.scan("new", "d000", 20 * HOUR + 1, "arrive");
    fleet
        .member("d000-a")
        .call(node -> node.changeSources(SourceState.ofNotes(Map.of("topic", "two")), _ -> {}));
    fleet.settle();
    restore(backup, "d000-a");
    fleet.settle();

    assertThat(health("d000-a")).asString().contains("old copy");
  }

  /**
   * It may have seen more of the log than the others, so only the operator can give it up. The move
   * cannot end: it lacks its new twin, or the close ahead has run out and the depot is not heard.
   */
  @ParameterizedTest
  @CsvSource({"t1, 21", "t2, 21", "t2, 10"})
  void aLostTwinOfAShardThatIsMovingIsAwaitedUntilItIsRemoved(String lost, int hour) {
    fleet.catalog.apply(new Change.AddTally("t2"));
    fleet.startTally("t2");
    FakeDisk.Copy backup = closeAheadAndBackUp();
    site("d000").forEach(member -> fleet.member(member).crash());
    fleet.world.setWallMillis(hour * HOUR);
    fleet.catalog.apply(new Change.PlaceShard(0, List.of("t0", "t2")));
    fleet.tally(lost).crash();
    restore(backup, "d000-a");
    fleet.world.run(30_000);
    assertThat(health("d000-a")).asString().contains("restored", "[" + lost + "]");

    fleet.tally("t0").node().releasesOf(lost).forEach(fleet.catalog::apply);
    fleet.catalog.apply(new Change.RemoveTally(lost));
    fleet.settle();

    assertThat(health("d000-a")).isInstanceOf(Health.Serving.class);
  }

  @Test
  void aLostTwinThatIsLeavingIsAwaitedUntilTheMoveEnds() {
    restoreWhileAMoveEnds(true);
  }

  @Test
  void anOldBackupDoesNotServeOnceTheMoveHasEnded() {
    restoreWhileAMoveEnds(false);
  }

  /** While a close ahead lasts, the catalog knows the log's end, so a move needs no depot. */
  private void restoreWhileAMoveEnds(boolean isWhole) {
    fleet.catalog.apply(new Change.AddTally("t2"));
    fleet.startTally("t2");
    FakeDisk.Copy old = backUp();
    fleet.scan("later", "d000", 2 * HOUR, "arrive");
    FakeDisk.Copy whole = closeAheadAndBackUp();
    site("d000").forEach(member -> fleet.member(member).crash());
    fleet.tally("t2").pause();
    fleet.catalog.apply(new Change.PlaceShard(0, List.of("t0", "t2")));
    fleet.tally("t1").crash();
    restore(isWhole ? whole : old, "d000-a");
    fleet.world.run(5_000);
    assertThat(health("d000-a")).asString().contains(isWhole ? "[t1, t2]" : "old copy");

    fleet.tally("t2").resume();
    for (int step = 0; step < 3_000 && twins().contains("t1"); step++) {
      assertThat(health("d000-a")).isNotInstanceOf(Health.Serving.class);
      fleet.world.run(10);
    }
    assertThat(twins()).containsExactly("t0", "t2");
    fleet.settle();

    assertThat(health("d000-a")).asString().contains(isWhole ? "Serving" : "old copy");
  }

  private List<String> twins() {
    return fleet.catalog.fleet().shards().getFirst();
  }

  private void growSchema() {
    String grown =
        ScriptedFleet.example("../schema").replace(" blinded", "") + ".static extra(a: symbol)\n";
    var known = new KnownSchema(ScriptedFleet.SCHEMA);
    fleet.catalog.apply(
        new Change.ExtendSchema(
            known
                .changes()
                .followedBy(new Source("schema.dl", grown), known.newest())
                .orElseThrow()));
  }

  private void assertThatTheLogRestsFor(long millis) {
    long length = fleet.member("d000-a").node().log().length();
    fleet.world.run(millis);
    assertThat(fleet.member("d000-a").node().log().length()).isEqualTo(length);
  }

  private FakeDisk.Copy closeAheadAndBackUp() {
    fleet.world.setWallMillis(10 * HOUR);
    fleet.close(9 * HOUR, "d000");
    fleet.closeAhead(20 * HOUR, "d000");
    return fleet.member("d000-a").disk().copy();
  }

  @ParameterizedTest
  @ValueSource(strings = {"at once", "one by one", "while the third node is down"})
  void anOldBackupIsFoundOutAfterBothTwinsHaveLostTheirDisks(String how) {
    FakeDisk.Copy backup = loseTheSiteAsAThirdNodeGetsAnAnswer();

    switch (how) {
      case "at once" -> TALLIES.forEach(fleet::wipeAndStart);
      case "one by one" -> {
        for (String node : List.of("t0", "t1", "t2")) {
          fleet.wipeAndStart(node);
          fleet.world.run(1_000);
        }
      }
      default -> {
        fleet.tally("t2").crash();
        TALLIES.forEach(fleet::wipeAndStart);
        fleet.world.after(8_000, fleet.tally("t2")::start);
      }
    }
    restore(backup, "d000-a");

    assertThat(repliesToAScannerThatKeepsTrying()).noneMatch(Depot.Acked.class::isInstance);
    assertThat(health("d000-a")).asString().contains("old copy");
  }

  @Test
  void anOldBackupWaitsForTheOnlyNodeThatKnowsMore() {
    FakeDisk.Copy backup = loseTheSiteAsAThirdNodeGetsAnAnswer();
    fleet.tally("t2").crash();
    TALLIES.forEach(fleet::wipeAndStart);
    restore(backup, "d000-a");
    fleet.world.run(60_000);

    assertThat(repliesToAScannerThatKeepsTrying()).noneMatch(Depot.Acked.class::isInstance);
    assertThat(health("d000-a")).asString().contains("t2");
    fleet.tally("t2").start();
    fleet.settle();
    assertThat(health("d000-a")).asString().contains("old copy");
  }

  @Test
  void soAreRolledBackMachinesOnceTheOnlyNodeThatKnowsMoreIsBack() {
    FakeDisk.Copy old = loseTheSiteAsAThirdNodeGetsAnAnswer();
    fleet.tally("t2").crash();
    TALLIES.forEach(fleet::wipeAndStart);
    site("d000").forEach(member -> fleet.member(member).restore(old));
    site("d000").forEach(member -> fleet.member(member).start());
    fleet.settle();

    fleet.tally("t2").start();
    fleet.settle();

    assertThat(health("d000-a")).asString().contains("old copy");
  }

  /** Gives a backup that lacks the close on which the answer rests. */
  private FakeDisk.Copy loseTheSiteAsAThirdNodeGetsAnAnswer() {
    fleet = new ScriptedFleet(1, 3, 1);
    Deployment program = fleet.deploy("missing", missing.source());
    FakeDisk.Copy backup = backUp();
    fleet.member("d000-a").call(node -> node.close(26 * HOUR, Depot.ALL_STREAMS, _ -> {}));
    for (int look = 0;
        ScriptedFleet.rowsOf(fleet.events("t2", program, Optional.empty())).isEmpty();
        look++) {
      assertThat(look).isLessThan(1_000);
      fleet.world.run(5);
    }
    site("d000").forEach(member -> fleet.member(member).crash());
    return backup;
  }

  @Test
  void anOldDiskThatStoppedRightAfterAnAcknowledgementWarnsOfItForGood() {
    FakeDisk.Copy backup = backUp();
    Runnable connect = fleet.world.network().cut(site("d000"), TALLIES);
    fleet.scan("acknowledged", "d000", 2 * HOUR, "arrive");
    FakeDisk.Copy old = fleet.member("d000-b").disk().copy();
    restore(backup, "d000-a");
    fleet.settle();
    connect.run();
    fleet.scan("new", "d000", 3 * HOUR, "arrive");
    fleet.close(4 * HOUR, "d000");
    fleet.settle();

    fleet.member("d000-b").restore(old);
    for (int start = 0; start < 2; start++) {
      fleet.member("d000-b").start();
      fleet.world.run(15_000);
      assertThat(fleet.member("d000-b").node().warning()).asString().contains("--set-aside");
      fleet.member("d000-b").crash();
    }
    assertThat(fleet.member("d000-a").node().warning()).isEmpty();
  }

  @Test
  void theWordOfOneTwinIsNotEnough() {
    FakeDisk.Copy backup = backUp();
    fleet.tally("t0").crash();
    fleet.close(2 * HOUR, "d000");
    fleet.settle();
    fleet.tally("t1").crash();
    fleet.tally("t0").start();
    restore(backup, "d000-a");

    assertThat(repliesToAScannerThatKeepsTrying()).noneMatch(Depot.Acked.class::isInstance);
  }

  @Test
  void aPartnerThatHasCopiedTheBackupDoesNotVouchForIt() {
    FakeDisk.Copy evenOlder = fleet.member("d000-a").disk().copy();
    FakeDisk.Copy backup = backUp();
    fleet.close(2 * HOUR, "d000");
    fleet.settle();
    TALLIES.forEach(tally -> fleet.tally(tally).pause());
    fleet.member("d000-a").restore(evenOlder);
    fleet.member("d000-b").restore(asRestored(backup));
    site("d000").forEach(member -> fleet.member(member).start());
    fleet.settle();
    fleet.member("d000-a").crash();
    fleet.member("d000-a").start();

    assertThat(repliesToAScannerThatKeepsTrying()).noneMatch(Depot.Acked.class::isInstance);
  }

  @ParameterizedTest
  @ValueSource(strings = {"d000-a", "d000-b"})
  void aWholeBackupServesAndIsThenAnOrdinarySite(String node) {
    restore(backUp(), node);
    fleet.close(26 * HOUR, "d000");
    assertThat(fleet.answers("t0", missing)).containsExactly(List.of("kept", "d000", HOUR));

    TALLIES.forEach(tally -> fleet.tally(tally).crash());
    site("d000").forEach(member -> fleet.member(member).powerCut());
    site("d000").forEach(member -> fleet.member(member).start());
    fleet.settle();
    assertThat(health("d000-a")).isEqualTo(new Health.Serving());
  }

  @ParameterizedTest
  @ValueSource(strings = {"open", "closed ahead", "closed for ever", "with a twin lost"})
  void aWholeBackupServesBesideSeveralLanesAndShards(String how) {
    fleet = new ScriptedFleet(2, 4, 2);
    for (Priority lane : Priority.BY_PRIORITY) {
      var add = new Change.AddProgram(lane.word(), ScriptedFleet.example("missing"), 0, true);
      fleet.catalog.apply(add.with(add.options().withPriority(lane)));
    }
    FakeDisk.Copy backup = backUp();
    switch (how) {
      case "closed ahead" -> fleet.closeAhead(50 * HOUR, "d000");
      case "closed for ever" -> fleet.close(Time.FOR_EVER, "d000");
      case "with a twin lost" -> fleet.tally("t1").crash();
      default -> {}
    }
    if (how.startsWith("closed")) {
      fleet.world.run(120_000);
      backup = fleet.member("d000-b").disk().copy();
    }
    restore(backup, "d000-a");
    fleet.world.run(120_000);
    if (how.equals("with a twin lost")) {
      assertThat(health("d000-a")).asString().contains("the tally nodes [t1]");
      fleet.wipeAndStart("t1");
      fleet.settle();
    }

    assertThat(health("d000-a")).isEqualTo(new Health.Serving());
  }

  @Test
  void besideAPartnerThatHasTheLogItNeedsNobodysWord() {
    FakeDisk.Copy backup = backUp();
    TALLIES.forEach(tally -> fleet.tally(tally).crash());
    fleet.member("d000-a").restore(asRestored(backup));
    fleet.member("d000-a").start();
    fleet.settle();

    assertThat(health("d000-a")).isEqualTo(new Health.Serving());
  }

  @Test
  void machinesThatWereRolledBackWholeAcknowledgeNothingIfTheirLineIsUp() {
    FakeDisk.Copy old = backUp();
    fleet.close(2 * HOUR, "d000");
    fleet.settle();
    Runnable connect = fleet.world.network().cut(site("d000"), TALLIES);
    fleet.world.after(1_000, connect);
    site("d000").forEach(member -> fleet.member(member).restore(old));
    site("d000").forEach(member -> fleet.member(member).start());

    assertThat(repliesToAScannerThatKeepsTrying()).noneMatch(Depot.Acked.class::isInstance);
    assertThat(health("d000-a")).asString().contains("old copy");
  }

  /** The simulator's seed 20029603. */
  @Test
  void unlessTheCatalogHasAllThatTheyLackAndTheyGoOnWithTheSameLog() {
    FakeDisk.Copy old = closeAheadAndBackUp();
    fleet.member("d000-a").call(node -> node.setClock(OptionalLong.empty(), _ -> {}));
    fleet.world.run(15_000);
    var log = fleet.member("d000-a").node().log();
    var end = log.prefix(log.length());
    site("d000").forEach(member -> fleet.member(member).restore(old));
    site("d000").forEach(member -> fleet.member(member).start());
    fleet.world.run(15_000);

    assertThat(health("d000-a")).isInstanceOf(Health.Serving.class);
    assertThat(fleet.member("d000-a").node().log().prefix(end.position())).isEqualTo(end);
  }

  @Test
  void andTheyStopOnceALineThatWasDownIsBack() {
    FakeDisk.Copy old = backUp();
    fleet.close(2 * HOUR, "d000");
    fleet.settle();
    Runnable connect = fleet.world.network().cut(site("d000"), TALLIES);
    site("d000").forEach(member -> fleet.member(member).restore(old));
    site("d000").forEach(member -> fleet.member(member).start());
    fleet.world.run(5_000);
    connect.run();
    fleet.world.run(15_000);

    assertThat(health("d000-a")).asString().contains("old copy");
  }

  @Test
  void aSiteThatStartsWhileItIsCutOffRefusesNoCall() {
    backUp();
    fleet.world.network().cut(site("d000"), TALLIES);
    site("d000").forEach(member -> fleet.member(member).powerCut());
    site("d000").forEach(member -> fleet.member(member).start());

    assertThat(repliesToAScannerThatKeepsTrying()).allMatch(Depot.Acked.class::isInstance);
  }

  /** Nothing tells these machines from those of the last test, so they serve too. */
  @Test
  void whatRolledBackMachinesTookWhileCutOffStaysOnBothDisks() {
    FakeDisk.Copy old = backUp();
    fleet.close(2 * HOUR, "d000");
    fleet.settle();
    TALLIES.forEach(tally -> fleet.tally(tally).pause());
    site("d000").forEach(member -> fleet.member(member).restore(old));
    site("d000").forEach(member -> fleet.member(member).start());

    assertThat(repliesToAScannerThatKeepsTrying()).anyMatch(Depot.Acked.class::isInstance);
    TALLIES.forEach(tally -> fleet.tally(tally).resume());
    fleet.world.run(15_000);

    assertThat(health("d000-a")).asString().contains("old copy");
    assertThat(repliesToAScannerThatKeepsTrying()).noneMatch(Depot.Acked.class::isInstance);
    for (String member : site("d000")) {
      var disk = FakeDisk.viewOf(fleet.member(member).disk().copy());
      assertThat(SiteBackup.objection(disk::get, member)).isEmpty();
      assertThat(
              OldDiskAfterRestoreTest.parcelsIn(new Log(disk, new Streams(ScriptedFleet.SCHEMA))))
          .containsExactly("kept", "new");
    }
  }

  @Test
  void rolledBackMachinesWaitForTheOnlyTallyNodeThatKnowsBetter() {
    rollBackPastWhatOnlyT1HasSeen();

    assertThat(repliesToAScannerThatKeepsTrying()).noneMatch(Depot.Acked.class::isInstance);
    assertThat(health("d000-a")).asString().contains("rebooted", "[t1]");

    fleet.tally("t1").start();
    fleet.world.run(15_000);
    assertThat(health("d000-a")).asString().contains("old copy");
  }

  @Test
  void andStillDoOnceTheirHostsVouchForThemAgain() {
    rollBackPastWhatOnlyT1HasSeen();
    for (String member : site("d000")) {
      fleet.member(member).crash();
      fleet.member(member).disk().markCurrent();
      fleet.member(member).start();
    }

    assertThat(repliesToAScannerThatKeepsTrying()).noneMatch(Depot.Acked.class::isInstance);
  }

  @Test
  void rolledBackMachinesDoNotTakeASlowLineForNone() {
    FakeDisk.Copy old = backUp();
    fleet.close(2 * HOUR, "d000");
    fleet.world.run(3_000);
    site("d000").forEach(member -> fleet.member(member).restore(old));
    site("d000").forEach(member -> fleet.catalog.setCutOff(member, true));
    fleet
        .world
        .network()
        .delay(
            message ->
                TALLIES.contains(message.from()) && site("d000").contains(message.to())
                    ? 8_000
                    : 0);
    site("d000").forEach(member -> fleet.member(member).start());

    assertThat(repliesToAScannerThatKeepsTrying()).noneMatch(Depot.Acked.class::isInstance);
  }

  private void rollBackPastWhatOnlyT1HasSeen() {
    FakeDisk.Copy old = backUp();
    fleet.tally("t0").crash();
    fleet.close(2 * HOUR, "d000");
    fleet.world.run(3_000);
    fleet.tally("t1").crash();
    site("d000").forEach(member -> fleet.member(member).restore(old));
    fleet.tally("t0").start();
    site("d000").forEach(member -> fleet.member(member).start());
    fleet.world.run(30_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void oneDeadTallyNodeDoesNotStopARebootedSite(boolean diedFirst) {
    backUp();
    if (diedFirst) {
      fleet.tally("t1").crash();
      fleet.close(HOUR, "d000");
      fleet.world.run(30_000);
    }
    site("d000").forEach(member -> fleet.member(member).powerCut());
    fleet.world.run(60_000);
    fleet.tally("t1").crash();
    site("d000").forEach(member -> fleet.member(member).start());

    assertThat(repliesToAScannerThatKeepsTrying()).allMatch(Depot.Acked.class::isInstance);
  }

  @Test
  void norDoShortPausesOfTheOtherWhileTheSiteIsOff() {
    switchOffBesideADeadNode();
    for (int pause = 0; pause < 40; pause++) {
      fleet.tally("t0").pause();
      fleet.world.run(2_000);
      fleet.tally("t0").resume();
      fleet.world.run(100 + 30 * pause);
    }
    site("d000").forEach(member -> fleet.member(member).start());

    assertThat(repliesToAScannerThatKeepsTrying()).allMatch(Depot.Acked.class::isInstance);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void norDoLongPausesOrRestartsOfTheOthersInTurn(boolean restart) {
    fleet = new ScriptedFleet(1, 3, 1);
    switchOffBesideADeadNode();
    for (String node : List.of("t0", "t2", "t0", "t2")) {
      Machine<TallyNode> machine = fleet.tally(node);
      Runnable mend = fleet.world.network().lose(message -> message.to().equals(node));
      Runnable stop = restart ? machine::crash : machine::pause;
      Runnable goOn = restart ? machine::start : machine::resume;
      stop.run();
      fleet.world.run(12_000);
      mend.run();
      goOn.run();
      fleet.world.run(3_000);
    }
    site("d000").forEach(member -> fleet.member(member).start());

    assertThat(repliesToAScannerThatKeepsTrying()).allMatch(Depot.Acked.class::isInstance);
  }

  private void switchOffBesideADeadNode() {
    backUp();
    fleet.tally("t1").crash();
    fleet.close(HOUR, "d000");
    fleet.world.run(30_000);
    site("d000").forEach(member -> fleet.member(member).powerCut());
  }

  @Test
  @KnownBug("after a pause that lost no message")
  void norDoesAPauseOfTheOtherWhileTheSiteIsOff() {
    switchOffBesideADeadNode();
    fleet.tally("t0").pause();
    fleet.world.run(12_000);
    fleet.tally("t0").resume();
    fleet.world.run(48_000);
    site("d000").forEach(member -> fleet.member(member).start());

    assertThat(repliesToAScannerThatKeepsTrying())
        .as("after a pause that lost no message")
        .allMatch(Depot.Acked.class::isInstance);
  }

  @Test
  void twoDo() {
    fleet = new ScriptedFleet(1, 3, 1);
    backUp();
    TALLIES.forEach(tally -> fleet.tally(tally).crash());
    site("d000").forEach(member -> fleet.member(member).powerCut());
    site("d000").forEach(member -> fleet.member(member).start());

    assertThat(repliesToAScannerThatKeepsTrying()).noneMatch(Depot.Acked.class::isInstance);
    assertThat(health("d000-a")).asString().contains("[t0, t1]");
  }

  @Test
  void aTallyNodeThatHasStoodStillDoesNotSpeakForADeadOne() {
    FakeDisk.Copy old = backUp();
    fleet.tally("t0").pause();
    Runnable mend = fleet.world.network().lose(message -> message.to().equals("t0"));
    fleet.close(2 * HOUR, "d000");
    fleet.world.run(15_000);
    fleet.tally("t1").crash();
    site("d000").forEach(member -> fleet.member(member).restore(old));
    fleet.world.run(1_000);
    mend.run();
    fleet.tally("t0").resume();
    site("d000").forEach(member -> fleet.member(member).start());

    assertThat(repliesToAScannerThatKeepsTrying()).noneMatch(Depot.Acked.class::isInstance);
  }

  @Test
  void norByAWatchThatWasHandedOverBeforeItStoodStill() {
    FakeDisk.Copy old = backUp();
    var handedOver = new ArrayList<Envelope>();
    fleet
        .world
        .network()
        .tap(
            sent -> {
              if (sent.topic() == Topic.POINTS && sent.to().equals("t0")) {
                HeardPoints.decode(sent.body()).watch().ifPresent(_ -> handedOver.add(sent));
              }
            });
    fleet.tally("t0").crash();
    fleet.tally("t0").start();
    fleet.world.run(5_000);
    List<Envelope> stale = List.copyOf(handedOver);
    assertThat(stale).isNotEmpty();
    fleet.tally("t0").pause();
    Runnable mend = fleet.world.network().lose(message -> message.to().equals("t0"));
    fleet.close(2 * HOUR, "d000");
    fleet.world.run(15_000);
    fleet.tally("t1").crash();
    site("d000").forEach(member -> fleet.member(member).restore(old));
    fleet.world.run(1_000);
    mend.run();
    fleet.tally("t0").resume();
    stale.forEach(fleet.world.network()::replay);
    site("d000").forEach(member -> fleet.member(member).start());

    assertThat(repliesToAScannerThatKeepsTrying()).noneMatch(Depot.Acked.class::isInstance);
  }

  /** The twin's word of the close never comes, so only the site's own report shows it. */
  @Test
  void norDoesOneThatWasToldOfMoreThanTheLogHas() {
    fleet = new ScriptedFleet(1, 3, 1);
    FakeDisk.Copy old = backUp();
    fleet.tally("t0").crash();
    fleet.world.network().cut(List.of("t1"), List.of("t0", "t2"));
    fleet.close(2 * HOUR, "d000");
    fleet.world.run(7_000);
    fleet.tally("t1").crash();
    site("d000").forEach(member -> fleet.member(member).restore(old));
    fleet.tally("t0").start();
    site("d000").forEach(member -> fleet.member(member).start());

    assertThat(repliesToAScannerThatKeepsTrying()).noneMatch(Depot.Acked.class::isInstance);
  }

  /** As when the power fails at the centre too. */
  private void rebootTheSiteAndRestart(List<String> tallies) {
    site("d000").forEach(member -> fleet.member(member).powerCut());
    tallies.forEach(tally -> fleet.tally(tally).crash());
    fleet.world.run(1_000);
    tallies.forEach(tally -> fleet.tally(tally).start());
    site("d000").forEach(member -> fleet.member(member).start());
  }

  @Test
  void withNoQuorumARebootedSiteAlsoWaitsForANodeThatOnlyTheOthersKnowOf() {
    backUp();
    site("d000").forEach(member -> fleet.catalog.setCutOff(member, true));
    fleet.catalog.apply(new Change.AddTally("t2"));
    fleet.world.run(1_000);
    rebootTheSiteAndRestart(TALLIES);

    assertThat(repliesToAScannerThatKeepsTrying()).noneMatch(Depot.Acked.class::isInstance);
    assertThat(health("d000-a")).asString().contains("[t2]");
  }

  @Test
  void aSiteThatWaitsAfterARebootServesOnceItIsCutOff() {
    backUp();
    fleet.tally("t1").crash();
    rebootTheSiteAndRestart(List.of("t0"));
    fleet.world.run(5_000);
    assertThat(health("d000-a")).asString().contains("[t1]");

    fleet.world.network().cut(site("d000"), TALLIES);
    fleet.world.run(16_000);
    assertThat(repliesToAScannerThatKeepsTrying()).allMatch(Depot.Acked.class::isInstance);
  }

  @Test
  void aSiteWithOneMachineThatHasNotRebootedWaitsForNoTallyNode() {
    backUp();
    fleet.tally("t1").crash();
    fleet.member("d000-a").powerCut();
    fleet.member("d000-b").crash();
    fleet.tally("t0").crash();
    fleet.tally("t0").start();
    site("d000").forEach(member -> fleet.member(member).start());

    assertThat(repliesToAScannerThatKeepsTrying()).allMatch(Depot.Acked.class::isInstance);
  }

  /** To the site, this is a power cut with its line down. */
  @Test
  @KnownBug("Acked")
  void rolledBackMachinesAcknowledgeNothingWhileEveryTallyNodeIsDown() {
    FakeDisk.Copy replicas = backUp();
    FakeDisk.Copy owners = fleet.member("d000-a").disk().copy();
    fleet.close(2 * HOUR, "d000");
    fleet.settle();
    TALLIES.forEach(tally -> fleet.tally(tally).crash());
    fleet.member("d000-a").restore(owners);
    fleet.member("d000-b").restore(replicas);
    site("d000").forEach(member -> fleet.member(member).start());
    fleet.world.run(60_000);

    assertThat(repliesToAScannerThatKeepsTrying()).noneMatch(Depot.Acked.class::isInstance);
  }

  private FakeDisk.Copy backUp() {
    fleet.scan("kept", "d000", HOUR, "arrive");
    fleet.close(HOUR, "d000");
    fleet.settle();
    return fleet.member("d000-b").disk().copy();
  }

  private void restore(FakeDisk.Copy backup, String node) {
    site("d000").forEach(member -> fleet.member(member).wipe());
    fleet.member(node).restore(asRestored(backup));
    site("d000").forEach(member -> fleet.member(member).start());
  }

  private static FakeDisk.Copy asRestored(FakeDisk.Copy backup) {
    var items = new TreeMap<>(backup.items());
    for (Batch.Edit edit : SiteBackup.restoring(items::get).edits()) {
      items.put(((Batch.Put) edit).key(), ((Batch.Put) edit).value());
    }
    return new FakeDisk.Copy(items);
  }

  private List<Depot.Reply> repliesToAScannerThatKeepsTrying() {
    var rows = List.of(Values.encode(List.of("new", "d000", HOUR + 1, "r", "arrive", 0L, "s")));
    var replies = new ArrayList<Depot.Reply>();
    for (int attempt = 0; attempt < 100; attempt++) {
      fleet.member("d000-a").call(node -> node.append(0, rows, false, replies::add));
      fleet.world.run(100);
    }
    assertThat(replies).isNotEmpty();
    return replies;
  }

  private Health health(String node) {
    return fleet.member(node).node().health();
  }
}

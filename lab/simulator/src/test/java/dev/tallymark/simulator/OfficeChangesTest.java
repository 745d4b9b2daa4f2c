package dev.tallymark.simulator;

import static dev.tallymark.simulator.OfficeFleet.OFFICE;
import static dev.tallymark.simulator.OfficeWriter.dated;
import static dev.tallymark.simulator.OfficeWriter.linesOf;
import static dev.tallymark.simulator.OfficeWriter.undated;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.depot.CommittedLog;
import dev.tallymark.depot.Depot;
import dev.tallymark.depot.Entry;
import dev.tallymark.depot.SnapshotOutcome;
import dev.tallymark.depot.SnapshotStep;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.simulator.ReferenceModel.Line;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** How the office takes snapshots, repeats and a source's records, one rule at a time. */
class OfficeChangesTest {
  /** So many keys take several entries of the log. */
  private static final int MANY = 40_000;

  private static final String TIERS_AT_102 =
      """
      .decl o(k: symbol, n: number)
      .output o
      o(k, n) :- (k = "monday"; k = "tuesday"), n = count : { account{tier: k} @ 102 }.
      """;

  private final OfficeFleet fleet = new OfficeFleet(1, 1, 2, 1).withOffice();
  private final OfficeWriter office = new OfficeWriter(fleet);

  @Test
  void aRepeatOfAnyOfARequestsLinesUndoesNothing() {
    office.post(
        "first", undated("ann", "basic"), undated("ann", "gold"), dated("bob", 500, "gold"));
    fleet.close(100, OFFICE);
    assertThat(office.post("second", undated("ann", ""), undated("bob", "")))
        .isEqualTo(new Depot.Acked(2, List.of(), List.of(), 1));
    restartBoth();
    office.post("first", undated("ann", "gold"));
    office.post("first", dated("bob", 500, "gold"), undated("ann", "basic"));
    fleet.close(1_000, OFFICE);
    assertThat(office.current()).isEmpty();
  }

  @Test
  void aSenderThatNumbersItsLinesMaySayTheSameAgain() {
    List<Line> lines =
        List.of(undated("ann", "gold"), undated("ann", "basic"), undated("ann", "gold"));
    IntStream.range(0, 3)
        .forEach(i -> office.post("key", OptionalLong.of(i), lines.subList(i, i + 1)));
    assertThat(office.current()).isEqualTo(Map.of("ann", "gold"));
    office.post("other", undated("ann", ""));
    office.post("key", OptionalLong.of(0), lines);
    assertThat(office.current()).isEmpty();
  }

  @Test
  void aRequestsLastLineCountsEvenIfItCameFirst() {
    office.post("key", undated("ann", "gold"));
    office.post("key", undated("ann", "basic"), undated("ann", "gold"));
    assertThat(office.current()).isEqualTo(Map.of("ann", "gold"));
  }

  @Test
  void aSourcesLateChangesTakeEffectInOrderUnlessTheKeyHasALaterOne() {
    office.post("by hand", dated("bob", 90, "silver"));
    fleet.close(100, OFFICE);
    office.fromSource("one", List.of(dated("ann", 50, "basic"), dated("bob", 50, "basic")));
    fleet.close(200, OFFICE);
    office.fromSource("two", List.of(dated("ann", 60, "gold"), dated("ann", 55, "silver")));
    assertThat(office.current()).isEqualTo(Map.of("ann", "gold", "bob", "silver"));
    assertThat(office.post("three", dated("cy", 50, "gold"))).isEqualTo(new Depot.Late(List.of(0)));
  }

  @Test
  void aTombstoneAmongDatedRowsHasItsRecordsTime() {
    office.fromSource(
        "topic",
        List.of(
            dated("ann", 10, "gold"),
            undated("bob", "gold"),
            new Line("ann", Optional.empty(), Optional.empty(), 70),
            new Line("bob", Optional.empty(), Optional.empty(), 70)));
    assertThat(fleet.audit("account"))
        .extracting(row -> row.subList(0, 3))
        .containsExactly(
            List.of("ann", 10L, "gold"),
            List.of("ann", 70L, ""),
            List.of("bob", ReferenceModel.BEGINNING, ""));
  }

  @Test
  void aSnapshotThatWasTakenOverStoresNothingAtAnyOwner() {
    List<Line> monday = linesOf(Map.of("ann", "monday", "bob", "monday"));
    office.upload("monday", monday);
    office.snapshot("tuesday", Map.of("ann", "tuesday"));
    restartBoth();
    assertThat(office.end("monday", monday)).isEqualTo(new SnapshotOutcome.TakenOver());
    assertThat(office.current()).isEqualTo(Map.of("ann", "tuesday"));
  }

  @Test
  void norDoLateCopiesOfAllItsCalls() {
    List<Line> monday = linesOf(Map.of("ann", "monday", "bob", "monday"));
    office.snapshot("monday", Map.of("ann", "monday", "bob", "monday"));
    office.snapshot("tuesday", Map.of("ann", "tuesday"));
    List<Line> wednesday = linesOf(Map.of("ann", "wednesday"));
    office.upload("wednesday", wednesday);
    restartBoth();

    office.upload("monday", monday);

    assertThat(office.end("monday", monday)).isEqualTo(new SnapshotOutcome.TakenOver());
    assertThat(office.end("wednesday", wednesday)).isInstanceOf(SnapshotOutcome.Stored.class);
    assertThat(office.current()).isEqualTo(Map.of("ann", "wednesday"));
  }

  @Test
  void aSnapshotIsStoredOnceThoughItsReplyWasLost() {
    SnapshotOutcome first = office.snapshot("monday", Map.of("ann", "gold"));
    office.post("later", undated("ann", ""));
    restartBoth();
    assertThat(office.snapshot("monday", Map.of("ann", "gold")))
        .isEqualTo(first)
        .isEqualTo(new SnapshotOutcome.Stored(1, 0, 0, 0, 0));
    assertThat(office.current()).isEmpty();
  }

  @Test
  void aSnapshotThatIsRefusedOrBrokenOffChangesNothingAndHoldsNoClose() {
    office.snapshot("good", Map.of("ann", "gold"));
    List<Line> twice =
        List.of(undated("bob", "gold"), undated("cy", "gold"), undated("bob", "basic"));
    office.upload("bad", twice);
    assertThat(office.end("bad", twice))
        .isEqualTo(
            new SnapshotOutcome.BadRow(2, "has the key of an earlier row, and other values"));
    office.upload("short", twice.subList(0, 1));
    assertThat(office.step("short", new SnapshotStep.End(2)))
        .isEqualTo(new SnapshotOutcome.Lacking());
    assertThat(close(100)).isEqualTo(new Depot.Closed(100));
    assertThat(office.current()).isEqualTo(Map.of("ann", "gold"));
  }

  @Test
  void noAnswerRestsOnThePartThatAnOwnerLeft() {
    Deployment tiers = fleet.deploy("tiers", TIERS_AT_102);
    fleet.close(100, OFFICE);
    beginToStore("monday");
    restartBoth();
    assertThat(office.current().size()).isBetween(1, MANY - 1);
    assertThat(close(200)).isEqualTo(new Depot.Closed(200, 100));

    office.snapshot("tuesday", Map.of("last", "tuesday"));
    fleet.close(200, OFFICE);
    assertThat(fleet.rows(tiers))
        .containsExactlyInAnyOrder(List.of("monday", 0L), List.of("tuesday", 1L));
  }

  @Test
  void aChangeThatComesWhileASnapshotIsStoredFollowsIt() {
    fleet.close(100, OFFICE);
    beginToStore("monday");
    office.post(
        "meanwhile",
        undated(keyOf(0), "new"),
        undated(keyOf(MANY - 1), "new"),
        undated("zzzzzzz", "new"));
    assertThat(office.end("monday", linesOf(many("monday"))))
        .isInstanceOf(SnapshotOutcome.Stored.class);
    assertThat(office.current().values()).hasSize(MANY + 1).filteredOn("new"::equals).hasSize(3);
  }

  @Test
  void aSnapshotThatIsBeingStoredHasItsAnswerThoughAnotherBegins() {
    beginToStore("monday");
    office.upload("tuesday", List.of());
    assertThat(office.end("monday", linesOf(many("monday"))))
        .isEqualTo(new SnapshotOutcome.Stored(MANY, 0, 0, 0, 0));
  }

  @Test
  void aRowThatComesAgainAfterItsTombstoneHoldsAgain() {
    office.fromSource("one", List.of(dated("ann", 10, "gold")));
    fleet.close(100, OFFICE);
    office.fromSource(
        "two",
        List.of(
            new Line("ann", Optional.empty(), Optional.empty(), 105), dated("ann", 10, "gold")));
    fleet.close(200, OFFICE);
    assertThat(office.current()).isEqualTo(Map.of("ann", "gold"));
  }

  @Test
  void aCloseOfManyChangesIsAPromiseAtOnceAndANewOwnerFinishesIt() {
    Deployment tiers = fleet.deploy("tiers", TIERS_AT_102);
    fleet.close(100, OFFICE);
    office.snapshot("monday", many("monday"));
    assertThat(close(200)).isEqualTo(new Depot.Closed(200));
    assertThat(fleet.closedCount("account")).isZero();
    restartBoth();
    office.snapshot("tuesday", Map.of("last", "tuesday"));
    assertThat(fleet.rows(tiers))
        .containsExactlyInAnyOrder(List.of("monday", (long) MANY), List.of("tuesday", 0L));
    assertThat(fleet.closedCount("account")).isEqualTo(MANY);
  }

  @Test
  void aPurgeKeepsOpenChangesAndReceiptsForANewCopyAndErasesWhatWasSuperseded() {
    fleet.retain(16_000);
    office.post("first", undated("ann", "a secret"));
    office.post("second", undated("ann", "gold"));
    fleet.close(100_000, OFFICE);
    office.post("third", undated("bob", "gold"), dated("cy", 150_000, "gold"));
    office.post("fourth", undated("bob", ""));
    fleet.send("booked", "p", "d000", 10L, "ann");
    fleet.close(100_000, "d000");
    fleet.nodes.world.run(60_000);
    assertThat(fleet.nodesWith("a secret")).isEmpty();
    for (String member : ScriptedFleet.site(OFFICE)) {
      fleet.nodes.member(member).wipe();
      fleet.nodes.member(member).start();
      fleet.nodes.world.run(30_000);
    }
    office.post("first", undated("ann", "a secret"));
    office.post("third", undated("bob", "gold"));
    fleet.close(200_000, OFFICE);
    assertThat(office.current()).isEqualTo(Map.of("ann", "gold", "cy", "gold"));
  }

  /** Returns when the first entry of a large snapshot's difference is committed. */
  private void beginToStore(String tier) {
    office.upload(tier, linesOf(many(tier)));
    long before = log().length();
    fleet
        .nodes
        .member("office-a")
        .call(
            node -> node.snapshot(OfficeWriter.ACCOUNT, tier, new SnapshotStep.End(MANY), _ -> {}));
    assertThat(
            fleet.nodes.world.runUntil(
                () -> hasSince(before, Entry.OpenChanges.class::isInstance), 5_000))
        .isTrue();
  }

  private boolean hasSince(long position, Predicate<Entry> wanted) {
    return LongStream.range(position, log().length()).mapToObj(log()::read).anyMatch(wanted);
  }

  private CommittedLog log() {
    return fleet.nodes.member("office-a").node().log();
  }

  private Depot.Reply close(long through) {
    return fleet.call(
        OFFICE, (node, done) -> node.close(through, List.of(OfficeWriter.ACCOUNT), done));
  }

  private static Map<String, String> many(String tier) {
    return IntStream.range(0, MANY)
        .boxed()
        .collect(Collectors.toMap(OfficeChangesTest::keyOf, _ -> tier));
  }

  private static String keyOf(int number) {
    return "c" + (100_000 + number);
  }

  private void restartBoth() {
    ScriptedFleet.site(OFFICE).forEach(node -> fleet.nodes.member(node).crash());
    ScriptedFleet.site(OFFICE).forEach(node -> fleet.nodes.member(node).start());
    fleet.nodes.settle();
  }
}

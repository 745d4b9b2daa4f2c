package dev.tallymark.tally.arrange;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.engine.Engines;
import dev.tallymark.engine.Values;
import dev.tallymark.engine.arrange.ArrangementLimits;
import dev.tallymark.engine.arrange.RowScan;
import dev.tallymark.fakes.Machine;
import dev.tallymark.fakes.SmallFleet;
import dev.tallymark.fakes.World;
import dev.tallymark.language.Language;
import dev.tallymark.language.core.Schema;
import dev.tallymark.language.core.Source;
import dev.tallymark.node.ArrangementMemory;
import dev.tallymark.node.DeployBurst;
import dev.tallymark.node.Host;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Lane;
import dev.tallymark.node.fleet.Planned;
import dev.tallymark.node.fleet.Priority;
import dev.tallymark.node.link.Coverage;
import dev.tallymark.node.link.DepotClaim;
import dev.tallymark.node.link.Item;
import dev.tallymark.node.link.LaneShard;
import dev.tallymark.node.link.ProgramSet;
import dev.tallymark.node.link.Reach;
import dev.tallymark.node.link.RowClaim;
import dev.tallymark.node.link.RowOrder;
import dev.tallymark.node.link.RowSelection;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Mark;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Roster;
import dev.tallymark.tally.exchange.PerProgram;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** When arrangements are ordered, merged and purged, behind one depot with a long log. */
class SupplyTest {
  private static final String DEPOT = "d000";
  private static final long HOUR = 3_600_000;
  private static final long PRESENT = 100 * HOUR;
  private static final Schema SCHEMA =
      Language.schema(
              new Source(
                  "schema",
                  ".stream scan(parcel: symbol, depot: symbol owner, at: time clock, x: number, y: number)"))
          .orElseThrow();

  private static final String LAST =
      """
      .decl last(parcel: symbol) .output last
      last(p) :- scan{parcel: p, at: t%1$s}, !{ scan{parcel: p, at: u%1$s}, t < u, u <= t + %2$dh }.
      """;

  private final World world = new World(1);
  private final Machine<Host> machine = world.start("twin", made -> made);
  private final Host host = machine.node();
  private final Arrangements arrangements = newArrangements();

  private final RowIntake intake = arrangements.intake();
  private long programs;
  private long position;

  SupplyTest() {
    var _ = ordered();
  }

  @Test
  void aBurstOfDeploysIsOrderedAsOneArrangement() throws IOException {
    for (int n = 0; n < 100; n++) {
      add(n < 50 ? ", y: 0, x: " + n : ", x: 0, y: " + n, 24, 50 * HOUR - n);
      pass(100);
      assertThat(ordered()).isEmpty();
    }
    pass(5_000);

    assertThat(ordered()).hasSize(1);
    assertThat(ordered().getFirst().selection().filters()).hasSize(100);
    assertThat(ordered().getFirst().since()).isEqualTo(50 * HOUR - 99);
    assertThat(arrangements.census().arrangements()).isOne();
  }

  @Test
  void aBurstThatNeverEndsKeepsNobodyWaitingLongerThanAPassWouldTake() throws IOException {
    for (int n = 0; n < 42; n++) {
      add(", x: " + n, 24, 0);
      pass(500);
    }

    assertThat(ordered()).hasSize(1);
  }

  @Test
  void aCrowdThatNeverEndsKeepsNobodyWaitingLongerThanThreeMinutes() throws IOException {
    for (int n = 0; n < 400; n++) {
      add(", x: " + n % 4, 24, 0);
      pass(n < 40 ? 0 : 500);
      assertThat(ordered()).hasSize(n < 399 ? 0 : 1);
    }
  }

  @Test
  void overLittleHistoryACrowdKeepsNobodyWaitingForASecond() {
    var burst = new DeployBurst(host.clock(), DeployBurst.Limits.DEFAULT);
    long start = host.clock().steadyMillis();
    IntStream.range(0, 100).forEach(_ -> burst.noteDeploy());

    assertThat(burst.crowdHoldsUntil(start, 500)).isBetween(start + 1, start + 1_000);
  }

  @Test
  void anArrangementThatHasOnlyFallenBehindIsNotOrderedASecondTime() throws IOException {
    add("", 24, 0);
    pass(5_000);
    long id = ordered().getFirst().id();
    Reach left = intake.coverage(DEPOT).of(id);
    long later = PRESENT + HOUR / 10;
    var end = new Reach(++position, 0, List.of(new Mark(later, 20_000_000)), later, List.of());
    var stranded = new RowClaim(new TreeMap<>(Map.of(id, left)), List.of(id));
    intake.sealed(
        DEPOT,
        new DepotClaim(
            Coverage.level(end),
            0,
            false,
            false,
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            stranded),
        0);

    add("", 24, later);

    assertThat(arrangements.census().arrangements()).isOne();
  }

  @Test
  void aWholeStreamIsOrderedOnceTheCrowdHasStoppedAddingToIt() throws IOException {
    for (int n = 0; n < 520; n++) {
      add("", 24, 0);
      pass(10);
    }

    assertThat(ordered()).hasSize(1);
  }

  @Test
  void aProgramThatNeedsNoHistoryWaitsForNoBurst() throws IOException {
    add("", 24, 0);
    add("", 24, PRESENT);

    assertThat(ordered()).extracting(RowOrder.Wanted::since).containsExactly(PRESENT);
  }

  @Test
  void butInACrowdEvenSuchProgramsShareAnArrangement() throws IOException {
    for (int n = 0; n < 150; n++) {
      add(", x: " + n, 24, 0);
    }
    for (int n = 150; n < 160; n++) {
      add(", x: " + n, 24, PRESENT);
      pass(100);
    }

    assertThat(arrangements.census().arrangements()).isOne();
  }

  @Test
  void aCrowdThatTheTwinTakesInLumpsIsOrderedOnceWithEachRowInOneArrangement() throws IOException {
    for (int n = 0; n < 360; n++) {
      switch (n) {
        case 200 -> add(", x: v", 24, 60 * HOUR);
        case 350 -> add(", y: v", 48, 40 * HOUR);
        default -> add((n % 2 == 0 ? ", x: " : ", y: ") + n, 24, n % 3 * 30 * HOUR);
      }
      if (n % 60 == 59) {
        arrangements.burst().expectChange(host.clock().steadyMillis() + 5_000);
        pass(2_500);
        pass(2_500);
        assertThat(ordered()).isEmpty();
      }
    }

    pass(5_000);

    assertThat(ordered()).extracting(RowOrder.Wanted::since).containsExactly(0L);
  }

  @Test
  void aSealSaysNothingOfAnArrangementThatIsStillGathering() throws IOException {
    add("", 24, 0);
    add("", 24, PRESENT);
    var _ = ordered();

    assertThat(intake.reaches(DEPOT, 1)).containsExactly(Reach.START);
    assertThat(intake.isBehind(DEPOT)).isTrue();
  }

  @Test
  void aLongerLookBackAloneMovesNoOtherReaderAndFetchesNoneOfTheirColumns() throws IOException {
    add(", x: v", 24, 60 * HOUR);
    pass(5_000);

    add("", 1, 0);
    pass(5_000);

    assertThat(ordered())
        .extracting(wanted -> wanted.spec().columns())
        .containsExactly(List.of(0, 2, 3), List.of(0, 2));
  }

  @Test
  void aNewColumnGetsNoCopyOfTheOthersIfTheDiskHasNoRoomForOne() throws IOException {
    add(", x: v", 24, PRESENT);
    send(List.of("a", PRESENT, 1L), List.of("b", PRESENT, 2L));
    arrangements.all().forEach(SharedArrangement::flush);
    machine.disk().files().setCapacity(2 * machine.disk().files().bytes());

    add(", y: v", 24, PRESENT);

    assertThat(ordered())
        .extracting(wanted -> wanted.spec().columns())
        .containsExactly(List.of(0, 2, 3), List.of(0, 2, 4));
  }

  @Test
  void aRowThatTwoUnionsHaveIsKeptOnceWhenTheyAreMerged() throws IOException {
    add(", x: 1, y: v", 24, PRESENT);
    send(List.of("both", PRESENT, 1L, 2L), List.of("only x", PRESENT, 1L, 0L));
    add(", x: v, y: 2", 24, PRESENT);
    send(List.of("both", PRESENT, 1L, 2L), List.of("only y", PRESENT, 0L, 2L));

    pass(1_000);

    assertThat(arrangements.census().arrangements()).isOne();
    assertThat(arrangements.census().rows()).isEqualTo(3);
  }

  @Test
  void aMergedUnionHasOnlyAsMuchOfALogAsItsHindmostSource() {
    var frontier = new RowFrontier();
    frontier.backfilled(
        DEPOT, ProgramSet.of(List.of(0L)), new Reach(7, 0, List.of(), 0, List.of()));
    frontier.backfilled(
        DEPOT, ProgramSet.of(List.of(1L)), new Reach(5, 0, List.of(), 0, List.of()));

    frontier.add(2);
    frontier.inherit(2, List.of(0L, 1L));

    assertThat(frontier.coverage(DEPOT).of(2).position()).isEqualTo(5);
    assertThat(frontier.backfilling()).as("it awaits no word of a silent depot").isEmpty();
  }

  @Test
  void rowsThatNobodyReadsArePurgedWithinAnHour() throws IOException {
    long broad = add(", x: v", 24, PRESENT);
    add(", x: 1", 24, PRESENT);
    pass(1_000);
    send(List.of("kept", PRESENT, 1L), List.of("purged", PRESENT, 2L));

    arrangements.remove(broad);
    pass(1_000);
    assertThat(ordered().getFirst().selection().filters())
        .noneMatch(filter -> filter.equalities().isEmpty());
    pass(HOUR);

    assertThat(arrangements.census().rows()).isOne();
  }

  @Test
  void aNarrowReaderThatOutlastsABroadOneDoesNotKeepEveryRowForItsOwnWindow() throws IOException {
    long broad = add(", x: v", 5_000, PRESENT);
    add(", x: 1", 5_000, PRESENT);
    add("", 1, PRESENT);
    pass(1_000);
    assertThat(ordered()).hasSize(1);

    arrangements.remove(broad);
    pass(1_000);

    assertThat(ordered())
        .extracting(wanted -> wanted.selection().filters().getFirst().equalities().size())
        .containsExactly(0, 1);
  }

  @Test
  void aLongCheckpointKeepsNoReaderOnAnArrangementThatIsNeverFed() throws IOException {
    add("", 24, 0);
    arrangements.beginCheckpoint();
    add(", y: v", 24, 0);
    pass(5_000);
    Arrangements restored = newArrangements();

    restored.restore(new In(arrangements.save()));

    assertThat(arrangements.census().arrangements()).isOne();
    assertThat(restored.intake().wanted())
        .extracting(RowOrder.Wanted::id)
        .containsExactly(ordered().getFirst().id());
  }

  @Test
  void aCheckpointKeepsTheRowsOfAProgramThatIsRemovedDuringIt() throws IOException {
    add(", x: 1", 24, PRESENT);
    long removed = add(", x: 2", 24, PRESENT);
    pass(1_000);
    arrangements.beginCheckpoint();

    arrangements.remove(removed);
    pass(1_000);
    assertThat(ordered().getFirst().selection().filters()).hasSize(2);
    arrangements.abandonCheckpoint();
    pass(1_000);
    assertThat(ordered().getFirst().selection().filters()).hasSize(1);
  }

  @Test
  void noRowTakesAColumnThatOnlyOtherRowsAreReadFor() throws IOException {
    add(", x: 1, y: v", 24, 0);
    add(", x: 2", 24, 0);
    add("", 24, 0);
    add(", y: 3", 24, 0);
    pass(5_000);

    assertThat(ordered())
        .allMatch(wanted -> wanted.selection().filters().size() == 1)
        .extracting(wanted -> wanted.spec().columns())
        .containsExactly(List.of(0, 2, 3, 4), List.of(0, 2, 3), List.of(0, 2), List.of(0, 2, 4));
  }

  @Test
  void aPurgeBlanksTheColumnThatOnlyOtherRowsAreStillReadFor() throws IOException {
    long broad = add(", x: v, y: w", 24, PRESENT);
    add(", x: 1", 24, PRESENT);
    add(", y: 0", 24, PRESENT);
    pass(1_000);
    send(List.of("by x", PRESENT, 1L, 7L), List.of("by y", PRESENT, 7L, 0L));

    arrangements.remove(broad);
    pass(1_000);
    pass(HOUR);

    assertThat(storedValues()).containsExactly("by x", PRESENT, 1L, 1L, "by y", PRESENT, 0L, 0L);
  }

  @Test
  void unionsWithBlanksInSomeRowsAreNotMerged() throws IOException {
    long broad = add(", x: v, y: w", 24, PRESENT);
    add(", x: 1", 24, PRESENT);
    add(", y: 0", 24, PRESENT);
    pass(1_000);
    arrangements.remove(broad);
    pass(1_000);

    add(", x: v, y: 7", 24, PRESENT);
    pass(1_000);

    assertThat(ordered()).hasSize(2);
  }

  @Test
  void aRestoredUnionKnowsWhichRowsItHas() throws IOException {
    add(", x: 1", 24, PRESENT);
    add(", x: 2", 24, PRESENT + 1);
    RowSelection before = ordered().getFirst().selection();
    arrangements.beginCheckpoint();
    Arrangements restored = newArrangements();

    restored.restore(new In(arrangements.save()));

    assertThat(restored.intake().wanted())
        .extracting(RowOrder.Wanted::selection)
        .containsExactly(before);
  }

  /** Those formats saved no filter for it, since the other two gave it its rows and values. */
  @Test
  void aReaderFromFormats10KeepsTheValuesThatItHadByALaterFilter() throws IOException {
    long reader = add(", x: v", 24, 60 * HOUR);
    add("", 24, 10 * HOUR);
    pass(5_000);
    arrangements.beginCheckpoint();
    Arrangements restored = newArrangements();
    restored.restore(new In(arrangements.save()));
    restored.all().forEach(one -> one.supply.hasEarlierValues = true);

    start(restored, new Deployment(reader, "p", LAST.formatted(", x: v", 24), 10 * HOUR), true);

    assertThat(restored.intake().wanted())
        .flatExtracting(wanted -> wanted.selection().filters())
        .containsExactly(new RowSelection.Filter(List.of(), 10 * HOUR));
  }

  private Arrangements newArrangements() {
    return new Arrangements(
        host,
        SCHEMA,
        new LaneShard(Lane.founding(Priority.NORMAL), 0),
        new ArrangementMemory(Long.MAX_VALUE),
        ArrangementLimits.DEFAULT);
  }

  private long add(String constants, int hours, long since) throws IOException {
    start(
        arrangements,
        new Deployment(++programs, "p", LAST.formatted(constants, hours), since),
        false);
    return programs;
  }

  private static void start(Arrangements arrangements, Deployment program, boolean restoring)
      throws IOException {
    var _ =
        arrangements.engine(
            Planned.of(program, SmallFleet.genesis(SCHEMA, 1, 0, 1, 1)),
            1,
            new BusyReaderTest.BusyOwner() {
              @Override
              public boolean isAtRest() {
                return true;
              }
            },
            setup -> Optional.of(Engines.create(setup, (_, _) -> {})),
            restoring);
  }

  private List<Object> storedValues() {
    return arrangements.all().stream()
        .flatMap(one -> Values.decode(new RowScan(one.rows).next(100)).stream())
        .toList();
  }

  /** To the newest arrangement. */
  private void send(List<?> row, List<?> other) {
    byte[] rows = new Out().raw(Values.encode(row)).raw(Values.encode(other)).toBytes();
    var _ =
        intake.take(DEPOT, List.of(new Item.Rows(ordered().getLast().id(), position, 0, 2, rows)));
  }

  private void pass(long millis) {
    world.run(millis);
    for (int round = 0; round < 5; round++) {
      var _ = arrangements.releaseGathered();
      var _ = ordered();
      arrangements.review();
      while (arrangements.dropSome()) {}
    }
  }

  /** The depot takes the order, and seals it at the end of a log of twenty million facts. */
  private List<RowOrder.Wanted> ordered() {
    List<RowOrder.Wanted> wanted = intake.order(DEPOT).arrangements();
    var end =
        new Reach(
            ++position, 0, List.of(new Mark(PRESENT - 1, 20_000_000)), PRESENT - 1, List.of());
    intake.sealed(DEPOT, DepotClaim.ofBackfill(Coverage.level(end), true), 0);
    var cut =
        new PerProgram<>(
            Cut.level(new Roster(List.of(DEPOT)), SCHEMA.streams().size(), PRESENT - 1));
    var _ = intake.restrict(cut, cut);
    return wanted;
  }
}

package dev.tallymark.tally.arrange;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.engine.Engines;
import dev.tallymark.engine.Values;
import dev.tallymark.engine.arrange.ArrangementLimits;
import dev.tallymark.fakes.SmallFleet;
import dev.tallymark.fakes.World;
import dev.tallymark.node.ArrangementMemory;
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
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Roster;
import dev.tallymark.tally.exchange.PerProgram;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The live flow has left a new arrangement behind, and a backfill brings its one row. */
class HistoryRowsTest {
  private static final String DEPOT = "d000";
  private static final Reach END = new Reach(5, 0, List.of(), 9, List.of());

  private final Host host = new World(1).start("twin", made -> made).node();
  private final Arrangements arrangements =
      new Arrangements(
          host,
          BusyReaderTest.SCHEMA,
          new LaneShard(Lane.founding(Priority.NORMAL), 0),
          new ArrangementMemory(Long.MAX_VALUE),
          ArrangementLimits.DEFAULT);
  private final RowIntake intake = arrangements.intake();
  private final BusyReaderTest.BusyOwner reader = new BusyReaderTest.BusyOwner();
  private long id;

  @BeforeEach
  void strandANewArrangement() throws IOException {
    var _ = intake.order(DEPOT);
    var genesis = SmallFleet.genesis(BusyReaderTest.SCHEMA, 1, 0, 1, 1);
    var planned = Planned.of(new Deployment(1, "p", BusyReaderTest.SILENT, 0), genesis);
    var _ =
        arrangements.engine(
            planned, 1, reader, setup -> Optional.of(Engines.create(setup, (_, _) -> {})), false);
    id = intake.order(DEPOT).arrangements().getFirst().id();
    var stranded = new RowClaim(new TreeMap<>(Map.of(id, Reach.START)), List.of(id));
    intake.sealed(DEPOT, claimWith(END, stranded), 0);
  }

  @Test
  void aLiveSealTakesNoArrangementBackFromWhereItsBackfillIs() {
    assertThat(position()).isZero();
    assertThat(intake.history().stranded(DEPOT)).containsExactly(id);

    backfill();
    intake.sealed(
        DEPOT,
        claimWith(END, new RowClaim(new TreeMap<>(Map.of(id, Reach.START)), List.of(id))),
        0);

    assertThat(arrangements.census().rows()).isEqualTo(1);
    assertThat(position()).isEqualTo(5);
    assertThat(intake.aheadOfLiveFlow(DEPOT)).containsExactly(id);
  }

  @Test
  void aCutCoversRowsOfABackfillOnlyOnceTheirReadersAreTold() {
    assertThat(cutIfRowsReach(1)).isEqualTo(level(1));
    backfill();

    assertThat(cutIfRowsReach(9)).isEqualTo(level(1));
    assertThat(reader.woken).isFalse();

    intake.releaseHistory();
    assertThat(cutIfRowsReach(9)).isEqualTo(level(9));
    assertThat(reader.woken).isTrue();
  }

  @Test
  void theCutThatEndsABackfillIsNotHeldBack() {
    assertThat(cutIfRowsReach(1)).isEqualTo(level(1));
    backfill();
    intake.sealed(DEPOT, claimWith(END, RowClaim.NONE), 0);

    assertThat(cutIfRowsReach(9)).isEqualTo(level(9));
    assertThat(reader.woken).isTrue();
  }

  private void backfill() {
    intake.appendHistory(List.of(new Item.Rows(id, 0, 0, 1, Values.encode(List.of("P1", 3L)))));
    intake.backfilled(DEPOT, ProgramSet.of(List.of(id)), END, 0);
  }

  private Cut cutIfRowsReach(long time) {
    Cut cut = intake.restrict(new PerProgram<>(level(100)), new PerProgram<>(level(time))).of(1);
    arrangements.poll();
    return cut;
  }

  private static Cut level(long time) {
    return Cut.level(new Roster(List.of(DEPOT)), BusyReaderTest.SCHEMA.streams().size(), time);
  }

  private static DepotClaim claimWith(Reach reach, RowClaim rows) {
    return new DepotClaim(
        Coverage.level(reach), 0, true, false, List.of(), List.of(), List.of(), List.of(), rows);
  }

  private long position() {
    return intake.coverage(DEPOT).of(id).position();
  }
}

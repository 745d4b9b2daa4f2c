package dev.tallymark.engine.arrange;

import static dev.tallymark.engine.arrange.ArrangedRig.closedThrough;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.plan.LocalWork;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Roster;
import dev.tallymark.storage.row.Symbols;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Counts of a window whose first row has been moved, or whose groups are hard to tell apart. */
class MovedWindowTest {
  private static final String PARCELS_BY_DEPOT =
      """
      .decl seen(p: symbol, d: symbol, w: time)
      seen(p, d, w) :- scan{parcel: p, depot: d, at: t}, w = bucket(t, 10).
      .decl out(d: symbol, w: time, n: number)
      .output out
      out(d, w, n) :- seen(_, d, w), n = count : { seen(_, d, w) }.""";

  @Test
  void depotsWhoseNamesHaveOneHashAreCountedApart() {
    var rig = new ArrangedRig(PARCELS_BY_DEPOT, LocalWork.ON_SHARDS, ArrangementLimits.DEFAULT);
    List<String> depots = Collisions.of(Symbols::wordOf).stream().sorted().toList();
    depots.forEach(depot -> rig.append("scan", "a", depot, 100L));
    rig.advance(Cut.level(new Roster(depots), ArrangedRig.SCHEMA.streams().size(), 109));

    assertThat(rig.answers)
        .containsOnly(List.of(depots.getFirst(), 100L, 1L), List.of(depots.getLast(), 100L, 1L));
  }

  @Test
  void rowsThatComeAfterAMoveAreCounted() {
    var rig = new ArrangedRig(PARCELS_BY_DEPOT, LocalWork.ON_SHARDS, ArrangementLimits.DEFAULT);
    rig.append("scan", "early", "d0", 100L);
    rig.rowsOf("scan").dropOldestBelow(Long.MAX_VALUE);
    rig.append("scan", "early", "d0", 100L);
    rig.append("scan", "later", "d0", 101L);
    rig.advance(closedThrough(109));

    assertThat(rig.answers).containsExactly(List.of("d0", 100L, 2L));
  }

  @Test
  void theDepotThatClosesFirstIsCountedThoughAnotherBeganTheWindow() {
    var rig = new ArrangedRig(PARCELS_BY_DEPOT, LocalWork.ON_SHARDS, ArrangementLimits.DEFAULT);
    rig.append("scan", "early", "d0", 100L);
    rig.advance(closedThrough(50));
    // As FutureRows leaves it: the first place is gone, and the row is there again.
    rig.rowsOf("scan").dropOldestBelow(Long.MAX_VALUE);
    rig.append("scan", "early", "d0", 100L);
    rig.append("scan", "a", "d1", 101L);
    rig.append("scan", "b", "d1", 102L);

    rig.advance(closedThrough(99).after(ArrangedRig.SCHEMA.streamNumber("scan"), "d1", 109));
    assertThat(rig.answers).containsExactly(List.of("d1", 100L, 2L));

    rig.advance(closedThrough(109));
    assertThat(rig.answers).containsOnly(List.of("d1", 100L, 2L), List.of("d0", 100L, 1L));
  }
}

package dev.tallymark.tally.twin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.link.Coverage;
import dev.tallymark.node.link.DepotClaim;
import dev.tallymark.node.link.ProgramSet;
import dev.tallymark.node.link.Reach;
import dev.tallymark.tally.Meters;
import java.util.List;
import org.junit.jupiter.api.Test;

class DepotProgressTest {
  private static final long PROGRAM = 7;
  private static final ProgramSet COHORT = ProgramSet.of(List.of(PROGRAM));
  private static final int PROGRAMS = 2;

  private final DepotProgress progress = new DepotProgress();

  @Test
  void aProgramIsWhereTheFurtherOfItsTwoFlowsHasTakenIt() {
    progress.claimed(strandedAt(10), PROGRAMS, 0);
    assertThat(progress.stranded()).containsExactly(PROGRAM);

    progress.backfilled(COHORT, Coverage.level(at(5)), 0);
    assertThat(progress.coverage().of(PROGRAM)).isEqualTo(at(10));

    progress.backfilled(COHORT, Coverage.level(at(400)), 0);
    for (long claimed : new long[] {10, 20, 500}) {
      progress.claimed(strandedAt(claimed), PROGRAMS, 0);
      assertThat(progress.coverage().of(PROGRAM)).isEqualTo(at(Math.max(400, claimed)));
    }
  }

  @Test
  void theUsualPlaceOvertakesAProgramThatABackfillTookBeyondIt() {
    progress.claimed(claim(Coverage.level(at(100)), List.of()), PROGRAMS, 0);
    progress.backfilled(COHORT, Coverage.level(at(400)), 0);

    progress.claimed(claim(Coverage.level(at(300)), List.of()), PROGRAMS, 0);
    assertThat(progress.coverage().of(PROGRAM)).isEqualTo(at(400));
    progress.claimed(claim(Coverage.level(at(500)), List.of()), PROGRAMS, 0);
    assertThat(progress.coverage()).isEqualTo(Coverage.level(at(500)));
  }

  @Test
  void theMetersGoByWhatIsDoneAndLeft() {
    progress.claimed(strandedAt(0), PROGRAMS, 0);
    progress.backfilled(COHORT, Coverage.level(at(100)), 0);
    progress.backfilled(COHORT, Coverage.level(at(400)), 0);

    assertThat(progress.meters(PROGRAM, 3_000).millisLeft()).hasValue(6_000);
    assertThat(progress.meters(PROGRAM + 1, 3_000)).isEqualTo(Meters.Backfill.NONE);
  }

  private static DepotClaim strandedAt(long position) {
    return claim(Coverage.level(at(1_000)).with(COHORT, at(position)), COHORT);
  }

  private static DepotClaim claim(Coverage coverage, List<Long> backfilling) {
    return new DepotClaim(
        coverage, 1_000, false, false, backfilling, List.of(), List.of(), List.of());
  }

  private static Reach at(long position) {
    return new Reach(position, position, List.of(), position, List.of());
  }
}

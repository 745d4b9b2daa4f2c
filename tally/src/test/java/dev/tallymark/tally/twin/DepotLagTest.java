package dev.tallymark.tally.twin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.link.Coverage;
import dev.tallymark.node.link.DepotClaim;
import dev.tallymark.node.link.Reach;
import dev.tallymark.tally.Meters;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class DepotLagTest {
  private static final long PROGRAM = 7;

  private final DepotLag lag = new DepotLag();

  @Test
  void aProgramIsWhereTheFurtherOfItsTwoFlowsHasTakenIt() {
    Coverage coverage = lag.claimed(strandedAt(10), 0);
    assertThat(lag.stranded()).containsExactly(PROGRAM);

    lag.backfilled(PROGRAM, at(5), coverage);
    assertThat(coverage.of(PROGRAM)).isEqualTo(at(10));
    lag.backfilled(PROGRAM, at(400), coverage);
    assertThat(lag.claimed(strandedAt(10), 0).of(PROGRAM)).isEqualTo(at(400));
    assertThat(lag.claimed(strandedAt(500), 0).of(PROGRAM)).isEqualTo(at(500));
  }

  @Test
  void theMetersGoByWhatIsDoneAndLeft() {
    Coverage coverage = lag.claimed(strandedAt(100), 0);
    lag.backfilled(PROGRAM, at(400), coverage);
    assertThat(lag.meters(PROGRAM, coverage, 3_000).millisLeft()).hasValue(6_000);
    assertThat(lag.meters(PROGRAM + 1, coverage, 3_000)).isEqualTo(Meters.Backfill.NONE);
  }

  private static DepotClaim strandedAt(long position) {
    var coverage = new Coverage(at(1_000), new TreeMap<>(Map.of(PROGRAM, at(position))));
    return new DepotClaim(
        coverage, 1_000, false, false, List.of(PROGRAM), List.of(), List.of(), List.of());
  }

  private static Reach at(long position) {
    return new Reach(position, position, List.of(), position, List.of());
  }
}

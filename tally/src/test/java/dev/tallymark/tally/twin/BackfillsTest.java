package dev.tallymark.tally.twin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.link.Coverage;
import dev.tallymark.node.link.DepotClaim;
import dev.tallymark.node.link.Reach;
import dev.tallymark.seal.Mark;
import dev.tallymark.tally.Meters;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class BackfillsTest {
  private static final long PROGRAM = 7;

  private final Backfills backfills = new Backfills();

  @Test
  void theTimeLeftFollowsFromTheSpeedSoFar() {
    claim("d0", 100, 0);
    claim("d1", 100, 0);
    assertThat(backfills.meters(PROGRAM, 0).millisLeft()).isEmpty();
    long shared = backfills.bytesAMilli("d1");

    claim("d0", 1_000, 3_000);
    claim("d1", 400, 4_000);
    assertThat(backfills.meters(PROGRAM, 4_000))
        .isEqualTo(new Meters.Backfill(1, 400, 1_200, 600, 4_000));
    assertThat(backfills.meters(PROGRAM, 4_000).millisLeft()).hasValue(2_000);
    assertThat(backfills.bytesAMilli("d1")).isEqualTo(2 * shared);

    claim("d1", 1_000, 6_000);
    assertThat(backfills.programs()).isEmpty();
  }

  @Test
  void aHubMaySendAsMuchMoreAsItHasMoreFacts() {
    claim("hub", 100, 0, List.of(new Mark(100, 119_000)));
    claim("d1", 100, 0, List.of(new Mark(100, 1_000)));
    assertThat(backfills.bytesAMilli("hub") / backfills.bytesAMilli("d1")).isEqualTo(60);
  }

  private void claim(String depot, long position, long now) {
    claim(depot, position, now, List.of());
  }

  private void claim(String depot, long position, long now, List<Mark> marks) {
    var coverage =
        new Coverage(new Reach(position, 0, marks, position, List.of()), new TreeMap<>());
    List<Long> behind = position < 1_000 ? List.of(PROGRAM) : List.of();
    backfills.claimed(
        depot,
        new DepotClaim(coverage, 1_000, false, behind, List.of(), List.of(), List.of()),
        now);
  }
}

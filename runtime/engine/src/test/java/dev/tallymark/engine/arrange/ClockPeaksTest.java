package dev.tallymark.engine.arrange;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.analyzer.plan.ArrangementSpec;
import dev.tallymark.engine.Values;
import dev.tallymark.storage.MemoryFiles;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ClockPeaksTest {
  @Test
  void aWalkStopsAtTheFirstSegmentThatHasSuchAClock() {
    var random = new SplittableRandom(0);
    var limits = new ArrangementLimits(2, 20, 8, 8, 16, 8, 64);
    var rows =
        new Arrangement(
            ArrangedRig.SCHEMA,
            new ArrangementSpec(0, 0, List.of(0, 2), List.of()),
            new ArrangementContext(new MemoryFiles(), 1, limits));
    for (long time = 0; time < 2_000; time++) {
      long clock = time + random.nextInt(random.nextInt(50) == 0 ? 100 : 10);
      rows.append(Values.encode(List.of("p", clock)));
      while (random.nextInt(10) > 0 && rows.dropOldestBelow(time - 20)) {}

      long wanted = time + random.nextInt(-60, 30);
      long first = rows.tail();
      while (first < rows.head() && rows.segmentAt(first).latest() < wanted) {
        first = rows.segmentEnd(first);
      }
      assertThat(rows.firstPositionOf(wanted)).isEqualTo(Math.min(first, rows.head()));
    }
  }
}

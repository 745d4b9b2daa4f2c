package dev.tallymark.tally.share;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.engine.Pages;
import dev.tallymark.engine.store.Rows;
import dev.tallymark.node.Kennel;
import dev.tallymark.node.fleet.Quotas;
import java.util.ArrayList;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class UnsiftedTest {
  @Test
  void rowsLeaveInTheOrderOfTimeAndOnlyOnceItIsClosed() {
    for (int seed = 0; seed < 60; seed++) {
      var random = new SplittableRandom(seed);
      var rows = new Rows(1, Pages.HEAP);
      var line = new Line(rows, 0);
      var cabinet = new Cabinet(new Kennel(Quotas.DEFAULT).commons());
      var unsifted = new Unsifted(line, cabinet, 1 << random.nextInt(14));
      var expected = new PriorityQueue<Long>();
      long span = 1L << random.nextInt(1, 40);
      for (long closed = -span, round = 0; round < 6; round++) {
        for (int left = random.nextInt(3_000); left > 0; left--) {
          int row = rows.allocate();
          rows.set(row, 0, closed + 1 + random.nextLong(span));
          unsifted.add(line.time(row), row);
          expected.add(line.time(row));
        }
        closed += random.nextLong(2 * span);
        var due = new ArrayList<Long>();
        var left = new ArrayList<Long>();
        while (!expected.isEmpty() && expected.peek() <= closed) {
          due.add(expected.remove());
        }
        while (unsifted.hasAny(closed)) {
          if (!unsifted.hasSorted(closed)) {
            unsifted.sortSome(closed);
          }
          left.add(line.time(unsifted.takeSorted()));
        }
        assertThat(left).as("seed %d", seed).isEqualTo(due);
        assertThat(unsifted.size()).isEqualTo(expected.size());
      }
    }
  }
}

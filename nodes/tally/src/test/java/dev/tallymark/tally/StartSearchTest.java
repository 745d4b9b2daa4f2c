package dev.tallymark.tally;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

class StartSearchTest {
  private static final long LOST = 94_630;

  private final List<Long> planned = new ArrayList<>();

  /** Seeds 20500103, 24871181 and 64871041. */
  @Test
  void aRunThatAlwaysReadsFromItsSinceIsPlannedTwice() {
    assertThat(search(_ -> 1)).containsExactly(LOST);
    assertThat(planned).hasSize(2);
  }

  @Test
  void aLongWindowLeavesItsSinceBehindInTheEnd() {
    assertThat(search(start -> Math.max(LOST - 5, start - 1_000)))
        .singleElement()
        .matches(start -> LOST + 1_000 < start && start <= LOST + 2_000);
  }

  @Test
  void aSlidingWindowLosesNoMoreThanItsLength() {
    assertThat(search(start -> start - 1_000)).containsExactly(LOST + 1_001);
  }

  private List<Long> search(LongUnaryOperator firstRead) {
    var found = new ArrayList<Long>();
    StartSearch.Trial trial =
        (start, then) -> {
          planned.add(start);
          then.accept(firstRead.applyAsLong(start));
        };
    new StartSearch(LOST, trial, found::add).run();
    return found;
  }
}

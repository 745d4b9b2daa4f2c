package dev.tallymark.tally.twin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.node.link.Reach;
import dev.tallymark.seal.Mark;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SlowestClosesTest {
  private final Reach[] depots = {Reach.START, Reach.START, Reach.START};
  private final SlowestCloses slowest = new SlowestCloses(() -> 2, () -> Stream.of(depots));

  @Test
  void onlyTheLastDepotToPassTheEarliestCloseOfAStreamMovesIt() {
    assertThat(List.of(close(0, 10, 10), close(0, 20, 20), close(1, 10, 10))).containsOnly(false);
    assertThat(close(2, 10, 10)).isTrue();

    assertThat(close(1, 30, 30)).isFalse();
    assertThat(close(2, 10, 30)).as("one stream is enough").isTrue();
    assertThat(close(1, 40, 40)).isFalse();
    assertThat(close(0, 30, 30)).isTrue();
  }

  private boolean close(int depot, long first, long second) {
    List<Mark> marks = List.of(new Mark(first, 0), new Mark(second, 0));
    var after = new Reach(depots[depot].position() + 1, 0, marks, second, List.of());
    boolean isLast = slowest.areMovedBy(depots[depot], after);
    depots[depot] = after;
    return isLast;
  }
}

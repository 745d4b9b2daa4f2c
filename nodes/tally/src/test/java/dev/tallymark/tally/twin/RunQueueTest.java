package dev.tallymark.tally.twin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RunQueueTest {
  private static final long SLICE = 8_000;
  private static final long BOBS = 1_000;

  private final Set<Long> busy = new HashSet<>();
  private final RunQueue queue =
      new RunQueue(program -> program == BOBS ? "bob" : "ann", busy::contains);
  private final Map<Long, Integer> slices = new HashMap<>();

  @Test
  void anAuthorWithOneProgramGetsAsMuchAsOneWithAThousand() {
    LongStream.rangeClosed(0, BOBS).forEach(queue::add);
    turns(1_000);
    assertThat(slices.remove(BOBS)).isEqualTo(1_500);
    assertThat(slices).hasSize(1_000);
    assertThat(slices.values()).allMatch(count -> count <= 2);
  }

  @Test
  void slowProgramsGetLittleOfABusyThreadAndAllOfAnIdleOne() {
    queue.add(1);
    queue.add(BOBS);
    queue.slowDown(BOBS, false);
    turns(100);
    assertThat(slices).isEqualTo(Map.of(1L, 300, BOBS, 25));
    queue.remove(1);
    turns(100);
    assertThat(slices).containsEntry(BOBS, 125);
  }

  @Test
  void aLightProgramThatCatchesUpGetsAsMuchAsHeavyOnesThatRestNowAndThen() {
    queue.add(1);
    queue.add(2);
    queue.slowDown(2, true);
    busy.add(1L);
    turns(100);

    assertThat(slices).isEqualTo(Map.of(1L, 300, 2L, 300));
  }

  @Test
  void butBesideLiveProgramsAllSlowOnesTogetherGetLittle() {
    LongStream.rangeClosed(1, 3).forEach(queue::add);
    queue.slowDown(2, true);
    queue.slowDown(3, false);
    turns(200);

    assertThat(slices).isEqualTo(Map.of(1L, 600, 2L, 25, 3L, 25));
  }

  @Test
  void aProgramThatMayNotRunKeepsNoTurnGoing() {
    queue.add(1);
    assertThat(queue.turn(_ -> false, this::give)).isFalse();
    assertThat(slices).isEmpty();
  }

  private void turns(int count) {
    IntStream.range(0, count).forEach(_ -> queue.turn(_ -> true, this::give));
  }

  private long give(long program) {
    slices.merge(program, 1, Integer::sum);
    return SLICE;
  }
}

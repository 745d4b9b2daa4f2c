package dev.tallymark.tally.twin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallymark.storage.PooledWorkers;
import dev.tallymark.storage.Workers;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RunQueueTest {
  private static final long SLICE = 8_000;
  private static final long BOBS = 1_000;

  private final Set<Long> busy = new HashSet<>();
  private long now;
  private RunQueue queue = queueOn(Workers.ALONE);
  private final Map<Long, Integer> slices = new ConcurrentHashMap<>();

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
    turns(130);
    assertThat(slices).isEqualTo(Map.of(1L, 360, BOBS, 30));
    queue.remove(1);
    turns(100);
    assertThat(slices).containsEntry(BOBS, 30 + 300);
  }

  @Test
  void aLightProgramThatCatchesUpGetsAsMuchAsHeavyOnesThatRestNowAndThen() {
    queue.add(1);
    queue.add(2);
    queue.slowDown(2, true);
    busy.add(1L);
    turns(200);
    assertThat(slices).isEqualTo(Map.of(1L, 300, 2L, 300));
  }

  @Test
  void butBesideLiveProgramsAllSlowOnesTogetherGetLittle() {
    LongStream.rangeClosed(1, 3).forEach(queue::add);
    queue.slowDown(2, true);
    queue.slowDown(3, false);
    turns(260);
    assertThat(slices).isEqualTo(Map.of(1L, 720, 2L, 30, 3L, 30));
  }

  @Test
  void aProgramThatMayNotRunKeepsNoTurnGoing() {
    queue.add(1);
    assertThat(queue.turn(_ -> false, this::give)).isFalse();
    assertThat(slices).isEmpty();
  }

  @Test
  void aLiveProgramGoesBeforeAThousandThatAreBehind() {
    LongStream.range(1, BOBS).forEach(program -> queue.add(program, true));
    turns(10);
    queue.add(0);
    slices.clear();

    turns(1);

    assertThat(slices.get(0L)).isGreaterThanOrEqualTo(2);
  }

  @Test
  void aLiveProgramDoesNotShortenTheTurnsOfManyBackfillsButACloseDoes() {
    queue = queueOn(new PooledWorkers(_ -> {}, 8));
    LongStream.range(0, 20).forEach(program -> queue.add(program, true));
    turns(1);

    assertThat(List.of(false, true))
        .map(
            isBrief -> {
              long start = now;
              queue.add(BOBS);
              var _ =
                  queue.turn(
                      _ -> true,
                      (program, _) -> {
                        if (program == BOBS) {
                          queue.remove(program);
                        }
                        now += queue.isTurnOver() ? 0 : 1;
                        return 1;
                      },
                      isBrief);
              return now - start;
            })
        .satisfiesExactly(
            calm -> assertThat(calm).isEqualTo(12),
            brief -> assertThat(brief).isLessThanOrEqualTo(3));
  }

  @Test
  void theLongestBackfillHasAWorkerInEveryTurn() {
    queue = queueOn(new PooledWorkers(_ -> {}, 2));
    queue.add(0, true);
    turns(200);
    LongStream.range(1, 500).forEach(program -> queue.add(program, true));
    slices.clear();
    turns(20);

    assertThat(slices.get(0L)).isGreaterThanOrEqualTo(20);
    assertThat(slices).hasSizeGreaterThan(20);
  }

  @Test
  void aProgramThatIsPutFirstWaitsForNoneOfItsAuthorsOthers() {
    LongStream.range(0, 500).forEach(queue::add);
    for (int turn = 0; turn < 20; turn++) {
      queue.putFirst(499);
      turns(1);
    }
    assertThat(slices).containsEntry(499L, 20).hasSize(41);
  }

  @Test
  void butItGainsNothingOnAnotherAuthorOrOnQuickPrograms() {
    queue.add(1);
    queue.add(BOBS);
    queue.slowDown(BOBS, false);
    for (int turn = 0; turn < 130; turn++) {
      queue.putFirst(BOBS);
      turns(1);
    }
    assertThat(slices).isEqualTo(Map.of(1L, 360, BOBS, 30));
  }

  @Test
  void theClockEndsATurnOfSlowSteps() {
    queue.add(1);

    queue.turn(_ -> true, (_, _) -> ++now);

    assertThat(now).isEqualTo(3);
  }

  @Test
  void onRealThreadsEachProgramGetsAllItsSlicesAndNeverTwoAtOnce() {
    int programs = 300;
    int[] given = new int[programs];
    var atWork = new AtomicIntegerArray(programs);
    try (var pool = Executors.newFixedThreadPool(7)) {
      queue = queueOn(new PooledWorkers(pool, 8));
      LongStream.range(0, programs).forEach(program -> queue.add(program, program % 3 == 0));
      RunQueue.Slice slice =
          (program, _) -> {
            int index = (int) program;
            assertThat(atWork.incrementAndGet(index)).isOne();
            if (++given[index] > index) {
              queue.remove(program);
            } else if (given[index] == 20) {
              queue.slowDown(program, index % 2 == 0);
            }
            atWork.decrementAndGet(index);
            return program * 10;
          };
      while (queue.turn(_ -> true, slice)) {}
    }

    assertThat(queue.isEmpty()).isTrue();
    assertThat(given).isEqualTo(IntStream.rangeClosed(1, programs).toArray());
  }

  @Test
  void programsWorkForAsLongAsTheCallersOwnWorkLastsAndNoLonger() {
    var sliced = new Semaphore(0);
    try (var beside = Executors.newFixedThreadPool(2)) {
      queue = queueOn(new PooledWorkers(_ -> {}, beside, 4));
      LongStream.range(0, 3).forEach(program -> queue.add(program, true));
      queue.turnBeside(
          program -> program != 2,
          (program, worker) -> {
            sliced.release();
            return give(program, worker) - SLICE;
          },
          () -> sliced.acquireUninterruptibly(100));
      slices.clear();
    }

    assertThat(slices).isEmpty();
    turns(1);
    assertThat(slices).containsOnlyKeys(0L, 1L, 2L);
  }

  @Test
  void aBackfillThatHasRestedIsStillAmongTheLongest() {
    queue = queueOn(new PooledWorkers(_ -> {}, 2));
    queue.add(0, true, 1_000_000);
    LongStream.range(1, 500).forEach(program -> queue.add(program, true));
    turns(20);

    assertThat(slices.get(0L)).isGreaterThanOrEqualTo(20);
  }

  private RunQueue queueOn(Workers workers) {
    return new RunQueue(
        workers, () -> now, program -> program == BOBS ? "bob" : "ann", busy::contains);
  }

  private void turns(int count) {
    IntStream.range(0, count).forEach(_ -> queue.turn(_ -> true, this::give));
  }

  private long give(long program, int worker) {
    slices.merge(program, 1, Integer::sum);
    return SLICE;
  }
}

package dev.tallymark.tally.twin;

import java.util.LinkedHashSet;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/**
 * The programs that have work, and whose turn it is. One that has been at it for long goes to the
 * slow lane, so that any number of runaways and backfills together take a fifth of a busy thread. A
 * turn is short, so that what the first programs derive leaves while the others are still to run.
 *
 * <p>Half of a turn goes to the oldest programs, each until it rests. So a close wakes a thousand,
 * and the fleet's first job does not queue behind them.
 */
final class Lanes {
  /** Gives a program a slice, and returns the work that it did. */
  @FunctionalInterface
  interface Slice {
    long give(long program);
  }

  private static final long QUICK_WORK_A_TURN = 24_000;
  private static final long SLOW_WORK_A_TURN = 4_000;
  private static final int TURNS_A_SLOW_ONE = 4;

  /** What it costs to look at a program at all, in steps of an engine. */
  static final long VISIT_WORK = 100;

  private final LinkedHashSet<Long> quick = new LinkedHashSet<>();
  private final LinkedHashSet<Long> slow = new LinkedHashSet<>();
  private final TreeSet<Long> quickByAge = new TreeSet<>();
  private int turns;

  /** Says whether it is new here. */
  boolean add(long program) {
    return !slow.contains(program) && quick.add(program) && quickByAge.add(program);
  }

  void slowDown(long program) {
    if (quick.remove(program)) {
      quickByAge.remove(program);
      slow.add(program);
    }
  }

  void remove(long program) {
    quick.remove(program);
    quickByAge.remove(program);
    slow.remove(program);
  }

  boolean has(long program) {
    return quick.contains(program) || slow.contains(program);
  }

  int size() {
    return quick.size() + slow.size();
  }

  boolean isEmpty() {
    return quick.isEmpty() && slow.isEmpty();
  }

  Stream<Long> all() {
    return Stream.concat(quick.stream(), slow.stream());
  }

  /** Says whether any that may run is still here. */
  boolean turn(LongPredicate mayRun, Slice slice) {
    serveOldest(mayRun, slice);
    boolean contested = serve(quick, QUICK_WORK_A_TURN / 2, mayRun, slice);
    if (!contested || ++turns % TURNS_A_SLOW_ONE == 0) {
      return serve(slow, SLOW_WORK_A_TURN, mayRun, slice) || contested;
    }
    return true;
  }

  private void serveOldest(LongPredicate mayRun, Slice slice) {
    Long program = quickByAge.ceiling(Long.MIN_VALUE);
    for (long left = QUICK_WORK_A_TURN / 2; program != null && left > 0; left -= VISIT_WORK) {
      if (mayRun.test(program)) {
        left -= slice.give(program);
        program = quickByAge.ceiling(program);
      } else {
        program = quickByAge.higher(program);
      }
    }
  }

  private boolean serve(LinkedHashSet<Long> lane, long work, LongPredicate mayRun, Slice slice) {
    boolean more = false;
    long left = work;
    int unseen = lane.size();
    for (; unseen > 0 && left > 0; unseen--) {
      long program = lane.getFirst();
      lane.addLast(program);
      if (mayRun.test(program)) {
        left -= VISIT_WORK + slice.give(program);
        more |= has(program);
      }
    }
    return more || unseen > 0;
  }
}

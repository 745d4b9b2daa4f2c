package dev.tallymark.tally.twin;

import java.util.LinkedHashSet;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/**
 * The programs that have work, and whose turn it is. One that has been at it for long goes to the
 * slow lane, so that any number of runaways and backfills together take a fifth of a busy thread. A
 * turn is short, so that what the first programs derive leaves while the others are still to run.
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
  private static final long VISIT_WORK = 100;

  private final LinkedHashSet<Long> quick = new LinkedHashSet<>();
  private final LinkedHashSet<Long> slow = new LinkedHashSet<>();
  private int turns;

  /** Says whether it is new here. */
  boolean add(long program) {
    return !slow.contains(program) && quick.add(program);
  }

  void slowDown(long program) {
    if (quick.remove(program)) {
      slow.add(program);
    }
  }

  void remove(long program) {
    quick.remove(program);
    slow.remove(program);
  }

  boolean has(long program) {
    return quick.contains(program) || slow.contains(program);
  }

  boolean isEmpty() {
    return quick.isEmpty() && slow.isEmpty();
  }

  Stream<Long> all() {
    return Stream.concat(quick.stream(), slow.stream());
  }

  /** No program gets more than one slice. Says whether any that may run is still here. */
  boolean turn(LongPredicate mayRun, Slice slice) {
    boolean contested = serve(quick, QUICK_WORK_A_TURN, mayRun, slice);
    if (!contested || ++turns % TURNS_A_SLOW_ONE == 0) {
      return serve(slow, SLOW_WORK_A_TURN, mayRun, slice) || contested;
    }
    return true;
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

package dev.tallymark.tally.twin;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/**
 * The programs of a twin that have work, and whose turn it is. Authors take equal turns, however
 * many programs each has. A program that has worked for long without a rest joins the slow ones,
 * which together get about a twentieth of a busy thread.
 *
 * <p>A light program works for long too when it catches up, while heavy ones beside it may rest now
 * and then and so stay among the quick. Such light ones are kept apart, and get as much as is given
 * to quick programs that have been busy for a while (I6).
 */
final class RunQueue {
  /** Gives a program a slice, and returns the work that it did. */
  @FunctionalInterface
  interface Slice {
    long give(long program);
  }

  /** A turn is short, so that what the first programs derive leaves while the others still wait. */
  private static final long QUICK_WORK_A_TURN = 24_000;

  private static final long SLOW_WORK_A_TURN = 4_000;
  private static final int TURNS_A_SLOW_ONE = 4;
  private static final long WORK_AN_AUTHOR = 8_000;

  /** What it costs to look at a program at all, in steps of an engine. */
  static final long VISIT_WORK = 100;

  private final LongFunction<String> authorOf;
  private final LongPredicate isBusy;
  private final Round quick = new Round();
  private final Round catchingUp = new Round();
  private final Round slow = new Round();
  private int turns;
  private int slowTurns;

  RunQueue(LongFunction<String> authorOf) {
    this(authorOf, _ -> false);
  }

  /** {@code isBusy} tells those that have done more since their last rest than a close needs. */
  RunQueue(LongFunction<String> authorOf, LongPredicate isBusy) {
    this.isBusy = isBusy;
    this.authorOf = authorOf;
  }

  /** Says whether it is new here. */
  boolean add(long program) {
    if (has(program)) {
      return false;
    }
    quick.add(program, authorOf.apply(program));
    return true;
  }

  /** {@code isLight} if it is long only because it has much input. */
  void slowDown(long program, boolean isLight) {
    if (quick.remove(program) || (!isLight && catchingUp.remove(program))) {
      (isLight ? catchingUp : slow).add(program, authorOf.apply(program));
    }
  }

  void remove(long program) {
    quick.remove(program);
    catchingUp.remove(program);
    slow.remove(program);
  }

  boolean has(long program) {
    return quick.authors.containsKey(program)
        || catchingUp.authors.containsKey(program)
        || slow.authors.containsKey(program);
  }

  int size() {
    return quick.authors.size() + catchingUp.authors.size() + slow.authors.size();
  }

  boolean isEmpty() {
    return size() == 0;
  }

  Stream<Long> all() {
    return Stream.concat(
        quick.authors.keySet().stream(),
        Stream.concat(catchingUp.authors.keySet().stream(), slow.authors.keySet().stream()));
  }

  /** Says whether any that may run is still here. */
  boolean turn(LongPredicate mayRun, Slice slice) {
    long[] toBusyOnes = {0};
    boolean contested =
        quick.serve(
            QUICK_WORK_A_TURN,
            mayRun,
            program -> {
              boolean wasBusy = isBusy.test(program);
              long work = slice.give(program);
              toBusyOnes[0] += wasBusy ? work : 0;
              return work;
            });
    boolean isSlowTurn = !contested || ++turns % TURNS_A_SLOW_ONE == 0;
    // The two kinds of slow programs take turns, so that together they get no more than one did.
    slowTurns += isSlowTurn ? 1 : 0;
    boolean isLightTurn = isSlowTurn && (slowTurns % 2 == 0 || !slow.hasAny(mayRun));
    if (isSlowTurn && (!isLightTurn || !catchingUp.hasAny(mayRun))) {
      slow.serve(SLOW_WORK_A_TURN, mayRun, slice);
    }
    catchingUp.serve(Math.max(toBusyOnes[0], isLightTurn ? SLOW_WORK_A_TURN : 0), mayRun, slice);
    return contested || catchingUp.hasAny(mayRun) || slow.hasAny(mayRun);
  }

  /** Authors in turn, and each author's programs in turn. */
  private static final class Round {
    final Map<Long, String> authors = new LinkedHashMap<>();
    private final LinkedHashMap<String, LinkedHashSet<Long>> byAuthor = new LinkedHashMap<>();

    void add(long program, String author) {
      authors.put(program, author);
      byAuthor.computeIfAbsent(author, _ -> new LinkedHashSet<>()).add(program);
    }

    boolean remove(long program) {
      String author = authors.remove(program);
      if (author != null) {
        byAuthor.computeIfPresent(
            author, (_, own) -> own.remove(program) && own.isEmpty() ? null : own);
      }
      return author != null;
    }

    boolean serve(long work, LongPredicate mayRun, Slice slice) {
      long left = work;
      for (int idle = 0; left > 0 && idle < byAuthor.size(); ) {
        var first = byAuthor.firstEntry();
        byAuthor.putLast(first.getKey(), first.getValue());
        long done = serve(first.getValue(), Math.min(left, WORK_AN_AUTHOR), mayRun, slice);
        left -= done;
        idle = done == 0 ? idle + 1 : 0;
      }
      return hasAny(mayRun);
    }

    boolean hasAny(LongPredicate mayRun) {
      return authors.keySet().stream().anyMatch(mayRun::test);
    }

    private static long serve(
        LinkedHashSet<Long> own, long work, LongPredicate mayRun, Slice slice) {
      long done = 0;
      for (int unseen = own.size(); unseen > 0 && done < work && !own.isEmpty(); unseen--) {
        long program = own.getFirst();
        own.addLast(program);
        done += mayRun.test(program) ? VISIT_WORK + slice.give(program) : 0;
      }
      return done;
    }
  }
}

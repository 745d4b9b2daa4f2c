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
  private final Round quick = new Round();
  private final Round slow = new Round();
  private int turns;

  RunQueue(LongFunction<String> authorOf) {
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

  void slowDown(long program) {
    if (quick.remove(program)) {
      slow.add(program, authorOf.apply(program));
    }
  }

  void remove(long program) {
    quick.remove(program);
    slow.remove(program);
  }

  boolean has(long program) {
    return quick.authors.containsKey(program) || slow.authors.containsKey(program);
  }

  int size() {
    return quick.authors.size() + slow.authors.size();
  }

  boolean isEmpty() {
    return size() == 0;
  }

  Stream<Long> all() {
    return Stream.concat(quick.authors.keySet().stream(), slow.authors.keySet().stream());
  }

  /** Says whether any that may run is still here. */
  boolean turn(LongPredicate mayRun, Slice slice) {
    boolean contested = quick.serve(QUICK_WORK_A_TURN, mayRun, slice);
    if (!contested || ++turns % TURNS_A_SLOW_ONE == 0) {
      return slow.serve(SLOW_WORK_A_TURN, mayRun, slice) || contested;
    }
    return true;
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

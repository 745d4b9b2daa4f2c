package dev.tallymark.tally.twin;

import dev.tallymark.storage.Workers;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The programs of a twin that have work, and whose turn it is. In a turn the workers take programs
 * from here, and no two have the same at once. Authors take equal turns, however many programs each
 * has.
 *
 * <p>Quick programs go first. Those that are catching up, and heavy ones that have worked for long
 * without a rest, get the cores that are left, and together a twelfth of what the quick ones get.
 * Heavy programs may rest now and then, and so stay among the quick. Those that are catching up
 * therefore get as much as is given to quick programs that have been busy for a while (I6).
 */
final class RunQueue {
  /**
   * Gives a program a slice, and returns the work that it did. It may {@link #remove} or {@link
   * #slowDown} that program, and no other.
   */
  @FunctionalInterface
  interface Slice {
    long give(long program, int worker);
  }

  /** A turn is short, so that what the first programs derive leaves while the others still wait. */
  private static final long QUICK_WORK_A_TURN = 24_000;

  /** The time of a step varies fiftyfold, so the clock ends most long turns. */
  private static final long QUICK_MILLIS_A_TURN = 3;

  /** Workers idle between turns. So a turn is longer if no quick program waits for its end. */
  private static final long UNHURRIED_WORK_A_TURN = 6 * QUICK_WORK_A_TURN;

  private static final long UNHURRIED_MILLIS_A_TURN = 6;

  /**
   * Long programs get this many times as long as the twin has spent on other things since their
   * last turn, by turns that are up to this many times the usual length.
   */
  private static final long STRETCH = 4;

  /**
   * While programs are catching up, a turn on several workers is at least this many times the usual
   * length. Some quick program nearly always has work, and short turns left half the cores idle.
   */
  private static final long CROWDED_STRETCH = 2;

  /** Of a worker beside the twin's thread, whose own work nearly always ends sooner. */
  private static final long WORK_BESIDE = 4_000_000;

  private static final int QUICK_WORK_PER_SLOW = 12;
  private static final long WORK_AN_AUTHOR = 8_000;

  /** Some tenth of a second. */
  private static final long LONGEST_FROM_WORK = 400_000;

  /** What it costs to look at a program at all, in steps of an engine. */
  static final long VISIT_WORK = 100;

  /** A worker takes up to so many programs at a time, since most visits are a few microseconds. */
  private static final int PROGRAMS_A_STINT = 16;

  /** So many short visits are worth the waking of a thread. */
  private static final int PROGRAMS_A_WORKER = 32;

  private static final class Entry {
    final long program;
    final String author;
    Round round;

    /** Whether it is in the hands of the turn, and not in its round. */
    boolean isOut;

    boolean isRemoved;

    /** Since it last woke without being behind. */
    long work;

    Entry(long program, String author, Round round) {
      this.program = program;
      this.author = author;
      this.round = round;
    }
  }

  private final Workers workers;
  private final LongFunction<String> authorOf;
  private final LongSupplier steadyMillis;
  private final LongPredicate isBusy;

  /** It does not change during a turn. */
  private final Long2ObjectMap<Entry> entries = new Long2ObjectLinkedOpenHashMap<>();

  private final Round quick = new Round();
  private final Round catchingUp = new Round();
  private final Round slow = new Round();

  /** Of those that are catching up. Some may have left since. */
  private final List<Entry> longest = new ArrayList<>();

  private boolean isSlowNext;
  private boolean hadWorkLeft;
  private long lastTurnEndedAt;
  private volatile long turnEndsAt;

  RunQueue(LongFunction<String> authorOf) {
    this(Workers.ALONE, () -> 0, authorOf, _ -> false);
  }

  /** {@code isBusy} tells those that have done more since their last rest than a close needs. */
  RunQueue(
      Workers workers,
      LongSupplier steadyMillis,
      LongFunction<String> authorOf,
      LongPredicate isBusy) {
    this.workers = workers;
    this.steadyMillis = steadyMillis;
    this.isBusy = isBusy;
    this.authorOf = authorOf;
  }

  /** Says whether it is new here. */
  boolean add(long program) {
    return add(program, false);
  }

  /** {@code isBehind} if it has history to work through. */
  boolean add(long program, boolean isBehind) {
    return add(program, isBehind, 0);
  }

  /** The same for one that has done so much work on that history already. */
  boolean add(long program, boolean isBehind, long work) {
    if (has(program)) {
      return false;
    }
    var entry = new Entry(program, authorOf.apply(program), isBehind ? catchingUp : quick);
    entry.work = work;
    entries.put(program, entry);
    entry.round.of(entry.author).addLast(entry);
    return true;
  }

  /** {@code isLight} if it is long only because it has much input. */
  void slowDown(long program, boolean isLight) {
    Round lower = isLight ? catchingUp : slow;
    if (entries.get(program) instanceof Entry entry
        && entry.round != slow
        && entry.round != lower) {
      if (!entry.isOut) {
        entry.round.remove(entry);
        lower.of(entry.author).addLast(entry);
      }
      entry.round = lower;
    }
  }

  /** Between turns: it goes before its author's others of its kind, for one slice. */
  void putFirst(long program) {
    if (entries.get(program) instanceof Entry entry && !entry.isOut) {
      Deque<Entry> own = entry.round.of(entry.author);
      own.remove(entry);
      own.addFirst(entry);
    }
  }

  void remove(long program) {
    if (entries.get(program) instanceof Entry entry) {
      entry.isRemoved = true;
      if (!entry.isOut) {
        entry.round.remove(entry);
        entries.remove(program);
      }
    }
  }

  boolean has(long program) {
    return entries.containsKey(program);
  }

  int size() {
    return entries.size();
  }

  boolean isEmpty() {
    return entries.isEmpty();
  }

  /** Whether a program has work that is neither behind nor slow. */
  boolean hasQuick() {
    return !quick.isEmpty();
  }

  /**
   * If there are fewer long programs than workers, does some work on their behalf. Its time does
   * not stretch their next turn.
   */
  void helpIfFew(Consumer<List<Long>> help) {
    if (!hadWorkLeft) {
      return;
    }
    List<Long> few =
        entries.values().stream()
            .filter(one -> one.round != quick || isBusy.test(one.program))
            .limit(workers.count())
            .map(one -> one.program)
            .toList();
    if (!few.isEmpty() && few.size() < workers.count()) {
      long start = steadyMillis.getAsLong();
      help.accept(few);
      lastTurnEndedAt += steadyMillis.getAsLong() - start;
    }
  }

  boolean isCatchingUp(long program) {
    return entries.get(program) instanceof Entry entry && entry.round == catchingUp;
  }

  Stream<Long> all() {
    return entries.keySet().longStream().boxed();
  }

  /** Says whether any that may run is still here. Both functions are called on the workers. */
  boolean turn(LongPredicate mayRun, Slice slice) {
    return turn(mayRun, slice, false);
  }

  /** A turn that {@code isBrief} ends as soon as it can once no quick program has work. */
  boolean turn(LongPredicate mayRun, Slice slice, boolean isBrief) {
    if (!isEmpty()) {
      new Turn(mayRun, slice, isBrief).run();
    }
    hadWorkLeft = !isEmpty() && entries.keySet().longStream().anyMatch(mayRun);
    lastTurnEndedAt = steadyMillis.getAsLong();
    return hadWorkLeft;
  }

  /** A turn on further threads, which lasts for as long as the caller's {@code own} work. */
  void turnBeside(LongPredicate mayRun, Slice slice, Runnable own) {
    new Turn(mayRun, slice, false).runBeside(own);
  }

  /** On any worker. */
  void endTurn() {
    turnEndsAt = Long.MIN_VALUE;
  }

  /** A slice should end soon after this says so, since the other workers then wait for it. */
  boolean isTurnOver() {
    return steadyMillis.getAsLong() >= turnEndsAt;
  }

  /** Some programs of one author, in the hands of one worker. */
  private static final class Stint {
    final Round round;
    final List<Entry> entries;
    int visited;
    long work;
    long workOfBusy;

    Stint(Round round, List<Entry> entries) {
      this.round = round;
      this.entries = entries;
    }
  }

  /** It ends for all workers when one has done its share, so none waits long for the others. */
  private final class Turn {
    private final LongPredicate mayRun;
    private final Slice slice;
    private final boolean isBrief;

    /** Those that have been removed, or may not run. */
    private final List<Entry> setAside = new ArrayList<>();

    private int quickStints;

    Turn(LongPredicate mayRun, Slice slice, boolean isBrief) {
      this.isBrief = isBrief;
      this.mayRun = mayRun;
      this.slice = slice;
    }

    void run() {
      boolean isCrowded = !isBrief && hadWorkLeft && !catchingUp.isEmpty() && workers.count() > 1;
      boolean isHurried = hasQuick() && !isCrowded;
      int wanted =
          Math.min(workers.count(), workers.tasksFor(size(), hadWorkLeft ? 1 : PROGRAMS_A_WORKER));
      var first = new ArrayList<Stint>();
      while (first.size() < wanted && handOut() instanceof Stint stint) {
        first.add(stint);
      }
      long now = steadyMillis.getAsLong();
      long owed = isHurried || isBrief || !hadWorkLeft ? 0 : STRETCH * (now - lastTurnEndedAt);
      long turns =
          Math.clamp(owed / UNHURRIED_MILLIS_A_TURN, isCrowded ? CROWDED_STRETCH : 1, STRETCH);
      isHurried |= first.size() == 1 && turns == 1;
      long share = isHurried ? QUICK_WORK_A_TURN : turns * UNHURRIED_WORK_A_TURN;
      turnEndsAt = now + (isHurried ? QUICK_MILLIS_A_TURN : turns * UNHURRIED_MILLIS_A_TURN);
      endSoonIfBrief();
      workers.run(first.size(), (task, worker) -> work(first.get(task), share, worker));
      returnThoseSetAside();
    }

    void runBeside(Runnable own) {
      turnEndsAt = Long.MAX_VALUE;
      try {
        workers.runBeside(
            Math.min(size(), halfTheWorkers()),
            (_, worker) -> work(next(), WORK_BESIDE, worker),
            own,
            RunQueue.this::endTurn);
      } finally {
        returnThoseSetAside();
      }
    }

    private void returnThoseSetAside() {
      for (Entry entry : setAside) {
        entry.isOut = false;
        if (entry.isRemoved) {
          entries.remove(entry.program);
        } else {
          entry.round.of(entry.author).addLast(entry);
        }
      }
    }

    private void work(@Nullable Stint first, long share, int worker) {
      var again = new ArrayList<Entry>();
      var aside = new ArrayList<Entry>();
      long left = share;
      for (Stint stint = first; stint != null; stint = exchange(stint, again, aside)) {
        do {
          Entry entry = stint.entries.get(stint.visited++);
          boolean runs = mayRun.test(entry.program);
          if (runs) {
            boolean wasBusy = isBusy.test(entry.program);
            long work = VISIT_WORK + slice.give(entry.program, worker);
            stint.work += work;
            entry.work += work;
            stint.workOfBusy += wasBusy ? work : 0;
          }
          (runs && !entry.isRemoved ? again : aside).add(entry);
        } while (stint.visited < stint.entries.size()
            && stint.work < Math.min(left, WORK_AN_AUTHOR)
            && !isTurnOver());
        left -= stint.work;
        if (left <= 0) {
          turnEndsAt = Long.MIN_VALUE;
        }
      }
    }

    /** Takes a stint back, and gives the next. */
    private synchronized @Nullable Stint exchange(
        Stint done, List<Entry> again, List<Entry> aside) {
      for (Entry unvisited : done.entries.subList(done.visited, done.entries.size()).reversed()) {
        unvisited.isOut = false;
        unvisited.round.of(unvisited.author).addFirst(unvisited);
      }
      for (Entry entry : again) {
        entry.isOut = false;
        if (entry.round == catchingUp && isAmongTheLongest(entry)) {
          entry.round.of(entry.author).addFirst(entry);
        } else {
          entry.round.of(entry.author).addLast(entry);
        }
      }
      setAside.addAll(aside);
      again.clear();
      aside.clear();
      charge(done);
      quickStints -= done.round == quick ? 1 : 0;
      endSoonIfBrief();
      return next();
    }

    private synchronized @Nullable Stint next() {
      return isTurnOver() ? null : handOut();
    }

    private @Nullable Stint handOut() {
      Stint stint = take();
      quickStints += stint != null && stint.round == quick ? 1 : 0;
      return stint;
    }

    private void endSoonIfBrief() {
      if (isBrief && quickStints == 0 && !hasQuick()) {
        turnEndsAt = Math.min(turnEndsAt, steadyMillis.getAsLong() + 1);
      }
    }
  }

  private int halfTheWorkers() {
    return workers.count() / 2;
  }

  /**
   * A stage has one core at most, so with equal turns the longest backfills would end alone. They
   * go before their authors' others, on up to half the workers.
   */
  private boolean isAmongTheLongest(Entry entry) {
    longest.removeIf(one -> one.isRemoved || one.round != catchingUp);
    if (entry.work >= LONGEST_FROM_WORK && !longest.contains(entry)) {
      longest.add(entry);
    }
    if (longest.size() > halfTheWorkers()) {
      longest.remove(Collections.min(longest, Comparator.comparingLong(one -> one.work)));
    }
    return longest.contains(entry);
  }

  private @Nullable Stint take() {
    Round round = nextRound();
    if (round.isEmpty()) {
      return null;
    }
    int most = Math.clamp(size() / workers.count() / 4, 1, PROGRAMS_A_STINT);
    return new Stint(round, round.take(most));
  }

  private Round nextRound() {
    if (hasQuick()) {
      return catchingUp.isOwed() ? catchingUp : slow.isOwed() ? slow : quick;
    }
    isSlowNext = !isSlowNext;
    return catchingUp.isEmpty() || (isSlowNext && !slow.isEmpty()) ? slow : catchingUp;
  }

  private void charge(Stint done) {
    if (done.round != quick) {
      done.round.owe(-done.work);
      return;
    }
    // The two kinds of slow programs share, so that together they get no more than one would.
    long share = done.work / QUICK_WORK_PER_SLOW / (catchingUp.isEmpty() || slow.isEmpty() ? 1 : 2);
    catchingUp.owe(catchingUp.isEmpty() ? 0 : Math.max(share, done.workOfBusy));
    slow.owe(slow.isEmpty() ? 0 : share);
  }

  /** Authors in turn, and each author's programs in turn. */
  private static final class Round {
    /** Time on idle cores need not be paid back, and time that it could not use is not kept. */
    private static final long MOST_OWED = 4 * WORK_AN_AUTHOR;

    private final LinkedHashMap<String, Deque<Entry>> byAuthor = new LinkedHashMap<>();

    /** The work that it may do ahead of the quick programs. */
    private long owed;

    /** The caller must add to it. */
    Deque<Entry> of(String author) {
      return byAuthor.computeIfAbsent(author, _ -> new ArrayDeque<>());
    }

    boolean isEmpty() {
      return byAuthor.isEmpty();
    }

    boolean isOwed() {
      return owed > 0 && !isEmpty();
    }

    void owe(long work) {
      owed = Math.clamp(owed + work, -MOST_OWED, MOST_OWED);
    }

    void remove(Entry entry) {
      byAuthor.computeIfPresent(
          entry.author, (_, own) -> own.remove(entry) && own.isEmpty() ? null : own);
    }

    List<Entry> take(int most) {
      var first = byAuthor.pollFirstEntry();
      var taken = new ArrayList<Entry>(most);
      while (taken.size() < most && first.getValue().poll() instanceof Entry entry) {
        entry.isOut = true;
        taken.add(entry);
      }
      if (!first.getValue().isEmpty()) {
        byAuthor.put(first.getKey(), first.getValue());
      }
      return taken;
    }
  }
}

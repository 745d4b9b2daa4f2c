package dev.tallymark.tally.twin;

import static java.util.Objects.requireNonNull;

import dev.tallymark.node.Alarm;
import dev.tallymark.node.Clock;
import dev.tallymark.tally.Tally;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongFunction;

/**
 * Keeps the question of who holds a program back from taking over the twin's thread. Any analyst
 * may ask it of any program, and with many candidates it takes tenths of a second. So it is worked
 * out in short slices, which get a share of the time, and the programs' authors take equal turns. A
 * reply that is not ready at once is kept for the asker's next try.
 */
final class WaitingReplies {
  /** The work on one reply. */
  interface Search {
    String author();

    /** Works for one slice, and says whether it is done. */
    boolean run(long fuel);

    /** By the candidates that it has looked at so far, which are the earliest. */
    List<Tally.Waiting> depots();
  }

  private static final class Pending {
    final Search search;
    final long askedAt;
    long costMillis;

    Pending(Search search, long askedAt) {
      this.search = search;
      this.askedAt = askedAt;
    }
  }

  private record Reply(List<Tally.Waiting> depots, long freshUntil) {}

  /** A millisecond or two. */
  private static final long SLICE_FUEL = 8_000;

  /** After this long a search is cut short, so that its asker gets a reply before giving up. */
  private static final long PATIENCE_MILLIS = 1_500;

  /** A reply serves for this many times as long as it took, up to a limit. */
  private static final long FRESH_PER_COST = 20;

  private static final long MAX_FRESH_MILLIS = 10_000;

  /** A reply that came too late for one try must last until the next. */
  private static final long RETRY_MILLIS = 400;

  private static final long TIME_PER_COST = 5;

  /** So much unused time may be saved up, for someone who asks about many programs at once. */
  private static final long MAX_SAVED_MILLIS = 100;

  /** A slice during which the process was paused must not silence it for long. */
  private static final long MAX_COST_MILLIS = 200;

  private final Clock clock;
  private final LongFunction<Optional<Search>> begin;
  private final Alarm turn;
  private final Map<Long, Reply> recent = new HashMap<>();
  private final Map<Long, Pending> pending = new HashMap<>();
  private final RunQueue queue =
      new RunQueue(program -> requireNonNull(pending.get(program)).search.author());

  /** The time by which the work so far will have been only its share. */
  private long paidAt = Long.MIN_VALUE;

  /** {@code begin} gives nothing for a program that is unknown here. */
  WaitingReplies(Clock clock, LongFunction<Optional<Search>> begin) {
    this.clock = clock;
    this.begin = begin;
    turn = new Alarm(clock, this::turn);
  }

  /** Empty if the program is unknown here, or if the reply is not ready yet. */
  Optional<List<Tally.Waiting>> of(long program) {
    long now = clock.steadyMillis();
    recent.values().removeIf(reply -> reply.freshUntil <= now);
    if (!recent.containsKey(program)
        && !pending.containsKey(program)
        && begin.apply(program).orElse(null) instanceof Search search) {
      pending.put(program, new Pending(search, now));
      queue.add(program);
      if (hasTime()) {
        slice(program, 0);
      }
      scheduleTurn();
    }
    return Optional.ofNullable(recent.get(program)).map(Reply::depots);
  }

  void stop() {
    turn.stop();
  }

  private void turn() {
    var _ = queue.turn(_ -> hasTime(), (program, _) -> slice(program, RETRY_MILLIS));
    scheduleTurn();
  }

  private boolean hasTime() {
    return paidAt <= clock.steadyMillis();
  }

  private void scheduleTurn() {
    if (!queue.isEmpty()) {
      turn.by(Math.max(paidAt, clock.steadyMillis()));
    }
  }

  /** Returns the work that it counts as. */
  private long slice(long program, long leastFreshMillis) {
    Pending one = requireNonNull(pending.get(program));
    long start = clock.steadyMillis();
    boolean done = one.search.run(SLICE_FUEL) || start - one.askedAt >= PATIENCE_MILLIS;
    List<Tally.Waiting> depots = done ? one.search.depots() : List.of();
    long end = clock.steadyMillis();
    long cost = Math.min(MAX_COST_MILLIS, end - start);
    paidAt = Math.max(paidAt, start - MAX_SAVED_MILLIS) + TIME_PER_COST * cost;
    one.costMillis += cost;
    if (done) {
      queue.remove(program);
      pending.remove(program);
      long fresh = Math.clamp(FRESH_PER_COST * one.costMillis, leastFreshMillis, MAX_FRESH_MILLIS);
      recent.put(program, new Reply(depots, end + fresh));
    }
    return SLICE_FUEL;
  }
}

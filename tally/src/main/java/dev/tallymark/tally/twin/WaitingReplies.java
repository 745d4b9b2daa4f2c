package dev.tallymark.tally.twin;

import dev.tallymark.node.Clock;
import dev.tallymark.tally.Tally;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongFunction;

/**
 * Keeps the question of who holds a program back from taking over the twin's thread. Any analyst
 * may ask it of any program, and it can take tenths of a second. So a reply that was costly serves
 * for a while, and all replies together get a tenth of the time.
 */
final class WaitingReplies {
  private record Reply(List<Tally.Waiting> depots, long freshUntil) {}

  /** A reply serves for this many times as long as it took, up to a limit. */
  private static final long FRESH_PER_COST = 20;

  private static final long MAX_FRESH_MILLIS = 10_000;
  private static final long TIME_PER_COST = 10;

  /** So much unused time may be saved up, for someone who asks about many programs at once. */
  private static final long MAX_SAVED_MILLIS = 5_000;

  /** A reply during which the process was paused must not silence it for long. */
  private static final long MAX_COST_MILLIS = 1_000;

  private final Clock clock;
  private final LongFunction<Optional<List<Tally.Waiting>>> compute;
  private final Map<Long, Reply> recent = new HashMap<>();

  /** The time by which the work so far will have been only its share. */
  private long paidAt = Long.MIN_VALUE;

  WaitingReplies(Clock clock, LongFunction<Optional<List<Tally.Waiting>>> compute) {
    this.clock = clock;
    this.compute = compute;
  }

  /** Empty if the program is unknown here, or if there is no time for it just now. */
  Optional<List<Tally.Waiting>> of(long program) {
    long start = clock.steadyMillis();
    recent.values().removeIf(reply -> reply.freshUntil <= start);
    if (recent.get(program) instanceof Reply reply) {
      return Optional.of(reply.depots);
    }
    if (paidAt > start) {
      return Optional.empty();
    }
    Optional<List<Tally.Waiting>> depots = compute.apply(program);
    long end = clock.steadyMillis();
    long cost = Math.min(MAX_COST_MILLIS, end - start);
    paidAt = Math.max(paidAt, start - MAX_SAVED_MILLIS) + TIME_PER_COST * cost;
    long freshUntil = end + Math.min(MAX_FRESH_MILLIS, FRESH_PER_COST * cost);
    depots.ifPresent(found -> recent.put(program, new Reply(found, freshUntil)));
    return depots;
  }
}

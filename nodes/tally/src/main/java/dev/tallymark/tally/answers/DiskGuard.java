package dev.tallymark.tally.answers;

import dev.tallymark.node.Clock;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Priority;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Keeps answers from filling a node's disk, where the catalog and the critical lane must have room.
 * Once the disk is short it counts what comes for each program. When an author has had a good part
 * of the room that is left, those of their programs that go on writing more than their share are
 * stopped. So a program that writes little is never stopped for another's answers.
 *
 * <p>That stops them at every node. So if something else has taken even the last room, and the
 * fleet can do without this node, it rather lets its disk fill, and fails alone.
 */
final class DiskGuard {
  static final long SHORT_BYTES = 2L << 30;
  private static final long ALWAYS_SHORT_BYTES = 128 << 20;

  /** The catalog's, and the only part that critical programs must leave. */
  private static final long RESERVE_BYTES = 64 << 20;

  /** An answer comes from two twins. It is stored twice, and also lies in outboxes and logs. */
  private static final int AUTHOR_PART = 8;

  private static final long LEAST_ALLOWED_BYTES = 8 << 20;

  /** All authors together may have so many times what one may. */
  private static final int AUTHORS = 2;

  /** A disk that has lost no room in this time is not being filled, since answers also expire. */
  private static final long STEADY_MILLIS = 600_000;

  /** So many answers while the disk went down to its reserve are what has taken that room. */
  private static final long GUILTY_BYTES = (ALWAYS_SHORT_BYTES - RESERVE_BYTES) / 4;

  private static final long REPEAT_MILLIS = 500;

  private static final class Written {
    final String author;
    long bytes;
    long stopAgainAt = Long.MIN_VALUE;

    Written(String author) {
      this.author = author;
    }
  }

  private final Clock clock;
  private final LongSupplier freeBytes;
  private final Supplier<Fleet> fleet;
  private final Answers.Node node;

  /** By origin, so that resuming a program forgives nothing. */
  private final Map<Long, Written> programs = new HashMap<>();

  private final Map<String, Long> authors = new HashMap<>();
  private long all;
  private long tookLastRoom;
  private long mostFree;
  private long lookedAt;
  private long freeAtLook = Long.MAX_VALUE;

  DiskGuard(Clock clock, LongSupplier freeBytes, Supplier<Fleet> fleet, Answers.Node node) {
    this.clock = clock;
    this.freeBytes = freeBytes;
    this.fleet = fleet;
    this.node = node;
    mostFree = freeBytes.getAsLong();
    lookedAt = clock.steadyMillis();
  }

  /** Answers of this run have come from a twin. */
  void took(Deployment run, LongSupplier bytes) {
    long free = freeBytes.getAsLong();
    mostFree = Math.max(mostFree, free);
    // A small disk is short only when a third of its room has gone.
    boolean isShort = free < Math.clamp(mostFree / 3 * 2, ALWAYS_SHORT_BYTES, SHORT_BYTES);
    if (!isShort || isSteady(free)) {
      programs.clear();
      authors.clear();
      all = 0;
      tookLastRoom = 0;
    }
    // To stop a program would not hold back the answers that a returning node has missed.
    if (free >= RESERVE_BYTES
        && free < ALWAYS_SHORT_BYTES
        && mostFree >= ALWAYS_SHORT_BYTES
        && node.hasCaughtUp()) {
      tookLastRoom += bytes.getAsLong();
    }
    // It asks ahead, since the last room can go in a second or two.
    boolean othersHaveRoom = free < ALWAYS_SHORT_BYTES && node.othersHaveRoom();
    if (!isShort || (run.priority() == Priority.CRITICAL && free >= RESERVE_BYTES)) {
      return;
    }
    if (free < RESERVE_BYTES && tookLastRoom < GUILTY_BYTES && othersHaveRoom) {
      return;
    }
    long more = bytes.getAsLong();
    Written own = programs.computeIfAbsent(run.origin(), _ -> new Written(run.author()));
    own.bytes += more;
    all += more;
    long ofAuthor = authors.merge(own.author, more, Long::sum);
    long allowed = Math.max(LEAST_ALLOWED_BYTES, (free - RESERVE_BYTES) / AUTHOR_PART);
    if (clock.steadyMillis() >= own.stopAgainAt
        && ((ofAuthor > allowed
                && own.bytes > allowed / count(one -> one.author().equals(own.author)))
            || (all > AUTHORS * allowed && own.bytes > AUTHORS * allowed / count(_ -> true)))) {
      own.stopAgainAt = clock.steadyMillis() + REPEAT_MILLIS;
      node.stopEverywhere(
          run,
          "its answers would fill the disk of a tally node, which has %d MiB free; delete programs, give answers a retention, or add room"
              .formatted(free >> 20));
    }
  }

  /** The program has been removed, and its answers with it. */
  void forget(long origin) {
    if (programs.remove(origin) instanceof Written gone) {
      all -= gone.bytes;
      authors.merge(gone.author, -gone.bytes, Long::sum);
    }
  }

  private boolean isSteady(long free) {
    if (clock.steadyMillis() - lookedAt < STEADY_MILLIS) {
      return false;
    }
    boolean steady = free >= freeAtLook;
    lookedAt = clock.steadyMillis();
    freeAtLook = free;
    return steady;
  }

  private long count(Predicate<Deployment> which) {
    return Math.max(1, fleet.get().programs().values().stream().filter(which).count());
  }
}

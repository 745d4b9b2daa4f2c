package dev.tallymark.depot.feed;

import dev.tallymark.node.Clock;
import dev.tallymark.node.Scratch;
import dev.tallymark.node.fleet.Priority;
import java.util.HashMap;
import java.util.Map;

/**
 * Keeps what one lane's programs derive at a depot from filling the disk, where the facts must have
 * room. Once the disk is short it counts what each writes. When together they have had a good part
 * of the room that is left, those that write more than their share are stopped.
 */
final class DerivationGuard {
  private static final long SHORT_BYTES = 2L << 30;
  private static final long ALWAYS_SHORT_BYTES = 128 << 20;
  private static final long CRITICAL_SHORT_BYTES = 64 << 20;
  private static final int PART_OF_FREE = 4;
  private static final long LEAST_ALLOWED_BYTES = 8 << 20;

  /** A disk that has lost no room in this time is not being filled, since derivations expire. */
  private static final long STEADY_MILLIS = 600_000;

  /** Each has the same share, whatever the number of their programs. */
  private static final class Author {
    final Map<Long, Long> programs = new HashMap<>();
    long bytes;
  }

  private final Clock clock;
  private final Scratch disk;
  private final Priority priority;
  private final Map<String, Author> authors = new HashMap<>();
  private long all;
  private long mostFree;
  private long lookedAt;
  private long freeAtLook = Long.MAX_VALUE;

  DerivationGuard(Clock clock, Scratch disk, Priority priority) {
    this.clock = clock;
    this.disk = disk;
    this.priority = priority;
    lookedAt = clock.steadyMillis();
  }

  /** The program has written so much more, and may be stopped for it. */
  void wrote(Program program, long bytes) {
    long free = disk.freeDiskBytes();
    mostFree = Math.max(mostFree, free);
    if (!isShort(free) || isSteady(free)) {
      authors.clear();
      all = 0;
      return;
    }
    Author author = authors.computeIfAbsent(program.author(), _ -> new Author());
    long own = author.programs.merge(program.id(), bytes, Long::sum);
    author.bytes += bytes;
    all += bytes;
    if (all > Math.max(LEAST_ALLOWED_BYTES, free / PART_OF_FREE)
        && author.bytes >= all / authors.size() / 2
        && own >= author.bytes / author.programs.size() / 2) {
      program
          .guard()
          .stop(
              "what it derives would fill the depot's disk, which has %d MiB free; delete programs, or add room"
                  .formatted(free >> 20));
    }
  }

  /** A small disk is short only when a third of its room has gone. */
  private boolean isShort(long free) {
    return free
        < (priority == Priority.CRITICAL
            ? CRITICAL_SHORT_BYTES
            : Math.clamp(mostFree / 3 * 2, ALWAYS_SHORT_BYTES, SHORT_BYTES));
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
}

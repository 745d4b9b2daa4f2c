package dev.tallymark.server.wire;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;

/**
 * Counts the memory that a set of connections may hold, and chooses which to close when it is too
 * much. A new connection is never turned away, since whoever came first could then lock all others
 * out. Instead the owner who holds the most connections loses the one that was used least recently.
 */
final class ConnectionBudget<C> {
  /** What an open connection costs, with TLS. */
  static final long CONNECTION_BYTES = 32 << 10;

  /** An unfinished header is held in buffers that grow by doubling, and as text. */
  private static final int BYTES_PER_HELD_BYTE = 6;

  /** An honest request's headers are mostly far smaller. */
  private static final int HEAVY_BYTES = 8 << 10;

  private static final int FEW = 32;

  private static final class Entry {
    final String owner;
    long heldBytes;

    Entry(String owner) {
      this.owner = owner;
    }
  }

  private final long limit;
  private final int keptPerOwner;
  private final Map<C, Entry> entries = new LinkedHashMap<>();
  private final Map<String, LinkedHashSet<C>> byOwner = new LinkedHashMap<>();
  private final LinkedHashSet<C> heavy = new LinkedHashSet<>();
  private long used;

  /** Each owner may keep {@code keptPerOwner} light connections, even beyond the limit. */
  ConnectionBudget(long limit, int keptPerOwner) {
    this.limit = limit;
    this.keptPerOwner = keptPerOwner;
  }

  boolean holds(C connection) {
    return entries.containsKey(connection);
  }

  Optional<String> ownerOf(C connection) {
    return Optional.ofNullable(entries.get(connection)).map(entry -> entry.owner);
  }

  /** Adding one again makes it the most recently used, and forgets its held bytes. */
  void add(C connection, String owner) {
    remove(connection);
    entries.put(connection, new Entry(owner));
    byOwner.computeIfAbsent(owner, _ -> new LinkedHashSet<>()).add(connection);
    used += CONNECTION_BYTES;
  }

  /** Says how many of the bytes that the connection has received may still be in memory. */
  void setHeldBytes(C connection, long bytes) {
    if (entries.get(connection) instanceof Entry entry) {
      used += BYTES_PER_HELD_BYTE * (bytes - entry.heldBytes);
      entry.heldBytes = bytes;
      if (bytes > HEAVY_BYTES) {
        heavy.add(connection);
      } else {
        heavy.remove(connection);
      }
    }
  }

  boolean isHeavy(C connection) {
    return heavy.contains(connection);
  }

  void remove(C connection) {
    if (entries.remove(connection) instanceof Entry entry) {
      used -= CONNECTION_BYTES + BYTES_PER_HELD_BYTE * entry.heldBytes;
      heavy.remove(connection);
      byOwner.computeIfPresent(
          entry.owner, (_, own) -> own.remove(connection) && own.isEmpty() ? null : own);
    }
  }

  /**
   * Takes out the next connection to close, if it is over its limit. Heavy ones go first, and of
   * those the newest: memory is freed only some time after a close, so it must not grow in the
   * meantime.
   */
  Optional<C> evict() {
    if (used <= limit) {
      return Optional.empty();
    }
    Optional<C> victim = heavy.isEmpty() ? oldestOfLargestOwner() : Optional.of(heavy.getLast());
    victim.ifPresent(this::remove);
    return victim;
  }

  private Optional<C> oldestOfLargestOwner() {
    return byOwner.values().stream()
        .max(Comparator.comparingInt(LinkedHashSet::size))
        .filter(own -> own.size() > keptPerOwner)
        .map(own -> isOneOfMany(own) ? entries.keySet().iterator().next() : own.getFirst());
  }

  /**
   * Strangers who hold a connection or two from each of many addresses must not make a scanner that
   * opens a few at once the largest owner. Where no owner stands out, the oldest connection goes.
   */
  private boolean isOneOfMany(LinkedHashSet<C> own) {
    return keptPerOwner == 0 && own.size() <= FEW && 4 * own.size() < entries.size();
  }
}

package dev.tallymark.server.http;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Counts what a node has gathered for replies and has not yet handed to their sockets. When there
 * is no room, a reply whose client has stopped reading gives way, or one of a caller who holds much
 * more than the newcomer. Otherwise the newcomer is refused, so that those under way can finish.
 */
final class ReplyMemory {
  static final long STALL_MILLIS = 5_000;

  /** One reply alone may pass the limit up to this, which the longest answer does not reach. */
  static final long MAX_ALONE_BYTES = 96 << 20;

  /** What one reply holds. */
  final class Hold {
    private final String owner;
    private final Runnable evicted;
    private long bytes;
    private long stalledSince = Long.MAX_VALUE;

    private Hold(String owner, Runnable evicted) {
      this.owner = owner;
      this.evicted = evicted;
    }

    /** Returns false, and keeps what it had, if there is no room. */
    boolean resize(long wanted) {
      while (wanted > bytes && !fits(wanted)) {
        Optional<Hold> victim = victimFor(this, wanted);
        if (victim.isEmpty()) {
          return false;
        }
        victim.get().set(0);
        victim.get().evicted.run();
      }
      set(wanted);
      return true;
    }

    /** Whether it is waiting for its client to read. */
    void setStalled(boolean stalled) {
      stalledSince = stalled ? millis.getAsLong() : Long.MAX_VALUE;
    }

    private boolean fits(long wanted) {
      return used - bytes + wanted <= limit || (used == bytes && wanted <= MAX_ALONE_BYTES);
    }

    private void set(long newer) {
      used += newer - bytes;
      byOwner.merge(owner, newer - bytes, Long::sum);
      byOwner.remove(owner, 0L);
      bytes = newer;
      if (bytes == 0) {
        holds.remove(this);
      } else {
        holds.add(this);
      }
    }
  }

  private final long limit;
  private final LongSupplier millis;
  private final Set<Hold> holds = new LinkedHashSet<>();
  private final Map<String, Long> byOwner = new HashMap<>();
  private long used;

  ReplyMemory(long limit, LongSupplier millis) {
    this.limit = limit;
    this.millis = millis;
  }

  /** {@code evicted} must end the reply. */
  Hold open(String owner, Runnable evicted) {
    return new Hold(owner, evicted);
  }

  /** Whether replies that may be shorter should be. */
  boolean isCrowded() {
    return used > limit / 2;
  }

  /** Whether one reply of this size could be served on an idle node. */
  boolean couldHold(long bytes) {
    return bytes <= Math.max(limit, MAX_ALONE_BYTES);
  }

  private Optional<Hold> victimFor(Hold asking, long wanted) {
    if (!couldHold(wanted)) {
      return Optional.empty();
    }
    long own = heldBy(asking.owner) - asking.bytes + wanted;
    long now = millis.getAsLong();
    List<Hold> others = new ArrayList<>(holds);
    others.remove(asking);
    return others.stream()
        .filter(
            hold ->
                hold.stalledSince <= now - STALL_MILLIS
                    || (!hold.owner.equals(asking.owner) && heldBy(hold.owner) > 2 * own))
        .min(
            Comparator.<Hold>comparingLong(hold -> -heldBy(hold.owner))
                .thenComparingLong(hold -> hold.stalledSince));
  }

  private long heldBy(String owner) {
    return byOwner.getOrDefault(owner, 0L);
  }
}

package dev.tallymark.depot;

import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;

/**
 * Calls with facts that have reached the site, but not yet the owner's log. Whoever has one reports
 * it again and again, and it is forgotten soon after the last report. So a node or a scanner that
 * dies holds nothing up. All times are steady ones.
 *
 * @param <R> who reports
 */
final class AwaitedCalls<R> {
  /** An upload that trickles must not hold the fleet's answers for longer. */
  private static final long MAX_AGE_MILLIS = 30_000;

  /** For so long one report counts. */
  private static final long LEASE_MILLIS = 1000;

  private record Lease(long came, long until) {}

  private final Map<R, Lease> leases = new HashMap<>();

  /** Replaces that reporter's last report. The age is that of its oldest call, if it has any. */
  void reported(R reporter, long now, OptionalLong ageMillis) {
    long age = ageMillis.orElse(Long.MAX_VALUE);
    if (age > MAX_AGE_MILLIS) {
      leases.remove(reporter);
    } else {
      leases.put(reporter, new Lease(now - age, now + LEASE_MILLIS));
    }
  }

  /** No report could come while this process stood still. */
  void paused(long millis) {
    leases.replaceAll((_, lease) -> new Lease(lease.came, lease.until + millis));
  }

  /** When the oldest came. */
  OptionalLong oldest(long now) {
    if (leases.isEmpty()) {
      return OptionalLong.empty();
    }
    leases.values().removeIf(lease -> lease.until <= now);
    return leases.values().stream().mapToLong(Lease::came).min();
  }
}

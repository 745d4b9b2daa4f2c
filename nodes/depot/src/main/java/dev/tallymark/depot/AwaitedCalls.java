package dev.tallymark.depot;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * The owner's account of the calls with facts that have reached the site, but not its log. A call
 * that is under way at any node, or was told to try again, holds the closes behind when it first
 * came, for {@link #MAX_AGE_MILLIS} in all. All times are steady ones.
 */
final class AwaitedCalls {
  /** No scanner may hold the fleet's answers for longer. */
  static final long MAX_AGE_MILLIS = 30_000;

  /** For so long a scanner that was told to try again in a second is awaited, on a busy site. */
  static final long RETRY_MILLIS = 2000;

  /** For so long one node's report counts, so that a node that dies holds nothing up. */
  private static final long LEASE_MILLIS = 1000;

  /** Refusals that are further apart are not those of one call. */
  private static final long MEMORY_MILLIS = 10_000;

  private static final int MAX_SENDERS = 16_384;

  private record Span(long came, long until) {
    Span later(long millis) {
      return new Span(came + millis, until + millis);
    }
  }

  private record Overdue(Depot.Origin sender, long knownUntil) {}

  private final Map<String, Span> underWay = new HashMap<>();

  /** Each sender's refusals since its last facts were taken, the latest last. */
  private final LinkedHashMap<Depot.Origin, Span> refusals = new LinkedHashMap<>();

  /** All that are to be sent again, as one: a retry need not say which call it repeats. */
  private Optional<Span> retries = Optional.empty();

  private Optional<Overdue> overdue = Optional.empty();

  /** Replaces that node's last report. The age is that of its oldest call, if it has any. */
  void reported(String node, long now, OptionalLong ageMillis) {
    long age = ageMillis.orElse(Long.MAX_VALUE);
    if (age > MAX_AGE_MILLIS) {
      underWay.remove(node);
    } else {
      underWay.put(node, new Span(now - age, now + LEASE_MILLIS));
    }
  }

  /** A call of that age has not been taken, and may come again. Returns whether it is awaited. */
  boolean missed(Depot.Origin sender, long now, long ageMillis) {
    long came = now - ageMillis;
    if (ageMillis > MAX_AGE_MILLIS || now - firstTry(sender, now, came) > MAX_AGE_MILLIS) {
      overdue = Optional.of(new Overdue(sender, now + MEMORY_MILLIS));
      // With no key, it may be a new call of another scanner that has the same token.
      if (ageMillis > MAX_AGE_MILLIS || sender.key().isPresent()) {
        return false;
      }
    }
    long since = awaitsRetries(now) ? Math.min(came, retries.orElseThrow().came) : came;
    retries = Optional.of(new Span(since, now + RETRY_MILLIS));
    return true;
  }

  private long firstTry(Depot.Origin sender, long now, long came) {
    Span earlier = refusals.remove(sender);
    long first = earlier != null && came < earlier.until ? earlier.came : came;
    refusals.put(sender, new Span(first, now + MEMORY_MILLIS));
    while (refusals.size() > MAX_SENDERS
        || refusals.firstEntry().getValue().until + MAX_AGE_MILLIS < now) {
      refusals.pollFirstEntry();
    }
    return first;
  }

  /** A sender that gets through was kept waiting by the depot's load, and has a queue to send. */
  void took(Depot.Origin sender, long now) {
    if (refusals.remove(sender) != null && awaitsRetries(now)) {
      retries = retries.map(span -> new Span(span.came, now + RETRY_MILLIS));
    }
  }

  /** No report could come while this process stood still. */
  void paused(long millis) {
    underWay.replaceAll((_, lease) -> new Span(lease.came, lease.until + millis));
    retries = retries.map(span -> new Span(span.came, span.until + millis));
  }

  /** The time in which the depot could take no call at all does not count against any. */
  void wasOut(long millis) {
    refusals.replaceAll((_, span) -> span.later(millis));
  }

  /** When the oldest came. */
  OptionalLong oldest(long now) {
    OptionalLong oldest = oldestUnderWay(now);
    if (!awaitsRetries(now)) {
      return oldest;
    }
    long refused = Math.max(retries.orElseThrow().came, now - MAX_AGE_MILLIS);
    return OptionalLong.of(Math.min(oldest.orElse(refused), refused));
  }

  /** A call that came in time may be a retry, and is awaited as that while it is under way. */
  boolean awaitsRetries(long now) {
    retries = retries.filter(span -> oldestUnderWay(now).orElse(now) < span.until);
    return retries.isPresent();
  }

  private OptionalLong oldestUnderWay(long now) {
    if (underWay.isEmpty()) {
      return OptionalLong.empty();
    }
    underWay.values().removeIf(lease -> lease.until <= now);
    return underWay.values().stream().mapToLong(Span::came).min();
  }

  /** Says whose facts are no longer awaited. */
  Optional<String> warning(long now) {
    return overdue
        .filter(it -> now < it.knownUntil)
        .map(
            it ->
                "a call of %s has been under way or told to try again for over %d s, so its facts may be late"
                    .formatted(
                        it.sender
                            .scanner()
                            .map(name -> "the scanner `" + name + "`")
                            .orElse("a sender with the depot's or the admin's token"),
                        MAX_AGE_MILLIS / 1000));
  }
}

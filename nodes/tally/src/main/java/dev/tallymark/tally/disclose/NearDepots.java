package dev.tallymark.tally.disclose;

import dev.tallymark.node.Clock;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Knows which depots are much nearer than others, from the replies to one probe of them all. Such a
 * survey is made only while disclosures are slow, and ever more rarely.
 */
final class NearDepots {
  private static final long SLOW_MILLIS = 15;
  private static final int SLOW_REPLIES_IN_A_ROW = 5;

  /** Round trips that differ by less count as equal, so that all twins choose the same depot. */
  private static final long MARGIN_MILLIS = 10;

  private static final long FIRST_PAUSE_MILLIS = 10_000;
  private static final long LAST_PAUSE_MILLIS = 3_600_000;

  private static final long QUICK_FOR_MILLIS = 600_000;

  private final Clock clock;
  private final Map<String, Long> quickAt = new HashMap<>();
  private final Map<String, Long> roundTrips = new HashMap<>();
  private final SortedSet<String> nearest = new TreeSet<>();
  private long leastMillis;
  private int slowReplies;
  private long surveyedAt;
  private long pauseMillis;

  NearDepots(Clock clock) {
    this.clock = clock;
    surveyedAt = clock.steadyMillis();
  }

  /** The depot has served a request after this long. */
  void served(String depot, long roundTripMillis) {
    if (roundTripMillis < SLOW_MILLIS) {
      quickAt.put(depot, clock.steadyMillis());
    }
  }

  /** A survey that met a burst of its own requests at the depot does not make it far. */
  boolean isKnownToBeFar(String depot) {
    return roundTrips.containsKey(depot)
        && !nearest.contains(depot)
        && !(quickAt.get(depot) instanceof Long at && surveyedAt - at < QUICK_FOR_MILLIS);
  }

  /** Notes how long a disclosure took. If it returns true, every depot must be probed now. */
  boolean beginsSurveyAfter(long roundTripMillis) {
    slowReplies = roundTripMillis < SLOW_MILLIS ? 0 : slowReplies + 1;
    if (slowReplies < SLOW_REPLIES_IN_A_ROW || clock.steadyMillis() - surveyedAt < pauseMillis) {
      return false;
    }
    slowReplies = 0;
    surveyedAt = clock.steadyMillis();
    pauseMillis = Math.clamp(2 * pauseMillis, FIRST_PAUSE_MILLIS, LAST_PAUSE_MILLIS);
    roundTrips.clear();
    nearest.clear();
    return true;
  }

  void answeredProbe(String depot) {
    long millis = clock.steadyMillis() - surveyedAt;
    if (pauseMillis > 0 && roundTrips.putIfAbsent(depot, millis) == null) {
      leastMillis = nearest.isEmpty() ? millis : leastMillis;
      if (millis < leastMillis + MARGIN_MILLIS) {
        nearest.add(depot);
      }
    }
  }

  /** Those that reply in less than half the time that any of these takes, by name. */
  Stream<String> muchNearerThan(Collection<String> depots) {
    boolean areFar =
        depots.stream()
            .allMatch(
                depot -> roundTrips.getOrDefault(depot, 0L) >= 2 * leastMillis + MARGIN_MILLIS);
    return areFar ? nearest.stream() : Stream.empty();
  }
}

package dev.tallymark.bench.chaos;

import dev.tallymark.bench.traffic.Profile;
import java.time.Duration;
import java.util.Optional;

/**
 * What a chaos run does.
 *
 * @param rate facts a second, over the whole fleet
 * @param speed how much faster than the clock event time runs
 * @param length how long traffic is sent
 * @param calm the last part of that, in which there are no faults
 * @param patience how long anything may take, once the faults are over, before it counts as stuck
 * @param faults whether the run causes them itself
 * @param retention how long facts are kept, in event time, if not for ever
 */
public record Scenario(
    long seed,
    int depots,
    long rate,
    long speed,
    Duration length,
    Duration calm,
    Duration patience,
    boolean faults,
    Optional<Duration> retention) {
  private static final long SECONDS_IN_AN_HOUR = 3_600;

  public Profile profile() {
    return Profile.of(seed, depots, Math.max(1, rate * SECONDS_IN_AN_HOUR / speed))
        .withLateShare(0.02);
  }
}

package dev.tallymark.bench.traffic;

import java.time.Duration;

/**
 * What traffic to make. Equal profiles give equal traffic.
 *
 * @param factsPerHour of event time, over all streams and depots, on the average of a day
 * @param start no fact is earlier. Parcels are already under way then, so there is no ramp.
 * @param disorder an upload that is not late comes at most this many ms after each of its facts
 * @param lateShare the share of uploads that come one to six hours later than that
 * @param waves whether the night's sort peaks at twice the mean, and deliveries wait for daylight
 * @param room whether it also has {@linkplain RoomData the operations room's facts}, on top of the
 *     rate
 */
public record Profile(
    long seed,
    int depots,
    long factsPerHour,
    long start,
    long disorder,
    double lateShare,
    boolean waves,
    Hot hot,
    double hubShare,
    boolean room) {
  /** The hub of Northgate has a tenth of the facts. */
  public static final double HUB_SHARE = 0.1;

  public Profile {
    if (depots < 1 || factsPerHour < 1 || disorder < 0 || lateShare < 0 || lateShare > 1) {
      throw new IllegalArgumentException(
          "traffic needs a depot, a positive rate, disorder >= 0 and a late share from 0 to 1");
    }
  }

  /** From time 0, with waves, five minutes of disorder and one late upload in 500. */
  public static Profile of(long seed, int depots, long factsPerHour) {
    return new Profile(
        seed,
        depots,
        factsPerHour,
        0,
        Duration.ofMinutes(5).toMillis(),
        0.002,
        true,
        Hot.NONE,
        HUB_SHARE,
        false);
  }

  public Profile startingAt(long time) {
    return new Profile(
        seed, depots, factsPerHour, time, disorder, lateShare, waves, hot, hubShare, room);
  }

  public Profile withDisorder(long millis) {
    return new Profile(
        seed, depots, factsPerHour, start, millis, lateShare, waves, hot, hubShare, room);
  }

  public Profile withLateShare(double share) {
    return new Profile(
        seed, depots, factsPerHour, start, disorder, share, waves, hot, hubShare, room);
  }

  public Profile with(Hot key) {
    return new Profile(
        seed, depots, factsPerHour, start, disorder, lateShare, waves, key, hubShare, room);
  }

  public Profile withHubShare(double share) {
    return new Profile(
        seed, depots, factsPerHour, start, disorder, lateShare, waves, hot, share, room);
  }

  public Profile withRoom(boolean wanted) {
    return new Profile(
        seed, depots, factsPerHour, start, disorder, lateShare, waves, hot, hubShare, wanted);
  }

  /** The same rate at every hour, as a benchmark at a stated load wants it. */
  public Profile flat() {
    return new Profile(
        seed, depots, factsPerHour, start, disorder, lateShare, false, hot, hubShare, room);
  }

  /** How far a depot may close once it has all uploads up to a time, refusing only late ones. */
  public long closableAt(long uploadTime) {
    return uploadTime - disorder - 1;
  }
}

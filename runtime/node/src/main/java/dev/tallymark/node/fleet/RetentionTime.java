package dev.tallymark.node.fleet;

import dev.tallymark.engine.query.Saturating;
import dev.tallymark.seal.Time;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The time by which facts and answers age. It rests only on what depots have reported, and never on
 * the absence of a report. So one that is lost or late puts an expiry off, and cannot hasten it.
 */
public final class RetentionTime {
  /** How far past its last fact the history of a fleet's only depot may plausibly be closed. */
  private static final long QUIET_MILLIS = TimeUnit.DAYS.toMillis(180);

  private static final long YEAR_2000 = Instant.parse("2000-01-01T00:00:00Z").toEpochMilli();
  private static final long FAST_CLOCK_MILLIS = TimeUnit.DAYS.toMillis(1);

  private RetentionTime() {}

  /**
   * On the wall clock, it is the time of day. Under a manual clock, it is the time that more than
   * half of the open depots have {@link SiteCloses#reached}. Those that are known to have neither
   * closes nor facts have no say. Nobody can contradict one that is left alone, so its facts must
   * bear its closes out, and those count past the time of day only if it has had no fact of the
   * present to lose. Several pass the time of day only if their traffic is played.
   */
  public static long of(Fleet fleet, boolean onWallClock, long timeOfDay) {
    if (onWallClock) {
      return timeOfDay;
    }
    List<SiteCloses> voters = voters(fleet);
    long[] times = voters.stream().mapToLong(one -> one.reached(timeOfDay)).sorted().toArray();
    return switch (times.length) {
      case 0 -> Time.NEVER;
      case 1 ->
          Math.min(
              Math.max(timeOfDay, voters.getFirst().played()),
              borneOut(fleet, times[0], voters.getFirst().latestFact()));
      default ->
          Math.min(
              times[(times.length - 1) / 2],
              isPlayed(voters, timeOfDay) ? Time.FOR_EVER : timeOfDay);
    };
  }

  /**
   * How far a program's progress ages its answers. Progress takes the closes of every depot, so
   * where there are several it needs no report up to the time of day.
   */
  public static long ofAnswers(Fleet fleet, boolean onWallClock, long timeOfDay) {
    long reported = of(fleet, onWallClock, timeOfDay);
    return voters(fleet).size() > 1 ? Math.max(reported, timeOfDay) : reported;
  }

  /** Whether {@link SiteCloses#latestFact} counts. */
  public static boolean isDecidedByOne(Fleet fleet) {
    return voters(fleet).size() == 1;
  }

  /**
   * Whether most of those that have told of facts have made-up times: from before 2000, or further
   * ahead than a scanner's clock can be. Otherwise no close, however wrong, ages a fact by more
   * than the wall clock would.
   */
  private static boolean isPlayed(List<SiteCloses> voters, long timeOfDay) {
    long[] latest =
        voters.stream().mapToLong(SiteCloses::latestFact).filter(it -> it != Time.NEVER).toArray();
    long madeUp =
        Arrays.stream(latest)
            .filter(time -> time < YEAR_2000 || time > timeOfDay + FAST_CLOCK_MILLIS)
            .count();
    return 2 * madeUp > latest.length;
  }

  private static long borneOut(Fleet fleet, long reached, long latestFact) {
    long quiet = fleet.depots().size() == 1 ? QUIET_MILLIS : 0;
    return reached <= Saturating.add(latestFact, quiet) ? reached : latestFact;
  }

  private static List<SiteCloses> voters(Fleet fleet) {
    return fleet.depots().stream()
        .filter(site -> site.joinedAt().isPresent() && !site.isWrittenOff())
        .map(site -> site.status().closes())
        .filter(SiteCloses::hasSay)
        .toList();
  }
}

package dev.tallymark.bench.run;

import dev.tallymark.bench.traffic.Hot;
import dev.tallymark.bench.traffic.Profile;
import java.util.List;
import java.util.Optional;

/**
 * What one run does.
 *
 * @param rate facts a second, over the whole fleet
 * @param speed how much faster than the clock event time runs
 * @param attach how many tally nodes each program is subscribed to; the first copy counts
 * @param attachMissing the same, for the main job
 * @param incidents what is done to nodes during the measured seconds
 * @param watchSeconds between readings of memory and disk, or 0 for none
 * @param wallClock whether event time is the time of day, and depots close by their own clocks
 * @param patienceSeconds how long the programs may take to be live, before the warm-up starts
 *     anyway
 */
public record Settings(
    long seed,
    int depots,
    long rate,
    long speed,
    int warmupSeconds,
    int seconds,
    List<String> programs,
    int attach,
    int attachMissing,
    Pauses.Mode pauses,
    List<Incident> incidents,
    Hot hot,
    double hubShare,
    Optional<Outage> outage,
    Optional<Crowd> crowd,
    int watchSeconds,
    History history,
    boolean wallClock,
    Peak peak,
    int patienceSeconds) {
  /** What a depot allows by default. */
  static final long ALLOWANCE_MILLIS = 5_000;

  /** With uploads once a second, this leaves two seconds of the allowance for delays. */
  private static final long REAL_DISORDER_MILLIS = 2_000;

  /** With no hot key, outage, crowd, watch or history. */
  Settings(
      long seed,
      int depots,
      long rate,
      long speed,
      int warmupSeconds,
      int seconds,
      List<String> programs,
      int attach,
      Pauses.Mode pauses,
      List<Incident> incidents) {
    this(
        seed,
        depots,
        rate,
        speed,
        warmupSeconds,
        seconds,
        programs,
        attach,
        attach,
        pauses,
        incidents,
        Hot.NONE,
        Profile.HUB_SHARE,
        Optional.empty(),
        Optional.empty(),
        0,
        History.NONE,
        false,
        Peak.NONE,
        0);
  }

  /** How many threads send for the depots. */
  public int senders() {
    long wanted = Math.max(depots / 20, rate * peak.times() / 100_000);
    return Math.clamp(wanted, 1, Math.max(1, Runtime.getRuntime().availableProcessors() / 2));
  }

  public Profile profile() {
    Profile profile =
        Profile.of(seed, depots, Math.max(1, rate * 3600 / speed))
            .flat()
            .with(hot)
            .withHubShare(hubShare)
            .withRoom(programs.contains(Room.ALERT))
            .startingAt(history.from());
    return wallClock ? profile.withDisorder(REAL_DISORDER_MILLIS) : profile;
  }
}

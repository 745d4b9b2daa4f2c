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
 * @param incidents what is done to nodes during the measured seconds
 * @param watchSeconds between readings of memory and disk, or 0 for none
 * @param origin the event time at which the run starts. Above 0, the fleet holds the traffic so far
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
    Pauses.Mode pauses,
    List<Incident> incidents,
    Hot hot,
    double hubShare,
    Optional<Outage> outage,
    Optional<Crowd> crowd,
    int watchSeconds,
    long origin) {

  /** With no hot key, outage, crowd, watch or history. */
  public Settings(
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
        pauses,
        incidents,
        Hot.NONE,
        Profile.HUB_SHARE,
        Optional.empty(),
        Optional.empty(),
        0,
        0);
  }

  /** The same, on top of a history of this length. */
  public Settings from(long time) {
    return new Settings(
        seed,
        depots,
        rate,
        speed,
        warmupSeconds,
        seconds,
        programs,
        attach,
        pauses,
        incidents,
        hot,
        hubShare,
        outage,
        crowd,
        watchSeconds,
        time);
  }

  /** How many threads send for the depots. */
  public int senders() {
    long wanted = Math.max(depots / 20, rate / 100_000);
    return Math.clamp(wanted, 1, Math.max(1, Runtime.getRuntime().availableProcessors() / 2));
  }

  public Profile profile() {
    Profile profile =
        Profile.of(seed, depots, Math.max(1, rate * 3600 / speed))
            .flat()
            .with(hot)
            .withHubShare(hubShare);
    // With no late uploads, the seed alone says which facts a history holds.
    return origin > 0 ? profile.withLateShare(0) : profile;
  }
}

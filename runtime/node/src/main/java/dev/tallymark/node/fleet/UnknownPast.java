package dev.tallymark.node.fleet;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import java.util.OptionalLong;

/**
 * How far a lost site may have closed, in a fleet that has lost its tally disks. Unless the twins
 * have heard the site since, nothing is left to say which answers were delivered from its facts.
 *
 * @param lastProgram programs with a later origin were added after the disks were lost
 * @param joinedAt the site had no fact up to this time
 * @param through it is taken to have closed no further
 */
public record UnknownPast(long lastProgram, long joinedAt, long through) {
  /** Whether the site has had a log, and the voters have ever lost theirs. */
  public static boolean isPossible(Fleet fleet, Site site) {
    return site.log().isPresent() && lastLoss(fleet).isPresent();
  }

  /** {@code fleetTime} is how far the other depots have come. */
  public static UnknownPast of(Fleet fleet, Site site, long fleetTime) {
    long ahead = site.status().closedAhead().map(ClosedAhead::through).orElse(Time.NEVER);
    return new UnknownPast(
        lastLoss(fleet).orElseThrow(),
        site.joinedAt().orElse(Time.NEVER),
        Math.max(fleetTime, Math.max(ahead, site.status().closes().through())));
  }

  private static OptionalLong lastLoss(Fleet fleet) {
    return fleet.membership().gaps().stream()
        .filter(VersionGap::followsALostLog)
        .mapToLong(VersionGap::resumedAt)
        .max();
  }

  public void write(Out out) {
    out.natural(lastProgram).signed(joinedAt).signed(through);
  }

  public static UnknownPast read(In in) {
    return new UnknownPast(in.natural(), in.signed(), in.signed());
  }
}

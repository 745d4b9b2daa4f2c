package dev.tallymark.node.fleet;

import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.seal.Time;
import java.util.List;

/**
 * How far a lost site may have closed. Every write-off records this, and it counts if the fleet
 * loses its tally disks before the write-off holds. Unless the twins have heard the site since,
 * nothing is then left to say which answers were delivered from its facts.
 *
 * @param lastProgram programs with a later origin were added after the disks were lost. It is 0 if
 *     they never were.
 * @param joinedAt the site had no fact up to this time
 * @param through no answer that also needed the other depots rests on a later close of the site
 * @param unbounded the origins of the programs with answers that needed this site alone, if nothing
 *     bounds its closes
 */
public record UnknownPast(long lastProgram, long joinedAt, long through, List<Long> unbounded) {
  /** {@code fleetTime} is how far the other depots have come. */
  public static UnknownPast of(Fleet fleet, Site site, long fleetTime, List<Long> unbounded) {
    long ahead = site.status().closedAhead().map(ClosedAhead::through).orElse(Time.NEVER);
    return new UnknownPast(
        lastLoss(fleet),
        site.joinedAt().orElse(Time.NEVER),
        Math.max(fleetTime, Math.max(ahead, site.status().closes().through())),
        unbounded);
  }

  /** Whether the voters have lost their log, as they do with every tally disk. */
  public boolean followsLostDisks() {
    return lastProgram > 0;
  }

  /** With any loss since the call. Programs after {@code lastReader} had nothing from the site. */
  UnknownPast asOf(Fleet fleet, long lastReader) {
    long last = Math.max(lastProgram, Math.min(lastLoss(fleet), lastReader));
    return new UnknownPast(last, joinedAt, through, unbounded);
  }

  long throughFor(long origin) {
    return origin <= lastProgram && unbounded.contains(origin) ? Time.FOR_EVER : through;
  }

  private static long lastLoss(Fleet fleet) {
    return fleet.membership().gaps().stream()
        .filter(VersionGap::followsALostLog)
        .mapToLong(VersionGap::resumedAt)
        .max()
        .orElse(0);
  }

  /** Up to format 6 it began with its {@code lastProgram}, which was never 0. */
  public void write(Out out) {
    out.natural(0).natural(lastProgram).signed(joinedAt).signed(through);
    out.list(unbounded, (origin, o) -> o.natural(origin));
  }

  public static UnknownPast read(In in) {
    long first = in.natural();
    return first == 0
        ? new UnknownPast(in.natural(), in.signed(), in.signed(), List.copyOf(in.list(In::natural)))
        : new UnknownPast(first, in.signed(), in.signed(), List.of());
  }
}

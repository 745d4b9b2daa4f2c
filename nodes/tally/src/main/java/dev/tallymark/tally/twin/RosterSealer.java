package dev.tallymark.tally.twin;

import dev.tallymark.node.fleet.ClosedAhead;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Site;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Time;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.LongStream;

/**
 * Finds the time through which the catalog should seal the list of depots (I7). A seal bars a
 * newcomer's facts for good and reaches every node. So it goes only to the first close that lets
 * some program go on, and only if the slowest depot has had a while to make that close too.
 */
final class RosterSealer {
  private final Evaluations evaluations;

  /** In rising order, as of the last look. */
  private long[] closes = {};

  RosterSealer(Evaluations evaluations) {
    this.evaluations = evaluations;
  }

  OptionalLong look(Fleet fleet, long wallMillis, boolean isOnWallClock) {
    long[] earlier = closes;
    long sealed = fleet.membership().rosterSealedThrough();
    long latest = isOnWallClock ? wallMillis : wallMillis + ClosedAhead.FAR_MILLIS;
    List<Cut> cuts = evaluations.cutsOfDepots();
    LongStream.Builder found = LongStream.builder();
    long floor = Time.FOR_EVER;
    for (Cut cut : cuts) {
      for (int stream = 0; stream < cut.streams(); stream++) {
        long known = Math.max(sealed, cut.unlistedThrough(stream));
        if (cut.furthest(stream) > known) {
          floor = Math.min(floor, known);
          for (String depot : cut.roster().names()) {
            long close = cut.through(stream, depot);
            // As at a sponsor, a close ahead must not pass to a newcomer.
            if (known < close && close <= (hasClosedAhead(depot, fleet) ? wallMillis : latest)) {
              found.add(close);
            }
          }
        }
      }
    }
    closes = found.build().sorted().distinct().toArray();

    long after = floor;
    return firstAwaited(LongStream.of(earlier).filter(close -> close > after).toArray());
  }

  private OptionalLong firstAwaited(long[] times) {
    int high = times.length - 1;
    if (high < 0 || !evaluations.awaitRosterSealedThrough(times[high])) {
      return OptionalLong.empty();
    }
    for (int low = 0; low < high; ) {
      int middle = (low + high) >>> 1;
      if (evaluations.awaitRosterSealedThrough(times[middle])) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return OptionalLong.of(times[high]);
  }

  private static boolean hasClosedAhead(String depot, Fleet fleet) {
    return fleet.sites().get(depot) instanceof Site site && site.status().closedAhead().isPresent();
  }
}

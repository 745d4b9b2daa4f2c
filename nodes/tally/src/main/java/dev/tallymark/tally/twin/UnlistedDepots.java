package dev.tallymark.tally.twin;

import dev.tallymark.node.fleet.JoinQuorum;
import dev.tallymark.node.link.Reach;
import dev.tallymark.seal.Time;
import java.util.Arrays;
import java.util.List;

/**
 * How far a depot of which a twin has no news is known to have no facts (I7).
 *
 * <p>Each sponsor wrote that news after all that the twin has of its log, and the newcomer joined
 * above the closes of a whole {@link JoinQuorum}. So this is the earliest time that any quorum
 * could still offer. It rests on the depots' logs alone, whatever the catalog may lose.
 */
final class UnlistedDepots {
  private UnlistedDepots() {}

  /** {@code gone} are those that have left or are written off, and so can admit nobody unheard. */
  static long emptyThrough(List<Reach> open, List<Reach> gone) {
    long[] ofOpen = new long[open.size()];
    long[] ofAll = new long[open.size() + gone.size()];
    boolean anyHasPromised = false;
    for (int i = 0; i < ofAll.length; i++) {
      Reach depot = i < ofOpen.length ? open.get(i) : gone.get(i - ofOpen.length);
      if (i < ofOpen.length) {
        ofOpen[i] = depot.horizon();
      }
      // The tally nodes may have no note of the closes of a site that was lost before formats 10.
      ofAll[i] = hasPromised(depot) ? depot.horizon() : Time.NEVER;
      anyHasPromised |= hasPromised(depot);
    }
    if (!anyHasPromised) {
      return Time.NEVER;
    }
    Arrays.sort(ofOpen);
    Arrays.sort(ofAll);
    long earliest = Time.FOR_EVER;
    for (Reach sponsor : open) {
      JoinQuorum quorum = sponsor.quorum();
      long vouched = Math.min(nth(ofOpen, quorum.sponsors()), nth(ofAll, quorum.depots()));
      earliest = Math.min(earliest, Math.max(sponsor.horizon(), vouched));
    }
    return Math.min(earliest, ofAll[ofAll.length - 1]);
  }

  private static boolean hasPromised(Reach depot) {
    return depot.quorum().sponsors() > 1;
  }

  /** A quorum of more depots than these would have one whose own join was no earlier. */
  private static long nth(long[] sorted, int n) {
    return n <= sorted.length ? sorted[n - 1] : Time.FOR_EVER;
  }
}

package dev.tallymark.tally.twin;

import dev.tallymark.node.link.Coverage;
import dev.tallymark.node.link.Reach;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Roster;
import dev.tallymark.seal.Time;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * The closes of every group of programs at every depot, in flat arrays that cuts are copied from.
 * One close brings dozens of cuts, so each reads only the depots that have sealed since the last.
 */
final class CloseTable {
  private Coverage[] known = {};
  private BitSet writtenOff = new BitSet();

  /** A depot has a slot for its usual place, and then one for each group. */
  private int[] firstSlots = {};

  private long[] horizons = {};
  private long[][] through = {};

  /** The coverages are in the order of the roster, and {@code lost} has positions in it. */
  @SuppressWarnings("ReferenceEquality") // a coverage is immutable
  void update(List<Coverage> coverages, BitSet lost, int knownStreams) {
    if (known.length != coverages.size()
        || through.length < knownStreams
        || !lost.equals(writtenOff)) {
      layOut(coverages, lost, knownStreams);
    }
    for (int depot = 0; depot < known.length; depot++) {
      Coverage coverage = coverages.get(depot);
      if (coverage == known[depot]) {
        continue;
      }
      if (coverage.places().size() == known[depot].places().size()
          && streamsOf(coverage) == streamsOf(known[depot])) {
        fill(depot, coverage);
      } else {
        layOut(coverages, lost, knownStreams);
      }
    }
  }

  /** {@code groups} has for each depot 0 for the usual place, or one more than a group. */
  Cut cutOf(Roster roster, int[] groups) {
    long horizon = Time.NEVER;
    for (int depot = 0; depot < groups.length; depot++) {
      horizon = Math.max(horizon, horizons[firstSlots[depot] + groups[depot]]);
    }
    long[][] rows = new long[through.length][];
    for (int stream = 0; stream < rows.length; stream++) {
      boolean asBefore = stream > 0 && Arrays.equals(through[stream], through[stream - 1]);
      rows[stream] = asBefore ? rows[stream - 1] : rowOf(through[stream], groups);
    }
    return new Cut(roster, horizon, rows);
  }

  private long[] rowOf(long[] bySlot, int[] groups) {
    long[] row = new long[groups.length];
    for (int depot = 0; depot < row.length; depot++) {
      row[depot] = bySlot[firstSlots[depot] + groups[depot]];
    }
    return row;
  }

  private void layOut(List<Coverage> coverages, BitSet lost, int knownStreams) {
    known = coverages.toArray(Coverage[]::new);
    writtenOff = lost;
    firstSlots = new int[known.length];
    int slots = 0;
    // A stream that only a depot has heard of can still bring ticks, unless it is closed too.
    int streams = knownStreams;
    for (int depot = 0; depot < known.length; depot++) {
      firstSlots[depot] = slots;
      slots += 1 + known[depot].places().size();
      streams = Math.max(streams, streamsOf(known[depot]));
    }
    horizons = new long[slots];
    through = new long[streams][slots];
    for (int depot = 0; depot < known.length; depot++) {
      fill(depot, known[depot]);
    }
  }

  private void fill(int depot, Coverage coverage) {
    known[depot] = coverage;
    for (int group = 0; group <= coverage.places().size(); group++) {
      Reach reach = group == 0 ? coverage.usual() : coverage.places().get(group - 1);
      int slot = firstSlots[depot] + group;
      horizons[slot] = reach.horizon();
      for (int stream = 0; stream < through.length; stream++) {
        through[stream][slot] =
            writtenOff.get(depot) ? Time.FOR_EVER : reach.mark(stream).through();
      }
    }
  }

  private static int streamsOf(Coverage coverage) {
    int streams = coverage.usual().marks().size();
    for (Reach place : coverage.places()) {
      streams = Math.max(streams, place.marks().size());
    }
    return streams;
  }
}

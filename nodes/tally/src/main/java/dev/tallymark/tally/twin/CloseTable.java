package dev.tallymark.tally.twin;

import dev.tallymark.node.fleet.SiteRoster;
import dev.tallymark.node.link.Coverage;
import dev.tallymark.node.link.Reach;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Time;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The closes of every group of programs at every depot, in flat arrays that cuts are copied from.
 * One close brings several cuts, so each reads only the places that have moved since the last.
 */
@SuppressWarnings("ReferenceEquality") // coverages and reaches are immutable
final class CloseTable {
  private @Nullable Coverage[] known = {};
  private BitSet writtenOff = new BitSet();
  private int knownStreams;

  // A place's slot is its depot's position, plus the number of depots for each group before it.
  private @Nullable Reach[] reaches = {};
  private long[] horizons = {};
  private long[][] through = {};

  /**
   * By stream, the slots where its close is not that of the stream before. Mostly there is none.
   */
  private BitSet[] uneven = {};

  /** By depot, the most streams that any of its places has. */
  private int[] streams = {};

  /** The coverages are in the order of the roster, and {@code lost} has positions in it. */
  void update(List<Coverage> coverages, BitSet lost, int knownStreams) {
    this.knownStreams = knownStreams;
    boolean hasOtherDepots = known.length != coverages.size() || !lost.equals(writtenOff);
    if (hasOtherDepots) {
      known = new Coverage[coverages.size()];
      streams = new int[known.length];
      writtenOff = lost;
    }
    // A stream that only a depot has heard of can still bring ticks, unless it is closed too.
    int mostStreams = knownStreams;
    for (int depot = 0; depot < known.length; depot++) {
      if (coverages.get(depot) != known[depot]) {
        streams[depot] = streamsOf(coverages.get(depot));
      }
      mostStreams = Math.max(mostStreams, streams[depot]);
    }
    if (hasOtherDepots || mostStreams != through.length) {
      clear(mostStreams);
    }
    for (int depot = 0; depot < known.length; depot++) {
      if (coverages.get(depot) != known[depot]) {
        fill(depot, coverages.get(depot));
      }
    }
  }

  /** {@code groups} has for each depot 0 for the usual place, or one more than a group. */
  Cut cutOf(SiteRoster roster, int[] groups) {
    long[][] rows = new long[through.length][];
    for (int stream = 0; stream < rows.length; stream++) {
      rows[stream] =
          stream > 0 && uneven[stream].isEmpty()
              ? rows[stream - 1]
              : rowOf(through[stream], groups);
    }
    return roster.cut(
        rows.length,
        site -> horizons[slotOf(site, groups[site])],
        stream -> stream < knownStreams ? rows[stream] : ofUnknown(rows[stream]));
  }

  /** A stream that the twin has not heard of may be a reference, which no depot's close closes. */
  private static long[] ofUnknown(long[] closes) {
    long[] row = new long[closes.length];
    Arrays.fill(
        row,
        Arrays.stream(closes).allMatch(close -> close == Time.FOR_EVER)
            ? Time.FOR_EVER
            : Time.NEVER);
    return row;
  }

  private int slotOf(int depot, int group) {
    return group * known.length + depot;
  }

  private long[] rowOf(long[] bySlot, int[] groups) {
    long[] row = new long[groups.length];
    for (int depot = 0; depot < row.length; depot++) {
      row[depot] = bySlot[slotOf(depot, groups[depot])];
    }
    return row;
  }

  private void clear(int streamCount) {
    Arrays.fill(known, null);
    reaches = new Reach[0];
    horizons = new long[0];
    through = new long[streamCount][0];
    uneven = Stream.generate(BitSet::new).limit(streamCount).toArray(BitSet[]::new);
  }

  private void fill(int depot, Coverage coverage) {
    int groups = coverage.places().size();
    if (slotOf(depot, groups) >= reaches.length) {
      int slots = slotOf(0, 2 * groups + 1);
      reaches = Arrays.copyOf(reaches, slots);
      horizons = Arrays.copyOf(horizons, slots);
      Arrays.setAll(through, stream -> Arrays.copyOf(through[stream], slots));
    }
    int groupsBefore = known[depot] instanceof Coverage before ? before.places().size() : 0;
    known[depot] = coverage;
    fill(depot, 0, coverage.usual());
    for (int group = 1; group <= Math.max(groups, groupsBefore); group++) {
      fill(depot, group, group <= groups ? coverage.places().get(group - 1) : Reach.START);
    }
  }

  private void fill(int depot, int group, Reach reach) {
    int slot = slotOf(depot, group);
    if (reaches[slot] == reach) {
      return;
    }
    reaches[slot] = reach;
    horizons[slot] = reach.horizon();
    for (int stream = 0; stream < through.length; stream++) {
      through[stream][slot] = writtenOff.get(depot) ? Time.FOR_EVER : reach.mark(stream).through();
      uneven[stream].set(slot, stream > 0 && through[stream][slot] != through[stream - 1][slot]);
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

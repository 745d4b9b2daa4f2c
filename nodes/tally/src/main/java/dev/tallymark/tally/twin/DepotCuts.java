package dev.tallymark.tally.twin;

import dev.tallymark.node.link.Coverage;
import dev.tallymark.node.link.Grouping;
import dev.tallymark.node.link.ProgramSet;
import dev.tallymark.node.link.Reach;
import dev.tallymark.seal.Cut;
import dev.tallymark.seal.Roster;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.exchange.Mostly;
import java.nio.IntBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes the programs' cuts from the depots' coverages. Programs that are in the same group at every
 * depot are peers, and share one cut. It looks for peers again only where a depot has regrouped.
 */
final class DepotCuts {
  private static final class Peers {
    /** For each depot, 0 if they are at the usual place, and else one more than their group. */
    final int[] groups;

    @Nullable Cut cut;

    /** The number of the last split that met them, and the others that it took out of them. */
    long split;

    @Nullable Peers splinter;

    Peers(int[] groups) {
      this.groups = groups;
    }
  }

  private final IntSupplier knownStreams;
  private Grouping[] groupings = new Grouping[0];

  /** The programs that some depot lists, and the peers of each. */
  private ProgramSet programs = ProgramSet.NONE;

  private Peers[] peers = new Peers[0];
  private List<Peers> distinct = List.of();
  private long splits;

  DepotCuts(IntSupplier knownStreams) {
    this.knownStreams = knownStreams;
  }

  /** The coverages are in the order of the roster, and {@code writtenOff} has positions in it. */
  Mostly<Cut> of(Roster roster, List<Coverage> coverages, BitSet writtenOff) {
    regroup(coverages);
    var closes = new Closes(roster, coverages, writtenOff);
    Cut usual = closes.cutOf(new int[coverages.size()]);
    var equal = new HashMap<Cut, Cut>();
    equal.put(usual, usual);
    for (Peers some : distinct) {
      some.cut = equal.computeIfAbsent(closes.cutOf(some.groups), made -> made);
    }
    ProgramSet.Cursor cursor = programs.cursor();
    return Mostly.listing(usual, programs, id -> cursor.has(id) ? peers[cursor.index()].cut : null);
  }

  private void regroup(List<Coverage> coverages) {
    if (groupings.length != coverages.size()) {
      groupings = new Grouping[coverages.size()];
      Arrays.fill(groupings, Grouping.NONE);
      reindex(ProgramSet.NONE);
      distinct = List.of();
    }
    long before = splits;
    for (int depot = 0; depot < groupings.length; depot++) {
      Grouping grouping = coverages.get(depot).grouping();
      if (!grouping.equals(groupings[depot])) {
        reindex(programs.union(grouping.programs()));
        split(depot, grouping);
      }
      groupings[depot] = grouping;
    }
    if (splits != before) {
      merge();
    }
  }

  /** Programs that it did not have are at the usual place everywhere. */
  private void reindex(ProgramSet others) {
    if (!others.equals(programs)) {
      var usual = new Peers(new int[groupings.length]);
      ProgramSet.Cursor old = programs.cursor();
      var moved = new Peers[others.size()];
      Arrays.setAll(moved, i -> old.has(others.id(i)) ? peers[old.index()] : usual);
      programs = others;
      peers = moved;
    }
  }

  /** Notes each program's group at the depot, and parts the peers that differ in it. */
  private void split(int depot, Grouping grouping) {
    splits++;
    ProgramSet.Cursor listed = grouping.programs().cursor();
    for (int i = 0; i < peers.length; i++) {
      int group = listed.has(programs.id(i)) ? 1 + grouping.groupAt(listed.index()) : 0;
      Peers own = peers[i];
      if (own.split != splits) {
        own.split = splits;
        own.splinter = null;
        own.groups[depot] = group;
      }
      while (own.groups[depot] != group) {
        if (own.splinter == null) {
          own.splinter = new Peers(own.groups.clone());
          own.splinter.groups[depot] = group;
        }
        own = own.splinter;
      }
      peers[i] = own;
    }
  }

  /** Joins the peers that have come together, and forgets the programs that nobody lists. */
  private void merge() {
    var byGroups = new HashMap<IntBuffer, Peers>();
    var usual = new Peers(new int[groupings.length]);
    byGroups.put(IntBuffer.wrap(usual.groups), usual);
    var kept = new ArrayList<Peers>();
    var merged = new HashMap<Peers, Peers>();
    for (int i = 0; i < peers.length; i++) {
      peers[i] =
          merged.computeIfAbsent(
              peers[i],
              own -> {
                Peers same = byGroups.putIfAbsent(IntBuffer.wrap(own.groups), own);
                if (same == null) {
                  kept.add(own);
                }
                return same == null ? own : same;
              });
    }
    distinct = kept;
    reindex(programs.filter(program -> !peers[programs.search(program)].equals(usual)));
  }

  /** The closes of every group at every depot, in flat arrays that all the cuts are copied from. */
  private final class Closes {
    private final Roster roster;
    private final int[] firstSlots;
    private final long[] horizons;
    private final int streams;
    private final long[][] through;

    Closes(Roster roster, List<Coverage> coverages, BitSet writtenOff) {
      this.roster = roster;
      firstSlots = new int[coverages.size()];
      var slots = new ArrayList<Reach>();
      var closedForEver = new BitSet();
      for (int depot = 0; depot < firstSlots.length; depot++) {
        firstSlots[depot] = slots.size();
        slots.add(coverages.get(depot).usual());
        slots.addAll(coverages.get(depot).places());
        closedForEver.set(firstSlots[depot], slots.size(), writtenOff.get(depot));
      }
      // A stream that only a depot has heard of can still bring ticks, unless it is closed too.
      int most = knownStreams.getAsInt();
      for (Reach slot : slots) {
        most = Math.max(most, slot.marks().size());
      }
      streams = most;
      through = new long[streams][];
      horizons = new long[slots.size()];
      Arrays.setAll(horizons, slot -> slots.get(slot).horizon());
      for (int stream = 0; stream < streams; stream++) {
        long[] row = new long[slots.size()];
        for (int slot = 0; slot < row.length; slot++) {
          row[slot] =
              closedForEver.get(slot) ? Time.FOR_EVER : slots.get(slot).mark(stream).through();
        }
        through[stream] =
            stream > 0 && Arrays.equals(row, through[stream - 1]) ? through[stream - 1] : row;
      }
    }

    Cut cutOf(int[] groups) {
      long horizon = Time.NEVER;
      for (int depot = 0; depot < groups.length; depot++) {
        horizon = Math.max(horizon, horizons[firstSlots[depot] + groups[depot]]);
      }
      long[][] rows = new long[streams][];
      for (int stream = 0; stream < streams; stream++) {
        boolean asBefore = stream > 0 && through[stream] == through[stream - 1];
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
  }
}

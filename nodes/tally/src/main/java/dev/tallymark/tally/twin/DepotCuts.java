package dev.tallymark.tally.twin;

import dev.tallymark.node.fleet.SiteRoster;
import dev.tallymark.node.link.Coverage;
import dev.tallymark.node.link.Grouping;
import dev.tallymark.node.link.ProgramSet;
import dev.tallymark.seal.Cut;
import dev.tallymark.tally.exchange.PerProgram;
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
  private final CloseTable closes = new CloseTable();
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
  PerProgram<Cut> of(SiteRoster roster, List<Coverage> coverages, BitSet writtenOff) {
    regroup(coverages);
    closes.update(coverages, writtenOff, knownStreams.getAsInt());
    Cut usual = closes.cutOf(roster, new int[coverages.size()]);
    var equal = new HashMap<Cut, Cut>();
    equal.put(usual, usual);
    for (Peers some : distinct) {
      some.cut = equal.computeIfAbsent(closes.cutOf(roster, some.groups), made -> made);
    }
    ProgramSet.Cursor cursor = programs.cursor();
    return PerProgram.listing(
        usual, programs, id -> cursor.has(id) ? peers[cursor.index()].cut : null);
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
}

package dev.tallymark.tally.upgrade;

import dev.tallymark.node.link.ProgramSet;
import dev.tallymark.node.link.Reach;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Time;
import dev.tallymark.tally.exchange.Trails;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** How far a twin's checkpoint had each depot's log, as version 1 of the store summed that up. */
record Version1Checkpoint(ProgramSet programs, List<DepotPlaces> depots) {
  record DepotPlaces(Reach usual, Map<Long, Reach> exceptions) {}

  static Version1Checkpoint decode(byte[] bytes) {
    var in = new In(bytes);
    ProgramSet programs = ProgramSet.read(in);
    var depots = new ArrayList<DepotPlaces>();
    for (int left = in.index(); left > 0; left--) {
      in.text();
      depots.add(readPlaces(in));
    }
    Trails.read(in);
    ProgramSet leftOut = ProgramSet.of(in.list(In::natural));
    return new Version1Checkpoint(programs.without(leftOut), depots);
  }

  boolean has(long program) {
    return programs.has(program);
  }

  /** How far every depot had closed these streams for the program, and its ticks had run. */
  long closedThrough(long program, List<Integer> streams) {
    long least = Time.FOR_EVER;
    long horizon = Time.NEVER;
    for (DepotPlaces depot : depots) {
      Reach reach = depot.exceptions.getOrDefault(program, depot.usual);
      horizon = Math.max(horizon, reach.horizon());
      for (int stream : streams) {
        least = Math.min(least, reach.mark(stream).through());
      }
    }
    return Math.min(least, horizon);
  }

  private static DepotPlaces readPlaces(In in) {
    var places = new DepotPlaces(Reach.read(in), new HashMap<>());
    Reach reach = places.usual;
    for (int left = in.index(); left > 0; left--) {
      long program = in.natural();
      reach = in.flag() ? Reach.read(in) : reach;
      places.exceptions.put(program, reach);
    }
    return places;
  }
}

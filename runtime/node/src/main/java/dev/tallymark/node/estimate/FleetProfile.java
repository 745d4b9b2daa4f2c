package dev.tallymark.node.estimate;

import dev.tallymark.seal.Time;
import java.util.Collections;
import java.util.Optional;
import java.util.SortedMap;

/**
 * The traffic of a fleet and the room that it has, as one tally node knows them. That node takes
 * the others to be like itself.
 *
 * @param depots those that have reported since the node started
 * @param busiestNodeShare the share of the shards that runs on the tally node which has most
 * @param roomBytes for the state of all programs at one tally node, in memory and on disk
 * @param freeBytes the part of that room which a new program could have for rows of its own
 * @param room empty if no other program is to be taken into account
 */
public record FleetProfile(
    SortedMap<String, DepotProfile> depots,
    double busiestNodeShare,
    long roomBytes,
    long freeBytes,
    Optional<TallyRoom> room) {
  public FleetProfile(
      SortedMap<String, DepotProfile> depots,
      double busiestNodeShare,
      long roomBytes,
      long freeBytes) {
    this(depots, busiestNodeShare, roomBytes, freeBytes, Optional.empty());
  }

  /** With no traffic, every estimate is zero and nothing is refused. */
  public static final FleetProfile UNKNOWN =
      new FleetProfile(Collections.emptySortedMap(), 1, 0, 0);

  /** If this program fits, its room is reserved at once. */
  public FleetProfile appliedForBy(String program) {
    return new FleetProfile(
        depots, busiestNodeShare, roomBytes, freeBytes, room.map(it -> it.appliedForBy(program)));
  }

  long factsStored() {
    return depots.values().stream()
        .flatMap(depot -> depot.streams().stream())
        .mapToLong(StreamProfile::stored)
        .sum();
  }

  long factsStored(int stream) {
    return depots.values().stream()
        .flatMap(depot -> depot.streams().stream())
        .filter(profile -> profile.stream() == stream)
        .mapToLong(StreamProfile::stored)
        .sum();
  }

  /** The latest clock of the median depot, so that one scanner in the future does not move it. */
  long present() {
    long[] latest =
        depots.values().stream()
            .flatMapToLong(
                depot ->
                    depot.streams().stream().mapToLong(StreamProfile::latestClock).max().stream())
            .sorted()
            .toArray();
    return latest.length == 0 ? Time.NEVER : latest[latest.length / 2];
  }

  /** For the state of all programs at the depot that has most room. */
  long depotRoomBytes() {
    return depots.values().stream().mapToLong(DepotProfile::roomBytes).max().orElse(0);
  }
}

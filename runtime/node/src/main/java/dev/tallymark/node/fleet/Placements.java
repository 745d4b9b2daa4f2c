package dev.tallymark.node.fleet;

import static dev.tallymark.node.fleet.Transition.changed;
import static dev.tallymark.node.fleet.Transition.unchanged;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The changes to the tally nodes, and to where the shards run. */
final class Placements {
  /** Every depot feeds each of them. */
  private static final int MAX_TWINS = 4;

  private Placements() {}

  static Transition add(Fleet fleet, String node) {
    if (MembershipChanges.isTaken(fleet, node)) {
      return unchanged(fleet, fleet.tallies().contains(node));
    }
    List<String> tallies = Stream.concat(fleet.tallies().stream(), Stream.of(node)).toList();
    return changed(fleet.withTallies(tallies));
  }

  static Transition replace(Fleet fleet, Change.ReplaceTwin replace) {
    var twins = new ArrayList<>(twinsOf(fleet, replace.generation(), replace.shard()));
    if (!fleet.tallies().contains(replace.replacement())
        || !twins.contains(replace.lost())
        || twins.contains(replace.replacement())) {
      return unchanged(fleet, false);
    }
    twins.set(twins.indexOf(replace.lost()), replace.replacement());
    return placed(fleet, replace.generation(), replace.shard(), twins);
  }

  static Transition place(Fleet fleet, Change.PlaceShard place) {
    List<String> before = twinsOf(fleet, place.generation(), place.shard());
    List<String> after = Stream.concat(place.twins().stream(), before.stream()).distinct().toList();
    if (before.isEmpty()
        || place.twins().size() != 2
        || place.twins().getFirst().equals(place.twins().getLast())
        || !fleet.tallies().containsAll(place.twins())
        || after.size() > MAX_TWINS) {
      return unchanged(fleet, false);
    }
    return after.equals(before)
        ? unchanged(fleet, true)
        : placed(fleet, place.generation(), place.shard(), after);
  }

  static Transition settle(Fleet fleet, Change.SettleShard settle) {
    List<String> twins = twinsOf(fleet, settle.generation(), settle.shard());
    return twins.size() > 2 && twins.equals(settle.twins())
        ? placed(fleet, settle.generation(), settle.shard(), twins.subList(0, 2))
        : unchanged(fleet, false);
  }

  static Transition release(Fleet fleet, Change.ReleaseTwin release) {
    var twins = new ArrayList<>(twinsOf(fleet, release.generation(), release.shard()));
    if (twins.indexOf(release.lost()) < 2) {
      return unchanged(fleet, false);
    }
    twins.remove(release.lost());
    return placed(fleet, release.generation(), release.shard(), twins);
  }

  /** None if there is no such shard. */
  private static List<String> twinsOf(Fleet fleet, Generation generation, int shard) {
    List<List<String>> shards = fleet.shardsOf(generation);
    return shard >= 0 && shard < shards.size() ? shards.get(shard) : List.of();
  }

  private static Transition placed(
      Fleet fleet, Generation generation, int shard, List<String> twins) {
    Fleet own = fleet.inGeneration(generation);
    var shards = new ArrayList<>(own.shards());
    shards.set(shard, List.copyOf(twins));
    return changed(
        own.with(fleet.version() + 1, List.copyOf(shards), own.generations())
            .inGeneration(fleet.generation()));
  }
}

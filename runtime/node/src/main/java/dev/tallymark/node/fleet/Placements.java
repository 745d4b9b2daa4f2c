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
    return changed(fleet.withPlacement(tallies, fleet.shards()));
  }

  static Transition replace(Fleet fleet, Change.ReplaceTwin replace) {
    var twins = new ArrayList<>(twinsOf(fleet, replace.shard()));
    if (!fleet.tallies().contains(replace.replacement())
        || !twins.contains(replace.lost())
        || twins.contains(replace.replacement())) {
      return unchanged(fleet, false);
    }
    twins.set(twins.indexOf(replace.lost()), replace.replacement());
    return placed(fleet, replace.shard(), twins);
  }

  static Transition place(Fleet fleet, Change.PlaceShard place) {
    List<String> before = twinsOf(fleet, place.shard());
    List<String> after = Stream.concat(place.twins().stream(), before.stream()).distinct().toList();
    if (before.isEmpty()
        || place.twins().size() != 2
        || place.twins().getFirst().equals(place.twins().getLast())
        || !fleet.tallies().containsAll(place.twins())
        || after.size() > MAX_TWINS) {
      return unchanged(fleet, false);
    }
    return after.equals(before) ? unchanged(fleet, true) : placed(fleet, place.shard(), after);
  }

  static Transition settle(Fleet fleet, Change.SettleShard settle) {
    List<String> twins = twinsOf(fleet, settle.shard());
    return twins.size() > 2 && twins.equals(settle.twins())
        ? placed(fleet, settle.shard(), twins.subList(0, 2))
        : unchanged(fleet, false);
  }

  static Transition release(Fleet fleet, Change.ReleaseTwin release) {
    var twins = new ArrayList<>(twinsOf(fleet, release.shard()));
    if (twins.indexOf(release.lost()) < 2) {
      return unchanged(fleet, false);
    }
    twins.remove(release.lost());
    return placed(fleet, release.shard(), twins);
  }

  /** None if there is no such shard. */
  private static List<String> twinsOf(Fleet fleet, int shard) {
    return shard >= 0 && shard < fleet.shards().size() ? fleet.shards().get(shard) : List.of();
  }

  private static Transition placed(Fleet fleet, int shard, List<String> twins) {
    var shards = new ArrayList<>(fleet.shards());
    shards.set(shard, List.copyOf(twins));
    return changed(fleet.withPlacement(fleet.tallies(), List.copyOf(shards)));
  }
}

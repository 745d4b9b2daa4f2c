package dev.tallymark.node.fleet;

import java.util.List;
import java.util.stream.Stream;

/** The changes that remove a tally node, add or remove a spare, or revoke certificates. */
final class MembershipChanges {
  private MembershipChanges() {}

  /** Whether some node has the name, or has had it. */
  static boolean isTaken(Fleet fleet, String node) {
    return fleet.tallies().contains(node)
        || fleet.membership().removed().contains(node)
        || fleet.sites().values().stream().anyMatch(site -> site.nodes().contains(node));
  }

  static Transition removeTally(Fleet fleet, String node) {
    if (!fleet.tallies().contains(node)) {
      return Transition.unchanged(fleet, fleet.membership().removed().contains(node));
    }
    if (fleet.everyShard().stream().anyMatch(shard -> shard.twins().contains(node))) {
      return Transition.unchanged(fleet, false);
    }
    List<String> left = fleet.tallies().stream().filter(other -> !other.equals(node)).toList();
    return Transition.changed(fleet.withTallies(left).with(fleet.membership().without(node)));
  }

  static Transition addSpare(Fleet fleet, Change.AddSpare add) {
    Site site = fleet.sites().get(add.depot());
    if (site == null
        || site.isWrittenOff()
        || isTaken(fleet, add.node())
        || site.spares().size() >= Site.MAX_SPARES) {
      return Transition.unchanged(fleet, site != null && site.nodes().contains(add.node()));
    }
    List<String> spares = Stream.concat(site.spares().stream(), Stream.of(add.node())).toList();
    return Transition.withSite(fleet, site.withOtherSpares(spares), fleet.tokens());
  }

  static Transition removeSpare(Fleet fleet, Change.RemoveSpare remove) {
    Site site = fleet.sites().get(remove.depot());
    if (site == null || !site.spares().contains(remove.node())) {
      return Transition.unchanged(fleet, fleet.membership().removed().contains(remove.node()));
    }
    List<String> spares =
        site.spares().stream().filter(node -> !node.equals(remove.node())).toList();
    Fleet next = Transition.withSite(fleet, site.withOtherSpares(spares), fleet.tokens()).fleet();
    return Transition.changed(next.with(fleet.membership().without(remove.node())));
  }

  /** It always takes a version, since a voter that was upgraded may not know the gap. */
  static Transition narrowGap(Fleet fleet, VersionGap gap) {
    Fleet next = fleet.with(fleet.version() + 1, fleet.retention());
    return Transition.changed(next.with(fleet.membership().narrowing(gap)));
  }

  /** Like {@link #narrowGap}, it always takes a version. */
  static Transition beginMerge(Fleet fleet, long backup) {
    Fleet next = fleet.with(fleet.version() + 1, fleet.retention());
    return Transition.changed(
        next.with(
            fleet.membership().withEachGap(gap -> gap.contains(backup) ? gap.beingMerged() : gap)));
  }

  static Transition revoke(Fleet fleet, Change.RevokeCertificates revoke) {
    Membership next = fleet.membership().revoking(revoke.node(), revoke.issuedBefore());
    if (!isTaken(fleet, revoke.node()) || next.equals(fleet.membership())) {
      return Transition.unchanged(fleet, isTaken(fleet, revoke.node()));
    }
    return Transition.changed(fleet.with(fleet.version() + 1, fleet.retention()).with(next));
  }
}

package dev.tallymark.simulator;

import dev.tallymark.fakes.Machine;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.link.LaneShard;
import dev.tallymark.tally.copy.Holdings;
import dev.tallymark.tally.copy.TwinStore;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Says which runs a write-off may suspend: those that a change began while the site was silent. It
 * goes by the simulator's record of the site's log, and by what was on the disks when it was lost.
 */
final class MissedSites {
  private static final Pattern REASON = Pattern.compile("^it was changed while (\\w+)");

  private record RunAndSite(long run, String depot) {}

  private final Cluster cluster;

  /** How long each site's log was when each run began, unless it was written off by then. */
  private final Map<RunAndSite, Long> lengths = new HashMap<>();

  /** Every twin had saved that much of the log, so the site was heard after the change. */
  private final Set<RunAndSite> heard = new HashSet<>();

  private long disksLostBefore;

  MissedSites(Cluster cluster) {
    this.cluster = cluster;
  }

  static Optional<String> namedIn(String reason) {
    Matcher site = REASON.matcher(reason);
    return site.find() ? Optional.of(site.group(1)) : Optional.empty();
  }

  /** To be called with each version of the catalog as it first appears. */
  void note(Fleet fleet) {
    for (Deployment run : fleet.restartable().filter(one -> one.id() != one.origin()).toList()) {
      cluster.depots().values().stream()
          .filter(depot -> !(depot.isLost() && cluster.isWrittenOff(depot.name())))
          .forEach(
              depot -> lengths.putIfAbsent(new RunAndSite(run.id(), depot.name()), depot.length()));
    }
  }

  void destroyed(DepotRecord depot) {
    disksLostBefore = cluster.copies().losses();
    Fleet fleet = cluster.newestFleet();
    for (Deployment run : fleet.runs().toList()) {
      var both = new RunAndSite(run.id(), depot.name());
      if (lengths.get(both) instanceof Long length
          && length > 0
          && !cluster.copies().areShort()
          && isSavedAtEveryTwin(fleet, run, depot.name(), length)) {
        heard.add(both);
      }
    }
  }

  /** A resharding moves a suspended run as it is: its successor begins with that suspension. */
  boolean mayHaveMissed(Deployment run, String depot) {
    return beganWithout(run, depot)
        || (run.options().suspension().flatMap(MissedSites::namedIn).equals(Optional.of(depot))
            && cluster.fleets().headMap(run.id()).values().stream()
                .flatMap(Fleet::restartable)
                .filter(old -> old.origin() == run.origin() && old.tenure().equals(run.tenure()))
                .anyMatch(old -> beganWithout(old, depot)));
  }

  private boolean beganWithout(Deployment run, String depot) {
    var both = new RunAndSite(run.id(), depot);
    return cluster.isWrittenOff(depot)
        && cluster.readsWrittenOffFacts(run.origin(), run.since())
        && lengths.containsKey(both)
        && !(heard.contains(both) && disksLostBefore == cluster.copies().losses());
  }

  private boolean isSavedAtEveryTwin(Fleet fleet, Deployment run, String depot, long length) {
    var shards = fleet.shardsOf(run.generation());
    for (int shard = 0; shard < shards.size(); shard++) {
      for (Machine<Node.AtTally> machine : cluster.tallies()) {
        if (shards.get(shard).contains(machine.name())
            && TwinStore.holdingsOn(machine.disk().durableView(), new LaneShard(run.lane(), shard))
                .filter(saved -> Holdings.decode(saved).position(depot, run.id()) >= length)
                .isEmpty()) {
          return false;
        }
      }
    }
    return true;
  }
}

package dev.tallymark.catalog;

import dev.tallymark.node.Host;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Deployment;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.VersionGap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings back a node whose copy is of a history that the voters have lost.
 *
 * <p>A skip of versions usually does that, but the skip can be lost too. The node then names a gap
 * that the catalog does not have, and the voters skip again. A node that knows a program's id
 * otherwise refuses the news and names that id, and the program is given a new one.
 *
 * <p>A depot can lie. So it is believed only after the voters have had doubts themselves, and only
 * once an hour about the same thing.
 */
final class ForkRepair {
  private static final Logger LOG = LoggerFactory.getLogger(ForkRepair.class);
  private static final long FURTHEST_AHEAD = 16 * Change.SkipVersions.COUNT;
  private static final long BELIEVE_AGAIN_MILLIS = 3_600_000;

  /** A change that takes a refused id of the run out of the catalog. */
  private record Cure(Deployment run, Change change) {}

  private final Host host;
  private final Catalog catalog;
  private final Set<String> underWay = new HashSet<>();
  private final Map<String, Long> skippedForNodeAt = new HashMap<>();
  private final Map<Long, Long> renumberedOriginAt = new HashMap<>();

  ForkRepair(Host host, Catalog catalog) {
    this.host = host;
    this.catalog = catalog;
  }

  /** A step that fails is taken again when the node next says what it has. */
  void heard(String node, Message.Have have) {
    if ((needsASkip(node, have) || !toRenumber(have).isEmpty()) && underWay.add(node)) {
      // This node's own copy may merely be behind.
      catalog.refresh(
          fresh -> {
            if (fresh && needsASkip(node, have)) {
              LOG.warn("{} holds changes that the catalog has lost, and is overwritten", node);
              skipPast(node, have.version());
            } else {
              renumber(node, fresh ? toRenumber(have) : List.of());
            }
          });
    }
  }

  private boolean needsASkip(String node, Message.Have have) {
    Fleet fleet = catalog.current();
    if (isRecent(skippedForNodeAt, node) || have.version() > fleet.version() + FURTHEST_AHEAD) {
      return false;
    }
    // It refuses all news, but has to be sent some before it can say why.
    if (fleet.membership().wasAddedAgain(node, have.addedIn())) {
      return have.version() >= fleet.version();
    }
    if (fleet.membership().gaps().isEmpty()) {
      return false;
    }
    VersionGap last = fleet.membership().gaps().getLast();
    boolean ofAnotherGap =
        have.version() >= last.resumedAt() && have.history() != 0 && have.history() != last.reign();
    return ofAnotherGap || have.version() > fleet.version();
  }

  private void skipPast(String node, long version) {
    catalog.propose(
        new Change.SkipVersions(Math.max(version, catalog.current().version()), true),
        outcome -> {
          if (outcome == Catalog.Outcome.UNKNOWN) {
            underWay.remove(node);
          } else if (catalog.current().version() < version + Change.SkipVersions.COUNT) {
            skipPast(node, version);
          } else {
            skippedForNodeAt.put(node, host.clock().steadyMillis());
            underWay.remove(node);
          }
        });
  }

  /** The catalog refuses to evaluate a run afresh if its facts are expired or written off. */
  private List<Cure> toRenumber(Message.Have have) {
    Fleet fleet = catalog.current();
    if (have.refusedIds().isEmpty() || fleet.membership().gaps().isEmpty()) {
      return List.of();
    }
    Set<Long> refused = new HashSet<>(have.refusedIds());
    return fleet
        .restartable()
        .filter(run -> !isRecent(renumberedOriginAt, run.origin()))
        .flatMap(run -> curesOf(run, refused))
        .toList();
  }

  /** A run in a former lane ends only once its successor has caught up, which needs that node. */
  private static Stream<Cure> curesOf(Deployment run, Set<Long> refused) {
    var changes = new ArrayList<Change>();
    if (run.previousRun().filter(previous -> refused.contains(previous.id())).isPresent()) {
      changes.add(new Change.EndPreviousRun(run.id()));
    }
    if (refused.contains(run.id())) {
      changes.add(new Change.ResumeProgram(run.id(), run.quotas()));
    }
    return changes.stream().map(change -> new Cure(run, change));
  }

  private void renumber(String node, List<Cure> cures) {
    if (cures.isEmpty()) {
      underWay.remove(node);
      return;
    }
    Deployment run = cures.getFirst().run;
    List<Cure> rest = cures.subList(1, cures.size());
    LOG.warn("{} knows the id of {} otherwise, so that is evaluated afresh", node, run.name());
    catalog.propose(
        cures.getFirst().change,
        outcome -> {
          if (outcome == Catalog.Outcome.UNKNOWN) {
            underWay.remove(node);
            return;
          }
          if (rest.stream().noneMatch(other -> other.run.origin() == run.origin())) {
            renumberedOriginAt.put(run.origin(), host.clock().steadyMillis());
          }
          renumber(node, List.copyOf(rest));
        });
  }

  private <K> boolean isRecent(Map<K, Long> times, K key) {
    return times.get(key) instanceof Long time
        && host.clock().steadyMillis() - time < BELIEVE_AGAIN_MILLIS;
  }
}

package dev.tallymark.catalog;

import dev.tallymark.node.Clock;
import dev.tallymark.node.fleet.Change;
import dev.tallymark.node.fleet.Fleet;
import dev.tallymark.node.fleet.Novelty;
import dev.tallymark.node.fleet.Site;
import dev.tallymark.node.fleet.SitePause;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Keeps what is new from the nodes that still run an older build, during a rolling upgrade.
 *
 * <p>While such a node is heard, a change with a {@link Novelty} is not made. A silent one holds
 * nothing up. If it comes back on the old build after such a change, it gets no news of the catalog
 * until it is upgraded, and goes on as a node does that is cut off from the catalog.
 */
final class Builds {
  /** Each node speaks to every tally node well within this time. */
  private static final long SILENCE_MILLIS = 600_000;

  private final Clock clock;
  private final Copy copy;
  private final Set<String> current = new HashSet<>();
  private final Map<String, Long> olderHeardAt = new TreeMap<>();

  Builds(Clock clock, Copy copy) {
    this.clock = clock;
    this.copy = copy;
  }

  void heard(String from, Message.Have have) {
    if (have.showsBuild()) {
      noteCurrent(from);
    } else {
      current.remove(from);
      olderHeardAt.put(from, clock.steadyMillis());
    }
  }

  void noteCurrent(String node) {
    current.add(node);
    olderHeardAt.remove(node);
  }

  /** Those that take part in the fleet, and were heard lately. */
  List<String> olderNodes() {
    Fleet fleet = copy.fleet();
    return olderHeardAt.entrySet().stream()
        .filter(heard -> clock.steadyMillis() - heard.getValue() < SILENCE_MILLIS)
        .map(Map.Entry::getKey)
        .filter(
            node ->
                fleet.tallies().contains(node)
                    || fleet.sites().values().stream()
                        .anyMatch(site -> !site.isWrittenOff() && site.nodes().contains(node)))
        .toList();
  }

  /** An older member that took over would not keep its site's promise, so none is made. */
  boolean holdsUp(Change change) {
    if (olderHeardAt.isEmpty()) {
      return false;
    }
    if (change instanceof Change.ReportPause(String depot, SitePause pause)) {
      return pause.stage() != SitePause.Stage.OVER
          && copy.fleet().sites().get(depot) instanceof Site site
          && olderNodes().stream().anyMatch(site.nodes()::contains);
    }
    return Novelty.isIn(change) && !olderNodes().isEmpty();
  }

  /** A node that has not said yet which build it runs is taken for an older one. */
  boolean mayBeSent(String to, byte[] message) {
    if (current.contains(to)) {
      return true;
    }
    return switch (Message.decode(message)) {
      case Message.News news -> !news.delta().hasNoveltyFor(to);
      case Message.Reply reply -> !reply.delta().hasNoveltyFor(to);
      default -> true;
    };
  }
}

package dev.tallymark.tally.replace;

import dev.tallymark.node.Host;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Fleet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds out which tally nodes know of the sites that are gone, and of the nodes that were removed.
 * Those are told no news, so a tally node that has missed their departure may ask them about a
 * name, and be misled (see {@link NameGuard}).
 */
final class Departures {
  private static final long ROUND_MILLIS = 250;
  private static final long PATIENCE_MILLIS = 1_000;
  private static final long PAUSE_MILLIS = 2_000;

  private final Host host;
  private final Catalog catalog;
  private final Witnesses witnesses;

  /** How many departures each tally node is known to have on its disk. */
  private final Map<String, Long> savedAt = new HashMap<>();

  private boolean asking;

  Departures(Host host, Catalog catalog, Witnesses witnesses) {
    this.host = host;
    this.catalog = catalog;
    this.witnesses = witnesses;
  }

  /** The most departures that any tally node but these may have missed. */
  long unknownToOthersThan(Set<String> nodes, Fleet fleet) {
    long all = countIn(fleet);
    return fleet.tallies().stream()
        .filter(node -> !nodes.contains(node))
        .mapToLong(node -> all - savedAt.getOrDefault(node, 0L))
        .reduce(0, Math::max);
  }

  /** Asks the tally nodes until each has saved every departure. */
  void follow() {
    Fleet fleet = catalog.current();
    long all = countIn(fleet);
    List<String> behind =
        fleet.tallies().stream().filter(node -> savedAt.getOrDefault(node, 0L) < all).toList();
    if (asking || behind.isEmpty()) {
      return;
    }
    asking = true;
    witnesses.poll(
        behind,
        false,
        ROUND_MILLIS,
        PATIENCE_MILLIS,
        (from, report) -> {
          boolean saved = report.version() >= fleet.version();
          if (saved) {
            savedAt.put(from, all);
          }
          return saved;
        },
        () -> behind.stream().allMatch(node -> savedAt.getOrDefault(node, 0L) >= all),
        enough ->
            host.clock()
                .after(
                    enough ? 0 : PAUSE_MILLIS,
                    () -> {
                      asking = false;
                      follow();
                    }));
  }

  private static long countIn(Fleet fleet) {
    return fleet.membership().removed().size()
        + fleet.sites().values().stream()
            .filter(site -> site.joinedAt().isPresent() && !site.takesFacts())
            .count();
  }
}

package dev.tallymark.tally.replace;

import dev.tallymark.node.Host;
import dev.tallymark.node.fleet.Catalog;
import dev.tallymark.node.fleet.Fleet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Finds out which removed tally nodes can no longer serve a program by name. With no voter, such a
 * node needs the word of every node of every open site (see {@link NameGuard}), so one member that
 * knows of its removal shuts it out.
 */
final class RemovedTallies {
  private static final long PATIENCE_MILLIS = 3_000;
  private static final long ROUND_MILLIS = 1_000;

  private final Host host;
  private final Catalog catalog;
  private final Witnesses witnesses;
  private final List<String> founders;
  private final Set<String> shutOut = new HashSet<>();
  private boolean asking;

  RemovedTallies(Host host, Fleet founding, Catalog catalog, Witnesses witnesses) {
    this.host = host;
    this.catalog = catalog;
    this.witnesses = witnesses;
    founders = founding.tallies();
  }

  /** False for a tally node that an early build added: once removed, it passes for a spare. */
  boolean wouldList(String node, Fleet fleet) {
    return founders.contains(node) || fleet.membership().addedIn().containsKey(node);
  }

  /** Those that are not known to be shut out. */
  List<String> atLarge(Fleet fleet) {
    return fleet.membership().removed().stream()
        .filter(node -> wouldList(node, fleet) && !shutOut.contains(node))
        .toList();
  }

  /** Asks the sites until some member has saved every removal. */
  void follow() {
    Fleet fleet = catalog.current();
    List<String> nodes = atLarge(fleet);
    if (asking || nodes.isEmpty()) {
      return;
    }
    asking = true;
    witnesses.poll(
        members(fleet).toList(),
        false,
        ROUND_MILLIS,
        PATIENCE_MILLIS,
        (_, report) -> report.version() >= fleet.version() && shutOut.addAll(nodes),
        () -> shutOut.containsAll(nodes),
        enough ->
            host.clock()
                .after(
                    enough ? 0 : PATIENCE_MILLIS,
                    () -> {
                      asking = false;
                      follow();
                    }));
  }

  static Stream<String> members(Fleet fleet) {
    return Witnesses.openSites(fleet).stream().flatMap(Witnesses::members);
  }
}

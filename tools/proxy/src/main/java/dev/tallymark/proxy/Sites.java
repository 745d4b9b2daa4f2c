package dev.tallymark.proxy;

import dev.tallymark.server.config.Endpoint;
import dev.tallymark.server.config.FleetDir;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Where each node is. A tally node is a site to itself. For any thread. */
final class Sites {
  private final FleetDir dir;
  private final Map<String, String> sites = new ConcurrentHashMap<>();

  Sites(FleetDir dir) {
    this.dir = dir;
  }

  /**
   * Whether there is such a node or depot. For a new name the configuration is read again, since a
   * depot may have joined.
   */
  boolean learn(String name) {
    if (!sites.containsKey(name)) {
      try {
        for (Endpoint node : dir.config().nodes()) {
          sites.put(node.name(), node.depot().orElse(node.name()));
          node.depot().ifPresent(depot -> sites.put(depot, depot));
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return sites.containsKey(name);
  }

  String of(String node) {
    return sites.getOrDefault(node, node);
  }

  boolean isAtDepot(String node) {
    return !of(node).equals(node);
  }
}

package dev.tallymark.server.config;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * How the nodes of a configuration differ from those that the fleet was founded with.
 *
 * @param foundingSites the nodes that a depot began with, for each that has gained or lost a spare
 * @param removed names that must not be used again
 * @param calling spares that were added and nodes that were moved. Others may not have their
 *     addresses, so they keep up the connections.
 */
public record NodeChanges(
    Map<String, List<String>> foundingSites, List<String> removed, List<String> calling) {
  static final NodeChanges NONE = new NodeChanges(Map.of(), List.of(), List.of());

  NodeChanges beforeChanging(String depot, List<String> nodes) {
    var sites = new TreeMap<>(foundingSites);
    sites.putIfAbsent(depot, nodes);
    return new NodeChanges(sites, removed, calling);
  }

  NodeChanges withRemoved(String node) {
    return new NodeChanges(foundingSites, with(removed, node), calling);
  }

  NodeChanges withCalling(String node) {
    return new NodeChanges(foundingSites, removed, with(calling, node));
  }

  private static List<String> with(List<String> names, String name) {
    return Stream.concat(names.stream(), Stream.of(name)).distinct().toList();
  }
}

package dev.tallymark.cli.fleet;

import dev.tallymark.server.config.BadConfig;
import dev.tallymark.server.config.Endpoint;
import dev.tallymark.server.config.FleetConfig;
import dev.tallymark.server.config.FleetDir;
import dev.tallymark.server.wire.Address;
import dev.tallymark.server.wire.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** What the commands that add and move nodes have in common. */
final class Newcomers {
  private Newcomers() {}

  static boolean isOnLoopback(FleetConfig config) {
    return config.nodes().stream().allMatch(node -> node.host().equals(Address.LOOPBACK));
  }

  /** Gives a port of a host that no node of the fleet has, for so many new nodes. */
  static ToIntFunction<String> ports(FleetDir dir, FleetConfig config, String name, int nodes)
      throws IOException {
    if (isOnLoopback(config)) {
      Iterator<Integer> ports = Ports.ofThisUser().claim(dir.root(), name, 2 * nodes).iterator();
      return _ -> ports.next();
    }
    int first = config.nodes().stream().mapToInt(Endpoint::httpPort).min().orElseThrow();
    var last = new HashMap<String, Integer>();
    config.nodes().forEach(node -> last.merge(node.host(), node.peerPort(), Math::max));
    return host -> last.merge(host, first, (port, _) -> port + 1);
  }

  /** Refuses twins of one shard that share a host, unless the whole fleet does. */
  static void requireApart(FleetConfig config, List<String> twins) {
    List<String> hosts =
        config.nodes().stream()
            .filter(node -> twins.contains(node.name()))
            .map(Endpoint::host)
            .toList();
    if (!isOnLoopback(config) && hosts.size() > 1 && hosts.stream().distinct().count() == 1) {
      throw new BadConfig(
          "%s would both run a shard on %s, and a shard's twins never share a host."
              .formatted(String.join(" and ", twins), hosts.getFirst()));
    }
  }

  /** A command that adds a node may be run again, but it gives that node no other host. */
  static void requireOn(Endpoint known, @Nullable String host) {
    if (host != null && !known.host().equals(host)) {
      throw new BadConfig(
          "The fleet already has %s, on %s. Choose another name, or move that node with `move-node`."
              .formatted(known.name(), known.host()));
    }
  }

  static void rewriteClusterFile(FleetDir dir) throws IOException {
    Share share = Share.remembered(dir);
    boolean runsHere = Files.exists(Share.file(dir));
    ClusterFile.write(
        dir, dir.config(), runsHere ? Optional.of(new StartLines(dir, share)) : Optional.empty());
  }

  /** A new node on a host, which is to be named unless the fleet is on loopback. */
  static Endpoint endpoint(
      FleetDir dir, FleetConfig config, String node, Optional<String> depot, @Nullable String host)
      throws IOException {
    if (!Endpoint.NAME.matcher(node).matches()
        || node.equals(Transport.PROXY)
        || config.sites().containsKey(node)
        || config.changes().removed().contains(node)
        || config.processes().stream().anyMatch(it -> it.name().equals(node))) {
      throw new BadConfig(
          "A node's name is up to 62 letters, digits, `_` and `-`, and no other node or depot has had it.");
    }
    return placed(dir, config, node, depot, host);
  }

  static Endpoint placed(
      FleetDir dir, FleetConfig config, String node, Optional<String> depot, @Nullable String host)
      throws IOException {
    if (isOnLoopback(config) != (host == null)) {
      throw new BadConfig(
          host == null
              ? "Name the node's machine with --host."
              : "This fleet is on loopback, so leave --host out.");
    }
    if (host != null) {
      ConfigureCommand.check("--host", List.of(host), 1, "a node");
    }
    if (depot.isPresent()
        && config.nodes().stream()
            .anyMatch(other -> other.depot().equals(depot) && other.host().equals(host))) {
      throw new BadConfig(
          "Another node of "
              + depot.get()
              + " is on "
              + host
              + ", and a depot's nodes never share a host.");
    }
    return Endpoint.on(
        host == null ? Address.LOOPBACK : host, node, depot, ports(dir, config, node, 1));
  }
}

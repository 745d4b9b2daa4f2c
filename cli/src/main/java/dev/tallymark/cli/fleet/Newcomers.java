package dev.tallymark.cli.fleet;

import dev.tallymark.server.config.Endpoint;
import dev.tallymark.server.config.FleetConfig;
import dev.tallymark.server.config.FleetDir;
import dev.tallymark.server.wire.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Optional;
import java.util.function.ToIntFunction;

/** What adding a depot and adding a tally node have in common. */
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

  static void rewriteClusterFile(FleetDir dir) throws IOException {
    Share share = Share.remembered(dir);
    boolean runsHere = Files.exists(Share.file(dir));
    ClusterFile.write(
        dir, dir.config(), runsHere ? Optional.of(new StartLines(dir, share)) : Optional.empty());
  }
}

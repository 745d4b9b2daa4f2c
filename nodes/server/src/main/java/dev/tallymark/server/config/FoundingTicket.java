package dev.tallymark.server.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/**
 * The word of the command that has just laid a node out, that this node is new. It goes to the
 * node's host with its keys. A host that is installed afresh gets those again, so it soon lapses.
 *
 * @param issuedAt in milliseconds since 1970
 */
record FoundingTicket(String fleet, long issuedAt) {
  private static final Duration LIFE = Duration.ofDays(1);

  /** A new host's clock may be somewhat behind. One that is not set at all must not revive it. */
  private static final Duration SKEW = Duration.ofHours(1);

  static void issue(FleetDir dir, FleetConfig config, Endpoint node, long now) throws IOException {
    FleetDir.writeJson(fileOf(dir, node), new FoundingTicket(config.fingerprint(), now));
  }

  static boolean isHeldBy(FleetDir dir, FleetConfig config, Endpoint node, long now)
      throws IOException {
    if (!Files.exists(fileOf(dir, node))) {
      return false;
    }
    FoundingTicket ticket = FleetDir.read(fileOf(dir, node), FoundingTicket.class);
    return ticket.fleet.equals(config.fingerprint())
        && now >= ticket.issuedAt - SKEW.toMillis()
        && now <= ticket.issuedAt + LIFE.toMillis();
  }

  private static Path fileOf(FleetDir dir, Endpoint node) {
    return new Keys(dir).fileOf(node.host(), node.name()).resolveSibling(node.name() + ".ticket");
  }
}

package dev.tallymark.cli.fleet;

import dev.tallymark.server.config.BadConfig;
import dev.tallymark.server.config.Endpoint;
import dev.tallymark.server.config.FleetDir;
import dev.tallymark.server.config.Tokens;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * A move whose revocation the catalog has yet to confirm.
 *
 * @param certifiedAt when the move issued its certificate. The key file may have a later one by now
 * @param checksum of the rest, the node and the fleet, since a revocation cannot be undone
 */
record UnfinishedMove(String host, long certifiedAt, String checksum) {
  static void begin(FleetDir dir, Endpoint moved, long certifiedAt) throws IOException {
    FleetDir.writeJson(file(dir, moved.name()), of(dir, moved.name(), moved.host(), certifiedAt));
  }

  /** Empty unless it is to the host that the node has. */
  static Optional<UnfinishedMove> find(FleetDir dir, Endpoint node) throws IOException {
    Path file = file(dir, node.name());
    if (Files.notExists(file)) {
      return Optional.empty();
    }

    UnfinishedMove move = FleetDir.read(file, UnfinishedMove.class);
    if (!move.equals(of(dir, node.name(), move.host, move.certifiedAt))) {
      throw new BadConfig(
          "%s fails its checksum. Delete it, and run `tallymark certify --revoke %s`."
              .formatted(file, node.name()));
    }
    return Optional.of(move).filter(it -> it.host.equals(node.host()));
  }

  static void finish(FleetDir dir, String node) throws IOException {
    Files.deleteIfExists(file(dir, node));
    Folders.sync(dir.root());
  }

  private static UnfinishedMove of(FleetDir dir, String node, String host, long certifiedAt)
      throws IOException {
    String text =
        String.join(" ", dir.config().fingerprint(), node, host, Long.toString(certifiedAt));
    return new UnfinishedMove(host, certifiedAt, Tokens.hash(text));
  }

  private static Path file(FleetDir dir, String node) {
    return dir.root().resolve(node + ".unfinished-move.json");
  }
}

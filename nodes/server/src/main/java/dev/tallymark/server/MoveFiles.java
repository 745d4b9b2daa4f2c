package dev.tallymark.server;

import dev.tallymark.server.config.BadConfig;
import dev.tallymark.server.config.Endpoint;
import dev.tallymark.server.config.FleetDir;
import dev.tallymark.server.config.MovedNodes;
import dev.tallymark.server.wire.Moves;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;

/** Reads what a machine's files say of the moves of nodes, as one of its nodes starts. */
final class MoveFiles {
  private static final Logger LOG = LoggerFactory.getLogger(MoveFiles.class);

  private MoveFiles() {}

  static Moves open(
      FleetDir dir, String fleet, Endpoint self, Path data, Predicate<String> mayRetireThisNode)
      throws IOException {
    Path heardFile = data.resolve(MovedNodes.FILE);
    var configured = new TreeMap<>(read(dir.movesFile(), fleet, true));
    var heard = new TreeMap<>(readOrForget(heardFile, fleet, self));
    if (configured.containsKey(self.name()) && isAnotherHost(dir, self.host())) {
      // The old machine has got the new configuration. To it that is news of the move.
      heard.merge(self.name(), configured.remove(self.name()), Math::max);
    }
    return new Moves(
        self.name(),
        configured,
        heard,
        mayRetireThisNode,
        known -> FleetDir.writeJson(heardFile, MovedNodes.of(known, fleet)));
  }

  /** A file from before the upgrade gets its checksum now. */
  private static SortedMap<String, Long> read(Path file, String fleet, boolean mayLackChecksum)
      throws IOException {
    MovedNodes moved = MovedNodes.read(file, fleet);
    if (moved.checksum().isEmpty()) {
      if (!mayLackChecksum) {
        throw new BadConfig(file + " is from before this node came here");
      }
      try {
        FleetDir.writeJson(file, MovedNodes.of(moved.movedAt(), fleet));
      } catch (IOException e) {
        LOG.warn("cannot give {} a checksum until the next start: {}", file, e.toString());
      }
    }
    return moved.movedAt();
  }

  /** The node then knows as much as one on an empty disk, and each greeting tells it again. */
  private static SortedMap<String, Long> readOrForget(Path file, String fleet, Endpoint self) {
    try {
      return read(file, fleet, self.mayHaveUnstampedData());
    } catch (IOException | BadConfig e) {
      LOG.warn("goes on without the moves that it had heard of: {}", e.toString());
      return new TreeMap<>();
    }
  }

  /** It goes by each {@code up --host} on this machine. */
  private static boolean isAnotherHost(FleetDir dir, String host) throws IOException {
    if (!Files.exists(dir.shareFile())) {
      return false;
    }
    JsonNode share = FleetDir.read(dir.shareFile(), JsonNode.class);
    JsonNode here = share.path("host");
    return here.isString()
        && !here.asString().equals(host)
        && share.path("otherHosts").valueStream().map(JsonNode::asString).noneMatch(host::equals);
  }
}

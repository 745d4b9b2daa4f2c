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

  static Moves open(FleetDir dir, Endpoint self, Path data, Predicate<String> mayRetireThisNode)
      throws IOException {
    Path heardFile = data.resolve(MovedNodes.FILE);
    var configured = new TreeMap<>(MovedNodes.read(dir.movesFile()).movedAt());
    var heard = new TreeMap<>(readOrForget(heardFile));
    if (configured.containsKey(self.name()) && isAnotherHost(dir, self.host())) {
      // The old machine has got the new configuration. To it that is news of the move.
      heard.merge(self.name(), configured.remove(self.name()), Math::max);
    }
    return new Moves(
        self.name(),
        configured,
        heard,
        mayRetireThisNode,
        known -> FleetDir.writeJson(heardFile, new MovedNodes(known)));
  }

  /** The node then knows as much as one on an empty disk, and each greeting tells it again. */
  private static SortedMap<String, Long> readOrForget(Path file) {
    try {
      return MovedNodes.read(file).movedAt();
    } catch (IOException | BadConfig e) {
      LOG.warn("goes on without the moves that it had heard of: {}", e.toString());
      return new TreeMap<>();
    }
  }

  /** It goes by the last {@code up --host} on this machine. */
  private static boolean isAnotherHost(FleetDir dir, String host) {
    if (!Files.exists(dir.shareFile())) {
      return false;
    }
    try {
      JsonNode here = FleetDir.read(dir.shareFile(), JsonNode.class).path("host");
      return here.isString() && !here.asString().equals(host);
    } catch (IOException | BadConfig e) {
      LOG.warn("cannot tell which host this is: {}", e.toString());
      return false;
    }
  }
}

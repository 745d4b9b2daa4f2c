package dev.tallymark.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tallymark.server.config.Endpoint;
import dev.tallymark.server.config.FleetDir;
import dev.tallymark.server.config.Presence;
import dev.tallymark.server.log.JsonLog;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Path;
import java.util.ArrayList;

/**
 * The site of a {@link Rehearsal}, whose output it reads for its cues. It is a process of its own
 * because a node pays in memory for every class in its cache, and a fleet has very many depots.
 */
public final class DepotRehearsal {
  static final String START = "start";
  static final String HAND_OVER = "hand over";
  static final String END = "end";

  private DepotRehearsal() {}

  /** The rehearsal's directory. */
  public static void main(String[] arguments) throws InterruptedException {
    JsonLog.install("rehearsal");
    int status = 1;
    try {
      play(new FleetDir(Path.of(arguments[0])));
      status = 0;
    } catch (IOException | RuntimeException e) {
      e.printStackTrace();
    } finally {
      System.exit(status);
    }
  }

  private static void play(FleetDir dir) throws IOException, InterruptedException {
    var cues = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    await(cues, START);
    new Presence(dir, "rehearsal-site").claim();
    var servers = new ArrayList<NodeServer>();
    for (Endpoint node : dir.config().nodes()) {
      if (node.depot().isPresent()) {
        servers.add(Rehearsal.start(dir, node));
      }
    }
    YoungCollections.start();
    await(cues, HAND_OVER);
    servers.getFirst().handOver();
    await(cues, END);
  }

  /** The other JVM may print lines of its own. */
  private static void await(BufferedReader cues, String cue) throws IOException {
    if (cues.lines().noneMatch(cue::equals)) {
      throw new IOException("the rehearsal ended before the cue " + cue);
    }
  }
}

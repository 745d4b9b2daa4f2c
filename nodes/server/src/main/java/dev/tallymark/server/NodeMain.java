package dev.tallymark.server;

import dev.tallymark.engine.Engines;
import dev.tallymark.server.config.FleetDir;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;

/** The process of one node. It has a main method of its own so that it loads no command line. */
public final class NodeMain {
  private NodeMain() {}

  /** The fleet's directory, the node's name and its data directory. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    run(new FleetDir(Path.of(arguments[0])), arguments[1], Path.of(arguments[2]));
  }

  public static void run(FleetDir dir, String name, Path data)
      throws IOException, InterruptedException {
    System.setProperty(Engines.HASH_KEY_PROPERTY, Long.toString(new SecureRandom().nextLong()));
    Daemon.run(
        dir,
        name,
        () -> {
          var server = new NodeServer(dir, name, data);
          server.start();
          Runtime.getRuntime().addShutdownHook(new Thread(server::handOver, "hand-over"));
          // Keeps a small node's heap near what it needs: without it a hub's heap reached 843 MiB
          // with 39 alive. It is off unless set, because it is meant for the serial collector, and
          // each sweep takes about 25 ms. `up` turns it on for depots, except with --busy-depots.
          // See journal/where-a-close-spends-its-time.md.
          if (Boolean.getBoolean("tallymark.sweep")) {
            HeapSweeper.start();
            YoungCollections.start();
          }
          // Leaves the page cache several GiB that a large heap would keep unused. It is off unless
          // set, because it needs the G1 collector. `up` turns it on for tally nodes.
          // See journal/the-heap-keeps-a-fixed-slack.md.
          if (Boolean.getBoolean("tallymark.trim")) {
            HeapTrimmer.start();
            YoungCollections.start();
          }
        });
  }
}

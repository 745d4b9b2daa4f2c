package dev.tallymark.cli.fleet;

import dev.tallymark.server.config.BadConfig;
import dev.tallymark.server.config.Endpoint;
import dev.tallymark.server.config.FleetConfig;
import dev.tallymark.server.config.FleetDir;
import dev.tallymark.server.config.Presence;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;

/**
 * {@code tallymark down}. It simply kills: that works on a paused process too, and a node has
 * nothing to save, since it must survive a crash at any moment anyway.
 */
@Command(
    name = "down",
    description = "Stops a fleet's processes on this machine. Their data stays.")
public final class DownCommand extends FleetCommand {
  private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(60);
  private static final long REAPING_NANOS = TimeUnit.SECONDS.toNanos(2);

  @Override
  void run(FleetDir dir) throws IOException, InterruptedException {
    if (!dir.isConfigured()) {
      System.out.println("There is no fleet in " + dir.root() + ", so nothing was stopped.");
      return;
    }
    FleetConfig config = dir.config();
    try (var _ = Folders.lock(dir.run("commands.lock"))) {
      Set<ProcessHandle> killed = kill(dir, config);
      // The dead keep their ids until their parents notice, which some parents never do.
      long start = System.nanoTime();
      while (killed.stream().anyMatch(ProcessHandle::isAlive)
          && System.nanoTime() - start < REAPING_NANOS) {
        Thread.sleep(20);
      }
      for (Endpoint process : config.processes()) {
        Files.deleteIfExists(dir.pidFile(process.name()));
      }
      System.out.println("Stopped " + killed.size() + " processes.");
    }
  }

  private static Set<ProcessHandle> kill(FleetDir dir, FleetConfig config)
      throws IOException, InterruptedException {
    var killed = new HashSet<ProcessHandle>();
    long start = System.nanoTime();
    for (var left = running(dir, config); !left.isEmpty(); left = running(dir, config)) {
      if (System.nanoTime() - start > PATIENCE_NANOS) {
        throw new BadConfig(
            "These could not be stopped: "
                + String.join(", ", left)
                + ". Are they another user's?");
      }
      for (String name : left) {
        new Presence(dir, name)
            .process()
            .filter(ProcessHandle::destroyForcibly)
            .ifPresent(killed::add);
      }
      Thread.sleep(20);
    }
    return killed;
  }

  static List<String> running(FleetDir dir, FleetConfig config) throws IOException {
    var names = new ArrayList<String>();
    for (Endpoint process : config.processes()) {
      if (new Presence(dir, process.name()).isRunning()) {
        names.add(process.name());
      }
    }
    return names;
  }
}

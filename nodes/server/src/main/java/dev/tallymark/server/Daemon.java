package dev.tallymark.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.tallymark.server.config.BadConfig;
import dev.tallymark.server.config.FleetDir;
import dev.tallymark.server.config.Presence;
import dev.tallymark.server.log.JsonLog;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What the main methods of a fleet's processes share. They end only by a signal. */
public final class Daemon {
  @FunctionalInterface
  public interface Service {
    void start() throws IOException;
  }

  private Daemon() {}

  /** Logs to the process's file, however it was started. Returns only by throwing. */
  public static void run(FleetDir dir, String name, Service service)
      throws IOException, InterruptedException {
    new Presence(dir, name).claim();
    Files.createDirectories(requireNonNull(dir.log(name).getParent()));
    JsonLog.install(name);
    System.setErr(new PrintStream(new FileOutputStream(dir.log(name).toFile(), true), true, UTF_8));
    Thread.setDefaultUncaughtExceptionHandler((_, thrown) -> Halt.now(thrown));
    Logger log = LoggerFactory.getLogger(Daemon.class);
    try {
      service.start();
    } catch (BadConfig | IOException e) {
      log.error("{} cannot start: {}", name, e.getMessage());
      System.out.println(name + " cannot start: " + e.getMessage());
      Runtime.getRuntime().halt(1);
    }
    log.info("{} is listening, as process {}", name, ProcessHandle.current().pid());
    Thread.currentThread().join();
  }
}

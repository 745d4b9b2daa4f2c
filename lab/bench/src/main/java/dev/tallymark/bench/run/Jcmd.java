package dev.tallymark.bench.run;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** Sends a diagnostic command to a node's JVM, with the JDK's {@code jcmd}. */
public final class Jcmd {
  private static final Path TOOL = Path.of(System.getProperty("java.home"), "bin", "jcmd");

  private Jcmd() {}

  /** Returns what it printed, or nothing if the node is on another machine. */
  public static String run(Cluster.Node node, String command) {
    Optional<Path> pidFile = node.pidFile().filter(Files::exists);
    if (pidFile.isEmpty()) {
      return "";
    }
    try (InputStream printed =
        new ProcessBuilder(TOOL.toString(), Files.readString(pidFile.get()).strip(), command)
            .redirectErrorStream(true)
            .start()
            .getInputStream()) {
      return new String(printed.readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

package dev.tallymark.workbench.bench;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/** A local fleet in a temporary directory. Both are gone when the command ends, on Ctrl-C too. */
public final class ScratchFleet implements AutoCloseable {
  private final ToIntFunction<String[]> tallymark;
  private final Path root;
  private final Thread onExit = new Thread(this::remove);
  private boolean started;
  private boolean kept;
  private boolean removed;

  /** {@code tallymark} runs a command, and returns its exit code. */
  public ScratchFleet(ToIntFunction<String[]> tallymark, String purpose) throws IOException {
    this.tallymark = tallymark;
    root = Files.createTempDirectory("tallymark-" + purpose + "-");
    Runtime.getRuntime().addShutdownHook(onExit);
  }

  public Path directory(String name) throws IOException {
    return Files.createDirectories(root.resolve(name));
  }

  /**
   * Returns its {@code cluster.json}. An interruption waits for this, so that no node is missed.
   */
  public Path up(List<String> options) throws IOException {
    return up(options, Map.of());
  }

  /** The same, with these variables in each node's environment. */
  public synchronized Path up(List<String> options, Map<String, String> environment)
      throws IOException {
    started = true;
    String[] arguments =
        Stream.concat(Stream.of("up", dirOption()), options.stream()).toArray(String[]::new);
    if (removed
        || (environment.isEmpty()
                ? tallymark.applyAsInt(arguments)
                : runApart(arguments, environment))
            != 0) {
      keep();
      throw new IOException("the fleet did not start");
    }
    return root.resolve("fleet").resolve("cluster.json");
  }

  private static int runApart(String[] arguments, Map<String, String> environment)
      throws IOException {
    var command = new ProcessBuilder(System.getProperty("tallymark.home") + "/bin/tallymark");
    command.command().addAll(List.of(arguments));
    command.environment().putAll(environment);
    command.environment().put("TALLYMARK_NO_BUILD", "1");
    return command.inheritIO().start().onExit().join().exitValue();
  }

  /** Leaves the files, to look into a failure. The nodes are stopped all the same. */
  public synchronized void keep() {
    kept = true;
    System.err.println("The logs and records are kept in " + root);
  }

  @Override
  public void close() {
    remove();
  }

  private synchronized void remove() {
    if (removed) {
      return;
    }
    removed = true;
    if (started) {
      var _ = tallymark.applyAsInt(new String[] {"down", dirOption()});
      // A node that this process has just started again may not be known to `down` yet.
      ProcessHandle.current().children().forEach(ProcessHandle::destroyForcibly);
    }
    if (!kept) {
      try (Stream<Path> files = Files.walk(root)) {
        files.sorted(Comparator.reverseOrder()).forEach(file -> file.toFile().delete());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private String dirOption() {
    return "--dir=" + root.resolve("fleet");
  }
}

package dev.tallymark.bench.chaos;

import dev.tallymark.bench.run.Cluster;
import dev.tallymark.bench.run.Signal;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** What is done to nodes on this machine, with no more than {@code cluster.json} says of them. */
final class Processes {
  private static final Duration TO_START_OR_DIE = Duration.ofMinutes(2);

  private final Path copies;

  /** Old disks are kept in {@code copies}. */
  Processes(Path copies) {
    this.copies = copies;
  }

  void kill(Cluster.Node node) throws IOException, InterruptedException {
    Signal.KILL.send(node);
    if (!Crew.await(TO_START_OR_DIE, () -> !listens(node))) {
      throw new IOException(node.name() + " did not die");
    }
  }

  /** Returns once it listens, which is before it has caught up. */
  void start(Cluster.Node node) throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(node.start())
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start();
    if (!Crew.await(TO_START_OR_DIE, () -> listens(node) || !process.isAlive())
        || !process.isAlive()) {
      throw new IOException(node.name() + " did not start");
    }
  }

  boolean hasCopy(Cluster.Node node) {
    return Files.exists(copies.resolve(node.name()));
  }

  /** The node is paused meanwhile, so the copy is what a crash would have left. */
  void copyDisk(Cluster.Node node) throws IOException, InterruptedException {
    Signal.STOP.send(node);
    try {
      Thread.sleep(50);
      replace(copies.resolve(node.name()), node.data().orElseThrow());
    } finally {
      Signal.CONTINUE.send(node);
    }
  }

  void restoreDisk(Cluster.Node node) throws IOException {
    replace(node.data().orElseThrow(), copies.resolve(node.name()));
  }

  void emptyDisk(Cluster.Node node) throws IOException {
    empty(node.data().orElseThrow());
  }

  private static void replace(Path directory, Path source) throws IOException {
    empty(Files.createDirectories(directory));
    for (Path file : beneath(source)) {
      Files.copy(file, directory.resolve(source.relativize(file)));
    }
  }

  private static void empty(Path directory) throws IOException {
    for (Path file : beneath(directory).reversed()) {
      Files.delete(file);
    }
  }

  private static List<Path> beneath(Path directory) throws IOException {
    try (Stream<Path> files = Files.walk(directory)) {
      return files.skip(1).toList();
    }
  }

  private static boolean listens(Cluster.Node node) {
    URI url = URI.create(node.url());
    try (var _ = new Socket(url.getHost(), url.getPort())) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}

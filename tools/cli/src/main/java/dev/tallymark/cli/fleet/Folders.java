package dev.tallymark.cli.fleet;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/** Work on whole directories. */
final class Folders {
  private Folders() {}

  /** Waits until nobody else holds the lock. Closing the result gives it up. */
  static FileChannel lock(Path file) throws IOException {
    Files.createDirectories(requireNonNull(file.getParent()));
    var channel = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    while (true) {
      try {
        channel.lock();
        return channel;
      } catch (OverlappingFileLockException _) {
        // Another thread of this process has it, and for those Java does not wait.
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(20));
      }
    }
  }

  /** Sorted. Nothing, if there is no such directory. */
  static List<Path> list(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      return List.of();
    }
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.sorted().toList();
    }
  }

  /** Whether two directories hold equal files and nothing else, with no link to the other. */
  static boolean areCopies(Path one, Path other) throws IOException {
    List<Path> files = list(one);
    if (files.isEmpty() || files.size() != list(other).size()) {
      return false;
    }
    for (Path file : files) {
      Path copy = other.resolve(requireNonNull(file.getFileName()));
      if (!Files.isRegularFile(file)
          || !Files.isRegularFile(copy)
          || Files.isSameFile(file, copy)
          || Files.mismatch(file, copy) >= 0) {
        return false;
      }
    }
    return true;
  }

  static void delete(Path path) throws IOException {
    if (!Files.isSymbolicLink(path)) {
      for (Path entry : list(path)) {
        delete(entry);
      }
    }
    Files.deleteIfExists(path);
  }

  /** For a file that never changes. It keeps its time either way. */
  static void linkOrCopy(Path from, Path to) throws IOException {
    try {
      Files.createLink(to, from);
    } catch (IOException | UnsupportedOperationException _) {
      Files.copy(from, to, StandardCopyOption.COPY_ATTRIBUTES);
    }
  }

  /** Makes a file, or the names in a directory, durable. */
  static void sync(Path path) throws IOException {
    try (var channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  static void deleteAllBut(Path kept) throws IOException {
    for (Path entry : list(requireNonNull(kept.getParent()))) {
      if (Files.isDirectory(entry) && !entry.equals(kept)) {
        delete(entry);
      }
    }
  }
}

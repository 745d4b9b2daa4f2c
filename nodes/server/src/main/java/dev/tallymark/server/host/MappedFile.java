package dev.tallymark.server.host;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import dev.tallymark.storage.DamagedFile;
import dev.tallymark.storage.StoredFile;
import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** One finished write-once file. For any thread. */
final class MappedFile {
  private final StoredFile name;
  private final Path syncedPath;
  private Path path;

  /** Empty once they have all succeeded. */
  private volatile List<EarlySyncs.Sync> earlySyncs;

  /** Closing a shared arena waits for reads under way and fails later ones, so none can crash. */
  private @Nullable Arena arena;

  private @Nullable MemorySegment mapped;

  MappedFile(StoredFile name, Path path, Path syncedPath, List<EarlySyncs.Sync> earlySyncs) {
    this.earlySyncs = earlySyncs;
    this.name = name;
    this.path = path;
    this.syncedPath = syncedPath;
  }

  /** Whether the error speaks against the file, and not only against the moment. */
  static boolean isDamage(IOException e) {
    return e instanceof NoSuchFileException
        || e instanceof EOFException
        || e.toString().contains(Store.DEVICE_ERROR);
  }

  @SuppressWarnings("MustBeClosedChecker") // unmap closes it
  synchronized MemorySegment map() {
    if (mapped == null) {
      try (FileChannel channel = open()) {
        arena = Arena.ofShared();
        mapped = channel.map(FileChannel.MapMode.READ_ONLY, 0, name.bytes(), arena);
      } catch (IOException e) {
        if (isDamage(e)) {
          throw new DamagedFile(name, "cannot be read: " + e);
        }
        throw RocksStore.failure(e);
      }
    }
    return mapped;
  }

  long bytes() {
    return name.bytes();
  }

  /** See {@link CachePressure}. */
  synchronized void giveWay() {
    if (arena != null && mapped != null) {
      ReadAhead.turnOff(mapped);
    }
  }

  /** Its name is durable only once the directory has been synced too. */
  void sync() throws IOException {
    for (EarlySyncs.Sync early : earlySyncs) {
      early.await();
    }
    earlySyncs = List.of();
    try (FileChannel channel = open()) {
      channel.force(false);
    }
    synchronized (this) {
      path = Files.move(path, syncedPath, ATOMIC_MOVE);
    }
  }

  synchronized boolean isSynced() {
    return path.equals(syncedPath);
  }

  void requirePresent() throws IOException {
    open().close();
  }

  /** Fills the buffer. It does not use the mapping, where an error of the device is a signal. */
  void read(long offset, ByteBuffer into) throws IOException {
    try (FileChannel channel = open()) {
      channel.position(offset);
      while (into.hasRemaining()) {
        if (channel.read(into) < 0) {
          throw new EOFException(syncedPath.toString());
        }
      }
    }
  }

  boolean hasItsChecksum(ByteBuffer buffer) throws IOException {
    var sum = new CRC32C();
    try (FileChannel channel = open()) {
      while (channel.read(buffer.clear()) >= 0) {
        sum.update(buffer.flip());
      }
    }
    return (int) sum.getValue() == name.checksum();
  }

  /** Frees its name at once, for another copy of the file. What is slow is left to the task. */
  synchronized Runnable retireAs(String unsyncedName) throws IOException {
    Path grave = path.resolveSibling(unsyncedName);
    try {
      Files.move(path, grave, ATOMIC_MOVE);
    } catch (NoSuchFileException _) {
      // It was lost, and only its mapping is left.
    }
    path = grave;
    return () -> {
      unmap();
      var _ = grave.toFile().delete(); // or else the next start does
    };
  }

  synchronized void unmap() {
    if (arena != null) {
      arena.close();
      arena = null;
    }
  }

  private synchronized FileChannel open() throws IOException {
    if (Files.size(path) != name.bytes()) {
      throw new EOFException(path + " has the wrong length");
    }
    return FileChannel.open(path);
  }
}

package dev.tallymark.server.host;

import dev.tallymark.node.Batch;
import dev.tallymark.node.DamagedStore;
import dev.tallymark.node.Disk;
import dev.tallymark.node.Disk.Failure;
import dev.tallymark.node.Erasure;
import dev.tallymark.node.Permit;
import dev.tallymark.node.Scratch;
import dev.tallymark.storage.FileStore;
import dev.tallymark.storage.MemoryFiles;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** A store with calls that block. Any of them may throw a {@link Failure}. */
public interface Store extends AutoCloseable {
  /** How the operating system words an error of the device. */
  String DEVICE_ERROR = "Input/output error";

  /**
   * The store is sound, but this build cannot read it, or must not upgrade it. It is left as it is.
   */
  final class Foreign extends RuntimeException {
    Foreign(String message) {
      super(message);
    }
  }

  /** What reading a whole store shows. */
  enum Condition {
    SOUND,
    DAMAGED,
    /** The device fails a read, although it takes writes and serves other reads. */
    UNREADABLE
  }

  /** Where a node's store is kept. */
  interface Place {
    /** Makes an empty store if there is none. All that is in an opened store is durable. */
    Store open();

    /**
     * Reads the whole of a closed store, which has been reported as failing. A place that cannot
     * look again believes the report.
     */
    default Condition examine() {
      return Condition.DAMAGED;
    }

    /** Keeps a damaged store for the operator, so that the next one opened is empty. */
    void setAside();

    /** Puts a snapshot of the open store beside it, in the place of any earlier one. */
    default void snapshot(Store open) {
      throw new UnsupportedOperationException("this store is not in files");
    }

    default void dropSnapshot() {}

    /** Deletes the snapshot that a backup has claimed, if that backup was broken off. */
    default void dropAbandonedBackup() {}

    /** Holds back some of the disk, for an {@link #open} that would find none. */
    default void keepRoomToOpen() {}
  }

  byte @Nullable [] get(byte[] key);

  List<Disk.Item> scan(byte[] from, byte[] to, int maxItems, int maxBytes);

  void write(Batch batch);

  /** Makes all that was written before durable. May run beside the other calls. */
  void sync();

  /** Reads every block, to find damage that no other read meets. May run beside the other calls. */
  void verify();

  /** The same for a store that has been written to since it was opened. */
  default void scrub() {
    verify();
  }

  /** About how much {@link #verify} has to read. */
  long bytes();

  /** See {@link dev.tallymark.node.Disk#eraseDeleted}. A later {@link #tidy} does it. */
  default void eraseDeleted(Erasure erasure) {}

  /** An erasure that somebody waits for begins there at once, and not at the next tidying. */
  default void eraseOn(Executor tidyingThread) {}

  /** Calls back on any thread, perhaps at once. */
  default void whenErased(Runnable done) {
    done.run();
  }

  /** Gives back the room of what has been deleted in bulk. May run beside the other calls. */
  default void tidy() {}

  /**
   * Makes a new store in the directory, with what a crash at this moment would leave. It shares
   * files where it can, so it takes little time and room. May run beside the other calls.
   */
  default void snapshot(Path directory) {
    throw new UnsupportedOperationException("this store is not in files");
  }

  /** Those that were set aside in the same place. They end with this store. */
  default List<DamagedStore> damagedStores() {
    return List.of();
  }

  default void supersedeDamagedStores() {}

  default boolean keepsDamagedStores() {
    return false;
  }

  /** The next {@link #tidy} does it. */
  default void eraseDamagedStores() {}

  /** See {@link dev.tallymark.node.Disk#isKnownToBeCurrent}. */
  default boolean isKnownToBeCurrent() {
    return false;
  }

  default void markCurrent() {}

  /** See {@link dev.tallymark.node.Disk#permit}. */
  default Permit permit() {
    return Permit.NONE;
  }

  default void usePermit() {}

  /** Its write-once files, which call back on that thread. They end with the store. */
  default FileStore files(Executor hostThread) {
    return new MemoryFiles();
  }

  /** It ends with the store. */
  default Scratch scratch() {
    return Scratch.NONE;
  }

  @Override
  void close();
}

package dev.tallymark.node;

import dev.tallymark.storage.FileStore;
import dev.tallymark.storage.MemoryFiles;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A node's own storage: keys in unsigned byte order, each starting with its {@link Space}.
 *
 * <p>Batches are atomic and are read back at once. A power cut keeps a prefix of them, which
 * includes all that were synced. Any call may throw a {@link Failure}. Nodes do not catch it: the
 * host ends the node as if it had crashed and starts it again, on an empty disk if need be.
 */
public interface Disk {
  final class Failure extends RuntimeException {
    public enum Kind {
      FULL,
      CORRUPT,
      /** The device failed a call, which says nothing yet about the data. */
      IO_ERROR,
      /**
       * The disk is sound, but the catalog or the log on it has lost what the running node rests
       * on.
       */
      FORGOTTEN
    }

    private final Kind kind;

    public Failure(Kind kind, String message) {
      super(message);
      this.kind = kind;
    }

    public Kind kind() {
      return kind;
    }
  }

  record Item(byte[] key, byte[] value) {}

  byte @Nullable [] get(byte[] key);

  /**
   * The first items with {@code from <= key < to}. It stops after {@code maxItems}, or after the
   * item that brings keys and values to {@code maxBytes}.
   */
  List<Item> scan(byte[] from, byte[] to, int maxItems, int maxBytes);

  void write(Batch batch);

  /** Calls back, later and on the node's thread, once every batch written so far is durable. */
  void sync(Runnable done);

  /** What has been deleted so far is to leave the files soon, and not only the reads. */
  default void eraseDeleted(Erasure erasure) {}

  /** Calls back, later and on the node's thread, once every erasure ordered so far has ended. */
  default void whenErased(Runnable done) {
    sync(done);
  }

  /** About how much of the disk its keys and values take. */
  default long bytes() {
    return 0;
  }

  /** False from a start until every block has been read once. A read checks its own at any time. */
  default boolean isChecked() {
    return true;
  }

  /** The stores that this node has set aside, for when no other node has a whole copy. */
  default List<DamagedStore> damagedStores() {
    return List.of();
  }

  /** Records durably that the node is whole again, so that none of those holds its latest data. */
  default void supersedeDamagedStores() {}

  /** Whether the files of any of those may still be there. */
  default boolean keepsDamagedStores() {
    return false;
  }

  /** Has them deleted soon. */
  default void eraseDamagedStores() {}

  /**
   * Whether the store cannot have gone back in time since {@link #markCurrent}. It is false
   * whenever the host cannot be sure, as after a restart of the whole machine.
   */
  default boolean isKnownToBeCurrent() {
    return false;
  }

  /** A quorum has confirmed the copy of the catalog that this store holds. */
  default void markCurrent() {}

  /** It is kept outside the store, and may be given while the node runs. */
  default Permit permit() {
    return Permit.NONE;
  }

  /** The log that the permit was for exists, so a later loss of the disks needs another. */
  default void usePermit() {}

  /** Write-once files on the same disk. They are lost, or go back in time, along with its keys. */
  default FileStore files() {
    return new MemoryFiles();
  }

  /** Room on the same disk for state that outgrows memory. */
  default Scratch scratch() {
    return Scratch.NONE;
  }
}

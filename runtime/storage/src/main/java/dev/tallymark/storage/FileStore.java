package dev.tallymark.storage;

import java.lang.foreign.MemorySegment;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * A folder of write-once files. Any thread may create, write, map and hold files. The other calls
 * belong to the thread of the host that the folder came from.
 *
 * <p>A file is durable only after its {@link #sync}. Until then a restart may lose it or cut it
 * short.
 *
 * <p>A write that the disk does not take throws the host's own exception. Do not catch it: the node
 * starts again from its last checkpoint. So ask {@link #room} before writing what can wait.
 */
public interface FileStore {
  /** Writes one file, from one thread at a time. */
  interface Writer extends AutoCloseable {
    /** Copies the bytes. Each call may be a system call, so append large pieces. */
    void append(MemorySegment bytes);

    default void append(byte[] bytes, int from, int length) {
      append(MemorySegment.ofArray(bytes).asSlice(from, length));
    }

    /** The bytes appended so far. */
    long size();

    /** So many more bytes may follow, so {@link #room} lacks them until then. */
    default void reserve(long bytes) {}

    /** Returns once so little is left to write that {@link #finish} is quick. */
    default void awaitWrites() {}

    /** Ends the file, which can be mapped at once. */
    StoredFile finish();

    /** Discards the file, unless it is finished. */
    @Override
    void close();
  }

  /** Keeps files readable until it is closed, even if they are deleted meanwhile. */
  interface Hold extends AutoCloseable {
    @Override
    void close();
  }

  /** A folder in this one. It exists while it has files. */
  FileStore folder(String name);

  /** Begins a file with a new id. */
  Writer create();

  /** Begins a copy of another node's file. When finished, it replaces a file of the same name. */
  Writer create(long id);

  /**
   * The file's contents, read-only, fit to be viewed as buffers. They stay readable until the file
   * is deleted and no longer held. Only the length is checked here.
   *
   * @throws DamagedFile if the file is missing or has another length
   */
  MemorySegment map(StoredFile file);

  /** The same folder, for work that may wait. Only there has {@link #letGiveWay} an effect. */
  default FileStore withLowPriority() {
    return this;
  }

  /** Advice on a mapped file: if memory cannot hold them all, the others should stay there. */
  default void letGiveWay(StoredFile file) {}

  Hold hold(Collection<StoredFile> files);

  /** Calls back, later, once these files are durable, with those that are missing or cut short. */
  void sync(Collection<StoredFile> files, Consumer<List<StoredFile>> done);

  /** Reads these files whole on another thread, and calls back with those that are damaged. */
  void check(Collection<StoredFile> files, Consumer<List<StoredFile>> done);

  /** Reads the ranges on another thread, and calls back with their bytes, unless a file is gone. */
  void read(List<FileRange> ranges, Consumer<Optional<byte[]>> done);

  /** The finished files of this folder, whole or not, in the order of their ids. */
  List<StoredFile> list();

  /** Deletes the file if it exists, as soon as nothing holds it. */
  void delete(StoredFile file);

  /** The bytes that the disk still takes. */
  long room();
}

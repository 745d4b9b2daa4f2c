package dev.tallymark.storage;

import java.lang.foreign.MemorySegment;
import java.util.Collection;
import java.util.List;

/**
 * A folder of write-once files. Any thread may create, write, map and hold files. The other calls
 * belong to the thread of the host that the folder came from.
 *
 * <p>A file is durable only after its {@link #sync}. Until then a power cut may lose or tear it.
 *
 * <p>Writing never fails for lack of room. What the disk does not take stays in memory and can be
 * read as usual, and its sync waits for room. So ask {@link #room} before writing what can wait.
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

  /** The names of the folders in this one, in order. */
  List<String> folders();

  /** Begins a file with a new id. */
  Writer create();

  /** Begins a copy of another node's file. When finished, it replaces a file of the same name. */
  Writer create(long id);

  /**
   * The file's contents, read-only and aligned to 8 bytes. They stay readable until the file is
   * deleted and no longer held. Only the length is checked here.
   *
   * @throws DamagedFile if the file is missing or has another length
   */
  MemorySegment map(StoredFile file);

  Hold hold(Collection<StoredFile> files);

  /** Calls back, later and on the host's thread, once these files are durable. */
  void sync(Collection<StoredFile> files, Runnable done);

  /** The finished files of this folder, whole or not, in the order of their ids. */
  List<StoredFile> list();

  /** Deletes the file if it exists, as soon as nothing holds it. */
  void delete(StoredFile file);

  /** The bytes that the disk still takes. It is negative while files wait in memory for room. */
  long room();
}

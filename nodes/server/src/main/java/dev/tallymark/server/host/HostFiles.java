package dev.tallymark.server.host;

import dev.tallymark.seal.Invariant;
import dev.tallymark.storage.DamagedFile;
import dev.tallymark.storage.FileRange;
import dev.tallymark.storage.FileStore;
import dev.tallymark.storage.StoredFile;
import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** A folder of real files as one of a node's threads sees it. All that can block runs elsewhere. */
final class HostFiles implements FileStore {
  private static final int CHECK_BUFFER_BYTES = 256 << 10;
  private static final SecureRandom IDS = new SecureRandom();

  @FunctionalInterface
  private interface Task<T> {
    T run() throws IOException;
  }

  private final MappedFiles all;
  private final FileFolder folder;
  private final Executor hostThread;
  private final boolean hasLowPriority;

  HostFiles(MappedFiles all, String prefix, Executor hostThread, boolean hasLowPriority) {
    this.hasLowPriority = hasLowPriority;
    this.all = all;
    this.hostThread = hostThread;
    folder = all.folder(prefix);
  }

  @Override
  public FileStore folder(String name) {
    Invariant.check(name.matches("[\\w-]+"), "a folder has a plain name");
    return new HostFiles(all, folder.prefix() + name + ".", hostThread, hasLowPriority);
  }

  @Override
  public Writer create() {
    return create(IDS.nextLong());
  }

  @Override
  public Writer create(long id) {
    return new FileAppender(all.roomiest(), folder, id, all.threads());
  }

  @Override
  public MemorySegment map(StoredFile file) {
    return map(file, false);
  }

  @Override
  public FileStore withLowPriority() {
    return new HostFiles(all, folder.prefix(), hostThread, true);
  }

  @Override
  public void letGiveWay(StoredFile file) {
    var _ = map(file, hasLowPriority);
  }

  private MemorySegment map(StoredFile file, boolean mayGiveWay) {
    try {
      return all.map(folder.get(file), mayGiveWay);
    } catch (NoSuchFileException _) {
      throw new DamagedFile(file, "is missing");
    }
  }

  @Override
  public Hold hold(Collection<StoredFile> files) {
    return folder.holds().hold(files);
  }

  @Override
  public void sync(Collection<StoredFile> files, Consumer<List<StoredFile>> done) {
    var wanted = List.copyOf(files);
    elsewhere(
        () -> {
          var missing = new ArrayList<StoredFile>();
          for (StoredFile file : wanted) {
            if (!sync(file)) {
              missing.add(file);
            }
          }
          folder.syncNames();
          return missing;
        },
        done);
  }

  /** Any other error ends the node: what a failed sync left in the cache cannot be trusted. */
  private boolean sync(StoredFile file) throws IOException {
    try {
      folder.get(file).requirePresent();
      folder.sync(folder.get(file));
      return true;
    } catch (NoSuchFileException | EOFException _) {
      return false;
    }
  }

  @Override
  public void check(Collection<StoredFile> files, Consumer<List<StoredFile>> done) {
    var wanted = List.copyOf(files);
    elsewhere(
        () -> {
          var damaged = new ArrayList<StoredFile>();
          try (Arena arena = Arena.ofConfined()) {
            ByteBuffer buffer = arena.allocate(CHECK_BUFFER_BYTES).asByteBuffer();
            for (StoredFile file : wanted) {
              if (!unlessDamaged(() -> folder.get(file).hasItsChecksum(buffer)).orElse(false)) {
                damaged.add(file);
              }
            }
          }
          return damaged;
        },
        done);
  }

  @Override
  public void read(List<FileRange> ranges, Consumer<Optional<byte[]>> done) {
    elsewhere(() -> unlessDamaged(() -> read(ranges)), done);
  }

  private byte[] read(List<FileRange> ranges) throws IOException {
    var bytes = ByteBuffer.allocate(ranges.stream().mapToInt(FileRange::length).sum());
    for (FileRange range : ranges) {
      folder.get(range.file()).read(range.offset(), bytes.limit(bytes.position() + range.length()));
    }
    return bytes.array();
  }

  @Override
  public List<StoredFile> list() {
    return folder.list();
  }

  @Override
  public void delete(StoredFile file) {
    folder.holds().delete(file);
  }

  @Override
  public long room() {
    return all.room();
  }

  private static <T> Optional<T> unlessDamaged(Task<T> read) throws IOException {
    try {
      return Optional.of(read.run());
    } catch (IOException e) {
      if (MappedFile.isDamage(e)) {
        return Optional.empty();
      }
      throw e;
    }
  }

  /** What the task throws is thrown on the host's thread. */
  private <T> void elsewhere(Task<T> task, Consumer<T> done) {
    all.threads()
        .execute(
            () -> {
              try {
                T result = task.run();
                hostThread.execute(() -> done.accept(result));
              } catch (IOException e) {
                hostThread.execute(
                    () -> {
                      throw RocksStore.failure(e);
                    });
              } catch (RuntimeException | Error e) {
                hostThread.execute(
                    () -> {
                      throw e;
                    });
              }
            });
  }
}

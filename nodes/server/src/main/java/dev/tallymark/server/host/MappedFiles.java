package dev.tallymark.server.host;

import dev.tallymark.storage.FileStore;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * The write-once files of one open store. They lie in RocksDB's own directory, so whatever moves,
 * replaces or sets aside a store takes them along with the checkpoints that name them. A folder is
 * the start of their names.
 *
 * <p>If the operator has put a second disk beside that directory, as {@code overflow}, each new
 * file goes where there is more room.
 */
public final class MappedFiles implements AutoCloseable {
  private static final String OVERFLOW = "overflow";

  private final List<Volume> volumes;
  private final CachePressure pressure;
  private final Map<String, FileFolder> folders = new TreeMap<>();

  /** A thread for each task, so that one lane's large sync never holds up another's small one. */
  private final ThreadPoolExecutor threads =
      new ThreadPoolExecutor(
          0,
          Integer.MAX_VALUE,
          1,
          TimeUnit.MINUTES,
          new SynchronousQueue<>(),
          Thread.ofPlatform().name("files-", 0).daemon().factory(),
          new ThreadPoolExecutor.DiscardPolicy());

  private final ExecutorService reaper =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("file-reaper").daemon().factory());

  private boolean listed;

  /** It changes nothing until a folder is asked for. */
  public MappedFiles(Path directory) {
    this(
        Files.isDirectory(directory.resolveSibling(OVERFLOW))
            ? List.of(new Volume(directory), new Volume(directory.resolveSibling(OVERFLOW)))
            : List.of(new Volume(directory)));
  }

  /** With at most two, a file of half the {@link #room} always fits. */
  MappedFiles(List<Volume> volumes) {
    this(volumes, new CachePressure(CachePressure::ofThisMachine));
  }

  MappedFiles(List<Volume> volumes, CachePressure pressure) {
    this.volumes = volumes;
    this.pressure = pressure;
  }

  /** Whether this file of a store is one of them. No backup has those. */
  public static boolean owns(Path file) {
    String name = String.valueOf(file.getFileName());
    return FileName.isUnsynced(name) || FileName.parse(name).isPresent();
  }

  /** The top folder, which calls back on that thread. */
  public FileStore on(Executor hostThread) {
    return new HostFiles(this, "", hostThread, false);
  }

  /** A thread that reads a file afterwards gets an exception. */
  @Override
  public void close() {
    threads.shutdownNow();
    threads.close();
    all().forEach(FileFolder::close);
    reaper.close();
  }

  synchronized FileFolder folder(String prefix) {
    listOnce();
    return known(prefix);
  }

  private synchronized List<FileFolder> all() {
    return List.copyOf(folders.values());
  }

  MemorySegment map(MappedFile file, boolean mayGiveWay) {
    MemorySegment contents = file.map();
    List<MappedFile> givingWay = pressure.add(file, mayGiveWay);
    if (!givingWay.isEmpty()) {
      threads.execute(() -> givingWay.forEach(MappedFile::giveWay));
    }
    return contents;
  }

  CachePressure pressure() {
    return pressure;
  }

  List<Volume> volumes() {
    return volumes;
  }

  Volume roomiest() {
    return Collections.max(volumes, Comparator.comparingLong(Volume::room));
  }

  Executor threads() {
    return threads;
  }

  /** Unmapping and freeing a large file take tens of milliseconds, and thousands may go at once. */
  Executor reaper() {
    return reaper;
  }

  long room() {
    return volumes.stream().mapToLong(Volume::room).sum();
  }

  private FileFolder known(String prefix) {
    return folders.computeIfAbsent(prefix, _ -> new FileFolder(this, prefix));
  }

  private void listOnce() {
    if (listed) {
      return;
    }
    try {
      for (Volume volume : volumes) {
        list(volume.directory());
      }
    } catch (IOException e) {
      throw RocksStore.failure(e);
    }
    listed = true;
  }

  private void list(Path directory) throws IOException {
    for (String name : RocksPlace.namesIn(directory)) {
      if (FileName.isUnsynced(name)) {
        Files.deleteIfExists(directory.resolve(name));
      }
      FileName.parse(name)
          .ifPresent(found -> known(found.prefix()).found(found.file(), directory.resolve(name)));
    }
  }
}

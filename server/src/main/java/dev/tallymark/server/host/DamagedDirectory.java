package dev.tallymark.server.host;

import static java.util.Objects.requireNonNull;

import dev.tallymark.node.DamagedStore;
import dev.tallymark.node.Disk.Failure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Options;

/**
 * A {@code damaged-TIME} directory. It is opened when it is first read, and none of its files is
 * ever changed. Its write-ahead logs and its table files are read apart, so that damage to one does
 * not hide what the others have.
 */
final class DamagedDirectory implements DamagedStore, AutoCloseable {
  static final String PREFIX = "damaged-";

  /** This file says that the node has had a whole store since. */
  private static final String SUPERSEDED = "SUPERSEDED";

  private final Path directory;
  private final RocksSettings settings;
  private final LoggedWrites logged = new LoggedWrites();
  private boolean opened;
  private OptionalLong synced = OptionalLong.empty();

  /** The table files as the manifest orders them, or else one by one. */
  private @Nullable RocksStore ordered;

  private @Nullable TableFiles unordered;
  private boolean lacksATable;

  DamagedDirectory(Path directory, RocksSettings settings) {
    this.directory = directory;
    this.settings = settings;
  }

  @Override
  public List<byte[]> readable(byte[] key) {
    open();
    if (logged.lastPutOf(key) > lastFlushed()) {
      return logged.lastValueOf(key).stream().toList();
    }
    try {
      return ordered == null
          ? requireNonNull(unordered).valuesOf(key)
          : ordered.get(key) instanceof byte[] value ? List.of(value) : List.of();
    } catch (Failure _) {
      return List.of();
    }
  }

  @Override
  public List<byte[]> latest(byte[] key) {
    List<byte[]> values = readable(key);
    boolean inLog = logged.lastPutOf(key) > lastFlushed();
    boolean certain =
        synced.isPresent()
            && !Files.exists(directory.resolve(SUPERSEDED))
            && logged.hasAll(Math.max(logged.lastPutOf(key), lastFlushed()), synced.getAsLong())
            && (inLog || unordered == null || (unordered.areIntact() && !lacksATable));
    return certain ? values : List.of();
  }

  void supersede() throws IOException {
    if (Files.isDirectory(directory) && !Files.exists(directory.resolve(SUPERSEDED))) {
      Files.createFile(directory.resolve(SUPERSEDED));
      RocksPlace.sync(directory);
    }
  }

  @Override
  public void close() {
    if (ordered != null) {
      ordered.close();
      ordered = null;
    }
  }

  private long lastFlushed() {
    return ordered == null ? requireNonNull(unordered).lastWrite() : ordered.lastWrite();
  }

  private void open() {
    if (opened) {
      return;
    }
    opened = true;
    List<String> names = List.of();
    try {
      names = RocksPlace.namesIn(directory);
      synced = SyncMark.read(directory);
    } catch (IOException _) {
      // It then has nothing to give, or nothing that is certain.
    }
    filesEndingIn(".log", names).forEach(logged::read);
    filesEndingIn(".log" + RecordHeaders.UNCUT, names).forEach(logged::read);
    openInOrder();
    // A manifest that has lost its end opens, but has forgotten the newest files.
    if (ordered == null || !logged.hasAll(lastFlushed(), firstWriteAfterFlushed())) {
      var files = new TableFiles(filesEndingIn(".sst", names));
      if (ordered == null || files.lastWrite() > lastFlushed()) {
        close();
        unordered = files;
      }
    }
  }

  private long firstWriteAfterFlushed() {
    return Math.min(lastFlushed() + 1, synced.orElse(0));
  }

  private void openInOrder() {
    try {
      RecordHeaders.screenManifests(directory);
      Path noLogs = Files.createDirectories(directory.resolve("no-logs"));
      Options options = settings.options().setParanoidChecks(false).setWalDir(noLogs.toString());
      ordered = RocksStore.openToRead(directory, settings, options);
      ordered.requireNoHole();
    } catch (IOException | Failure failure) {
      close();
      lacksATable = String.valueOf(failure.getMessage()).contains(".sst");
    }
  }

  private List<Path> filesEndingIn(String suffix, List<String> names) {
    return names.stream().filter(name -> name.endsWith(suffix)).map(directory::resolve).toList();
  }
}

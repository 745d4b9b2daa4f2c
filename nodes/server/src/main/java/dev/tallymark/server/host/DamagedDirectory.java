package dev.tallymark.server.host;

import static java.util.Objects.requireNonNull;

import dev.tallymark.node.DamagedStore;
import dev.tallymark.node.Disk.Failure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Options;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@code damaged-TIME} directory. It is opened when it is first read, and none of its files is
 * changed, unless all are erased. Its write-ahead logs and its table files are read apart, so that
 * damage to one does not hide what the others have. An error of the device may pass, so it is
 * opened anew now and then.
 */
final class DamagedDirectory implements DamagedStore, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DamagedDirectory.class);

  static final String PREFIX = "damaged-";

  /** This file says that the node has had a whole store since. */
  private static final String SUPERSEDED = "SUPERSEDED";

  static final long LOOK_AGAIN_MILLIS = 10_000;

  /** A large store is opened less often, so that this takes a tenth of the time at most. */
  private static final int PAUSE_FACTOR = 10;

  private final Path directory;
  private final RocksSettings settings;
  private final LongSupplier steadyMillis;
  private LoggedWrites logged = new LoggedWrites();
  private long openAgainAt = Long.MIN_VALUE;
  private OptionalLong synced = OptionalLong.empty();

  /** The table files as the manifest orders them, or else one by one. */
  private @Nullable RocksStore ordered;

  private @Nullable TableFiles unordered;
  private boolean lacksATable;

  /** The table files that fail a check, once something has been sought in them. */
  private @Nullable List<TableBlocks> damagedTables;

  DamagedDirectory(Path directory, RocksSettings settings, LongSupplier steadyMillis) {
    this.steadyMillis = steadyMillis;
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
  public List<byte[]> unchecked(byte[] key) {
    return damagedTables().stream().flatMap(table -> table.valuesOf(key).stream()).toList();
  }

  @Override
  public Optional<byte[]> nextKey(byte[] from) {
    var keys = new ArrayList<byte[]>();
    damagedTables().forEach(table -> table.nextKey(from).ifPresent(keys::add));
    logged.nextKey(from).ifPresent(keys::add);
    try {
      filesEndingIn(directory, ".sst", RocksPlace.namesIn(directory))
          .forEach(file -> TableFiles.nextKeyIn(file, from).ifPresent(keys::add));
    } catch (IOException _) {
      // It then has nothing to give.
    }
    return keys.stream().min(Arrays::compareUnsigned);
  }

  private List<TableBlocks> damagedTables() {
    open();
    try {
      if (damagedTables == null) {
        damagedTables =
            filesEndingIn(directory, ".sst", RocksPlace.namesIn(directory)).stream()
                .filter(file -> !new TableFiles(List.of(file)).areIntact())
                .map(TableBlocks::new)
                .toList();
      }
      return damagedTables;
    } catch (IOException _) {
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

  @Override
  public List<byte[]> readableUnder(byte[] prefix) {
    return Files.notExists(directory.resolve(SUPERSEDED))
        ? valuesUnder(directory, prefix)
        : List.of();
  }

  /** All that passes its checksum, in any of the files. */
  static List<byte[]> valuesUnder(Path directory, byte[] prefix) {
    var values = new ArrayList<byte[]>();
    try {
      List<String> names = RocksPlace.namesIn(directory);

      filesEndingIn(directory, ".sst", names)
          .forEach(file -> values.addAll(TableFiles.valuesIn(file, prefix)));
      logsAmong(directory, names)
          .forEach(file -> values.addAll(LoggedWrites.valuesIn(file, prefix)));
    } catch (IOException _) {
      // It then has nothing to give.
    }
    return values;
  }

  /** By the time of day. A directory that somebody has renamed goes by its last change. */
  long setAsideAt() {
    String suffix = String.valueOf(directory.getFileName()).substring(PREFIX.length());
    return suffix.matches("\\d{1,18}") ? Long.parseLong(suffix) : directory.toFile().lastModified();
  }

  boolean mayExist() {
    return !Files.notExists(directory);
  }

  /** Any thread may call this. It then has nothing to give. */
  void erase() {
    try {
      if (Files.exists(directory)) {
        RocksPlace.deleteTree(directory);
        LOG.warn(
            "deleted {}, which may have purged rows, or rows under an offsite limit", directory);
      }
    } catch (IOException e) {
      LOG.warn(
          "could not delete {}, which may have purged rows, or rows under an offsite limit: {}",
          directory,
          e.toString());
    }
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
    long began = steadyMillis.getAsLong();
    if (began >= openAgainAt) {
      readAfresh();
      long now = steadyMillis.getAsLong();
      openAgainAt = now + Math.max(LOOK_AGAIN_MILLIS, PAUSE_FACTOR * (now - began));
    }
  }

  private void readAfresh() {
    close();
    unordered = null;
    lacksATable = false;
    if (damagedTables != null && damagedTables.stream().anyMatch(TableBlocks::metErrors)) {
      damagedTables = null;
    }
    logged = new LoggedWrites();
    List<String> names = List.of();
    try {
      names = RocksPlace.namesIn(directory);
      synced = SyncMark.read(directory);
    } catch (IOException _) {
      // It then has nothing to give, or nothing that is certain.
    }
    logsAmong(directory, names).forEach(logged::read);
    openInOrder();
    // A manifest that has lost its end opens, but has forgotten the newest files.
    if (ordered == null || !logged.hasAll(lastFlushed(), firstWriteAfterFlushed())) {
      var files = new TableFiles(filesEndingIn(directory, ".sst", names));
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

  private static Stream<Path> logsAmong(Path directory, List<String> names) {
    return Stream.of(".log", ".log" + RecordHeaders.UNCUT)
        .flatMap(suffix -> filesEndingIn(directory, suffix, names).stream());
  }

  private static List<Path> filesEndingIn(Path directory, String suffix, List<String> names) {
    return names.stream().filter(name -> name.endsWith(suffix)).map(directory::resolve).toList();
  }
}

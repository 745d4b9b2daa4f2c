package dev.tallymark.server.host;

import static java.util.Objects.requireNonNull;

import dev.tallymark.node.Batch;
import dev.tallymark.node.Disk;
import dev.tallymark.node.Disk.Failure;
import dev.tallymark.server.config.PermitFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.WALRecoveryMode;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's data directory: {@code store}, and beside it any that were found damaged.
 *
 * @param objection says why a store of version 1 must stay as it is, if it must
 * @param owner a store of any other is refused before it is opened for writing
 */
public record RocksPlace(
    Path data,
    RocksSettings settings,
    Function<Disk, Optional<String>> objection,
    Optional<StoreWitness> witness,
    Optional<PermitFile> permit,
    Optional<StoreOwner> owner)
    implements Store.Place {
  private static final Logger LOG = LoggerFactory.getLogger(RocksPlace.class);

  public RocksPlace(Path data, RocksSettings settings) {
    this(data, settings, _ -> Optional.empty());
  }

  public RocksPlace(Path data, RocksSettings settings, Function<Disk, Optional<String>> objection) {
    this(data, settings, objection, Optional.empty(), Optional.empty(), Optional.empty());
  }

  public RocksPlace ownedBy(StoreOwner expected) {
    return new RocksPlace(data, settings, objection, witness, permit, Optional.of(expected));
  }

  @Override
  public Store open() {
    try {
      return openAsItIs();
    } catch (Failure failure) {
      roomToOpen().giveUp();
      throw failure;
    }
  }

  @Override
  public void keepRoomToOpen() {
    roomToOpen().keep(data.resolve("store").toFile().getUsableSpace());
  }

  private RoomToOpen roomToOpen() {
    return new RoomToOpen(data.resolve("store"), settings.roomToOpenBytes());
  }

  private Store openAsItIs() {
    RocksDB.loadLibrary();
    Path store = data.toAbsolutePath().resolve("store");
    List<Path> damaged;
    try {
      createDurably(store);
      keepPrivate(store);
      keepPrivate(data);
      requireWhole(store, false);
      RecordHeaders.dropUncut(store);
      damaged = damagedDirectories();
    } catch (IOException e) {
      throw RocksStore.failure(e);
    }
    RocksStore opened = RocksStore.open(store, settings);
    try {
      opened.requireNoHole();
      opened.markSyncs(store);
      opened.standBeside(damaged);
      opened.requireFormat(store, objection);
      owner.ifPresent(it -> it.claim(opened, data));
      witness.ifPresent(it -> opened.showTo(it, store));
      permit.ifPresent(opened::heed);
      return opened;
    } catch (Failure | Store.Foreign refusal) {
      opened.close();
      throw refusal;
    }
  }

  /** The stores that have been set aside here, but for those that name another owner. */
  public List<Path> damagedDirectories() throws IOException {
    return namesIn(data).stream()
        .filter(name -> name.startsWith(DamagedDirectory.PREFIX))
        .map(data.toAbsolutePath()::resolve)
        .filter(this::mayBeOwn)
        .toList();
  }

  private boolean mayBeOwn(Path damaged) {
    return owner.isEmpty()
        || DamagedDirectory.valuesUnder(damaged, StoreOwner.KEY).stream()
            .allMatch(owner.get()::owns);
  }

  /**
   * Comes before RocksDB opens the store for writing, since that deletes the write-ahead logs and
   * every table file that the manifest does not name, whatever they hold.
   */
  private void requireWhole(Path store, boolean everyBlock) throws IOException {
    OptionalLong synced = SyncMark.read(store);
    List<String> names = namesIn(store);
    if (!names.contains("CURRENT")) {
      if (synced.orElse(0) > 0 || names.stream().anyMatch(name -> name.endsWith(".sst"))) {
        throw new Failure(Failure.Kind.CORRUPT, "the store lacks its file CURRENT");
      }
      return;
    }
    RecordHeaders.screen(store);
    Options options = settings.options();
    if (synced.isEmpty()) {
      // With no mark to go by, only a record that the end of its file cuts short counts as torn.
      options.setWalRecoveryMode(WALRecoveryMode.TolerateCorruptedTailRecords);
    }
    Map<Long, byte[]> copies = synced.isPresent() ? SyncMark.copies(store) : Map.of();
    boolean endsEarly;
    try (RocksStore read = RocksStore.openToRead(store, settings, options)) {
      owner.ifPresent(it -> it.refuseAnothers(read, data));
      read.requireNoHole();
      long expected = synced.isPresent() ? synced.getAsLong() : lastLoggedWrite(store);
      endsEarly = read.lastWrite() < expected;
      if (!LongStream.rangeClosed(read.lastWrite() + 1, expected).allMatch(copies::containsKey)) {
        throw new Failure(
            Failure.Kind.CORRUPT,
            "the store ends at write %d, although it has had write %d"
                .formatted(read.lastWrite(), expected));
      }
      read.refuseIfObjected(objection); // the operator must hear this before adopting the store
      owner.ifPresent(it -> it.refuseUnstamped(read, data));
      if (everyBlock) {
        read.verify();
      }
    }
    if (endsEarly) {
      try (RocksStore opened = RocksStore.open(store, settings)) {
        opened.requireNoHole();
        opened.complete(copies);
      }
    }
  }

  /** A damaged header can pass for the end of its file, but good records then follow it. */
  private static long lastLoggedWrite(Path store) throws IOException {
    return namesIn(store).stream()
        .filter(name -> name.endsWith(".log") || name.endsWith(".log" + RecordHeaders.UNCUT))
        .map(store::resolve)
        .mapToLong(LoggedWrites::lastWriteIn)
        .max()
        .orElse(0);
  }

  /** Throws unless every block can be read, and nothing that was synced is missing. */
  public void verify() {
    check(true);
  }

  /** Throws if anything that was synced is missing. Each later read checks its own block. */
  public void requireWhole() {
    check(false);
  }

  private void check(boolean everyBlock) {
    RocksDB.loadLibrary();
    try {
      requireWhole(data.toAbsolutePath().resolve("store"), everyBlock);
    } catch (IOException e) {
      throw RocksStore.failure(e);
    }
  }

  @Override
  public Store.Condition examine() {
    try {
      verify();
      return Store.Condition.SOUND;
    } catch (Failure failure) {
      if (failure.kind() == Failure.Kind.FULL) {
        throw failure;
      }
      requireWorkingDisk();
      if (failure.kind() == Failure.Kind.CORRUPT) {
        return Store.Condition.DAMAGED;
      }
      if (hasNoReadableFile()) {
        throw failure; // a bad sector does not take every file
      }
      return Store.Condition.UNREADABLE;
    }
  }

  /** While the whole disk is away, nothing that it says counts against the store. */
  private void requireWorkingDisk() {
    Path trial = data.resolve("write-test");
    try {
      Files.write(trial, new byte[1]);
      sync(trial);
      var _ = Files.readAllBytes(trial);
      Files.delete(trial);
    } catch (IOException e) {
      throw RocksStore.failure(e);
    }
  }

  private boolean hasNoReadableFile() {
    Path store = data.resolve("store");
    try {
      return namesIn(store).stream().map(store::resolve).noneMatch(RocksPlace::givesAByte);
    } catch (IOException _) {
      return false; // the bad sector may be the directory's own
    }
  }

  private static boolean givesAByte(Path file) {
    try (var content = Files.newInputStream(file)) {
      return content.read() >= 0;
    } catch (IOException _) {
      return false;
    }
  }

  static List<String> namesIn(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.map(file -> String.valueOf(file.getFileName())).sorted().toList();
    } catch (UncheckedIOException e) {
      throw new IOException(e);
    }
  }

  @Override
  public void setAside() {
    Path store = data.resolve("store");
    Path aside = data.resolve(DamagedDirectory.PREFIX + System.currentTimeMillis());
    roomToOpen().giveUp();
    try {
      if (Files.exists(store)) {
        Files.move(store, aside);
        sync(data);
        LOG.warn("the damaged store is now {}; delete it once this node has caught up", aside);
      }
    } catch (IOException e) {
      throw new Failure(Failure.Kind.FULL, e.toString());
    }
  }

  @Override
  public void snapshot(Store open) {
    dropSnapshot();
    try {
      Files.createDirectory(snapshotDirectory());
    } catch (IOException e) {
      throw new Failure(Failure.Kind.FULL, e.toString());
    }
    open.snapshot(snapshotDirectory().resolve("store"));
  }

  @Override
  public void dropSnapshot() {
    drop(snapshotDirectory());
  }

  @Override
  public void dropAbandonedBackup() {
    if (!Files.exists(backupDirectory())) {
      return;
    }
    try (var lock = FileChannel.open(backupLock(), StandardOpenOption.READ)) {
      if (lock.tryLock(0, Long.MAX_VALUE, true) != null) {
        drop(backupDirectory());
      }
    } catch (NoSuchFileException _) {
      drop(backupDirectory());
    } catch (OverlappingFileLockException _) {
      // A backup in this very process has it.
    } catch (IOException e) {
      LOG.warn("{} could not be locked: {}", backupLock(), e.toString());
    }
  }

  /** Where a backup keeps its snapshot while it holds the {@link #backupLock}. */
  public Path backupDirectory() {
    return data.toAbsolutePath().resolve("backup-under-way");
  }

  public Path backupLock() {
    return data.toAbsolutePath().resolve("backup.lock");
  }

  private static void drop(Path directory) {
    if (Files.exists(directory)) {
      try {
        deleteTree(directory);
      } catch (IOException e) {
        LOG.warn("{} could not be deleted: {}", directory, e.toString());
      }
    }
  }

  static void deleteTree(Path directory) throws IOException {
    try (Stream<Path> files = Files.walk(directory)) {
      for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(file);
      }
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  /** It is a data directory itself. Whoever asked for the snapshot renames it, to keep it. */
  public Path snapshotDirectory() {
    return data.toAbsolutePath().resolve("snapshot");
  }

  /** Writes to a store that no node has open, and leaves it in the format that it has. */
  public void amend(Function<Store, Batch> change) {
    verify();
    Path store = data.toAbsolutePath().resolve("store");
    try (RocksStore opened = RocksStore.open(store, settings)) {
      opened.requireNoHole();
      opened.markSyncs(store);
      opened.write(change.apply(opened));
      opened.sync();
    }
  }

  /** Changes no file, so the checksums of a backup stay true. */
  public Store openToRead() {
    RocksDB.loadLibrary();
    return RocksStore.openToRead(data.toAbsolutePath().resolve("store"), settings);
  }

  /** Stores hold private values. Those of earlier builds were open to every user of the machine. */
  private static void keepPrivate(Path directory) {
    try {
      Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
    } catch (IOException e) {
      LOG.warn("other users may be able to read {}: {}", directory, e.toString());
    }
  }

  // RocksDB syncs its own directory, but not that directory's name in the one above.
  private static void createDurably(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      Path parent = requireNonNull(directory.getParent());
      createDurably(parent);
      Files.createDirectories(directory);
      sync(parent);
    }
  }

  static void sync(Path path) throws IOException {
    try (var channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }
}

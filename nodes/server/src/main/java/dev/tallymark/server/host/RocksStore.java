package dev.tallymark.server.host;

import dev.tallymark.depot.pair.SiteBackup;
import dev.tallymark.node.Batch;
import dev.tallymark.node.DamagedStore;
import dev.tallymark.node.Disk;
import dev.tallymark.node.Disk.Failure;
import dev.tallymark.node.Erasure;
import dev.tallymark.node.Format;
import dev.tallymark.node.Permit;
import dev.tallymark.node.Scratch;
import dev.tallymark.node.Space;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import dev.tallymark.server.config.PermitFile;
import dev.tallymark.storage.FileStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Checkpoint;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompactRangeOptions.BottommostLevelCompaction;
import org.rocksdb.FlushOptions;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;
import org.slf4j.LoggerFactory;

/** One open RocksDB. A write reaches the operating system at once, and the disk with a sync. */
final class RocksStore implements Store {
  /** Above every {@code Space}. It is in the store so that it is under a checksum. */
  static final byte[] FORMAT = {-1, -1};

  private static final long BUSY_BYTES = 256 << 10;

  private final Options options;
  private final RocksDB db;
  private final RocksSettings settings;
  private final WriteOptions unsynced = new WriteOptions();

  private final WriteCounter counter;
  private final MappedScratch scratch;
  private final MappedFiles files;
  private final LongSupplier freeBytes;
  private final PurgeSchedule purges;
  private volatile Executor eraser = _ -> {};
  private final Pace pace = new Pace();
  private final DeletedRanges deletedRanges = new DeletedRanges();
  private final AtomicLong written = new AtomicLong();
  private long writtenWhenTidied;
  private volatile List<DamagedDirectory> damaged = List.of();
  private volatile boolean mustEraseDamaged;

  /** Null in a store that is only read. */
  private @Nullable SyncMark syncMark;

  private final ExecutorService markThread =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("sync-mark").daemon().factory());
  private long lastDurable;
  private List<SyncMark> witnessMarks = List.of();
  private Optional<PermitFile> permit = Optional.empty();
  private Optional<StoreWitness> witness = Optional.empty();
  private volatile boolean knownToBeCurrent;

  private RocksStore(Options options, RocksDB db, RocksSettings settings, Path directory) {
    this.settings = settings;
    scratch = new MappedScratch(directory);
    files = new MappedFiles(directory);
    freeBytes = directory.toFile()::getUsableSpace;
    purges = new PurgeSchedule(directory, settings.purgeMillis(), freeBytes);
    this.options = options;
    this.db = db;
    counter = new WriteCounter(db);
  }

  static RocksStore open(Path directory, RocksSettings settings) {
    boolean isNew;
    try {
      isNew = !RocksPlace.namesIn(directory).contains("CURRENT");
    } catch (IOException e) {
      throw failure(e);
    }
    // RocksDB takes a file that it may not look at for a missing one, and would begin a new store.
    Options options = settings.options().setCreateIfMissing(isNew);
    try {
      return new RocksStore(
          options, RocksDB.open(options, directory.toString()), settings, directory);
    } catch (RocksDBException e) {
      options.close();
      throw failure(e);
    }
  }

  static RocksStore openToRead(Path directory, RocksSettings settings) {
    return openToRead(directory, settings, settings.options());
  }

  /** It takes the options over. */
  static RocksStore openToRead(Path directory, RocksSettings settings, Options options) {
    try {
      return new RocksStore(
          options, RocksDB.openReadOnly(options, directory.toString()), settings, directory);
    } catch (RocksDBException e) {
      options.close();
      throw failure(e);
    }
  }

  /** Condemns a store that lacks writes from before its last. */
  void requireNoHole() {
    counter.resumeFrom(
        scan(WriteCounter.FROM, WriteCounter.TO, Integer.MAX_VALUE, Integer.MAX_VALUE));
  }

  /** The number of its last write, once {@link #requireNoHole} has passed. */
  long lastWrite() {
    return counter.last();
  }

  /** From now on each sync leaves a mark. All that the store has so far must be durable. */
  void markSyncs(Path directory) {
    try {
      lastDurable = counter.last();
      syncMark = SyncMark.open(directory, lastDurable);
    } catch (IOException e) {
      throw failure(e);
    }
  }

  /** Once it {@linkplain #markSyncs marks its syncs}. */
  void showTo(StoreWitness witness, Path directory) {
    try {
      StoreAge age = witness.judge(directory, lastWrite());
      if (age == StoreAge.PUT_BACK
          && SiteBackup.puttingBack(this::get).orElse(null) instanceof Batch mark) {
        LoggerFactory.getLogger(RocksStore.class)
            .warn("{} is a copy, or is older than it was, so it counts as restored", directory);
        write(mark);
      }
      sync(); // the witness must never name a write that a power cut can take
      witnessMarks = witness.follow(directory, age, lastWrite());
      this.witness = Optional.of(witness);
      knownToBeCurrent = age == StoreAge.CURRENT && isFullyWitnessed();
    } catch (IOException e) {
      throw failure(e);
    }
  }

  /** Both on a disk and in memory. */
  private boolean isFullyWitnessed() {
    return witnessMarks.size() == 2;
  }

  void heed(PermitFile file) {
    permit = Optional.of(file);
  }

  @Override
  public Permit permit() {
    return permit.map(PermitFile::read).orElse(Permit.NONE);
  }

  @Override
  public void usePermit() {
    permit.ifPresent(PermitFile::use);
  }

  @Override
  public boolean isKnownToBeCurrent() {
    return knownToBeCurrent;
  }

  @Override
  public void markCurrent() {
    if (!knownToBeCurrent) {
      knownToBeCurrent = true;
      witness.filter(_ -> isFullyWitnessed()).ifPresent(StoreWitness::vouchForStore);
    }
  }

  /** Whether no state machine has anything in it. */
  boolean isEmpty() {
    return scan(new byte[0], FORMAT, 1, 1).isEmpty();
  }

  /** For a store of version 1, whose upgrade can cost programs their state. It only reads. */
  void refuseIfObjected(Function<Disk, Optional<String>> objection) {
    if (get(FORMAT) instanceof byte[] stamp
        && new In(stamp).natural() == 1
        && objection.apply(new GroupCommitDisk(this, Runnable::run, Runnable::run)).orElse(null)
            instanceof String reason) {
      throw new Foreign(reason);
    }
  }

  /**
   * Refuses a store that this build cannot read. Any other is stamped with this build's format, so
   * that an older build will not misread what is written from now on.
   */
  void requireFormat(Path directory, Function<Disk, Optional<String>> objection) {
    byte[] stamp = get(FORMAT);
    boolean empty = stamp == null && isEmpty();
    long version = stamp == null ? 0 : new In(stamp).natural();
    if (!empty && !Format.STORE.reads(version)) {
      throw new Foreign(
          "%s has data in version %d of the stored format, and this build reads %s. Run the build that wrote it, or move the directory away if this node can be refilled from others."
              .formatted(directory, version, Format.STORE));
    }
    if (version != Format.STORE.version()) {
      refuseIfObjected(objection);
      write(new Batch().put(FORMAT, new Out().natural(Format.STORE.version()).toBytes()));
    }
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    try {
      return db.get(key);
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  @Override
  public List<Disk.Item> scan(byte[] from, byte[] to, int maxItems, int maxBytes) {
    var items = new ArrayList<Disk.Item>();
    if (maxItems <= 0 || Arrays.compareUnsigned(from, to) >= 0) {
      return items;
    }
    try (var end = new Slice(to);
        var bounded = new ReadOptions().setIterateUpperBound(end);
        RocksIterator cursor = db.newIterator(bounded)) {
      long bytes = 0;
      for (cursor.seek(from); cursor.isValid(); cursor.next()) {
        var item = new Disk.Item(cursor.key(), cursor.value());
        items.add(item);
        bytes += item.key().length + item.value().length;
        if (items.size() >= maxItems || bytes >= maxBytes) {
          break;
        }
      }
      // Else a damaged block would pass for the end of the range.
      cursor.status();
      return items;
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  @Override
  public void write(Batch batch) {
    try (var edits = new WriteBatch()) {
      for (Batch.Edit edit : batch.edits()) {
        switch (edit) {
          case Batch.Put(var key, var value) -> edits.put(key, value);
          case Batch.Delete(var key) -> edits.delete(key);
          case Batch.DeleteRange(var from, var to) -> {
            // RocksDB takes a backward range for an error, and refuses every write after it.
            if (Arrays.compareUnsigned(from, to) < 0) {
              edits.deleteRange(from, to);
            }
          }
        }
      }
      if (pace.changesWith(edits.getDataSize(), System.nanoTime() / 1_000_000)) {
        resizeMemtable();
      }
      counter.write(unsynced, edits);
      written.addAndGet(edits.getDataSize());
      for (Batch.Edit edit : batch.edits()) {
        if (edit instanceof Batch.DeleteRange(var from, var to)
            && Arrays.compareUnsigned(from, to) < 0) {
          deletedRanges.add(from, to);
        }
      }
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  private void resizeMemtable() throws RocksDBException {
    long bytes = pace.busy() ? settings.busyMemtableBytes() : settings.memtableBytes();
    if (settings.busyMemtableBytes() != settings.memtableBytes()) {
      db.setOptions(MutableColumnFamilyOptions.builder().setWriteBufferSize(bytes).build());
    }
  }

  @Override
  public synchronized void sync() {
    try {
      WriteCounter.Unsynced writes = counter.takeUnsynced();
      // After a sync that failed, the copies begin too late.
      if (syncMark != null
          && writes.copies().orElse(null) instanceof WriteCopies copies
          && copies.first() == lastDurable + 1) {
        syncLogBeside(syncMark, copies);
      } else {
        db.syncWal();
        if (syncMark != null) {
          syncMark.raiseTo(writes.last());
        }
      }
      lastDurable = writes.last();
      witnessMarks.forEach(mark -> tellWitness(mark, lastDurable));
    } catch (RocksDBException e) {
      throw failure(e);
    } catch (IOException e) {
      throw failure(e);
    }
  }

  private void syncLogBeside(SyncMark mark, WriteCopies copies) throws RocksDBException {
    CompletableFuture<Optional<Failure>> marking =
        CompletableFuture.supplyAsync(
            () -> {
              try {
                mark.raiseOver(copies);
                return Optional.empty();
              } catch (IOException e) {
                return Optional.of(failure(e));
              }
            },
            markThread);
    Optional<Failure> failure;
    try {
      db.syncWal();
    } finally {
      failure = marking.join();
    }
    if (failure.isPresent()) {
      throw failure.get();
    }
  }

  /** Makes the writes that follow its last again, durably, as far as there are copies of them. */
  void complete(Map<Long, byte[]> copies) {
    try {
      while (copies.get(counter.last() + 1) instanceof byte[] copy) {
        counter.repeat(unsynced, copy);
      }
      db.syncWal();
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  private static void tellWitness(SyncMark mark, long durable) {
    try {
      mark.raiseUnsyncedTo(durable);
    } catch (IOException _) {
      // It is on another disk, whose faults must not stop this one. The next sync tries again.
    }
  }

  /** Nothing checks a write-ahead log, so what only that holds is first moved into a table file. */
  @Override
  public void scrub() {
    try {
      flush();
    } catch (RocksDBException e) {
      throw failure(e);
    }
    verify();
  }

  @Override
  public void verify() {
    try {
      db.verifyChecksum();
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  @Override
  public void snapshot(Path directory) {
    try (Checkpoint checkpoint = Checkpoint.create(db)) {
      checkpoint.createCheckpoint(directory.toString());
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  @Override
  public long bytes() {
    try {
      return db.getLongProperty("rocksdb.live-sst-files-size");
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  @Override
  public void tidy() {

    long before = writtenWhenTidied;
    writtenWhenTidied = written.get();

    try {
      deletedRanges.clear(db, this::bytes, writtenWhenTidied - before > BUSY_BYTES);
      eraseOldDamagedStores();
      purgeIfDue();
      if (writtenWhenTidied - before <= BUSY_BYTES / 4) {
        flushIfNearlyFull();
      }
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  /**
   * A full memtable gives way to a new write-ahead log, and the next sync then has two files and
   * their directory. Left to RocksDB, that would befall some depot of a large fleet at each close.
   */
  private void flushIfNearlyFull() throws RocksDBException {
    if (db.getLongProperty("rocksdb.cur-size-active-mem-table")
        > settings.memtableBytes() * 3 / 4) {
      flush();
      db.syncWal();
    }
  }

  private void flush() throws RocksDBException {
    try (var waiting = new FlushOptions().setWaitForFlush(true)) {
      db.flush(waiting);
    }
  }

  /** They have rows under a limit, or purged ones, which cannot be taken out of them. */
  private void eraseOldDamagedStores() {
    for (DamagedDirectory directory : damaged) {
      if (mustEraseDamaged || purges.hasOutlived(directory.setAsideAt())) {
        directory.erase();
      }
    }
  }

  @Override
  public void eraseDeleted(Erasure erasure) {
    try {
      purges.order(erasure);
    } catch (IOException e) {
      throw new Failure(Failure.Kind.FULL, String.valueOf(e.getMessage()));
    }
  }

  @Override
  public void whenErased(Runnable done) {
    purges.whenDone(done);
    eraser.execute(
        () -> {
          try {
            purgeIfDue();
          } catch (RocksDBException e) {
            throw failure(e);
          }
        });
  }

  @Override
  public void eraseOn(Executor tidyingThread) {
    eraser = tidyingThread;
  }

  private void purgeIfDue() throws RocksDBException {
    if (purges.isDue()) {
      purge();
    }
  }

  private void purge() throws RocksDBException {
    Erasure erasure = purges.due();
    var purge = new StorePurge(db, freeBytes, erasure);
    flush();
    boolean isDone = purge.run();
    try (var force =
        new CompactRangeOptions()
            .setExclusiveManualCompaction(false)
            .setBottommostLevelCompaction(BottommostLevelCompaction.kForceOptimized)) {
      if (!isDone) {
        purges.awaitRoom(purge.wantedBytes());
        return;
      }
      if (erasure == Erasure.ALL) {
        // One more change of the files, so that the office begins a manifest without the old ones.
        byte[] head = Space.LOG.key().octet(0).toBytes();
        db.compactRange(db.getDefaultColumnFamily(), head, head, force);
      }
      emptySyncMark();
      while (scratch.wipeFreedPage()) {
        // Others may take and give pages in between.
      }
      purges.done(erasure);
    } catch (IOException e) {
      throw new Failure(Failure.Kind.FULL, String.valueOf(e.getMessage()));
    }
  }

  /** In a quiet store, its copies of the last writes would stay, with the keys that they delete. */
  private synchronized void emptySyncMark() throws IOException {
    sync();
    if (syncMark != null) {
      syncMark.raiseTo(lastDurable);
    }
  }

  void standBeside(List<Path> damagedDirectories) {
    damaged =
        damagedDirectories.stream()
            .map(it -> new DamagedDirectory(it, settings, () -> System.nanoTime() / 1_000_000))
            .toList();
  }

  @Override
  public List<DamagedStore> damagedStores() {
    return List.copyOf(damaged);
  }

  @Override
  public boolean keepsDamagedStores() {
    return damaged.stream().anyMatch(DamagedDirectory::mayExist);
  }

  @Override
  public void eraseDamagedStores() {
    mustEraseDamaged = true;
  }

  @Override
  public void supersedeDamagedStores() {
    try {
      for (DamagedDirectory directory : damaged) {
        directory.supersede();
      }
    } catch (IOException e) {
      throw failure(e);
    }
  }

  @Override
  public FileStore files(Executor hostThread) {
    return files.on(hostThread);
  }

  @Override
  public Scratch scratch() {
    return scratch;
  }

  @Override
  public void close() {
    damaged.forEach(DamagedDirectory::close);
    scratch.close();
    files.close();
    db.close();
    markThread.shutdown();
    if (syncMark != null) {
      syncMark.close();
    }
    witnessMarks.forEach(SyncMark::close);
    unsynced.close();
    options.close();
  }

  /**
   * Only a failed check or a missing file speaks of damage. All else (no space, no permission, no
   * file handles, a lock, an error of the device) may pass, and the data may be the last copy.
   */
  static Failure failure(RocksDBException e) {
    String message = String.valueOf(e.getMessage());
    Status status = e.getStatus();
    if (message.contains(DEVICE_ERROR)) {
      return new Failure(Failure.Kind.IO_ERROR, message);
    }
    // While it opens a store, RocksDB reports any file that it cannot open as a corruption.
    boolean damaged =
        message.contains("No such file or directory")
            || (status != null
                && status.getCode() == Status.Code.Corruption
                && !message.contains("IO error"));
    return new Failure(damaged ? Failure.Kind.CORRUPT : Failure.Kind.FULL, message);
  }

  static Failure failure(IOException e) {
    boolean ofDevice = e.toString().contains(DEVICE_ERROR);
    return new Failure(ofDevice ? Failure.Kind.IO_ERROR : Failure.Kind.FULL, e.toString());
  }
}

package dev.tallymark.server.host;

import static java.util.Comparator.comparingInt;

import dev.tallymark.node.Erasure;
import dev.tallymark.node.Space;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.rocksdb.CompactionOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.rocksdb.TableProperties;

/**
 * Rids a store's table files of all that was deleted or overwritten before it began.
 *
 * <p>Such a value lies beneath the file that has replaced it, and goes when the two are merged. So
 * this merges one file after another into the level below, and leaves alone what lies beneath none.
 * Each merge needs room only for itself, and a purge that was broken off has lost no work.
 */
final class StorePurge {
  /** Small files lie over little of the next level, so that their own merges are small. */
  private static final long UPPER_FILE_BYTES = 16 << 20;

  private static final long LAST_FILE_BYTES = 64 << 20;
  private static final long BUSY_NANOS = 100_000_000;

  private final RocksDB db;
  private final LongSupplier freeBytes;
  private final Erasure erasure;
  private final long lastWrite;
  private final int lastLevel;

  // These are by the names of files.
  private final Map<String, TableProperties> properties = new HashMap<>();
  private final Set<String> leftOut = new HashSet<>();

  private long wantedBytes;

  StorePurge(RocksDB db, LongSupplier freeBytes, Erasure erasure) {
    this.db = db;
    this.freeBytes = freeBytes;
    this.erasure = erasure;
    lastWrite = db.getLatestSequenceNumber();
    lastLevel = db.numberLevels() - 1;
  }

  /** The memtables must have been flushed since it was made. Returns whether it has done all. */
  boolean run() throws RocksDBException {
    while (!Thread.currentThread().isInterrupted()) {
      List<LiveFileMetaData> files = db.getLiveFilesMetaData();
      if (!files.stream().allMatch(file -> properties.containsKey(nameOf(file)))) {
        db.getPropertiesOfAllTables().forEach((path, its) -> properties.put(nameOf(path), its));
        continue;
      }
      Optional<LiveFileMetaData> next =
          files.stream()
              .filter(file -> !leftOut.contains(nameOf(file)) && mayHide(file))
              .min(
                  comparingInt(LiveFileMetaData::level)
                      .thenComparingLong(LiveFileMetaData::smallestSeqno));
      if (next.isEmpty()) {
        return wantedBytes == 0;
      }
      merge(next.get(), files);
    }
    return false;
  }

  /** How much must be free for the largest merge that it has left out, or 0. */
  long wantedBytes() {
    return wantedBytes;
  }

  private boolean mayHide(LiveFileMetaData file) {
    TableProperties its = properties.get(nameOf(file));
    if (its == null || file.smallestSeqno() > lastWrite) {
      return false;
    }
    if (erasure == Erasure.CATALOG && !spans(file, Space.CATALOG)) {
      return false;
    }
    if (erasure != Erasure.ALL && isAnswer(file.smallestKey()) && isAnswer(file.largestKey())) {
      return its.getNumRangeDeletions() > 0;
    }
    // A file that has only moved down keeps the keys of its tombstones.
    return file.level() < lastLevel || its.getNumDeletions() > 0;
  }

  private static boolean spans(LiveFileMetaData file, Space space) {
    byte[] first = space.key().toBytes();
    return Arrays.compareUnsigned(file.smallestKey(), Space.after(first)) < 0
        && Arrays.compareUnsigned(file.largestKey(), first) >= 0;
  }

  private static boolean isAnswer(byte[] key) {
    return key.length > 0
        && (key[0] == Space.ANSWERS.ordinal() || key[0] == Space.EVIDENCE.ordinal());
  }

  private void merge(LiveFileMetaData file, List<LiveFileMetaData> files) throws RocksDBException {
    int level =
        Math.clamp(
            db.getLongProperty("rocksdb.base-level"),
            Math.min(file.level() + 1, lastLevel),
            lastLevel);
    List<LiveFileMetaData> inputs =
        file.level() == 0 ? files.stream().filter(it -> it.level() == 0).toList() : List.of(file);
    byte[] from =
        inputs.stream()
            .map(LiveFileMetaData::smallestKey)
            .min(Arrays::compareUnsigned)
            .orElseThrow();
    byte[] to =
        inputs.stream()
            .map(LiveFileMetaData::largestKey)
            .max(Arrays::compareUnsigned)
            .orElseThrow();
    long bytes =
        files.stream()
            .filter(it -> it.level() >= file.level() && it.level() <= level)
            .filter(it -> Arrays.compareUnsigned(it.smallestKey(), to) <= 0)
            .filter(it -> Arrays.compareUnsigned(it.largestKey(), from) >= 0)
            .mapToLong(LiveFileMetaData::size)
            .sum();
    // The other half is for the node's own work meanwhile.
    if (bytes > freeBytes.getAsLong() / 2) {
      wantedBytes = Math.max(wantedBytes, 2 * bytes);
      leftOut.add(nameOf(file));
      return;
    }
    try (var options =
        new CompactionOptions()
            .setCompression(CompressionType.DISABLE_COMPRESSION_OPTION)
            .setOutputFileSizeLimit(level == lastLevel ? LAST_FILE_BYTES : UPPER_FILE_BYTES)) {
      db.compactFiles(
          options, inputs.stream().map(LiveFileMetaData::fileName).toList(), level, 0, null);
    } catch (RocksDBException e) {
      // RocksDB may be merging one of these files itself, or have just done so.
      boolean isBusy = e.getStatus() instanceof Status it && it.getCode() == Status.Code.Aborted;
      boolean isStale =
          e.getStatus() instanceof Status it
              && it.getCode() == Status.Code.InvalidArgument
              && !placesOf(db.getLiveFilesMetaData()).equals(placesOf(files));
      if (!isBusy && !isStale) {
        throw e;
      }
      LockSupport.parkNanos(BUSY_NANOS);
    }
  }

  private static List<String> placesOf(List<LiveFileMetaData> files) {
    return files.stream().map(file -> file.level() + file.fileName()).toList();
  }

  private static String nameOf(LiveFileMetaData file) {
    return nameOf(file.fileName());
  }

  private static String nameOf(String path) {
    return Path.of(path).getFileName().toString();
  }
}

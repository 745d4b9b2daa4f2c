package dev.tallymark.server.host;

import static java.util.Collections.nCopies;
import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.OptionalLong;
import java.util.Properties;
import java.util.function.Supplier;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.SstPartitionerFixedPrefixFactory;
import org.rocksdb.WALRecoveryMode;

/**
 * How much memory and how many threads RocksDB may use.
 *
 * @param busyMemtableBytes takes the place of {@code memtableBytes} while much is being written
 * @param purgeMillis how often all that has been deleted must leave the files, if it must
 */
public record RocksSettings(
    long memtableBytes,
    long busyMemtableBytes,
    long cacheBytes,
    int backgroundJobs,
    Supplier<OptionalLong> purgeMillis) {
  public RocksSettings(
      long memtableBytes, long busyMemtableBytes, long cacheBytes, int backgroundJobs) {
    this(memtableBytes, busyMemtableBytes, cacheBytes, backgroundJobs, OptionalLong::empty);
  }

  /** There are more than a thousand of these, and most are quiet. */
  public static final RocksSettings DEPOT = new RocksSettings(1 << 20, 32 << 20, 8 << 20, 2);

  /** There is one, and a snapshot makes it search an index of millions of keys. */
  public static final RocksSettings OFFICE = new RocksSettings(1 << 20, 32 << 20, 64 << 20, 4);

  public static final RocksSettings TALLY = new RocksSettings(32 << 20, 32 << 20, 128 << 20, 4);

  private static final int BLOOM_BITS_PER_KEY = 10;
  private static final long FIRST_LEVEL_BYTES = 8 << 20;

  /** On facts it is both quicker and smaller than the default of 3. */
  private static final int ZSTD_LEVEL = 1;

  /** A key's first bytes are its space and its kind in that space. */
  private static final int KIND_BYTES = 2;

  public RocksSettings purgedEvery(Supplier<OptionalLong> millis) {
    return new RocksSettings(memtableBytes, busyMemtableBytes, cacheBytes, backgroundJobs, millis);
  }

  /** For a memtable that could not be written, and the start of the next. A site has a spare. */
  long roomToOpenBytes() {
    return isOfASite() ? 0 : memtableBytes * 3 / 2;
  }

  private boolean isOfASite() {
    return equals(DEPOT) || equals(OFFICE);
  }

  Options options() {
    // The options keep their own references to the cache and the filter.
    try (Cache cache = new LRUCache(cacheBytes, 0);
        var bloom = new BloomFilter(BLOOM_BITS_PER_KEY)) {
      // Filters and indexes live in the cache, in parts, so memory does not grow with the data.
      var tables =
          new BlockBasedTableConfig()
              .setBlockCache(cache)
              .setBlockSize(16 << 10)
              .setFilterPolicy(bloom)
              .setPartitionFilters(true)
              .setIndexType(IndexType.kTwoLevelIndexSearch)
              .setCacheIndexAndFilterBlocks(true)
              .setPinL0FilterAndIndexBlocksInCache(true);
      Options options =
          (equals(OFFICE) ? withShortManifests() : new Options())
              .setCreateIfMissing(true)
              .setTableFormatConfig(tables)
              .setWriteBufferSize(memtableBytes)
              .setMaxWriteBufferNumber(4)
              .setArenaBlockSize(memtableBytes / 8)
              .setCompressionType(CompressionType.LZ4_COMPRESSION)
              .setBottommostCompressionType(CompressionType.ZSTD_COMPRESSION)
              .setMaxBackgroundJobs(backgroundJobs)
              .setMaxOpenFiles(512)
              .setMaxFileOpeningThreads(1)
              .setAllowFAllocate(false)
              // A torn tail is an ordinary power cut. The SyncMark tells it from damage.
              .setWalRecoveryMode(WALRecoveryMode.PointInTimeRecovery)
              // What a killed process wrote but never synced is made durable before it is read
              // back.
              .setAvoidFlushDuringRecovery(false)
              .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
              .setKeepLogFileNum(2)
              .setStatsDumpPeriodSec(0)
              .setStatsPersistPeriodSec(0);
      return isOfASite() ? forAppendOnlyLog(options) : withSpacesApart(options);
    }
  }

  /**
   * No file below the first level has both answers and states, so a purge can spare the answers.
   */
  private static Options withSpacesApart(Options options) {
    try (var bySpace = new SstPartitionerFixedPrefixFactory(1)) {
      return options.setSstPartitionerFactory(bySpace);
    }
  }

  /**
   * A manifest has the first and last key of every file that there has been since it began. So each
   * change of the files must begin a new one, which RocksDB puts off unless both limits say so.
   */
  private static Options withShortManifests() {
    var limits = new Properties();
    limits.setProperty("max_manifest_file_size", "1");
    limits.setProperty("max_manifest_space_amp_pct", "0");
    try (DBOptions store = requireNonNull(DBOptions.getDBOptionsFromProps(limits));
        var family = new ColumnFamilyOptions()) {
      return new Options(store, family);
    }
  }

  /**
   * Makes RocksDB compress each entry of a depot's log about once. Entries arrive in the order of
   * their keys, so a file that has nothing else moves down the levels without being rewritten. Only
   * the first level is rewritten with each compaction, so it is kept small. A flush is not
   * compressed, since it is soon rewritten anyway.
   */
  private static Options forAppendOnlyLog(Options options) {
    var levels = new ArrayList<>(nCopies(options.numLevels(), CompressionType.ZSTD_COMPRESSION));
    levels.set(0, CompressionType.NO_COMPRESSION);
    try (var byKind = new SstPartitionerFixedPrefixFactory(KIND_BYTES);
        var fast = new CompressionOptions().setLevel(ZSTD_LEVEL)) {
      return options
          .setCompressionPerLevel(levels)
          .setCompressionOptions(fast)
          .setSstPartitionerFactory(byKind)
          .setMaxBytesForLevelBase(FIRST_LEVEL_BYTES);
    }
  }
}

package dev.tallymark.server.host;

import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.CompressionType;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.WALRecoveryMode;

/**
 * How much memory and how many threads RocksDB may use.
 *
 * @param busyMemtableBytes takes the place of {@code memtableBytes} while much is being written
 */
public record RocksSettings(
    long memtableBytes, long busyMemtableBytes, long cacheBytes, int backgroundJobs) {
  /** There are more than a thousand of these, and most are quiet. */
  public static final RocksSettings DEPOT = new RocksSettings(1 << 20, 32 << 20, 8 << 20, 2);

  public static final RocksSettings TALLY = new RocksSettings(32 << 20, 32 << 20, 128 << 20, 4);

  private static final int BLOOM_BITS_PER_KEY = 10;

  /** A depot's data stays for long, and most of it may never reach the last level. */
  private CompressionType compression() {
    return equals(DEPOT) ? CompressionType.ZSTD_COMPRESSION : CompressionType.LZ4_COMPRESSION;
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
      return new Options()
          .setCreateIfMissing(true)
          .setTableFormatConfig(tables)
          .setWriteBufferSize(memtableBytes)
          .setMaxWriteBufferNumber(4)
          .setArenaBlockSize(memtableBytes / 8)
          .setCompressionType(compression())
          .setBottommostCompressionType(CompressionType.ZSTD_COMPRESSION)
          .setMaxBackgroundJobs(backgroundJobs)
          .setMaxOpenFiles(512)
          .setMaxFileOpeningThreads(1)
          .setAllowFAllocate(false)
          // A torn tail is an ordinary power cut, and must not condemn the whole store.
          .setWalRecoveryMode(WALRecoveryMode.PointInTimeRecovery)
          // What a killed process wrote but never synced is made durable before it is read back.
          .setAvoidFlushDuringRecovery(false)
          .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
          .setKeepLogFileNum(2)
          .setStatsDumpPeriodSec(0)
          .setStatsPersistPeriodSec(0);
    }
  }
}

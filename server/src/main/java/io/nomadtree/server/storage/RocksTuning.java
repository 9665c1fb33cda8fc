package io.nomadtree.server.storage;

import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Properties;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.Filter;
import org.rocksdb.HistogramType;
import org.rocksdb.IndexType;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.RocksObject;
import org.rocksdb.Statistics;
import org.rocksdb.TickerType;

/** The RocksDB options, and the block cache that all stores of a node share. */
final class RocksTuning implements AutoCloseable {
  /** Each sorted run slows reads, so above this number a flush waits for compaction. */
  static final int MAX_SORTED_RUN_COUNT = 32;

  /** This many runs are merged once none exceeds the sum of the newer ones. */
  private static final int MERGE_WIDTH = 12;

  /**
   * RocksDB merges at least {@link #MERGE_WIDTH} runs, so a higher one could block flushes forever.
   */
  private static final int MAX_READ_AMPLIFICATION = MAX_SORTED_RUN_COUNT - MERGE_WIDTH + 2;

  private static final long MIB = 1 << 20;
  private static final int BLOOM_BITS_PER_KEY = 10;

  private final Cache cache;
  private final Filter bloomFilter = new BloomFilter(BLOOM_BITS_PER_KEY);
  private final Statistics statistics = new Statistics(EnumSet.allOf(HistogramType.class));
  private final Options options;
  private final Options flushOptions;

  RocksTuning(long cacheBytes) {
    cache = new LRUCache(cacheBytes, -1, false, 0.3);

    // Partitioned and cached, the indexes and filters of a large store stay within the budget.
    options =
        createOptions(
            createTableFormat()
                .setIndexType(IndexType.kTwoLevelIndexSearch)
                .setPartitionFilters(true));
    // Every read consults those of the flushed files, so they are in one piece and stay in memory.
    // They take about a tenth of the write buffers' budget.
    flushOptions =
        createOptions(createTableFormat())
            .setBottommostCompressionType(CompressionType.DISABLE_COMPRESSION_OPTION);
  }

  private Options createOptions(BlockBasedTableConfig tableFormat) {
    // Keys are random, so a leveled compaction would rewrite a whole level for each few flushes.
    // A rule that compares the sizes of neighbors stops at each small flush, and leaves runs
    // behind.
    // The Java API has no setter for max_read_amp, without which fewer runs would be merged.
    Properties properties = new Properties();
    properties.setProperty(
        "bottommost_compression_opts", "{enabled=true;level=1;max_compressed_bytes_per_kb=980}");
    properties.setProperty("compaction_style", "kCompactionStyleUniversal");
    properties.setProperty(
        "compaction_options_universal",
        "{stop_style=kCompactionStopStyleTotalSize;size_ratio=1;min_merge_width=%d;max_read_amp=%d;max_size_amplification_percent=%d}"
            .formatted(MERGE_WIDTH, MAX_READ_AMPLIFICATION, 100 * MERGE_WIDTH));
    // Each change of the files begins a new manifest, so none keeps the key bounds of deleted
    // files.
    Properties manifest = new Properties();
    manifest.setProperty("max_manifest_file_size", "1");
    manifest.setProperty("max_manifest_space_amp_pct", "0");
    try (DBOptions databaseOptions = DBOptions.getDBOptionsFromProps(manifest);
        ColumnFamilyOptions compaction =
            ColumnFamilyOptions.getColumnFamilyOptionsFromProps(properties)) {
      return configure(new Options(databaseOptions, compaction), tableFormat)
          .setStatistics(statistics);
    }
  }

  private static Options configure(Options base, BlockBasedTableConfig tableFormat) {
    return base.setCreateIfMissing(true)
        .useCappedPrefixExtractor(KeyValueStore.PREFIX_BYTES)
        .setLevel0FileNumCompactionTrigger(MERGE_WIDTH)
        // A run in a level of its own consists of small files, which a split can delete.
        .setNumLevels(MAX_SORTED_RUN_COUNT)
        // Only a merge of all runs frees what has been pruned, and a quiet store seldom gets one.
        .setPeriodicCompactionSeconds(Duration.ofDays(3).toSeconds())
        .setLevel0SlowdownWritesTrigger(2 * MAX_SORTED_RUN_COUNT)
        .setLevel0StopWritesTrigger(2 * MAX_SORTED_RUN_COUNT)
        .setMaxBackgroundJobs(Math.clamp(Runtime.getRuntime().availableProcessors(), 2, 8))
        // Background files reach the disk gradually, so they do not delay the log's fsync.
        .setBytesPerSync(MIB)
        .setAllowFAllocate(false)
        .setMaxLogFileSize(4 * MIB)
        .setKeepLogFileNum(2)
        .setCompressionType(CompressionType.LZ4_COMPRESSION)
        // The oldest run has most of the data, and is seldom rewritten.
        .setBottommostCompressionType(CompressionType.ZSTD_COMPRESSION)
        .setTableFormatConfig(tableFormat);
  }

  private BlockBasedTableConfig createTableFormat() {
    return new BlockBasedTableConfig()
        .setBlockCache(cache)
        .setBlockSize(16 * 1024)
        .setFilterPolicy(bloomFilter)
        .setWholeKeyFiltering(true)
        // Their partitions are cached all the same.
        .setCacheIndexAndFilterBlocks(false);
  }

  /** Returns the blocks that were read from files, including those that the page cache had. */
  long countBlockReads() {
    return statistics.getTickerCount(TickerType.BLOCK_CACHE_MISS);
  }

  Options getOptions() {
    return options;
  }

  /** Returns the options of the file that a write buffer becomes. */
  Options getFlushOptions() {
    return flushOptions;
  }

  @Override
  public void close() {
    List.of(options, flushOptions, bloomFilter, cache, statistics).forEach(RocksObject::close);
  }
}

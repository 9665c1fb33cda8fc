package io.nomadtree.server.storage;

import java.util.concurrent.locks.LockSupport;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteOptions;

/** Delays the ingestion of files while compaction lags. RocksDB stalls only its own writes. */
final class CompactionBackpressure {
  private static final long POLL_NANOS = 20_000_000;

  private CompactionBackpressure() {}

  /**
   * Returns when {@code database} has at most {@code maxSortedRunCount} sorted runs, or when a
   * compaction fails during the call.
   *
   * @throws RocksDBException if a background error has stopped the database
   */
  static void awaitCompaction(RocksDB database, int maxSortedRunCount) throws RocksDBException {
    long initialErrorCount = countErrors(database);
    while (countSortedRuns(database) > maxSortedRunCount
        && countErrors(database) == initialErrorCount) {
      checkNotStopped(database);
      LockSupport.parkNanos(POLL_NANOS);
    }
  }

  /** The count includes the errors from which the database has recovered. */
  private static long countErrors(RocksDB database) throws RocksDBException {
    return database.getLongProperty("rocksdb.background-errors");
  }

  /** A stopped database starts no compaction that could fail. It refuses even an empty write. */
  private static void checkNotStopped(RocksDB database) throws RocksDBException {
    try (var options = new WriteOptions();
        var emptyBatch = new org.rocksdb.WriteBatch()) {
      database.write(options.setDisableWAL(true), emptyBatch);
    }
  }

  private static int countSortedRuns(RocksDB database) {
    return database.getColumnFamilyMetaData().levels().stream()
        .mapToInt(
            level -> Math.min(level.files().size(), level.level() == 0 ? Integer.MAX_VALUE : 1))
        .sum();
  }
}

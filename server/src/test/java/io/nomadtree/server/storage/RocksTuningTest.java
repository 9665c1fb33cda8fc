package io.nomadtree.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.EnvOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;
import org.rocksdb.Statistics;
import org.rocksdb.TickerType;

class RocksTuningTest {
  private static final int FLUSH_COUNT = 400;

  private final Random random = new Random(1);

  @TempDir private Path directory;

  /** A snapshot of the log or a full hash table flushes a buffer early. */
  @Test
  void rewritesEachByteAFewTimesWhenSomeFlushesAreSmall() throws Exception {
    RocksDB.loadLibrary();
    try (RocksTuning tuning = new RocksTuning(8 << 20);
        Statistics statistics = tuning.getOptions().statistics();
        RocksDB database = RocksDB.open(tuning.getOptions(), directory.toString());
        var ingestion = new IngestExternalFileOptions().setMoveFiles(true)) {
      Path file = directory.resolve("buffer.tmp");
      long flushedBytes = 0;
      for (int index = 0; index < FLUSH_COUNT; index++) {
        writeFile(tuning, file, index % 7 == 0 ? 2 : 40);
        flushedBytes += Files.size(file);
        database.ingestExternalFile(List.of(file.toString()), ingestion);
        CompactionBackpressure.awaitCompaction(database, RocksTuning.MAX_SORTED_RUN_COUNT);
      }

      assertThat(statistics.getTickerCount(TickerType.COMPACT_WRITE_BYTES))
          .isBetween(flushedBytes / 2, 4 * flushedBytes);
    }
  }

  private void writeFile(RocksTuning tuning, Path file, int keyCount) throws RocksDBException {
    try (EnvOptions options = new EnvOptions();
        SstFileWriter output = new SstFileWriter(options, tuning.getFlushOptions())) {
      output.open(file.toString());
      byte[] value = new byte[1000];
      for (long key : random.longs(keyCount, 0, Long.MAX_VALUE).sorted().toArray()) {
        random.nextBytes(value);
        output.put(ByteBuffer.allocate(Long.BYTES).putLong(key).array(), value);
      }
      output.finish();
    }
  }
}

package io.nomadtree.server.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.Env;
import org.rocksdb.FlushOptions;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileManager;
import org.rocksdb.Status;

/** Makes the compaction of a real database with four sorted runs fail. */
@Timeout(value = 1, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CompactionBackpressureTest {
  private static final int SORTED_RUN_COUNT = 4;

  @TempDir Path directory;
  private SstFileManager fileManager;
  private Options options;
  private RocksDB database;

  @BeforeEach
  void openDatabase() throws RocksDBException {
    RocksDB.loadLibrary();
    fileManager = new SstFileManager(Env.getDefault());
    options =
        new Options()
            .setCreateIfMissing(true)
            .setSstFileManager(fileManager)
            .setLevel0FileNumCompactionTrigger(SORTED_RUN_COUNT)
            .setDisableAutoCompactions(true);
    database = RocksDB.open(options, directory.toString());
    try (FlushOptions flushOptions = new FlushOptions()) {
      for (byte i = 0; i < SORTED_RUN_COUNT; i++) {
        // The files overlap, so a compaction has to read them.
        database.put(new byte[] {1}, new byte[] {i});
        database.put(new byte[] {2}, new byte[] {i});
        database.flush(flushOptions);
      }
    }
  }

  @AfterEach
  void closeDatabase() {
    database.close();
    options.close();
    fileManager.close();
  }

  @Test
  void returnsWhileCompactionsKeepFailing() throws Exception {
    fileManager.setMaxAllowedSpaceUsage(fileManager.getTotalSize() + 1);
    awaitFailedCompaction();

    startWait().get();

    assertThat(database.getLiveFilesMetaData()).hasSize(SORTED_RUN_COUNT);
  }

  @Test
  void waitsAgainAfterTheDatabaseHasRecovered() throws Exception {
    fileManager.setMaxAllowedSpaceUsage(fileManager.getTotalSize() + 1);
    awaitFailedCompaction();
    database.pauseBackgroundWork();
    fileManager.setMaxAllowedSpaceUsage(0);

    Future<?> wait = startWait();

    assertThatExceptionOfType(TimeoutException.class)
        .isThrownBy(() -> wait.get(300, TimeUnit.MILLISECONDS));
    database.continueBackgroundWork();
    wait.get();
    assertThat(database.getLiveFilesMetaData()).hasSize(1);
  }

  @Test
  void throwsTheErrorThatHasStoppedTheDatabase() throws Exception {
    LiveFileMetaData metadata = database.getLiveFilesMetaData().getFirst();
    Path file = Path.of(metadata.path() + metadata.fileName());
    Files.write(file, new byte[(int) metadata.size()]);
    awaitFailedCompaction();

    assertThatExceptionOfType(RocksDBException.class)
        .isThrownBy(() -> CompactionBackpressure.awaitCompaction(database, 1))
        .satisfies(e -> assertThat(e.getStatus().getCode()).isEqualTo(Status.Code.Corruption));
  }

  private void awaitFailedCompaction() throws Exception {
    database.setOptions(
        MutableColumnFamilyOptions.builder().setDisableAutoCompactions(false).build());
    while (database.getLongProperty("rocksdb.background-errors") == 0) {
      Thread.sleep(10);
    }
  }

  private Future<?> startWait() {
    FutureTask<Void> task =
        new FutureTask<>(
            () -> {
              CompactionBackpressure.awaitCompaction(database, 1);
              return null;
            });
    Thread.ofPlatform().daemon().start(task);
    return task;
  }
}

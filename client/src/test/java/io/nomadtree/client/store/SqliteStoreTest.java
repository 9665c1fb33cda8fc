package io.nomadtree.client.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nomadtree.core.TransactionIds;
import io.nomadtree.protocol.Transaction;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SqliteStoreTest {
  @TempDir Path directory;

  @Test
  void createsDirectoryForItsOwnerAlone() throws IOException {
    SqliteStore.open(directory.resolve("new")).close();
    assertThat(
            PosixFilePermissions.toString(Files.getPosixFilePermissions(directory.resolve("new"))))
        .isEqualTo("rwx------");
  }

  @Test
  void reopensInADirectoryWithSpecialCharacters() {
    Path storeDirectory = directory.resolve("rep #1?mode=ro 100%");
    DeviceState state = DeviceState.newBuilder().setHomeKey(7).build();
    OutboxEntry entry =
        new OutboxEntry(
            1, Transaction.newBuilder().setId(TransactionIds.create(7, -1)).build(), null);
    try (SqliteStore store = SqliteStore.open(storeDirectory)) {
      store.writeEntries(state, List.of(entry));
    }

    try (SqliteStore store = SqliteStore.open(storeDirectory)) {
      assertThat(storeDirectory.resolve(SqliteStore.FILE_NAME)).exists();
      assertThat(store.readState()).isEqualTo(state);
      assertThat(store.findEntry(-1)).isEqualTo(entry);
    }
  }

  @Test
  void syncsEachCommitThroughTheDriveCache() {
    try (SqliteDatabase database = new SqliteDatabase(directory.resolve(SqliteStore.FILE_NAME))) {
      assertThat(database.query("PRAGMA synchronous", row -> row.getInt(1))).containsExactly(2);
      assertThat(database.query("PRAGMA fullfsync", row -> row.getInt(1))).containsExactly(1);
    }
  }

  @Test
  void appliesAFirstDownloadOnAnInterruptedThread() {
    DeviceState state = DeviceState.newBuilder().setWatermark(7).build();
    Thread.currentThread().interrupt();
    try (SqliteStore store = SqliteStore.open(directory)) {
      store.applyDownload(state, List.of(), /* clearsReplica= */ true);

      assertThat(store.readState()).isEqualTo(state);
    } finally {
      assertThat(Thread.interrupted()).isTrue();
    }
  }

  @Test
  void refusesASecondInstance() {
    SqliteStore.open(directory).close();
    try (SqliteStore store = SqliteStore.open(directory)) {
      assertThatThrownBy(() -> SqliteStore.open(directory)).hasMessageContaining("already open");
      assertThat(store.readEntries(0, 1)).isEmpty();
    }
  }

  /** SDK 0.4.0 would leave the snapshots of queries out of an erasure. */
  @Test
  void raisesTheFormatOfRelease04() {
    Path file = directory.resolve(SqliteStore.FILE_NAME);
    SqliteStore.open(directory).close();
    try (SqliteDatabase database = new SqliteDatabase(file)) {
      database.setPragma("user_version = 3");
      database.setPragma("application_id = 3");
    }

    SqliteStore.open(directory).close();

    try (SqliteDatabase database = new SqliteDatabase(file)) {
      assertThat(database.query("PRAGMA user_version", row -> row.getInt(1))).containsExactly(4);
    }
  }

  @Test
  void refusesANewerFormat() {
    try (SqliteDatabase database = new SqliteDatabase(directory.resolve(SqliteStore.FILE_NAME))) {
      database.setPragma("user_version = 5");
    }

    assertThatThrownBy(() -> SqliteStore.open(directory)).hasMessageContaining("format version 5");
  }

  @Test
  void leavesAForeignFileUntouched() throws IOException {
    Path file =
        Files.writeString(directory.resolve(SqliteStore.FILE_NAME), "not a database".repeat(100));

    assertThatThrownBy(() -> SqliteStore.open(directory)).isInstanceOf(StoreException.class);
    assertThat(file).hasContent("not a database".repeat(100));
  }

  @Test
  void trimsTheLogAfterAFailedWrite() {
    try (SqliteDatabase database = new SqliteDatabase(directory.resolve(SqliteStore.FILE_NAME))) {
      database.update("CREATE TABLE blobs (content BLOB NOT NULL)");
      Runnable write =
          () -> {
            // It exceeds the page cache, so its pages are in the log before the commit.
            database.update("INSERT INTO blobs VALUES (zeroblob(20000000))");
            database.update("INSERT INTO blobs VALUES (NULL)");
          };

      assertThatThrownBy(() -> database.runTransaction(write)).hasMessageContaining("NOT NULL");

      assertThat(directory.resolve(SqliteStore.FILE_NAME + "-wal")).isEmptyFile();
    }
  }

  @Test
  void writesAgainAfterTheDiskWasFull() {
    try (SqliteDatabase database = new SqliteDatabase(directory.resolve(SqliteStore.FILE_NAME))) {
      database.update("CREATE TABLE blobs (content BLOB)");
      Runnable write = () -> database.update("INSERT INTO blobs VALUES (zeroblob(1000000))");
      database.setPragma("max_page_count = 10");
      assertThatThrownBy(() -> database.runTransaction(write)).hasMessageContaining("full");

      database.setPragma("max_page_count = 10000");
      database.runTransaction(write);

      assertThat(database.query("SELECT count(*) FROM blobs", row -> row.getInt(1)))
          .containsExactly(1);
    }
  }
}

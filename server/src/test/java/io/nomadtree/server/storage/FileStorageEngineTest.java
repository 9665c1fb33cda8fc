package io.nomadtree.server.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FileStorageEngineTest {
  private static final long MEMORY_BUDGET_BYTES = 64 << 20;

  @TempDir Path directory;
  private FileStorageEngine engine;

  @BeforeEach
  void openEngine() {
    engine =
        new FileStorageEngine(
            directory.resolve("data"), MEMORY_BUDGET_BYTES, key -> key.length % 2 == 0);
  }

  @AfterEach
  void closeEngine() {
    engine.close();
  }

  @Test
  void appliesABatchInOrder() {
    KeyValueStore store = engine.openStore("state");
    byte[] largeValue = createRandomBytes(300_000);
    WriteBatch batch = new WriteBatch();
    batch.put(toBytes("deleted"), toBytes("value"));
    batch.delete(toBytes("deleted"));
    batch.delete(toBytes("empty"));
    batch.put(toBytes("empty"), new byte[0]);
    batch.put(toBytes("large"), largeValue);
    store.write(batch);
    store.write(new WriteBatch());

    assertThat(store.get(toBytes("deleted"))).isNull();
    assertThat(store.get(toBytes("empty"))).isEmpty();
    assertThat(store.get(toBytes("large"))).isEqualTo(largeValue);
  }

  @Test
  void iteratesAConsistentViewInUnsignedOrder() {
    KeyValueStore store = engine.openStore("state");
    List.of("é", "b", "a").forEach(key -> put(store, key));
    try (KeyValueStore.Cursor cursor = store.openCursor()) {
      put(store, "c");
      assertThat(readKeys(cursor)).containsExactly("a", "b", "é");
      assertThatThrownBy(cursor::next).isInstanceOf(IllegalStateException.class);
    }
  }

  @Test
  void keepsFlushedStateAfterACrash() throws IOException {
    KeyValueStore store = engine.openStore("state");
    put(store, "flushed");
    store.flush();
    put(store, "unflushed");
    DiskFaults.copyDirectory(directory.resolve("data"), directory.resolve("crashed"));

    assertThat(readKeysOfCopy("state")).containsExactly("flushed");
  }

  @Test
  void reportsACorruptBlockNowAndAfterARestart() throws IOException {
    KeyValueStore original = engine.openStore("state");
    WriteBatch batch = new WriteBatch();
    batch.put(toBytes("a"), createRandomBytes(10_000));
    batch.put(toBytes("b"), createRandomBytes(100_000));
    original.write(batch);
    // A new engine has no intact copy of the block in its cache.
    closeEngine();
    DiskFaults.corruptFile(DiskFaults.findLargestFile(directory, ".sst"));
    openEngine();

    KeyValueStore store = engine.openStore("state");
    try (KeyValueStore.Cursor cursor = store.openCursor()) {
      assertThatThrownBy(() -> readKeys(cursor)).isInstanceOf(CorruptionException.class);
    }
    assertThatThrownBy(() -> store.get(toBytes("a"))).isInstanceOf(CorruptionException.class);
    store.close();
    assertThatThrownBy(() -> engine.openStore("state")).isInstanceOf(CorruptionException.class);

    engine.quarantineStore("state");
    assertThat(engine.listStores()).isEmpty();
    assertThat(directory.resolve("data/quarantine/state")).isNotEmptyDirectory();
  }

  @Test
  void failsEveryCallAfterAReadErrorAndKeepsTheData() throws Throwable {
    KeyValueStore store = engine.openStore("state");
    WriteBatch batch = new WriteBatch();
    // The block in the middle is not cached.
    List.of("a", "flushed", "z")
        .forEach(key -> batch.put(toBytes(key), createRandomBytes(100_000)));
    store.write(batch);
    store.flush();
    put(store, "buffered");
    DiskFaults.failReads(DiskFaults.findLargestFile(directory, ".sst"));

    assertThatThrownBy(() -> store.get(toBytes("flushed")))
        .isExactlyInstanceOf(StorageException.class);
    assertThatThrownBy(() -> store.get(toBytes("buffered")))
        .isExactlyInstanceOf(StorageException.class);

    closeEngine();
    openEngine();
    assertThat(engine.openStore("state").get(toBytes("flushed"))).isNotNull();
  }

  @Test
  void closesWhileOtherThreadsRead() throws InterruptedException {
    KeyValueStore store = engine.openStore("state");
    put(store, "a");
    CountDownLatch started = new CountDownLatch(4);
    List<CompletableFuture<Void>> readers = new ArrayList<>();
    try (ExecutorService pool = Executors.newCachedThreadPool()) {
      for (int i = 0; i < 4; i++) {
        readers.add(CompletableFuture.runAsync(() -> readForever(store, started), pool));
      }
      started.await();
      store.close();
    }
    for (CompletableFuture<Void> reader : readers) {
      assertThatThrownBy(reader::join).hasCauseExactlyInstanceOf(StorageException.class);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"MANIFEST-*", "CURRENT", "*.sst"})
  void reportsAMissingFileAsCorruption(String glob) throws IOException {
    KeyValueStore store = engine.openStore("state");
    put(store, "a");
    store.close();
    DiskFaults.deleteFiles(directory.resolve("data/stores/state"), glob);

    assertThatThrownBy(() -> engine.openStore("state")).isInstanceOf(CorruptionException.class);
  }

  private static void readForever(KeyValueStore store, CountDownLatch started) {
    try (KeyValueStore.Cursor cursor = store.openCursor()) {
      started.countDown();
      while (true) {
        assertThat(readKeys(cursor)).containsExactly("a");
        assertThat(store.get(toBytes("a"))).isNotNull();
      }
    }
  }

  private List<String> readKeysOfCopy(String name) {
    try (var copy =
            new FileStorageEngine(
                directory.resolve("crashed"), MEMORY_BUDGET_BYTES, key -> key.length % 2 == 0);
        KeyValueStore.Cursor cursor = copy.openStore(name).openCursor()) {
      return readKeys(cursor);
    }
  }

  private static List<String> readKeys(KeyValueStore.Cursor cursor) {
    List<String> keys = new ArrayList<>();
    for (cursor.seek(new byte[0]); cursor.getKey() != null; cursor.next()) {
      keys.add(new String(cursor.getKey(), UTF_8));
    }
    return keys;
  }

  private static void put(KeyValueStore store, String key) {
    WriteBatch batch = new WriteBatch();
    batch.put(toBytes(key), toBytes("value of " + key));
    store.write(batch);
  }

  private static byte[] createRandomBytes(int byteCount) {
    byte[] bytes = new byte[byteCount];
    new Random(1).nextBytes(bytes);
    return bytes;
  }

  private static byte[] toBytes(String text) {
    return text.getBytes(UTF_8);
  }
}

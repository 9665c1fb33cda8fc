package io.nomadtree.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A loaded filter never hides a key, however that key entered the store. */
class KeyFilterTest {
  private static final long MEMORY_BUDGET_BYTES = 16 << 20;

  @TempDir Path directory;

  @Test
  void findsKeysThatAreWrittenWhileItLoadsAndGrows() {
    try (FileStorageEngine engine = openEngine(directory)) {
      BufferedStore store = (BufferedStore) engine.openStore("state");
      for (int number = 0; number < 200_000; number++) {
        putKeys(store, number, number + 1);
        assertThat(store.get(createKey(number))).isNotNull();
      }
      assertKeys(store, 200_000);
    }
  }

  @Test
  void findsKeysAfterACrashAndInACopy() throws IOException {
    try (FileStorageEngine engine = openEngine(directory.resolve("data"))) {
      KeyValueStore store = engine.openStore("state");
      putKeys(store, 0, 1000);
      engine.copyStore("state", "copy");
      putKeys(store, 1000, 2000);
      DiskFaults.copyDirectory(directory.resolve("data"), directory.resolve("crashed"));
      assertKeys((BufferedStore) engine.openStore("copy"), 1000);
    }
    try (FileStorageEngine engine = openEngine(directory.resolve("crashed"))) {
      assertKeys((BufferedStore) engine.openStore("state"), 1000);
    }
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void freesTheHashesOfDeletedKeys() {
    int keyCount = 10_000;
    try (FileStorageEngine engine = openEngine(directory)) {
      KeyValueStore store = engine.openStore("state");
      putKeys(store, 0, keyCount);
      store.deleteRange(new byte[] {0}, KeyFilter.RESERVED_PREFIX);
      engine.copyStore("state", "copy");

      long hashBytes = 0;
      try (RangeCursor cursor = RangeCursor.openWithinPrefix(engine.openStore("copy"))) {
        byte[] prefix = KeyFilter.RESERVED_PREFIX;
        for (cursor.seek(prefix); cursor.isWithin(prefix); cursor.next()) {
          hashBytes += cursor.getValue().length;
        }
      }
      assertThat(hashBytes).isLessThan(keyCount);
    }
  }

  @Test
  void hashesTheKeysOfAStoreWithoutHashRecords() {
    try (var engine = new FileStorageEngine(directory, MEMORY_BUDGET_BYTES, _ -> false)) {
      KeyValueStore store = engine.openStore("state");
      putKeys(store, 0, 1000);
      store.deleteRange(
          KeyFilter.RESERVED_PREFIX, new KeyBuilder(KeyFilter.RESERVED_PREFIX).addByte(-1).build());
    }
    // Flushes without a load must not declare the hashes complete.
    try (FileStorageEngine engine = openEngine(directory)) {
      putKeys(engine.openStore("state"), 1000, 2000);
    }
    for (int keyCount = 3000; keyCount <= 4000; keyCount += 1000) {
      try (FileStorageEngine engine = openEngine(directory)) {
        BufferedStore store = (BufferedStore) engine.openStore("state");
        putKeys(store, keyCount - 1000, keyCount);
        assertKeys(store, keyCount);
      }
    }
  }

  @Test
  void readsTheHashesOnceWhileItHasNoMemory() throws Exception {
    ExecutorService loader = Executors.newSingleThreadExecutor();
    try (FileStorageEngine engine = openEngine(directory);
        KeyFilter.Pool pool = new KeyFilter.Pool(_ -> true, 0, loader)) {
      KeyValueStore store = engine.openStore("state");
      AtomicInteger cursorCount = new AtomicInteger();
      InvocationHandler counter =
          (_, method, arguments) -> {
            cursorCount.incrementAndGet();
            return method.invoke(store, arguments);
          };
      Class<?>[] types = {KeyValueStore.class};
      var counted =
          (KeyValueStore) Proxy.newProxyInstance(types[0].getClassLoader(), types, counter);
      KeyFilter filter = new KeyFilter(counted, pool, new Object(), store::write, true);

      for (int period = 0; period < 3; period++) {
        assertThat(filter.provesAbsence(createKey(0))).isFalse();
        loader.submit(() -> {}).get();
        filter.releaseIfIdle();
      }

      assertThat(cursorCount).hasValue(1);
    }
  }

  @Test
  void fullHashFilterHasFewFalsePositives() {
    HashFilter filter = new HashFilter(100_000);
    Random random = new Random(1);
    random.ints(filter.getCapacity()).forEach(filter::add);
    assertThat(random.ints(100_000).filter(filter::mayContain).count()).isLessThan(1500);
  }

  private static FileStorageEngine openEngine(Path dataDirectory) {
    return new FileStorageEngine(dataDirectory, MEMORY_BUDGET_BYTES, key -> key[0] == 7);
  }

  private static void assertKeys(BufferedStore store, int keyCount) {
    while (!store.hasLoadedKeyFilter()) {
      assertThat(store.get(createKey(0))).isNotNull();
      LockSupport.parkNanos(1_000_000);
    }
    assertThat(
            IntStream.range(0, 2 * keyCount)
                .filter(number -> store.get(createKey(number)) != null)
                .toArray())
        .isEqualTo(IntStream.range(0, keyCount).toArray());
  }

  private static void putKeys(KeyValueStore store, int from, int to) {
    WriteBatch batch = new WriteBatch();
    IntStream.range(from, to).forEach(number -> batch.put(createKey(number), new byte[1]));
    store.write(batch);
  }

  private static byte[] createKey(int number) {
    return new KeyBuilder(7).addLong(Long.reverse(number)).build();
  }
}

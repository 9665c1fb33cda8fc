package io.nomadtree.server.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nomadtree.server.simulation.MemoryStore;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compares random cursor movements with a sorted set. */
class RangeCursorTest {
  private final Random random = new Random(1);
  private final NavigableSet<byte[]> expectedKeys = new TreeSet<>(Arrays::compareUnsigned);

  @Test
  void findsKeysInRocksDb(@TempDir Path directory) {
    try (FileStorageEngine engine = new FileStorageEngine(directory, 64 << 20, _ -> false)) {
      checkStore(engine.openStore("state"));
    }
  }

  @Test
  void findsKeysInTheSimulatedStore() {
    checkStore(new MemoryStore());
  }

  @Test
  void refusesAShortPrefix() {
    try (RangeCursor cursor = RangeCursor.openWithinPrefix(new MemoryStore())) {
      assertThatThrownBy(() -> cursor.seek(new byte[] {1})).hasMessageContaining("prefix=01");
      assertThatThrownBy(() -> cursor.isWithin(new byte[] {1})).hasMessageContaining("prefix=01");
    }
  }

  private void checkStore(KeyValueStore store) {
    for (int round = 0; round < 30; round++) {
      store.write(createBatch());
      try (RangeCursor allKeys = new RangeCursor(store);
          RangeCursor withinPrefix = RangeCursor.openWithinPrefix(store)) {
        checkMovements(allKeys, 0);
        checkMovements(withinPrefix, KeyValueStore.PREFIX_BYTES);
      }
      store.flush();
    }
  }

  private WriteBatch createBatch() {
    WriteBatch batch = new WriteBatch();
    for (int i = 0; i < 8; i++) {
      byte[] key = Arrays.copyOf(createKey(), random.nextInt(8, 12));
      if (random.nextInt(3) == 0) {
        batch.delete(key);
        expectedKeys.remove(key);
      } else {
        batch.put(key, key);
        expectedKeys.add(key);
      }
    }
    return batch;
  }

  private void checkMovements(RangeCursor cursor, int prefixBytes) {
    byte[] target = createKey();
    cursor.seek(target);
    byte[] expectedKey = expectedKeys.ceiling(target);
    for (int step = 0; step < 2000; step++) {
      byte[] prefix = Arrays.copyOf(target, prefixBytes);
      boolean isFound =
          expectedKey != null
              && expectedKey.length >= prefixBytes
              && Arrays.equals(expectedKey, 0, prefixBytes, prefix, 0, prefixBytes);
      assertThat(cursor.isWithin(prefix)).isEqualTo(isFound);
      if (isFound) {
        assertThat(cursor.getKey()).isEqualTo(expectedKey);
        assertThat(cursor.getValue()).isEqualTo(expectedKey);
      }
      if (isFound && random.nextInt(3) == 0) {
        cursor.next();
        expectedKey = expectedKeys.higher(expectedKey);
        continue;
      }
      target = createKey();
      if (isFound && Arrays.compareUnsigned(target, expectedKey) >= 0 && random.nextBoolean()) {
        cursor.advanceTo(target);
      } else {
        cursor.seek(target);
      }
      expectedKey = expectedKeys.ceiling(target);
    }
  }

  private byte[] createKey() {
    return new KeyBuilder(1).addLong(random.nextInt(8) * 129L).addByte(random.nextInt(8)).build();
  }
}

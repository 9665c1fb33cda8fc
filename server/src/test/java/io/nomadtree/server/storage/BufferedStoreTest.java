package io.nomadtree.server.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares a store with a sorted map, through automatic and explicit flushes. */
class BufferedStoreTest {
  private static final long MEMORY_BUDGET_BYTES = 2 << 20;

  private record View(
      KeyValueStore.Cursor cursor, boolean isPrefixed, TreeMap<byte[], byte[]> expected) {}

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void agreesWithASortedMap(int seed) {
    Random random = new Random(seed);
    TreeMap<byte[], byte[]> expected = new TreeMap<>(Arrays::compareUnsigned);
    try (var engine =
        new FileStorageEngine(directory, MEMORY_BUDGET_BYTES, key -> key.length % 2 == 0)) {
      KeyValueStore store = engine.openStore("state");
      Deque<View> views = new ArrayDeque<>();
      for (int step = 0; step < 1500; step++) {
        store.write(createBatch(random, expected));
        byte[] key = createKey(random);
        assertThat(store.get(key)).isEqualTo(expected.get(key));
        if (random.nextInt(400) == 0) {
          store.flush();
        }
        if (random.nextInt(10) == 0) {
          boolean isPrefixed = random.nextBoolean();
          KeyValueStore.Cursor cursor = isPrefixed ? store.openPrefixCursor() : store.openCursor();
          views.add(new View(cursor, isPrefixed, new TreeMap<>(expected)));
        }
        views.forEach(view -> checkRange(view, createKey(random), 10));
        if (views.size() > 4) {
          views.remove().cursor.close();
        }
      }
    }
    try (var engine =
            new FileStorageEngine(directory, MEMORY_BUDGET_BYTES, key -> key.length % 2 == 0);
        KeyValueStore.Cursor cursor = engine.openStore("state").openCursor()) {
      checkRange(new View(cursor, false, expected), new byte[0], Integer.MAX_VALUE);
    }
  }

  @Test
  void flushConditionHoldsOnceTheEarlierWritesAreInAFile() {
    try (var engine = new FileStorageEngine(directory, 64 << 20, _ -> false)) {
      KeyValueStore store = engine.openStore("state");
      writeNumber(store, 1);
      BooleanSupplier first = store.createFlushCondition();
      assertThat(first.getAsBoolean()).isFalse();

      store.flush();
      writeNumber(store, 2);

      assertThat(first.getAsBoolean()).isTrue();
      assertThat(store.createFlushCondition().getAsBoolean()).isFalse();
    }
  }

  @Test
  void showsReadersOnlyWholeBatches() {
    try (var engine =
        new FileStorageEngine(directory, MEMORY_BUDGET_BYTES, key -> key.length % 2 == 0)) {
      KeyValueStore store = engine.openStore("state");
      writeNumber(store, 0);
      CompletableFuture<Void> writer =
          CompletableFuture.runAsync(
              () -> IntStream.rangeClosed(1, 3000).forEach(number -> writeNumber(store, number)));
      int previous = 0;
      for (boolean isDone = false; !isDone; ) {
        isDone = writer.isDone();
        try (KeyValueStore.Cursor cursor = store.openPrefixCursor()) {
          int number = readNumber(cursor, 0);
          assertThat(number).isGreaterThanOrEqualTo(previous).isEqualTo(readNumber(cursor, 7));
          previous = number;
        }
      }
      assertThat(previous).isEqualTo(3000);
    }
  }

  @Test
  void cursorKeepsItsBufferWhileLaterOnesReuseTheMemoryOfOthers() {
    try (var engine = new FileStorageEngine(directory, 256 << 20, _ -> false)) {
      KeyValueStore store = engine.openStore("state");
      IntStream.range(0, 3000).forEach(number -> writeNumber(store, number));
      try (KeyValueStore.Cursor cursor = store.openCursor()) {
        for (int round = 0; round < 3; round++) {
          store.flush();
          IntStream.range(3000, 8000).forEach(number -> writeNumber(store, number));
          assertThat(readNumber(cursor, 7)).isEqualTo(2999);
        }
      }
      try (KeyValueStore.Cursor cursor = store.openCursor()) {
        assertThat(readNumber(cursor, 7)).isEqualTo(7999);
      }
    }
  }

  @Test
  void flushedCursorSeesTheWritesBeforeItAndKeepsNoBuffer() {
    try (var engine = new FileStorageEngine(directory, MEMORY_BUDGET_BYTES, _ -> true)) {
      KeyValueStore store = engine.openStore("state");
      writeNumber(store, 1);
      assertThat(store.estimateUnflushedBytes()).isPositive();
      try (KeyValueStore.Cursor cursor = store.openFlushedCursor()) {
        writeNumber(store, 2);
        store.flush();
        assertThat(store.estimateUnflushedBytes()).isZero();
        assertThat(readNumber(cursor, 7)).isEqualTo(1);
        cursor.next();
        assertThat(cursor.getKey()).isNull();
      }
    }
  }

  @Test
  void failedFlushRefusesWritesKeepsReadsAndDoesNotBlockOtherStores() throws IOException {
    try (var engine = new FileStorageEngine(directory, MEMORY_BUDGET_BYTES, _ -> false)) {
      KeyValueStore store = engine.openStore("state");
      writeNumber(store, 1);
      store.flush();
      // A flush cannot replace a directory that is not empty.
      Files.createDirectories(directory.resolve("stores/state/buffer.tmp/obstacle"));
      writeNumber(store, 2);
      try (KeyValueStore.Cursor cursor = store.openFlushedCursor()) {
        assertThatThrownBy(() -> readNumber(cursor, 0)).isInstanceOf(StorageException.class);
      }
      assertThatThrownBy(store::flush).isInstanceOf(StorageException.class);
      assertThatThrownBy(() -> writeNumber(store, 3)).isInstanceOf(StorageException.class);
      try (KeyValueStore.Cursor cursor = store.openCursor()) {
        assertThat(readNumber(cursor, 0)).isEqualTo(2);
      }
      KeyValueStore other = engine.openStore("other");
      IntStream.range(0, 3000).forEach(number -> writeNumber(other, number));
    }
    try (var engine = new FileStorageEngine(directory, MEMORY_BUDGET_BYTES, _ -> false);
        KeyValueStore.Cursor cursor = engine.openStore("state").openCursor()) {
      assertThat(readNumber(cursor, 0)).isEqualTo(1);
    }
  }

  @Test
  void writerThatWaitsForMemoryLearnsOfAFailedFlush() throws IOException {
    try (var engine = new FileStorageEngine(directory, MEMORY_BUDGET_BYTES, _ -> false)) {
      KeyValueStore store = engine.openStore("state");
      Files.createDirectories(directory.resolve("stores/state/buffer.tmp/obstacle"));
      assertThatThrownBy(
              () -> IntStream.range(0, 100_000).forEach(number -> writeNumber(store, number)))
          .isInstanceOf(StorageException.class);
    }
  }

  @Test
  void writesNoTombstoneForANewKeyThatIsDeletedBeforeTheFlush() {
    try (var engine = new FileStorageEngine(directory, 64 << 20, _ -> false)) {
      KeyValueStore store = engine.openStore("state");
      WriteBatch batch = new WriteBatch();
      for (long number : new Random(1).longs(20_000).toArray()) {
        batch.putNew(new KeyBuilder(5).addLong(number).build(), ByteString.EMPTY);
        batch.delete(new KeyBuilder(5).addLong(number).build());
      }
      store.write(batch);
      store.flush();
      assertThat(store.estimateBytes(new byte[] {5}, new byte[] {6})).isLessThan(4096);
    }
  }

  @Test
  void deletesOnlyTheRangeFromCompactedFiles() {
    try (var engine = new FileStorageEngine(directory, MEMORY_BUDGET_BYTES, _ -> false)) {
      KeyValueStore store = engine.openStore("state");
      // More flushes than sorted runs are allowed, so the last ones need a compaction.
      for (int number = 0; number < 2 * RocksTuning.MAX_SORTED_RUN_COUNT; number++) {
        writeNumber(store, number);
        store.flush();
      }
      store.deleteRange(new KeyBuilder(1).addLong(1).build(), new KeyBuilder(1).addLong(7).build());
      try (KeyValueStore.Cursor cursor = store.openCursor()) {
        assertThat(readNumber(cursor, 0)).isEqualTo(2 * RocksTuning.MAX_SORTED_RUN_COUNT - 1);
        cursor.next();
        assertThat(cursor.getKey()).isEqualTo(new KeyBuilder(1).addLong(7).build());
      }
    }
  }

  private static void writeNumber(KeyValueStore store, int number) {
    WriteBatch batch = new WriteBatch();
    for (int i = 0; i < 8; i++) {
      batch.put(
          new KeyBuilder(1).addLong(i).build(), ByteBuffer.allocate(300).putInt(number).array());
    }
    store.write(batch);
  }

  private static int readNumber(KeyValueStore.Cursor cursor, int index) {
    cursor.seek(new KeyBuilder(1).addLong(index).build());
    return ByteBuffer.wrap(cursor.getValue()).getInt();
  }

  private static void checkRange(View view, byte[] target, int maxCount) {
    int scopeBytes = view.isPrefixed ? KeyValueStore.PREFIX_BYTES : 0;
    if (target.length < scopeBytes) {
      return;
    }
    view.cursor.seek(target);
    int count = 0;
    for (Map.Entry<byte[], byte[]> entry : view.expected.tailMap(target).entrySet()) {
      byte[] key = entry.getKey();
      if (key.length < scopeBytes || !Arrays.equals(key, 0, scopeBytes, target, 0, scopeBytes)) {
        break;
      }
      assertThat(view.cursor.getKey()).isEqualTo(key);
      assertThat(view.cursor.getValue()).isEqualTo(entry.getValue());
      if (++count == maxCount) {
        return;
      }
      view.cursor.next();
    }
    assertThat(view.cursor.getKey()).isNull();
  }

  private static WriteBatch createBatch(Random random, Map<byte[], byte[]> expected) {
    WriteBatch batch = new WriteBatch();
    for (int count = random.nextInt(20); count > 0; count--) {
      byte[] key = createKey(random);
      if (random.nextInt(4) == 0) {
        batch.delete(key);
        expected.remove(key);
      } else {
        byte[] value = new byte[random.nextInt(2000) == 0 ? 100_000 : random.nextInt(200)];
        random.nextBytes(value);
        if (expected.put(key, value) == null) {
          batch.putNew(key, ByteString.copyFrom(value));
        } else {
          batch.put(key, value);
        }
      }
    }
    return batch;
  }

  /** Returns short keys, keys with a few busy prefixes and keys with many rare ones. */
  private static byte[] createKey(Random random) {
    KeyBuilder key = new KeyBuilder(List.of(0, 1, 2, 254).get(random.nextInt(4)));
    if (random.nextInt(10) > 0) {
      key.addLong(
          random.nextBoolean()
              ? random.nextInt(2) - 1
              : random.nextInt(500) * 0x0101_0101_0101_0101L);
    }
    for (int count = random.nextInt(8); count > 0; count--) {
      key.addByte(random.nextInt(3) - 1);
    }
    return key.build();
  }
}

package io.nomadtree.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IdleCompactorTest {
  private static final byte[] KEY = {1};

  private final IdleCompactor compactor = new IdleCompactor(Runnable::run);
  private final Random random = new Random(1);

  @TempDir private Path directory;

  @Test
  void mergesTheRunsOnlyOnceTheWritesHaveStopped() throws IOException {
    try (var engine = new FileStorageEngine(directory, 64 << 20, _ -> false)) {
      BufferedStore store = (BufferedStore) engine.openStore("store");
      byte[] lastValue = {};
      for (int period = 0; period <= IdleCompactor.IDLE_PERIOD_COUNT; period++) {
        lastValue = writeRun(store);
        compactor.observePeriod(List.of(store));
      }
      assertThat(listTables()).hasSize(IdleCompactor.IDLE_PERIOD_COUNT + 1);

      observeIdlePeriods(store);

      List<Path> merged = listTables();
      assertThat(merged).hasSize(1);
      assertThat(store.get(KEY)).isEqualTo(lastValue);

      writeRun(store);
      observeIdlePeriods(store);
      assertThat(listTables()).as("a small run does not justify a merge").containsAll(merged);
    }
  }

  private void observeIdlePeriods(BufferedStore store) {
    for (int period = 0; period <= IdleCompactor.IDLE_PERIOD_COUNT; period++) {
      compactor.observePeriod(List.of(store));
    }
  }

  private byte[] writeRun(BufferedStore store) {
    byte[] value = new byte[1 << 20];
    random.nextBytes(value);
    WriteBatch batch = new WriteBatch();
    batch.put(KEY, value);
    store.write(batch);
    store.flush();
    return value;
  }

  private List<Path> listTables() throws IOException {
    try (Stream<Path> files = Files.walk(directory)) {
      return files.filter(file -> file.toString().endsWith(".sst")).toList();
    }
  }
}

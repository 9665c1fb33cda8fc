package io.nomadtree.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IdleStoreTest {
  private static final int STORE_COUNT = 8;

  @Test
  void storeWithOneWriteAllocatesLessThan128Kibibytes(@TempDir Path directory) {
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    try (var engine = new FileStorageEngine(directory, 64 << 20, _ -> false)) {
      writeOneKey(engine.openStore("warm-up"));
      long initialBytes = threads.getCurrentThreadAllocatedBytes();
      for (int index = 0; index < STORE_COUNT; index++) {
        writeOneKey(engine.openStore("store-" + index));
      }
      assertThat((threads.getCurrentThreadAllocatedBytes() - initialBytes) / STORE_COUNT)
          .isLessThan(128 << 10);
    }
  }

  private static void writeOneKey(KeyValueStore store) {
    WriteBatch batch = new WriteBatch();
    batch.put(new byte[] {1}, new byte[] {2});
    store.write(batch);
  }
}

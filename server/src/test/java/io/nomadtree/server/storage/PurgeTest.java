package io.nomadtree.server.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.server.runtime.NodeMemory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a purge leaves in the files. The values are too short and too varied to be compressed. */
class PurgeTest {
  private static final String SECRET = "q7Zk2pXw9";

  @TempDir Path directory;

  @Test
  void removesReplacedValuesAndDeletedKeysFromAStore() throws IOException {
    try (FileStorageEngine engine = openEngine()) {
      KeyValueStore store = engine.openStore("state");
      // The manifest names the first and last key of each file.
      store.write(createBatch("\u0001" + SECRET, "", "kept", "value", "replaced", SECRET));
      store.flush();
      KeyValueStore.Cursor cursor = store.openCursor();
      WriteBatch batch = createBatch("replaced", "new");
      batch.delete(toBytes("\u0001" + SECRET));
      store.write(batch);
      assertThat(listFilesWithSecret()).isNotEmpty();

      CompletableFuture<Void> purged = store.purgeFiles();
      cursor.close();
      purged.join();

      assertThat(listFilesWithSecret()).isEmpty();
      assertThat(store.get(toBytes("kept"))).isEqualTo(toBytes("value"));
    }
  }

  @Test
  void removesDeletedValuesFromALogAndItsSpareFiles() throws IOException {
    Path logDirectory = Files.createDirectory(directory.resolve("log"));
    try (SegmentedLog log =
        new SegmentedLog(logDirectory, 4096, Runnable::run, NodeMemory.createUnlimited())) {
      log.commit(createBatch("kept", "value"));
      for (int index = 0; index < 500; index++) {
        log.commit(createBatch("replaced", SECRET + "x".repeat(100)));
      }
      log.commit(createBatch("replaced", "new"));
      assertThat(listFilesWithSecret()).isNotEmpty();

      log.purgeDeleted();

      assertThat(listFilesWithSecret()).isEmpty();
      log.commit(createBatch("later", "value"));
    }
    try (SegmentedLog log =
        new SegmentedLog(logDirectory, 4096, Runnable::run, NodeMemory.createUnlimited())) {
      assertThat(log.hasLostCommits()).isFalse();
      assertThat(log.get(toBytes("kept"))).isEqualTo(toBytes("value"));
      assertThat(log.get(toBytes("replaced"))).isEqualTo(toBytes("new"));
      assertThat(log.get(toBytes("later"))).isEqualTo(toBytes("value"));
    }
  }

  private FileStorageEngine openEngine() {
    return new FileStorageEngine(directory, 64 << 20, _ -> false);
  }

  private static WriteBatch createBatch(String... keysAndValues) {
    WriteBatch batch = new WriteBatch();
    for (int i = 0; i < keysAndValues.length; i += 2) {
      batch.put(toBytes(keysAndValues[i]), toBytes(keysAndValues[i + 1]));
    }
    return batch;
  }

  private static byte[] toBytes(String text) {
    return text.getBytes(ISO_8859_1);
  }

  private List<Path> listFilesWithSecret() throws IOException {
    String hexadecimal = HexFormat.of().withUpperCase().formatHex(toBytes(SECRET));
    List<Path> matches = new ArrayList<>();
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        String content = Files.readString(file, ISO_8859_1);
        if (content.contains(SECRET) || content.contains(hexadecimal)) {
          matches.add(file);
        }
      }
    }
    return matches;
  }
}

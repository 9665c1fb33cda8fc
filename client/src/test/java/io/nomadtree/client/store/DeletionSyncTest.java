package io.nomadtree.client.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** SQLite syncs neither the truncation of a log nor a deletion, so a power loss could undo them. */
class DeletionSyncTest {
  private static final DeviceState STATE = DeviceState.newBuilder().setWatermark(7).build();

  @TempDir Path directory;
  @TempDir Path recordingDirectory;

  @Test
  void purgeSyncsBothLogsAndTheDirectory() throws IOException {
    try (SqliteStore store = SqliteStore.open(directory)) {
      store.applyDownload(STATE, List.of(), /* clearsReplica= */ true);

      assertThat(listSyncedPaths(store::purgeFiles))
          .contains(
              directory.toString(), directory.resolve(SqliteStore.FILE_NAME + "-wal").toString())
          .anyMatch(path -> path.matches(".*replica-\\d+\\.sqlite-wal"));
    }
  }

  @Test
  void erasureOfTheReplicaSyncsTheDirectory() throws IOException {
    try (SqliteStore store = SqliteStore.open(directory)) {
      store.applyDownload(STATE, List.of(), /* clearsReplica= */ true);

      assertThat(listSyncedPaths(() -> store.eraseReplica(DeviceState.getDefaultInstance())))
          .contains(directory.toString());
    }
  }

  private List<String> listSyncedPaths(Runnable action) throws IOException {
    Path file = recordingDirectory.resolve("syncs.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      action.run();
      recording.stop();
      recording.dump(file);
    }
    return RecordingFile.readAllEvents(file).stream()
        .map(event -> event.getString("path"))
        .collect(Collectors.toList());
  }
}

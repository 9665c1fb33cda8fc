package io.nomadtree.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.server.objectstore.DirectoryObjectStore;
import io.nomadtree.server.objectstore.ObjectStore;
import io.nomadtree.server.shard.Epochs;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

final class AttachmentBackupTest {
  @TempDir Path directory;

  @Test
  void recordsInTheManifestThatTheArchiveWasDown() throws IOException {
    List<String> losses;
    try (ObjectStore unmounted = new DirectoryObjectStore(directory.resolve("unmounted"))) {
      losses =
          new AttachmentBackup(new CommandLine(new BackupCommand())).backUp(unmounted, directory);
    }
    Manifest.create(1, Instant.EPOCH, 0, Epochs.INITIAL)
        .withAttachments(AttachmentList.write(directory, losses))
        .write(directory);

    assertThat(Manifest.read(directory).findLosses(directory))
        .singleElement()
        .asString()
        .contains("has ended early", "does not exist");
  }
}

package io.nomadtree.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nomadtree.server.runtime.JsonFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataDirectoryTest {
  private final ClusterLayout layout = Ports.createLayout(List.of("a", "b", "c"), 7400, 6, 3);
  @TempDir Path directory;

  @Test
  void acceptsItsNodeAfterHostsChange() throws IOException {
    openAndClose(layout, 1);
    var movedNodes = Ports.createLayout(List.of("x", "y", "z"), 9000, 6, 3).nodes();

    assertThatCode(() -> openAndClose(new ClusterLayout(layout.id(), 6, 3, movedNodes), 1))
        .doesNotThrowAnyException();
  }

  @Test
  void rejectsAnotherNodeClusterOrShardCount() throws IOException {
    openAndClose(layout, 1);

    assertThatThrownBy(() -> openAndClose(layout, 2))
        .hasMessageContainingAll("belongs to node 1", "not to node 2");
    assertThatThrownBy(() -> openAndClose(new ClusterLayout("other", 6, 3, layout.nodes()), 1))
        .hasMessageContaining("cluster other");
    assertThatThrownBy(() -> openAndClose(new ClusterLayout(layout.id(), 7, 3, layout.nodes()), 1))
        .hasMessageContainingAll("6 shards", "7 shards");
  }

  @Test
  void rejectsOtherCopysets() throws IOException {
    ClusterLayout large = Ports.createLayout(Collections.nCopies(6, "a"), 7400, 6, 3);
    openAndClose(large, 1);

    assertThatThrownBy(() -> openAndClose(new ClusterLayout(large.id(), 6, 3, large.nodes()), 1))
        .hasMessageContaining("in the copysets [[1, 2, 3], [4, 5, 6]]");
    assertThatThrownBy(
            () ->
                new ClusterLayout(
                    large.id(), 6, 3, large.nodes(), List.of(List.of(1, 2, 3), List.of(3, 4, 5))))
        .hasMessageContaining("each node ID from 1 to 6 once");
  }

  @Test
  void rejectsLaterFormat() throws IOException {
    Files.writeString(directory.resolve("identity.json"), "{\"formatVersion\":7,\"zone\":\"a\"}");

    assertThatThrownBy(() -> openAndClose(layout, 1))
        .hasMessageContainingAll("format version 7", "versions 1 to 6");
  }

  @Test
  void upgradesOwnDirectoryOfVersion1() throws IOException {
    openAndClose(layout, 1);
    Path file = directory.resolve("identity.json");
    String owner = JsonFiles.read(file, DataDirectory.Identity.class).owner();
    JsonFiles.write(file, new DataDirectory.Identity(1, owner));

    assertThatThrownBy(() -> openAndClose(layout, 2)).hasMessageContaining("belongs to node 1");
    assertThat(JsonFiles.read(file, DataDirectory.Identity.class).formatVersion()).isEqualTo(1);
    openAndClose(layout, 1);
    assertThat(JsonFiles.read(file, DataDirectory.Identity.class))
        .isEqualTo(new DataDirectory.Identity(6, owner));
  }

  @Test
  void leavesForeignFilesAlone() throws IOException {
    Files.writeString(directory.resolve("notes.txt"), "notes");

    assertThatThrownBy(() -> openAndClose(layout, 1)).hasMessageContaining("has files but no");
    assertThat(directory.resolve("notes.txt")).hasContent("notes");
  }

  private void openAndClose(ClusterLayout cluster, int nodeId) throws IOException {
    DataDirectory.open(directory, cluster, nodeId, Duration.ZERO).close();
  }
}

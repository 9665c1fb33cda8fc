package io.nomadtree.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.server.archive.ArchiveNames;
import io.nomadtree.server.archive.MoveMarkers;
import io.nomadtree.server.objectstore.ObjectStoreLocation;
import io.nomadtree.server.proto.ArchiveIdentity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ArchiveLocationsTest {
  private static final int NODE_ID = 2;
  private static final ArchiveIdentity IDENTITY =
      ArchiveIdentity.newBuilder().setEpoch(1).setClusterId(7).setArchiveId(9).build();
  private static final String MARKER = MoveMarkers.getName(IDENTITY, NODE_ID);

  @TempDir Path directory;

  @Test
  void marksTheFormerLocationUntilTheNodeReturns() throws Exception {
    Path first = createArchive("first");
    Path second = createArchive("second");
    runNode(first);
    assertThat(first.resolve(MARKER)).doesNotExist();

    runNode(second);
    assertThat(first.resolve(MARKER)).exists();

    runNode(first);
    assertThat(first.resolve(MARKER)).doesNotExist();
    assertThat(second.resolve(MARKER)).exists();
  }

  @Test
  void marksALocationThatWasDownWhenTheArchiveWasTurnedOff() throws Exception {
    Path archive = createArchive("archive");
    runNode(archive);
    Path hidden = Files.move(archive, directory.resolve("hidden"));
    assertThat(runNode(null)).contains("does not exist");
    Files.move(hidden, archive);

    assertThat(runNode(null)).isNull();

    assertThat(archive.resolve(MARKER)).exists();
  }

  @Test
  void leavesNoMarkerInOneStoreWithTwoPaths() throws Exception {
    Path archive = createArchive("archive");
    runNode(archive);

    runNode(Files.createSymbolicLink(directory.resolve("link"), archive));

    assertThat(archive.resolve(MARKER)).doesNotExist();
  }

  private Path createArchive(String name) throws IOException {
    Path archive = directory.resolve(name);
    Files.createDirectories(archive.resolve(ArchiveNames.getEpochDirectory(1)));
    Files.createFile(archive.resolve(ArchiveNames.getHeaderName(1)));
    return archive;
  }

  private @Nullable String runNode(@Nullable Path archive) throws Exception {
    ObjectStoreLocation location =
        archive == null ? null : ObjectStoreLocation.ofDirectory(archive);
    try (ArchiveLocations locations =
        new ArchiveLocations(directory.resolve("data"), NODE_ID, location)) {
      return locations.updateMarkers(() -> CompletableFuture.completedFuture(IDENTITY));
    }
  }
}

package io.nomadtree.integration.faults;

import io.nomadtree.server.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Stream;

/** Runs the nodes of a cluster under libfaketime, each with its own wall clock. */
final class FakeClocks {
  /** Relative to a node's working directory, which also holds its log. */
  private static final String OFFSET_FILE_NAME = "faketime";

  private final LocalCluster cluster;

  /** The clocks apply to the nodes that start from now on. */
  FakeClocks(LocalCluster cluster) throws IOException {
    this.cluster = cluster;
    setAllOffsets(Duration.ZERO);
    cluster.setNodeEnvironment(
        Map.of(
            "LD_PRELOAD", findLibrary().toString(),
            "FAKETIME_TIMESTAMP_FILE", OFFSET_FILE_NAME,
            "FAKETIME_NO_CACHE", "1",
            "FAKETIME_DONT_FAKE_MONOTONIC", "1",
            "FAKETIME_FORCE_MONOTONIC_FIX", "0"));
  }

  void setOffset(int nodeId, Duration offset) throws IOException {
    Path file = cluster.getLogFile(nodeId).resolveSibling(OFFSET_FILE_NAME);
    Path partial = file.resolveSibling(OFFSET_FILE_NAME + ".partial");
    Files.writeString(partial, "%+d%n".formatted(offset.toSeconds()));
    Files.move(partial, file, StandardCopyOption.ATOMIC_MOVE);
  }

  void setAllOffsets(Duration offset) throws IOException {
    for (int nodeId : cluster.getNodeIds()) {
      setOffset(nodeId, offset);
    }
  }

  private static Path findLibrary() throws IOException {
    try (Stream<Path> architectures = Files.list(Path.of("/usr/lib"))) {
      return Stream.concat(Stream.of(Path.of("/usr/lib")), architectures)
          .map(parent -> parent.resolve("faketime/libfaketimeMT.so.1"))
          .filter(Files::exists)
          .findFirst()
          .orElseThrow(() -> new IOException("install the package libfaketime"));
    }
  }
}

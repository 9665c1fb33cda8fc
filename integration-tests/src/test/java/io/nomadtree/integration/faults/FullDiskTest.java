package io.nomadtree.integration.faults;

import static io.nomadtree.integration.faults.Conditions.waitUntil;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.nomadtree.server.storage.DiskFaults;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Fills small file systems under the data directories. It is skipped if it cannot mount one. */
final class FullDiskTest extends FaultTestBase {
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void nodeStopsOnFullDiskAndRecoversOnceThereIsSpace(int fullNodeCount) throws Exception {
    List<Integer> fullNodeIds = cluster.getNodeIds().subList(0, fullNodeCount);
    for (int nodeId : fullNodeIds) {
      moveToSmallFileSystem(nodeId);
    }
    DeviceLoad load = startLoad();

    fillDisksUntilExit(fullNodeIds);
    if (fullNodeCount == 1) {
      load.awaitProgress();
    } else {
      waitUntil("no shard can commit", () -> !cluster.getStatus().isServing());
    }

    for (int nodeId : fullNodeIds) {
      restartOnFullDisk(nodeId);
      cluster.killNode(nodeId);
      Files.delete(getFillerFile(nodeId));
      assertThat(cluster.getDataDirectory(nodeId).resolve("quarantine")).doesNotExist();
    }
    cluster.startMissingNodes();
    awaitPreferredLeaders();
    load.awaitProgress();

    // Only beside a majority does a restarted node receive entries to write.
    int nodeId = fullNodeIds.getFirst();
    cluster.killNode(nodeId);
    Files.delete(cluster.getLogFile(nodeId));
    restartOnFullDisk(nodeId);
    fillDisksUntilExit(List.of(nodeId));
    assertThat(cluster.getDataDirectory(nodeId).resolve("quarantine")).doesNotExist();
    Files.delete(getFillerFile(nodeId));
    cluster.startNode(nodeId);
    awaitPreferredLeaders();
    load.awaitProgress();
  }

  /** A node can free space by itself. One that is left without a majority writes nothing. */
  private void fillDisksUntilExit(List<Integer> nodeIds) throws Exception {
    waitUntil(
        "most of the nodes " + nodeIds + " exit",
        () -> {
          nodeIds.forEach(nodeId -> fillFileSystem(getFillerFile(nodeId)));
          return listExitedNodes(nodeIds).size() > nodeIds.size() / 2;
        });
    assertThat(listExitedNodes(nodeIds))
        .allSatisfy(
            nodeId ->
                assertThat(cluster.getLogFile(nodeId))
                    .content()
                    .contains("No space left on device"));
  }

  private List<Integer> listExitedNodes(List<Integer> nodeIds) throws IOException {
    List<Integer> exitedIds = new ArrayList<>();
    for (int nodeId : nodeIds) {
      if (!cluster.isRunning(nodeId)) {
        exitedIds.add(nodeId);
      }
    }
    return exitedIds;
  }

  /** Does what a service manager does. The node must not mistake the error for corruption. */
  private void restartOnFullDisk(int nodeId) throws IOException {
    cluster.killNode(nodeId);
    fillFileSystem(getFillerFile(nodeId));
    // A start can succeed on space that it frees itself, but can fail for no other reason.
    try {
      cluster.startNode(nodeId);
    } catch (IOException e) {
      assertThat(e).hasMessageContaining("No space left on device");
    }
  }

  private void moveToSmallFileSystem(int nodeId) throws Exception {
    Path data = cluster.getDataDirectory(nodeId);
    Path mountPoint = Files.createDirectory(directory.resolve("disk-" + nodeId));
    assumeTrue(
        runCommand("mount", "-t", "tmpfs", "-o", "size=32m", "tmpfs", mountPoint.toString()),
        "mounting a tmpfs needs root");
    closeAfterTest(() -> runCommand("umount", "--lazy", mountPoint.toString()));
    cluster.stopNode(nodeId);
    DiskFaults.copyDirectory(data, mountPoint.resolve("data"));
    Files.move(data, directory.resolve("old-data-" + nodeId));
    Files.createSymbolicLink(data, mountPoint.resolve("data"));
    cluster.startNode(nodeId);
  }

  private Path getFillerFile(int nodeId) {
    return directory.resolve("disk-" + nodeId).resolve("filler");
  }

  private static void fillFileSystem(Path file) {
    assertThatThrownBy(() -> Files.write(file, new byte[32 << 20], CREATE, APPEND))
        .hasMessageContaining("No space left on device");
  }

  private static boolean runCommand(String... command) throws InterruptedException {
    try {
      return new ProcessBuilder(command).start().waitFor() == 0;
    } catch (IOException commandNotFound) {
      return false;
    }
  }
}

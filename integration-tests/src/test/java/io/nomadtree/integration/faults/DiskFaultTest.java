package io.nomadtree.integration.faults;

import static io.nomadtree.integration.faults.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.server.storage.DiskFaults;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.EnumSource.Mode;

/** Restarts a node on a disk that has lost or damaged what the node acknowledged. */
final class DiskFaultTest extends FaultTestBase {
  private static final int DAMAGED_NODE_ID = 2;

  enum Damage {
    EMPTY_DISK,
    OLD_DISK,
    /** Nothing on the machine shows that the disk is old. */
    OLD_DISK_AFTER_REBOOT,
    TORN_LOG_TAIL,
    CORRUPT_LOG,
    CORRUPT_DATA_FILES,
    MISSING_MANIFESTS
  }

  @ParameterizedTest
  @EnumSource
  void replicaRecoversUnderLoadAndLeadsAgain(Damage damage) throws Exception {
    DeviceLoad load = startLoad();
    Path backup = copyDataDirectory();
    load.awaitProgress();

    cluster.killNode(DAMAGED_NODE_ID);
    applyDamage(damage, backup);
    cluster.startNode(DAMAGED_NODE_ID);
    awaitPreferredLeaders();
    office.readSnapshot(ReadRequest.newBuilder().setPath("/"));

    if (damage == Damage.CORRUPT_DATA_FILES || damage == Damage.MISSING_MANIFESTS) {
      assertThat(cluster.getDataDirectory(DAMAGED_NODE_ID).resolve("quarantine"))
          .isNotEmptyDirectory();
    }

    // Every shard now needs the recovered replica for its majority.
    cluster.killNode(1);
    load.awaitProgress();
    cluster.startNode(1);
  }

  /** Plain Raft would let nodes 2 and 3 elect a leader that lacks the commit. */
  @ParameterizedTest
  @EnumSource(
      mode = Mode.EXCLUDE,
      names = {"CORRUPT_DATA_FILES", "MISSING_MANIFESTS"})
  void shardWaitsForTheOnlyOtherHolderOfCommit(Damage damage) throws Exception {
    RecordedDevice rep = openRep("rep", 1);
    Path backup = copyDataDirectory();
    cluster.killNode(3);
    rep.commit(SalesTree.createThreeShardOrder(1));

    killAllNodes();
    applyDamage(damage, backup);
    cluster.startNode(DAMAGED_NODE_ID);
    cluster.startNode(3);

    assertSyncStalls(office);
    assertThat(cluster.getStatus().listProblems())
        .contains("shard 1 has no leader")
        .anyMatch(problem -> problem.matches("shard 1 on node 2 waits for .*nodes \\[1].*"));

    cluster.startNode(1);
    office.sync();
    assertThat(office.readDecimal("/key-account", "orderCount")).isOne();
  }

  @Test
  void clusterWaitsForItsVolumesAfterAllMachinesRebootWithoutThem() throws Exception {
    openRep("rep", 1).commit(SalesTree.createThreeShardOrder(1));
    killAllNodes();
    for (int nodeId : cluster.getNodeIds()) {
      Files.move(cluster.getDataDirectory(nodeId), directory.resolve("volume-" + nodeId));
      clearSharedMemory(nodeId);
    }

    cluster.startMissingNodes();
    waitUntil(
        "shard 1 reports the loss",
        () ->
            cluster
                .getStatus()
                .listProblems()
                .toString()
                .contains("shard 1 on node 1 waits for the data of nodes [1, 2, 3]"));

    killAllNodes();
    for (int nodeId : cluster.getNodeIds()) {
      Files.move(cluster.getDataDirectory(nodeId), directory.resolve("empty-" + nodeId));
      Files.move(directory.resolve("volume-" + nodeId), cluster.getDataDirectory(nodeId));
    }
    cluster.startMissingNodes();
    office.sync();
    assertThat(office.readDecimal("/key-account", "orderCount")).isOne();
  }

  @Test
  void continuesAfterCleanRebootsWhileOneNodeIsDead() throws Exception {
    DeviceLoad load = startLoad();
    cluster.killNode(3);
    load.awaitProgress();

    for (int nodeId : List.of(2, 1)) {
      cluster.stopNode(nodeId);
      clearSharedMemory(nodeId);
      cluster.startNode(nodeId);
      load.awaitProgress();
    }

    cluster.startNode(3);
  }

  /** Copies the directory after a graceful stop, which also writes the data files. */
  private Path copyDataDirectory() throws IOException {
    Path backup = directory.resolve("backup");
    cluster.stopNode(DAMAGED_NODE_ID);
    DiskFaults.copyDirectory(cluster.getDataDirectory(DAMAGED_NODE_ID), backup);
    cluster.startNode(DAMAGED_NODE_ID);
    cluster.awaitHealthy();
    return backup;
  }

  private void applyDamage(Damage damage, Path backup) throws IOException {
    Path data = cluster.getDataDirectory(DAMAGED_NODE_ID);
    Path log = data.resolve("stores/log");
    switch (damage) {
      case EMPTY_DISK -> Files.move(data, directory.resolve("lost"));
      case OLD_DISK -> {
        applyDamage(Damage.EMPTY_DISK, backup);
        Files.move(backup, data);
      }
      case OLD_DISK_AFTER_REBOOT -> {
        applyDamage(Damage.OLD_DISK, backup);
        clearSharedMemory(DAMAGED_NODE_ID);
      }
      case TORN_LOG_TAIL -> DiskFaults.truncateFile(DiskFaults.trimLastSegment(log), 1001);
      case CORRUPT_LOG -> DiskFaults.corruptFile(DiskFaults.trimLastSegment(log));
      case CORRUPT_DATA_FILES -> {
        for (Path store : listStateStores(data)) {
          DiskFaults.corruptFile(DiskFaults.findLargestFile(store, ".sst"));
        }
      }
      case MISSING_MANIFESTS -> {
        for (Path store : listStateStores(data)) {
          DiskFaults.deleteFiles(store, "MANIFEST-*");
        }
      }
    }
  }

  private static List<Path> listStateStores(Path dataDirectory) throws IOException {
    try (Stream<Path> stores = Files.list(dataDirectory.resolve("stores"))) {
      return stores.filter(path -> !path.endsWith("log")).toList();
    }
  }
}

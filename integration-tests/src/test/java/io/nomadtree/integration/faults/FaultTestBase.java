package io.nomadtree.integration.faults;

import static io.nomadtree.integration.faults.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.nomadtree.client.store.DeviceStore;
import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.client.sync.SyncResult;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.UpdateDeviceRequest;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.api.ApiLimits;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.cluster.AdminClient;
import io.nomadtree.server.cluster.ClusterDirectory;
import io.nomadtree.server.cluster.ClusterStatus;
import io.nomadtree.server.cluster.LocalCluster;
import io.nomadtree.server.cluster.LocalClusterOptions;
import io.nomadtree.server.node.ClusterLayout;
import io.nomadtree.server.node.NodeTuning;
import io.nomadtree.server.node.Ports;
import io.nomadtree.server.rpc.ShardMap;
import io.nomadtree.server.runtime.JsonFiles;
import io.nomadtree.server.storage.SharedMemoryMarker;
import io.nomadtree.simulator.checker.CheckResult;
import io.nomadtree.simulator.checker.HistoryChecker;
import io.nomadtree.simulator.checker.HistoryFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Gives each test its own cluster of node processes with the {@link SalesTree}. After the test it
 * drains every outbox, reads the whole tree, and checks the history against all promises. The
 * directory of a failed test is kept, with the nodes' logs and the history.
 */
abstract class FaultTestBase {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  ClusterLayout layout;
  LocalCluster cluster;
  PeerProxy network;

  /** An administrator that carries the whole tree. */
  RecordedDevice office;

  private final List<RecordedDevice> openDevices = new CopyOnWriteArrayList<>();
  private final List<DeviceLoad> loads = new ArrayList<>();
  private final List<AutoCloseable> resources = new ArrayList<>();
  private HistoryFile history;

  /** Returns the number of nodes, and of shards. Node N is the preferred leader of shard N. */
  int getNodeCount() {
    return 3;
  }

  NodeTuning getTuning(TestInfo test) {
    return NodeTuning.DEFAULT;
  }

  ApiLimits getLimits() {
    return ApiLimits.createDefault();
  }

  @BeforeEach
  final void startCluster(TestInfo test) throws Exception {
    layout = createLayout(getNodeCount());
    network = new PeerProxy(layout);
    ClusterDirectory files =
        ClusterDirectory.create(directory.resolve("cluster"), layout, false, null, getTuning(test));
    for (int nodeId : layout.listNodeIds()) {
      Path file = files.getConfigurationFile(nodeId);
      ObjectNode configuration = JsonFiles.read(file, ObjectNode.class);
      configuration.putPOJO("cluster", network.redirectPeers(layout, nodeId));
      JsonFiles.write(file, configuration.putPOJO("limits", getLimits()));
    }
    cluster =
        LocalCluster.start(files.path(), LocalClusterOptions.createDefault().withShardCount(6));
    cluster.awaitHealthy();
    history = HistoryFile.create(createHistoryPath("test"));
    office = openDevice("office", Principal.createAdministrator("office"), new MemoryStore());
    office.sync("/");
    ShardMap shardMap = cluster.getShardMap();
    office.commit(transaction -> SalesTree.insertNodes(transaction, shardMap));
  }

  @AfterEach
  final void checkHistory() throws Exception {
    try (var _ = network;
        var _ = cluster;
        var _ = history) {
      for (DeviceLoad load : loads) {
        load.stop();
      }
      assertThat(cluster.getNodeIds()).as("running nodes").allMatch(this::isRunning);
      openDevices.forEach(RecordedDevice::sync);
      office.readSnapshot(ReadRequest.newBuilder().setPath("/"));
      waitUntil("no attempt is left prepared", () -> countPreparedAttempts() == 0);
    } finally {
      openDevices.forEach(RecordedDevice::close);
      for (AutoCloseable resource : resources) {
        resource.close();
      }
    }
    try (Stream<Path> files = Files.list(directory)) {
      CheckResult result =
          HistoryChecker.checkFiles(
              files.filter(file -> file.toString().endsWith(".history")).toList());
      assertThat(result.isPassed()).as(result.formatSummary()).isTrue();
      assertThat(result.counts().get("finalSnapshotsOfWholeTree")).isPositive();
    }
  }

  /** Closes {@code resource} after the nodes have stopped. */
  final void closeAfterTest(AutoCloseable resource) {
    resources.add(resource);
  }

  /** Returns the path for the history of one process, which the final check includes. */
  final Path createHistoryPath(String processName) {
    return directory.resolve(processName + ".history");
  }

  final RecordedDevice openDevice(String name, Principal principal, DeviceStore store) {
    RecordedDevice device =
        new RecordedDevice(
            name, store, history, principal, issueToken(principal), cluster.getUrls());
    openDevices.add(device);
    return device;
  }

  /** Closes a device, which then takes no part in the final sync. */
  final void closeDevice(RecordedDevice device) {
    openDevices.remove(device);
    device.close();
  }

  /** Returns a synced rep whose home is the shard of its territory. */
  final RecordedDevice openRep(String name, int territoryId) {
    return openRep(name, territoryId, new MemoryStore());
  }

  final RecordedDevice openRep(String name, int territoryId, DeviceStore store) {
    RecordedDevice rep = openDevice(name, SalesTree.createRep(name, territoryId), store);
    rep.sync("/territory-" + territoryId, "/key-account", "/prices", "/stock");
    return rep;
  }

  final String issueToken(Principal principal) {
    return cluster.getTokenIssuer().issueToken(principal, Duration.ofHours(1));
  }

  /** Starts three reps for each territory, and a clerk. They work until the test ends. */
  final DeviceLoad startLoad() throws Exception {
    DeviceLoad load = new DeviceLoad();
    loads.add(load);
    for (int i = 0; i < 3 * getNodeCount(); i++) {
      int territoryId = 1 + (i % getNodeCount());
      load.addRep(openRep("load-rep-" + i, territoryId), territoryId);
    }
    RecordedDevice clerk =
        openDevice("load-clerk", Principal.createAdministrator("load-clerk"), new MemoryStore());
    clerk.sync("/");
    load.addClerk(clerk, getNodeCount());
    load.awaitProgress();
    return load;
  }

  /** Starts further nodes, whose connections do not pass through {@link #network}. */
  final void addNodes(int count) throws IOException {
    List<Integer> nodeIds = new ArrayList<>();
    while (nodeIds.size() < count) {
      ClusterDirectory files = ClusterDirectory.open(directory.resolve("cluster"));
      nodeIds.add(
          files.addNode("127.0.0.1", "", createLayout(1).findMember(1).apiPort(), null).nodeId());
    }
    cluster.startAddedNodes(nodeIds);
    openDevices.forEach(device -> device.setUrls(cluster.getUrls()));
  }

  final void killAllNodes() throws IOException {
    for (int nodeId : cluster.getNodeIds()) {
      cluster.getPid(nodeId).stream()
          .mapToObj(ProcessHandle::of)
          .forEach(process -> process.ifPresent(ProcessHandle::destroyForcibly));
    }
    for (int nodeId : cluster.getNodeIds()) {
      cluster.killNode(nodeId);
    }
  }

  /** Removes what a reboot removes from the machine of a stopped node. */
  final void clearSharedMemory(int nodeId) {
    SharedMemoryMarker.delete(layout.formatMarkerName(nodeId));
  }

  final void updateDevice(String subject, UpdateDeviceRequest.Action action) throws IOException {
    new AdminClient(cluster.getEndpoint())
        .updateDevice(
            UpdateDeviceRequest.newBuilder().setSubject(subject).setAction(action).build());
  }

  /** Waits until every replica votes and node N leads shard N, so that it answers from its disk. */
  final void awaitPreferredLeaders() throws Exception {
    cluster.awaitHealthy();
    for (int shardId : cluster.getNodeIds()) {
      waitUntil("node " + shardId + " leads", () -> cluster.findLeader(shardId) == shardId);
    }
  }

  final long countPreparedAttempts() throws IOException {
    return cluster.getStatus().shards().stream()
        .flatMap(shard -> shard.replicas().stream())
        .mapToLong(ClusterStatus.Replica::preparedAttemptCount)
        .sum();
  }

  /** Asserts that a sync gets no verdict within a time that exceeds an election. */
  static void assertSyncStalls(RecordedDevice device) {
    SyncResult result = device.attemptSync(Duration.ofSeconds(4));
    assertThat(result.verdicts()).isEmpty();
    assertThat(result.isComplete()).isFalse();
  }

  static void assertAllCommitted(List<Verdict> verdicts, int expectedCount) {
    assertThat(verdicts)
        .hasSize(expectedCount)
        .allMatch(verdict -> verdict.getStatus() == VerdictStatus.COMMITTED);
  }

  static void assertFailsWith(ErrorCode expectedCode, ThrowingCallable request) {
    assertThatExceptionOfType(NomadtreeException.class)
        .isThrownBy(request)
        .satisfies(error -> assertThat(error.getCode()).as("%s", error).isEqualTo(expectedCode));
  }

  /** Runs {@code task} on a new thread. */
  static <T> Future<T> startTask(Callable<T> task) {
    FutureTask<T> future = new FutureTask<>(task);
    Thread.ofPlatform().daemon().start(future);
    return future;
  }

  static ClusterLayout createLayout(int nodeCount) throws IOException {
    List<String> hosts = Collections.nCopies(nodeCount, "127.0.0.1");
    return Ports.createLayout(hosts, Ports.findFreeBasePort(nodeCount), nodeCount, 3);
  }

  private boolean isRunning(int nodeId) {
    try {
      return cluster.isRunning(nodeId);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

package io.nomadtree.integration.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.protocol.Verdict;
import java.util.List;
import java.util.concurrent.Future;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Kills, pauses and cuts off nodes under load. */
final class NodeFaultTest extends FaultTestBase {
  private DeviceLoad load;

  @BeforeEach
  void startDevices() throws Exception {
    load = startLoad();
  }

  @Test
  void continuesWhileEachNodeInTurnIsKilled() throws Exception {
    for (int nodeId : cluster.getNodeIds()) {
      cluster.killNode(nodeId);
      load.awaitProgress();
      cluster.startNode(nodeId);
      cluster.awaitHealthy();
    }
    load.awaitProgress();
  }

  @Test
  void pausedLeaderGivesNoStaleAnswerWhenItResumes() throws Exception {
    int leaderNodeId = cluster.findLeader(1);
    RecordedDevice rep = openRep("rep", 1);
    rep.setUrls(List.of(cluster.getUrl(leaderNodeId)));

    cluster.pauseNode(leaderNodeId);
    office.commit(SalesTree.createEdit("/territory-1/account-0", "credit", 5));
    load.awaitProgress();
    // The deposed leader finds the request in its socket, and no news of its successor.
    Future<List<Verdict>> sync = startTask(rep::sync);
    try (var _ = network.dropMessages(message -> message.receiverNodeId() == leaderNodeId)) {
      cluster.resumeNode(leaderNodeId);
      load.awaitProgress();
    }

    sync.get();
    assertThat(rep.readDecimal("/territory-1/account-0", "credit")).isEqualByComparingTo("5");
    load.awaitProgress();
  }

  @Test
  void isolatedLeaderNeitherCommitsNorServesStaleData() throws Exception {
    int leaderNodeId = cluster.findLeader(1);
    RecordedDevice writer = openRep("writer", 1);
    RecordedDevice reader = openRep("reader", 1);
    reader.sync("/territory-1");
    writer.setUrls(List.of(cluster.getUrl(leaderNodeId)));
    reader.setUrls(List.of(cluster.getUrl(leaderNodeId)));
    writer.transact(SalesTree.createEdit("/territory-1/account-1", "credit", 7));

    network.isolateNodes(leaderNodeId);
    Future<List<Verdict>> write = startTask(writer::sync);
    office.commit(SalesTree.createEdit("/territory-1/account-0", "credit", 5));
    assertSyncStalls(reader);
    load.awaitProgress();
    assertThat(writer.getSdk().getPendingTransactions()).hasSize(1);
    network.healPartition();

    assertAllCommitted(write.get(), 1);
    load.awaitProgress();
  }

  @Test
  void continuesWhileLeaderCanSendButNotReceive() throws Exception {
    int leaderNodeId = cluster.findLeader(1);
    try (var _ = network.dropMessages(message -> message.receiverNodeId() == leaderNodeId)) {
      load.awaitProgress();
    }
    load.awaitProgress();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recoversByItselfAfterAllNodesAreKilled(boolean isReboot) throws Exception {
    killAllNodes();
    if (isReboot) {
      cluster.getNodeIds().forEach(this::clearSharedMemory);
    }
    cluster.startMissingNodes();
    load.awaitProgress();
  }
}

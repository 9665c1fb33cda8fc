package io.nomadtree.integration.faults;

import static io.nomadtree.integration.faults.Conditions.waitUntil;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Placement;
import io.nomadtree.protocol.DrainNodeRequest;
import io.nomadtree.protocol.SplitShardRequest;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.node.NodeTuning;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.function.Executable;

/**
 * Kills and pauses nodes and empties their disks while shards split and move, history is pruned,
 * write buffers are flushed and a {@link FeedFollower} and an {@link OfficeAuditor} use the back
 * office. {@code -DfaultCount} makes the run longer.
 */
final class CombinedFaultTest extends FaultTestBase {
  private static final int FAULT_COUNT = Integer.getInteger("faultCount", 4);

  private final Random random = new Random(Long.getLong("faultSeed", 1));
  private OfficeClient client;
  private volatile boolean isStopped;

  @Override
  NodeTuning getTuning(TestInfo test) {
    return new NodeTuning(Duration.ofSeconds(1), null, 64, 64, null);
  }

  @Test
  void keepsEveryPromiseOfSyncsAndBackOffice() throws Exception {
    client = new OfficeClient(cluster.getUrls());
    FeedFollower follower = new FeedFollower(client, cluster.getAdministratorToken());
    office.commit(
        transaction -> transaction.insert(NodeId.ROOT, "bulk", Map.of(), Placement.SPREAD));
    DeviceLoad load = startLoad();
    for (int i = 0; i < 4; i++) {
      load.addRandomWorker(openAdministrator("random-" + i));
    }
    load.addBulkWriter(openAdministrator("bulk"));
    OfficeAuditor auditor =
        new OfficeAuditor(client, this::issueToken, openAdministrator("auditor"));
    Future<?> following = repeatUntilStopped(follower::readPage);
    Future<?> auditing = repeatUntilStopped(auditor::auditInterval);

    try {
      for (int round = 0;
          round < FAULT_COUNT && !auditing.isDone() && !following.isDone();
          round++) {
        changeTopology(round);
        injectFault();
        load.awaitProgress();
        // The office's pin would otherwise stop pruning.
        office.sync();
      }
      waitUntil("pruning has begun", () -> auditing.isDone() || auditor.hasComparedAfterPruning());
      load.stop();
    } finally {
      isStopped = true;
    }

    auditing.get();
    following.get();
    int verdictCount = follower.checkDelivery(createHistoryPath("test"));
    cluster.awaitSettled();
    System.out.printf(
        "The feed had %d verdicts; the auditor %s%n", verdictCount, auditor.formatSummary());
  }

  private Future<?> repeatUntilStopped(Executable step) {
    return startTask(
        () -> {
          while (!isStopped) {
            assertDoesNotThrow(step);
          }
          return null;
        });
  }

  /** Only requests each change, so that the next fault meets it in progress. */
  private void changeTopology(int round) throws Exception {
    switch (round % 4) {
      case 0 -> {
        addNodes(1);
        client.setUrls(cluster.getUrls());
      }
      case 2 -> {
        int nodeId = cluster.getNodeIds().getFirst();
        retryUntilAccepted(
            () ->
                cluster
                    .getClient()
                    .drainNode(DrainNodeRequest.newBuilder().setNodeId(nodeId).build()));
      }
      default -> {
        if (round % 4 == 3) {
          cluster.awaitSettled();
          cluster.forgetNode(cluster.getNodeIds().getFirst());
          client.setUrls(cluster.getUrls());
        }
        retryUntilAccepted(
            () -> {
              int shardId = 1 + random.nextInt(cluster.getShardMap().shards().size());
              return cluster
                  .getClient()
                  .splitShard(SplitShardRequest.newBuilder().setShardId(shardId).build());
            });
      }
    }
  }

  private void injectFault() throws Exception {
    Thread.sleep(random.nextInt(1500));
    List<Integer> nodeIds = cluster.getNodeIds();
    int nodeId = nodeIds.get(random.nextInt(nodeIds.size()));
    switch (random.nextInt(7)) {
      case 0, 1 -> {
        cluster.pauseNode(nodeId);
        Thread.sleep(1000 + random.nextInt(3000));
        cluster.resumeNode(nodeId);
      }
      case 2, 3 -> {
        cluster.killNode(nodeId);
        Thread.sleep(random.nextInt(2000));
        cluster.startNode(nodeId);
      }
      case 4 -> {
        cluster.killNode(nodeId);
        Files.move(
            cluster.getDataDirectory(nodeId), directory.resolve("lost-" + random.nextLong()));
        cluster.startNode(nodeId);
        // A second lost disk could take the last copy of a commit.
        cluster.awaitHealthy();
      }
      default -> {
        killAllNodes();
        if (random.nextBoolean()) {
          nodeIds.forEach(this::clearSharedMemory);
        }
        cluster.startMissingNodes();
      }
    }
  }

  /** The cluster refuses a change while a shard moves or one of its replicas is down. */
  private static void retryUntilAccepted(Callable<?> request) throws Exception {
    waitUntil(
        "the cluster accepts the change",
        () -> {
          try {
            request.call();
            return true;
          } catch (IOException | NomadtreeException _) {
            Thread.sleep(500);
            return false;
          }
        });
  }

  private RecordedDevice openAdministrator(String name) {
    return openDevice(name, Principal.createAdministrator(name), new MemoryStore());
  }
}

package io.nomadtree.integration.faults;

import static io.nomadtree.integration.faults.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults that leave every node running, and every shard with a leader and a majority. */
final class DegradedClusterTest extends FaultTestBase {
  @Test
  void commitsAcrossShardsWhileTheLinkBetweenTheirLeadersIsCut() throws Exception {
    DeviceLoad load = startLoad();
    RecordedDevice rep = openRep("rep", 1);
    awaitPreferredLeaders();
    Set<Integer> cutNodeIds = Set.of(1, SalesTree.STOCK_SHARD_ID);

    try (var _ =
        network.dropMessages(
            message ->
                cutNodeIds.contains(message.senderNodeId())
                    && cutNodeIds.contains(message.receiverNodeId()))) {
      // The catalog is too large for the connection that small messages share.
      office.commit(SalesTree.createCatalogUpdate(100));
      rep.commit(SalesTree.createThreeShardOrder(1));
      load.awaitProgress();
    }

    waitUntil(
        "node 1 stops relaying",
        () -> Files.readString(cluster.getLogFile(1)).contains("Sending to node 3 directly again"));
    load.awaitProgress();
  }

  /** It is skipped if strace is missing or may not attach to a process. */
  @ParameterizedTest
  @ValueSource(strings = {"fdatasync", "pread64"})
  void movesTheLeadershipOffASlowDisk(String systemCall) throws Exception {
    DeviceLoad load = startLoad();
    awaitPreferredLeaders();

    long pid = cluster.getPid(1).orElseThrow();
    try (SyncTracer tracer =
        SyncTracer.attach(
            pid, "", systemCall, "delay_enter=200ms", directory.resolve("strace.log"))) {
      waitUntil(
          "another node leads shard 1",
          () -> {
            tracer.assumeAttached();
            return cluster.findLeader(1) != 1;
          });
      load.awaitProgress();

      assertThat(cluster.findLeader(1)).isNotEqualTo(1);
      assertThat(cluster.getLogFile(1)).content().contains("whose reads and log writes take");
    }
    load.awaitProgress();
  }
}

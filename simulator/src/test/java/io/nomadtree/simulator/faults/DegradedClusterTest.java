package io.nomadtree.simulator.faults;

import static io.nomadtree.simulator.faults.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.util.Set;
import org.junit.jupiter.api.Test;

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
  @Test
  void movesTheLeadershipOffASlowDisk() throws Exception {
    DeviceLoad load = startLoad();
    awaitPreferredLeaders();

    Process tracer = delayLogSyncs(1);
    try {
      waitUntil(
          "another node leads shard 1", () -> cluster.findLeader(1) != 1 || !tracer.isAlive());
      assumeTrue(tracer.isAlive(), "strace may not attach to the node");
      load.awaitProgress();
      assertThat(cluster.findLeader(1)).isNotEqualTo(1);
      assertThat(cluster.getLogFile(1)).content().contains("whose log writes take");
    } finally {
      tracer.destroy();
      tracer.waitFor();
    }
    load.awaitProgress();
  }

  /** Adds 200 ms to each fdatasync of the node, on any thread, until the returned process ends. */
  private Process delayLogSyncs(int nodeId) throws IOException {
    try {
      return new ProcessBuilder(
              "strace",
              "--follow-forks",
              "--attach=" + cluster.getPid(nodeId).orElseThrow(),
              "--trace=fdatasync",
              "--inject=fdatasync:delay_enter=200000")
          .redirectError(directory.resolve("strace.log").toFile())
          .start();
    } catch (IOException commandNotFound) {
      return abort("install the package strace");
    }
  }
}

package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.core.codec.Chunks;
import io.nomadtree.protocol.CommittedOperation;
import io.nomadtree.protocol.FindTransactionsRequest;
import io.nomadtree.protocol.ReplicaStatus;
import io.nomadtree.protocol.Resolution;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.proto.InspectionRequest;
import io.nomadtree.server.proto.LayoutState;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.proto.ShardResponse;
import io.nomadtree.server.proto.StoredChunk;
import io.nomadtree.server.proto.TransactionLocation;
import io.nomadtree.server.retention.RetentionPolicy;
import io.nomadtree.server.shard.ShardKeys;
import io.nomadtree.server.simulation.SimulatedNode;
import io.nomadtree.server.simulation.Simulation;
import io.nomadtree.server.storage.KeySpace;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.WriteBatch;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What the leaders conclude from the records of earlier releases. */
class MigrationScriptTest {
  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, 3, 3, RetentionPolicy.DEFAULT);

  @Test
  void prunedRetryGetsItsFirstAttemptFromTheResolutionOnAnotherShard() {
    TransactionId retry = TransactionIds.create(1, 3);
    TransactionId firstAttempt = TransactionIds.create(-1, 2);
    StoredChunk.Builder chunk = StoredChunk.newBuilder();
    chunk
        .addTransactionsBuilder()
        .setTransaction(Transaction.newBuilder().setId(retry).build().toByteString())
        .setContentHash(ByteString.copyFrom(new byte[16]))
        .getVerdictBuilder()
        .setTransaction(retry)
        .setStatus(VerdictStatus.COMMITTED)
        .setTimestamp(10);
    simulation.runFor(10_000);
    putRecord(
        1,
        ShardKeys.TransactionIndex.ALL.getKey("", 10),
        Chunks.compress(chunk.build().toByteArray()));
    putRecord(
        1,
        ShardKeys.getTransactionKey(retry),
        TransactionLocation.newBuilder().setChunkTimestamp(10).setIndex(0).build().toByteString());
    putRecord(
        3,
        ShardKeys.getResolutionKey(firstAttempt),
        Resolution.newBuilder()
            .setTransaction(firstAttempt)
            .setResolvedBy(CommittedOperation.newBuilder().setTransaction(retry))
            .build()
            .toByteString());
    assertThat(findTransaction(retry).hasFirstAttempt()).isFalse();

    restartNodes();

    assertThat(findTransaction(retry).getFirstAttempt()).isEqualTo(firstAttempt);
  }

  @Test
  void newClusterNeedsNoLegacyLookupAlsoOnceItsRootPartitionIsIndexed() {
    SimulatedFleet fleet = new SimulatedFleet(simulation, cluster);
    SimulatedDevice office =
        fleet.addDevice(Principal.createAdministrator("office"), new MemoryStore());
    office.getDevice().subscribe("/");
    fleet.drain(List.of(office));
    byte[] noise = new byte[1 << 20];
    new Random(1).nextBytes(noise);
    for (int index = 0; index < 4; index++) {
      String text =
          Base64.getEncoder()
              .encodeToString(Arrays.copyOfRange(noise, index << 18, (index + 1) << 18));
      office.getDevice().transact(tx -> tx.set(NodeId.ROOT, "text", text));
    }
    fleet.drain(List.of(office));
    restartNodes();

    KeyValueStore root = openStore(simulation.getNode(1), 1);
    assertThat(
            root.estimateBytes(KeySpace.SEGMENTS.getPrefix(), KeySpace.DIRTY_MARKERS.getPrefix()))
        .isPositive();
    ShardRequest.Builder request =
        ShardRequest.newBuilder()
            .setInspection(
                InspectionRequest.newBuilder()
                    .setIdempotencySecret(ByteString.copyFrom(new byte[32])));
    ShardResponse response =
        cluster.call(
            (node, _) ->
                node.getReadServices().router().callOwner(NodeId.ROOT.placementKey(), request));
    assertThat(response.getInspection().getMayHaveLegacyIds()).isFalse();
  }

  @Test
  void shardDoesNotReportThatItServesDuringItsConversion() {
    simulation.runFor(10_000);
    putRecord(1, KeySpace.LAYOUT.getPrefix(), LayoutState.getDefaultInstance().toByteString());
    simulation.getNodes().forEach(SimulatedNode::kill);
    simulation.getNodes().forEach(SimulatedNode::start);

    simulation.runUntil(
        "the conversion to show",
        10_000,
        () ->
            streamReplicasOfShard1()
                .anyMatch(replica -> replica.getWaitingFor().contains("conversion")));
    assertThat(streamReplicasOfShard1()).noneMatch(ReplicaStatus::getServing);
    simulation.runUntil(
        "the shard to serve",
        10_000,
        () -> streamReplicasOfShard1().anyMatch(ReplicaStatus::getServing));
  }

  private Stream<ReplicaStatus> streamReplicasOfShard1() {
    return cluster.getReplicas().stream().filter(replica -> replica.getShardId() == 1);
  }

  private void putRecord(int shardId, byte[] key, ByteString value) {
    for (SimulatedNode node : simulation.getNodes()) {
      KeyValueStore store = openStore(node, shardId);
      WriteBatch batch = new WriteBatch();
      batch.put(key, value);
      store.write(batch);
      store.flush();
    }
  }

  private static KeyValueStore openStore(SimulatedNode node, int shardId) {
    return node.getDisk().listStores().stream()
        .filter(name -> name.startsWith("group-" + shardId))
        .map(node.getDisk()::openStore)
        .findFirst()
        .orElseThrow();
  }

  private void restartNodes() {
    simulation.getNodes().forEach(SimulatedNode::kill);
    simulation.getNodes().forEach(SimulatedNode::start);
    simulation.runFor(20_000);
  }

  private Transaction findTransaction(TransactionId id) {
    FindTransactionsRequest request =
        FindTransactionsRequest.newBuilder().setTransaction(id).build();
    return cluster
        .call((node, operator) -> node.findTransactions(operator, request))
        .getRecords(0)
        .getTransaction();
  }
}

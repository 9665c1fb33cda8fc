package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.nomadtree.client.sync.SyncSession;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.ClusterNode;
import io.nomadtree.protocol.ClusterSettings;
import io.nomadtree.protocol.DrainNodeRequest;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.FindTransactionsRequest;
import io.nomadtree.protocol.ReplicaStatus;
import io.nomadtree.protocol.SplitShardRequest;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.protocol.UpdateDeviceRequest;
import io.nomadtree.server.proto.ClusterChange;
import io.nomadtree.server.replication.proto.ReplicaMessage;
import io.nomadtree.server.retention.RetentionPolicy;
import io.nomadtree.server.rpc.ShardMap;
import io.nomadtree.server.runtime.Transport;
import io.nomadtree.server.simulation.MemoryStorageEngine;
import io.nomadtree.server.simulation.SimulatedNode;
import io.nomadtree.server.simulation.Simulation;
import io.nomadtree.server.storage.Messages;
import io.nomadtree.server.topology.ClusterMaps;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Splits and moves, with a retention period of one second and a pin lifetime of one hour. */
class ScalingScriptTest extends ScriptedTestBase {
  @Test
  void listsEachVerdictOnceBeforeAndAfterTheForeignRecordsAreDeleted() {
    List<TransactionRecord> before = listTransactions();

    splitAt(getHomeKey(office));

    assertThat(listTransactions()).isNotEmpty().isEqualTo(before);
    cluster.awaitSettled();
    simulation.runFor(1000);
    assertThat(listTransactions()).isEqualTo(before);
  }

  @Test
  void keepsThePinOfADeviceWhoseHomeWasSplitOffAndFreesItAfterwards() {
    share(tx -> tx.set(acme, "phone", "2"));
    commit(office, tx -> tx.set(acme, "phone", "3"));
    commit(office, tx -> tx.set(acme, "phone", "2"));
    TransactionId edit = queue(tx -> tx.set(acme, "phone", "4"));
    long base = rep.getDevice().getWatermark();

    splitAt(getHomeKey(rep));
    runWhileWorking(office);
    assertCommitted(edit);

    runWhileWorking(office, rep);
    assertThat(cluster.getReplicas())
        .filteredOn(replica -> replica.getShardId() != ClusterMaps.METADATA_GROUP_ID)
        .allMatch(replica -> replica.getHorizon() > base);
  }

  @Test
  void keepsARevocationOnTheNewShard() {
    rep.getMonitor().allowRevocation();
    UpdateDeviceRequest revocation =
        UpdateDeviceRequest.newBuilder()
            .setSubject("rep")
            .setAction(UpdateDeviceRequest.Action.REVOKE)
            .build();
    cluster.call((node, operator) -> node.updateDevice(operator, revocation));
    TransactionId edit = queue(tx -> tx.set(acme, "phone", "2"));

    splitAt(getHomeKey(rep));

    assertInvalid(edit, ErrorCode.DEVICE_REVOKED);
  }

  @Test
  void splitsAShardThatOutgrowsTheLimit() {
    configure(ClusterSettings.newBuilder().setSplitBytes(15_000));
    for (int i = 0; i < 10; i++) {
      NodeId account = insertOnShard(2, west);
      commit(office, tx -> tx.set(account, "notes", "x".repeat(2000)));
    }
    simulation.runFor(10_000);

    assertThat(cluster.getMap().getShardsCount()).isGreaterThan(4);
    assertThat(cluster.getReplicas()).allMatch(replica -> replica.getStoredBytes() <= 15_000);
  }

  @Test
  void splitsBetweenTheDevicesOfABusyShard() {
    SimulatedDevice first = addDeviceOnShard(2);
    SimulatedDevice second = addDeviceOnShard(2);
    configure(ClusterSettings.newBuilder().setSplitUploadsPerSecond(1));

    runWhileWorking(first, second);

    ShardMap shardMap = ClusterMaps.toShardMap(cluster.getMap());
    assertThat(shardMap.getShardId(getHomeKey(first))).isEqualTo(2);
    assertThat(shardMap.getShardId(getHomeKey(second))).isEqualTo(4);
  }

  @Test
  void splitsAShardWhoseUploadsAlwaysTakeLong() {
    List<SimulatedDevice> devices = Stream.generate(() -> addDeviceOnShard(2)).limit(20).toList();
    NodeId stock = insertOnShard(3, west);
    devices.forEach(device -> device.getDevice().subscribe("/"));
    fleet.drain(devices);
    simulation.runFor(1000);
    simulation.getNodes().forEach(node -> node.setSchedulerDelay("raft-log", 250));

    for (int step = 0;
        step < 600 && (step <= 30 || !ClusterMaps.isSettled(cluster.getMap()));
        step++) {
      SimulatedDevice device = devices.get(step % devices.size());
      if (!device.isSyncing()) {
        device.getDevice().transact(tx -> tx.add(stock, "available", 1));
        device.startSync(SyncSession.Mode.UPLOAD_ONLY, 0);
      }
      if (step == 20) {
        var _ =
            requestSplit(SplitShardRequest.newBuilder().setShardId(2).setSplitKey(createKey(2)));
      }
      simulation.runFor(100);
    }

    assertThat(ClusterMaps.toShardMap(cluster.getMap()).shards()).hasSize(4);
  }

  @Test
  void saysWhyAShardCannotSplit() {
    simulation.runFor(1000);
    long foreignKey = cluster.getMap().getShards(2).getFirstKey();
    assertThatThrownBy(
            () ->
                simulation.await(
                    requestSplit(
                        SplitShardRequest.newBuilder().setShardId(1).setSplitKey(foreignKey)),
                    10_000))
        .hasMessageContaining("must be above");

    simulation.await(
        requestSplit(SplitShardRequest.newBuilder().setShardId(2).setSplitKey(createKey(2))),
        10_000);

    assertThatThrownBy(
            () ->
                simulation.await(
                    requestSplit(SplitShardRequest.newBuilder().setShardId(4)), 10_000))
        .hasMessageContaining("shard 4 cannot split now");
  }

  private CompletableFuture<?> requestSplit(SplitShardRequest.Builder request) {
    return cluster
        .findNode(cluster.getUrls().getFirst())
        .getTopology()
        .changeCluster(ClusterChange.newBuilder().setSplitShard(request).build());
  }

  @Test
  void movesALeadershipOffANodeThatItsRequestsSaturate() {
    SimulatedDevice device = addDeviceOnShard(2);
    simulation.getNode(2).setCpuLoad(1);
    simulation.getNode(1).setCpuLoad(0.3);
    commitFor(device, 20_000);

    assertThat(cluster.getMap().getShards(2).getTargetNodeIds(0)).isEqualTo(3);
    assertThat(cluster.getReplicas())
        .filteredOn(replica -> replica.getShardId() == 2)
        .allMatch(replica -> replica.getLeaderNodeId() == 3);
  }

  @Test
  void keepsTheLeadersWhileBurstsOfCpuLoadAlternateBetweenNodes() {
    SimulatedDevice device = addDeviceOnShard(2);
    for (int round = 0; round < 6; round++) {
      for (SimulatedNode node : simulation.getNodes()) {
        node.setCpuLoad(node.getNodeId() == 1 + round % 3 ? 1 : 0.4);
      }
      commitFor(device, 6000);

      assertThat(cluster.getMap().getShards(2).getTargetNodeIds(0)).isEqualTo(2);
    }
  }

  private void commitFor(SimulatedDevice device, long durationMillis) {
    long endMillis = simulation.getNowMillis() + durationMillis;
    while (simulation.getNowMillis() < endMillis) {
      commit(device, tx -> tx.add(bolt, "stock", 1));
    }
  }

  @Test
  void replacesADeadNodeOnceThereIsASpare() {
    configure(ClusterSettings.newBuilder().setReplaceAfterSeconds(2));
    simulation.runFor(1000);
    cluster.breakNode(3);
    simulation.runFor(10_000);
    assertThat(ClusterMaps.getNode(cluster.getMap(), 3).getState())
        .isEqualTo(ClusterNode.State.DEAD);

    addNodes(1);

    assertThat(cluster.getMap().getShardsList())
        .allSatisfy(
            shard -> assertThat(shard.getVoterNodeIdsList()).containsExactlyInAnyOrder(1, 2, 4));
    cluster.breakNode(2);
    commit(office, tx -> tx.set(acme, "phone", "2"));
    cluster.repairNodes();
    cluster.awaitSettled();
  }

  @Test
  void syncsAndRestartsWhileTheMetadataGroupHasNoMajority() {
    splitAt(getHomeKey(rep));
    addNodes(3);

    simulation.getNetwork().dropMessages(ScalingScriptTest::concernsTheMap);
    simulation.getNodes().forEach(SimulatedNode::kill);
    simulation.getNodes().forEach(SimulatedNode::start);

    assertCommitted(queue(tx -> tx.set(acme, "phone", "2")));
    assertThat(cluster.getReplicas())
        .filteredOn(replica -> replica.getShardId() == ClusterMaps.METADATA_GROUP_ID)
        .hasSize(3)
        .noneMatch(ReplicaStatus::getServing);
  }

  @Test
  void removedFoundersThatNoCurrentNodeReachesFoundNoSecondCluster() {
    Simulation other = new Simulation(1);
    SimulatedCluster replaced = replaceFounder(other);

    other.getNetwork().isolate(1);
    other.getNode(1).replaceDisk(new MemoryStorageEngine());
    other.getNode(1).cutPower();
    other.getNode(1).start();
    other.runFor(10_000);

    assertThat(replaced.getReplicas())
        .filteredOn(replica -> replica.getShardId() == 1 && replica.getServing())
        .hasSize(1);
  }

  private static SimulatedCluster replaceFounder(Simulation other) {
    SimulatedCluster replaced = new SimulatedCluster(other, 1, 1, RetentionPolicy.DEFAULT);
    replaced.change(SimulatedCluster.createAddition(replaced.addMachine()));
    other.runFor(2000);
    replaced.change(
        ClusterChange.newBuilder().setDrainNode(DrainNodeRequest.newBuilder().setNodeId(1)));
    replaced.awaitSettled();
    return replaced;
  }

  @Test
  void refusesADrainThatWouldLeaveTooFewNodes() {
    simulation.runFor(1000);
    assertThatThrownBy(
            () ->
                cluster.change(
                    ClusterChange.newBuilder()
                        .setDrainNode(DrainNodeRequest.newBuilder().setNodeId(3))))
        .hasMessageContaining("2 active nodes would remain for 3 replicas");
  }

  @Override
  RetentionPolicy getRetention() {
    return new RetentionPolicy(Duration.ofSeconds(1), Duration.ofHours(1));
  }

  private static boolean concernsTheMap(Transport.Channel channel, ByteString message) {
    return channel == Transport.Channel.CLUSTER
        || (channel == Transport.Channel.RAFT
            && Messages.parse(ReplicaMessage.parser(), message).getGroupId()
                == ClusterMaps.METADATA_GROUP_ID);
  }

  private void addNodes(int count) {
    for (int i = 0; i < count; i++) {
      cluster.change(SimulatedCluster.createAddition(cluster.addMachine()));
    }
    simulation.runFor(2000);
    cluster.awaitSettled();
  }

  private void configure(ClusterSettings.Builder settings) {
    cluster.change(ClusterChange.newBuilder().setConfigure(settings));
  }

  private List<TransactionRecord> listTransactions() {
    return Stream.of(
            FindTransactionsRequest.newBuilder(),
            FindTransactionsRequest.newBuilder().setAuthor("office"))
        .flatMap(
            request ->
                cluster
                    .call((node, operator) -> node.findTransactions(operator, request.build()))
                    .getRecordsList()
                    .stream())
        .map(record -> record.toBuilder().clearTransaction().build())
        .toList();
  }

  private long getHomeKey(SimulatedDevice device) {
    return device.getDevice().transact(tx -> tx.add(bolt, "stock", 1)).id().getHomeKey();
  }

  /** Each device commits about once a second, for half a minute. */
  private void runWhileWorking(SimulatedDevice... devices) {
    for (int i = 0; i < 40; i++) {
      for (SimulatedDevice device : devices) {
        commit(device, tx -> tx.add(bolt, "stock", 1));
      }
      simulation.runFor(750);
    }
  }
}

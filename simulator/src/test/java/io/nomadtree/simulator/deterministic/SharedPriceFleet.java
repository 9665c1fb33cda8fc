package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.client.store.DeviceState;
import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.Insert;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.proto.ClockMessage;
import io.nomadtree.server.proto.PartitionLeaseRenewal;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.retention.RetentionPolicy;
import io.nomadtree.server.runtime.Transport;
import io.nomadtree.server.simulation.SimulatedNode;
import io.nomadtree.server.simulation.SimulatedProcess;
import io.nomadtree.server.simulation.Simulation;
import io.nomadtree.server.storage.Messages;
import io.nomadtree.server.sync.NodeCore;
import io.nomadtree.server.topology.ClusterMaps;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Reps that all carry the price list, and each a territory and a warehouse. Shard N is founded on
 * the nodes N to N + 2. The shards from {@link #FIRST_REP_SHARD_ID} on have only the territories
 * and warehouses, so a rep's commit includes neither the root's shard nor the price list's.
 */
final class SharedPriceFleet {
  static final int ROOT_SHARD_ID = 1;
  static final int PRICE_SHARD_ID = 2;
  static final int FIRST_REP_SHARD_ID = 4;
  private static final int DIRECTORY_SHARD_ID = 3;

  /** A device with the nodes that its orders write. */
  record Rep(SimulatedDevice device, NodeId territory, NodeId warehouse) {
    void queueOrder() {
      device
          .getDevice()
          .transact(
              tx -> {
                tx.add(territory, "orderCount", 1);
                tx.add(warehouse, "stock", -1);
              });
    }
  }

  final Simulation simulation;
  final SimulatedCluster cluster;
  final SimulatedFleet fleet;
  final SimulatedDevice office;

  /** Its home is the price list's shard, and it carries nothing else. */
  SimulatedDevice clerk;

  NodeId territories;
  NodeId stock;
  NodeId prices;
  NodeId product;
  private final int nodeCount;
  private final List<Rep> reps = new ArrayList<>();
  private long keyCount;

  SharedPriceFleet(Simulation simulation, int nodeCount, RetentionPolicy retention) {
    this.simulation = simulation;
    this.nodeCount = nodeCount;
    cluster = new SimulatedCluster(simulation, nodeCount, nodeCount, retention);
    cluster.setCacheBytes(8 << 20);
    simulation.getNodes().forEach(SimulatedNode::kill);
    simulation.getNodes().forEach(SimulatedNode::start);
    fleet = new SimulatedFleet(simulation, cluster);
    office = addDevice("office", DIRECTORY_SHARD_ID, "/");
  }

  void populateTree() {
    fleet.drain(List.of(office));
    commit(
        office,
        tx -> {
          territories = insertPartition(tx, NodeId.ROOT, "territories", DIRECTORY_SHARD_ID);
          stock = insertPartition(tx, NodeId.ROOT, "stock", ROOT_SHARD_ID);
          prices = insertPartition(tx, NodeId.ROOT, "prices", PRICE_SHARD_ID);
          product = tx.insert(prices, "bolt", Map.of("price", 0));
        });
    clerk = addDevice("clerk", PRICE_SHARD_ID, "/prices");
    fleet.drain(List.of(clerk));
    // From nine nodes on, the shared shards get five replicas.
    simulation.runFor(10_000);
    cluster.awaitSettled();
    simulation.runFor(2000);
  }

  /** The first is the leader, unless a fault has replaced it. */
  List<Integer> listReplicas(int shardId) {
    return ClusterMaps.toShardMap(cluster.getMap()).getShard(shardId).nodeIds();
  }

  int getLeaderNodeId(int shardId) {
    return listReplicas(shardId).getFirst();
  }

  List<Rep> getReps() {
    return reps;
  }

  Rep addRep(int homeShardId, int warehouseShardId) {
    String name = "rep-" + reps.size();
    List<NodeId> nodes = new ArrayList<>();
    commit(
        office,
        tx -> {
          nodes.add(insertPartition(tx, territories, name, homeShardId));
          nodes.add(insertPartition(tx, stock, name, warehouseShardId));
        });
    SimulatedDevice device =
        addDevice(name, homeShardId, "/territories/" + name, "/stock/" + name, "/prices");
    fleet.drain(List.of(device));
    reps.add(new Rep(device, nodes.getFirst(), nodes.getLast()));
    return reps.getLast();
  }

  SimulatedDevice addDevice(String subject, int homeShardId, String... paths) {
    MemoryStore store = new MemoryStore();
    store.writeEntries(
        DeviceState.newBuilder().setHomeKey(createKey(homeShardId)).build(), List.of());
    SimulatedDevice device = fleet.addDevice(Principal.createAdministrator(subject), store);
    device.getDevice().subscribe(paths);
    return device;
  }

  void commit(SimulatedDevice device, Consumer<TransactionBuilder> body) {
    TransactionId id = device.getDevice().transact(body).id();
    fleet.drain(List.of(device));
    assertThat(device.getDevice().findVerdict(id).getStatus()).isEqualTo(VerdictStatus.COMMITTED);
  }

  /** Reports the scans of a large fleet to the leaders of the shared partitions, from one node. */
  void reportDemand(int nodeId) {
    NodeCore node = cluster.findNode(cluster.getUrls().get(nodeId - 1));
    for (NodeId shared : List.of(NodeId.ROOT, territories, stock, prices)) {
      PartitionLeaseRenewal.Builder renewal = PartitionLeaseRenewal.newBuilder();
      renewal.addReadsBuilder().setPlacementKey(shared.placementKey()).setCount(1000);
      if (node != null) {
        var _ =
            node.getReadServices()
                .router()
                .callOwner(
                    shared.placementKey(),
                    ShardRequest.newBuilder().setRenewPartitionLeases(renewal));
      }
    }
  }

  /** Sets all clocks, and lets only one node read those of the others, so only its time follows. */
  void shiftTimeOfNode(int nodeId, long offsetMillis) {
    SimulatedProcess process = simulation.getNode(nodeId).getProcess();
    simulation
        .getNetwork()
        .dropMessages(
            (channel, bytes) -> {
              if (channel != Transport.Channel.CLOCK) {
                return false;
              }
              ClockMessage message = Messages.parse(ClockMessage.parser(), bytes);
              return message.hasRequest()
                  && (process == null
                      || message.getRequest().getMonotonicMillis() != process.getMonotonicMillis());
            });
    simulation.getNodes().forEach(node -> node.setClockOffset(offsetMillis));
  }

  void reconnectClocks() {
    simulation.getNetwork().dropMessages((_, _) -> false);
  }

  NodeId insertPartition(TransactionBuilder tx, NodeId parent, String name, int shardId) {
    Insert.Builder insert =
        Insert.newBuilder()
            .setParent(parent.toBytes())
            .setName(name)
            .setPlacementKey(createKey(shardId));
    return tx.append(Operation.newBuilder().setInsert(insert).build());
  }

  private long createKey(int shardId) {
    return (shardId - 1) * Long.divideUnsigned(-1, nodeCount) + (++keyCount << 40);
  }
}

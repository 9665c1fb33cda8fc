package io.nomadtree.simulator.deterministic;

import com.google.protobuf.ByteString;
import io.nomadtree.client.store.DeviceState;
import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Placement;
import io.nomadtree.protocol.ArchiveStatus;
import io.nomadtree.protocol.ReplicaStatus;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.server.archive.ArchiveSettings;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.objectstore.ObjectStore;
import io.nomadtree.server.proto.ArchiveManifest;
import io.nomadtree.server.retention.RetentionPolicy;
import io.nomadtree.server.simulation.MemoryObjectStore;
import io.nomadtree.server.simulation.SimulatedNode;
import io.nomadtree.server.simulation.Simulation;
import io.nomadtree.server.sync.NodeCore;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/** Scripts on three nodes and three shards that archive to a simulated store. */
abstract class ArchiveTestBase {
  static final int SHARD_COUNT = 3;

  final Simulation simulation = new Simulation(1);
  final MemoryObjectStore store = new MemoryObjectStore(simulation);
  final SimulatedCluster cluster =
      new SimulatedCluster(
          simulation,
          3,
          SHARD_COUNT,
          RetentionPolicy.DEFAULT,
          /* isRestoreTarget= */ false,
          SimulatedCluster.archiveTo(store));
  final SimulatedFleet fleet = new SimulatedFleet(simulation, cluster);
  final ArchiveChecker checker = new ArchiveChecker(simulation, cluster, store);
  private int nodeCount;

  /** The homes of the devices are on the shards 1, 2 and 3 in turn. */
  final SimulatedDevice addDevice() {
    int index = fleet.getDevices().size();
    MemoryStore deviceStore = new MemoryStore();
    long homeKey =
        index % SHARD_COUNT * Long.divideUnsigned(-1, SHARD_COUNT) + ((index + 1L) << 32);
    deviceStore.writeEntries(DeviceState.newBuilder().setHomeKey(homeKey).build(), List.of());
    SimulatedDevice device =
        fleet.addDevice(Principal.createAdministrator("rep-" + index), deviceStore);
    fleet.drain(List.of(device));
    return device;
  }

  final Verdict commit(SimulatedDevice device) {
    TransactionId id = queueInsert(device);
    fleet.drain(List.of(device));
    return device.getDevice().findVerdict(id);
  }

  final TransactionId queueInsert(SimulatedDevice device) {
    String name = "order-" + nodeCount++;
    return device
        .getDevice()
        .transact(tx -> tx.insert(NodeId.ROOT, name, Map.of("total", 1), Placement.SPREAD))
        .id();
  }

  /** Restarts all nodes with these settings. */
  final void configureArchive(long maxQueueBytes, ArchiveSettings.GatePolicy gate) {
    cluster.setArchive(
        process ->
            new ArchiveSettings(
                "memory",
                store.connect(process),
                maxQueueBytes,
                gate,
                ArchiveSettings.DEFAULT_BASE_INTERVAL,
                ArchiveSettings.DEFAULT_RETENTION));
    restartNodes();
  }

  static ObjectStore createDelegatingStore(Supplier<ObjectStore> delegate) {
    return (ObjectStore)
        Proxy.newProxyInstance(
            ObjectStore.class.getClassLoader(),
            new Class<?>[] {ObjectStore.class},
            (_, method, arguments) -> method.invoke(delegate.get(), arguments));
  }

  static void replaceObjects(MemoryObjectStore target, Map<String, ByteString> objects) {
    target.getObjects().clear();
    target.getObjects().putAll(objects);
  }

  final void restartNodes() {
    simulation.getNodes().forEach(SimulatedNode::kill);
    simulation.getNodes().forEach(SimulatedNode::start);
    simulation.runFor(10_000);
  }

  final ArchiveManifest getLastManifest() {
    return checker.listManifests().getLast();
  }

  /** Waits as the reply to a JSON transaction does, and returns its {@code archived}. */
  final boolean holdReply() {
    AtomicBoolean isArchived = new AtomicBoolean();
    simulation.await(getNode().getArchiveGate().holdReplyForAllWrites(isArchived::set), 60_000);
    return isArchived.get();
  }

  final NodeCore getNode() {
    return cluster.findNode(cluster.getUrls().getFirst());
  }

  final List<ArchiveStatus> listStatuses() {
    return cluster.getReplicas().stream()
        .filter(ReplicaStatus::hasArchive)
        .map(ReplicaStatus::getArchive)
        .toList();
  }
}

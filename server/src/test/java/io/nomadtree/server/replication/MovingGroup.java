package io.nomadtree.server.replication;

import io.nomadtree.server.replication.proto.GroupConfiguration;
import io.nomadtree.server.replication.proto.GroupPlacement;
import io.nomadtree.server.runtime.NodeMemory;
import io.nomadtree.server.runtime.Scheduler;
import io.nomadtree.server.simulation.SimulatedNode;
import io.nomadtree.server.simulation.SimulatedProcess;
import io.nomadtree.server.simulation.Simulation;
import io.nomadtree.server.storage.CorruptionException;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.WriteBatch;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * One group of {@link CheckedReplica}s that moves between nodes. It stands in for the cluster map,
 * which each node learns late and keeps on its own disk, so an old disk has an old map.
 */
final class MovingGroup {
  private static final int GROUP_ID = 1;
  private static final String STORE_NAME = "map";
  private static final byte[] VERSION_KEY = {1};

  private record MapVersion(GroupPlacement placement, Set<Integer> hostNodeIds) {}

  private final Simulation simulation;
  private final HistoryChecker checker = new HistoryChecker();
  private final List<MapVersion> versions = new ArrayList<>();
  private final Map<Integer, Host> hostsByNodeId = new TreeMap<>();
  private final Set<Integer> outdatedNodeIds = new HashSet<>();
  private final int maxMapDelayMillis;

  MovingGroup(Simulation simulation, int nodeCount, List<Integer> founders) {
    this.simulation = simulation;
    maxMapDelayMillis = 50 << simulation.getRandom().nextInt(7);
    GroupPlacement.Builder placement = Replication.createPlacement(founders).toBuilder();
    IntStream.rangeClosed(1, nodeCount).forEach(placement::addClusterNodeIds);
    versions.add(new MapVersion(placement.build(), Set.copyOf(founders)));
    for (int i = 0; i < nodeCount; i++) {
      simulation.addNode(process -> hostsByNodeId.put(process.getNodeId(), new Host(process)));
    }
    simulation.getNodes().forEach(SimulatedNode::start);
  }

  /** The previous move need not have ended. */
  void moveTo(List<Integer> targets) {
    MapVersion latest = versions.getLast();
    Set<Integer> hosts = new TreeSet<>(latest.hostNodeIds);
    hosts.addAll(targets);
    versions.add(
        new MapVersion(
            latest.placement.toBuilder()
                .clearTargetNodeIds()
                .addAllTargetNodeIds(targets)
                .setTargetVersion(versions.size())
                .build(),
            hosts));
  }

  /** These nodes get no later map. */
  void stopUpdating(Integer... nodeIds) {
    outdatedNodeIds.addAll(List.of(nodeIds));
  }

  CheckedReplica getReplica(int nodeId) {
    return hostsByNodeId.get(nodeId).replica;
  }

  List<Integer> getTargets() {
    return versions.getLast().placement.getTargetNodeIdsList();
  }

  boolean isSettled() {
    return isSettled(versions.getLast().placement);
  }

  private static boolean isSettled(GroupPlacement placement) {
    return placement.getConfiguration().getTargetVersion() == placement.getTargetVersion()
        && Set.copyOf(placement.getConfiguration().getVoterNodeIdsList())
            .equals(Set.copyOf(placement.getTargetNodeIdsList()));
  }

  List<CheckedReplica> getLiveReplicas() {
    return hostsByNodeId.values().stream()
        .filter(host -> host.process.isAlive() && host.replica != null)
        .map(host -> host.replica)
        .toList();
  }

  /** Counts the possible voters that are down, have no replica, or have one that waits. */
  long countUnrecoveredNodes() {
    return versions.getLast().hostNodeIds.stream()
        .map(hostsByNodeId::get)
        .filter(
            host ->
                !host.process.isAlive()
                    || host.replica == null
                    || !host.replica.getStatus().waitingFor().isEmpty())
        .count();
  }

  /** Returns whether exactly the targets have replicas, each with all committed entries. */
  boolean hasConverged() {
    return isSettled()
        && getLiveReplicas().size() == getTargets().size()
        && countUnrecoveredNodes() == 0
        && getLiveReplicas().stream()
            .allMatch(replica -> replica.getEntryCount() == checker.getCommittedCount());
  }

  private void recordConfiguration(GroupConfiguration committed) {
    MapVersion latest = versions.getLast();
    if (committed != null
        && committed.getVersion() > latest.placement.getConfiguration().getVersion()) {
      GroupPlacement placement = latest.placement.toBuilder().setConfiguration(committed).build();
      versions.add(
          new MapVersion(
              placement, isSettled(placement) ? Set.copyOf(getTargets()) : latest.hostNodeIds));
    }
  }

  private final class Host {
    final SimulatedProcess process;
    final Scheduler scheduler;
    final RaftReplication replication;
    final KeyValueStore store;
    CheckedReplica replica;
    boolean isDeleting;
    boolean isStopping;

    Host(SimulatedProcess process) {
      this.process = process;
      scheduler = process.createScheduler("group");
      replication =
          new RaftReplication(
              process.getNodeId(),
              process,
              process,
              process.getStorage(),
              process.getMarker(),
              SimulatedCluster.TINY_OPTIONS,
              NodeMemory.createUnlimited());
      process.setShutdownHook(
          () -> {
            isStopping = true;
            return replication.stop();
          });
      store = openStore();
      byte[] stored = store.get(VERSION_KEY);
      followMap(stored == null ? 0 : ByteBuffer.wrap(stored).getInt());
    }

    private KeyValueStore openStore() {
      try {
        return process.getStorage().openStore(STORE_NAME);
      } catch (CorruptionException e) {
        process.getStorage().quarantineStore(STORE_NAME);
        return process.getStorage().openStore(STORE_NAME);
      }
    }

    private void followMap(int version) {
      MapVersion map = versions.get(version);
      boolean isHost = map.hostNodeIds.contains(process.getNodeId());
      if (replica != null) {
        recordConfiguration(replica.getStatus().configuration());
        replica.setPlacement(map.placement);
        if (!isHost) {
          replica = null;
          isDeleting = true;
          var _ = replication.deleteReplica(GROUP_ID).thenRun(() -> isDeleting = false);
        }
      } else if (isHost && !isDeleting) {
        replica =
            new CheckedReplica(
                process.getNodeId(), GROUP_ID, map.placement, scheduler, replication, checker);
      }
      replication.setPlacementSource(_ -> map.placement);
      scheduler.schedule(this::fetchMap, simulation.getRandom().nextInt(maxMapDelayMillis));
    }

    private void fetchMap() {
      if (isStopping || outdatedNodeIds.contains(process.getNodeId())) {
        return;
      }
      WriteBatch batch = new WriteBatch();
      batch.put(
          VERSION_KEY, ByteBuffer.allocate(Integer.BYTES).putInt(versions.size() - 1).array());
      store.write(batch);
      store.flush();
      followMap(versions.size() - 1);
    }
  }
}

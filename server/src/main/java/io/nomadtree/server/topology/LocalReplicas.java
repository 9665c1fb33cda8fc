package io.nomadtree.server.topology;

import io.nomadtree.protocol.ClusterMap;
import io.nomadtree.protocol.ClusterShard;
import io.nomadtree.server.replication.proto.GroupConfiguration;
import io.nomadtree.server.replication.proto.GroupPlacement;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.ShardRouter;
import io.nomadtree.server.runtime.Scheduler;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts and deletes one node's replicas as the cluster map says. Confined to the topology's
 * scheduler, except for the getters.
 */
final class LocalReplicas {
  private static final Logger LOGGER = LoggerFactory.getLogger(LocalReplicas.class);

  private final NodeResources node;
  private final ShardRouter router;
  private final Function<GroupReplica.Context, GroupReplica> factory;
  private final IntConsumer forkListener;
  private final Map<Integer, GroupReplica> replicasByGroupId = new ConcurrentSkipListMap<>();
  private final Map<Integer, GroupPlacement> placementsByGroupId = new HashMap<>();

  /** A scheduler cannot be stopped, so the next replica of its group takes it over. */
  private final Map<Integer, Scheduler> schedulersByGroupId = new HashMap<>();

  private final Set<Integer> deletingGroupIds = ConcurrentHashMap.newKeySet();

  /** Groups with data here, until they start. One that this node does not host is then deleted. */
  private final Set<Integer> storedGroupIds = new HashSet<>();

  /** Groups whose parent's replica on this node has passed the split. */
  private final Set<Integer> forkedGroupIds = new HashSet<>();

  /** {@code forkListener} must pass its argument to {@link #addFork}, on the scheduler. */
  LocalReplicas(
      NodeResources node,
      ShardRouter router,
      Function<GroupReplica.Context, GroupReplica> factory,
      IntConsumer forkListener) {
    this.node = node;
    this.router = router;
    this.factory = factory;
    this.forkListener = forkListener;
    storedGroupIds.addAll(node.replication().listStoredGroupIds());
  }

  Collection<GroupReplica> getAll() {
    return replicasByGroupId.values();
  }

  @Nullable GroupReplica get(int groupId) {
    return replicasByGroupId.get(groupId);
  }

  void addFork(int groupId) {
    forkedGroupIds.add(groupId);
    if (!replicasByGroupId.containsKey(groupId)
        && !deletingGroupIds.contains(groupId)
        && node.replication().listStoredGroupIds().contains(groupId)) {
      storedGroupIds.add(groupId);
    }
  }

  /** {@code map} must be durable, so that a restart does not undo the reason for a deletion. */
  void reconcile(ClusterMap map, List<GroupPlacement> placements) {
    for (ClusterShard shard : map.getShardsList()) {
      GroupReplica replica = replicasByGroupId.get(shard.getId());
      boolean isHost = shard.getHostNodeIdsList().contains(node.getId());
      if (replica == null) {
        // A replica that started before its parent had copied the store would stay empty.
        boolean canStart = shard.getParentShardId() == 0 || forkedGroupIds.contains(shard.getId());
        if (!deletingGroupIds.contains(shard.getId())
            && (storedGroupIds.remove(shard.getId()) || (isHost && canStart))) {
          start(shard.getId(), placements.get(shard.getId()));
        }
      } else if (!isHost && isAsCurrentAs(shard, replica)) {
        delete(shard.getId());
      } else {
        GroupPlacement placement = placements.get(shard.getId());
        if (!placement.equals(placementsByGroupId.put(shard.getId(), placement))) {
          replica.getLog().setPlacement(placement);
        }
        replica.followMap();
      }
    }
  }

  /** It is false if the node has lost its copy of the map, and has only found an old one yet. */
  private static boolean isAsCurrentAs(ClusterShard shard, GroupReplica replica) {
    GroupConfiguration known = replica.getLog().getStatus().configuration();
    return known != null && shard.getConfigurationVersion() >= known.getVersion();
  }

  private void start(int groupId, GroupPlacement placement) {
    Scheduler scheduler =
        schedulersByGroupId.computeIfAbsent(
            groupId, _ -> node.environment().createScheduler("shard-" + groupId));
    GroupReplica replica =
        factory.apply(new GroupReplica.Context(node.getId(), groupId, scheduler, forkListener));
    replica.start(node.replication(), placement);
    placementsByGroupId.put(groupId, placement);
    replicasByGroupId.put(groupId, replica);
    router.addReplica(groupId, replica);
  }

  private void delete(int groupId) {
    LOGGER.info("Group {}: deleting this node's replica", groupId);
    router.removeReplica(groupId);
    replicasByGroupId.remove(groupId);

    deletingGroupIds.add(groupId);
    Futures.onComplete(
        node.replication().deleteReplica(groupId),
        Runnable::run,
        _ -> deletingGroupIds.remove(groupId),
        error ->
            LOGGER.warn(
                "Group {}: cannot delete this node's replica: {}", groupId, error.getMessage()));
  }
}

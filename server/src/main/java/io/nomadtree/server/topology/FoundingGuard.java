package io.nomadtree.server.topology;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.ClusterMap;
import io.nomadtree.protocol.ClusterNode;
import io.nomadtree.server.runtime.Transport;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps removed founding nodes with empty disks from founding a second cluster. They know none of
 * the current nodes, so those send them removal notices, and a founder waits for one before it
 * starts its first replicas. A later notice stops the second cluster. Confined to the topology's
 * scheduler, except for the receiver.
 */
final class FoundingGuard implements Transport.Receiver {
  private static final Logger LOGGER = LoggerFactory.getLogger(FoundingGuard.class);

  private final NodeResources node;
  private final MapStore store;
  private final boolean isEmptyFounder;
  private volatile boolean hasRemovalNotice;
  private boolean hasStoppedReplicas;

  /** Counts ticks, because a paused process has had no chance to receive a notice. */
  private long remainingTickCount;

  FoundingGuard(NodeResources node, MapStore store) {
    this.store = store;
    this.node = node;
    isEmptyFounder =
        node.getId() <= node.foundingMap().getNodesCount()
            && node.replication().listStoredGroupIds().isEmpty();
    remainingTickCount = node.foundingDelayMillis() / Topology.TICK_MILLIS;
    if (store.hasRemovalNotice()) {
      LOGGER.warn("The cluster has removed this node, which therefore serves no shard");
    }
    node.transport().setReceiver(Transport.Channel.REMOVAL, this);
  }

  /** Returns whether the node may start the replicas that {@code map} gives it. */
  boolean allowsReplicas(ClusterMap map) {
    if (hasRemovalNotice || store.hasRemovalNotice()) {
      // The map of the real cluster only has the node delete its replicas.
      return !hasStoppedReplicas && isRemoved(map);
    }
    return map.getVersion() > 0 || !isEmptyFounder || remainingTickCount == 0;
  }

  private boolean isRemoved(ClusterMap map) {
    return ClusterMaps.getNode(map, node.getId()).getState() == ClusterNode.State.REMOVED;
  }

  /**
   * Stores a notice, and stops {@code replicas} if they serve a second cluster. Their data stays.
   */
  void applyNotice(ClusterMap map, LocalReplicas replicas) {
    if (!hasRemovalNotice || isRemoved(map)) {
      return;
    }
    if (!store.hasRemovalNotice()) {
      store.saveRemovalNotice();
    }
    if (replicas.getAll().stream().anyMatch(replica -> replica.getStatus().getServing())) {
      LOGGER.error(
          "Stopping the replicas of this removed node, which has served a second cluster; only the data directories of that cluster have its commits");
      hasStoppedReplicas = true;
      replicas.stopAll();
    }
  }

  void countTick() {
    remainingTickCount = Math.max(0, remainingTickCount - 1);
  }

  /** Notifies the removed founders, if they include all founding voters of some group. */
  void sendNotices(ClusterMap map) {
    List<ClusterNode> removedFounders =
        map.getNodesList().stream()
            .limit(node.foundingMap().getNodesCount())
            .filter(founder -> founder.getState() == ClusterNode.State.REMOVED)
            .toList();
    List<Integer> nodeIds = removedFounders.stream().map(ClusterNode::getId).toList();
    if (node.foundingMap().getShardsList().stream()
        .anyMatch(shard -> nodeIds.containsAll(shard.getVoterNodeIdsList()))) {
      removedFounders.stream()
          .filter(founder -> !isAddressReused(map, founder))
          .forEach(
              founder ->
                  node.transport()
                      .send(founder.getId(), Transport.Channel.REMOVAL, ByteString.EMPTY));
    }
  }

  private static boolean isAddressReused(ClusterMap map, ClusterNode removed) {
    return map.getNodesList().stream()
        .anyMatch(
            other ->
                other.getState() != ClusterNode.State.REMOVED
                    && other.getHost().equalsIgnoreCase(removed.getHost())
                    && other.getPeerPort() == removed.getPeerPort());
  }

  @Override
  public void onMessage(int senderNodeId, ByteString message) {
    if (!hasRemovalNotice) {
      hasRemovalNotice = true;
      LOGGER.warn(
          "Node {} reports that the cluster has removed this node; stop it, or add its machine as a new node",
          senderNodeId);
    }
  }

  @Override
  public void onDisconnect(int peerNodeId) {}
}

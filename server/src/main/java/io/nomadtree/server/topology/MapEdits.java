package io.nomadtree.server.topology;

import com.google.errorprone.annotations.FormatMethod;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.AddNodeRequest;
import io.nomadtree.protocol.ClusterMap;
import io.nomadtree.protocol.ClusterMapOrBuilder;
import io.nomadtree.protocol.ClusterNode;
import io.nomadtree.protocol.ClusterSettings;
import io.nomadtree.protocol.ClusterShard;
import io.nomadtree.protocol.DrainNodeRequest;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.SplitShardRequest;
import io.nomadtree.server.proto.ClusterChange;
import io.nomadtree.server.proto.LeaderReport;
import io.nomadtree.server.proto.NodeReport;
import io.nomadtree.server.replication.proto.GroupConfiguration;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.KeyRange;
import io.nomadtree.server.rpc.ShardMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;

/** The changes that commands and reports make to a cluster map. Repeating one changes nothing. */
public final class MapEdits {
  private static final int MAX_NODE_COUNT = 10_000;
  private static final Pattern ZONE = Pattern.compile("[\\w.-]{0,63}");

  private MapEdits() {}

  /** Throws {@link IllegalArgumentException} unless {@code zone} is empty or a valid name. */
  public static void checkZone(String zone) {
    if (!ZONE.matcher(zone).matches()) {
      throw new IllegalArgumentException(
          "zone \"" + zone + "\" must have at most 63 letters, digits, '_', '.' or '-'");
    }
  }

  /** Returns the ID of the added node or of the new shard, or 0. It throws before any change. */
  static int apply(ClusterMap.Builder map, ClusterChange change, IntPredicate isResponsive) {
    return switch (change.getKindCase()) {
      case ADD_NODE -> addNode(map, change.getAddNode());
      case SPLIT_SHARD -> split(map, change.getSplitShard(), isResponsive);
      case DRAIN_NODE -> {
        drain(map, change.getDrainNode());
        yield 0;
      }
      case CONFIGURE -> {
        configure(map, change.getConfigure(), isResponsive);
        yield 0;
      }
      case KIND_NOT_SET ->
          throw new NomadtreeException(
              ErrorCode.UNSUPPORTED_VERSION,
              "the metadata group's leader does not know the change");
    };
  }

  private static int addNode(ClusterMap.Builder map, AddNodeRequest request) {
    for (ClusterNode node : map.getNodesList()) {
      if (node.getState() == ClusterNode.State.REMOVED
          || !node.getHost().equalsIgnoreCase(request.getHost())) {
        continue;
      }
      if (node.getApiPort() == request.getApiPort()
          && node.getPeerPort() == request.getPeerPort()) {
        return node.getId();
      }
      if (!Collections.disjoint(
          List.of(node.getApiPort(), node.getPeerPort()),
          List.of(request.getApiPort(), request.getPeerPort()))) {
        throw createError(
            "node %d already uses the ports %d and %d on host %s",
            node.getId(), node.getApiPort(), node.getPeerPort(), node.getHost());
      }
    }
    if (map.getNodesCount() == MAX_NODE_COUNT) {
      throw new NomadtreeException(
          ErrorCode.LIMIT_EXCEEDED, "the cluster has used all " + MAX_NODE_COUNT + " node IDs");
    }
    map.addNodes(
        ClusterNode.newBuilder()
            .setId(map.getNodesCount() + 1)
            .setHost(request.getHost())
            .setApiPort(request.getApiPort())
            .setPeerPort(request.getPeerPort())
            .setZone(request.getZone())
            .setRegistrationId(request.getRegistrationId())
            .setState(ClusterNode.State.JOINING));
    return map.getNodesCount();
  }

  private static void drain(ClusterMap.Builder map, DrainNodeRequest request) {
    int nodeId = request.getNodeId();
    if (nodeId < 1 || nodeId > map.getNodesCount()) {
      throw createError(
          "node_id=%s must be from 1 to %d", Integer.toUnsignedString(nodeId), map.getNodesCount());
    }
    ClusterNode.Builder node = map.getNodesBuilder(nodeId - 1);
    if (request.getCancel()) {
      if (node.getState() == ClusterNode.State.REMOVED) {
        throw createError("node %d is already removed; add it as a new node", nodeId);
      }
      if (node.getState() == ClusterNode.State.DRAINING) {
        node.setState(ClusterNode.State.ACTIVE);
      }
    } else if (node.getState() != ClusterNode.State.DRAINING
        && node.getState() != ClusterNode.State.REMOVED) {
      long remainingCount =
          countActiveNodes(map) - (node.getState() == ClusterNode.State.ACTIVE ? 1 : 0);
      if (remainingCount < map.getSettings().getReplicaCount()) {
        throw createError(
            "without node %d, %d active nodes would remain for %d replicas; add a node first, and wait until it has started",
            nodeId, remainingCount, map.getSettings().getReplicaCount());
      }
      node.setState(ClusterNode.State.DRAINING);
    }
  }

  private static void configure(
      ClusterMap.Builder map, ClusterSettings settings, IntPredicate isResponsive) {
    if (settings.hasClusterVersion()) {
      ClusterVersions.checkChange(map, settings.getClusterVersion(), isResponsive);
    }
    int count = settings.getReplicaCount();
    if (settings.hasReplicaCount() && count != map.getSettings().getReplicaCount()) {
      // With an empty disk, the founder of a group of one would found the group again.
      if (count == 1 || map.getSettings().getReplicaCount() == 1) {
        throw createError(
            "replica_count cannot change from or to 1; restore a backup into a new cluster");
      }
      if (count < 1 || count > countActiveNodes(map) || (count > 2 && count % 2 == 0)) {
        throw createError(
            "replica_count=%s must be 2 or odd, and at most the %d active nodes",
            Integer.toUnsignedString(count), countActiveNodes(map));
      }
    }
    if (settings.getReplaceAfterSeconds() < 0
        || settings.getSplitBytes() < 0
        || settings.getSplitUploadsPerSecond() < 0) {
      throw createError(
          "replace_after_seconds and split_uploads_per_second must be below 2^31, and split_bytes below 2^63");
    }
    map.mergeSettings(settings.toBuilder().clearSequence().build());
  }

  private static int split(
      ClusterMap.Builder map, SplitShardRequest request, IntPredicate isResponsive) {
    int shardId = request.getShardId();
    long splitKey = request.getSplitKey();
    if (shardId < 1 || shardId >= map.getShardsCount()) {
      throw createUnknownShardError(map, shardId);
    }
    for (ClusterShard shard : ClusterMaps.listDataShards(map)) {
      if (shard.getFirstKey() == splitKey && shard.getSourceShardId() == shardId) {
        return shard.getId();
      }
    }
    ClusterShard parent = map.getShards(shardId);
    Optional<String> obstacle = findSplitObstacle(map, shardId, isResponsive);
    if (obstacle.isPresent()) {
      throw Futures.createUnavailable("shard " + shardId + " cannot split now: " + obstacle.get());
    }
    KeyRange range = ClusterMaps.toShardMap(map).getShard(shardId).range();
    if (!range.canSplitAt(splitKey)) {
      throw createError(
          "split_key=%016x must be above %016x and at most %016x",
          splitKey, range.firstKey(), range.lastKey());
    }
    int newShardId = map.getShardsCount();
    if (newShardId > ShardMap.MAX_SHARD_COUNT) {
      throw new NomadtreeException(
          ErrorCode.LIMIT_EXCEEDED,
          "the cluster has the maximum of " + ShardMap.MAX_SHARD_COUNT + " shards");
    }
    // A version above 0 tells an empty replica that the group does not start empty.
    map.addShards(
        parent.toBuilder()
            .setId(newShardId)
            .setFirstKey(splitKey)
            .setParentShardId(shardId)
            .setSourceShardId(shardId)
            .clearHasHadLeader()
            .setConfigurationVersion(parent.getConfigurationVersion() + 1));
    return newShardId;
  }

  static Optional<String> findSplitObstacle(
      ClusterMapOrBuilder map, int shardId, IntPredicate isResponsive) {
    ClusterShard shard = map.getShards(shardId);
    if (ClusterMaps.isMoving(shard) || ClusterMaps.listSplittingShardIds(map).contains(shardId)) {
      return Optional.of("it is moving or splitting");
    }
    if (hasUnreportedHost(map)) {
      return Optional.of("a founding node has never reported; start, upgrade or drain it");
    }
    // With a replica down, the new shard would not survive a restart of another during the split.
    return shard.getHostNodeIdsList().stream()
        .filter(nodeId -> !isResponsive.test(nodeId))
        .findFirst()
        .map(nodeId -> "its replica on node " + nodeId + " is down");
  }

  /** Such a node can run a release that knows neither moves nor splits. */
  static boolean hasUnreportedHost(ClusterMapOrBuilder map) {
    return map.getNodesList().stream()
        .anyMatch(
            node ->
                node.getState() == ClusterNode.State.JOINING
                    && ClusterMaps.hasReplicaOn(map, node.getId()));
  }

  static void markDead(ClusterNode.Builder node) {
    if (node.getState() == ClusterNode.State.ACTIVE) {
      node.setState(ClusterNode.State.DEAD);
    }
  }

  /** Requires that the map has the reporting node. */
  static void applyReport(ClusterMap.Builder map, NodeReport report) {
    ClusterNode.Builder node = map.getNodesBuilder(report.getNode().getId() - 1);
    ClusterNode.State state = node.getState();
    boolean becomesActive = state == ClusterNode.State.JOINING || state == ClusterNode.State.DEAD;
    String registrationId = node.getRegistrationId();
    node.clear()
        .setRegistrationId(registrationId)
        .mergeFrom(report.getNode())
        .setState(becomesActive ? ClusterNode.State.ACTIVE : state);
    for (LeaderReport leader : report.getLeadersList()) {
      if (leader.getStatus().getShardId() < map.getShardsCount()) {
        applyConfiguration(
            map.getShardsBuilder(leader.getStatus().getShardId()), leader.getConfiguration());
      }
    }
  }

  private static void applyConfiguration(ClusterShard.Builder shard, GroupConfiguration committed) {
    shard.clearParentShardId().setHasHadLeader(true);
    if (committed.getVersion() > shard.getConfigurationVersion()) {
      shard
          .setConfigurationVersion(committed.getVersion())
          .setConfiguredTargetVersion(committed.getTargetVersion())
          .clearVoterNodeIds()
          .addAllVoterNodeIds(committed.getVoterNodeIdsList());
      // No leader acts on earlier targets any more, so the other hosts can never become voters.
      if (!ClusterMaps.isMoving(shard)) {
        shard.clearHostNodeIds().addAllHostNodeIds(committed.getVoterNodeIdsList());
      }
    }
  }

  static void removeDrainedNodes(ClusterMap.Builder map) {
    for (ClusterNode.Builder node : map.getNodesBuilderList()) {
      if (node.getState() == ClusterNode.State.DRAINING
          && !ClusterMaps.hasReplicaOn(map, node.getId())) {
        node.setState(ClusterNode.State.REMOVED);
      }
    }
  }

  static void setTargets(ClusterShard.Builder shard, List<Integer> targets) {
    if (!Set.copyOf(targets).equals(Set.copyOf(shard.getTargetNodeIdsList()))) {
      shard.setTargetVersion(shard.getTargetVersion() + 1);
      shard.addAllHostNodeIds(
          targets.stream().filter(nodeId -> !shard.getHostNodeIdsList().contains(nodeId)).toList());
    }
    shard.clearTargetNodeIds().addAllTargetNodeIds(targets);
  }

  /** Requires that {@code nodeId} is one of the targets. */
  static void setPreferredLeader(ClusterShard.Builder shard, int nodeId) {
    List<Integer> targets = new ArrayList<>(shard.getTargetNodeIdsList());
    Collections.swap(targets, 0, targets.indexOf(nodeId));
    setTargets(shard, targets);
  }

  /** For a shard that has no key range, or none yet. */
  static NomadtreeException createUnknownShardError(ClusterMapOrBuilder map, int shardId) {
    if (shardId >= 1 && shardId < map.getShardsCount()) {
      return Futures.createUnavailable(
          "shard " + shardId + " cannot split now: it is still being split off");
    }
    return createError(
        "shard_id=%s must be from 1 to %d",
        Integer.toUnsignedString(shardId), map.getShardsCount() - 1);
  }

  private static long countActiveNodes(ClusterMapOrBuilder map) {
    return map.getNodesList().stream()
        .filter(node -> node.getState() == ClusterNode.State.ACTIVE)
        .count();
  }

  @FormatMethod
  private static NomadtreeException createError(String format, Object... arguments) {
    return new NomadtreeException(ErrorCode.MALFORMED, format.formatted(arguments));
  }
}

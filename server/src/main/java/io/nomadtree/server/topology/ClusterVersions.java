package io.nomadtree.server.topology;

import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ClusterMap;
import io.nomadtree.protocol.ClusterMapOrBuilder;
import io.nomadtree.protocol.ClusterNode;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.proto.NodeReport;
import io.nomadtree.server.rpc.ClusterVersion;
import io.nomadtree.server.rpc.Futures;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/**
 * The agreement on which messages and stored formats the nodes may write. It rises in two steps.
 * First every node saves the new version, after which no earlier release starts on its disk. Only
 * then does the version become active, so no release ever meets a format that it cannot read.
 */
public final class ClusterVersions {
  /**
   * The highest version of this release. Raise it with each format that the previous release cannot
   * read, and write that format only once the map's {@code active_cluster_version} has reached it.
   */
  public static final int MAX_VERSION = ClusterVersion.RELEASE_0_5;

  private ClusterVersions() {}

  /** Returns the nodes that have had a part in the cluster and can return. */
  public static List<ClusterNode> listMembers(ClusterMapOrBuilder map) {
    return map.getNodesList().stream()
        .filter(
            node ->
                node.getState() == ClusterNode.State.JOINING
                    ? ClusterMaps.hasReplicaOn(map, node.getId())
                    : node.getState() != ClusterNode.State.REMOVED)
        .toList();
  }

  static ClusterVersion getVersion(ClusterMap map) {
    int active = map.getActiveClusterVersion();
    int supported =
        listMembers(map).stream().mapToInt(ClusterNode::getMaxClusterVersion).min().orElse(0);
    return new ClusterVersion(active, Math.max(active, supported));
  }

  /** A new cluster has no earlier release to return to. */
  static void initializeVersion(ClusterMap.Builder firstMap, int version) {
    firstMap.setActiveClusterVersion(version).getSettingsBuilder().setClusterVersion(version);
  }

  /** Throws unless the release of {@code self} may run with {@code map}. */
  static void checkSupported(ClusterMap map, ClusterNode self) {
    if (map.getSettings().getClusterVersion() > self.getMaxClusterVersion()) {
      throw new NomadtreeException(
          ErrorCode.UNSUPPORTED_VERSION,
          "the upgrade to cluster version %d is final, and this release supports only %d; start the later release"
              .formatted(map.getSettings().getClusterVersion(), self.getMaxClusterVersion()));
    }
  }

  /** Throws unless every member runs a release that supports {@code version}. */
  static void checkChange(ClusterMapOrBuilder map, int version, IntPredicate isResponsive) {
    int current = map.getSettings().getClusterVersion();
    if (version == current) {
      return;
    }
    if (version < current) {
      throw new NomadtreeException(
          ErrorCode.MALFORMED,
          "cluster_version=%s must be from %d to 2^31 - 1"
              .formatted(Integer.toUnsignedString(version), current));
    }
    for (ClusterNode node : listMembers(map)) {
      if (!isResponsive.test(node.getId())) {
        throw Futures.createUnavailable(
            "node %d is down, so its release is unknown; start or drain it"
                .formatted(node.getId()));
      }
      if (node.getMaxClusterVersion() < version) {
        throw new NomadtreeException(
            ErrorCode.MALFORMED,
            "node %d supports only cluster version %d, not %d; upgrade it first"
                .formatted(node.getId(), node.getMaxClusterVersion(), version));
      }
    }
  }

  static void activateIfSaved(ClusterMap.Builder map, Map<Integer, NodeReport> reportsByNodeId) {
    int version = map.getSettings().getClusterVersion();
    if (version > map.getActiveClusterVersion()
        && listMembers(map).stream()
            .map(
                node -> reportsByNodeId.getOrDefault(node.getId(), NodeReport.getDefaultInstance()))
            .allMatch(report -> report.getSavedClusterVersion() == version)) {
      map.setActiveClusterVersion(version);
    }
  }
}

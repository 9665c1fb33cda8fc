package io.nomadtree.server.office;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Timestamps;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.download.SnapshotRead;
import io.nomadtree.server.inspection.NodePath;
import io.nomadtree.server.shard.Epochs;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A feed selects its events by the names of its path, and an erasure replaces names in the history.
 * The events of an erased node then match no path, not even the one that ends it.
 */
final class ErasedPaths {
  private ErasedPaths() {}

  /**
   * Throws {@code HISTORY_PRUNED} if an erasure can have removed a name that {@code subtree} had at
   * {@code position}. Call it after reading the page, because a rewrite can begin at any time.
   */
  static void checkPath(ClusterAccess cluster, List<String> subtree, long position) {
    List<Long> partitionKeys = new ArrayList<>();
    if (subtree.isEmpty() || resolvePath(cluster, subtree, position, partitionKeys)) {
      return;
    }
    if (partitionKeys.stream()
        .distinct()
        .anyMatch(key -> ErasureRequests.findLastNameErasure(cluster, key) > position)) {
      Epochs epochs = cluster.getEpochs();
      throw new NomadtreeException(
          ErrorCode.HISTORY_PRUNED,
          "an erasure can have removed a name in \"path\" from the history; delete the nodes that you had there at %s, and continue with \"cursor\": \"%s\""
              .formatted(
                  Timestamps.format(position),
                  new FeedCursor(epochs.getCurrent(), position, /* isReaderEmpty= */ true)
                      .format(epochs)));
    }
  }

  /**
   * Returns whether both the edges and the headers, which different shards rewrite, have the names
   * of {@code subtree}. Adds the partitions in which it has looked for a name.
   */
  private static boolean resolvePath(
      ClusterAccess cluster, List<String> subtree, long timestamp, List<Long> partitionKeys) {
    NodeId node = NodeId.ROOT;
    for (String name : subtree) {
      partitionKeys.add(node.placementKey());
      Optional<NodeId> child =
          ClusterAccess.await(
              SnapshotRead.resolvePath(cluster.reads().router(), node, List.of(name), timestamp));
      if (child.isEmpty()) {
        return false;
      }
      node = child.get();
    }
    NodePath path =
        cluster.getPaths().loadPositions(List.of(node), timestamp).findPath(node, timestamp);
    return path != null && path.isWithin(subtree);
  }
}

package io.nomadtree.server.cluster;

import io.nomadtree.server.node.NodeConfiguration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The content of cluster.json, which tells scripts where the nodes of a cluster directory are.
 *
 * @param nodes ordered by ID
 */
record ClusterManifest(List<NodeEntry> nodes) {
  /**
   * One node.
   *
   * @param pid the last process started for it from this directory, or 0
   * @param dataDirectory empty for a node of {@code server --join}, which has no subdirectory
   */
  record NodeEntry(int id, long pid, String url, String dataDirectory) {
    static NodeEntry create(NodeConfiguration configuration, long pid) {
      return new NodeEntry(
          configuration.nodeId(),
          pid,
          configuration.formatUrl(),
          configuration.dataDirectory().toString());
    }

    static NodeEntry createJoined(int nodeId, String url) {
      return new NodeEntry(nodeId, 0, url, "");
    }
  }

  ClusterManifest {
    if (nodes == null || nodes.isEmpty()) {
      throw new IllegalArgumentException("nodes is missing or empty");
    }
  }

  /** Adds {@code entry}, or replaces the one with its ID. A removed node can have had its URL. */
  ClusterManifest putEntry(NodeEntry entry) {
    return new ClusterManifest(
        Stream.concat(
                nodes.stream().filter(old -> old.id != entry.id && !old.url.equals(entry.url)),
                Stream.of(entry))
            .sorted(Comparator.comparingInt(NodeEntry::id))
            .toList());
  }

  /** If no active node is listed, adds them all, so that commands still reach the cluster. */
  ClusterManifest addActiveNodes(Map<Integer, String> activeUrlsByNodeId) {
    ClusterManifest extended = this;
    if (nodes.stream().noneMatch(entry -> activeUrlsByNodeId.containsKey(entry.id))) {
      for (Map.Entry<Integer, String> active : activeUrlsByNodeId.entrySet()) {
        extended = extended.putEntry(NodeEntry.createJoined(active.getKey(), active.getValue()));
      }
    }
    return extended;
  }

  /** Removes the entry unless it is the last. */
  ClusterManifest removeEntry(int nodeId) {
    List<NodeEntry> remaining = nodes.stream().filter(entry -> entry.id != nodeId).toList();
    return remaining.isEmpty() ? this : new ClusterManifest(remaining);
  }

  /** Returns the nodes that have a subdirectory. */
  List<Integer> listNodeIds() {
    return nodes.stream()
        .filter(entry -> !"".equals(entry.dataDirectory))
        .map(NodeEntry::id)
        .toList();
  }
}

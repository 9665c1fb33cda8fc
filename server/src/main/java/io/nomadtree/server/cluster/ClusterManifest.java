package io.nomadtree.server.cluster;

import io.nomadtree.server.node.NodeConfiguration;
import java.util.Comparator;
import java.util.List;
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
   */
  record NodeEntry(int id, long pid, String url, String dataDirectory) {
    static NodeEntry create(NodeConfiguration configuration, long pid) {
      return new NodeEntry(
          configuration.nodeId(),
          pid,
          configuration.formatUrl(),
          configuration.dataDirectory().toString());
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

  ClusterManifest removeEntry(int nodeId) {
    return new ClusterManifest(nodes.stream().filter(entry -> entry.id != nodeId).toList());
  }

  List<Integer> listNodeIds() {
    return nodes.stream().map(NodeEntry::id).toList();
  }
}

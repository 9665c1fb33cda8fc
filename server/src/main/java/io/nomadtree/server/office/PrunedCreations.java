package io.nomadtree.server.office;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NodeNames;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.server.tree.Header;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds in the tree the nodes of a JSON transaction whose IDs a release before 0.3.0 has pruned.
 * Headers are never pruned, and name the operation that created their node. Used once.
 */
final class PrunedCreations {
  private final ClusterAccess cluster;
  private final Verdict verdict;
  private final Map<String, @Nullable NodeId> nodesByLabel = new LinkedHashMap<>();
  private final Map<String, NodeId> parentsBySelector = new HashMap<>();

  PrunedCreations(ClusterAccess cluster, Verdict verdict) {
    this.cluster = cluster;
    this.verdict = verdict;
  }

  /**
   * Returns the node of each label in {@code operations}, or null if the tree does not prove it.
   */
  Map<String, @Nullable NodeId> findNodes(List<JsonNode> operations) {
    boolean hasSameIndexes = true;
    for (int index = 0; index < operations.size(); index++) {
      JsonNode operation = operations.get(index);
      // Release 0.1.0 expanded such a merge into several operations.
      hasSameIndexes &= !operation.path("withChildren").asBoolean();
      if (operation.hasNonNull("as")) {
        nodesByLabel.put(
            operation.get("as").asText(), hasSameIndexes ? findNode(operation, index) : null);
      }
    }
    return nodesByLabel;
  }

  private @Nullable NodeId findNode(JsonNode operation, int index) {
    String selector = operation.path("parent").asText();
    NodeId parent =
        selector.startsWith("$")
            ? nodesByLabel.get(selector.substring(1))
            : parentsBySelector.computeIfAbsent(selector, this::findParent);
    if (parent == null) {
      return null;
    }
    String name = operation.path("name").asText("");
    if (operation.path("op").asText().equals("ensure")) {
      NodeId node = NodeId.ofEnsured(parent, name);
      // Any other path can have selected another parent at the base.
      boolean isExact =
          (selector.equals("/") || !selector.startsWith("/"))
              && verdict.getRedirectsCount() == 0
              && name.equals(NodeNames.normalize(name));
      return isExact || isCreatedBy(node, index) ? node : null;
    }
    NodeId inherited =
        new NodeId(parent.placementKey(), verdict.getTransaction().getNonce(), index);
    if (isCreatedBy(inherited, index)) {
      return inherited;
    }
    NodeId holder =
        name.isEmpty()
            ? null
            : cluster.getPaths().findLastHolder(parent, name, cluster.getLatestTimestamp());
    return holder != null && isCreatedBy(holder, index) ? holder : null;
  }

  private @Nullable NodeId findParent(String selector) {
    try {
      return cluster.getPaths().resolveLastHolder(selector, cluster.getLatestTimestamp());
    } catch (NomadtreeException e) {
      if (e.getCode() == ErrorCode.NOT_FOUND || e.getCode() == ErrorCode.NOT_AUTHORIZED) {
        return null;
      }
      throw e;
    }
  }

  private boolean isCreatedBy(NodeId node, int operationIndex) {
    long timestamp = verdict.getTimestamp();
    Header header =
        cluster.getPaths().loadPositions(List.of(node), timestamp).findHeader(node, timestamp);
    return header != null
        && header.creator().timestamp() == timestamp
        && header.creator().operationIndex() == operationIndex;
  }
}

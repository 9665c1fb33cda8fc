package io.nomadtree.server.office;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.OperationNodes;
import io.nomadtree.core.RetryConflict;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.core.view.DiscardedFacts;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.server.inspection.NodePath;
import io.nomadtree.server.inspection.NodePositions;
import io.nomadtree.server.json.RetryConflictJson;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Formats the conflicts of retries for an administrator, with the paths at their base. Not
 * thread-safe.
 */
final class ConflictFormatter {
  /** For a whole reply. The conflicts past it have only their {@code discardCount}. */
  private static final int MAX_LISTED_DISCARDS = 10_000;

  private final ClusterAccess cluster;
  private final long base;
  private int listedDiscardCount;

  ConflictFormatter(ClusterAccess cluster, long base) {
    this.cluster = cluster;
    this.base = base;
  }

  List<ObjectNode> formatConflicts(Transaction attempt, List<RetryConflict> conflicts) {
    List<RetryConflict> shortened = conflicts.stream().map(this::shortenDiscards).toList();
    Set<NodeId> nodes = new HashSet<>();
    for (RetryConflict conflict : shortened) {
      Stream.of(findNode(conflict), conflict.current().parent())
          .filter(Objects::nonNull)
          .forEach(nodes::add);
      listDiscards(conflict).forEach(loss -> nodes.add(loss.node()));
    }
    NodePositions positions = cluster.getPaths().loadPositions(nodes, base);

    List<ObjectNode> formatted = new ArrayList<>();
    for (int i = 0; i < conflicts.size(); i++) {
      ObjectNode json = formatConflict(shortened.get(i), positions);
      if (json.has("discards")) {
        json.put("discardCount", listDiscards(conflicts.get(i)).size());
      }
      formatted.add(json.put("transaction", TransactionIds.format(attempt.getId())));
    }
    return formatted;
  }

  private ObjectNode formatConflict(RetryConflict conflict, NodePositions positions) {
    ObjectNode json = RetryConflictJson.format(conflict);
    json.remove("consent");
    json.put("allowsConsent", conflict.consentToken() != null);
    json.put("path", formatPath(findNode(conflict), positions));
    if (json.has("parent")) {
      json.put("parentPath", formatPath(conflict.current().parent(), positions));
    }
    List<DiscardedFacts.Loss> discards = listDiscards(conflict);
    for (int i = 0; i < discards.size(); i++) {
      json.withObject("/discards/" + i).put("path", formatPath(discards.get(i).node(), positions));
    }
    return json;
  }

  private RetryConflict shortenDiscards(RetryConflict conflict) {
    List<DiscardedFacts.Loss> discards = listDiscards(conflict);
    int count = Math.min(discards.size(), MAX_LISTED_DISCARDS - listedDiscardCount);
    listedDiscardCount += count;
    return count == discards.size()
        ? conflict
        : new RetryConflict(
            conflict.operationIndex(),
            conflict.operation(),
            conflict.failure(),
            conflict.message(),
            new RetryConflict.Current(null, null, null, null, discards.subList(0, count)),
            conflict.consentToken());
  }

  private @Nullable String formatPath(@Nullable NodeId node, NodePositions positions) {
    NodePath path = node == null ? null : positions.findPath(node, base);
    return path == null ? null : path.format();
  }

  private static List<DiscardedFacts.Loss> listDiscards(RetryConflict conflict) {
    return Objects.requireNonNullElse(conflict.current().discarded(), List.of());
  }

  private static @Nullable NodeId findNode(RetryConflict conflict) {
    NodeId subject = OperationNodes.findSubject(conflict.operation());
    return subject != null ? subject : OperationNodes.findDestination(conflict.operation());
  }
}

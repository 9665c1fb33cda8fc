package io.nomadtree.core;

import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Redirect;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.Verdict;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * An operation of a committed transaction as the server applied it, after forwarding by merges.
 *
 * @param createdNode the node that an insert or ensure yielded
 * @param isFallback whether its {@code otherwise} list ran instead of it
 */
public record AppliedOperation(
    Operation operation, @Nullable NodeId createdNode, boolean isFallback) {

  /** Returns the operations of {@code transaction} in order. */
  public static List<AppliedOperation> listOperations(Transaction transaction, Verdict verdict) {
    Set<Integer> fallbackIndexes = new HashSet<>(verdict.getFallbackIndexesList());
    Map<Integer, Map<NodeId, NodeId>> redirectsByIndex = new HashMap<>();
    for (Redirect redirect : verdict.getRedirectsList()) {
      redirectsByIndex
          .computeIfAbsent(redirect.getOperationIndex(), index -> new HashMap<>())
          .put(NodeId.of(redirect.getFrom()), NodeId.of(redirect.getTo()));
    }
    List<AppliedOperation> applied = new ArrayList<>();
    for (int index = 0; index < transaction.getOperationsCount(); index++) {
      Operation operation = transaction.getOperations(index);
      NodeId createdNode = Operations.findCreatedNode(transaction.getId(), index, operation);
      Map<NodeId, NodeId> redirects = redirectsByIndex.get(index);
      if (redirects != null) {
        operation =
            Operations.mapNodes(
                operation, id -> redirects.getOrDefault(id, id), /* mapsPinnedReferences= */ false);
        createdNode = redirects.getOrDefault(createdNode, createdNode);
      }
      applied.add(new AppliedOperation(operation, createdNode, fallbackIndexes.contains(index)));
    }
    return applied;
  }
}

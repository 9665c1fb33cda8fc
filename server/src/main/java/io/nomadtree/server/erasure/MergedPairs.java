package io.nomadtree.server.erasure;

import io.nomadtree.core.NodeId;
import io.nomadtree.server.proto.NodeInspection;
import io.nomadtree.server.rpc.Futures;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Finds the descendants that a {@code mergeWithChildren} has combined with or copied to other
 * nodes. Only their own tombstones name those nodes, so it descends from the duplicate. For one
 * use.
 */
final class MergedPairs {
  private final ErasureCalls calls;
  private final long timestamp;
  private final Map<NodeId, List<NodeId>> sourcesByDestination = new HashMap<>();
  private List<NodeId> level;

  private MergedPairs(ErasureCalls calls, NodeId duplicate, long timestamp) {
    this.calls = calls;
    this.timestamp = timestamp;
    level = List.of(duplicate);
  }

  /** Yields the sources by their destinations, below {@code duplicate} at {@code timestamp}. */
  static CompletableFuture<Map<NodeId, List<NodeId>>> findSources(
      ErasureCalls calls, NodeId duplicate, long timestamp) {
    MergedPairs pairs = new MergedPairs(calls, duplicate, timestamp);
    return Futures.repeat(Runnable::run, pairs::visitLevel)
        .thenApply(_ -> pairs.sourcesByDestination);
  }

  private CompletableFuture<Boolean> visitLevel() {
    NodeInspection query = NodeInspection.newBuilder().setTimestamp(timestamp).build();
    Set<NodeId> parents = Set.copyOf(level);
    return calls
        .inspectNodes(level, query.toBuilder().setListsChildren(true).build())
        .thenCompose(
            inspected ->
                calls.inspectNodes(
                    inspected.values().stream()
                        .flatMap(each -> each.getChildrenList().stream())
                        .map(NodeId::of)
                        .distinct()
                        .toList(),
                    query))
        .thenApply(
            children -> {
              children
                  .values()
                  .removeIf(
                      child ->
                          child.getMergedInto().isEmpty()
                              || !parents.contains(NodeId.of(child.getParent())));
              children.forEach(
                  (node, child) ->
                      sourcesByDestination
                          .computeIfAbsent(
                              NodeId.of(child.getMergedInto()), _ -> new ArrayList<>(1))
                          .add(node));
              level = List.copyOf(children.keySet());
              return !level.isEmpty();
            });
  }
}

package io.nomadtree.server.erasure;

import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.proto.InspectedNode;
import io.nomadtree.server.proto.NodeInspection;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Finds the nodes that have got the fields of ended ones. An erasure follows the same links back.
 */
public record CopyTracer(ErasureCalls calls, CopyFinder reverts, long timestamp) {
  /** Yields the direct copies of {@code originals}: those of reverts, and those of merges. */
  public CompletableFuture<Set<NodeId>> findCopies(Collection<NodeId> originals) {
    return inspectNodes(originals)
        .thenCompose(
            inspected ->
                findRevertCopies(inspected)
                    .thenCombine(
                        findMergeCopies(inspected.values()),
                        (ofReverts, ofMerges) -> {
                          Set<NodeId> copies = new LinkedHashSet<>(ofReverts);
                          copies.addAll(ofMerges);
                          return copies;
                        }));
  }

  private CompletableFuture<List<NodeId>> findRevertCopies(Map<NodeId, InspectedNode> originals) {
    Set<TransactionId> endings = new LinkedHashSet<>();
    originals.values().forEach(original -> endings.addAll(original.getEndingsList()));
    return reverts
        .findCopies(Set.of(), endings)
        .thenApply(
            pairs ->
                pairs.stream()
                    .filter(pair -> originals.containsKey(pair.original()))
                    .map(CopyFinder.Copy::copy)
                    .toList());
  }

  /** A survivor that existed before its merge has kept its own fields, so it is no copy. */
  private CompletableFuture<List<NodeId>> findMergeCopies(Collection<InspectedNode> originals) {
    List<InspectedNode> merged =
        originals.stream().filter(original -> !original.getMergedInto().isEmpty()).toList();
    return inspectNodes(merged.stream().map(CopyTracer::getSurvivor).toList())
        .thenApply(
            survivors ->
                merged.stream()
                    .filter(
                        original ->
                            !Collections.disjoint(
                                original.getEndingsList(),
                                survivors
                                    .getOrDefault(
                                        getSurvivor(original), InspectedNode.getDefaultInstance())
                                    .getCreatorsList()))
                    .map(CopyTracer::getSurvivor)
                    .toList());
  }

  private CompletableFuture<Map<NodeId, InspectedNode>> inspectNodes(Collection<NodeId> nodes) {
    return calls.inspectNodes(nodes, NodeInspection.newBuilder().setTimestamp(timestamp).build());
  }

  private static NodeId getSurvivor(InspectedNode merged) {
    return NodeId.of(merged.getMergedInto());
  }
}

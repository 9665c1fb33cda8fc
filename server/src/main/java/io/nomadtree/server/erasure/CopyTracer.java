package io.nomadtree.server.erasure;

import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.CommittedOperation;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.proto.CopiedNode;
import io.nomadtree.server.proto.InspectedNode;
import io.nomadtree.server.proto.NodeInspection;
import io.nomadtree.server.rpc.Futures;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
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
                          Set<NodeId> copies = new LinkedHashSet<>();
                          ofReverts.forEach(pair -> copies.add(pair.copy()));
                          copies.addAll(ofMerges);
                          return copies;
                        }));
  }

  /**
   * Yields the attachments that {@code nodes} have, or the live copies of those that have ended.
   */
  CompletableFuture<Set<String>> listAttachments(Collection<NodeId> nodes) {
    Set<NodeId> visited = new HashSet<>(nodes);
    List<NodeId> pending = new ArrayList<>(nodes);
    Set<String> attachments = new TreeSet<>();
    NodeInspection query =
        NodeInspection.newBuilder().setTimestamp(timestamp).setListsFields(true).build();
    return Futures.repeat(
            Runnable::run,
            () ->
                calls
                    .inspectNodes(pending, query)
                    .thenCompose(
                        inspected -> {
                          inspected
                              .values()
                              .forEach(each -> attachments.addAll(each.getAttachmentsList()));
                          inspected.values().removeIf(InspectedNode::getIsLive);
                          return findCopies(inspected.keySet());
                        })
                    .thenApply(
                        copies -> {
                          pending.clear();
                          copies.stream().filter(visited::add).forEach(pending::add);
                          return !pending.isEmpty();
                        }))
        .thenApply(_ -> attachments);
  }

  /** Yields the direct copies that reverts have made of {@code originals}. */
  public CompletableFuture<List<CopyFinder.Copy>> findRevertCopies(Collection<NodeId> originals) {
    return inspectNodes(originals).thenCompose(this::findRevertCopies);
  }

  private CompletableFuture<List<CopyFinder.Copy>> findRevertCopies(
      Map<NodeId, InspectedNode> originals) {
    Set<TransactionId> endings = new LinkedHashSet<>();
    originals.values().forEach(original -> endings.addAll(original.getEndingsList()));
    return reverts
        .findCopies(Set.of(), endings)
        .thenApply(
            pairs ->
                pairs.stream().filter(pair -> originals.containsKey(pair.original())).toList());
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

  /**
   * Yields those of the merged {@code originals} whose fields their merge has copied, or that it
   * has combined by their names.
   */
  CompletableFuture<List<CopiedNode>> listCopiedNodes(Map<NodeId, InspectedNode> originals) {
    return calls
        .inspectNodes(
            originals.values().stream().map(CopyTracer::getSurvivor).distinct().toList(),
            NodeInspection.newBuilder().setTimestamp(timestamp).setListsFields(true).build())
        .thenApply(
            survivors -> {
              List<CopiedNode> copied = new ArrayList<>();
              originals.forEach(
                  (node, original) -> {
                    InspectedNode copy =
                        Objects.requireNonNull(survivors.get(getSurvivor(original)));
                    InspectedNode parent = originals.get(NodeId.of(original.getParent()));
                    for (CommittedOperation merge : copy.getMergesList()) {
                      TransactionId id = merge.getTransaction();
                      // The fields of a copy that has ended can be in a further one.
                      boolean isNeeded =
                          node.isEnsured()
                              ? copy.getCreatorsList().contains(id)
                                  && (copy.getFieldsCount() > 0 || !copy.getIsLive())
                              : parent != null && parent.getEndingsList().contains(id);
                      if (isNeeded && original.getEndingsList().contains(id)) {
                        copied.add(
                            CopiedNode.newBuilder()
                                .setNode(node.toBytes())
                                .setMergeTimestamp(merge.getCommitTimestamp())
                                .build());
                        break;
                      }
                    }
                  });
              return copied;
            });
  }

  private CompletableFuture<Map<NodeId, InspectedNode>> inspectNodes(Collection<NodeId> nodes) {
    return calls.inspectNodes(nodes, NodeInspection.newBuilder().setTimestamp(timestamp).build());
  }

  private static NodeId getSurvivor(InspectedNode merged) {
    return NodeId.of(merged.getMergedInto());
  }
}

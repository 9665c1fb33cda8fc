package io.nomadtree.server.erasure;

import io.nomadtree.core.Attachment;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.CommittedOperation;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Merge;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.proto.ErasureDocument;
import io.nomadtree.server.proto.ErasureExclusions;
import io.nomadtree.server.proto.ErasureRequest;
import io.nomadtree.server.proto.ErasureResponse;
import io.nomadtree.server.proto.ForwardedNode;
import io.nomadtree.server.proto.InspectedNode;
import io.nomadtree.server.proto.NodeInspection;
import io.nomadtree.server.proto.StoredErasure;
import io.nomadtree.server.redaction.Redaction;
import io.nomadtree.server.rpc.Futures;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the nodes of an erasure at one timestamp: the named node, for a whole subtree each node
 * whose last parent is a member, and the <em>predecessors</em> of members. A predecessor has ended,
 * and its successor is a member: the copy that a revert has made of it, or else the survivor of the
 * merge that ended it last. For one use.
 */
final class MemberCollector {
  static final int MAX_NODE_COUNT = 200_000;
  static final int MAX_EXCLUSION_COUNT = 100;

  private final ErasureCalls calls;
  private final CopyFinder copyFinder;
  private final StoredErasure.Builder erasure;
  private final NodeInspection query;
  private final Map<NodeId, InspectedNode> members = new TreeMap<>();

  /** The former children whose last parent is no member so far, by that parent. */
  private final Map<NodeId, Map<NodeId, InspectedNode>> movedByParent = new TreeMap<>();

  private final Set<NodeId> visited = new HashSet<>();

  /** The nodes that a merge or a copy has ever linked to a member. */
  private final Set<NodeId> candidates = new TreeSet<>();

  private final List<NodeId> predecessors = new ArrayList<>();

  private final Set<TransactionId> unknownMerges = new LinkedHashSet<>();
  private final Map<TransactionId, Set<NodeId>> sourcesByMerge = new LinkedHashMap<>();

  private final Map<CommittedOperation, CompletableFuture<Merge>> mergesByOperation =
      new HashMap<>();
  private final Map<NodeId, CompletableFuture<Map<NodeId, List<NodeId>>>> sourcesByDuplicate =
      new ConcurrentHashMap<>();

  private final Set<TransactionId> knownCreators = new HashSet<>();
  private final Set<TransactionId> knownEndings = new HashSet<>();
  private final Map<NodeId, NodeId> copiesByOriginal = new TreeMap<>();
  private final Map<NodeId, NodeId> originalsByCopy = new HashMap<>();

  private MemberCollector(
      ErasureCalls calls, CopyFinder copyFinder, StoredErasure request, long timestamp) {
    this.calls = calls;
    this.copyFinder = copyFinder;
    erasure = request.toBuilder().setTimestamp(timestamp);
    query =
        NodeInspection.newBuilder()
            .setTimestamp(timestamp)
            .setListsChildren(request.getFieldsCount() == 0)
            .addAllProbedFields(request.getFieldsList())
            .build();
  }

  /** Yields {@code request} with its nodes, partitions and exclusions. */
  static CompletableFuture<Members> collectMembers(
      ErasureCalls calls, CopyFinder copyFinder, StoredErasure request, long timestamp) {
    MemberCollector collector = new MemberCollector(calls, copyFinder, request, timestamp);
    NodeId node = NodeId.of(request.getNode());
    Set<NodeId> pending = new TreeSet<>(Set.of(node));
    return Futures.repeat(Runnable::run, () -> collector.visitNodes(pending))
        .thenCompose(_ -> collector.createResult(node));
  }

  static void checkNodeCount(int count) {
    if (count > MAX_NODE_COUNT) {
      throw new NomadtreeException(
          ErrorCode.LIMIT_EXCEEDED,
          "the subtree has had over %d nodes; erase its children one by one"
              .formatted(MAX_NODE_COUNT));
    }
  }

  /** Replaces {@code pending} with the next nodes, and yields whether there are any. */
  private CompletableFuture<Boolean> visitNodes(Set<NodeId> pending) {
    visited.addAll(pending);
    checkNodeCount(visited.size());
    return calls
        .inspectNodes(List.copyOf(pending), query)
        .thenCompose(
            inspected -> {
              pending.clear();
              List<CommittedOperation> merges = new ArrayList<>();
              return loadCopies(inspected, candidates::contains)
                  .thenRun(
                      () ->
                          inspected.forEach(
                              (node, result) -> addNode(node, result, pending, merges)))
                  .thenCompose(_ -> followMerges(merges, pending))
                  .thenCompose(_ -> loadCopies(inspected, members::containsKey))
                  .thenRun(() -> followCopies(inspected.keySet(), pending));
            })
        .thenApply(_ -> !pending.isEmpty());
  }

  private void addNode(
      NodeId node, InspectedNode result, Set<NodeId> pending, List<CommittedOperation> merges) {
    if (result.getParent().isEmpty() || members.containsKey(node)) {
      return;
    }
    NodeId parent = NodeId.of(result.getParent());
    boolean isInside =
        node.toBytes().equals(erasure.getNode())
            || (query.getListsChildren() && members.containsKey(parent));
    if (!isInside && !isPredecessor(node, result)) {
      movedByParent.computeIfAbsent(parent, _ -> new TreeMap<>()).put(node, result);
      return;
    }
    if (!isInside) {
      predecessors.add(node);
    }
    members.put(node, result);
    merges.addAll(result.getMergesList());
    result.getChildrenList().stream()
        .map(NodeId::of)
        .filter(child -> !visited.contains(child))
        .forEach(pending::add);
    Map<NodeId, InspectedNode> children = movedByParent.remove(node);
    if (children != null) {
      pending.addAll(children.keySet());
    }
  }

  private boolean isPredecessor(NodeId node, InspectedNode result) {
    NodeId successor = findSuccessor(node, result);
    return candidates.contains(node) && successor != null && members.containsKey(successor);
  }

  /** A revert of a merge opens an ensured duplicate again, and copies an inserted one. */
  private @Nullable NodeId findSuccessor(NodeId node, InspectedNode result) {
    if (result.getIsLive()) {
      return null;
    }
    NodeId copy = copiesByOriginal.get(node);
    return copy != null || result.getMergedInto().isEmpty()
        ? copy
        : NodeId.of(result.getMergedInto());
  }

  private CompletableFuture<?> followMerges(List<CommittedOperation> merges, Set<NodeId> pending) {
    return Futures.collect(merges.stream().map(this::findSources).toList())
        .thenAccept(
            sources -> {
              for (int i = 0; i < merges.size(); i++) {
                sources.get(i).forEach(source -> addCandidate(source, pending));
                sourcesByMerge
                    .computeIfAbsent(merges.get(i).getTransaction(), _ -> new HashSet<>())
                    .addAll(sources.get(i));
                if (sources.get(i).isEmpty()) {
                  unknownMerges.add(merges.get(i).getTransaction());
                }
              }
            });
  }

  /** Yields a node that {@code operation} has merged into a member, or none if that is unknown. */
  private CompletableFuture<List<NodeId>> findSources(CommittedOperation operation) {
    return mergesByOperation
        .computeIfAbsent(operation.toBuilder().clearNode().build(), this::readMerge)
        .thenCompose(
            merge -> {
              if (merge.getInto().isEmpty()) {
                return CompletableFuture.completedFuture(List.of());
              }
              NodeId duplicate = NodeId.of(merge.getNode());
              // A subtree has the duplicate's descendants through the duplicate.
              if (merge.getInto().equals(operation.getNode())
                  || members.containsKey(NodeId.of(merge.getInto()))) {
                return CompletableFuture.completedFuture(List.of(duplicate));
              }
              return sourcesByDuplicate
                  .computeIfAbsent(
                      duplicate,
                      _ ->
                          MergedPairs.findSources(calls, duplicate, query.getTimestamp())
                              // The report lists the merge of a duplicate with too many children.
                              .exceptionallyCompose(
                                  error ->
                                      Futures.toError(error).getCode() == ErrorCode.LIMIT_EXCEEDED
                                          ? CompletableFuture.completedFuture(Map.of())
                                          : CompletableFuture.failedFuture(error)))
                  .thenApply(
                      sources -> sources.getOrDefault(NodeId.of(operation.getNode()), List.of()));
            });
  }

  private CompletableFuture<Merge> readMerge(CommittedOperation operation) {
    return calls
        .callOwner(
            operation.getTransaction().getHomeKey(),
            ErasureRequest.newBuilder().setReadMerge(operation))
        .thenApply(ErasureResponse::getMerge);
  }

  /** Learns of the reverts that have created or brought back the selected nodes. */
  private CompletableFuture<?> loadCopies(
      Map<NodeId, InspectedNode> inspected, Predicate<NodeId> isSelected) {
    Set<TransactionId> creators = new LinkedHashSet<>();
    Set<TransactionId> endings = new LinkedHashSet<>();
    inspected.forEach(
        (node, result) -> {
          if (isSelected.test(node)) {
            result.getCreatorsList().stream().filter(knownCreators::add).forEach(creators::add);
            result.getEndingsList().stream().filter(knownEndings::add).forEach(endings::add);
          }
        });
    return copyFinder
        .findCopies(creators, endings)
        .thenAccept(
            found -> {
              for (CopyFinder.Copy each : found) {
                copiesByOriginal.put(each.original(), each.copy());
                originalsByCopy.put(each.copy(), each.original());
              }
            });
  }

  private void followCopies(Set<NodeId> nodes, Set<NodeId> pending) {
    nodes.stream()
        .filter(members::containsKey)
        .map(originalsByCopy::get)
        .filter(Objects::nonNull)
        .forEach(original -> addCandidate(original, pending));
  }

  /** Each new member can be the successor of a node that was rejected before. */
  private void addCandidate(NodeId node, Set<NodeId> pending) {
    candidates.add(node);
    if (!members.containsKey(node)) {
      pending.add(node);
    }
  }

  private CompletableFuture<Members> createResult(NodeId named) {
    if (!members.containsKey(named)) {
      throw new NomadtreeException(ErrorCode.NOT_FOUND, "node " + named + " has never existed");
    }
    List<String> unknownFields = new ArrayList<>(erasure.getFieldsList());
    Set<NodeId> successors = new TreeSet<>();
    members.forEach(
        (node, result) -> {
          unknownFields.removeAll(result.getFormerFieldsList());
          if (!result.getMergedInto().isEmpty()) {
            successors.add(NodeId.of(result.getMergedInto()));
          }
          Optional.ofNullable(copiesByOriginal.get(node)).ifPresent(successors::add);
        });
    successors.removeAll(members.keySet());
    CopyTracer tracer = new CopyTracer(calls, copyFinder, query.getTimestamp());
    Map<NodeId, InspectedNode> originals = new TreeMap<>(members);
    originals.keySet().removeIf(node -> !isMergedOut(node));
    return tracer
        .listAttachments(successors)
        .thenCombine(
            tracer.listCopiedNodes(originals),
            (attachments, copiedNodes) -> {
              erasure.getExclusionsBuilder().addAllCopiedNodes(copiedNodes);
              attachments.stream()
                  // After a redirect, the value names the node of the first attempt.
                  .filter(text -> !successors.contains(Attachment.parse(text).node()))
                  .forEach(erasure.getExclusionsBuilder()::addSharedAttachments);
              return new Members(createDocument(successors), predecessors, unknownFields);
            });
  }

  /** Returns whether the merges of {@code member} lead to a node outside the erasure. */
  private boolean isMergedOut(NodeId member) {
    Set<NodeId> visited = new HashSet<>();
    NodeId node = member;
    for (InspectedNode result; (result = members.get(node)) != null; ) {
      if (result.getMergedInto().isEmpty() || !visited.add(node)) {
        return false;
      }
      node = NodeId.of(result.getMergedInto());
    }
    return true;
  }

  /** It is empty for an ensured node, because an ensure can open that and end the forwarding. */
  private Optional<ForwardedNode> findForwarding(NodeId member) {
    long mergeTimestamp = 0;
    NodeId node = member;
    for (InspectedNode result; (result = members.get(node)) != null; ) {
      if (node.isEnsured() || result.getMergedInto().isEmpty()) {
        return Optional.empty();
      }
      mergeTimestamp = Math.max(mergeTimestamp, result.getMergeTimestamp());
      node = NodeId.of(result.getMergedInto());
    }
    return Optional.of(
        ForwardedNode.newBuilder()
            .setNode(member.toBytes())
            .setMergeTimestamp(mergeTimestamp)
            .build());
  }

  private ErasureDocument createDocument(Set<NodeId> successors) {
    Set<Long> keys = new TreeSet<>();
    Set<Long> parentKeys = new TreeSet<>();
    Set<NodeId> moved = new TreeSet<>(successors);
    for (Map<NodeId, InspectedNode> children : movedByParent.values()) {
      children.keySet().forEach(node -> moved.add(copiesByOriginal.getOrDefault(node, node)));
    }
    moved.removeAll(members.keySet());
    ErasureExclusions.Builder exclusions = erasure.getExclusionsBuilder();
    members.forEach(
        (node, result) -> {
          keys.add(node.placementKey());
          findForwarding(node).ifPresent(erasure::addForwardedNodes);
          if (query.getListsChildren()) {
            parentKeys.addAll(result.getParentKeysList());
            if (node.isEnsured() && exclusions.getEnsuredNodesCount() < MAX_EXCLUSION_COUNT) {
              exclusions.addEnsuredNodes(node.toBytes());
            }
          }
        });
    parentKeys.removeAll(keys);
    moved.stream()
        .limit(MAX_EXCLUSION_COUNT)
        .forEach(node -> exclusions.addMovedNodes(node.toBytes()));
    unknownMerges.stream().limit(MAX_EXCLUSION_COUNT).forEach(exclusions::addMerges);
    sourcesByMerge.forEach(
        (merge, sources) -> {
          if (!members.keySet().containsAll(sources)) {
            exclusions.addUndoneMerges(merge);
          }
        });
    return ErasureDocument.newBuilder()
        .setErasure(
            erasure
                .addAllPlacementKeys(keys)
                .addAllParentKeys(parentKeys)
                .setNodeCount(members.size()))
        .setNodes(Redaction.encodeNodes(members.keySet()))
        .build();
  }
}

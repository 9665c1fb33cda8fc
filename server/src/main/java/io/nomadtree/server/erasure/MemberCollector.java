package io.nomadtree.server.erasure;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.CommittedOperation;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Merge;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.proto.ErasureDocument;
import io.nomadtree.server.proto.ErasureExclusions;
import io.nomadtree.server.proto.ErasureRequest;
import io.nomadtree.server.proto.InspectedNode;
import io.nomadtree.server.proto.NodeInspection;
import io.nomadtree.server.proto.StoredErasure;
import io.nomadtree.server.redaction.Redaction;
import io.nomadtree.server.rpc.Futures;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Finds the nodes of an erasure at one timestamp: the named node, the duplicates that were merged
 * into a member, the originals that a revert has copied to one, and for a whole subtree each node
 * whose last parent is a member. For one use.
 */
final class MemberCollector {
  static final int MAX_NODE_COUNT = 200_000;
  private static final int MAX_EXCLUSION_COUNT = 100;

  private final ErasureCalls calls;
  private final CopyFinder copyFinder;
  private final StoredErasure.Builder erasure;
  private final NodeInspection query;
  private final Map<NodeId, InspectedNode> members = new TreeMap<>();

  /** The former children whose last parent is no member so far, by that parent. */
  private final Map<NodeId, Map<NodeId, InspectedNode>> movedByParent = new TreeMap<>();

  private final Set<NodeId> visited = new HashSet<>();

  /** The nodes that are members wherever they are. */
  private final Set<NodeId> roots = new HashSet<>();

  private final Set<TransactionId> unknownMerges = new LinkedHashSet<>();

  private final Set<TransactionId> knownCreators = new HashSet<>();
  private final Set<TransactionId> knownEndings = new HashSet<>();
  private final Set<CopyFinder.Copy> copies = new LinkedHashSet<>();

  private MemberCollector(
      ErasureCalls calls, CopyFinder copyFinder, StoredErasure request, long timestamp) {
    this.calls = calls;
    this.copyFinder = copyFinder;
    erasure = request.toBuilder().setTimestamp(timestamp);
    query =
        NodeInspection.newBuilder()
            .setTimestamp(timestamp)
            .setListsChildren(request.getFieldsCount() == 0)
            .build();
  }

  /** Yields {@code request} with its nodes, partitions and exclusions. */
  static CompletableFuture<ErasureDocument> collectMembers(
      ErasureCalls calls, CopyFinder copyFinder, StoredErasure request, long timestamp) {
    MemberCollector collector = new MemberCollector(calls, copyFinder, request, timestamp);
    NodeId node = NodeId.of(request.getNode());
    collector.roots.add(node);
    Set<NodeId> pending = new TreeSet<>(Set.of(node));
    return Futures.repeat(Runnable::run, () -> collector.visitNodes(pending))
        .thenApply(_ -> collector.createDocument(node));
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
              inspected.forEach((node, result) -> addNode(node, result, pending, merges));
              return followMerges(merges, pending)
                  .thenCompose(_ -> followCopies(inspected, pending));
            })
        .thenApply(_ -> !pending.isEmpty());
  }

  private void addNode(
      NodeId node, InspectedNode result, Set<NodeId> pending, List<CommittedOperation> merges) {
    if (result.getParent().isEmpty() || members.containsKey(node)) {
      return;
    }
    NodeId parent = NodeId.of(result.getParent());
    if (!roots.contains(node) && !members.containsKey(parent)) {
      movedByParent.computeIfAbsent(parent, _ -> new TreeMap<>()).put(node, result);
      return;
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

  private CompletableFuture<?> followMerges(List<CommittedOperation> merges, Set<NodeId> pending) {
    return Futures.collect(
            merges.stream()
                .map(
                    merge ->
                        calls.callOwner(
                            merge.getTransaction().getHomeKey(),
                            ErasureRequest.newBuilder().setReadMerge(merge)))
                .toList())
        .thenAccept(
            responses -> {
              for (int i = 0; i < merges.size(); i++) {
                Merge merge = responses.get(i).getMerge();
                if (!merge.getInto().isEmpty() && members.containsKey(NodeId.of(merge.getInto()))) {
                  addDuplicate(NodeId.of(merge.getNode()), pending);
                } else {
                  unknownMerges.add(merges.get(i).getTransaction());
                }
              }
            });
  }

  private CompletableFuture<?> followCopies(
      Map<NodeId, InspectedNode> inspected, Set<NodeId> pending) {
    Set<TransactionId> creators = new LinkedHashSet<>();
    Set<TransactionId> endings = new LinkedHashSet<>();
    inspected.forEach(
        (node, result) -> {
          if (members.containsKey(node)) {
            result.getCreatorsList().stream().filter(knownCreators::add).forEach(creators::add);
            result.getEndingsList().stream().filter(knownEndings::add).forEach(endings::add);
          }
        });
    return copyFinder
        .findCopies(creators, endings)
        .thenAccept(
            found -> {
              copies.addAll(found);
              copies.stream()
                  .filter(each -> members.containsKey(each.copy()))
                  .forEach(each -> addDuplicate(each.original(), pending));
            });
  }

  private void addDuplicate(NodeId duplicate, Set<NodeId> pending) {
    if (roots.add(duplicate) && !members.containsKey(duplicate)) {
      pending.add(duplicate);
    }
  }

  private ErasureDocument createDocument(NodeId named) {
    if (!members.containsKey(named)) {
      throw new NomadtreeException(ErrorCode.NOT_FOUND, "node " + named + " has never existed");
    }
    Set<Long> keys = new TreeSet<>();
    Set<Long> parentKeys = new TreeSet<>();
    Set<NodeId> moved = new TreeSet<>();
    movedByParent.values().forEach(children -> moved.addAll(children.keySet()));
    copies.stream()
        .filter(each -> members.containsKey(each.original()))
        .forEach(each -> moved.add(each.copy()));
    moved.removeAll(members.keySet());
    ErasureExclusions.Builder exclusions = erasure.getExclusionsBuilder();
    members.forEach(
        (node, result) -> {
          keys.add(node.placementKey());
          if (!result.getMergedInto().isEmpty()
              && !members.containsKey(NodeId.of(result.getMergedInto()))) {
            moved.add(NodeId.of(result.getMergedInto()));
          }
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

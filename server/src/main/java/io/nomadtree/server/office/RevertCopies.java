package io.nomadtree.server.office;

import io.nomadtree.core.NodeId;
import io.nomadtree.server.erasure.CopyFinder.Copy;
import io.nomadtree.server.erasure.CopyTracer;
import io.nomadtree.server.erasure.ErasureCalls;
import io.nomadtree.server.proto.ErasureMark;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the live copies that reverts have made of the nodes which have ended since one commit. A
 * copy stands for its original in the revert of that commit. Not thread-safe.
 */
final class RevertCopies {
  private final RevertIds ids;
  private final RevertBase base;
  private final SnapshotTree after;
  private final Set<NodeId> expectedNodes = new HashSet<>();
  private final Map<NodeId, NodeId> presentNodesByOriginal = new HashMap<>();

  /** By a live copy, its {@link #listLineage}. */
  private final Map<NodeId, List<NodeId>> lineagesByCopy = new HashMap<>();

  /** {@code after} is the snapshot directly after the commit. */
  RevertCopies(RevertIds ids, RevertBase base, SnapshotTree after) {
    this.ids = ids;
    this.base = base;
    this.after = after;
  }

  /** Announces nodes of the commit's snapshots, so that one request traces many. */
  void expectNodes(Collection<NodeId> originals) {
    originals.stream()
        .filter(node -> !presentNodesByOriginal.containsKey(node))
        .forEach(expectedNodes::add);
  }

  /** Returns the live copy of {@code original}, or else that node itself. */
  NodeId findPresentNode(NodeId original) {
    if (!presentNodesByOriginal.containsKey(original)) {
      expectedNodes.add(original);
      traceNodes(expectedNodes.stream().sorted().toList());
      expectedNodes.clear();
    }
    return presentNodesByOriginal.getOrDefault(original, original);
  }

  /** The inverse of {@link #findPresentNode}, for its results. */
  NodeId getOriginal(NodeId node) {
    return listLineage(node).getLast();
  }

  /** Returns {@code node}, and then the ended nodes that it stands for, newest first. */
  List<NodeId> listLineage(NodeId node) {
    return lineagesByCopy.getOrDefault(node, List.of(node));
  }

  private void traceNodes(List<NodeId> originals) {
    originals.forEach(node -> presentNodesByOriginal.put(node, node));
    DraftTree tree = base.getTree();
    after.expectNodes(originals);
    tree.getSnapshot().expectNodes(originals);
    Map<NodeId, List<NodeId>> lineagesByEndedNode = new HashMap<>();
    originals.stream()
        .filter(node -> !tree.isLive(node) && after.findSlot(node) != null)
        .forEach(node -> lineagesByEndedNode.put(node, new ArrayList<>(List.of(node))));
    while (!lineagesByEndedNode.isEmpty()) {
      Map<NodeId, List<NodeId>> traced = new HashMap<>(lineagesByEndedNode);
      lineagesByEndedNode.clear();
      List<Copy> copies = findCopies(traced.keySet().stream().sorted().toList());
      tree.getSnapshot().expectNodes(copies.stream().map(Copy::copy).toList());
      for (Copy pair : copies) {
        List<NodeId> lineage = new ArrayList<>(List.of(pair.copy()));
        lineage.addAll(traced.getOrDefault(pair.original(), List.of()));
        if (tree.isLive(pair.copy())) {
          presentNodesByOriginal.put(lineage.getLast(), pair.copy());
          lineagesByCopy.put(pair.copy(), lineage);
        } else {
          lineagesByEndedNode.put(pair.copy(), lineage);
        }
      }
    }
  }

  /** The history of an erased node no longer tells what the commit has replaced. */
  private List<Copy> findCopies(List<NodeId> endedNodes) {
    ErasureCalls calls = ErasureRequests.createCalls(ids.cluster());
    long timestamp = base.getTree().getSnapshot().getTimestamp();
    List<Copy> copies = new ArrayList<>(base.listCopies(endedNodes));
    copies.addAll(
        ClusterAccess.await(new CopyTracer(calls, ids, timestamp).findRevertCopies(endedNodes)));
    Set<NodeId> erasedNodes = new HashSet<>();
    List<NodeId> originals = copies.stream().map(Copy::original).toList();
    for (ErasureMark mark : ClusterAccess.await(calls.readMarks(originals, 0))) {
      erasedNodes.add(NodeId.of(mark.getNode()));
    }
    copies.removeIf(pair -> erasedNodes.contains(pair.original()));
    return copies;
  }
}

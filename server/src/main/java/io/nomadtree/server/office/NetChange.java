package io.nomadtree.server.office;

import io.nomadtree.core.FieldRules;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.server.office.EffectLister.Effect;
import io.nomadtree.server.tree.Cell;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The nodes and fields that can differ between the snapshots directly before and after one commit.
 * Its effects only name them, so merges, fallbacks and forwarding need no rule of their own. A node
 * that another revert has created again has the ID of that copy.
 */
final class NetChange {
  private static final int MAX_NODE_COUNT = 50_000;

  /** What the commit has done to one field. */
  enum FieldWrite {
    ADDITION,
    /** Only {@code max} and {@code min}. */
    EXTREMUM,
    OVERWRITE
  }

  final RevertCopies copies;
  final PastTree before;
  final PastTree after;

  /** Those that it can have created, moved, renamed or ended. An ended one follows its parent. */
  final Set<NodeId> nodes = new LinkedHashSet<>();

  final Map<Cell, FieldWrite> writesByCell = new LinkedHashMap<>();

  final boolean hasAddition;

  /** Whether its operations show that its changes depend on each other. */
  final boolean isIndivisible;

  NetChange(ClusterAccess cluster, TransactionRecord record, RevertIds ids, RevertBase base) {
    long timestamp = record.getVerdict().getTimestamp();
    // Below the horizon, the record can lack its operations.
    cluster.leaseTimestamp(NodeId.ROOT, timestamp - 1);
    SnapshotTree committed = new SnapshotTree(cluster, timestamp);
    copies = new RevertCopies(ids, base, committed);
    before = new PastTree(new SnapshotTree(cluster, timestamp - 1), copies);
    after = new PastTree(committed, copies);
    List<Effect> effects =
        EffectLister.hasMergeWithChildren(record)
            ? EffectLister.listExpandedEffects(cluster, record)
            : EffectLister.listEffects(record);
    List<NodeId> restructured = new ArrayList<>();
    for (Effect effect : effects) {
      FieldRules.FieldOperation write = FieldRules.getFieldOperation(effect.operation());
      NodeId node = effect.findRestructuredNode();
      if (write != null) {
        Cell cell = new Cell(NodeId.of(write.node()), write.field());
        writesByCell.merge(cell, classifyWrite(effect.operation()), NetChange::combineWrites);
      } else if (node != null) {
        restructured.add(node);
      } else if (effect.createdNode() != null) {
        addNode(effect.createdNode());
      }
    }
    for (SnapshotTree snapshot : List.of(before.snapshot(), committed)) {
      snapshot.expectNodes(listNamedNodes());
      snapshot.expectNodes(restructured);
    }
    // The steps of a merge name its descendants first.
    restructured.reversed().forEach(top -> addSubtree(top, before.snapshot(), committed));
    replaceOriginals();
    List<Operation> operations = record.getTransaction().getOperationsList();
    hasAddition = operations.stream().anyMatch(Operation::hasAdd);
    boolean replacesNode =
        operations.stream().anyMatch(Operation::hasDelete)
            && nodes.stream().anyMatch(this::isCreated);
    isIndivisible =
        hasAddition || replacesNode || operations.stream().anyMatch(NetChange::isMergeOrGuard);
  }

  static FieldWrite combineWrites(FieldWrite earlier, FieldWrite later) {
    return earlier == later ? later : FieldWrite.OVERWRITE;
  }

  static FieldWrite classifyWrite(Operation operation) {
    return switch (operation.getKindCase()) {
      case ADD -> FieldWrite.ADDITION;
      case MAX, MIN -> FieldWrite.EXTREMUM;
      default -> FieldWrite.OVERWRITE;
    };
  }

  /** The importer's expect with {@code valid_from} only identifies the node of one row. */
  private static boolean isMergeOrGuard(Operation operation) {
    return operation.hasMerge()
        || operation.hasExpectChildren()
        || (operation.hasExpect() && operation.getExpect().getValidFrom() == 0);
  }

  boolean isCreated(NodeId node) {
    return nodes.contains(node) && !before.isLive(node) && after.isLive(node);
  }

  private static boolean isLive(SnapshotTree snapshot, NodeId node) {
    return node.isRoot() || snapshot.findSlot(node) != null;
  }

  /** Returns {@link #nodes}, and those of the written fields. */
  List<NodeId> listNamedNodes() {
    return Stream.concat(nodes.stream(), writesByCell.keySet().stream().map(Cell::node)).toList();
  }

  private void replaceOriginals() {
    copies.expectNodes(listNamedNodes());
    List<NodeId> presentNodes = nodes.stream().map(copies::findPresentNode).toList();
    nodes.clear();
    nodes.addAll(presentNodes);
    Map<Cell, FieldWrite> writes = new LinkedHashMap<>(writesByCell);
    writesByCell.clear();
    writes.forEach(
        (cell, write) ->
            writesByCell.put(new Cell(copies.findPresentNode(cell.node()), cell.name()), write));
  }

  /** Adds {@code top}, and the descendants that have ended with it. */
  private void addSubtree(NodeId top, SnapshotTree before, SnapshotTree after) {
    if (!isLive(before, top) || (!top.isEnsured() && !addNode(top))) {
      return;
    }
    List<NodeId> pending = new ArrayList<>(List.of(top));
    for (int index = 0; index < pending.size(); index++) {
      NodeId node = pending.get(index);
      addNode(node);
      // The commit can have ensured an ended node again.
      if (node.isEnsured() || !isLive(after, node)) {
        before.prefetchSubtree(node);
        before.discardTruncatedListings();
        List<NodeId> children = before.listChildren(node);
        after.expectNodes(children);
        children.stream()
            .filter(child -> child.isEnsured() || addNode(child))
            .forEach(pending::add);
        if (isLive(after, node)) {
          before
              .getFields(node)
              .keySet()
              .forEach(name -> writesByCell.put(new Cell(node, name), FieldWrite.OVERWRITE));
        }
      }
    }
  }

  /** Returns whether {@code node} is new. */
  private boolean addNode(NodeId node) {
    boolean isNew = nodes.add(node);
    checkNodeCount(nodes.size());
    return isNew;
  }

  static void checkNodeCount(int nodeCount) {
    if (nodeCount > MAX_NODE_COUNT) {
      throw new NomadtreeException(
          ErrorCode.LIMIT_EXCEEDED,
          "the subtrees that the transaction has created, moved or deleted have over "
              + MAX_NODE_COUNT
              + " nodes");
    }
  }
}

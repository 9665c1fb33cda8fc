package io.nomadtree.server.office;

import io.nomadtree.core.AppliedOperation;
import io.nomadtree.core.FieldRules;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.server.office.NetChange.FieldWrite;
import io.nomadtree.server.proto.ErasureMark;
import io.nomadtree.server.tree.Cell;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The changes of a commit that an erasure has made irreversible. Its snapshots no longer show them,
 * so a revert would otherwise reverse only the rest.
 */
final class ErasedValues {
  /** The writes that have lost their operands. Those that arrived erased have had no effect. */
  final Map<Cell, FieldWrite> writesByCell = new LinkedHashMap<>();

  /** The ended nodes that are erased, or have lost a field whose name the commit also writes. */
  final Set<NodeId> endedNodes = new HashSet<>();

  ErasedValues(ClusterAccess cluster, TransactionRecord record, NetChange change) {
    Map<Cell, FieldWrite> erasedWrites = new LinkedHashMap<>();
    for (AppliedOperation applied :
        AppliedOperation.listOperations(record.getTransaction(), record.getVerdict())) {
      Operation operation = applied.operation();
      FieldRules.FieldOperation write = FieldRules.getFieldOperation(operation);
      if (write != null
          && operation.getIsErased()
          && !operation.hasExpect()
          && !applied.isFallback()) {
        erasedWrites.merge(
            new Cell(NodeId.of(write.node()), write.field()),
            NetChange.classifyWrite(operation),
            NetChange::combineWrites);
      }
    }
    Set<String> writtenNames = new HashSet<>();
    change.writesByCell.keySet().forEach(cell -> writtenNames.add(cell.name()));
    erasedWrites.keySet().forEach(cell -> writtenNames.add(cell.name()));
    long timestamp = record.getVerdict().getTimestamp();

    Set<NodeId> markedNodes = new HashSet<>();
    readMarks(
            cluster, erasedWrites.keySet().stream().map(Cell::node).distinct().toList(), timestamp)
        .forEach(mark -> markedNodes.add(NodeId.of(mark.getNode())));
    erasedWrites.forEach(
        (cell, write) -> {
          if (markedNodes.contains(cell.node())) {
            writesByCell.put(cell, write);
          }
        });

    List<NodeId> ended = change.nodes.stream().filter(node -> !change.after.isLive(node)).toList();
    for (ErasureMark mark : readMarks(cluster, ended, timestamp)) {
      if (mark.getFieldsCount() == 0
          || mark.getFieldsList().stream().anyMatch(writtenNames::contains)) {
        endedNodes.add(NodeId.of(mark.getNode()));
      }
    }
  }

  private static List<ErasureMark> readMarks(
      ClusterAccess cluster, List<NodeId> nodes, long timestamp) {
    return nodes.isEmpty()
        ? List.of()
        : ClusterAccess.await(
            ErasureRequests.createCalls(cluster).readMarksOfCommit(nodes, timestamp));
  }
}

package io.nomadtree.server.rules;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.core.codec.WireReader;
import io.nomadtree.core.rules.RuleTree;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.proto.SourceHistory;
import io.nomadtree.server.proto.SourceInterval;
import io.nomadtree.server.proto.SourcePartition;
import io.nomadtree.server.tree.Cell;
import java.util.Arrays;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reads serialized {@link SourceHistory} messages in place. A node caches one for each price, and
 * the garbage collector would have to mark a dozen objects for a decoded one.
 */
final class SourceHistories {
  private SourceHistories() {}

  /** Adds a copy of each history in the serialized {@link SourcePartition} {@code page}. */
  static void addPage(byte[] page, Map<Cell, byte[]> historiesByCell) {
    for (WireReader item = new WireReader(page, 0, page.length);
        item.findField(SourcePartition.HISTORIES_FIELD_NUMBER); ) {
      addHistory(
          Arrays.copyOfRange(item.getArray(), item.getStart(), item.getPosition()),
          historiesByCell);
    }
  }

  static void addHistory(byte[] history, Map<Cell, byte[]> historiesByCell) {
    WireReader input = new WireReader(history, 0, history.length);
    input.findField(SourceHistory.NODE_FIELD_NUMBER);
    NodeId node = input.getNodeId();
    String field = input.findField(SourceHistory.FIELD_FIELD_NUMBER) ? input.getText() : "";
    historiesByCell.put(new Cell(node, field), history);
  }

  /** Returns null if no interval covers {@code timestamp}, which must be final. */
  static RuleTree.@Nullable Source findSource(byte[] history, long timestamp) {
    for (WireReader item = new WireReader(history, 0, history.length);
        item.findField(SourceHistory.INTERVALS_FIELD_NUMBER); ) {
      long firstTimestamp = 0;
      long lastTimestamp = 0;
      NodeId parent = null;
      String name = "";
      Value value = Values.ABSENT;
      for (WireReader input = item.openMessage();
          firstTimestamp <= timestamp && input.nextField(); ) {
        switch (input.getNumber()) {
          case SourceInterval.FIRST_TIMESTAMP_FIELD_NUMBER -> firstTimestamp = input.getScalar();
          case SourceInterval.LAST_TIMESTAMP_FIELD_NUMBER -> lastTimestamp = input.getScalar();
          case SourceInterval.PARENT_FIELD_NUMBER -> parent = input.getNodeId();
          case SourceInterval.NAME_FIELD_NUMBER -> name = input.getText();
          case SourceInterval.VALUE_FIELD_NUMBER -> value = input.getValue();
          default -> {}
        }
      }
      if (firstTimestamp <= timestamp && timestamp <= lastTimestamp) {
        return new RuleTree.Source(
            parent == null ? null : new RuleTree.Position(parent, name), value);
      }
    }
    return null;
  }
}

package io.nomadtree.server.inspection;

import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.Node;
import io.nomadtree.server.proto.NodeChange;
import io.nomadtree.server.runtime.MemoryAccount;
import io.nomadtree.server.runtime.MemoryBudget;
import io.nomadtree.server.tree.Header;
import io.nomadtree.server.tree.NodeReader;
import io.nomadtree.server.tree.TreeReader;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Reads nodes at two timestamps, for one page of a history or comparison. Not thread-safe. */
final class NodeComparer {
  private static final int MAX_PAGE_BYTES = 4 << 20;

  /** A change ends at this size, and the next page continues it. */
  private static final int MAX_CHANGE_BYTES = 16 << 20;

  /** A change up to this size keeps its unchanged fields. */
  private static final int MAX_WHOLE_CHANGE_BYTES = 64 << 10;

  /** The bytes that were read, divided by this, count toward the size of the page. */
  private static final int READ_BYTES_DIVISOR = 16;

  private static final NodeReader.Part NOT_LIVE =
      new NodeReader.Part(Node.getDefaultInstance(), "");

  private final TreeReader reader;
  private final MemoryAccount memory;
  private final boolean includesUnchangedFields;
  private long readBytes;
  private long resultBytes;

  /** The size of a part is known once it is read, so {@code memory} can be one part behind. */
  NodeComparer(TreeReader reader, MemoryAccount memory, boolean includesUnchangedFields) {
    this.memory = memory;
    this.reader = reader;
    this.includesUnchangedFields = includesUnchangedFields;
  }

  /** It is true after a change that has a last field. */
  boolean isPageFull() {
    return Math.max(resultBytes, readBytes / READ_BYTES_DIVISOR) >= MAX_PAGE_BYTES;
  }

  /** Returns the node at both timestamps, with the fields that follow {@code afterField}. */
  NodeChange.Builder compareNode(NodeId node, long from, long to, String afterField) {
    NodeChange.Builder change = NodeChange.newBuilder().setLastField(afterField);
    long maxResultBytes = resultBytes + MAX_CHANGE_BYTES;
    do {
      addParts(
          change,
          readPart(node, from, change.getLastField()),
          readPart(node, to, change.getLastField()));
    } while (!change.getLastField().isEmpty() && resultBytes < maxResultBytes);
    return change;
  }

  private NodeReader.Part readPart(NodeId node, long timestamp, String afterField) {
    Header header = reader.getLiveHeader(node, timestamp);
    return header == null
        ? NOT_LIVE
        : reader.getNodes().readPart(node, header, timestamp, afterField, MAX_PAGE_BYTES);
  }

  /** Adds the range of fields that both parts cover. */
  private void addParts(NodeChange.Builder change, NodeReader.Part before, NodeReader.Part after) {
    String lastField =
        Stream.of(before.lastField(), after.lastField())
            .filter(name -> !name.isEmpty())
            .min(NodeReader.FIELD_ORDER)
            .orElse("");
    int byteCount = before.node().getSerializedSize() + after.node().getSerializedSize();
    readBytes += byteCount;
    boolean wasLive = !before.node().getId().isEmpty();
    boolean isLive = !after.node().getId().isEmpty();
    boolean omitsUnchanged =
        wasLive && isLive && !includesUnchangedFields && byteCount > MAX_WHOLE_CHANGE_BYTES;
    if (wasLive) {
      change.mergeBefore(
          selectFields(
              before.node(), lastField, omitsUnchanged ? after.node().getFieldsList() : List.of()));
    }
    if (isLive) {
      change.mergeAfter(
          selectFields(
              after.node(), lastField, omitsUnchanged ? before.node().getFieldsList() : List.of()));
    }
    change
        .setLastField(lastField)
        .setOmitsUnchangedFields(change.getOmitsUnchangedFields() || omitsUnchanged);
  }

  private Node selectFields(Node node, String lastField, List<Field> omittedFields) {
    Node selected = node;
    if (!lastField.isEmpty() || !omittedFields.isEmpty()) {
      Set<Field> omitted = new HashSet<>(omittedFields);
      List<Field> fields =
          node.getFieldsList().stream()
              .filter(
                  field ->
                      NodeReader.isInPart(field.getName(), "", lastField)
                          && !omitted.contains(field))
              .toList();
      selected = node.toBuilder().clearFields().addAllFields(fields).build();
    }
    resultBytes += selected.getSerializedSize();
    memory.addBytes(MemoryBudget.estimateParsedBytes(selected.getSerializedSize()));
    return selected;
  }
}

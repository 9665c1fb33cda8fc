package io.nomadtree.server.inspection;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.proto.NodeChange;
import io.nomadtree.server.runtime.MemoryAccount;
import io.nomadtree.server.runtime.MemoryBudget;
import io.nomadtree.server.tree.Cell;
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

  /** The seeks for one written field count like this many bytes of a scan. */
  private static final int FIELD_READ_BYTES = 1 << 10;

  private static final NodeReader.Part NOT_LIVE =
      new NodeReader.Part(Node.getDefaultInstance(), "");

  private final TreeReader reader;
  private final MemoryAccount memory;
  private final boolean includesUnchangedFields;
  private long readBytes;
  private long resultBytes;
  private boolean isNodeLarge;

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

  /**
   * As {@link #compareNode}, for the commit at {@code timestamp}, which wrote {@code fields}. Of a
   * large node that lives through the commit, it reads only those. Every call has the same node.
   */
  NodeChange.Builder compareVersion(
      NodeId node, long timestamp, List<String> fields, String afterField) {
    Header before = reader.getLiveHeader(node, timestamp - 1);
    Header after = reader.getLiveHeader(node, timestamp);
    if (before == null || after == null || !before.creator().equals(after.creator())) {
      return compareNode(node, timestamp - 1, timestamp, afterField);
    }
    if (!isNodeLarge) {
      NodeReader.Part part =
          reader.getNodes().readPart(node, after, timestamp, afterField, MAX_WHOLE_CHANGE_BYTES);
      if (part.lastField().isEmpty() && part.node().getSerializedSize() <= MAX_WHOLE_CHANGE_BYTES) {
        NodeReader.Part previous = readPart(node, timestamp - 1, afterField);
        if (previous.lastField().isEmpty()) {
          NodeChange.Builder change = NodeChange.newBuilder();
          addParts(change, previous, part);
          return change;
        }
      }
      isNodeLarge = true;
    }
    NodeChange.Builder change =
        NodeChange.newBuilder()
            .setBefore(TreeReader.createStub(node, before))
            .setAfter(TreeReader.createStub(node, after))
            .setOmitsUnchangedFields(true);
    addWrittenFields(change, node, timestamp, fields, afterField);
    return change;
  }

  private void addWrittenFields(
      NodeChange.Builder change,
      NodeId node,
      long timestamp,
      List<String> fields,
      String afterField) {
    long maxResultBytes = resultBytes + MAX_CHANGE_BYTES;
    String lastField = afterField;
    for (String name : fields.stream().sorted(NodeReader.FIELD_ORDER).toList()) {
      if (!NodeReader.isInPart(name, afterField, "")) {
        continue;
      }
      if (resultBytes >= maxResultBytes) {
        change.setLastField(lastField);
        return;
      }
      Cell cell = new Cell(node, name);
      Value before = reader.readValue(cell, timestamp - 1);
      Value after = reader.readValue(cell, timestamp);
      readBytes += FIELD_READ_BYTES + before.getSerializedSize() + after.getSerializedSize();
      if (!before.equals(after)) {
        addField(change.getBeforeBuilder(), name, before);
        addField(change.getAfterBuilder(), name, after);
      }
      lastField = name;
    }
  }

  private void addField(Node.Builder node, String name, Value value) {
    if (!Values.isAbsent(value)) {
      Field field = Field.newBuilder().setName(name).setValue(value).build();
      countResultBytes(field.getSerializedSize());
      node.addFields(field);
    }
  }

  private void countResultBytes(int byteCount) {
    resultBytes += byteCount;
    memory.addBytes(MemoryBudget.estimateParsedBytes(byteCount));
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
    countResultBytes(selected.getSerializedSize());
    return selected;
  }
}

package io.nomadtree.importer;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.core.Values;
import io.nomadtree.core.codec.TransactionFormat;
import io.nomadtree.protocol.Expect;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.SetField;
import io.nomadtree.protocol.Value;
import java.util.List;

/**
 * The fields of a node of the input. References name their targets by key.
 *
 * @param nullFields those that the mapping has and the row leaves null, which an update removes
 */
record NodeContent(List<Field> fields, List<KeyReference> references, List<String> nullFields) {
  static final NodeContent EMPTY = new NodeContent(List.of(), List.of());

  /** Throws {@code NomadtreeException} if the server would reject a name or a value. */
  NodeContent {
    fields.forEach(field -> checkField(field.getName(), LongSums.getFirstAddend(field.getValue())));
    references.forEach(reference -> checkField(reference.field(), Values.ABSENT));
  }

  NodeContent(List<Field> fields, List<KeyReference> references) {
    this(fields, references, List.of());
  }

  static Field createField(String name, Value value) {
    return Field.newBuilder().setName(name).setValue(value).build();
  }

  /** The uploader replaces the timestamp 0 of a pinned reference by the transaction's base. */
  static Field createReference(String name, NodeId node, boolean isPinned) {
    return createField(
        name, isPinned ? Values.ofPinnedReference(node, 0) : Values.ofLiveReference(node));
  }

  static Operation createSet(NodeId node, Field field) {
    return Operation.newBuilder()
        .setSet(
            SetField.newBuilder()
                .setNode(node.toBytes())
                .setField(field.getName())
                .setValue(field.getValue()))
        .build();
  }

  static Operation createExpect(NodeId node, String field, Value value) {
    return Operation.newBuilder()
        .setExpect(Expect.newBuilder().setNode(node.toBytes()).setField(field).setEquals(value))
        .build();
  }

  private static void checkField(String name, Value value) {
    try {
      TransactionFormat.checkOperation(
          TransactionIds.create(0, 0),
          List.of(createSet(NodeId.ROOT, createField(name, value))),
          0);
    } catch (NomadtreeException e) {
      throw new BadRowException("field " + BadRowException.quote(name) + ": " + e.getMessage());
    }
  }

  /**
   * A reference field.
   *
   * @param pinnedTimestamp the timestamp of an exported pinned reference, or 0
   */
  record KeyReference(String field, NodeKey target, boolean pinned, long pinnedTimestamp) {
    Field resolve(NodeId node) {
      return createReference(field, node, pinned);
    }
  }
}

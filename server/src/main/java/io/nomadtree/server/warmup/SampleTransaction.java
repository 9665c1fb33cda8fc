package io.nomadtree.server.warmup;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.Placement;
import io.nomadtree.core.view.Observations;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.Insert;
import io.nomadtree.protocol.SetField;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.Value;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Appends operations to a transaction. It checks no guard, because it has no replica. */
record SampleTransaction(Transaction.Builder builder) {
  static SetField createSet(NodeId node, String field, Value value) {
    return SetField.newBuilder().setNode(node.toBytes()).setField(field).setValue(value).build();
  }

  NodeId insertNode(NodeId parent, String name, Placement placement, Field... fields) {
    int index = builder.getOperationsCount();
    Insert.Builder insert =
        builder.addOperationsBuilder().getInsertBuilder().setParent(parent.toBytes()).setName(name);
    for (Field field : fields) {
      insert.addFields(field);
    }
    if (placement != Placement.INHERIT) {
      insert.setPlacementKey(
          placement.createKey(parent.placementKey(), ThreadLocalRandom.current().nextLong()));
    }
    return NodeId.ofInserted(builder.getId(), index, insert.build());
  }

  NodeId ensureChild(NodeId parent, String name) {
    builder.addOperationsBuilder().getEnsureBuilder().setParent(parent.toBytes()).setName(name);
    return NodeId.ofEnsured(parent, name);
  }

  /** {@code observed} is null for a field that the device does not carry. */
  void setField(NodeId node, String field, Value value, @Nullable Value observed) {
    SetField.Builder set = createSet(node, field, value).toBuilder();
    if (observed != null) {
      Observations.recordObservedValue(set, observed);
    }
    builder.addOperationsBuilder().setSet(set);
  }

  void raiseField(NodeId node, String field, Value value) {
    builder.addOperationsBuilder().setMax(createSet(node, field, value));
  }

  void lowerField(NodeId node, String field, Value value) {
    builder.addOperationsBuilder().setMin(createSet(node, field, value));
  }

  /** With a {@code fallback}, the result must not be negative. */
  void addToField(NodeId node, String field, Value delta, SetField... fallback) {
    var add = builder.addOperationsBuilder().getAddBuilder();
    add.setNode(node.toBytes()).setField(field).setDelta(delta.getDecimal());
    for (SetField set : fallback) {
      add.setMin("0").addOtherwise(set).setPredictsFallback(false);
    }
  }

  void expectField(NodeId node, String field, Value expected, SetField fallback) {
    builder
        .addOperationsBuilder()
        .getExpectBuilder()
        .setNode(node.toBytes())
        .setField(field)
        .setEquals(expected)
        .addOtherwise(fallback)
        .setPredictsFallback(false);
  }

  void moveNode(NodeId node, NodeId parent) {
    builder
        .addOperationsBuilder()
        .getMoveBuilder()
        .setNode(node.toBytes())
        .setParent(parent.toBytes());
  }

  void deleteNode(NodeId node) {
    builder.addOperationsBuilder().getDeleteBuilder().setNode(node.toBytes());
  }
}

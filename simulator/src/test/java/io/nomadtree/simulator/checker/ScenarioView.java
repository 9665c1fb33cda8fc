package io.nomadtree.simulator.checker;

import com.google.protobuf.ByteString;
import io.nomadtree.core.AppliedOperation;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.view.Observations;
import io.nomadtree.protocol.Coverage;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Value;
import io.nomadtree.protocol.Verdict;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The local view of a {@link Scenario.Device}. Core fills in the observed fields from it, so the
 * tests also compare the checker's hashes with those of the product.
 */
final class ScenarioView implements Observations.View {
  private final DisplayedTree tree =
      DisplayedTree.ofNodes(List.of(Node.newBuilder().setId(Scenario.ROOT).build()));
  private final Set<ByteString> positionedIds = new HashSet<>();

  void applyCommit(Transaction transaction, Verdict verdict) {
    List<AppliedOperation> operations = AppliedOperation.listOperations(transaction, verdict);
    for (int index = 0; index < operations.size(); index++) {
      AppliedOperation applied = operations.get(index);
      if (!ModelOperations.isMalformed(applied.operation())) {
        ByteString id = ModelOperations.getNodeId(transaction.getId(), index, applied.operation());
        tree.apply(applied.operation(), id, applied.isFallback());
      }
    }
  }

  void applyPending(TransactionId transaction, int index, Operation operation) {
    ByteString id = ModelOperations.getNodeId(transaction, index, operation);
    tree.apply(operation, id, FieldOperation.predictsFallback(operation));
    if (operation.hasInsert() || operation.hasEnsure() || operation.hasMove()) {
      positionedIds.add(id);
    }
  }

  /** Removes the subtree of {@code id}, as a scope that lacks it does. */
  void evict(ByteString id) {
    tree.apply(Operations.delete(id), id, /* runsFallback= */ false);
  }

  List<Node> listNodes() {
    List<Node> nodes = new ArrayList<>(List.of(createNode(Scenario.ROOT, ByteString.EMPTY)));
    for (int i = 0; i < nodes.size(); i++) {
      ByteString parent = nodes.get(i).getId();
      tree.listChildren(parent).forEach(child -> nodes.add(createNode(child, parent)));
    }
    return nodes;
  }

  @Override
  public boolean isLive(NodeId node) {
    return tree.isLive(node.toBytes());
  }

  @Override
  public NodeId getParent(NodeId node) {
    return NodeId.of(
        tree.getValue(Fact.of(node.toBytes(), Fact.Aspect.PARENT)).getReference().getNode());
  }

  @Override
  public String getName(NodeId node) {
    return tree.getName(node.toBytes());
  }

  @Override
  public Map<String, Value> getFields(NodeId node) {
    return tree.listFields(node.toBytes()).stream()
        .collect(Collectors.toMap(Field::getName, Field::getValue));
  }

  @Override
  public Collection<NodeId> listChildren(NodeId node) {
    return tree.listChildren(node.toBytes()).stream().map(NodeId::of).toList();
  }

  @Override
  public NodeId findChild(NodeId parent, String name) {
    return listChildren(parent).stream()
        .filter(child -> getName(child).equals(name))
        .findFirst()
        .orElse(null);
  }

  @Override
  public Value findValue(NodeId node, String field) {
    return isLive(node) ? tree.getValue(Fact.ofField(node.toBytes(), field)) : null;
  }

  @Override
  public boolean isPositionedByAuthor(NodeId node) {
    return positionedIds.contains(node.toBytes());
  }

  @Override
  public Coverage getCoverage(NodeId node) {
    return Coverage.COVERAGE_UNSPECIFIED;
  }

  private Node createNode(ByteString id, ByteString parent) {
    return Node.newBuilder()
        .setId(id)
        .setParent(parent)
        .setName(tree.getName(id))
        .addAllFields(tree.listFields(id))
        .build();
  }
}

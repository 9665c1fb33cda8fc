package io.nomadtree.importer;

import com.google.protobuf.ByteString;
import io.nomadtree.client.ServerClient;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.Insert;
import io.nomadtree.protocol.Move;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.SetField;
import io.nomadtree.protocol.Transaction;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The retry of a batch without the operations whose effects are in the tree. A forced rejoin can
 * lose a commit on some shards only. Not thread-safe.
 */
final class BatchCompletion {
  private final ServerClient server;
  private final Transaction retry;
  private final Map<ByteString, List<Node>> readResultsById = new HashMap<>();
  private final List<Operation> operations = new ArrayList<>();
  private boolean hasSurvivingEffects;

  /** Reads each node that {@code retry} writes. */
  BatchCompletion(ServerClient server, Transaction retry) {
    this.server = server;
    this.retry = retry;
    retry.getOperationsList().forEach(this::addOperation);
  }

  boolean hasSurvivingEffects() {
    return hasSurvivingEffects;
  }

  boolean hasMissingEffects() {
    return !operations.stream()
        .allMatch(operation -> operation.hasResolve() || operation.hasExpect());
  }

  Transaction getTransaction() {
    return retry.toBuilder().clearOperations().addAllOperations(operations).build();
  }

  private void addOperation(Operation operation) {
    Node survivor = operation.hasInsert() ? findNode(operation.getInsert().getId()) : null;
    if (survivor != null) {
      hasSurvivingEffects = true;
      attachIfOrphaned(survivor, operation.getInsert());
    } else if (operation.hasSet() && hasValue(operation.getSet())) {
      hasSurvivingEffects = true;
      // In a batch, an expect before a set guards that set.
      if (operations.getLast().hasExpect()) {
        operations.removeLast();
      }
    } else if (!operation.hasEnsure() || findNode(getEnsuredId(operation)) == null) {
      operations.add(operation);
    }
  }

  /** A parent that is created again has no edge to a survivor. A move in place adds it. */
  private void attachIfOrphaned(Node survivor, Insert insert) {
    Node parent = findNode(insert.getParent());
    if (survivor.getParent().equals(insert.getParent())
        && (parent == null || parent.getValidFrom() > survivor.getValidFrom())) {
      Move.Builder move =
          Move.newBuilder()
              .setNode(survivor.getId())
              .setParent(insert.getParent())
              .setObservedParent(insert.getParent());
      operations.add(Operation.newBuilder().setMove(move).build());
    }
  }

  private boolean hasValue(SetField set) {
    Node node = findNode(set.getNode());
    return node != null
        && Values.areEqual(set.getValue(), Values.findField(node.getFieldsList(), set.getField()));
  }

  private static ByteString getEnsuredId(Operation operation) {
    return NodeId.ofEnsured(
            NodeId.of(operation.getEnsure().getParent()), operation.getEnsure().getName())
        .toBytes();
  }

  private @Nullable Node findNode(ByteString id) {
    List<Node> nodes =
        readResultsById.computeIfAbsent(
            id, _ -> server.readSubtree(ReadRequest.newBuilder().setNode(id).setDepth(0).build()));
    return nodes.isEmpty() ? null : nodes.getFirst();
  }
}

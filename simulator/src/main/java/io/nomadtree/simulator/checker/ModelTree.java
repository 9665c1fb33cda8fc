package io.nomadtree.simulator.checker;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.Insert;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Value;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The sequential model: a versioned tree that applies effects and checks no guards. It keeps every
 * version with the operation that wrote it. Not thread-safe.
 */
final class ModelTree {
  /** A write of a live reference, which may have been overwritten since. */
  record Referrer(ModelNode node, String field, Write write) {}

  /**
   * An ensure made {@code target} the meaning of the ID that its author computed. If it was not
   * forwarded, {@code target} has that ID, and an earlier alias ends.
   */
  record Alias(Write write, ByteString requestedParentId, ModelNode target) {}

  /** An addition that merges forwarded away from the field that it named. */
  record DivertedAdd(Write write, int deltaSign) {}

  private final Map<ByteString, ModelNode> nodes = new HashMap<>();
  private final Map<ModelNode, List<Referrer>> referrers = new HashMap<>();
  private final Map<ByteString, List<Alias>> aliases = new HashMap<>();
  private final Map<TransactionId, List<Write>> resolves = new HashMap<>();
  private final Map<StateItem, List<DivertedAdd>> divertedAdds = new HashMap<>();
  private final ModelNode root;

  /** Reverts the changes since {@link #beginTrial}, newest first. Null outside a trial. */
  private @Nullable Deque<Runnable> undoLog;

  ModelTree() {
    Write write =
        new Write(
            new TransactionEntry(TransactionId.getDefaultInstance(), ByteString.EMPTY),
            0,
            OperationKind.INSERT,
            Identifiers.ROOT_ID,
            List.of());
    root = createNode(write, new Position(null, "", 0, null), Insert.getDefaultInstance());
  }

  ModelNode getRoot() {
    return root;
  }

  /** Returns the node, live or ended, or null if it never existed. */
  @Nullable ModelNode findNode(ByteString id) {
    return nodes.get(id);
  }

  List<Referrer> getReferrers(ModelNode target) {
    return referrers.getOrDefault(target, List.of());
  }

  List<Alias> getAliases(ByteString id) {
    return aliases.getOrDefault(id, List.of());
  }

  /** Returns the first committed resolve of {@code transaction}, or null. */
  @Nullable Write findResolve(TransactionId transaction) {
    List<Write> writes = resolves.getOrDefault(transaction, List.of());
    return writes.isEmpty() ? null : writes.getFirst();
  }

  /** Makes the following changes temporary, for the operations of a transaction that failed. */
  void beginTrial() {
    undoLog = new ArrayDeque<>();
  }

  void revertTrial() {
    Objects.requireNonNull(undoLog).forEach(Runnable::run);
    undoLog = null;
  }

  /** Creates the node that {@code write} names, with the name and fields of {@code insert}. */
  ModelNode insertNode(Write write, ModelNode parent, Insert insert) {
    Position position = new Position(parent, insert.getName(), write.getTimestamp(), null);
    ModelNode node = createNode(write, position, insert);
    logUndo(
        () -> {
          node.unlink();
          nodes.remove(node.getId());
        });
    addChild(parent, node);
    for (Field field : insert.getFieldsList()) {
      addReferrer(write, node, field.getName(), field.getValue());
    }
    return node;
  }

  /** Returns the node that {@code write} names, after creating or opening it if necessary. */
  ModelNode ensureNode(Write write, ModelNode parent, String name) {
    ModelNode node = nodes.get(write.nodeId());
    if (node == null) {
      return insertNode(write, parent, Insert.newBuilder().setName(name).build());
    }
    Position intended = new Position(parent, name, write.getTimestamp(), null);
    Position actual = node.getPosition().isLive() ? node.getPosition() : intended;
    addVersion(node, write, PositionVersion.Kind.CREATE, intended, actual);
    return node;
  }

  void moveNode(Write write, ModelNode node, ModelNode parent) {
    if (node.streamVersions().noneMatch(version -> parent.equals(version.actual().parent()))) {
      addChild(parent, node);
    }
    Position position = node.getPosition().withParent(parent);
    addVersion(node, write, PositionVersion.Kind.MOVE, position, position);
  }

  void renameNode(Write write, ModelNode node, String name) {
    Position position = node.getPosition().withName(name);
    addVersion(node, write, PositionVersion.Kind.RENAME, position, position);
  }

  /**
   * Ends the current subtree of {@code ending.top()}. The other nodes of the subtree that the
   * author knows, which unseen operations ended or moved away, end in the author's view alone.
   */
  void endSubtree(Position.Ending ending, KnownView known) {
    ModelNode top = ending.top();
    Set<ModelNode> knownNodes = new LinkedHashSet<>(known.getSubtree(top));
    List<ModelNode> endedNodes = listDescendantsEndedAfter(top, known.base());
    if (top.getPosition().isLive()) {
      for (ModelNode node : TreeView.CURRENT.getSubtree(top).reversed()) {
        knownNodes.remove(node);
        endNode(node, ending, /* isActual= */ true);
      }
    }
    // A node that had left the subtree took its descendants along, so the delete has no effect on
    // what the author knows about those.
    for (ModelNode node : List.copyOf(knownNodes)) {
      if (!node.equals(top) && node.getPosition().isLive() && knownNodes.contains(node)) {
        known.getSubtree(node).stream().skip(1).forEach(knownNodes::remove);
      }
    }
    knownNodes.addAll(endedNodes);
    knownNodes.forEach(node -> endNode(node, ending, /* isActual= */ false));
  }

  /** A later transaction of the author can have a base at which these nodes were live. */
  private static List<ModelNode> listDescendantsEndedAfter(ModelNode top, long timestamp) {
    List<ModelNode> nodes = new ArrayList<>(List.of(top));
    for (int i = 0; i < nodes.size(); i++) {
      ModelNode parent = nodes.get(i);
      parent.getAllChildren().stream()
          .filter(child -> parent.equals(child.getPosition().parent()))
          .forEach(nodes::add);
    }
    nodes.removeIf(
        node -> {
          Position.Ending ending = node.getPosition().ending();
          return ending == null || ending.write().getTimestamp() <= timestamp;
        });
    return nodes;
  }

  void writeField(Write write, ModelNode node, String field, FieldEffect effect) {
    Value value = effect.applyTo(node.getField(field).getValue());
    addFieldVersion(write, node, field, effect, value);
    addReferrer(write, node, field, value);
  }

  void addAlias(ByteString id, Alias alias) {
    appendToIndex(aliases, id, alias);
  }

  void addDivertedAdd(StateItem field, DivertedAdd add) {
    appendToIndex(divertedAdds, field, add);
  }

  List<DivertedAdd> getDivertedAdds(StateItem field) {
    return divertedAdds.getOrDefault(field, List.of());
  }

  void addResolve(TransactionId transaction, Write write) {
    appendToIndex(resolves, transaction, write);
  }

  private ModelNode createNode(Write write, Position position, Insert insert) {
    PositionVersion creation =
        new PositionVersion(write, PositionVersion.Kind.CREATE, position, position, null);
    ModelNode node = new ModelNode(write.nodeId(), creation, insert);
    nodes.put(node.getId(), node);
    return node;
  }

  private void endNode(ModelNode node, Position.Ending ending, boolean isActual) {
    // Only an ensured node can be opened again, and it then has no fields.
    if (Identifiers.isEnsured(node.getId())) {
      node.getFields()
          .forEach(
              (field, history) -> {
                Value value = isActual ? ModelValues.ABSENT : history.getValue();
                addFieldVersion(ending.write(), node, field, FieldEffect.REMOVE, value);
              });
    }
    Position ended = node.getPosition().withEnding(ending);
    addVersion(
        node,
        ending.write(),
        PositionVersion.Kind.END,
        ended,
        isActual ? ended : node.getPosition());
  }

  private void addVersion(
      ModelNode node, Write write, PositionVersion.Kind kind, Position intended, Position actual) {
    PositionVersion previous = node.getLatestVersion();
    node.setVersion(new PositionVersion(write, kind, intended, actual, previous));
    logUndo(() -> node.setVersion(previous));
  }

  private void addFieldVersion(
      Write write, ModelNode node, String field, FieldEffect effect, Value value) {
    FieldHistory history = node.getField(field);
    Value oldValue = history.getValue();
    node.updateFieldDigest(field, oldValue, value);
    history.addVersion(write, effect, value);
    logUndo(
        () -> {
          history.removeLastVersion();
          node.updateFieldDigest(field, value, oldValue);
        });
  }

  private void addChild(ModelNode parent, ModelNode child) {
    parent.addChild(child);
    logUndo(parent::removeLastChild);
  }

  private void addReferrer(Write write, ModelNode node, String field, Value value) {
    ModelNode target =
        ModelValues.isLiveReference(value) ? nodes.get(value.getReference().getNode()) : null;
    if (target != null) {
      appendToIndex(referrers, target, new Referrer(node, field, write));
    }
  }

  private <K, V> void appendToIndex(Map<K, List<V>> index, K key, V value) {
    List<V> values = index.computeIfAbsent(key, _ -> new ArrayList<>());
    values.add(value);
    logUndo(values::removeLast);
  }

  private void logUndo(Runnable undo) {
    if (undoLog != null) {
      undoLog.addFirst(undo);
    }
  }
}

package io.nomadtree.simulator.checker;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.Insert;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Value;
import io.nomadtree.simulator.checker.Fact.Aspect;
import io.nomadtree.simulator.checker.PositionVersion.Kind;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The sequential model: a versioned tree that stores writes and checks no guards. It keeps every
 * version with the operation that wrote it. Not thread-safe.
 */
final class ModelTree {
  /**
   * A forwarded or mispredicted operation of {@code transaction}.
   *
   * @param affectsOwnTransaction false if only later transactions count it as unseen
   */
  record UnpredictedWrite(TransactionEntry transaction, boolean affectsOwnTransaction) {}

  static final Value FALSE = ModelValues.createBoolean(false);
  private static final Value TRUE = ModelValues.createBoolean(true);

  private final Map<ByteString, ModelNode> nodes = new HashMap<>();

  /** By target, the fields that ever held a live reference to it. */
  private final Map<ByteString, List<Fact>> references = new HashMap<>();

  /** By fact, the forwarded and mispredicted operations that named it, oldest first. */
  private final Map<Fact, List<UnpredictedWrite>> unpredictedWrites = new HashMap<>();

  private final Map<TransactionId, List<Write>> resolves = new HashMap<>();
  private final Set<Write> undoneDismissals = new HashSet<>();

  /** By node, the merges into it, and the forwarded operations that took or found it by name. */
  private final Map<ByteString, List<Write>> implicitEnsures = new HashMap<>();

  private final ModelNode root;

  /** Reverts the changes since {@link #beginTrial}, newest first. Null outside a trial. */
  private @Nullable Deque<Runnable> undoLog;

  ModelTree() {
    TransactionEntry entry =
        new TransactionEntry(TransactionId.getDefaultInstance(), ByteString.EMPTY);
    Write write = new Write(entry, 0, OperationKind.INSERT, Identifiers.ROOT_ID, false);
    root =
        createNode(
            Identifiers.ROOT_ID,
            new PositionVersion(write, Kind.CREATE, new Position(null, "", 0, null), null),
            Insert.getDefaultInstance());
  }

  ModelNode getRoot() {
    return root;
  }

  /** Returns null unless the ID has a live node or a tombstone. */
  @Nullable ModelNode findNode(ByteString id) {
    return nodes.get(id);
  }

  /** Returns the node or tombstone of an ID that has one. */
  ModelNode getNode(ByteString id) {
    return Objects.requireNonNull(nodes.get(id));
  }

  Collection<ModelNode> getNodes() {
    return nodes.values();
  }

  /** Returns the fields of live nodes that hold a live reference to {@code target}. */
  List<Fact> listReferences(ModelNode target) {
    return references.getOrDefault(target.getId(), List.of()).stream()
        .distinct()
        .filter(
            fact ->
                ModelValues.areEqual(
                    getHistory(fact).getValue(), ModelValues.createReference(target.getId())))
        .toList();
  }

  /** Returns the history of a fact that is not {@code CHILDREN}. */
  FactHistory getHistory(Fact fact) {
    ModelNode node = nodes.get(fact.nodeId());
    if (node != null && fact.aspect() == Aspect.FIELD) {
      return node.getField(fact.field());
    }
    FactHistory history =
        new FactHistory(fact.aspect() == Aspect.EXISTENCE ? FALSE : ModelValues.ABSENT);
    if (node != null) {
      node.streamVersions()
          .toList()
          .reversed()
          .forEach(version -> addPositionVersion(history, fact.aspect(), version));
    }
    return history;
  }

  /** Returns the history of {@code fact}, or one for each edge if it is {@code CHILDREN}. */
  List<FactHistory> listHistories(Fact fact) {
    return fact.aspect() == Aspect.CHILDREN
        ? List.copyOf(getHistoriesByNode(fact).values())
        : List.of(getHistory(fact));
  }

  /** As {@link #listHistories}, by the child of each edge, or else by the fact's node. */
  Map<ByteString, FactHistory> getHistoriesByNode(Fact fact) {
    if (fact.aspect() != Aspect.CHILDREN) {
      return Map.of(fact.nodeId(), getHistory(fact));
    }
    Map<ByteString, FactHistory> edges = new LinkedHashMap<>();
    ModelNode parent = nodes.get(fact.nodeId());
    if (parent != null) {
      parent
          .getAllChildren()
          .forEach(child -> edges.put(child.getId(), getEdgeHistory(parent, child)));
    }
    return edges;
  }

  List<UnpredictedWrite> getUnpredictedWrites(Fact fact) {
    return unpredictedWrites.getOrDefault(fact, List.of());
  }

  /** Returns the committed resolves of {@code transaction}, oldest first. */
  List<Write> listResolves(TransactionId transaction) {
    return resolves.getOrDefault(transaction, List.of());
  }

  /** Returns the resolve of {@code transaction} that is in force, or null. */
  @Nullable Write findResolve(TransactionId transaction) {
    List<Write> writes = listResolves(transaction);
    return writes.isEmpty() || undoneDismissals.contains(writes.getLast())
        ? null
        : writes.getLast();
  }

  /** Returns the operations that count as ensuring a node, although they wrote no version of it. */
  List<Write> listImplicitEnsures(ByteString id) {
    return implicitEnsures.getOrDefault(id, List.of());
  }

  /** Makes the following changes temporary, for the operations of a transaction that failed. */
  void beginTrial() {
    undoLog = new ArrayDeque<>();
  }

  void revertTrial() {
    Objects.requireNonNull(undoLog).forEach(Runnable::run);
    undoLog = null;
  }

  /** Creates node {@code id} with the name and fields of {@code insert}. */
  ModelNode insertNode(Write write, ByteString id, ModelNode parent, Insert insert) {
    Position position = new Position(parent, insert.getName(), write.getTimestamp(), null);
    ModelNode node =
        createNode(id, new PositionVersion(write, Kind.CREATE, position, null), insert);
    addChild(parent, node);
    for (Field field : insert.getFieldsList()) {
      addReference(node, field.getName(), field.getValue());
    }
    return node;
  }

  /** Returns the child with the derived ID, after creating or opening it if necessary. */
  ModelNode ensureNode(Write write, ByteString id, ModelNode parent, String name) {
    ModelNode node = nodes.get(id);
    if (node == null) {
      return insertNode(write, id, parent, Insert.newBuilder().setName(name).build());
    }
    Position position =
        node.isLive() ? node.getPosition() : new Position(parent, name, write.getTimestamp(), null);
    addVersion(node, write, Kind.CREATE, position);
    return node;
  }

  void moveNode(Write write, ModelNode node, ModelNode parent) {
    addVersion(node, write, Kind.MOVE, node.getPosition().withParent(parent));
  }

  void renameNode(Write write, ModelNode node, String name) {
    addVersion(node, write, Kind.RENAME, node.getPosition().withName(name));
  }

  /** Ends a node that has no live children, and removes its fields. */
  void endNode(ModelNode node, Position.Ending ending) {
    for (String field : node.getValues().keySet()) {
      writeField(ending.write(), node, field, ModelValues.ABSENT);
    }
    addVersion(node, ending.write(), Kind.END, node.getPosition().withEnding(ending));
  }

  /**
   * Forwards the ID that an ensure requested under {@code parent}, which {@code write} had ended.
   */
  void addForwardingTombstone(Write write, ModelNode parent, String name, ModelNode target) {
    ByteString id = Identifiers.getEnsuredId(parent.getId(), name);

    // Its ending refers to the node, so a new node needs a provisional version first.
    Position position = new Position(parent, name, 0, new Position.Ending(write, parent, target));
    ModelNode node = nodes.get(id);
    if (node == null) {
      node =
          createNode(
              id,
              new PositionVersion(write, Kind.FORWARD, position, null),
              Insert.getDefaultInstance());
    }
    addVersion(
        node, write, Kind.FORWARD, position.withEnding(new Position.Ending(write, node, target)));
  }

  void writeField(Write write, ModelNode node, String field, Value value) {
    FactHistory history = node.getField(field);
    Value oldValue = history.getValue();
    node.updateFieldDigest(field, oldValue, value);
    history.addVersion(write, value);
    logUndo(
        () -> {
          history.removeLastVersion();
          node.updateFieldDigest(field, value, oldValue);
        });
    addReference(node, field, value);
  }

  void addUnpredictedWrite(Fact fact, UnpredictedWrite write) {
    appendToIndex(unpredictedWrites, fact, write);
  }

  void addResolve(TransactionId transaction, Write write) {
    appendToIndex(resolves, transaction, write);
  }

  void undoDismissal(Write dismissal) {
    undoneDismissals.add(dismissal);
  }

  void addImplicitEnsure(ByteString id, Write write) {
    appendToIndex(implicitEnsures, id, write);
  }

  private static void addPositionVersion(
      FactHistory history, Aspect aspect, PositionVersion version) {
    Position position = version.position();
    Kind kind = version.kind();
    if (aspect == Aspect.EXISTENCE && kind == Kind.CREATE) {
      history.addVersion(version.write(), TRUE);
    } else if (aspect == Aspect.EXISTENCE && !position.isLive()) {
      // A forwarding tombstone counts as an ending, although the ID was not live.
      history.addVersion(new Version(version.write(), TRUE, FALSE));
    } else if (aspect == Aspect.NAME && (kind == Kind.CREATE || kind == Kind.RENAME)) {
      history.addVersion(version.write(), ModelValues.createText(position.name()));
    } else if (aspect == Aspect.PARENT
        && (kind == Kind.CREATE || kind == Kind.MOVE)
        && position.parent() != null) {
      history.addVersion(version.write(), ModelValues.createReference(position.parent().getId()));
    }
  }

  private static FactHistory getEdgeHistory(ModelNode parent, ModelNode child) {
    FactHistory history = new FactHistory(FALSE);
    for (PositionVersion version : child.streamVersions().toList().reversed()) {
      boolean isChild = version.position().isLiveChildOf(parent);
      if (isChild != history.getValue().getBoolean()) {
        history.addVersion(version.write(), isChild ? TRUE : FALSE);
      }
    }
    return history;
  }

  private ModelNode createNode(ByteString id, PositionVersion creation, Insert insert) {
    ModelNode node = new ModelNode(id, creation, insert);
    nodes.put(id, node);
    logUndo(
        () -> {
          node.unlink();
          nodes.remove(id);
        });
    return node;
  }

  private void addVersion(ModelNode node, Write write, Kind kind, Position position) {
    ModelNode parent = Objects.requireNonNull(position.parent());
    if (position.isLive()
        && node.streamVersions().noneMatch(version -> version.position().isLiveChildOf(parent))) {
      addChild(parent, node);
    }
    PositionVersion previous = node.getLatestVersion();
    node.setVersion(new PositionVersion(write, kind, position, previous));
    logUndo(() -> node.setVersion(previous));
  }

  private void addChild(ModelNode parent, ModelNode child) {
    parent.addChild(child);
    logUndo(parent::removeLastChild);
  }

  private void addReference(ModelNode node, String field, Value value) {
    if (ModelValues.isLiveReference(value)) {
      appendToIndex(references, value.getReference().getNode(), Fact.ofField(node.getId(), field));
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

package io.nomadtree.server.office;

import io.nomadtree.core.FieldRules;
import io.nomadtree.core.FieldRules.FieldOperation;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.OperationNodes;
import io.nomadtree.core.Values;
import io.nomadtree.core.retry.ReferenceTrial;
import io.nomadtree.protocol.Coverage;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Insert;
import io.nomadtree.protocol.Merge;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.office.SnapshotTree.Slot;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot with operations applied: the view of a caller that has no replica. It reads only what
 * it is asked for, so inserts and additions read nothing. It forwards no operation, and skips one
 * that it cannot apply. Not thread-safe.
 */
final class DraftTree implements ReferenceTrial.View {
  /** Above what a delete reads of its subtree, and what a merge that can commit copies. */
  private static final int MAX_LISTED_FIELD_BYTES = 80 << 20;

  private static final int MAX_LISTED_SOURCE_COUNT = 100_000;

  private record FieldWrite(OperationKind kind, String field, Value operand) {}

  private final SnapshotTree snapshot;

  /** Of the nodes that the operations have inserted, ensured, moved or renamed. */
  private final Map<NodeId, Slot> slots = new HashMap<>();

  /** The inverses of {@link #slots}, with stale entries. */
  private final Map<Slot, NodeId> holders = new HashMap<>();

  /** By node, the entries of {@link #slots} and of {@link #holders} that it has replaced. */
  private final Map<NodeId, Set<Slot>> formerSlots = new HashMap<>();

  private final Map<NodeId, Set<NodeId>> previousHolders = new HashMap<>();

  private final Map<NodeId, Set<NodeId>> attachedChildren = new HashMap<>();

  /** The nodes whose validity interval an operation opened. They have nothing from the snapshot. */
  private final Set<NodeId> createdNodes = new HashSet<>();

  private final Set<NodeId> positionedNodes = new HashSet<>();

  /** The top of each ended subtree, with DELETE or MERGE. */
  private final Map<NodeId, OperationKind> endings = new HashMap<>();

  /** The target of each merge in {@link #endings}. */
  private final Map<NodeId, NodeId> mergeTargets = new HashMap<>();

  private boolean hasEnding;

  /** By target, the nodes in which the operations have written a live reference. */
  private final Map<NodeId, Set<NodeId>> referenceSources = new HashMap<>();

  /** The writes that {@link #fields} does not have yet. */
  private final Map<NodeId, List<FieldWrite>> deferredWrites = new HashMap<>();

  /** The values that the operations have written. They can be absent. */
  private final Map<NodeId, Map<String, Value>> fields = new HashMap<>();

  // What getFields has returned for the next operation. Its callers retain all of that.
  private Set<NodeId> listedNodes = new HashSet<>();
  private long listedFieldBytes;

  DraftTree(SnapshotTree snapshot) {
    this.snapshot = snapshot;
  }

  SnapshotTree getSnapshot() {
    return snapshot;
  }

  /** Applies a well-formed {@code operation}, which yields {@code createdNode}. */
  void applyOperation(Operation operation, @Nullable NodeId createdNode) {
    listedNodes = new HashSet<>();
    listedFieldBytes = 0;
    snapshot.discardTruncatedListings();
    switch (operation.getKindCase()) {
      case INSERT -> applyInsert(operation.getInsert(), Objects.requireNonNull(createdNode));
      case ENSURE ->
          applyEnsure(
              new Slot(
                  NodeId.of(operation.getEnsure().getParent()), operation.getEnsure().getName()),
              Objects.requireNonNull(createdNode));
      case SET, REPOINT, ADD, MAX, MIN, EXPECT -> applyFieldOperation(operation);
      case MOVE ->
          applyMove(
              NodeId.of(operation.getMove().getNode()), NodeId.of(operation.getMove().getParent()));
      case RENAME -> {
        NodeId node = NodeId.of(operation.getRename().getNode());
        if (isLive(node)) {
          setSlot(node, new Slot(getParent(node), operation.getRename().getName()));
        }
      }
      case DELETE -> endSubtree(NodeId.of(operation.getDelete().getNode()), OperationKind.DELETE);
      case MERGE -> applyMerge(operation.getMerge());
      case EXPECT_CHILDREN, RESOLVE, KIND_NOT_SET -> {}
    }
  }

  /** Reads the subtree that {@code operation} discards, if any, in few requests. */
  void prefetchDiscardedNodes(Operation operation) {
    snapshot.discardTruncatedListings();
    if (!operation.hasDelete()
        && (!operation.hasMerge() || operation.getMerge().getWithChildren())) {
      return;
    }
    NodeId top = Objects.requireNonNull(OperationNodes.findSubject(operation));
    List<NodeId> nodes = new ArrayList<>(isLive(top) ? List.of(top) : List.of());
    for (int i = 0; i < nodes.size(); i++) {
      if (!createdNodes.contains(nodes.get(i))) {
        snapshot.prefetchSubtree(nodes.get(i));
      }
      nodes.addAll(listChildren(nodes.get(i)));
    }
  }

  /** Returns the kind of the applied operation that has ended {@code node}, or null. */
  @Nullable OperationKind findEnding(NodeId node) {
    NodeId current = node;
    Slot slot;
    while (hasEnding && (slot = findSlot(current)) != null) {
      if (endings.containsKey(current)) {
        return endings.get(current);
      }
      if (createdNodes.contains(slot.parent()) && !slots.containsKey(current)) {
        // It belongs to the previous validity interval of an ensured node.
        return OperationKind.DELETE;
      }
      current = slot.parent();
    }
    return null;
  }

  /** Returns the target of the applied merge that names {@code node}, or null. */
  @Nullable NodeId findMergeTarget(NodeId node) {
    return endings.get(node) == OperationKind.MERGE ? mergeTargets.get(node) : null;
  }

  /** Returns the child that has had {@code slot} last, which can have ended or moved, or null. */
  @Nullable NodeId findLastHolder(Slot slot) {
    NodeId holder = holders.get(slot);
    return holder != null || createdNodes.contains(slot.parent())
        ? holder
        : snapshot.findLastHolder(slot);
  }

  /** Returns the nodes that can have a live reference to one of {@code targets}. */
  Stream<NodeId> streamReferenceSources(Set<NodeId> targets) {
    return Stream.concat(
        targets.stream()
            .flatMap(target -> referenceSources.getOrDefault(target, Set.of()).stream()),
        snapshot.streamReferenceSources(targets));
  }

  @Override
  public Set<NodeId> listReferenceSources(Set<NodeId> targets) {
    return streamReferenceSources(targets)
        .limit(MAX_LISTED_SOURCE_COUNT)
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }

  @Override
  public Map<String, Value> readFields(NodeId node) {
    Map<String, Value> values =
        createdNodes.contains(node) ? new HashMap<>() : snapshot.getFields(node);
    values.putAll(applyDeferredWrites(node));
    values.values().removeIf(Values::isAbsent);
    return values;
  }

  /** Returns whether {@code node} is {@code top} or one of its descendants. */
  boolean isWithin(NodeId node, NodeId top) {
    NodeId current = node;
    Slot slot;
    while (!current.equals(top) && (slot = findSlot(current)) != null) {
      current = slot.parent();
    }
    return current.equals(top);
  }

  /** Returns the names from the root down to the live {@code node}. */
  List<String> listPathNames(NodeId node) {
    List<String> names = new ArrayList<>();
    for (Slot slot = findSlot(node); slot != null; slot = findSlot(slot.parent())) {
      names.add(slot.name());
    }
    return names.reversed();
  }

  @Override
  public boolean isLive(NodeId node) {
    return node.isRoot() || (findSlot(node) != null && findEnding(node) == null);
  }

  @Override
  public NodeId getParent(NodeId node) {
    Slot slot = findSlot(node);
    return slot == null ? NodeId.ROOT : slot.parent();
  }

  @Override
  public String getName(NodeId node) {
    Slot slot = findSlot(node);
    return slot == null ? "" : slot.name();
  }

  @Override
  public Map<String, Value> getFields(NodeId node) {
    Map<String, Value> values = readFields(node);
    if (listedNodes.add(node)) {
      listedFieldBytes += values.values().stream().mapToLong(Value::getSerializedSize).sum();
    }
    if (listedFieldBytes > MAX_LISTED_FIELD_BYTES) {
      throw new NomadtreeException(
          ErrorCode.LIMIT_EXCEEDED,
          "one operation copies or discards over "
              + MAX_LISTED_FIELD_BYTES
              + " bytes of fields; merge or delete the children first");
    }
    return Map.copyOf(values);
  }

  @Override
  public @Nullable Value findValue(NodeId node, String field) {
    return isLive(node) ? getValue(node, field, applyDeferredWrites(node)) : null;
  }

  @Override
  public List<NodeId> listChildren(NodeId node) {
    List<NodeId> stored = createdNodes.contains(node) ? List.of() : snapshot.listChildren(node);
    Set<NodeId> attached = attachedChildren.getOrDefault(node, Set.of());
    return stored.isEmpty() && attached.isEmpty()
        ? List.of()
        : Stream.concat(stored.stream(), attached.stream())
            .distinct()
            .filter(child -> !endings.containsKey(child) && getParent(child).equals(node))
            .toList();
  }

  @Override
  public @Nullable NodeId findChild(NodeId parent, String name) {
    Slot slot = new Slot(parent, name);
    NodeId holder = holders.get(slot);
    if (holder != null && holdsSlot(holder, slot)) {
      return holder;
    }
    return findSnapshotHolder(slot).filter(child -> holdsSlot(child, slot)).orElse(null);
  }

  /** Returns the nodes that had to free the slots which the operations have given {@code node}. */
  Set<NodeId> listPreviousHolders(NodeId node) {
    Set<NodeId> result = new HashSet<>(previousHolders.getOrDefault(node, Set.of()));
    Stream.concat(
            formerSlots.getOrDefault(node, Set.of()).stream(), Stream.ofNullable(slots.get(node)))
        .forEach(slot -> findSnapshotHolder(slot).ifPresent(result::add));
    return result;
  }

  private Optional<NodeId> findSnapshotHolder(Slot slot) {
    NodeId parent = slot.parent();
    return createdNodes.contains(parent) || (!parent.isRoot() && snapshot.findSlot(parent) == null)
        ? Optional.empty()
        : snapshot.findHolder(slot);
  }

  @Override
  public boolean isPositionedByAuthor(NodeId node) {
    return positionedNodes.contains(node);
  }

  @Override
  public Coverage getCoverage(NodeId node) {
    return snapshot.getCoverage(node);
  }

  private boolean holdsSlot(NodeId node, Slot slot) {
    return !endings.containsKey(node) && slot.equals(findSlot(node));
  }

  private @Nullable Slot findSlot(NodeId node) {
    Slot slot = slots.get(node);
    return slot != null ? slot : snapshot.findSlot(node);
  }

  private void setSlot(NodeId node, Slot slot) {
    Slot formerSlot = slots.put(node, slot);
    if (formerSlot != null && !formerSlot.equals(slot)) {
      formerSlots.computeIfAbsent(node, _ -> new LinkedHashSet<>()).add(formerSlot);
    }
    NodeId previousHolder = holders.put(slot, node);
    if (previousHolder != null && !previousHolder.equals(node)) {
      previousHolders.computeIfAbsent(node, _ -> new HashSet<>()).add(previousHolder);
    }
    attachedChildren.computeIfAbsent(slot.parent(), _ -> new LinkedHashSet<>()).add(node);
  }

  private Value getValue(NodeId node, String field, Map<String, Value> writtenValues) {
    Value written = writtenValues.get(field);
    if (written != null) {
      return written;
    }
    return createdNodes.contains(node) ? Values.ABSENT : snapshot.getValue(node, field);
  }

  /** Returns the written values of {@code node}. */
  private Map<String, Value> applyDeferredWrites(NodeId node) {
    Map<String, Value> values = fields.computeIfAbsent(node, _ -> new HashMap<>());
    for (FieldWrite write : deferredWrites.getOrDefault(node, List.of())) {
      Value previous =
          FieldRules.isRelative(write.kind) ? getValue(node, write.field, values) : Values.ABSENT;
      values.put(write.field, FieldRules.apply(write.kind, previous, write.operand));
    }
    deferredWrites.remove(node);
    return values;
  }

  private void addWrite(NodeId node, OperationKind kind, String field, Value operand) {
    if (Values.isLiveReference(operand)) {
      referenceSources
          .computeIfAbsent(NodeId.of(operand.getReference().getNode()), _ -> new HashSet<>())
          .add(node);
    }
    deferredWrites
        .computeIfAbsent(node, _ -> new ArrayList<>(2))
        .add(new FieldWrite(kind, field, operand));
  }

  /** An earlier operation can have named {@code node} as a parent before it existed. */
  private boolean closesCycle(NodeId node, NodeId parent) {
    return parent.equals(node) || (attachedChildren.containsKey(node) && isWithin(parent, node));
  }

  private void applyInsert(Insert insert, NodeId node) {
    NodeId parent = NodeId.of(insert.getParent());
    if (closesCycle(node, parent) || (!insert.getId().isEmpty() && isWithin(parent, node))) {
      return;
    }
    createdNodes.add(node);
    positionedNodes.add(node);
    setSlot(node, new Slot(parent, insert.getName()));
    insert
        .getFieldsList()
        .forEach(field -> addWrite(node, OperationKind.SET, field.getName(), field.getValue()));
  }

  /** Whether the snapshot has the node matters only once its fields or children are read. */
  private void applyEnsure(Slot slot, NodeId node) {
    if (!isLive(slot.parent()) || closesCycle(node, slot.parent())) {
      return;
    }
    if (endings.remove(node) != null
        || (createdNodes.contains(slot.parent()) && !slots.containsKey(node))) {
      for (NodeId child : attachedChildren.getOrDefault(node, Set.of())) {
        if (getParent(child).equals(node)) {
          endings.put(child, OperationKind.DELETE);
        }
      }
      createdNodes.add(node);
      fields.remove(node);
      deferredWrites.remove(node);
    }
    positionedNodes.add(node);
    setSlot(node, slot);
  }

  private void applyFieldOperation(Operation operation) {
    FieldOperation write = Objects.requireNonNull(FieldRules.getFieldOperation(operation));
    NodeId node = NodeId.of(write.node());
    Value value = write.otherwise().isEmpty() ? null : findValue(node, write.field());
    GuardFailure failure = value == null ? null : FieldRules.checkGuard(operation, value);
    if (failure != null && FieldRules.allowsFallback(failure)) {
      write
          .otherwise()
          .forEach(
              set ->
                  addWrite(
                      NodeId.of(set.getNode()), OperationKind.SET, set.getField(), set.getValue()));
    } else if (write.kind() != OperationKind.EXPECT) {
      addWrite(node, write.kind(), write.field(), write.operand());
    }
  }

  private void applyMove(NodeId node, NodeId parent) {
    if (isLive(node) && !isWithin(parent, node)) {
      positionedNodes.add(node);
      setSlot(node, new Slot(parent, getName(node)));
    }
  }

  private void applyMerge(Merge merge) {
    if (merge.getWithChildren()) {
      MergeExpansion.listSteps(this, merge)
          .forEach(step -> applyOperation(step.operation(), step.createdNode()));
    }
    if (!endings.containsKey(NodeId.of(merge.getNode()))) {
      mergeTargets.put(NodeId.of(merge.getNode()), NodeId.of(merge.getInto()));
    }
    endSubtree(NodeId.of(merge.getNode()), OperationKind.MERGE);
  }

  private void endSubtree(NodeId top, OperationKind kind) {
    endings.putIfAbsent(top, kind);
    hasEnding = true;
  }
}

package io.nomadtree.simulator.checker;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Value;
import io.nomadtree.simulator.checker.StateItem.Aspect;
import java.math.BigDecimal;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides which effects of its failed predecessors one operation needs. */
final class Dependencies {
  /**
   * Where the failed predecessors left a node in the author's view.
   *
   * @param parentId empty if they ended it
   */
  private record Placement(ByteString parentId, TransactionEntry transaction) {}

  private final Evaluation evaluation;
  private final ModelTree tree;
  private final KnownView known;

  /** The failed predecessors whose effects were in the author's view, in queue order. */
  private final List<TransactionEntry> pending;

  Dependencies(Evaluation evaluation) {
    this.evaluation = evaluation;
    this.tree = evaluation.getTree();
    this.known = evaluation.getKnown();
    this.pending =
        known
            .transaction()
            .getFailedPredecessors(
                Integer.toUnsignedLong(evaluation.getTransaction().getPendingPredecessorCount()));
  }

  /**
   * Returns whether the operation may fall with the failed {@code predecessor}. It also reads
   * {@code indirectItems}, and follows the {@code earlier} operations of its transaction.
   */
  boolean mayDependOn(
      TransactionEntry predecessor, List<StateItem> indirectItems, List<Evaluation> earlier) {
    List<Access> writes = listWrites(predecessor);
    List<Failure> failures = evaluation.getFailures();
    if (!pending.contains(predecessor)) {
      List<Access> creations = selectCreations(writes);
      return failures.stream()
          .anyMatch(failure -> isAboutMissingNode(failure) && couldPrevent(creations, failure));
    }
    Set<StateItem> readItems = new HashSet<>(listReadItems());
    for (StateItem item : indirectItems) {
      readItems.add(item);
      Stream.ofNullable(tree.findNode(item.nodeId()))
          .flatMap(
              node -> StateItem.streamOf(TreeView.CURRENT.getEnsuredLineage(node), Aspect.INTERVAL))
          .forEach(readItems::add);
    }
    return (!failures.isEmpty() && usesAbsentNode(selectCreations(writes)))
        || failures.stream()
            .anyMatch(
                failure ->
                    couldPrevent(writes, failure)
                        || holdsOnlyWith(predecessor, failure)
                        || hidNameHolder(predecessor, writes)
                        || followsForwardedWork(earlier, selectCreations(writes)))
        || writes.stream().anyMatch(write -> readItems.contains(write.item()));
  }

  /** Returns whether {@code predecessor} ended the holder of a name before an own move of it. */
  private boolean hidNameHolder(TransactionEntry predecessor, List<Access> writes) {
    ModelNode holder = evaluation.getNameHolder();
    Set<StateItem> ended =
        writes.stream()
            .filter(write -> write.mode().equals(Access.Mode.END))
            .map(Access::item)
            .collect(Collectors.toSet());
    return holder != null
        && holder
            .streamWrites(version -> version.kind() == PositionVersion.Kind.MOVE)
            .filter(move -> known.hasSeen(move) && move.getTimestamp() > predecessor.getTimestamp())
            .flatMap(move -> known.getLineageBefore(holder, move).stream())
            .anyMatch(node -> ended.contains(StateItem.of(node.getId(), Aspect.EXISTENCE)));
  }

  /**
   * Even an addition toward a bound helps, if it decides what a later max or min finds, or whether
   * an earlier add of this transaction runs its otherwise.
   */
  private boolean holdsOnlyWith(TransactionEntry predecessor, Failure failure) {
    Failure.ValueGuard guard = failure.valueGuard();
    List<TransactionEntry> others =
        pending.stream().filter(entry -> !entry.equals(predecessor)).toList();
    if (guard == null) {
      return false;
    }
    Predicate<List<TransactionEntry>> holds =
        failed ->
            guard.predicate().test(getValueInView(guard, failure.items(), failed, Long.MAX_VALUE));
    Predicate<List<TransactionEntry>> holdsAsPredicted =
        failed -> guard.predicate().test(predictValue(guard, failure.items(), failed));
    return Stream.of(holds, holdsAsPredicted)
        .anyMatch(test -> test.test(pending) && !test.test(others));
  }

  /** As {@link #getValueInView}, with the outcomes that the device showed for this transaction. */
  private Value predictValue(
      Failure.ValueGuard guard, List<StateItem> items, List<TransactionEntry> failed) {
    Value value = getValueInView(guard, items, failed, known.transaction().getTimestamp() - 1);
    for (int index = 0; index < evaluation.getIndex(); index++) {
      value = applyWrites(Access.list(evaluation.getTransaction(), index), items, value);
    }
    return value;
  }

  private static Value applyWrites(
      List<Access> accesses, List<StateItem> items, Value initialValue) {
    Value value = initialValue;
    for (Access write : accesses) {
      if (write.effect() != null && items.contains(write.item())) {
        value = write.runsFallback().test(value) ? value : write.effect().applyTo(value);
      } else if (write.mode().equals(Access.Mode.END) && items.contains(write.item())) {
        value = ModelValues.ABSENT;
      }
    }
    return value;
  }

  /**
   * Returns whether, for lack of {@code creations}, an earlier operation was forwarded to where it
   * makes this one fail.
   */
  private boolean followsForwardedWork(List<Evaluation> earlier, List<Access> creations) {
    return earlier.stream()
        .flatMap(operation -> operation.getRedirects().stream())
        .filter(redirect -> evaluation.getInvolvedNodes().contains(tree.findNode(redirect.getTo())))
        .anyMatch(redirect -> isAbsentWithout(creations, redirect.getFrom()));
  }

  /** Returns whether the effects of the failed predecessors hid {@code failure} from the author. */
  boolean isHiddenFromAuthor(Failure failure) {
    List<Access> writes = pending.stream().flatMap(entry -> listWrites(entry).stream()).toList();
    Failure.ValueGuard guard = failure.valueGuard();
    if (guard == null) {
      return couldPrevent(
          switch (failure.kind()) {
            case NODE_MISSING, NODE_ENDED -> selectCreations(writes);
            case NAME_TAKEN -> writes.stream().filter(write -> !write.isCreation()).toList();
            default -> writes;
          },
          failure);
    }
    // The transaction's own earlier write needs the type that it leaves, whatever it finds.
    boolean hasOwnType =
        failure.kind() == GuardFailure.WRONG_TYPE
            && !guard
                .node()
                .getField(guard.field())
                .getVersionsAt(known.transaction().getTimestamp())
                .isEmpty();
    return !hasOwnType
        && guard.predicate().test(getValueInView(guard, failure.items(), pending, Long.MAX_VALUE));
  }

  /**
   * Applies the author's committed writes up to {@code lastTimestamp} and those of {@code failed}
   * in queue order. {@code items} name the field.
   */
  private Value getValueInView(
      Failure.ValueGuard guard,
      List<StateItem> items,
      List<TransactionEntry> failed,
      long lastTimestamp) {
    ModelNode node = guard.node();
    FieldHistory history = node.getField(guard.field());
    long timestamp = known.base();
    Value value = history.getValueAt(timestamp);
    for (TransactionEntry entry : failed) {
      value =
          known.applySeenVersions(
              node, value, history.getVersions(timestamp, entry.getTimestamp()));
      timestamp = Math.max(timestamp, entry.getTimestamp());
      value = applyWrites(listWrites(entry), items, value);
    }
    return known.applySeenVersions(node, value, history.getVersions(timestamp, lastTimestamp));
  }

  /**
   * Returns a failed predecessor without which the operation cannot commit although its guard
   * holds: one that moved a node out of a subtree that it ends, or changed the children that it
   * expects.
   */
  Optional<TransactionEntry> findRequiredPredecessor() {
    ModelNode node = pending.isEmpty() ? null : findSubject();
    if (node == null) {
      return Optional.empty();
    }
    Set<ByteString> endedIds = new HashSet<>();
    Map<ByteString, Placement> placements = collectPlacements(endedIds);
    boolean isExpectation = evaluation.getOperation().hasExpectChildren();
    if (isExpectation
        && listAuthorsLineage(node.getId(), placements).stream().anyMatch(endedIds::contains)) {
      return Optional.empty();
    }
    for (Map.Entry<ByteString, Placement> entry : placements.entrySet()) {
      ModelNode placed = evaluation.findLive(entry.getKey());
      boolean isRequired =
          isExpectation
              ? entry.getValue().parentId().equals(node.getId())
                  != (placed != null && TreeView.CURRENT.isChild(placed, node))
              : placed != null
                  && TreeView.CURRENT.getLineage(placed).contains(node)
                  && listAuthorsLineage(placed.getId(), placements).stream()
                      .noneMatch(id -> id.equals(node.getId()) || endedIds.contains(id));
      if (isRequired) {
        return Optional.of(entry.getValue().transaction());
      }
    }
    return Optional.empty();
  }

  /**
   * Returns whether the operation names or ensures a node that only {@code creations} made live.
   */
  private boolean usesAbsentNode(List<Access> creations) {
    return Access.list(evaluation.getTransaction(), evaluation.getIndex()).stream()
        .map(Access::item)
        .filter(item -> item.aspect() == Aspect.EXISTENCE)
        .anyMatch(item -> isAbsentWithout(creations, item.nodeId()));
  }

  /** The ID of a forwarded ensure also needs the parent that the ensure named. */
  private boolean isAbsentWithout(List<Access> creations, ByteString id) {
    return evaluation.findLive(id) == null
        && new Forwarding(tree, TreeView.CURRENT, known, id)
            .streamRequestedIds()
            .anyMatch(
                requested ->
                    creations.stream()
                        .anyMatch(creation -> creation.item().nodeId().equals(requested)));
  }

  /** Returns the live node of a delete, merge or expectChildren, and otherwise null. */
  private @Nullable ModelNode findSubject() {
    Operation operation = evaluation.getOperation();
    if (operation.hasExpectChildren()) {
      return evaluation.findLive(operation.getExpectChildren().getNode());
    }
    if (operation.hasMerge()) {
      return evaluation.findLive(operation.getMerge().getNode());
    }
    return operation.hasDelete() ? evaluation.findLive(operation.getDelete().getNode()) : null;
  }

  /** Returns the items that the operation relies on, whether or not its guard holds. */
  private Set<StateItem> listReadItems() {
    Operation operation = evaluation.getOperation();
    if (operation.hasExpect()) {
      return Set.of(
          StateItem.ofField(operation.getExpect().getNode(), operation.getExpect().getField()));
    }
    ModelNode node = findSubject();
    if (node == null) {
      return Set.of();
    }
    Stream<StateItem> items =
        operation.hasExpectChildren()
            ? Stream.concat(
                Stream.concat(
                    Stream.of(StateItem.of(node.getId(), Aspect.CHILDREN)),
                    StateItem.streamOf(listResettableLineage(node), Aspect.INTERVAL)),
                StateItem.streamOf(known.getChildren(node), Aspect.EXISTENCE, Aspect.PARENT))
            : StateItem.streamOf(TreeView.CURRENT.getSubtree(node), Aspect.PARENT)
                .filter(item -> !item.nodeId().equals(node.getId()));
    return items.collect(Collectors.toSet());
  }

  /**
   * Returns the nodes whose delete and ensure would have left {@code node} without its children.
   */
  private static List<ModelNode> listResettableLineage(ModelNode node) {
    return TreeView.CURRENT.getChildren(node).isEmpty()
        ? List.of()
        : TreeView.CURRENT.getEnsuredLineage(node);
  }

  /** Returns the placements that no committed operation of the author has replaced since. */
  private Map<ByteString, Placement> collectPlacements(Set<ByteString> endedIds) {
    Map<ByteString, Placement> placements = new LinkedHashMap<>();
    Set<ByteString> createdIds = new HashSet<>();
    for (TransactionEntry entry : pending) {
      for (Access write : listWrites(entry)) {
        ByteString id = write.item().nodeId();
        if (write.isCreation()) {
          createdIds.add(id);
        } else if (write.item().aspect() == Aspect.PARENT
            && (createdIds.contains(id) || isKnownLive(id))) {
          placements.put(id, new Placement((ByteString) write.mode(), entry));
        } else if (write.mode().equals(Access.Mode.END)) {
          placements.put(id, new Placement(ByteString.EMPTY, entry));
          endedIds.add(id);
        }
      }
    }
    for (Placement placement : placements.values()) {
      // An ancestor that is live again was reopened before the destination came below it.
      listAuthorsLineage(placement.parentId(), placements).stream()
          .filter(id -> id.equals(placement.parentId()) || !isKnownLive(id))
          .filter(id -> hasSeenVersion(id, placement, Set.of(PositionVersion.Kind.END)))
          .forEach(endedIds::add);
    }
    Set<PositionVersion.Kind> replacingKinds =
        EnumSet.complementOf(EnumSet.of(PositionVersion.Kind.RENAME));
    placements
        .entrySet()
        .removeIf(entry -> hasSeenVersion(entry.getKey(), entry.getValue(), replacingKinds));
    return placements;
  }

  private boolean isKnownLive(ByteString id) {
    ModelNode node = tree.findNode(id);
    return node != null && known.isLive(node);
  }

  /** Returns whether a commit of the author wrote the node's position after {@code placement}. */
  private boolean hasSeenVersion(
      ByteString id, Placement placement, Set<PositionVersion.Kind> kinds) {
    ModelNode node = tree.findNode(id);
    return node != null
        && node.streamVersions()
            .takeWhile(
                version -> version.write().getTimestamp() > placement.transaction().getTimestamp())
            .anyMatch(version -> kinds.contains(version.kind()) && known.hasSeen(version.write()));
  }

  private Set<ByteString> listAuthorsLineage(
      ByteString start, Map<ByteString, Placement> placements) {
    Set<ByteString> lineage = new LinkedHashSet<>();
    ByteString id = start;
    while (!id.isEmpty() && lineage.add(id)) {
      Placement placement = placements.get(id);
      ModelNode node = tree.findNode(id);
      // An ensured node has one possible parent, also if it was created above an inherited base.
      TreeView view = node != null && Identifiers.isEnsured(id) ? TreeView.CURRENT : known;
      ModelNode parent = node == null ? null : view.getParent(node);
      ByteString knownParentId = parent == null ? ByteString.EMPTY : parent.getId();
      if (node == null && placement == null) {
        knownParentId = findParentOfFailedEnsure(id);
      }
      id = placement == null ? knownParentId : placement.parentId();
    }
    return lineage;
  }

  /** Returns an empty ID unless a failed predecessor, pending or not, was to ensure {@code id}. */
  private ByteString findParentOfFailedEnsure(ByteString id) {
    return known.transaction().getFailedPredecessors(Long.MAX_VALUE).stream()
        .flatMap(entry -> listWrites(entry).stream())
        .filter(
            write ->
                Identifiers.isEnsured(id) && write.item().equals(StateItem.of(id, Aspect.PARENT)))
        .map(write -> (ByteString) write.mode())
        .findFirst()
        .orElse(ByteString.EMPTY);
  }

  private static boolean isAboutMissingNode(Failure failure) {
    return failure.kind() == GuardFailure.NODE_MISSING || failure.kind() == GuardFailure.NODE_ENDED;
  }

  private static List<Access> selectCreations(List<Access> writes) {
    return writes.stream().filter(Access::isCreation).toList();
  }

  private static boolean couldPrevent(List<Access> writes, Failure failure) {
    Set<StateItem> items = new HashSet<>(failure.items());
    return writes.stream()
        .anyMatch(write -> items.contains(write.item()) && !addsTowardBound(write, failure));
  }

  /** An addition toward a broken bound is of no use to the operation that broke it. */
  private static boolean addsTowardBound(Access write, Failure failure) {
    return failure.kind() == GuardFailure.BOUND_BROKEN
        && failure.valueGuard() != null
        && write.effect() != null
        && write.effect().kind() == FieldEffect.Kind.ADD
        && new BigDecimal(write.effect().operand().getDecimal()).signum()
            == failure.valueGuard().brokenSide();
  }

  private static List<Access> listWrites(TransactionEntry entry) {
    return Access.listAll(entry.decodeContent()).stream().filter(Access::isWrite).toList();
  }
}

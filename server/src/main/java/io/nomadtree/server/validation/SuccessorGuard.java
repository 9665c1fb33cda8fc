package io.nomadtree.server.validation;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.core.view.MergePlan;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.server.shard.ListSelection;
import io.nomadtree.server.tree.Cell;
import io.nomadtree.server.tree.FieldVersion;
import io.nomadtree.server.tree.Header;
import io.nomadtree.server.tree.NodeHistory;
import io.nomadtree.server.tree.Writer;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Stops an operation of recovered work that would commit on top of a successor's write. Each check
 * throws a {@link Failure} with {@code SUCCESSOR_CONFLICT}, and precedes the operation's effects.
 * For other work it reads nothing.
 */
record SuccessorGuard(
    TreeFacts tree, FactHistory history, Chain chain, StampedFieldWriters fieldWriters) {

  /**
   * Returns whether the last write of {@code fact} is a concurrent edit. If that has written what
   * the current edit writes, both orders give the same, and the edit needs no further check.
   */
  boolean hasConcurrentEdit(Fact fact) {
    RecoveredWork work = chain.getRecoveredWork();
    if (work == null) {
      return false;
    }
    if (fact.kind() == Fact.Kind.FIELD) {
      FieldVersion last = tree.findVersion(fact.toCell(), 0);
      return last != null && work.isConcurrentEdit(last.writer());
    }
    FactHistory.Version last = history.findVersion(fact, 0, _ -> true);
    return last != null && work.isConcurrentEdit(last.writer());
  }

  /** Checks a write of {@code kind} to a field. */
  void checkField(Cell cell, OperationKind kind) {
    if (!canHaveSuccessors()) {
      return;
    }
    if (Objects.requireNonNull(chain.getRecoveredWork()).isOrderUnknown()) {
      // The summaries of a field's writers have only stamped ones.
      checkVersions(
          Fact.ofField(cell.node(), cell.name()),
          version -> !version.isRelative() || version.writer().kind() != kind);
      return;
    }
    long since = getSince();
    for (Writer writer : fieldWriters.listConflicting(cell, kind, since)) {
      checkWriter(writer, cell.node());
    }
    if (history.canHaveSweptVersions(cell.node(), since)) {
      throw Failure.createPrunedSuccessorConflict(cell.node());
    }
  }

  /** Checks an operation that passes its bounds now, and can have run its fallback at first. */
  void checkUnknownFallback() {
    RecoveredWork work = chain.getRecoveredWork();
    if (work == null || !work.claim().getHasUnknownFallbacks()) {
      return;
    }
    boolean isInherited = work.stamp().getSequence() != chain.getCurrent().timestamp;
    boolean hasConsent = isInherited && !chain.getCurrentOperation().isReplayed();
    if (!hasConsent) {
      throw Failure.createUnknownFallbackConflict();
    }
  }

  /** Checks an addition against {@code field} of the nodes that it was forwarded from. */
  void checkForwardedAddition(List<NodeId> formerTargets, String field) {
    if (canHaveSuccessors()) {
      MissingFact.forEach(
          formerTargets.stream().filter(node -> !tree.getHistory(node).isEmpty()).toList(),
          node -> checkField(new Cell(node, field), OperationKind.ADD));
    }
  }

  /** Checks an ensure against the children of the parents that it was forwarded from and to. */
  void checkForwardedEnsure(List<NodeId> formerParents, NodeId survivor, String name) {
    if (canHaveSuccessors()) {
      MissingFact.forEach(formerParents, parent -> checkNotEnded(NodeId.ofEnsured(parent, name)));
      checkNamesakes(survivor, _ -> true);
    }
  }

  /** Checks the lookup of a name below a survivor, by which a merge forwards an operation. */
  void checkNameLookup(Cell slot) {
    if (canHaveSuccessors()) {
      checkNamesakes(slot.node(), slot.name()::equals);
    }
  }

  /** Checks a move or rename, which writes {@code position}. */
  void checkRelocation(Fact position) {
    if (canHaveSuccessors()) {
      checkStructure(position);
      checkEnsures(listMarks(position.node()));
    }
  }

  private void checkStructure(Fact fact) {
    checkVersions(fact, _ -> true);
  }

  /** Checks the use of a node, which a merge can have forwarded at the first commit. */
  void checkUse(NodeId node) {
    if (canHaveSuccessors()) {
      checkVersions(
          Fact.ofExistence(node),
          version -> Values.isAbsent(version.after()) || wasMergedBefore(node, version.writer()));
    }
  }

  private boolean wasMergedBefore(NodeId node, Writer creation) {
    Header end = node.isEnsured() ? history.findEnding(node, creation) : null;
    return end != null && end.mergedInto() != null;
  }

  /** Checks an ensure of {@code node}, which commutes with all writes but a delete or merge. */
  void checkNotEnded(NodeId node) {
    if (canHaveSuccessors()) {
      checkVersions(Fact.ofExistence(node), version -> Values.isAbsent(version.after()));
    }
  }

  /** Checks a delete or plain merge of the live {@code root}. */
  void checkSubtree(NodeId root) {
    if (canHaveSuccessors()) {
      TreeFacts.Subtree subtree = tree.getSubtree(root, 0, ListSelection.ofMarks(getSince()));
      checkEnsures(subtree.references());
      MissingFact.forEach(
          subtree.fieldsByNode().entrySet(),
          entry -> checkEnding(entry.getKey(), entry.getValue()));
    }
  }

  /** Checks a merge with children. */
  void checkPlan(MergePlan plan) {
    if (!canHaveSuccessors()) {
      return;
    }
    MissingFact.forEach(
        plan.pairs(),
        pair -> {
          Set<String> fields = tree.listFieldNames(pair.source());
          checkEnsures(listMarks(pair.source()));
          checkEnding(pair.source(), fields);
          checkNotEnded(pair.destination());
          if (!pair.isCopy()) {
            checkNamesakes(pair.destination(), _ -> true);
          } else if (!tree.getHistory(pair.destination()).isEmpty()) {
            checkFields(pair.destination(), fields);
          }
        });
    MissingFact.forEach(plan.moves(), move -> checkStructure(Fact.ofParent(move.child())));
  }

  /** The names of the survivor's children decide what a merge combines and an ensure adopts. */
  private void checkNamesakes(NodeId survivor, Predicate<String> isUsedName) {
    MissingFact.forEach(
        listChangedChildren(survivor).stream()
            .filter(child -> wasChild(child, survivor, isUsedName))
            .toList(),
        child -> {
          for (Fact fact : Fact.listPosition(child)) {
            checkVersions(fact, version -> !isCreation(child, version.writer()));
          }
        });
  }

  /**
   * Returns whether {@code node} has had {@code parent} and such a name at or after {@link
   * #getSince}.
   */
  private boolean wasChild(NodeId node, NodeId parent, Predicate<String> isUsedName) {
    NodeHistory history = tree.getHistory(node);
    Header first = history.getAt(getSince());
    return history.headers().stream()
        .filter(header -> header.equals(first) || header.writer().timestamp() > getSince())
        .filter(header -> !header.isTombstone() && header.parent().equals(parent))
        .anyMatch(header -> isUsedName.test(header.name()));
  }

  private boolean isCreation(NodeId node, Writer writer) {
    return tree.getHistory(node).headers().stream()
        .anyMatch(header -> header.isCreation() && header.writer().equals(writer));
  }

  private void checkEnding(NodeId node, Set<String> fields) {
    if (node.isEnsured() && getSince() < tree.getHorizon()) {
      throw Failure.createPrunedSuccessorConflict(node);
    }
    Fact.listPosition(node).forEach(this::checkStructure);
    MissingFact.forEach(
        List.<Runnable>of(() -> checkFields(node, fields), () -> checkEdges(node)), Runnable::run);
  }

  private void checkFields(NodeId node, Set<String> fields) {
    MissingFact.forEach(fields, field -> checkField(new Cell(node, field), OperationKind.DELETE));
  }

  private void checkEdges(NodeId parent) {
    MissingFact.forEach(
        listChangedChildren(parent), child -> checkStructure(Fact.ofEdge(parent, child)));
  }

  private Collection<NodeId> listChangedChildren(NodeId parent) {
    Collection<NodeId> children = tree.listChangedChildren(parent, getSince());
    tree.requireHistories(children);
    return children;
  }

  private TreeFacts.References listMarks(NodeId node) {
    return tree.listReferences(node, getSince(), ListSelection.ofMarks(getSince()));
  }

  private void checkEnsures(TreeFacts.References references) {
    for (TreeFacts.Reference reference : references.selected()) {
      if (reference.isPresenceMark() || reference.isNameLookup()) {
        checkWriter(reference.writer(), reference.target());
      }
    }
  }

  private void checkVersions(Fact fact, Predicate<FactHistory.Version> isConflicting) {
    FactHistory.Version version =
        canHaveSuccessors()
            ? history.findVersion(
                fact, getSince(), each -> isConflicting.test(each) && isSuccessor(each.writer()))
            : null;
    if (version != null) {
      throw Failure.createSuccessorConflict(version.writer(), version.subject());
    }
  }

  private void checkWriter(Writer writer, NodeId node) {
    if (isSuccessor(writer)) {
      throw Failure.createSuccessorConflict(writer, node);
    }
  }

  private boolean isSuccessor(Writer writer) {
    return writer.timestamp() > getSince()
        && writer.timestamp() != chain.getCurrent().timestamp
        && Objects.requireNonNull(chain.getRecoveredWork()).hasSuccessor(writer);
  }

  private boolean canHaveSuccessors() {
    return chain.getRecoveredWork() != null && getSince() < chain.getCurrent().timestamp;
  }

  /** The author of an operation that is not replayed has seen the writes up to the base. */
  private long getSince() {
    long bound = Objects.requireNonNull(chain.getRecoveredWork()).getSuccessorBound();
    return chain.getCurrentOperation().isReplayed() ? bound : Math.max(bound, chain.getBase());
  }
}

package io.nomadtree.server.validation;

import io.nomadtree.core.FieldRules;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.shard.CommutingRuns;
import io.nomadtree.server.shard.TextDigests;
import io.nomadtree.server.tree.Cell;
import io.nomadtree.server.tree.FieldVersion;
import io.nomadtree.server.tree.Header;
import io.nomadtree.server.tree.Writer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;

/**
 * Gives an operation of a resend its original position among the writes since the backup, by the
 * rules under "After a restore" in docs/validation.md. For other transactions it reads nothing.
 */
public final class ResendOrder {
  /** What the writes since the backup mean for an operation. */
  enum Position {
    /** A later resend has replaced its effect. */
    SUPERSEDED,
    /** All are from its own history, in which its guard on the overwritten value has held. */
    ORIGINAL,
    /** Its guard decides, as for any transaction. */
    LAST
  }

  /** A shorter history is read again. */
  private static final int MIN_SUMMARIZED_VERSION_COUNT = 8;

  private static final Comparator<Writer> ORIGINAL_ORDER =
      Comparator.<Writer>comparingLong(
              writer -> Objects.requireNonNull(writer.original()).getTimestamp())
          .thenComparingInt(Writer::operationIndex);

  private final TreeFacts tree;
  private final FactHistory history;
  private final Chain chain;
  final Resend resend;

  public ResendOrder(TreeFacts tree, Chain chain, Resend resend) {
    this.tree = tree;
    this.chain = chain;
    this.resend = resend;
    history = new FactHistory(tree);
  }

  public boolean isSigned() {
    return resend.isSigned();
  }

  /** Throws until the deletes and merges that the first commit had followed are back. */
  void requireEndings() {
    List<NodeId> nodes = resend.listEndedNodes();
    if (nodes.isEmpty()) {
      return;
    }
    tree.requireHistories(nodes);
    for (NodeId node : nodes) {
      if (tree.getHistory(node).isEmpty()
          || (history.isLive(node)
              && resend.getRelation(tree.getHeader(node).creator()) == Resend.Relation.EARLIER)) {
        throw Failure.createBaseLost(
            GuardFailure.GUARD_FAILURE_UNSPECIFIED,
            "the delete or merge of node " + node + " has not been resent");
      }
    }
  }

  /** Returns whether a later resend has deleted {@code node}, with whatever was written to it. */
  boolean isDeletedLater(NodeId node) {
    return resend.hasReceipt() && hasLater(listEndings(node), kind -> kind == OperationKind.DELETE);
  }

  /**
   * Returns whether a later resend has discarded what the current operation wrote to {@code node}.
   * Only a merge with children can keep fields, and only those of an ensured node.
   */
  boolean areFieldsDiscardedLater(NodeId node) {
    if (!resend.hasReceipt() || resend.wasForwarded(node)) {
      return false;
    }
    Writer ending = listLaterEndings(node).stream().min(ORIGINAL_ORDER).orElse(null);
    if (ending == null) {
      return false;
    }
    Header end = tree.findEnd(node, ending.timestamp(), ending.operationIndex());
    return ending.kind() == OperationKind.DELETE
        || !node.isEnsured()
        || (end != null && end.writer().timestamp() == ending.timestamp() && !end.isCombined());
  }

  /** Returns the deletes and merges of later resends that have ended {@code node}. */
  List<Writer> listLaterEndings(NodeId node) {
    return listEndings(node).stream().filter(resend::isLater).distinct().toList();
  }

  /** Returns whether only earlier and later writes have ended {@code node}. */
  boolean areEndingsOrdered(NodeId node) {
    return areOrdered(listEndings(node));
  }

  boolean isEndedLater(NodeId node) {
    return resend.hasReceipt() && hasLater(listEndings(node), _ -> true);
  }

  /** Returns whether a read of {@code cell} keeps the result that it had at the first commit. */
  public boolean keepsRead(Cell cell) {
    if (!resend.isSigned()) {
      return false;
    }
    List<Writer> writers = listEndings(cell.node());
    listVersions(cell, resend.getBackupTimestamp())
        .forEach(version -> writers.add(version.writer()));
    return areOrdered(writers);
  }

  /** As {@link #keepsRead}, for the children of the live {@code parent}. */
  boolean keepsChildrenRead(NodeId parent) {
    if (!resend.isSigned()) {
      return false;
    }
    TreeFacts.Children children = tree.getChildren(parent, resend.getBackupTimestamp());
    tree.requireHistories(children.changed());
    return children.changed().stream()
        .allMatch(child -> areOrdered(listWriters(Fact.ofEdge(parent, child), _ -> true)));
  }

  /**
   * Throws if the write does not commute with one that can be later, and cannot be put before it.
   */
  Position locateFieldWrite(Cell cell, OperationKind kind) {
    if (!resend.hasReceipt()) {
      return Position.LAST;
    }
    List<Writer> writers = listOtherWriters(cell, kind);
    if (hasLater(writers, later -> later == OperationKind.SET || later == OperationKind.REPOINT)) {
      return Position.SUPERSEDED;
    }
    if (resend.isSigned()
        && !FieldRules.isRelative(kind)
        && areOrdered(writers)
        && areOrdered(listEndings(cell.node()))
        && !hasLater(writers, later -> !FieldRules.isRelative(later))) {
      return Position.ORIGINAL;
    }
    requireNoLater(writers, GuardFailure.VALUE_CHANGED, cell.node());
    return Position.LAST;
  }

  /**
   * As {@link #locateFieldWrite}, for the parent that a move writes or the name that a rename does.
   */
  Position locatePositionWrite(Fact fact, OperationKind kind) {
    if (!resend.hasReceipt()) {
      return Position.LAST;
    }
    List<Writer> writers = listWriters(fact, _ -> true);
    if (hasLater(writers, later -> later == kind)) {
      return Position.SUPERSEDED;
    }
    if (resend.isSigned() && areOrdered(writers)) {
      return Position.ORIGINAL;
    }
    requireNoLater(writers, GuardFailure.POSITION_CHANGED, fact.node());
    return Position.LAST;
  }

  /** Returns {@code value} with the later resends' additions, maxima and minima applied. */
  Value applyLaterWrites(Cell cell, Value value) {
    List<FieldVersion> later = listVersions(cell, resend.getBackupTimestamp());
    later.removeIf(version -> !resend.isLater(version.writer()));
    later.sort(Comparator.comparing(FieldVersion::writer, ORIGINAL_ORDER));
    Value result = value;
    for (FieldVersion version : later) {
      if (TextDigests.isDigest(version.value()) || TextDigests.isDigest(version.operand())) {
        requireNoLater(List.of(version.writer()), GuardFailure.VALUE_CHANGED, cell.node());
      }
      result = version.rebase(result).value();
    }
    return result;
  }

  /** Throws if a resend that can be later has created or written the live ensured {@code node}. */
  void requireNotReopened(NodeId node) {
    if (!resend.hasReceipt() || !node.isEnsured()) {
      return;
    }
    List<Writer> writers = new ArrayList<>();
    MissingFact.forEach(
        tree.getSubtree(node, resend.getBackupTimestamp()).fieldsByNode().entrySet(),
        entry -> {
          writers.add(tree.getHeader(entry.getKey()).creator());
          MissingFact.forEach(
              entry.getValue(),
              field ->
                  writers.addAll(
                      listOtherWriters(new Cell(entry.getKey(), field), OperationKind.SET)));
        });
    requireNoLater(writers, GuardFailure.UNSEEN_CHANGE, node);
    requireNoSuccessor(writers, GuardFailure.UNSEEN_CHANGE, node);
  }

  /** Throws if a successor's write of {@code cell} does not commute with {@code kind}. */
  void requireNoSuccessor(Cell cell, OperationKind kind) {
    requireNoSuccessor(listOtherWriters(cell, kind), GuardFailure.VALUE_CHANGED, cell.node());
  }

  /** Throws if a successor has written {@code position}, which is a parent or a name. */
  void requireNoSuccessor(Fact position) {
    if (resend.hasReceipt()) {
      requireNoSuccessor(
          listWriters(position, _ -> true), GuardFailure.POSITION_CHANGED, position.node());
    }
  }

  private void requireNoSuccessor(List<Writer> writers, GuardFailure guard, NodeId node) {
    if (writers.stream().anyMatch(resend::wasSeenBy)) {
      throw new FailedGuard(
          guard, "work that had seen this commit has already written to node " + node, List.of());
    }
  }

  private void requireNoLater(List<Writer> writers, GuardFailure guard, NodeId node) {
    if (writers.stream().anyMatch(writer -> resend.getRelation(writer).canBeLater())) {
      throw new FailedGuard(
          guard,
          "work that had committed later has already been resent to node " + node,
          List.of());
    }
  }

  private boolean hasLater(List<Writer> writers, Predicate<OperationKind> condition) {
    return writers.stream()
        .anyMatch(writer -> resend.isLater(writer) && condition.test(writer.kind()));
  }

  private boolean areOrdered(List<Writer> writers) {
    return writers.stream().allMatch(writer -> resend.getRelation(writer).isOrdered());
  }

  private List<Writer> listEndings(NodeId node) {
    return listWriters(Fact.ofExistence(node), version -> Values.isAbsent(version.after()));
  }

  private List<Writer> listWriters(Fact fact, Predicate<FactHistory.Version> condition) {
    List<Writer> writers = new ArrayList<>();
    history.findVersion(
        fact,
        resend.getBackupTimestamp(),
        version -> {
          if (condition.test(version)) {
            writers.add(version.writer());
          }
          return false;
        });
    return writers;
  }

  /** Returns the writers of {@code cell} since the backup that do not commute with {@code kind}. */
  private List<Writer> listOtherWriters(Cell cell, OperationKind kind) {
    long since = resend.getBackupTimestamp();
    if (!FieldRules.isRelative(kind)) {
      return listVersions(cell, since).stream().map(FieldVersion::writer).toList();
    }
    CommutingRuns.Key key = new CommutingRuns.Key(resend.epochs.getCurrent(), since, cell, kind);
    CommutingRuns.Summary known =
        Objects.requireNonNullElse(
            resend.runs.findSummary(key), new CommutingRuns.Summary(since, List.of()));
    List<Writer> writers = new ArrayList<>(known.otherWriters());
    List<FieldVersion> versions = listVersions(cell, known.through());
    versions.stream()
        .map(FieldVersion::writer)
        .filter(writer -> writer.kind() != kind)
        .forEach(writers::add);

    // Writes of another kind have a conflicting lock, so none can still commit below a stored
    // version.
    long chunkTimestamp = chain.getLink(0).timestamp;
    versions.removeIf(version -> version.writer().timestamp() >= chunkTimestamp);
    if (versions.size() >= MIN_SUMMARIZED_VERSION_COUNT) {
      resend.runs.putSummary(
          key,
          new CommutingRuns.Summary(
              versions.getFirst().writer().timestamp(),
              writers.stream().filter(writer -> writer.timestamp() < chunkTimestamp).toList()));
    }
    return writers;
  }

  /** Returns the versions above {@code since}, newest first. */
  private List<FieldVersion> listVersions(Cell cell, long since) {
    long restoredTimestamp = resend.epochs.getRestoredTimestamp();
    List<FieldVersion> versions = new ArrayList<>();
    FieldVersion version = tree.findVersion(cell, 0);
    while (version != null && version.writer().timestamp() > since) {
      versions.add(version);
      long timestamp = version.writer().timestamp();
      if (timestamp <= tree.getHorizon() && version.writer().kind() != OperationKind.INSERT) {
        if (timestamp > restoredTimestamp) {
          throw Failure.createHistoryPruned();
        }
        break;
      }
      version = tree.findVersion(cell, versions.size());
    }
    return versions;
  }
}

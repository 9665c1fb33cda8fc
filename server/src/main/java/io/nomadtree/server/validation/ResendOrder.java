package io.nomadtree.server.validation;

import io.nomadtree.core.FieldRules;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.shard.CommutingRuns;
import io.nomadtree.server.shard.Epochs;
import io.nomadtree.server.shard.TextDigests;
import io.nomadtree.server.shard.WriterSummaryQuery;
import io.nomadtree.server.tree.Cell;
import io.nomadtree.server.tree.FieldVersion;
import io.nomadtree.server.tree.Header;
import io.nomadtree.server.tree.Writer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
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

  /** The shard summarizes the older ones. This many arrive in the second page of a field. */
  private static final int MAX_LOADED_VERSION_COUNT = 16;

  private static final Comparator<Writer> ORIGINAL_ORDER =
      Comparator.<Writer>comparingLong(
              writer -> Objects.requireNonNull(writer.original()).getTimestamp())
          .thenComparingInt(Writer::operationIndex);

  private final TreeFacts tree;
  private final FactHistory history;
  private final Chain chain;
  final Resend resend;
  final QueueOrder queue;

  public ResendOrder(TreeFacts tree, Chain chain, Resend resend) {
    this.tree = tree;
    this.chain = chain;
    this.resend = resend;
    history = new FactHistory(tree);
    queue = new QueueOrder(tree, history, chain, this);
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

  /** Throws until the inserts are back that the resend would leave without a parent or name. */
  void requireFormerNodes() {
    List<NodeId> nodes = resend.listFormerNodes();
    if (nodes.isEmpty()) {
      return;
    }
    tree.requireHistories(nodes);
    for (NodeId node : nodes) {
      if (tree.getHistory(node).isEmpty()) {
        throw Failure.createBaseLost(
            GuardFailure.GUARD_FAILURE_UNSPECIFIED,
            "the insert of node " + node + " has not been resent");
      }
    }
  }

  /** Records for the receipt that {@code holder} has left a name which the operation takes. */
  void recordFormerHolder(NodeId holder) {
    if (resend.isRecording()) {
      recordFormerNode(holder, _ -> true);
    }
  }

  /** Records for the receipt which nodes have left the subtree of the live {@code root}. */
  void recordFormerDescendants(NodeId root) {
    if (!resend.isRecording()) {
      return;
    }
    runOptionalRead(
        () -> {
          long since = Math.max(resend.epochs.getState().getBackupHorizon(), tree.getHorizon());
          Set<NodeId> members = tree.getSubtree(root, 0).fieldsByNode().keySet();
          Set<NodeId> former = new TreeSet<>();
          if (members.size() <= Resend.MAX_FORMER_NODE_COUNT) {
            MissingFact.forEach(
                members, member -> former.addAll(tree.getChildren(member, since).changed()));
          }
          former.removeAll(members);
          // A failed transaction of the chunk leaves its children listed.
          MissingFact.forEach(
              former.stream().limit(Resend.MAX_FORMER_NODE_COUNT).toList(),
              node -> recordFormerNode(node, header -> members.contains(header.parent())));
        });
  }

  /** Each node has its own optional read, so a blocked shard omits only its own nodes. */
  private void recordFormerNode(NodeId node, Predicate<Header> isFormerPosition) {
    runOptionalRead(
        () -> {
          if (tree.getHistory(node).headers().stream().anyMatch(isFormerPosition)) {
            resend.recordFormerNode(node, tree.getHeader(node).creator());
          }
        });
  }

  private void runOptionalRead(Runnable reader) {
    try {
      var _ =
          tree.readOptionalFacts(
              () -> {
                reader.run();
                return null;
              });
    } catch (Failure _) {
      // The subtree is larger than any that a commit can read.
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

  /**
   * Returns whether a resent ensure of {@code node} has no effect. A successor's delete or merge
   * has not waited for the nodes that had left its subtree, so their inserts still need the parent.
   */
  boolean isEnsureSuperseded(NodeId node) {
    if (resend.wasForwarded(node)) {
      return false;
    }
    List<Writer> endings = listEndings(node);
    return hasLater(endings, _ -> true)
        || (endings.stream().anyMatch(resend::wasSeenBy) && !chain.hasInsert());
  }

  /** Returns whether a read of {@code cell} keeps the result that it had at the first commit. */
  public boolean keepsRead(Cell cell) {
    if (!resend.isSigned()) {
      return false;
    }
    List<Writer> writers = listEndings(cell.node());
    writers.addAll(listOtherWriters(cell, OperationKind.EXPECT));
    return areOrdered(writers);
  }

  /** Returns the restored backup that lacks the base of the work, or {@link Epochs#UNLIMITED}. */
  public long findLostBackup() {
    return resend.epochs.findBackupBelow(resend.getClaimedBase());
  }

  /**
   * Returns the first and last timestamp of each interval between {@link #findLostBackup} and
   * {@code limit} in which {@code cell} had {@code value}. The current one has no last timestamp.
   */
  public List<Long> listSubstituteTimestamps(Cell cell, Value value, long limit) {
    List<Long> timestamps = new ArrayList<>();
    long last = limit;
    for (FieldVersion version : listVersions(cell, Math.max(findLostBackup(), tree.getHorizon()))) {
      long first = version.writer().timestamp();
      if (first <= last && TextDigests.areEqual(version.value(), value)) {
        timestamps.addAll(last == limit ? List.of(first) : List.of(first, last));
      }
      last = Math.min(last, first - 1);
    }
    return timestamps;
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
    if (resend.wasSuperseded()
        || hasLater(
            writers, later -> later == OperationKind.SET || later == OperationKind.REPOINT)) {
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
    // Even if the write changes nothing now, it can have changed what the successor started from.
    requireNoSuccessor(
        writers.stream().filter(writer -> FieldRules.isRelative(writer.kind())).toList(),
        GuardFailure.VALUE_CHANGED,
        cell.node());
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
    if (resend.wasSuperseded() || hasLater(writers, later -> later == kind)) {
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
    if (!hasLater(listOtherWriters(cell, OperationKind.SET), _ -> true)) {
      return value;
    }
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

  /**
   * Returns the writers of {@code cell} since the backup that do not commute with {@code kind}, or
   * their representatives.
   */
  private List<Writer> listOtherWriters(Cell cell, OperationKind kind) {
    return listOtherWriters(cell, kind, resend.getBackupTimestamp());
  }

  List<Writer> listOtherWriters(Cell cell, OperationKind kind, long since) {
    if (!FieldRules.isRelative(kind)) {
      return summarizeWriters(cell, since, OperationKind.OPERATION_KIND_UNSPECIFIED);
    }
    CommutingRuns.Key key = new CommutingRuns.Key(resend.epochs.getCurrent(), since, cell, kind);
    CommutingRuns.Summary known =
        Objects.requireNonNullElse(
            resend.runs.findSummary(key), new CommutingRuns.Summary(since, List.of()));
    List<Writer> writers = new ArrayList<>(known.otherWriters());
    List<Writer> recent = summarizeWriters(cell, known.through(), kind);
    recent.stream().filter(writer -> writer.kind() != kind).forEach(writers::add);

    // Writes of another kind have a conflicting lock, so none can still commit below a stored
    // version.
    long chunkTimestamp = chain.getLink(0).timestamp;
    recent.removeIf(writer -> writer.timestamp() >= chunkTimestamp);
    if (recent.size() >= MIN_SUMMARIZED_VERSION_COUNT) {
      resend.runs.putSummary(
          key,
          new CommutingRuns.Summary(
              recent.getFirst().timestamp(),
              writers.stream().filter(writer -> writer.timestamp() < chunkTimestamp).toList()));
    }
    return writers;
  }

  /**
   * Returns the newest writers above {@code since}, newest first, and then the representatives of a
   * {@link WriterSummaryQuery} for the others.
   */
  private List<Writer> summarizeWriters(Cell cell, long since, OperationKind omittedKind) {
    long chunkTimestamp = chain.getLink(0).timestamp;
    List<Writer> writers = new ArrayList<>();
    int storedCount = 0;
    FieldVersion version = tree.findVersion(cell, 0);
    while (version != null && version.writer().timestamp() > since) {
      Writer writer = version.writer();
      writers.add(writer);
      if (endsRetainedHistory(writer)) {
        break;
      }
      if (writer.timestamp() < chunkTimestamp && ++storedCount == MAX_LOADED_VERSION_COUNT) {
        for (Writer older :
            tree.summarizeWriters(
                new WriterSummaryQuery(cell, since, writer.timestamp(), omittedKind))) {
          var _ = endsRetainedHistory(older);
          writers.add(older);
        }
        break;
      }
      version = tree.findVersion(cell, writers.size());
    }
    return writers;
  }

  /** Returns whether older versions can be pruned, and throws if they can be since the restore. */
  private boolean endsRetainedHistory(Writer writer) {
    boolean isPruned =
        writer.timestamp() <= tree.getHorizon() && writer.kind() != OperationKind.INSERT;
    if (isPruned && writer.timestamp() > resend.epochs.getRestoredTimestamp()) {
      throw Failure.createHistoryPruned();
    }
    return isPruned;
  }

  /** Returns the versions above {@code since}, newest first. */
  private List<FieldVersion> listVersions(Cell cell, long since) {
    List<FieldVersion> versions = new ArrayList<>();
    FieldVersion version = tree.findVersion(cell, 0);
    while (version != null && version.writer().timestamp() > since) {
      versions.add(version);
      version =
          endsRetainedHistory(version.writer()) ? null : tree.findVersion(cell, versions.size());
    }
    return versions;
  }
}

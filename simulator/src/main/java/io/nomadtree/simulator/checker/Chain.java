package io.nomadtree.simulator.checker;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.Merge;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Value;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The transaction under evaluation with its predecessors: its bases, and which versions its author
 * has seen. Not thread-safe.
 */
final class Chain {
  /**
   * An operation of this transaction or of a predecessor.
   *
   * @param hasFailed whether its transaction did not commit
   */
  record OwnOperation(
      TransactionEntry entry, Transaction transaction, int index, boolean hasFailed) {
    Operation getOperation() {
      return transaction.getOperations(index);
    }

    Outcome getOutcome() {
      return hasFailed
          ? Outcome.createPlain(transaction, index)
          : entry.getOutcome(transaction, index);
    }

    Write createWrite() {
      return getOutcome().createWrite(entry, index);
    }

    /** Returns the facts that it named, before and after forwarding. */
    List<Fact> listNamedFacts() {
      List<Fact> facts = ModelOperations.listNamedFacts(Outcome.createPlain(transaction, index));
      if (getOutcome().isForwarded()) {
        facts.addAll(ModelOperations.listNamedFacts(getOutcome()));
      }
      return facts;
    }

    boolean namesAny(Set<Fact> facts) {
      return listNamedFacts().stream().anyMatch(facts::contains);
    }

    @Override
    public String toString() {
      return "operation " + index + " of " + entry;
    }
  }

  private final ModelTree tree;
  private final HistoryIndex history;
  private final TransactionEntry entry;
  private final Transaction transaction;
  private final long cut;
  private final boolean hasLostView;
  private final long effectiveBase;

  /** The pending predecessors that failed, in queue order. */
  private final List<TransactionEntry> failedPredecessors;

  /** The facts that this transaction's merges have read so far. */
  private final List<Fact> expansionFacts = new ArrayList<>();

  private @Nullable List<OwnOperation> failedOperations;
  private @Nullable Map<ByteString, ModelNode> insertedNodesByRedirectSource;

  /** The count of this transaction's operations that have been applied. */
  private int appliedCount;

  /** Sets the bases and the recovery of {@code entry}, whose predecessor must be linked. */
  Chain(ModelTree tree, HistoryIndex history, TransactionEntry entry, Transaction transaction) {
    this.history = history;
    this.tree = tree;
    this.entry = entry;
    this.transaction = transaction;
    RecoveryClassifier classifier = new RecoveryClassifier(history, tree, entry, transaction);
    cut = classifier.getCut();
    hasLostView = classifier.hasLostView();
    failedPredecessors =
        entry.getFailedPredecessors(
            Integer.toUnsignedLong(transaction.getPendingPredecessorCount()));
    effectiveBase = hasLostView ? 0 : computeEffectiveBase();
    entry.setBases(getBase(), effectiveBase);
    entry.setRecovery(classifier.classify());
  }

  /** Returns null unless the transaction is recovered work. */
  @Nullable Recovery getRecovery() {
    return entry.getRecovery();
  }

  boolean isRecovered() {
    return getRecovery() != null;
  }

  /** Returns whether the next operation must run its fallback, because its first commit did. */
  boolean isFallbackClaimed() {
    Recovery recovery = getRecovery();
    return recovery != null && recovery.claim().getFallbackIndexesList().contains(appliedCount);
  }

  /** Returns whether it is a resend whose claim has the outcome of each guard. */
  boolean hasClaimedOutcomes() {
    Recovery recovery = getRecovery();
    return recovery != null
        && recovery.isResend()
        && recovery.stamp().getOrigin() >= recovery.claim().getTimestamp()
        && !recovery.claim().getHasUnknownFallbacks();
  }

  /** Returns whether the next operation passes by its new value, or by its node having ended. */
  boolean allowsRepetition() {
    return !isReplayed() && !isRecovered();
  }

  /** Returns whether it is a retry that fails if {@code pinnedNode} has never existed. */
  boolean isRetryThatRequires(ByteString pinnedNode) {
    Recovery recovery = getRecovery();
    if (!transaction.hasFirstAttempt() || (recovery != null && recovery.isResend())) {
      return false;
    }
    TransactionId creator =
        transaction.getId().toBuilder().setNonce(Identifiers.getGroup(pinnedNode)).build();
    return recovery == null || history.findFailedBefore(creator, entry) != null;
  }

  /**
   * Returns the first node of the current operation that a missed retry has redirected, or null.
   */
  @Nullable ByteString findMissedRedirectSource() {
    return getMissedRedirects().isEmpty()
        ? null
        : RedirectRule.listUsedNodes(getOperation()).stream()
            .filter(getMissedRedirects()::containsKey)
            .findFirst()
            .orElse(null);
  }

  /** Returns the node through which the transaction misses the redirect of {@code source}. */
  ModelNode getRedirectedInsert(ByteString source) {
    return Objects.requireNonNull(getMissedRedirects().get(source));
  }

  private Map<ByteString, ModelNode> getMissedRedirects() {
    if (insertedNodesByRedirectSource == null) {
      insertedNodesByRedirectSource = RedirectRule.mapMissedRedirects(tree, history, this);
    }
    return insertedNodesByRedirectSource;
  }

  /** Returns {@code Long.MAX_VALUE} unless the transaction is from an earlier epoch. */
  long getCut() {
    return cut;
  }

  boolean isFromOtherEpoch() {
    return cut != Long.MAX_VALUE;
  }

  private long computeEffectiveBase() {
    long pendingCount = Integer.toUnsignedLong(transaction.getPendingPredecessorCount());
    long lowestBase = entry.getLowestHidingBase(getBase(), pendingCount);
    for (TransactionEntry predecessor : failedPredecessors) {
      lowestBase = Math.min(lowestBase, predecessor.getEffectiveBase());
    }
    return lowestBase;
  }

  TransactionEntry getEntry() {
    return entry;
  }

  Transaction getTransaction() {
    return transaction;
  }

  /** Returns the transaction's base, lowered to the cut if a restore lost it. */
  long getBase() {
    return Math.min(transaction.getBase(), cut);
  }

  long getEffectiveBase() {
    return effectiveBase;
  }

  boolean hasLostView() {
    return hasLostView;
  }

  List<TransactionEntry> getFailedPredecessors() {
    return failedPredecessors;
  }

  List<Fact> getExpansionFacts() {
    return expansionFacts;
  }

  /** Returns the index of the operation under evaluation. */
  int getIndex() {
    return appliedCount;
  }

  Operation getOperation() {
    return transaction.getOperations(appliedCount);
  }

  boolean isReplayed() {
    return hasLostView || getOperation().getIsReplayed();
  }

  boolean isOwn(Write write) {
    return entry.isOrFollows(write.transaction());
  }

  /** Applies the operation under evaluation, unless it has no outcome, and goes on to the next. */
  void applyOperation(@Nullable Outcome outcome) {
    int index = appliedCount++;
    if (outcome == null) {
      return;
    }
    entry.addOutcome(index, outcome);
    Effects.applyOperation(tree, entry, index, outcome);
    OwnOperation own = new OwnOperation(entry, transaction, index, false);
    if (outcome.isForwarded() || outcome.isMispredicted()) {
      // Without a prediction, an outcome still counts as predicted within its own transaction.
      boolean isLocal =
          outcome.isForwarded()
              || (outcome.isMispredicted() && FieldOperation.hasPrediction(outcome.operation()));
      ModelTree.UnpredictedWrite write = new ModelTree.UnpredictedWrite(entry, isLocal);
      own.listNamedFacts().forEach(fact -> tree.addUnpredictedWrite(fact, write));
    }
  }

  /** Returns whether a mispredicted own operation above {@code base} was to write {@code fact}. */
  boolean isMispredicted(Fact fact, long base) {
    return hasUnpredictedWrite(fact, isReplayed() ? entry.getTimestamp() - 1 : base);
  }

  /** Returns whether the author has seen the newest version of {@code fact} that matters. */
  boolean isUnchanged(Fact fact, long base) {
    boolean isReplayed = isReplayed();
    if (isMispredicted(fact, base)) {
      return false;
    }
    boolean isEdge = fact.aspect() == Fact.Aspect.CHILDREN;
    for (FactHistory history : tree.listHistories(fact)) {
      for (Version version : history.getVersionsAbove(isReplayed ? 0 : base).reversed()) {
        Write write = version.write();
        boolean isSeen =
            !write.isExpansion() && (isReplayed ? write.transaction().equals(entry) : isOwn(write));
        if (isSeen && !isEdge && !write.isRelative()) {
          return true;
        }
        if (!isSeen && (isReplayed || version.isChange())) {
          return false;
        }
      }
    }
    if (!isReplayed) {
      return true;
    }
    Write creation = tree.getNode(fact.nodeId()).getCreation();
    return creation.kind() == OperationKind.INSERT && creation.transaction().equals(entry);
  }

  /** Returns whether {@code fact} has its displayed value, as the contract derives it. */
  boolean hasDisplayedValue(Fact fact) {
    if (isReplayed() || tree.getNode(fact.nodeId()).getCreation().getTimestamp() > effectiveBase) {
      return false;
    }
    FactHistory history = tree.getHistory(fact);
    Value value = history.getValueAt(getBase());
    List<OwnOperation> inView = listOwnOperations();
    List<OwnOperation> writers = inView.stream().filter(own -> own.namesAny(Set.of(fact))).toList();
    if (writers.isEmpty()) {
      return ModelValues.areEqual(history.getValue(), value)
          && ModelValues.areEqual(history.getValue(), history.getValueAt(effectiveBase))
          && (fact.aspect() != Fact.Aspect.PARENT
              || inView.stream().noneMatch(own -> ModelOperations.isEnding(own.getOperation())));
    }
    List<Version> versions = history.getVersionsAbove(getBase());
    if (fact.aspect() != Fact.Aspect.FIELD
        || writers.stream().anyMatch(OwnOperation::hasFailed)
        || isMispredicted(fact, effectiveBase)
        || effectiveBase != getBase()
        || versions.size() > 200) {
      return false;
    }
    for (Version version : versions) {
      if (!isOwn(version.write())) {
        continue;
      }
      Operation operation = getOwnOperation(version.write()).getOperation();
      FieldOperation field = FieldOperation.of(operation);
      boolean ranFallback = getOwnOperation(version.write()).getOutcome().runsFallback();
      if (ranFallback || field.isOverwrite()) {
        value = version.after();
      } else if (field.operand().hasDecimal() && field.checkValue(value) == null) {
        value = field.applyTo(value);
      } else {
        return false;
      }
    }
    return ModelValues.areEqual(history.getValue(), value);
  }

  /**
   * Returns whether the view at {@code recordedBase} can have lacked the timestamp of a pinned
   * reference.
   */
  boolean isRepinned(Fact fact, long recordedBase) {
    if (isReplayed()) {
      return tree.getHistory(fact).getVersionsAbove(recordedBase).stream()
          .anyMatch(version -> !version.write().transaction().equals(entry));
    }
    return (!isUnchanged(fact, effectiveBase) && !hasDisplayedValue(fact) && !isDisplayedCopy(fact))
        || listOwnOperations().stream()
            .filter(own -> own.namesAny(Set.of(fact)))
            .limit(1)
            .anyMatch(OwnOperation::hasFailed);
  }

  /** Returns whether {@code fact} is an own merge's copy of a field that the view showed. */
  private boolean isDisplayedCopy(Fact fact) {
    Write write = tree.getHistory(fact).findLastWrite();
    if (write == null || !write.isExpansion() || !isOwn(write)) {
      return false;
    }
    Merge merge = getOwnOperation(write).getOperation().getMerge();
    ModelNode copy = tree.getNode(fact.nodeId());
    ByteString sourceId = deriveSourceId(copy, merge);
    ModelNode source = sourceId == null ? null : tree.findNode(sourceId);
    Position.Ending ending = source == null ? null : source.getPosition().ending();
    if (source == null || ending == null || !copy.equals(ending.into())) {
      return false;
    }
    Set<Fact> facts = Set.of(fact, Fact.ofField(source.getId(), fact.field()));
    return listOwnOperations().stream().noneMatch(own -> own.namesAny(facts))
        && facts.stream()
            .flatMap(each -> tree.getHistory(each).getVersionsAbove(effectiveBase).stream())
            .allMatch(version -> Write.COMMIT_ORDER.compare(version.write(), write) == 0);
  }

  /** Returns null unless only ensured nodes lead from the merge's target to {@code node}. */
  private static @Nullable ByteString deriveSourceId(ModelNode node, Merge merge) {
    if (node.getId().equals(merge.getInto())) {
      return merge.getNode();
    }
    ByteString parent =
        node.isEnsured() ? deriveSourceId(Objects.requireNonNull(node.getParent()), merge) : null;
    return parent == null ? null : Identifiers.getEnsuredId(parent, node.getName());
  }

  /** Returns the newest operation of a failed pending predecessor that names one of the facts. */
  @Nullable OwnOperation findFailedWriter(Set<Fact> facts, Predicate<Operation> isWriter) {
    return findFailedOperation(own -> isWriter.test(own.getOperation()) && own.namesAny(facts));
  }

  /** Returns, for each node that it names, the last failed pending predecessor to insert it. */
  List<TransactionEntry> listFailedCreators() {
    Set<ByteString> namedIds = new HashSet<>();
    for (Operation operation : transaction.getOperationsList()) {
      if (!ModelOperations.isMalformed(operation)) {
        namedIds.addAll(ModelOperations.listNamedNodes(operation));
      }
    }
    List<TransactionEntry> creators = new ArrayList<>();
    for (OwnOperation own : listFailedOperations()) {
      if (own.getOperation().hasInsert() && namedIds.remove(own.getOutcome().nodeId())) {
        creators.add(own.entry());
      }
    }
    return creators;
  }

  private @Nullable OwnOperation findFailedOperation(Predicate<OwnOperation> condition) {
    return listFailedOperations().stream().filter(condition).findFirst().orElse(null);
  }

  private List<OwnOperation> listFailedOperations() {
    if (failedOperations == null) {
      failedOperations = new ArrayList<>();
      for (TransactionEntry predecessor : failedPredecessors.reversed()) {
        failedOperations.addAll(listOperations(predecessor));
      }
    }
    return failedOperations;
  }

  /** Returns the applied operations of this transaction, newest first. */
  List<OwnOperation> listEarlierOperations() {
    return IntStream.range(0, appliedCount)
        .mapToObj(index -> new OwnOperation(entry, transaction, index, false))
        .toList()
        .reversed();
  }

  /**
   * Returns, newest first, the earlier operations of this transaction, those of the failed pending
   * predecessors, and those that predecessors committed above the effective base.
   */
  List<OwnOperation> listOwnOperations() {
    List<OwnOperation> operations = new ArrayList<>(listEarlierOperations());
    long pendingCount = Integer.toUnsignedLong(transaction.getPendingPredecessorCount());
    for (TransactionEntry predecessor = entry.getPredecessor();
        predecessor != null && (pendingCount > 0 || predecessor.getTimestamp() > effectiveBase);
        predecessor = predecessor.getPredecessor(), pendingCount--) {
      if (predecessor.isCommitted()
          ? predecessor.getTimestamp() > effectiveBase
          : pendingCount > 0) {
        operations.addAll(listOperations(predecessor));
      }
    }
    return operations;
  }

  /**
   * Returns the newest own {@code mergeWithChildren} that the author's view held, or null. For a
   * replayed operation, only its transaction counts.
   */
  @Nullable OwnOperation findOwnExpansion() {
    return (isReplayed() ? listEarlierOperations() : listOwnOperations())
        .stream()
            .filter(own -> own.getOperation().getMerge().getWithChildren())
            .findFirst()
            .orElse(null);
  }

  /** Returns the newest own delete or merge that spans the download of the base, or null. */
  @Nullable OwnOperation findHidingEnding() {
    return listOwnOperations().stream()
        .filter(own -> !own.hasFailed() && ModelOperations.isEnding(own.getOperation()))
        .filter(own -> own.entry().getBase() < getBase() && own.entry().getTimestamp() > getBase())
        .findFirst()
        .orElse(null);
  }

  /** Returns the operation of {@code write}, which is an own one. */
  OwnOperation getOwnOperation(Write write) {
    TransactionEntry writer = write.transaction();
    Transaction content = writer.equals(entry) ? transaction : writer.decodeContent();
    return new OwnOperation(writer, content, write.operationIndex(), false);
  }

  /** Returns the well-formed operations of {@code predecessor}, newest first. */
  private static List<OwnOperation> listOperations(TransactionEntry predecessor) {
    Transaction content = predecessor.decodeContent();
    return IntStream.range(0, content.getOperationsCount())
        .filter(index -> !ModelOperations.isMalformed(content.getOperations(index)))
        .mapToObj(
            index -> new OwnOperation(predecessor, content, index, !predecessor.isCommitted()))
        .toList()
        .reversed();
  }

  private boolean hasUnpredictedWrite(Fact fact, long base) {
    for (ModelTree.UnpredictedWrite write : tree.getUnpredictedWrites(fact).reversed()) {
      TransactionEntry writer = write.transaction();
      if (writer.getTimestamp() <= base) {
        return false;
      }
      if (writer.equals(entry) ? write.affectsOwnTransaction() : entry.isOrFollows(writer)) {
        return true;
      }
    }
    return false;
  }
}

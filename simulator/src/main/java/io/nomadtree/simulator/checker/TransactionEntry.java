package io.nomadtree.simulator.checker;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.nomadtree.protocol.Claim;
import io.nomadtree.protocol.EpochOrigin;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Receipt;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One transaction of a history: who sent it, its verdict, and its predecessors. Two contents that
 * were sent with one ID are two entries. Equality is identity. Not thread-safe.
 */
final class TransactionEntry {
  /** A device that sent the transaction, and the grants of its token. */
  record Sender(DeviceEntry device, Grants grants) {}

  /** How a request presented the transaction. {@code epoch} is 0 if it named none. */
  record Upload(
      int epoch,
      boolean isListedAsFailed,
      @Nullable Claim claim,
      @Nullable Receipt receipt,
      int protocolVersion,
      List<EpochOrigin> origins) {}

  private final TransactionId id;
  private final List<Sender> senders = new ArrayList<>(1);
  private ByteString content;
  private Verdict verdict = Verdict.getDefaultInstance();

  /** No send was earlier than this. */
  private long sendTimeNanos = Long.MAX_VALUE;

  /** A device had the verdict by this time. */
  private long verdictTimeNanos = Long.MAX_VALUE;

  // The predecessors form a tree, because cloned stores fork their chain. A branch is a run of it
  // that is named by its first entry.
  private TransactionEntry branch = this;
  private @Nullable TransactionEntry predecessor;
  private @Nullable TransactionEntry failedPredecessor;
  private boolean hasSuccessor;
  private int chainIndex;

  private final List<Upload> uploads = new ArrayList<>(1);

  private Set<Integer> lostVerdictEpochs = Set.of();
  private boolean isServerRetry;

  // The replay computes the rest.
  private long storeSecret;
  private boolean namesPredecessor;
  private boolean hasEnding;
  private long base;
  private long effectiveBase;
  private @Nullable TransactionEntry otherBasePredecessor;
  private List<Write> conflictWrites = List.of();
  private @Nullable TransactionEntry firstAttempt;
  private @Nullable Recovery recovery;

  /** By operation index, the outcomes that differ from the operation's text. */
  private Map<Integer, Outcome> outcomes = Map.of();

  TransactionEntry(TransactionId id, ByteString content) {
    this.id = id;
    this.content = content;
  }

  TransactionId getId() {
    return id;
  }

  boolean hasContent(ByteString otherContent) {
    return content.equals(otherContent);
  }

  void replaceContent(ByteString newContent) {
    content = newContent;
  }

  Transaction decodeContent() {
    try {
      return Transaction.parseFrom(content);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("the history holds no valid content for " + this, e);
    }
  }

  List<Sender> getSenders() {
    return senders;
  }

  void addSend(Sender sender, long timeNanos) {
    if (!senders.contains(sender)) {
      senders.add(sender);
    }
    sendTimeNanos = Math.min(sendTimeNanos, timeNanos);
  }

  /** Returns the subjects of the tokens that sent it. */
  Set<String> getSubjects() {
    return senders.stream().map(sender -> sender.grants().getAuthor()).collect(Collectors.toSet());
  }

  void addUpload(Upload upload) {
    if (!uploads.contains(upload)) {
      uploads.add(upload);
    }
  }

  /** Makes it a retry that no device has sent, and whose {@code storedVerdict} none receives. */
  void markAsServerRetry(Verdict storedVerdict) {
    isServerRetry = true;
    addUpload(
        new Upload(
            storedVerdict.getEpoch(),
            false,
            Claim.getDefaultInstance(),
            null,
            /* protocolVersion= */ 0,
            List.of()));
    sendTimeNanos = Long.MIN_VALUE;
    setVerdict(storedVerdict, Long.MAX_VALUE - 1);
  }

  boolean isServerRetry() {
    return isServerRetry;
  }

  /** Notes a verdict that the replayed epoch does not have. */
  void addLostVerdict(int epoch) {
    lostVerdictEpochs = new HashSet<>(lostVerdictEpochs);
    lostVerdictEpochs.add(epoch);
  }

  /** Returns whether a request can have given it a verdict that no device has received. */
  boolean canHaveUnknownVerdict() {
    return uploads.stream()
        .anyMatch(upload -> !lostVerdictEpochs.contains(Epochs.normalize(upload.epoch)));
  }

  /** Returns whether a request in the epoch of its verdict had it, listed as failed or not. */
  boolean isSentAs(boolean isListedAsFailed) {
    return listDecidingUploads().stream()
        .anyMatch(upload -> upload.isListedAsFailed == isListedAsFailed);
  }

  /** Returns the uploads in the epoch of its verdict. */
  List<Upload> listDecidingUploads() {
    return uploads.stream()
        .filter(upload -> upload.epoch == verdict.getEpoch() || upload.epoch == 0)
        .toList();
  }

  /** Returns null unless it has been replayed, and is recovered work. */
  @Nullable Recovery getRecovery() {
    return recovery;
  }

  void setRecovery(@Nullable Recovery value) {
    recovery = value;
  }

  /** Keeps the fields of {@code transaction}, the decoded content, that its successors need. */
  void setHeader(Transaction transaction) {
    storeSecret = transaction.getStoreSecret();
    namesPredecessor = transaction.getPredecessorNonce() != 0;
    hasEnding = transaction.getOperationsList().stream().anyMatch(ModelOperations::isEnding);
  }

  boolean namesPredecessor() {
    return namesPredecessor;
  }

  /** Returns whether the subject or the secret proves that {@code other} is from this store. */
  boolean sharesStoreWith(TransactionEntry other) {
    return id.getHomeKey() == other.id.getHomeKey()
        && ((storeSecret != 0 && storeSecret == other.storeSecret)
            || !Collections.disjoint(getSubjects(), other.getSubjects()));
  }

  long getEffectiveBase() {
    return effectiveBase;
  }

  /** Returns its base in the epoch of its verdict. */
  long getBase() {
    return base;
  }

  void setBases(long newBase, long newEffectiveBase) {
    base = newBase;
    effectiveBase = newEffectiveBase;
    otherBasePredecessor = skipPredecessorsAt(newBase);
  }

  /**
   * Returns the lowest of {@code watermark} and the bases of the committed predecessors that hid a
   * download: those above it that end nodes, and those at or below it that were still pending.
   */
  long getLowestHidingBase(long watermark, long pendingCount) {
    long lowestBase = watermark;
    for (TransactionEntry entry = skipPredecessorsAt(watermark);
        entry != null
            && (entry.getTimestamp() > watermark || chainIndex - entry.chainIndex <= pendingCount);
        entry = entry.predecessor) {
      if (entry.isCommitted() && (entry.hasEnding || entry.getTimestamp() <= watermark)) {
        lowestBase = Math.min(lowestBase, entry.base);
      }
    }
    return lowestBase;
  }

  /** Returns the newest predecessor before the run of those whose base is {@code watermark}. */
  private @Nullable TransactionEntry skipPredecessorsAt(long watermark) {
    return predecessor != null && predecessor.base == watermark
        ? predecessor.otherBasePredecessor
        : predecessor;
  }

  /** Returns the writes that its conflict can describe. */
  List<Write> getConflictWrites() {
    return conflictWrites;
  }

  void setConflictWrites(List<Write> writes) {
    conflictWrites = writes;
  }

  /** Returns this entry unless it is a retry. */
  TransactionEntry getFirstAttempt() {
    return firstAttempt == null ? this : firstAttempt;
  }

  void setFirstAttempt(@Nullable TransactionEntry entry) {
    firstAttempt = entry;
  }

  /** Returns the outcome of an evaluated operation. {@code transaction} is this entry's content. */
  Outcome getOutcome(Transaction transaction, int index) {
    Outcome outcome = outcomes.get(index);
    return outcome == null ? Outcome.createPlain(transaction, index) : outcome;
  }

  /** Returns the ID that operation {@code index} named in place of {@code usedId}. */
  ByteString getNamedParentId(int index, ByteString usedId) {
    Outcome outcome = outcomes.get(index);
    // The redirect of the parent comes first.
    return outcome == null || !outcome.isParentForwarded()
        ? usedId
        : outcome.redirects().getFirst().getFrom();
  }

  void addOutcome(int index, Outcome outcome) {
    if (outcome.isForwarded() || outcome.runsFallback()) {
      if (outcomes.isEmpty()) {
        outcomes = new HashMap<>();
      }
      outcomes.put(index, outcome);
    }
  }

  long getSendTimeNanos() {
    return sendTimeNanos;
  }

  boolean hasVerdict() {
    return verdictTimeNanos != Long.MAX_VALUE;
  }

  /** Returns the verdict, which is empty unless {@link #hasVerdict}. */
  Verdict getVerdict() {
    return verdict;
  }

  void setVerdict(Verdict newVerdict, long timeNanos) {
    verdict = newVerdict;
    verdictTimeNanos = Math.min(verdictTimeNanos, timeNanos);
  }

  long getVerdictTimeNanos() {
    return verdictTimeNanos;
  }

  long getTimestamp() {
    return verdict.getTimestamp();
  }

  boolean isCommitted() {
    return verdict.getStatus() == VerdictStatus.COMMITTED;
  }

  boolean isRejectedForReusedId() {
    return verdict.getError().getCode() == ErrorCode.ID_REUSED && !verdict.hasDependsOn();
  }

  /** Appends this entry to the chain of {@code entry}, which has its own predecessor already. */
  void setPredecessor(TransactionEntry entry) {
    predecessor = entry;
    failedPredecessor = entry.isCommitted() ? entry.failedPredecessor : entry;
    chainIndex = entry.chainIndex + 1;
    if (!entry.hasSuccessor) {
      entry.hasSuccessor = true;
      branch = entry.branch;
    }
  }

  @Nullable TransactionEntry getPredecessor() {
    return predecessor;
  }

  /** Returns whether {@code other} is this entry or one of its direct or indirect predecessors. */
  boolean isOrFollows(TransactionEntry other) {
    TransactionEntry entry = this;
    while (entry != null && !entry.branch.equals(other.branch)) {
      entry = entry.branch.predecessor;
    }
    return entry != null && other.chainIndex <= entry.chainIndex;
  }

  /** Returns the failed ones among the {@code count} nearest predecessors, in queue order. */
  List<TransactionEntry> getFailedPredecessors(long count) {
    List<TransactionEntry> failed = new ArrayList<>();
    for (TransactionEntry entry = failedPredecessor;
        entry != null && chainIndex - entry.chainIndex <= count;
        entry = entry.failedPredecessor) {
      failed.add(entry);
    }
    return failed.reversed();
  }

  @Override
  public String toString() {
    return "transaction "
        + Identifiers.formatTransactionId(id)
        + (isServerRetry
            ? " of the server"
            : senders.isEmpty() ? "" : " of " + senders.getFirst().device().getName())
        + (hasVerdict()
            ? " ("
                + verdict.getStatus()
                + " at "
                + Identifiers.formatTimestamp(getTimestamp())
                + ")"
            : "");
  }
}

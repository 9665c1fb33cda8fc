package io.nomadtree.server.commit;

import com.google.protobuf.ByteString;
import io.nomadtree.core.Claims;
import io.nomadtree.core.Placeholders;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.protocol.CommittedOperation;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Resolution;
import io.nomadtree.protocol.Resolve;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.proto.TransactionFact;
import io.nomadtree.server.shard.OperationHashes;
import io.nomadtree.server.tree.Writer;
import io.nomadtree.server.validation.Chain;
import io.nomadtree.server.validation.Failure;
import io.nomadtree.server.validation.RecoveredWork;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates the {@code resolve} operations of one chunk. It holds the chunk's verdicts and
 * resolutions, over the stored ones.
 */
final class ResolutionTracker {
  /**
   * Keeps the work of a waiting retry in the inbox, or returns it there.
   *
   * @param marker replaces the stored resolution of {@code firstAttempt}
   */
  record WaitingRetry(Resolution marker, TransactionFact firstAttempt) {}

  private record Uncommitted(Resolution resolution, TransactionFact target) {}

  private final UploadContext upload;
  private final WorkingTree tree;
  private final Chain chain;
  private final Map<TransactionId, TransactionFact> chunkVerdicts = new HashMap<>();
  private final Map<TransactionId, Resolution> chunkRecords = new HashMap<>();
  private final Map<TransactionId, Uncommitted> uncommitted = new LinkedHashMap<>();

  private int earlierAttemptCount;

  ResolutionTracker(UploadContext upload, WorkingTree tree, Chain chain) {
    this.upload = upload;
    this.tree = tree;
    this.chain = chain;
  }

  void beginTransaction() {
    uncommitted.clear();
    earlierAttemptCount = chain.getCurrent().listEarlierAttempts().size();
  }

  /** Throws a {@link Failure} unless the current transaction may resolve its target. */
  void evaluateResolve(Resolve resolve, Writer writer) {
    TransactionId id = resolve.getTransaction();
    Transaction envelope = chain.getCurrent().envelope;
    TransactionFact target = getTransaction(id);
    boolean predatesRestore = predatesRestore(envelope);
    if (predatesRestore
        && isVisible(target)
        && target.getVerdict().getStatus() == VerdictStatus.COMMITTED) {
      // It had failed only in the lost history.
      throw Failure.createRefusal(
          GuardFailure.ALREADY_RESOLVED,
          CommittedOperation.newBuilder()
              .setTransaction(id)
              .setCommitTimestamp(target.getVerdict().getTimestamp())
              .build());
    }
    if (!isResolvable(target)) {
      throw Failure.createInvalid(
          ErrorCode.NOT_FOUND,
          "transaction "
              + TransactionIds.format(id)
              + " is not a refused or invalid one that this token may resolve");
    }
    if (uncommitted.containsKey(id)) {
      throw Failure.createInvalid(
          ErrorCode.MALFORMED, "transaction " + TransactionIds.format(id) + " is resolved twice");
    }
    Resolution previous = getRecord(id, target);
    if (previous.hasResolvedBy()) {
      throw Failure.createRefusal(GuardFailure.ALREADY_RESOLVED, previous.getResolvedBy());
    }
    if (!resolve.getDismissed()) {
      for (TransactionId alias : Placeholders.listAliases(target.getEnvelope())) {
        Resolution other = getRecord(alias, getTransaction(alias));
        if (other.hasResolvedBy()) {
          throw Failure.createRefusal(GuardFailure.ALREADY_RESOLVED, other.getResolvedBy());
        }
      }
    }
    if (resolve.getDismissed() && predatesRestore && hasUnseenResend(previous)) {
      throw Failure.createInvalid(
          ErrorCode.BASE_LOST,
          "a retry of transaction "
              + TransactionIds.format(id)
              + " had committed before a restore, and has come to wait since the dismissal's base");
    }
    if (writer.operationIndex() < earlierAttemptCount - 1 && !target.getIsRetry()) {
      throw Failure.createInvalid(
          ErrorCode.UNSUPPORTED_VERSION,
          "the leading resolves are not attempts of one work; resolve the other work separately");
    }
    boolean isRetry = id.equals(envelope.getFirstAttempt());
    if (!isRetry && !resolve.getDismissed() && findWaitingAttempt(id) != null) {
      // Only a retry that names its first attempt inherits the claim.
      throw Failure.createAmendmentRefusal();
    }
    Resolution resolution =
        // It keeps the marker, for a backup whose timestamp lies before this resolution.
        previous.toBuilder()
            .setTransaction(id)
            // The other operations of a retry have the first attempt's author.
            .setResolvedBy(
                writer.toCommittedOperation(ByteString.EMPTY).toBuilder()
                    .setAuthor(upload.request().getSubject()))
            .setDismissed(resolve.getDismissed())
            .addAllRedirects(isRetry ? envelope.getRedirectsList() : List.of())
            .build();
    uncommitted.put(id, new Uncommitted(resolution, target));
  }

  /**
   * Returns the base of the first attempt of the current transaction. Call it after its resolves.
   */
  long getOriginBase() {
    Transaction envelope = chain.getCurrent().envelope;
    Uncommitted first = uncommitted.get(envelope.getFirstAttempt());
    return (first == null ? envelope : first.target().getEnvelope()).getBase();
  }

  /** Returns whether the current transaction, or the work that it repeats, predates a restore. */
  private boolean predatesRestore(Transaction envelope) {
    return chain.getRecoveredWork() != null
        || upload.request().getTrial().getStampSequence() != 0
        || !upload.epochs().isCurrent(envelope.getEpoch());
  }

  /** Returns whether {@code record} names another store's resend that waits above the base. */
  private boolean hasUnseenResend(Resolution record) {
    if (!record.hasWaitingAttempt()
        || record.getWaitingAttempt().getHomeKey() == upload.request().getHomeKey()) {
      return false;
    }
    Verdict verdict = getTransaction(record.getWaitingAttempt()).getVerdict();
    return verdict.getClaim().getTimestamp() != 0 && verdict.getTimestamp() > chain.getBase();
  }

  /** Returns the attempt whose claim a retry of {@code firstAttempt} inherits, or null. */
  @Nullable TransactionFact findWaitingAttempt(TransactionId firstAttempt) {
    TransactionFact first = getTransaction(firstAttempt);
    Resolution record = getRecord(firstAttempt, first);
    if (!isResolvable(first) || record.hasResolvedBy()) {
      return null;
    }
    TransactionFact attempt =
        record.hasWaitingAttempt() ? getTransaction(record.getWaitingAttempt()) : first;
    return attempt.hasVerdict() && Claims.isWaiting(attempt.getVerdict()) ? attempt : null;
  }

  /**
   * Returns the current transaction's resolutions, with the verdict timestamps of their targets.
   */
  Map<Resolution, Long> commit() {
    if (uncommitted.isEmpty()) {
      return Map.of();
    }
    Map<Resolution, Long> verdictTimestamps = new LinkedHashMap<>();
    for (Uncommitted each : uncommitted.values()) {
      chunkRecords.put(each.resolution().getTransaction(), each.resolution());
      verdictTimestamps.put(each.resolution(), each.target().getVerdict().getTimestamp());
    }
    return verdictTimestamps;
  }

  /**
   * Makes the failed current transaction, whose claim is not inherited, the attempt that further
   * retries repeat. A resend undoes a dismissal, which was made without knowing of its commit.
   *
   * @return null unless it is a retry of work that is now unresolved
   */
  @Nullable WaitingRetry recordWaitingRetry(RecoveredWork work) {
    Transaction retry = chain.getCurrent().envelope;
    if (!retry.hasFirstAttempt()) {
      return null;
    }
    TransactionId id = retry.getFirstAttempt();
    TransactionFact first = getTransaction(id);
    Resolution previous = getRecord(id, first);
    // The first attempt of another store can still be missing.
    if ((first.hasVerdict() && !isResolvable(first))
        || (previous.hasResolvedBy() && !(previous.getDismissed() && work.isResend()))) {
      return null;
    }
    Resolution marker =
        Resolution.newBuilder().setTransaction(id).setWaitingAttempt(retry.getId()).build();
    chunkRecords.put(id, marker);
    return new WaitingRetry(marker, first);
  }

  /** Shows {@code verdict} to the later transactions of the chunk. */
  void recordVerdict(QueuedTransaction queued, Verdict verdict, String author) {
    TransactionFact.Builder fact =
        TransactionFact.newBuilder()
            .setVerdict(verdict)
            .setAuthor(author)
            .setEnvelope(queued.getEnvelope())
            .setIsRetry(chain.getCurrent().isRetry());
    if (Claims.isWaiting(verdict)) {
      fact.addAllOperationHashes(OperationHashes.computeHashes(queued.parseTransaction()));
    }
    chunkVerdicts.put(verdict.getTransaction(), fact.build());
  }

  private TransactionFact getTransaction(TransactionId id) {
    return chunkVerdicts.getOrDefault(id, tree.getTransaction(id));
  }

  private Resolution getRecord(TransactionId id, TransactionFact target) {
    return chunkRecords.getOrDefault(id, target.getResolution());
  }

  private boolean isResolvable(TransactionFact target) {
    return isVisible(target)
        && target.hasVerdict()
        && target.getVerdict().getStatus() != VerdictStatus.COMMITTED;
  }

  private boolean isVisible(TransactionFact target) {
    return upload.isAdministrator()
        || upload.claims().getIsDelegate()
        || target.getAuthor().equals(upload.request().getSubject());
  }
}

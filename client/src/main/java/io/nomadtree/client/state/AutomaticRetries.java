package io.nomadtree.client.state;

import io.nomadtree.client.store.OutboxEntry;
import io.nomadtree.client.view.TransactionDraft;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Operations;
import io.nomadtree.core.Receipts;
import io.nomadtree.core.Resolutions;
import io.nomadtree.core.RetryConflict;
import io.nomadtree.core.Timestamps;
import io.nomadtree.core.retry.Replayer;
import io.nomadtree.core.view.Observations;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Verdict;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * Retries the work that failed with {@code BASE_LOST}, since another device's resend can supply
 * what it needs. The retries consent to nothing. Work whose replay fails on the view costs no
 * attempt. Work that lacks a grant, or names a node which the view lacks, can only be tried on the
 * server, so its intervals double. So can work with a signed receipt, whose guards the view cannot
 * judge.
 */
final class AutomaticRetries {
  /** After this many, each attempt waits for its interval, whatever the view shows. */
  private static final int MAX_ATTEMPT_COUNT = 64;

  private static final int UNDELAYED_ATTEMPT_COUNT = 8;

  private final long watermark;
  private final Set<TransactionId> recentIds;
  private final Random random;

  /**
   * Plans the retries of one sync.
   *
   * @param recentIds the transactions whose verdicts the sync has received
   */
  AutomaticRetries(long watermark, Set<TransactionId> recentIds, Random random) {
    this.watermark = watermark;
    this.recentIds = recentIds;
    this.random = random;
  }

  /** Returns the attempts of each piece of work that may be retried, from its loss on. */
  List<List<OutboxEntry>> listCandidates(Outbox outbox) {
    Map<TransactionId, List<OutboxEntry>> attemptsByWork = new LinkedHashMap<>();
    for (OutboxEntry entry : outbox.getUnresolved()) {
      TransactionId firstAttempt = Resolutions.getFirstAttempt(entry.transaction());
      Verdict verdict = Outbox.getVerdict(entry);
      // An attempt that had failed in the lost history must not replace one that had committed.
      if (Resolutions.isBaseLost(verdict)
          || (attemptsByWork.containsKey(firstAttempt)
              && verdict.getError().getCode() != ErrorCode.FAILED_BEFORE_RESTORE)) {
        attemptsByWork.computeIfAbsent(firstAttempt, key -> new ArrayList<>()).add(entry);
      }
    }
    if (!attemptsByWork.isEmpty()) {
      attemptsByWork.keySet().removeAll(outbox.getPendingResolutions());
    }
    return new ArrayList<>(attemptsByWork.values());
  }

  /** Adds the next attempt of one of {@link #listCandidates} to {@code batch}, if it is due. */
  void addRetry(List<OutboxEntry> attempts, TransactionBatch batch) {
    try {
      batch.addTransaction(draft -> replayIfDue(attempts, draft));
    } catch (NomadtreeException e) {
      // The replay is past a limit. The work stays a refusal, for a person to amend.
    }
  }

  private boolean replayIfDue(List<OutboxEntry> attempts, TransactionDraft draft) {
    OutboxEntry latest = attempts.get(attempts.size() - 1);
    long latestTimestamp = getTimestamp(latest);
    boolean hasDelayElapsed =
        !recentIds.contains(latest.transaction().getId())
            && (attempts.size() < UNDELAYED_ATTEMPT_COUNT
                || computeElapsedTime(latest, draft.getMetadata().getDeviceTimeMillis())
                    >= latestTimestamp - getTimestamp(attempts.get(0)));
    Verdict verdict = Outbox.getVerdict(latest);
    boolean isSigned = Receipts.isSigned(verdict.getReceipt());
    // The other operations of a signed resend can pass on nodes that later work has ended.
    IntPredicate isDecisive = index -> !isSigned || index == verdict.getOperationIndex();
    boolean canViewDecide =
        attempts.size() < MAX_ATTEMPT_COUNT
            && verdict.getGuardFailure() != GuardFailure.GUARD_FAILURE_UNSPECIFIED
            && carriesAllNodes(latest.transaction(), isDecisive, draft.getView());
    if (!hasDelayElapsed && !canViewDecide) {
      return false;
    }
    draft.copyMetadata(latest.transaction());
    List<RetryConflict> conflicts =
        new Replayer(Map.of(), random).replayUnchanged(latest.transaction(), draft);
    // The missing node can have arrived with later writes, which are conflicts only on the view.
    return (isSigned && (hasDelayElapsed || verdict.getGuardFailure() == GuardFailure.NODE_MISSING))
        || conflicts.stream().mapToInt(RetryConflict::operationIndex).noneMatch(isDecisive);
  }

  /** The watermark stops in an idle cluster, and the device's clock can be set back. */
  private long computeElapsedTime(OutboxEntry attempt, long unixMillis) {
    long millis = unixMillis - attempt.transaction().getMetadata().getDeviceTimeMillis();
    return Math.max(
        watermark - getTimestamp(attempt), Timestamps.fromDurationMillis(Math.max(0, millis)));
  }

  private static boolean carriesAllNodes(
      Transaction transaction, IntPredicate isDecisive, Observations.View view) {
    Set<NodeId> createdNodes = new HashSet<>();
    for (int index = 0; index < transaction.getOperationsCount(); index++) {
      for (NodeId node : Operations.listNodes(transaction.getOperations(index))) {
        if (isDecisive.test(index) && !createdNodes.contains(node) && !view.isLive(node)) {
          return false;
        }
      }
      NodeId createdNode =
          Operations.findCreatedNode(transaction.getId(), index, transaction.getOperations(index));
      if (createdNode != null) {
        createdNodes.add(createdNode);
      }
    }
    return true;
  }

  private static long getTimestamp(OutboxEntry entry) {
    return Outbox.getVerdict(entry).getTimestamp();
  }
}

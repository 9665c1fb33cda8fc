package io.nomadtree.server.office;

import io.nomadtree.core.Limits;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.OperationNodes;
import io.nomadtree.core.Operations;
import io.nomadtree.core.Resolutions;
import io.nomadtree.core.RetryConflict;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.core.retry.Replayer;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Metadata;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Redirect;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.json.TransactionJson;
import io.nomadtree.server.proto.Trial;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;

/** The retries or dismissals of one request, each made on those before it. Not thread-safe. */
final class RetryQueue {
  /** An evaluation holds the locks of all its operations, so it is as large as a sync's at most. */
  static final int MAX_TRIAL_OPERATION_COUNT = 4096;

  private static final int MAX_UPLOAD_ATTEMPTS = 5;
  private static final long RESEND_DELAY_MILLIS = 500;

  private final ClusterAccess cluster;
  private final SnapshotTree snapshot;
  private final long homeKey;
  private final List<Transaction> transactions = new ArrayList<>();

  /** By the ID of each queued retry of a dependent, the attempt that it replays. */
  private final Map<TransactionId, Transaction> dependentsByRetry = new HashMap<>();

  private DraftTree tree;
  private DraftForwarding forwarding;

  RetryQueue(ClusterAccess cluster, SnapshotTree snapshot, long homeKey) {
    this.cluster = cluster;
    this.snapshot = snapshot;
    this.homeKey = homeKey;
    tree = new DraftTree(snapshot);
    forwarding = new DraftForwarding(cluster, tree);
  }

  /** Returns a queue on the latest snapshot, with the home key of {@code firstAttempt}. */
  static RetryQueue createLatest(ClusterAccess cluster, TransactionRecord firstAttempt) {
    return new RetryQueue(
        cluster,
        new SnapshotTree(cluster, cluster.getLatestTimestamp()),
        firstAttempt.getTransaction().getId().getHomeKey());
  }

  /** Queues what {@code replay} makes of {@code original}, unless it returns conflicts. */
  List<RetryConflict> addRetry(
      Transaction original, Function<ServerDraft, List<RetryConflict>> replay) {
    List<RetryConflict> conflicts = new ArrayList<>();
    Transaction retry = draftRetry(original, draft -> conflicts.addAll(replay.apply(draft)));
    if (conflicts.isEmpty()) {
      addTransaction(retry);
    } else {
      rebuildTree();
    }
    return conflicts;
  }

  /** Returns what {@code replay} makes of {@code original}. It is on the tree, but not queued. */
  Transaction draftRetry(Transaction original, Consumer<ServerDraft> replay) {
    for (int index = 0; index < original.getOperationsCount(); index++) {
      if (TransactionJson.findDefect(original, index) == null) {
        snapshot.expectNodes(OperationNodes.listRequiredNodes(original.getOperations(index)));
        snapshot.expectNodes(OperationNodes.listPinnedNodes(original.getOperations(index)));
      }
    }
    ServerDraft draft = createDraft();
    replay.accept(draft);
    return buildDraft(draft, original.getMetadata());
  }

  /** Returns an empty queue on the same snapshot. */
  RetryQueue createSibling() {
    return new RetryQueue(cluster, snapshot, homeKey);
  }

  /** As {@link #addRetry}, without consent. A malformed operation is a conflict too. */
  List<RetryConflict> addDependent(
      Transaction original, List<Redirect> dependencyRedirects, Replayer replayer) {
    List<RetryConflict> conflicts =
        addRetry(
            original,
            draft -> {
              try {
                return replayer.replayDependent(original, dependencyRedirects, draft);
              } catch (NomadtreeException e) {
                if (!Resolutions.isUnreplayable(e)) {
                  throw e;
                }
                int addedCount = original.hasFirstAttempt() ? 0 : 1;
                int index = Math.max(0, draft.getTransaction().getOperationsCount() - addedCount);
                return List.of(
                    new RetryConflict(
                        index,
                        original.getOperations(index),
                        GuardFailure.GUARD_FAILURE_UNSPECIFIED,
                        String.valueOf(e.getMessage()),
                        RetryConflict.Current.NONE,
                        null));
              }
            });
    if (conflicts.isEmpty()) {
      dependentsByRetry.put(transactions.getLast().getId(), original);
    }
    return conflicts;
  }

  /**
   * Evaluates the first transactions of the queue, which stores nothing, and removes the dependents
   * that fail a guard. Returns the conflict of each, by the attempt that it replays.
   */
  Map<Transaction, RetryConflict> removeFailingDependents() {
    Map<Transaction, RetryConflict> conflictsByDependent = new LinkedHashMap<>();
    if (dependentsByRetry.isEmpty()) {
      return conflictsByDependent;
    }
    int count = 0;
    for (int operationCount = 0;
        count < transactions.size() && operationCount < MAX_TRIAL_OPERATION_COUNT; ) {
      operationCount += transactions.get(count++).getOperationsCount();
    }
    List<Transaction> queued = List.copyOf(transactions);
    List<Verdict> verdicts =
        cluster.getUploads().uploadTrials(queued.subList(0, count), Trial.getDefaultInstance());
    if (!dependentsByRetry.containsKey(queued.getFirst().getId())
        && verdicts.getFirst().getStatus() != VerdictStatus.COMMITTED) {
      // The commit reports why the attempt fails, and its dependents fail with it.
      return conflictsByDependent;
    }
    transactions.clear();
    for (int index = 0; index < queued.size(); index++) {
      Transaction retry = queued.get(index);
      Transaction original = dependentsByRetry.get(retry.getId());
      if (original == null
          || index >= verdicts.size()
          || !RetryFailures.isConflict(verdicts.get(index))) {
        addTransaction(retry);
        continue;
      }
      Verdict verdict = verdicts.get(index);
      conflictsByDependent.put(
          original,
          new RetryConflict(
              RetryFailures.listOriginalIndexes(original, Set.of())
                  .get(verdict.getOperationIndex()),
              retry.getOperations(verdict.getOperationIndex()),
              verdict.getGuardFailure(),
              verdict.hasDependsOn()
                  ? "it needs work that the retry leaves out"
                  : RetryFailures.describeFailure(verdict),
              RetryConflict.Current.NONE,
              null));
    }
    return conflictsByDependent;
  }

  void addDismissal(Transaction attempt) {
    addTransaction(draftDismissal(attempt));
  }

  Transaction draftDismissal(Transaction attempt) {
    ServerDraft draft = createDraft();
    draft.appendOperation(Resolutions.createDismissal(attempt));
    return buildDraft(
        draft, attempt.getMetadata().toBuilder().setLabel(Resolutions.DISMISSAL_LABEL).build());
  }

  boolean isEmpty() {
    return transactions.isEmpty();
  }

  List<Verdict> uploadTransactions(ClusterAccess uploader) {
    return uploadBatch(uploader, transactions);
  }

  /** Uploads the first transaction with another principal than its dependents. */
  List<Verdict> uploadTransactions(ClusterAccess firstUploader, ClusterAccess dependentUploader) {
    List<Verdict> verdicts =
        new ArrayList<>(uploadBatch(firstUploader, transactions.subList(0, 1)));
    verdicts.addAll(uploadBatch(dependentUploader, transactions.subList(1, transactions.size())));
    return verdicts;
  }

  /** Resends after a transient failure, so that the dependents commit with what they need. */
  private List<Verdict> uploadBatch(ClusterAccess uploader, List<Transaction> batch) {
    for (int attempt = 1; !batch.isEmpty(); attempt++) {
      try {
        return uploader.getUploads().uploadTransactions(batch);
      } catch (NomadtreeException e) {
        if (!e.isTransient() || attempt == MAX_UPLOAD_ATTEMPTS) {
          throw e;
        }
        cluster.sleep(RESEND_DELAY_MILLIS);
      }
    }
    return List.of();
  }

  private ServerDraft createDraft() {
    return new ServerDraft(
        cluster,
        TransactionIds.create(homeKey, cluster.runtime().random().nextLong() | 1),
        tree,
        forwarding);
  }

  /** An invalid original can have metadata past the limit, which its resolution must not repeat. */
  private static Transaction buildDraft(ServerDraft draft, Metadata original) {
    Metadata metadata =
        Metadata.newBuilder()
            .setLabel(original.getLabel())
            .setBusinessKey(original.getBusinessKey())
            .build();
    if (metadata.getSerializedSize() <= Limits.MAX_METADATA_BYTES) {
      draft.getTransaction().setMetadata(metadata);
    }
    return draft.getTransaction().build();
  }

  private void addTransaction(Transaction transaction) {
    transactions.add(
        transaction.toBuilder()
            .setPredecessorNonce(
                transactions.isEmpty() ? 0 : transactions.getLast().getId().getNonce())
            .setPendingPredecessorCount(transactions.size())
            .build());
  }

  /** Drops the effects of a draft that was discarded. */
  private void rebuildTree() {
    tree = new DraftTree(snapshot);
    forwarding = new DraftForwarding(cluster, tree);
    for (Transaction transaction : transactions) {
      for (int index = 0; index < transaction.getOperationsCount(); index++) {
        Operation operation = transaction.getOperations(index);
        forwarding.applyOperation(
            operation, Operations.findCreatedNode(transaction.getId(), index, operation));
      }
    }
  }
}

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
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.server.json.TransactionJson;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** The retries or dismissals of one request, each made on those before it. Not thread-safe. */
final class RetryQueue {
  private static final int MAX_UPLOAD_ATTEMPTS = 5;
  private static final long RESEND_DELAY_MILLIS = 500;

  private final ClusterAccess cluster;
  private final SnapshotTree snapshot;
  private final long homeKey;
  private final List<Transaction> transactions = new ArrayList<>();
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
    for (int index = 0; index < original.getOperationsCount(); index++) {
      if (TransactionJson.findDefect(original, index) == null) {
        snapshot.expectNodes(OperationNodes.listRequiredNodes(original.getOperations(index)));
        snapshot.expectNodes(OperationNodes.listPinnedNodes(original.getOperations(index)));
      }
    }
    ServerDraft draft = createDraft();
    List<RetryConflict> conflicts = replay.apply(draft);
    if (conflicts.isEmpty()) {
      addDraft(draft, original.getMetadata());
    } else {
      rebuildTree();
    }
    return conflicts;
  }

  /** As {@link #addRetry}, without consent. A malformed operation is a conflict too. */
  List<RetryConflict> addDependent(
      Transaction original, List<Redirect> dependencyRedirects, Replayer replayer) {
    return addRetry(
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
  }

  void addDismissal(Transaction attempt) {
    ServerDraft draft = createDraft();
    draft.appendOperation(Resolutions.createDismissal(attempt));
    addDraft(
        draft, attempt.getMetadata().toBuilder().setLabel(Resolutions.DISMISSAL_LABEL).build());
  }

  boolean isEmpty() {
    return transactions.isEmpty();
  }

  /** Returns the verdict of the only queued transaction. A failure is never stored. */
  Verdict uploadTrial(ClusterAccess uploader, boolean storesCommit) {
    return uploader.getUploads().uploadTrial(transactions.getFirst(), storesCommit);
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
  private void addDraft(ServerDraft draft, Metadata original) {
    Metadata metadata =
        Metadata.newBuilder()
            .setLabel(original.getLabel())
            .setBusinessKey(original.getBusinessKey())
            .build();
    if (metadata.getSerializedSize() <= Limits.MAX_METADATA_BYTES) {
      draft.getTransaction().setMetadata(metadata);
    }
    transactions.add(
        draft
            .getTransaction()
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

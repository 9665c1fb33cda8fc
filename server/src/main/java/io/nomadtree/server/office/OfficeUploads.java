package io.nomadtree.server.office;

import static io.nomadtree.server.office.ClusterAccess.await;

import io.nomadtree.core.Limits;
import io.nomadtree.protocol.CommittedOperation;
import io.nomadtree.protocol.Omission;
import io.nomadtree.protocol.SyncRequest;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.auth.Grants;
import io.nomadtree.server.commit.Trials;
import io.nomadtree.server.proto.StoredTransaction;
import io.nomadtree.server.proto.Trial;
import io.nomadtree.server.shard.TransactionStore;
import io.nomadtree.server.sync.SyncInput;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Commits transactions in the name of one back-office request. */
record OfficeUploads(ClusterAccess access) {
  /**
   * Waits until every participant has applied {@code stored}, which the caller has uploaded. The
   * verdict is stored before that, and the reply to another upload waits for them.
   */
  void waitUntilApplied(StoredTransaction stored) {
    Transaction transaction = TransactionStore.parseTransaction(stored);
    if (stored.getVerdict().getStatus() == VerdictStatus.COMMITTED
        && stored.getContentHash().isEmpty()
        && transaction.getOmission() != Omission.FORCED_REJOIN) {
      uploadTransactions(List.of(transaction));
    }
  }

  /** The reply to a repeated request acknowledges the commit of its first copy. */
  void waitForOwnResolution(CommittedOperation resolve) {
    StoredTransaction stored =
        resolve.getAuthor().equals(access.principal().subject())
            ? access.findTransaction(resolve.getTransaction())
            : null;
    if (stored != null) {
      waitUntilApplied(stored);
    }
  }

  /** Uploads a queue of one store without leaving a pin, and returns its verdicts. */
  List<Verdict> uploadTransactions(List<Transaction> transactions) {
    access.cancellation().beginWrite();
    SyncRequest request =
        SyncRequest.newBuilder()
            // The office writes only what the active cluster version has.
            .setProtocolVersion(Limits.OLDEST_PROTOCOL_VERSION)
            .setHomeKey(transactions.getFirst().getId().getHomeKey())
            .setSkipDownload(true)
            .build();
    List<SyncInput.SerializedTransaction> serialized =
        transactions.stream()
            .map(
                transaction ->
                    new SyncInput.SerializedTransaction(
                        transaction.toByteString(),
                        transaction.getBase(),
                        transaction.getOperationsCount()))
            .toList();
    Queue<Verdict> verdicts = new ConcurrentLinkedQueue<>();
    await(
        access
            .service()
            .sync(
                access.principal(),
                new SyncInput(request, serialized),
                frame -> {
                  verdicts.addAll(frame.getVerdicts().getVerdictsList());
                  return CompletableFuture.completedFuture(null);
                }));
    return List.copyOf(verdicts);
  }

  /** Returns the verdict of {@code transaction}. A failure is never stored. */
  Verdict uploadTrial(Transaction transaction, boolean storesCommit) {
    return uploadTrial(transaction, Trial.newBuilder().setStoresCommit(storesCommit).build());
  }

  Verdict uploadTrial(Transaction transaction, Trial trial) {
    return uploadTrials(List.of(transaction), trial).getFirst();
  }

  /** Returns the verdicts of a prefix of {@code transactions}, which have one base. */
  List<Verdict> uploadTrials(List<Transaction> transactions, Trial trial) {
    if (trial.getStoresCommit()) {
      access.cancellation().beginWrite();
    }
    return await(
        Trials.uploadTrials(
            access.reads().router(),
            access.principal().subject(),
            Grants.toGrantSet(access.principal()).toByteString(),
            transactions,
            transactions.getFirst().getBase(),
            trial));
  }
}

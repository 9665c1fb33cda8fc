package io.nomadtree.server.shard;

import io.nomadtree.core.Claims;
import io.nomadtree.core.Placeholders;
import io.nomadtree.core.Resolutions;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.protocol.Resolution;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.server.proto.StoredTransaction;
import io.nomadtree.server.proto.TransactionFact;
import io.nomadtree.server.proto.TransactionLocation;
import io.nomadtree.server.storage.Messages;
import io.nomadtree.server.storage.RangeCursor;
import org.jspecify.annotations.Nullable;

/** Reads what an evaluation needs to know of the decided transactions of one shard. */
final class TransactionFactReader {
  private final ShardState state;
  private final TransactionStore transactions;

  TransactionFactReader(ShardState state) {
    this.state = state;
    transactions = new TransactionStore(state.getStore());
  }

  TransactionFact readTransaction(TransactionId id) {
    TransactionFact.Builder fact = TransactionFact.newBuilder();
    Resolution record = transactions.loadResolutionRecord(id);
    if (record != null) {
      fact.setResolution(record);
    }
    TransactionLocation location = transactions.loadLocation(id);
    if (location == null) {
      return fact.build();
    }
    StoredTransaction stored = transactions.loadTransactions(location).getFirst();
    Transaction transaction = TransactionHeads.parseHead(stored);
    fact.setLocation(location.toByteString())
        // The copy does not keep the chunk in memory.
        .setVerdict(Messages.parse(Verdict.parser(), stored.getVerdict().toByteArray()))
        .setAuthor(stored.getAuthor())
        .setEnvelope(TransactionStore.copyEnvelope(transaction))
        .setIsRetry(Resolutions.isRetry(transaction));
    if (Claims.isWaiting(stored.getVerdict())) {
      fact.addAllOperationHashes(
          OperationHashes.computeHashes(TransactionStore.parseTransaction(stored)));
    }
    // Such a dismissal only acknowledges the loss. The device can recover the operations later.
    if (fact.getResolution().getDismissed()
        && Placeholders.isPlaceholder(transaction)
        && Placeholders.isLost(TransactionStore.parseTransaction(stored))) {
      fact.clearResolution();
    }
    boolean canLackMarker =
        state.getEpochs().isRestored()
            && location.getFailureTimestamp() != 0
            && !fact.getResolution().hasResolvedBy()
            && !fact.getResolution().hasWaitingAttempt();
    TransactionId waiting = canLackMarker ? findWaitingRetry(stored) : null;
    if (waiting != null) {
      fact.getResolutionBuilder().setTransaction(id).setWaitingAttempt(waiting);
    }
    return fact.build();
  }

  /**
   * Returns the newest retry of {@code first} by its own store that waits with its own claim, or
   * null. Releases before 0.4.0 stored no marker for it.
   */
  private @Nullable TransactionId findWaitingRetry(StoredTransaction first) {
    TransactionId id = first.getVerdict().getTransaction();
    byte[] prefix = ShardKeys.TransactionIndex.FAILED_RETRIES.getPrefix(TransactionIds.format(id));
    TransactionId newest = null;
    try (RangeCursor cursor = new RangeCursor(state.getStore())) {
      for (cursor.seek(prefix); cursor.isWithin(prefix); cursor.next()) {
        for (StoredTransaction retry :
            transactions.loadTransactions(cursor.parseValue(TransactionLocation.parser()))) {
          Verdict verdict = retry.getVerdict();
          boolean hasOwnClaim =
              verdict.hasStamp()
                  ? verdict.getStamp().getSequence() == verdict.getTimestamp()
                  : !Claims.isWaiting(first.getVerdict());
          if (Claims.isWaiting(verdict)
              && hasOwnClaim
              && verdict.getTransaction().getHomeKey() == id.getHomeKey()
              && retry.getAuthor().equals(first.getAuthor())) {
            newest = verdict.getTransaction();
          }
        }
      }
    }
    return newest;
  }
}

package io.nomadtree.server.validation;

import io.nomadtree.core.TransactionIds;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.server.proto.TransactionFact;
import io.nomadtree.server.tree.Writer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the transactions of any store that have a verdict, or are in the chunk. */
record Attempts(TreeFacts tree, Chain chain) {

  /**
   * A transaction without its operations.
   *
   * @param timestamp that of its verdict, like {@code epoch}
   * @param claimedCommit the timestamp in the claim of its verdict, or 0
   */
  record Attempt(Transaction envelope, long timestamp, int epoch, long claimedCommit) {
    Attempt(Transaction envelope, Verdict verdict) {
      this(envelope, verdict.getTimestamp(), verdict.getEpoch(), verdict.getClaim().getTimestamp());
    }
  }

  @Nullable Attempt findAttempt(Writer writer) {
    return findAttempt(TransactionIds.create(writer.homeKey(), writer.nonce()));
  }

  /** Returns the first attempt of the current transaction, or null if it has no verdict. */
  @Nullable Attempt findFirstAttempt() {
    List<TransactionId> earlier = chain.getCurrent().listEarlierAttempts();
    return findAttempt(earlier.isEmpty() ? chain.getCurrent().envelope.getId() : earlier.getLast());
  }

  @Nullable Attempt findAttempt(TransactionId id) {
    if (id.getHomeKey() == chain.getCurrent().envelope.getId().getHomeKey()) {
      return chain.findAttempt(id.getNonce());
    }
    TransactionFact fact = tree.getDecidedTransaction(id);
    return fact.hasVerdict() ? new Attempt(fact.getEnvelope(), fact.getVerdict()) : null;
  }
}

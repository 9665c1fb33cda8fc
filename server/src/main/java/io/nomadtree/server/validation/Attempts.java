package io.nomadtree.server.validation;

import io.nomadtree.core.Resolutions;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.server.proto.TransactionFact;
import io.nomadtree.server.tree.Writer;
import org.jspecify.annotations.Nullable;

/** Finds the transactions of any store that have a verdict, or are in the chunk. */
record Attempts(TreeFacts tree, Chain chain) {

  /**
   * A transaction without its operations.
   *
   * @param timestamp that of its verdict, like {@code epoch}
   * @param isRetry as in {@link Resolutions#isRetry}
   * @param claimedCommit the timestamp in the claim of its verdict, or 0
   */
  record Attempt(
      Transaction envelope, long timestamp, int epoch, boolean isRetry, long claimedCommit) {
    Attempt(Transaction envelope, Verdict verdict, boolean isRetry) {
      this(
          envelope,
          verdict.getTimestamp(),
          verdict.getEpoch(),
          isRetry,
          verdict.getClaim().getTimestamp());
    }
  }

  @Nullable Attempt findAttempt(Writer writer) {
    return findAttempt(TransactionIds.create(writer.homeKey(), writer.nonce()));
  }

  /**
   * Returns the first attempt of the current transaction, also through retries of SDK 0.1.0. Those
   * resolve each earlier attempt, newest first. An amendment can resolve other work after them.
   */
  @Nullable Attempt findOldestAttempt() {
    Chain.Link current = chain.getCurrent();
    Attempt oldest = findAttempt(current.envelope.getId());
    for (TransactionId id : Resolutions.listLeadingResolves(current.operations)) {
      oldest = findAttempt(id);
      if (oldest == null || !oldest.isRetry()) {
        break;
      }
    }
    return oldest;
  }

  @Nullable Attempt findAttempt(TransactionId id) {
    if (id.getHomeKey() == chain.getCurrent().envelope.getId().getHomeKey()) {
      return chain.findAttempt(id.getNonce());
    }
    TransactionFact fact = tree.getDecidedTransaction(id);
    return fact.hasVerdict()
        ? new Attempt(fact.getEnvelope(), fact.getVerdict(), fact.getIsRetry())
        : null;
  }
}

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
   */
  record Attempt(Transaction envelope, long timestamp, int epoch) {}

  @Nullable Attempt findAttempt(Writer writer) {
    return findAttempt(TransactionIds.create(writer.homeKey(), writer.nonce()));
  }

  /** Returns null if a restore or a forced rejoin has lost the first attempt's verdict. */
  @Nullable Attempt findFirstAttempt(Transaction envelope) {
    return findAttempt(Resolutions.getFirstAttempt(envelope));
  }

  @Nullable Attempt findAttempt(TransactionId id) {
    if (id.getHomeKey() == chain.getCurrent().envelope.getId().getHomeKey()) {
      return chain.findAttempt(id.getNonce());
    }
    TransactionFact fact = tree.getDecidedTransaction(id);
    Verdict verdict = fact.getVerdict();
    return fact.hasVerdict()
        ? new Attempt(fact.getEnvelope(), verdict.getTimestamp(), verdict.getEpoch())
        : null;
  }
}

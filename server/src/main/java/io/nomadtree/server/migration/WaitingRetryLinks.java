package io.nomadtree.server.migration;

import io.nomadtree.core.Claims;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.Resolution;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.server.migration.RetryLinkMigration.Link;
import io.nomadtree.server.proto.StoredTransaction;
import io.nomadtree.server.proto.TransactionLocation;
import io.nomadtree.server.shard.ShardKeys;
import io.nomadtree.server.shard.TransactionStore;
import io.nomadtree.server.storage.KeyBuilder;
import io.nomadtree.server.storage.RangeCursor;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tells the home shard of a first attempt which retry of another store waits with a claim. Releases
 * before 0.4.0 stored no marker for it. A link has a key of its own, because it is written without
 * the lock of the resolution, which it must never replace.
 */
final class WaitingRetryLinks implements RetryLinkMigration.LinkSource {
  @Override
  public byte[] getPrefix() {
    return ShardKeys.TransactionIndex.FAILED_RETRIES.getPrefixOfAllTerms();
  }

  @Override
  public byte[] getCompleteKey() {
    return ShardKeys.getWaitingLinksCompleteKey();
  }

  @Override
  public @Nullable Link findLink(RangeCursor cursor, TransactionStore transactions) {
    List<StoredTransaction> retries =
        transactions.loadTransactions(cursor.parseValue(TransactionLocation.parser()));
    if (retries.isEmpty() || !waitsWithoutMarker(retries.getFirst().getVerdict())) {
      return null;
    }
    Verdict verdict = TransactionStore.copyTransaction(retries.getFirst()).getVerdict();
    TransactionId firstAttempt = transactions.loadFirstAttempt(verdict.getTransaction());
    return firstAttempt.getHomeKey() == verdict.getTransaction().getHomeKey()
        ? null
        : new Link(
            firstAttempt.getHomeKey(),
            Resolution.newBuilder()
                .setTransaction(firstAttempt)
                .setWaitingAttempt(verdict.getTransaction())
                .setWaitingVerdict(verdict)
                .build());
  }

  /** Any subject can name a first attempt, so the retry must have passed its resolve once. */
  private static boolean waitsWithoutMarker(Verdict verdict) {
    return !verdict.hasStamp()
        && Claims.isWaiting(verdict)
        && (verdict.getReceipt().getTimestamp() != 0
            || (verdict.getError().getCode() == ErrorCode.BASE_LOST
                && verdict.getOperationIndex() > 0));
  }

  /** Retries of a first attempt that waits itself inherit the claim of that one. */
  @Override
  public byte @Nullable [] findKey(Resolution link, TransactionStore transactions) {
    StoredTransaction first = transactions.loadTransaction(link.getTransaction());
    return first != null && Claims.isWaiting(first.getVerdict())
        ? null
        : new KeyBuilder(ShardKeys.getWaitingLinkPrefix(link.getTransaction()))
            .addLong(link.getWaitingVerdict().getTimestamp())
            .build();
  }
}

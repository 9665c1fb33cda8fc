package io.nomadtree.server.migration;

import io.nomadtree.protocol.CommittedOperation;
import io.nomadtree.protocol.Resolution;
import io.nomadtree.server.migration.RetryLinkMigration.Link;
import io.nomadtree.server.proto.StoredTransaction;
import io.nomadtree.server.shard.ShardKeys;
import io.nomadtree.server.shard.TransactionStore;
import io.nomadtree.server.storage.RangeCursor;
import org.jspecify.annotations.Nullable;

/**
 * Tells the home shard of each committed retry which work of another store it has resolved.
 * Releases before 0.3.0 pruned the only link that a retry of SDK 0.1.0 had, but the resolution on
 * the shard of that work still names the retry.
 */
final class CommittedRetryLinks implements RetryLinkMigration.LinkSource {
  @Override
  public byte[] getPrefix() {
    return ShardKeys.getResolutionPrefix();
  }

  @Override
  public byte[] getCompleteKey() {
    return ShardKeys.getRetryLinksCompleteKey();
  }

  @Override
  public @Nullable Link findLink(RangeCursor cursor, TransactionStore transactions) {
    Resolution resolution = cursor.parseValue(Resolution.parser());
    long homeKey = resolution.getResolvedBy().getTransaction().getHomeKey();
    return resolution.hasResolvedBy()
            && !resolution.getDismissed()
            && homeKey != resolution.getTransaction().getHomeKey()
        ? new Link(homeKey, resolution.toBuilder().clearRedirects().build())
        : null;
  }

  @Override
  public byte @Nullable [] findKey(Resolution link, TransactionStore transactions) {
    CommittedOperation resolve = link.getResolvedBy();
    StoredTransaction retry = transactions.loadTransaction(resolve.getTransaction());
    return retry != null && TransactionStore.mayLackOldestAttempt(retry)
        ? ShardKeys.getRetryLinkKey(resolve)
        : null;
  }
}

package io.nomadtree.server.shard;

import io.nomadtree.server.proto.Finish;
import io.nomadtree.server.proto.ShardCounters;
import io.nomadtree.server.proto.ShardEntry;
import io.nomadtree.server.rpc.ClusterVersion;
import io.nomadtree.server.rpc.ShardRouter;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Lets folds <em>pass</em> an attempt whose coordinator is down. Otherwise the tails of its
 * partitions would grow with each commuting commit, until no reader has the memory to index them.
 * If the attempt then commits, the index is truncated below its records before they are logged. No
 * snapshot depends on this, because the gate still holds those reads. See journal/read-gate.md.
 * Confined to the shard's scheduler.
 */
final class ProvisionalFolds {
  private final Leadership leadership;
  private final ShardRouter router;
  private final AttemptResolver resolver;
  private @Nullable Function<Finish, CompletableFuture<?>> truncator;

  /** As in {@link ShardCounters}, with the entries that are not applied yet. */
  private long passedToken;

  ProvisionalFolds(Leadership leadership, ShardRouter router, AttemptResolver resolver) {
    this.leadership = leadership;
    this.router = router;
    this.resolver = resolver;
    passedToken = leadership.getState().getCounters().getPassedToken();
  }

  void setTruncator(Function<Finish, CompletableFuture<?>> truncator) {
    this.truncator = truncator;
  }

  /** Returns whether the compaction that starts now may pass {@code holder}. */
  boolean tryPass(LockHolder holder) {
    // A leader of release 0.4.0 would not truncate the index.
    if (!resolver.isCoordinatorDown(holder)
        || !router.getClusterVersion().isActive(ClusterVersion.RELEASE_0_5)) {
      return false;
    }
    if (holder.token > passedToken) {
      passedToken = holder.token;
      // It precedes the fold in the log, so a later leader that has the fold knows of it.
      var _ =
          leadership.append(
              ShardEntry.newBuilder()
                  .setCounters(ShardCounters.newBuilder().setPassedToken(passedToken)));
    }
    return true;
  }

  /**
   * Returns what has to complete before {@code finish} is logged, or null. The holder is finishing,
   * so no later fold passes it.
   */
  @Nullable CompletableFuture<?> truncateIndexes(LockHolder holder, Finish finish) {
    if (holder.token > passedToken || finish.getWrites().isEmpty()) {
      return null;
    }
    // After the first finish, the truncation for a resent one would drop a valid index.
    if (holder.truncation == null || holder.truncation.isCompletedExceptionally()) {
      holder.truncation = Objects.requireNonNull(truncator).apply(finish);
    }
    return holder.truncation;
  }
}

package io.nomadtree.server.download;

import io.nomadtree.server.rpc.ShardQuorum;
import io.nomadtree.server.runtime.Scheduler;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Probes a further shard for a sync whose commit has no read quorum. A node keeps to one shard
 * while that answers in time, so its syncs share the probes. One for each node; thread-safe.
 */
final class QuorumProbes {
  /** From the first wait for the answer. The sync then asks the leased partition's leader. */
  private static final long TIMEOUT_MILLIS = 50;

  /**
   * Once it has an answer, {@link ClusterClock#getKnownPast} includes the shard's logical clock.
   */
  final class Probe {
    private final int shardId;
    private final int index;
    private final CompletableFuture<Boolean> hasAnswered = new CompletableFuture<>();

    private Probe(int shardId, int index) {
      this.shardId = shardId;
      this.index = index;
      var _ = clock.probe(shardId).whenComplete((_, error) -> hasAnswered.complete(error == null));
    }

    boolean completesQuorum(ShardQuorum quorum, Collection<Integer> shardIds) {
      return isReadQuorum(quorum, shardIds, shardId);
    }

    /** Completes with whether the shard has answered in time. */
    CompletableFuture<Boolean> awaitAnswer() {
      if (!hasAnswered.isDone()) {
        Scheduler.Timer timer =
            scheduler.schedule(() -> hasAnswered.complete(false), TIMEOUT_MILLIS);
        var _ = hasAnswered.thenRun(timer::cancel);
      }
      return hasAnswered.thenApply(
          isInTime -> {
            if (!isInTime) {
              firstIndex.set(index + 1);
            }
            return isInTime;
          });
    }
  }

  private final ClusterClock clock;
  private final Scheduler scheduler;

  /** Where in the map the search for a shard begins. */
  private final AtomicInteger firstIndex;

  QuorumProbes(int nodeId, ClusterClock clock, Scheduler scheduler) {
    this.clock = clock;
    this.scheduler = scheduler;
    firstIndex = new AtomicInteger(nodeId);
  }

  /** Returns null unless an allowed shard makes {@code shardIds} a read quorum. */
  @Nullable Probe startProbe(
      ShardQuorum quorum, Collection<Integer> shardIds, IntPredicate isAllowed) {
    List<Integer> candidates = quorum.getShardIds();
    int start = firstIndex.get();
    for (int offset = 0; offset < candidates.size(); offset++) {
      int index = (start + offset) % candidates.size();
      int shardId = candidates.get(index);
      if (isAllowed.test(shardId) && isReadQuorum(quorum, shardIds, shardId)) {
        return new Probe(shardId, index);
      }
    }
    return null;
  }

  private static boolean isReadQuorum(
      ShardQuorum quorum, Collection<Integer> shardIds, int addedShardId) {
    List<Integer> all = new ArrayList<>(shardIds);
    all.add(addedShardId);
    return quorum.isReadQuorum(all);
  }
}

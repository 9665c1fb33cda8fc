package io.nomadtree.server.download;

import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Timestamps;
import io.nomadtree.protocol.EpochOrigin;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.ShardRouter;
import io.nomadtree.server.shard.Epochs;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** The ranges of timestamps that restores have lost. Thread-safe. */
final class LostHistory {
  private final ShardRouter router;
  private final Map<Integer, Long> firstVerdictsByEpoch = new ConcurrentHashMap<>();

  LostHistory(ShardRouter router) {
    this.router = router;
  }

  /** Fails with {@code HISTORY_PRUNED} if a restore has lost the snapshot at {@code timestamp}. */
  CompletableFuture<?> checkNotLost(Epochs epochs, long timestamp) {
    return Futures.collect(
        epochs.getState().getOriginsList().stream()
            .filter(origin -> timestamp > origin.getTimestamp() && !origin.getIsForcedRejoin())
            .map(origin -> findEnd(origin).thenAccept(end -> checkRange(origin, end, timestamp)))
            .toList());
  }

  /** Throws {@code HISTORY_PRUNED} if {@code timestamp} is above the cut of {@code epoch}. */
  static void checkShared(Epochs epochs, long timestamp, int epoch) {
    if (timestamp > epochs.getSharedThrough(epoch)) {
      throw new NomadtreeException(
          ErrorCode.HISTORY_PRUNED,
          "timestamp %s is in the history of epoch %s, which a restore has lost"
              .formatted(Timestamps.format(timestamp), Integer.toUnsignedString(epoch)));
    }
  }

  /** Releases before 0.3.0 did not record it, so the epoch's first verdict stands in, or else 0. */
  private CompletableFuture<Long> findEnd(EpochOrigin origin) {
    long known = firstVerdictsByEpoch.getOrDefault(origin.getEpoch(), origin.getFirstTimestamp());
    if (known != 0) {
      return CompletableFuture.completedFuture(known);
    }
    return InstantResolver.findNextVerdictTimestamp(router, origin.getTimestamp())
        .thenApply(
            first -> {
              first.ifPresent(timestamp -> firstVerdictsByEpoch.put(origin.getEpoch(), timestamp));
              return first.orElse(0);
            });
  }

  private static void checkRange(EpochOrigin origin, long end, long timestamp) {
    if (timestamp < end) {
      throw new NomadtreeException(
          ErrorCode.HISTORY_PRUNED,
          "timestamp %s is in the history between %s and %s, which a restore has lost"
              .formatted(
                  Timestamps.format(timestamp),
                  Timestamps.format(origin.getTimestamp()),
                  Timestamps.format(end)));
    }
  }
}

package io.nomadtree.server.download;

import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Timeline;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.FindTransactionsRequest;
import io.nomadtree.protocol.TimeCorrection;
import io.nomadtree.server.proto.FindDetail;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.ShardRouter;
import io.nomadtree.server.time.ClusterTime;
import java.time.Instant;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/**
 * Finds the snapshot timestamp of a Unix time, or fails where wrong clocks leave it in doubt.
 * Thread-safe.
 */
record InstantResolver(ShardRouter router, ClusterTime time) {
  /** A client's "now" can be slightly ahead of the cluster's, so a request waits up to this. */
  private static final long MAX_WAIT_MILLIS = 250;

  CompletableFuture<Long> resolveInstant(long unixMillis) {
    OptionalLong nowMillis = time.findConfirmedMillis();
    if (nowMillis.isEmpty() || time.needsCorrection()) {
      return CompletableFuture.failedFuture(
          Futures.createUnavailable(
              "instants cannot be resolved while "
                  + (nowMillis.isEmpty()
                      ? "no majority of the nodes' clocks agrees"
                      : "timestamps that ran ahead of the clocks await their correction")));
    }
    if (unixMillis >= nowMillis.getAsLong()
        && unixMillis <= nowMillis.getAsLong() + MAX_WAIT_MILLIS) {
      return Futures.delay(router.getScheduler(), unixMillis - nowMillis.getAsLong() + 2)
          .thenCompose(_ -> resolveInstant(unixMillis));
    }
    Timeline timeline = time.getTimeline();
    long timestamp = timeline.toTimestamp(unixMillis);
    if (!timeline.hasCorrectionAfter(unixMillis)) {
      return CompletableFuture.completedFuture(timestamp);
    }
    Optional<TimeCorrection> clockReturn = timeline.findReturn(timestamp);
    long returnTimestamp = clockReturn.map(TimeCorrection::getFirstTimestamp).orElse(0L);
    return findNextVerdictTimestamp(
            router, clockReturn.map(TimeCorrection::getStepTimestamp).orElse(timestamp))
        .thenApply(
            next -> {
              if (next.isPresent()
                  && (next.getAsLong() < returnTimestamp || timeline.isUndated(next.getAsLong()))) {
                throw new NomadtreeException(
                    ErrorCode.HISTORY_PRUNED,
                    "the state at %s is unknown, because wrong clocks dated the commits before %s;"
                            .formatted(
                                Instant.ofEpochMilli(unixMillis),
                                Instant.ofEpochMilli(
                                    timeline.toUnixMillis(
                                        Math.max(next.getAsLong(), returnTimestamp))))
                        + " use a timestamp or a later instant");
              }
              return timestamp;
            });
  }

  static CompletableFuture<OptionalLong> findNextVerdictTimestamp(
      ShardRouter router, long timestamp) {
    FindTransactionsRequest.Builder find =
        FindTransactionsRequest.newBuilder().setAfterTimestamp(timestamp).setMaxRecordCount(1);
    return router
        .callAll(ShardRequest.newBuilder().setFind(find).setFindDetail(FindDetail.KEYS))
        .thenApply(
            responses ->
                responses.stream()
                    .flatMap(response -> response.getTransactionKeys().getTimestampsList().stream())
                    .mapToLong(Long::longValue)
                    .min());
  }
}

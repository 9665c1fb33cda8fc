package io.nomadtree.server.download;

import io.nomadtree.server.proto.CursorState;
import io.nomadtree.server.proto.ScanResponse;
import io.nomadtree.server.rpc.ShardMap;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Selects the watermark of one download, which has to cover the commits in scope that were
 * acknowledged before the sync began. For one thread at a time.
 *
 * <p>After an upload it is the last verdict's timestamp, which covers the shards of that commit.
 * Any other shard confirms its leadership during its scan, and objects if a scanned partition has a
 * later commit. The download then starts again with a higher watermark. That is impossible once a
 * page has been sent, so a download without such a recent timestamp, or with several pages, first
 * probes the shards that it expects to read.
 */
final class WatermarkSelector {
  private final ReadServices services;
  private final DownloadRequest request;
  private final ShardClocks clocks;
  private @Nullable CompletableFuture<?> probes;
  private long watermark;

  WatermarkSelector(ReadServices services, DownloadRequest request, ShardClocks clocks) {
    this.services = services;
    this.request = request;
    this.clocks = clocks;
    if (request.cursor != null) {
      services.clock().observeCursor(request.cursor);
    }
    if (request.resumed != null) {
      services.clock().observeCursor(request.resumed.getTarget());
    }
  }

  long getWatermark() {
    return watermark;
  }

  /** Returns the watermark that a download which is not resumed tries first. Thread-safe. */
  long computeFirstWatermark(Download.Start start) {
    CursorState cursor = request.cursor;
    // A new store starts at the present, also on the shards that it does not read.
    return Math.max(
        start.minimumWatermark(),
        cursor == null ? Math.max(1, services.clock().getKnownPast()) : cursor.getWatermark());
  }

  void selectFirstWatermark(Download.Start start) {
    if (request.resumed != null) {
      watermark = request.resumed.getTarget().getWatermark();
    } else {
      watermark = computeFirstWatermark(start);
      start.coveredShardIds().forEach(id -> clocks.addTimestamp(id, start.minimumWatermark()));
    }
  }

  /** Raises the watermark to cover each shard that has answered. */
  void raiseWatermark() {
    watermark = Math.max(watermark, clocks.getHighestTimestamp());
  }

  boolean isBelowAnyShard() {
    return clocks.getHighestTimestamp() > watermark;
  }

  /** Returns whether a scan of the shard has to prove that the watermark covers it. */
  boolean needsClock(int shardId) {
    return request.resumed == null && !clocks.isCovered(shardId, watermark);
  }

  void recordResponse(int shardId, ScanResponse response) {
    if (response.hasClock()) {
      clocks.addTimestamp(shardId, response.getClock());
      services.clock().observe(response.getClock());
      services.clock().setDistant(shardId, response.getIsDistant());
    }
  }

  /** Returns the last call's probes, or null. */
  @Nullable CompletableFuture<?> findProbes() {
    return probes;
  }

  /** Probes the shards of {@code cursor} and of {@code tasks}. */
  CompletableFuture<?> probeKnownShards(CursorState cursor, List<ScanTask> tasks) {
    ShardMap shardMap = services.router().getShardMap();
    Set<Integer> shardIds = new TreeSet<>(cursor.getShardIdsList());
    shardIds.removeIf(id -> !shardMap.containsShard(id));
    tasks.forEach(task -> shardIds.add(shardMap.getShardId(task.node().placementKey())));
    probes = clocks.probe(shardIds);
    return probes;
  }

  /** Finds the shards of the scope from the root, and probes them. */
  CompletableFuture<?> discoverShards() {
    probes =
        ShardDiscovery.findShardIds(services, request.subject, request.buildScope())
            .thenCompose(clocks::probe);
    return probes;
  }

  /** For a download without a scan, which would have logged a ceiling above the watermark. */
  CompletableFuture<?> logWatermark(@Nullable CursorState cursor) {
    return cursor == null || watermark > cursor.getWatermark()
        ? services.clock().logCeiling(watermark, request.homeKey)
        : CompletableFuture.completedFuture(null);
  }
}

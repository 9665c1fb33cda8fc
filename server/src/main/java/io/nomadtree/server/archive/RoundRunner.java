package io.nomadtree.server.archive;

import io.nomadtree.core.NomadtreeException;
import io.nomadtree.server.proto.ArchiveFence;
import io.nomadtree.server.proto.ArchiveManifest;
import io.nomadtree.server.proto.ArchiveRequest;
import io.nomadtree.server.proto.ArchiveResponse;
import io.nomadtree.server.proto.ArchiveWait;
import io.nomadtree.server.proto.ManifestShard;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.proto.ShardResponse;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.KeyRange;
import io.nomadtree.server.rpc.ShardMap;
import io.nomadtree.server.rpc.ShardRouter;
import io.nomadtree.server.rpc.StaleShardMapException;
import io.nomadtree.server.runtime.Scheduler;
import io.nomadtree.server.shard.Leadership;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Runs the archive's rounds on the root's leader. A round fences all shards at one timestamp, and
 * writes a manifest once they have uploaded their entries. Rounds run one at a time: at the start
 * of a term, and then only while somebody waits. Confined to the shard's scheduler, except for the
 * getters.
 */
final class RoundRunner {
  /** The time between the starts of two rounds for which no reply waits, and after a failure. */
  private static final long INTERVAL_MILLIS = 500;

  /**
   * An urgent round starts a millisecond after the previous one for each entry of that, but at most
   * this much later. So a busy cluster does not write many small objects.
   */
  private static final long MAX_URGENT_INTERVAL_MILLIS = 50;

  /** How often an idle cluster looks for the seal. */
  static final long CHECK_INTERVAL_MILLIS = 10_000;

  /** How often the store's newest base and its erasures are listed, beside the rounds. */
  private static final long INVENTORY_INTERVAL_MILLIS = 60_000;

  private record Waiter(ArchiveWait request, CompletableFuture<ArchiveResponse> response) {}

  private final Leadership leadership;
  private final ShardRouter router;
  private final ManifestWriter manifests;
  private final ArchiveInventory inventory;
  private final Consumer<NomadtreeException> failureListener;
  private final List<Waiter> waiters = new ArrayList<>();
  private Scheduler.@Nullable Timer timer;
  private boolean isRunning;

  /** Whether the last step has succeeded, so that {@link #manifests} knows the archive's end. */
  private boolean isConnected;

  /** Whether the next round reads the store's bases and erasures. */
  private boolean isInventoryDue;

  /** That of the store's newest base. Until the first round, only the cluster's record counts. */
  private volatile OptionalLong baseCompleteAfter = OptionalLong.of(Long.MAX_VALUE);

  private long lastStartMillis;
  private long lastCheckMillis;
  private long lastEntryCount;
  private volatile long archivedTimestamp;
  private volatile String error = "";

  RoundRunner(
      Leadership leadership,
      ShardRouter router,
      ManifestWriter manifests,
      ArchiveInventory inventory,
      Consumer<NomadtreeException> failureListener) {
    this.leadership = leadership;
    this.router = router;
    this.manifests = manifests;
    this.inventory = inventory;
    this.failureListener = failureListener;
  }

  long getArchivedTimestamp() {
    return archivedTimestamp;
  }

  /** Returns why the last round has failed, or an empty string. */
  String getError() {
    return error;
  }

  /** Before the epoch's first base, nothing is pruned, so a log without a gap is enough. */
  boolean needsBase() {
    long completeAfter = getCompleteAfter();
    long lastBackup = leadership.getState().getEpochs().getState().getLastBackup();
    return completeAfter > lastBackup
        || (lastBackup != 0 && completeAfter > baseCompleteAfter.orElse(-1));
  }

  /** Fails if a round fails first. */
  CompletableFuture<ArchiveResponse> awaitManifest(ArchiveWait request) {
    if (archivedTimestamp >= request.getTimestamp()) {
      return CompletableFuture.completedFuture(createResponse());
    }
    Waiter waiter = new Waiter(request, new CompletableFuture<>());
    waiters.add(waiter);
    scheduleStep();
    return waiter.response;
  }

  /** Yields the manifest of a round that begins after this call, and that finds any new base. */
  CompletableFuture<ArchiveManifest> runUrgentRound() {
    isInventoryDue = true;
    return awaitManifest(
            ArchiveWait.newBuilder()
                .setTimestamp(leadership.issueTimestamp())
                .setIsUrgent(true)
                .build())
        .thenApply(_ -> manifests.getLastManifest());
  }

  /** Runs the first round, which also compares all shards with the last manifest. */
  void start() {
    runStep();
    scheduleInventory();
  }

  private void scheduleInventory() {
    leadership.schedule(
        () ->
            Futures.onComplete(
                compareInventory(), leadership, _ -> scheduleInventory(), _ -> scheduleInventory()),
        INVENTORY_INTERVAL_MILLIS);
  }

  /**
   * Finds objects that were deleted from an otherwise unchanged store. A long listing delays no
   * round, and so can be outdated: only the round that it requests records the base.
   */
  private CompletableFuture<?> compareInventory() {
    if (!isConnected) {
      return CompletableFuture.completedFuture(null);
    }
    return inventory
        .ensureErasures(/* listsStore= */ true)
        .thenComposeAsync(_ -> inventory.findBaseCompleteAfter(), leadership)
        .thenComposeAsync(
            found ->
                found.equals(baseCompleteAfter) || !isConnected
                    ? CompletableFuture.<ArchiveManifest>completedFuture(null)
                    : runUrgentRound(),
            leadership);
  }

  private void scheduleStep() {
    if (isRunning) {
      return;
    }
    if (timer != null) {
      timer.cancel();
    }
    long delayMillis = getNextStartMillis() - leadership.getEnvironment().getMonotonicMillis();
    if (delayMillis <= 0) {
      runStep();
    } else {
      timer = leadership.schedule(this::scheduleStep, delayMillis);
    }
  }

  private long getNextStartMillis() {
    if (!error.isEmpty()) {
      return lastStartMillis + INTERVAL_MILLIS;
    }
    if (!isConnected) {
      return lastStartMillis;
    }
    if (waiters.isEmpty()) {
      return lastCheckMillis + CHECK_INTERVAL_MILLIS;
    }
    return lastStartMillis
        + (waiters.stream().anyMatch(waiter -> waiter.request.getIsUrgent())
            ? Math.min(lastEntryCount, MAX_URGENT_INTERVAL_MILLIS)
            : INTERVAL_MILLIS);
  }

  private void runStep() {
    isRunning = true;
    Futures.onComplete(
        selectStep(leadership.getEnvironment().getMonotonicMillis()),
        leadership,
        isStillConnected -> {
          isRunning = false;
          isConnected = isStillConnected;
          error = "";
          releaseWaiters();
          scheduleStep();
        },
        failure -> {
          isRunning = false;
          isConnected = false;
          error = String.valueOf(failure.getMessage());
          failureListener.accept(failure);
          waiters.forEach(waiter -> waiter.response.completeExceptionally(failure));
          waiters.clear();
          if (!(failure instanceof ArchiveConflictException)) {
            scheduleStep();
          }
        });
  }

  /** The step yields the next value of {@link #isConnected}. */
  private CompletableFuture<Boolean> selectStep(long nowMillis) {
    if (isConnected && nowMillis - lastCheckMillis >= CHECK_INTERVAL_MILLIS) {
      lastCheckMillis = nowMillis;
      return manifests.checkUnchanged();
    }
    lastStartMillis = nowMillis;
    if (isConnected) {
      return runRound();
    }
    lastCheckMillis = nowMillis;
    isInventoryDue = true;
    return manifests.connect().thenComposeAsync(_ -> runRound(), leadership);
  }

  private CompletableFuture<Boolean> runRound() {
    ArchiveManifest previous = manifests.getLastManifest();
    leadership.observe(previous.getTimestamp());
    waiters.forEach(waiter -> leadership.observe(waiter.request.getTimestamp()));
    ArchiveFence fence =
        ArchiveFence.newBuilder()
            .setTimestamp(leadership.issueTimestamp())
            .setClusterId(manifests.getHeader().getClusterId())
            .setArchiveId(manifests.getHeader().getArchiveId())
            .setLastManifest(previous.getNumber())
            .build();
    CompletableFuture<Boolean> isSameStore = manifests.checkLastObject();
    Map<Integer, ManifestShard> previousShards =
        previous.getShardsList().stream()
            .collect(Collectors.toMap(ManifestShard::getShardId, shard -> shard));
    IntToLongFunction getNextPosition =
        shardId ->
            previousShards
                .getOrDefault(shardId, ManifestShard.getDefaultInstance())
                .getNextPosition();
    IntFunction<ArchiveFence> createFence =
        shardId -> addPrevious(fence, previousShards.get(shardId));
    CompletableFuture<List<ArchiveResponse>> fenced =
        router.route(map -> fenceShards(map.shards(), createFence));
    boolean checksInventory = isInventoryDue;
    isInventoryDue = false;
    CompletableFuture<Integer> erasureCount = inventory.ensureErasures(checksInventory);
    return CompletableFuture.allOf(isSameStore, fenced, erasureCount)
        .thenComposeAsync(
            _ ->
                isSameStore.join()
                    ? finishRound(
                        fence.getTimestamp(),
                        erasureCount.join(),
                        fenced.join(),
                        previous,
                        getNextPosition)
                    : CompletableFuture.completedFuture(false),
            leadership)
        .thenComposeAsync(
            isCreated ->
                isCreated && (checksInventory || erasureCount.join() != previous.getErasureCount())
                    ? checkInventory().thenApply(_ -> true)
                    : CompletableFuture.completedFuture(isCreated),
            leadership)
        .thenApplyAsync(
            isCreated -> {
              if (isCreated) {
                archivedTimestamp = fence.getTimestamp();
              }
              return isCreated;
            },
            leadership);
  }

  /**
   * It follows the round's manifest. A store that replaces this one later lacks that manifest, or
   * has all that this finds.
   */
  private CompletableFuture<?> checkInventory() {
    return CompletableFuture.allOf(
        inventory
            .findBaseCompleteAfter()
            .thenAcceptAsync(found -> baseCompleteAfter = found, leadership),
        inventory.ensureErasures(/* listsStore= */ true));
  }

  private static ArchiveFence addPrevious(ArchiveFence fence, @Nullable ManifestShard previous) {
    return previous == null
        ? fence
        : fence.toBuilder()
            .setNextPosition(previous.getNextPosition())
            .setLastKey(previous.getLastKey())
            .build();
  }

  private CompletableFuture<List<ArchiveResponse>> fenceShards(
      List<ShardMap.Shard> shards, IntFunction<ArchiveFence> createFence) {
    List<CompletableFuture<ShardResponse>> responses =
        router.callEach(
            shards,
            shard ->
                ShardRequest.newBuilder()
                    .setArchive(
                        ArchiveRequest.newBuilder().setFence(createFence.apply(shard.id()))));
    List<CompletableFuture<ArchiveResponse>> verified = new ArrayList<>();
    for (ShardMap.Shard shard : shards) {
      verified.add(
          verifyFence(
              shard,
              responses.get(verified.size()),
              createFence.apply(shard.id()).getNextPosition()));
    }
    return Futures.collect(verified);
  }

  /** The ranges of a round must be those of one map, so that they cover all keys. */
  private CompletableFuture<ArchiveResponse> verifyFence(
      ShardMap.Shard shard, CompletableFuture<ShardResponse> call, long nextPosition) {
    return call.thenApply(
            response -> {
              ManifestShard fenced = response.getArchive().getShard();
              if (!shard.range().equals(new KeyRange(fenced.getFirstKey(), fenced.getLastKey()))) {
                router.observeRange(shard.id(), fenced.getLastKey());
                throw new StaleShardMapException(shard.id());
              }
              return response.getArchive();
            })
        .thenComposeAsync(fenced -> manifests.verifyShard(fenced, nextPosition), leadership);
  }

  private CompletableFuture<Boolean> finishRound(
      long timestamp,
      int erasureCount,
      List<ArchiveResponse> responses,
      ArchiveManifest previous,
      IntToLongFunction getNextPosition) {
    ArchiveManifest.Builder manifest =
        ArchiveManifest.newBuilder()
            .setTimestamp(timestamp)
            .setClusterVersion(router.getClusterVersion().active())
            .setErasureCount(erasureCount)
            .setCompleteAfter(previous.getCompleteAfter());
    lastEntryCount = 0;
    for (ArchiveResponse response : responses) {
      ManifestShard shard = response.getShard();
      manifest
          .addShards(shard)
          .setCompleteAfter(Math.max(manifest.getCompleteAfter(), response.getCompleteAfter()))
          .setCeiling(Math.max(manifest.getCeiling(), response.getCeiling()));
      lastEntryCount += shard.getNextPosition() - getNextPosition.applyAsLong(shard.getShardId());
    }
    return manifests.appendManifest(manifest, responses);
  }

  private void releaseWaiters() {
    ArchiveResponse response = createResponse();
    List<Waiter> released =
        waiters.stream()
            .filter(waiter -> waiter.request.getTimestamp() <= archivedTimestamp)
            .toList();
    waiters.removeIf(waiter -> waiter.request.getTimestamp() <= archivedTimestamp);
    released.forEach(waiter -> waiter.response.complete(response));
  }

  private ArchiveResponse createResponse() {
    return ArchiveResponse.newBuilder()
        .setArchivedTimestamp(archivedTimestamp)
        .setNeedsBase(needsBase())
        .build();
  }

  private long getCompleteAfter() {
    return leadership.getState().getArchiveQueue().getState().getCompleteAfter();
  }
}

package io.nomadtree.server.erasure;

import com.google.protobuf.ByteString;
import io.nomadtree.server.proto.DeferredPositions;
import io.nomadtree.server.proto.ErasureResponse;
import io.nomadtree.server.proto.HeaderWrite;
import io.nomadtree.server.proto.RewritePosition;
import io.nomadtree.server.proto.ShardEntry;
import io.nomadtree.server.proto.ShardWrites;
import io.nomadtree.server.proto.StoredChunk;
import io.nomadtree.server.proto.StoredErasure;
import io.nomadtree.server.proto.SweepJob;
import io.nomadtree.server.proto.SweepProgress;
import io.nomadtree.server.proto.SweepResult;
import io.nomadtree.server.redaction.RecordRedactor;
import io.nomadtree.server.redaction.Redaction;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.KeyRange;
import io.nomadtree.server.shard.ChunkCodec;
import io.nomadtree.server.shard.GrantedNames;
import io.nomadtree.server.shard.Leadership;
import io.nomadtree.server.shard.ShardKeys;
import io.nomadtree.server.shard.ShardState;
import io.nomadtree.server.shard.TransactionStore;
import io.nomadtree.server.storage.KeySpace;
import io.nomadtree.server.storage.Messages;
import io.nomadtree.server.storage.RangeCursor;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Runs a shard's {@link SweepJob}: it rewrites the stored transactions, and then the erased
 * partitions, whose fields those can share. Each step is one bounded log entry, computed on a bulk
 * thread. Another leader continues from the stored progress, and each half of a split starts the
 * job again. Confined to the shard's scheduler, except for the scan.
 */
final class Sweeper {
  private static final int MAX_CHUNK_BYTES_PER_STEP = 4 << 20;
  private static final long PENDING_COMMIT_POLL_MILLIS = 50;

  /** The writes of one step, and the key at which the next one begins, or an empty one. */
  private record Step(ShardWrites.Builder writes, ByteString nextKey) {}

  private final Leadership leadership;
  private final ErasureRegistry registry;
  private final ErasureService.Shard shard;
  private final Runnable cacheCleaner;

  private SweepJob job = SweepJob.getDefaultInstance();
  private SweepProgress progress = SweepProgress.getDefaultInstance();
  private KeyRange range = KeyRange.ALL;
  private CompletableFuture<List<SweepResult>> results =
      CompletableFuture.completedFuture(List.of());

  Sweeper(
      Leadership leadership,
      ErasureRegistry registry,
      ErasureService.Shard shard,
      Runnable cacheCleaner) {
    this.cacheCleaner = cacheCleaner;
    this.leadership = leadership;
    this.registry = registry;
    this.shard = shard;
  }

  /** Starts {@code requested} unless a job runs, and returns its results once it has ended. */
  ErasureResponse pollJob(SweepJob requested) {
    if (results.isCompletedExceptionally()) {
      Throwable failure = results.exceptionNow();
      job = SweepJob.getDefaultInstance();
      results = CompletableFuture.completedFuture(List.of());
      throw Futures.toError(failure);
    }
    if (!results.isDone()) {
      return ErasureResponse.getDefaultInstance();
    }
    if (requested.equals(job) && range.equals(leadership.getRange())) {
      return ErasureResponse.newBuilder()
          .setIsDone(true)
          .addAllResults(results.resultNow())
          .build();
    }
    job = requested;
    range = leadership.getRange();
    results = Futures.composeOn(leadership, this::runJob);
    return ErasureResponse.getDefaultInstance();
  }

  private CompletableFuture<List<SweepResult>> runJob() {
    List<Redaction> redactions =
        job.getErasureIdsList().stream()
            .map(registry::getErasure)
            .map(registry::loadRedaction)
            .toList();
    progress = loadProgress();
    ChunkRedactor redactor =
        new ChunkRedactor(leadership.getState().getStore(), redactions, progress);
    // Afterwards the shard has applied all commits and verdicts up to the job's timestamp.
    CompletableFuture<?> steps =
        shard
            .gate()
            .admitAll(job.getId())
            .thenComposeAsync(_ -> shard.coordinator().awaitQueuedUploads(), leadership)
            .thenComposeAsync(_ -> rewriteAllChunks(redactor), leadership);
    if (job.getIsCheck()) {
      steps = steps.thenComposeAsync(_ -> deleteGrantedNames(redactions), leadership);
    } else {
      steps =
          steps
              .thenComposeAsync(
                  _ ->
                      registry.runInOrder(
                          redactions.subList(progress.getErasureIndex(), redactions.size()),
                          this::rewriteTree),
                  leadership)
              .thenComposeAsync(_ -> deleteCheckpoints(), leadership)
              .thenRun(cacheCleaner);
    }
    return steps.thenApply(_ -> redactor.listResults());
  }

  private SweepProgress loadProgress() {
    SweepProgress stored =
        Messages.load(
            SweepProgress.parser(),
            leadership.getState().getStore(),
            KeySpace.SWEEP_PROGRESS.getPrefix());
    if (stored != null
        && stored.getJob().equals(job)
        && stored.getFirstKey() == range.firstKey()
        && stored.getLastKey() == range.lastKey()) {
      return stored;
    }
    SweepProgress.Builder initial =
        SweepProgress.newBuilder()
            .setJob(job)
            .setFirstKey(range.firstKey())
            .setLastKey(range.lastKey())
            .setNextChunkKey(
                ByteString.copyFrom(ShardKeys.TransactionIndex.ALL.getKey("", job.getAfter() + 1)));
    job.getErasureIdsList().forEach(id -> initial.addResultsBuilder().setErasureId(id));
    return initial.build();
  }

  private CompletableFuture<Void> saveProgress(
      SweepProgress.Builder next, ShardWrites.Builder writes) {
    progress = next.build();
    ShardState.addPut(writes, KeySpace.SWEEP_PROGRESS.getPrefix(), progress);
    return appendWrites(writes);
  }

  private CompletableFuture<Void> rewriteAllChunks(ChunkRedactor redactor) {
    return Futures.repeat(
        leadership,
        () ->
            progress.getNextChunkKey().isEmpty()
                ? CompletableFuture.completedFuture(false)
                : shard
                    .pruner()
                    .runChunkUpdate(() -> rewriteChunks(redactor))
                    .thenApply(_ -> true));
  }

  private CompletableFuture<Void> rewriteTree(Redaction redaction) {
    StoredErasure erasure = redaction.getErasure();
    List<Long> placementKeys =
        Stream.concat(erasure.getPlacementKeysList().stream(), erasure.getParentKeysList().stream())
            .filter(range::contains)
            .toList();
    return Futures.repeat(
            leadership,
            () ->
                placementKeys.isEmpty()
                        || progress.getPosition().getPhase() == RewritePosition.Phase.DONE
                    ? CompletableFuture.completedFuture(false)
                    : rewritePartitions(placementKeys, redaction).thenApply(_ -> true))
        .thenComposeAsync(_ -> rewriteDeferredPositions(redaction), leadership)
        .thenComposeAsync(_ -> shard.derivedEraser().apply(redaction), leadership)
        .thenComposeAsync(
            _ ->
                saveProgress(
                    progress.toBuilder()
                        .setErasureIndex(progress.getErasureIndex() + 1)
                        .clearPosition(),
                    ShardWrites.newBuilder()),
            leadership);
  }

  private CompletableFuture<Void> rewritePartitions(List<Long> placementKeys, Redaction redaction) {
    checkRange();
    RewritePosition start = progress.getPosition();
    return shard
        .maintainer()
        .submitJob(
            compactor ->
                compactor.rewritePartitions(placementKeys, new RecordRedactor(redaction), start))
        .thenComposeAsync(
            next ->
                next.equals(start)
                    ? Futures.delay(leadership, PENDING_COMMIT_POLL_MILLIS)
                    : saveProgress(
                        progress.toBuilder().setPosition(next), ShardWrites.newBuilder()),
            leadership);
  }

  /** A check begins once every device has uploaded its work from before the erasures. */
  private CompletableFuture<Void> deleteGrantedNames(List<Redaction> redactions) {
    return appendWrites(
        new GrantedNames(leadership.getState().getStore())
            .createDeletes(node -> redactions.stream().anyMatch(each -> each.erasesName(node))));
  }

  /** A follower can have kept one of release 0.3.0 that the leader's conversion never saw. */
  private CompletableFuture<Void> deleteCheckpoints() {
    ShardWrites.Builder writes = ShardWrites.newBuilder();
    writes
        .addDeletedRangesBuilder()
        .setFirstKey(ByteString.copyFrom(KeySpace.CHECKPOINTS.getPrefix()))
        .setEndKey(
            ByteString.copyFrom(new byte[] {(byte) (KeySpace.CHECKPOINTS.getPrefixByte() + 1)}));
    return appendWrites(writes);
  }

  /** A forced rejoin of an earlier release can have left names there. */
  private CompletableFuture<Void> rewriteDeferredPositions(Redaction redaction) {
    ShardWrites.Builder writes = ShardWrites.newBuilder();
    byte[] prefix = KeySpace.DEFERRED_POSITIONS.getPrefix();
    try (RangeCursor cursor = new RangeCursor(leadership.getState().getStore())) {
      for (cursor.seek(prefix); cursor.isWithin(prefix); cursor.next()) {
        List<HeaderWrite> headers =
            cursor.parseValue(DeferredPositions.parser()).getHeadersList().stream()
                .map(new RecordRedactor(redaction)::redactHeader)
                .toList();
        ShardState.addPut(
            writes, cursor.getKey(), DeferredPositions.newBuilder().addAllHeaders(headers).build());
      }
    }
    return writes.getPutKeysCount() == 0
        ? CompletableFuture.completedFuture(null)
        : appendWrites(writes);
  }

  private CompletableFuture<Void> rewriteChunks(ChunkRedactor redactor) {
    ByteString firstKey = progress.getNextChunkKey();
    return CompletableFuture.supplyAsync(
            () -> scanChunks(redactor, firstKey), leadership.getEnvironment().getBulkPool())
        .thenComposeAsync(
            step ->
                saveProgress(
                    progress.toBuilder()
                        .setNextChunkKey(step.nextKey)
                        .clearResults()
                        .addAllResults(redactor.listResults()),
                    job.getIsCheck() ? ShardWrites.newBuilder() : step.writes),
            leadership);
  }

  private Step scanChunks(ChunkRedactor redactor, ByteString firstKey) {
    ShardWrites.Builder writes = ShardWrites.newBuilder();
    // A chunk is stored under its last verdict, which can follow the job's timestamp.
    byte[] prefix = ShardKeys.TransactionIndex.ALL.getPrefix("");
    long byteCount = 0;
    redactor.clearCaches();
    try (RangeCursor cursor = new RangeCursor(leadership.getState().getStore())) {
      for (cursor.seek(firstKey.toByteArray()); cursor.isWithin(prefix); cursor.next()) {
        if (byteCount >= MAX_CHUNK_BYTES_PER_STEP) {
          return new Step(writes, ByteString.copyFrom(cursor.getKey()));
        }
        StoredChunk chunk =
            ChunkCodec.decodeStored(leadership.getState().getStore(), cursor.getValue());
        byteCount += chunk.getSerializedSize();
        if (range.contains(TransactionStore.getHomeKey(chunk))) {
          redactor.redactChunk(chunk, writes);
        }
      }
    }
    return new Step(writes, ByteString.EMPTY);
  }

  /** A write after a split could bring back a key that the shard has given away. */
  private void checkRange() {
    if (!range.equals(leadership.getRange())) {
      throw Futures.createUnavailable(
          "shard " + leadership.getShardId() + " was split during a rewrite");
    }
  }

  private CompletableFuture<Void> appendWrites(ShardWrites.Builder writes) {
    checkRange();
    return leadership.append(ShardEntry.newBuilder().setWrites(writes));
  }
}

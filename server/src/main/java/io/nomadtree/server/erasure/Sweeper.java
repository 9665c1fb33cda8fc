package io.nomadtree.server.erasure;

import com.google.protobuf.ByteString;
import io.nomadtree.server.proto.DeferredPositions;
import io.nomadtree.server.proto.ErasureResponse;
import io.nomadtree.server.proto.HeaderWrite;
import io.nomadtree.server.proto.PartitionRewrite;
import io.nomadtree.server.proto.ShardEntry;
import io.nomadtree.server.proto.ShardWrites;
import io.nomadtree.server.proto.StoredChunk;
import io.nomadtree.server.proto.StoredErasure;
import io.nomadtree.server.proto.SweepJob;
import io.nomadtree.server.proto.SweepResult;
import io.nomadtree.server.redaction.RecordRedactor;
import io.nomadtree.server.redaction.Redaction;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.KeyRange;
import io.nomadtree.server.shard.ChunkCodec;
import io.nomadtree.server.shard.Leadership;
import io.nomadtree.server.shard.ShardKeys;
import io.nomadtree.server.shard.ShardState;
import io.nomadtree.server.shard.TransactionStore;
import io.nomadtree.server.storage.KeySpace;
import io.nomadtree.server.storage.RangeCursor;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a shard's {@link SweepJob}: it rewrites the stored transactions, and then the erased
 * partitions, whose fields those can share. Another leader, and each half of a split, starts the
 * job again. Confined to the shard's scheduler, except for the scan.
 */
final class Sweeper {
  private static final int MAX_PARTITIONS_PER_ENTRY = 32;
  private static final int MAX_CHUNK_BYTES_PER_STEP = 4 << 20;

  /** The writes of one step, and the key at which the next one begins, or null. */
  private record Step(ShardWrites.Builder writes, @Nullable ByteString nextKey) {}

  private final Leadership leadership;
  private final ErasureRegistry registry;
  private final ErasureService.Shard shard;
  private final Runnable cacheCleaner;

  private SweepJob job = SweepJob.getDefaultInstance();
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
    List<StoredErasure> erasures =
        job.getErasureIdsList().stream().map(registry::getErasure).toList();
    List<Redaction> redactions = erasures.stream().map(registry::loadRedaction).toList();
    ChunkRedactor redactor =
        new ChunkRedactor(leadership.getState().getStore(), redactions, job.getResolvedWorkList());
    // Afterwards the shard has applied all commits and verdicts up to the job's timestamp.
    CompletableFuture<?> steps =
        shard
            .gate()
            .admitAll(job.getId())
            .thenComposeAsync(_ -> shard.coordinator().awaitQueuedUploads(), leadership);
    steps = steps.thenComposeAsync(_ -> rewriteAllChunks(redactor), leadership);
    if (!job.getIsCheck()) {
      for (int i = 0; i < erasures.size(); i++) {
        StoredErasure erasure = erasures.get(i);
        Redaction redaction = redactions.get(i);
        steps =
            steps
                .thenComposeAsync(_ -> rewritePartitions(erasure), leadership)
                .thenComposeAsync(_ -> rewriteDeferredPositions(redaction), leadership)
                .thenComposeAsync(_ -> shard.derivedEraser().apply(redaction), leadership);
      }
    }
    return steps.thenApply(
        _ -> {
          if (!job.getIsCheck()) {
            cacheCleaner.run();
          }
          return redactor.listResults();
        });
  }

  private CompletableFuture<Void> rewriteAllChunks(ChunkRedactor redactor) {
    ByteString[] nextKey = {
      ByteString.copyFrom(ShardKeys.TransactionIndex.ALL.getKey("", job.getAfter() + 1))
    };
    return Futures.repeat(
        leadership,
        () ->
            shard
                .pruner()
                .runChunkUpdate(() -> rewriteChunks(redactor, nextKey[0]))
                .thenApply(
                    step -> {
                      nextKey[0] = Objects.requireNonNullElse(step.nextKey, ByteString.EMPTY);
                      return step.nextKey != null;
                    }));
  }

  private CompletableFuture<Void> rewritePartitions(StoredErasure erasure) {
    Iterator<List<Long>> batches =
        Stream.concat(erasure.getPlacementKeysList().stream(), erasure.getParentKeysList().stream())
            .filter(range::contains)
            .gather(Gatherers.windowFixed(MAX_PARTITIONS_PER_ENTRY))
            .toList()
            .iterator();
    return Futures.repeat(
        leadership,
        () -> {
          if (!batches.hasNext()) {
            return CompletableFuture.completedFuture(false);
          }
          PartitionRewrite.Builder rewrite =
              PartitionRewrite.newBuilder()
                  .addAllPlacementKeys(batches.next())
                  .setDocument(registry.loadDocument(erasure));
          return appendWrites(ShardWrites.newBuilder().setRewrite(rewrite)).thenApply(_ -> true);
        });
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

  private CompletableFuture<Step> rewriteChunks(ChunkRedactor redactor, ByteString firstKey) {
    return CompletableFuture.supplyAsync(
            () -> scanChunks(redactor, firstKey), leadership.getEnvironment().getBulkPool())
        .thenComposeAsync(
            step ->
                job.getIsCheck() || step.writes.getPutKeysCount() == 0
                    ? CompletableFuture.completedFuture(step)
                    : appendWrites(step.writes).thenApply(_ -> step),
            leadership);
  }

  private Step scanChunks(ChunkRedactor redactor, ByteString firstKey) {
    ShardWrites.Builder writes = ShardWrites.newBuilder();
    // A chunk is stored under its last verdict, which can follow the job's timestamp.
    byte[] prefix = ShardKeys.TransactionIndex.ALL.getPrefix("");
    long byteCount = 0;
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
    return new Step(writes, null);
  }

  /** A write after a split could bring back a key that the shard has given away. */
  private CompletableFuture<Void> appendWrites(ShardWrites.Builder writes) {
    if (!range.equals(leadership.getRange())) {
      throw Futures.createUnavailable(
          "shard " + leadership.getShardId() + " was split during a rewrite");
    }
    return leadership.append(ShardEntry.newBuilder().setWrites(writes));
  }
}

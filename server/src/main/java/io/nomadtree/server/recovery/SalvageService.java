package io.nomadtree.server.recovery;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ClusterMap;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.TimeCorrections;
import io.nomadtree.server.backup.BackupFormat;
import io.nomadtree.server.backup.PageReader;
import io.nomadtree.server.proto.BackupResponse;
import io.nomadtree.server.proto.ReadReplica;
import io.nomadtree.server.proto.ReplicaSummary;
import io.nomadtree.server.proto.SalvageRequest;
import io.nomadtree.server.proto.SalvageResponse;
import io.nomadtree.server.proto.ShardEntry;
import io.nomadtree.server.proto.ShardWrites;
import io.nomadtree.server.proto.StoredChunk;
import io.nomadtree.server.replication.RaftReplication;
import io.nomadtree.server.replication.ReplicaView;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.KeyRange;
import io.nomadtree.server.shard.ChunkCodec;
import io.nomadtree.server.shard.Completeness;
import io.nomadtree.server.shard.Epochs;
import io.nomadtree.server.shard.ShardKeys;
import io.nomadtree.server.shard.StoredOverride;
import io.nomadtree.server.shard.TransactionStore;
import io.nomadtree.server.split.ShardRanges;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.Messages;
import io.nomadtree.server.storage.RangeCursor;
import io.nomadtree.server.topology.ClusterMaps;
import io.nomadtree.server.topology.Topology;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** One node's part in a {@link Salvage}. Thread-safe. */
public record SalvageService(
    int nodeId, RaftReplication replication, Topology topology, Executor bulkPool) {
  /** The command holds a page of each shard. */
  private static final int MAX_CHUNK_PAGE_BYTES = 256 << 10;

  private static final byte[] CHUNK_PREFIX = ShardKeys.TransactionIndex.ALL.getPrefix("");

  public CompletableFuture<SalvageResponse> handle(SalvageRequest request) {
    BackupFormat.checkVersions(request.getFormatVersion(), BackupFormat.VERSION);
    return switch (request.getActionCase()) {
      case DESCRIBE -> describeReplicas();
      case HALT -> replication.halt().thenCompose(_ -> describeReplicas());
      case READ -> readPage(request.getRead());
      case ACTION_NOT_SET ->
          throw new NomadtreeException(ErrorCode.MALFORMED, "the salvage request has no action");
    };
  }

  private CompletableFuture<SalvageResponse> describeReplicas() {
    List<CompletableFuture<ReplicaSummary>> summaries =
        replication.listStartedGroupIds().stream()
            .filter(groupId -> groupId != ClusterMaps.METADATA_GROUP_ID)
            .map(shardId -> replication.inspectReplica(shardId, view -> summarize(shardId, view)))
            .toList();
    return Futures.collect(summaries)
        .thenApply(
            all ->
                SalvageResponse.newBuilder()
                    .setMap(topology.getMap())
                    .addAllReplicas(
                        all.stream().filter(replica -> replica.getShardId() != 0).toList())
                    .build());
  }

  private ReplicaSummary summarize(int shardId, ReplicaView view) {
    // The log of a founding shard alone can have its first commits.
    if (view.appliedIndex() == 0
        && (view.last().getIndex() == 0
            || topology.getMap().getShards(shardId).getSourceShardId() != 0)) {
      return ReplicaSummary.getDefaultInstance();
    }
    KeyRange range =
        ShardRanges.findSplitRange(shardId, view.store())
            .orElseGet(() -> getInitialRange(topology.getMap(), shardId));
    return ReplicaSummary.newBuilder()
        .setNodeId(nodeId)
        .setShardId(shardId)
        .setFirstKey(range.firstKey())
        .setLastKey(range.lastKey())
        .setLast(view.last())
        .setAppliedIndex(view.appliedIndex())
        .setCompleteThrough(Completeness.computeCompleteThrough(view.store(), view.term()))
        .setCounters(Completeness.loadCounters(view.store()))
        .setEpochState(Epochs.load(view.store()).getState())
        .setIsIntact(view.isIntact() && !StoredOverride.isUnfinished(view.store(), view.term()))
        .setTimeline(
            Objects.requireNonNullElse(
                Messages.load(TimeCorrections.parser(), view.store(), ShardKeys.getTimelineKey()),
                TimeCorrections.getDefaultInstance()))
        .build();
  }

  /** Returns the range of a shard together with those of the shards that were split from it. */
  private static KeyRange getInitialRange(ClusterMap map, int shardId) {
    KeyRange range = ClusterMaps.toShardMap(map).getShard(shardId).range();
    return ClusterMaps.listDataShards(map).stream()
        .filter(shard -> shard.getSourceShardId() == shardId && shard.getParentShardId() == 0)
        .map(child -> getInitialRange(map, child.getId()).lastKey())
        .max(Long::compareUnsigned)
        .map(lastKey -> new KeyRange(range.firstKey(), lastKey))
        .orElse(range);
  }

  private CompletableFuture<SalvageResponse> readPage(ReadReplica request) {
    KeyRange range = new KeyRange(request.getFirstKey(), request.getLastKey());
    if (request.hasUnappliedChunks()) {
      return replication.inspectReplica(
          request.getShardId(), view -> readUnappliedChunks(checkHalted(view, request), range));
    }
    return replication
        .inspectReplica(request.getShardId(), view -> checkHalted(view, request).store())
        .thenApplyAsync(store -> readStore(store, range, request), bulkPool);
  }

  private ReplicaView checkHalted(ReplicaView view, ReadReplica request) {
    if (!view.isHalted() || view.appliedIndex() != request.getAppliedIndex()) {
      throw new NomadtreeException(
          ErrorCode.MALFORMED,
          "the replica of shard %d on node %d is not halted at applied_index=%d; run the command again"
              .formatted(request.getShardId(), nodeId, request.getAppliedIndex()));
    }
    return view;
  }

  private static SalvageResponse readStore(
      KeyValueStore store, KeyRange range, ReadReplica request) {
    if (request.hasChunksAfter()) {
      return readChunks(store, range, request.getChunksAfter());
    }
    BackupResponse.Builder page = PageReader.readPage(store, range, request.getBackupPage());
    return SalvageResponse.newBuilder()
        .setPage(page.getPage())
        .setNextPosition(page.getNextPosition())
        .build();
  }

  private static SalvageResponse readChunks(
      KeyValueStore store, KeyRange range, long afterTimestamp) {
    SalvageResponse.Builder page = SalvageResponse.newBuilder();
    long visitedBytes = 0;
    try (RangeCursor cursor = new RangeCursor(store)) {
      for (cursor.seek(ShardKeys.TransactionIndex.ALL.getKey("", afterTimestamp + 1));
          cursor.isWithin(CHUNK_PREFIX);
          cursor.next()) {
        StoredChunk chunk = ChunkCodec.decodeStored(store, cursor.getValue());
        if (range.contains(TransactionStore.getHomeKey(chunk))) {
          page.addChunks(chunk);
        }
        visitedBytes += chunk.getSerializedSize();
        if (visitedBytes >= MAX_CHUNK_PAGE_BYTES) {
          return page.setNextChunksAfter(TransactionStore.getTimestamp(chunk)).build();
        }
      }
    }
    return page.build();
  }

  /** A lost leader can have acknowledged these decisions before it told this replica. */
  private static SalvageResponse readUnappliedChunks(ReplicaView view, KeyRange range) {
    ByteString chunkPrefix = ByteString.copyFrom(CHUNK_PREFIX);
    List<StoredChunk> chunks = new ArrayList<>();
    for (ByteString entry : view.unappliedEntries().get()) {
      ShardWrites writes = Messages.parse(ShardEntry.parser(), entry).getDecision().getHomeWrites();
      for (int index = 0; index < writes.getPutKeysCount(); index++) {
        if (writes.getPutKeys(index).startsWith(chunkPrefix)) {
          chunks.add(
              ChunkCodec.decodeDecided(
                  writes.getPutValues(index), writes.getPartitionWritesList()));
        }
      }
    }
    chunks.removeIf(chunk -> !range.contains(TransactionStore.getHomeKey(chunk)));
    chunks.sort(Comparator.comparingLong(TransactionStore::getTimestamp));
    return SalvageResponse.newBuilder().addAllChunks(chunks).build();
  }
}

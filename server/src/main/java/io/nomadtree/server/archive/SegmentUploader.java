package io.nomadtree.server.archive;

import io.nomadtree.server.objectstore.ObjectStore;
import io.nomadtree.server.proto.ArchiveEntry;
import io.nomadtree.server.proto.ArchiveHeader;
import io.nomadtree.server.proto.ArchiveSegment;
import io.nomadtree.server.proto.ArchiveState;
import io.nomadtree.server.proto.ArchiveUpdate;
import io.nomadtree.server.proto.ShardEntry;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.runtime.MemoryAccount;
import io.nomadtree.server.runtime.MemoryBudget;
import io.nomadtree.server.shard.ArchiveQueue;
import io.nomadtree.server.shard.Leadership;
import io.nomadtree.server.storage.Messages;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Uploads a shard's queue, one segment at a time. A segment is created only if its first position
 * is free. One that exists comes from an earlier leader or attempt, and is compared with the queue,
 * so segments never overlap, and a copy of the shard with another history is found out. Confined to
 * the shard's scheduler.
 */
final class SegmentUploader {
  private static final int MAX_SEGMENT_BYTES = 8 << 20;

  /** The entries, their compressed segment, and its encrypted copy. */
  private static final int HEAP_BYTES_PER_ENTRY_BYTE = 3;

  private record Upload(int entryCount, long byteCount, boolean isCreated) {}

  private final Leadership leadership;
  private final ArchiveQueue queue;
  private final ObjectStore store;
  private final String location;
  private final Executor bulkPool;
  private final MemoryBudget budget;

  /** The end of the last segment. The state follows once the truncation is applied. */
  private long uploadedPosition;

  /** Whether the header and the segments have been read since the last failure. */
  private boolean isConnected;

  private long connectedPosition;

  /** The first positions of this leader's segments that no manifest is known to cover. */
  private final Queue<Long> segmentPositions = new ArrayDeque<>();

  private long expectedClusterId;
  private long requestedPosition;
  private @Nullable CompletableFuture<Void> runningStep;

  SegmentUploader(Leadership leadership, ObjectStore store, String location, MemoryBudget budget) {
    this.budget = budget;
    this.leadership = leadership;
    this.store = store;
    this.location = location;
    queue = leadership.getState().getArchiveQueue();
    bulkPool = leadership.getEnvironment().getBulkPool();
  }

  /** Takes the IDs of the header that the root's leader has read. */
  void expectHeader(long clusterId, long archiveId) {
    expectedClusterId = clusterId;
    isConnected &= archiveId == queue.getState().getArchiveId();
  }

  /** Returns the position from which this leader has uploaded since it last read the store. */
  long getConnectedPosition() {
    return connectedPosition;
  }

  /** Returns the first positions of its segments from {@code coveredPosition} on. */
  List<Long> listSegmentsFrom(long coveredPosition) {
    segmentPositions.removeIf(
        position -> position < Math.max(coveredPosition, queue.getState().getFirstPosition()));
    return List.copyOf(segmentPositions);
  }

  /** Returns the position after the last entry that is uploaded or dropped. */
  long getUploadedPosition() {
    return Math.max(uploadedPosition, queue.getState().getQueuedPosition());
  }

  /**
   * Completes on the scheduler once the entries before {@code endPosition} are uploaded or dropped.
   * Fails at the first error.
   */
  CompletableFuture<Void> uploadUntil(long endPosition) {
    requestedPosition = Math.max(requestedPosition, endPosition);
    return Futures.repeat(
        leadership,
        () ->
            isConnected && getUploadedPosition() >= endPosition
                ? CompletableFuture.completedFuture(false)
                : startStep().thenApply(_ -> true));
  }

  private CompletableFuture<Void> startStep() {
    if (runningStep == null) {
      runningStep =
          (isConnected ? uploadSegment() : connect())
              .whenCompleteAsync(
                  (_, error) -> {
                    runningStep = null;
                    isConnected &= error == null;
                  },
                  leadership);
    }
    return runningStep;
  }

  private CompletableFuture<ArchiveHeader> readHeader() {
    String name = ArchiveNames.getHeaderName(getEpoch());
    return store
        .getObject(name)
        .thenApply(
            content ->
                ArchiveFormat.decodeHeader(
                    name,
                    content.orElseThrow(
                        () ->
                            Futures.createUnavailable(
                                "the archive %s has no object %s; all nodes need the same archive"
                                    .formatted(location, name)))));
  }

  private CompletableFuture<Void> connect() {
    return readHeader()
        .thenComposeAsync(this::attachHeader, leadership)
        .thenCompose(_ -> Futures.repeat(leadership, this::adoptSegment))
        .thenRunAsync(
            () -> {
              isConnected = true;
              connectedPosition = getUploadedPosition();
            },
            leadership);
  }

  private CompletableFuture<Void> attachHeader(ArchiveHeader header) {
    ArchiveState state = queue.getState();
    long clusterId = state.getClusterId() != 0 ? state.getClusterId() : expectedClusterId;
    if (header.getClusterId() != clusterId) {
      throw Futures.createUnavailable("the archive " + location + " belongs to another cluster");
    }
    if (header.getArchiveId() == state.getArchiveId()) {
      return CompletableFuture.completedFuture(null);
    }
    return appendUpdate(
        ArchiveUpdate.newBuilder()
            .setClusterId(clusterId)
            .setArchiveId(header.getArchiveId())
            .setCompleteAfter(state.getArchiveId() == 0 ? 0 : leadership.issueTimestamp()));
  }

  /** Yields whether a segment exists at the uploaded position. */
  private CompletableFuture<Boolean> adoptSegment() {
    long position = getUploadedPosition();
    String name = ArchiveNames.getSegmentName(getEpoch(), leadership.getShardId(), position);
    return store
        .getObject(name)
        .thenApplyAsync(
            content -> content.map(bytes -> ArchiveFormat.decodeSegment(name, bytes)), bulkPool)
        .thenComposeAsync(
            segment ->
                segment.isEmpty()
                    ? CompletableFuture.completedFuture(false)
                    : store
                        .syncObject(name)
                        .thenComposeAsync(_ -> compareSegment(segment.get()), leadership)
                        .thenApply(_ -> true),
            leadership);
  }

  /** It compares only timestamps, because an erasure can replace the content of a segment. */
  private CompletableFuture<Void> compareSegment(ArchiveSegment segment) {
    long position = segment.getFirstPosition();
    if (position != getUploadedPosition()) {
      return CompletableFuture.completedFuture(null);
    }
    ArchiveQueue.Range range =
        queue.readEntries(position, position + segment.getEntriesCount(), Long.MAX_VALUE);
    List<Long> timestamps =
        range.entries().stream()
            .map(entry -> Messages.parse(ArchiveEntry.parser(), entry).getTimestamp())
            .toList();
    if (!timestamps.equals(
        segment.getEntriesList().stream().map(ArchiveEntry::getTimestamp).toList())) {
      return reportStaleCopy();
    }
    truncateQueue(position, timestamps.size(), range.queuedBytes());
    return CompletableFuture.completedFuture(null);
  }

  /**
   * Fails with an {@link ArchiveConflictException}, unless a later leader exists, which can have
   * uploaded entries that this replica lacks.
   */
  <T> CompletableFuture<T> reportStaleCopy() {
    return leadership
        .confirm()
        .thenApply(
            _ -> {
              throw ArchiveConflictException.createStale(location, leadership.getShardId());
            });
  }

  private CompletableFuture<Void> uploadSegment() {
    long position = getUploadedPosition();
    long endPosition = requestedPosition;
    long expectedBytes = Math.min(queue.getState().getQueuedBytes(), MAX_SEGMENT_BYTES);
    ArchiveSegment identity =
        ArchiveSegment.newBuilder()
            .setEpoch(getEpoch())
            .setShardId(leadership.getShardId())
            .setFirstPosition(position)
            .build();
    return budget
        .runRestartable(
            bulkPool, memory -> createSegment(identity, endPosition, expectedBytes, memory))
        .thenComposeAsync(upload -> confirmUpload(position, upload), leadership);
  }

  /**
   * A write also succeeds in the empty directory that an unmounted file system leaves, so the queue
   * is truncated only if the header is still there afterwards.
   */
  private CompletableFuture<Void> confirmUpload(long position, Upload upload) {
    return readHeader()
        .thenAcceptAsync(
            header -> {
              if (upload.isCreated && header.getArchiveId() == queue.getState().getArchiveId()) {
                truncateQueue(position, upload.entryCount, upload.byteCount);
              } else {
                isConnected = false;
              }
            },
            leadership);
  }

  private CompletableFuture<Upload> createSegment(
      ArchiveSegment identity, long endPosition, long expectedBytes, MemoryAccount memory) {
    memory.addBytes(HEAP_BYTES_PER_ENTRY_BYTE * expectedBytes);
    ArchiveQueue.Range range =
        queue.readEntries(identity.getFirstPosition(), endPosition, MAX_SEGMENT_BYTES);
    List<byte[]> entries = range.entries();
    if (entries.isEmpty()) {
      throw Futures.createUnavailable("the archive queue was dropped during an upload");
    }
    int entryCount = entries.size();
    long byteCount = range.queuedBytes();
    // The last entry can pass the limit.
    memory.addBytes(HEAP_BYTES_PER_ENTRY_BYTE * (byteCount - expectedBytes));
    return store
        .putObjectIfAbsent(
            ArchiveFormat.getName(identity), ArchiveFormat.encodeSegment(identity, entries))
        .thenApply(isCreated -> new Upload(entryCount, byteCount, isCreated));
  }

  private void truncateQueue(long position, int entryCount, long byteCount) {
    uploadedPosition = position + entryCount;
    segmentPositions.add(position);
    ArchiveUpdate.Builder update = ArchiveUpdate.newBuilder();
    update
        .getTruncationBuilder()
        .setQueuedPosition(position)
        .setEndPosition(uploadedPosition)
        .setByteCount(byteCount);
    var _ = appendUpdate(update);
  }

  private CompletableFuture<Void> appendUpdate(ArchiveUpdate.Builder update) {
    return leadership.append(ShardEntry.newBuilder().setArchiveUpdate(update));
  }

  private int getEpoch() {
    return leadership.getState().getEpochs().getCurrent();
  }
}

package io.nomadtree.server.download;

import com.google.protobuf.ByteString;
import io.nomadtree.server.proto.Anchor;
import io.nomadtree.server.proto.ScanRequest;
import io.nomadtree.server.proto.ScanResponse;
import io.nomadtree.server.shard.ReadGate;
import io.nomadtree.server.shard.ShardState;
import io.nomadtree.server.tree.TreeReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One page of a download or snapshot read on one shard. It runs tasks, and the tasks that they
 * yield, until the page is full or the rest belong to other shards. For one thread at a time.
 */
final class Scan {
  /** Below the page size divided by this, a chunk costs less than the call that may fetch it. */
  private static final int MIN_NAMED_BYTES_DIVISOR = 32;

  private final ScanRequest request;
  private final ShardState state;
  private final StepCache cache;
  private final PartitionLimiter limiter;
  private final LongPredicate isOnThisShard;
  private final Deque<ScanTask> tasks;
  private final List<ScanTask> foreignTasks = new ArrayList<>();
  private final ScanResponse.Builder response = ScanResponse.newBuilder();
  private final List<ByteString> uncompressedPieces = new ArrayList<>();
  private long byteCount;

  /** The partition whose permit this scan holds, or will hold once {@link #permit} completes. */
  private @Nullable Long permitPartition;

  private CompletableFuture<Void> permit = CompletableFuture.completedFuture(null);

  Scan(
      ScanRequest request,
      ShardState state,
      StepCache cache,
      PartitionLimiter limiter,
      LongPredicate isOnThisShard) {
    this.request = request;
    this.state = state;
    this.cache = cache;
    this.limiter = limiter;
    this.isOnThisShard = isOnThisShard;
    tasks = new ArrayDeque<>(ScanTask.decode(request.getTasks()));
  }

  /** Why {@link #run} has returned. */
  sealed interface Outcome {}

  record Finished() implements Outcome {}

  /** Commits in {@code partitions} are in doubt. */
  record Blocked(Set<Long> partitions) implements Outcome {}

  /** The caller must run the scan again after {@code permit}, because that is then held. */
  record Queued(CompletableFuture<Void> permit) implements Outcome {}

  /** Runs the tasks that {@code admission} allows. */
  Outcome run(ReadGate.Admission admission) {
    Outcome outcome = null;
    try {
      outcome = runTasks(admission);
      return outcome;
    } finally {
      if (!(outcome instanceof Queued)) {
        releasePermit();
      }
    }
  }

  private Outcome runTasks(ReadGate.Admission admission) {
    if (state.isRevoked(request.getSubject())) {
      throw ScanService.createRevokedError(request.getSubject());
    }
    List<ScanTask> deferredTasks = new ArrayList<>();
    boolean isQueued = false;
    try (TreeReader reader = state.getTree().openReader()) {
      long oldestTimestamp = request.getFrom() == 0 ? request.getTo() : request.getFrom();
      // The tree at timestamp 0 is empty, and needs no history.
      if (oldestTimestamp > 0) {
        state.checkRetained(oldestTimestamp);
      }
      StepRunner runner = new StepRunner(request, state, reader, cache);
      while (!tasks.isEmpty()
          && !isQueued
          && !isFull()
          && !(isSnapshotRead() && foreignTasks.size() + deferredTasks.size() > 0)) {
        ScanTask task = tasks.removeFirst();
        if (!isOnThisShard.test(task.node().placementKey())) {
          foreignTasks.add(task);
        } else if (!admission.allows(task.node().placementKey())) {
          deferredTasks.add(task);
        } else if (!isUnchanged(task) && !requestPermit(task.node().placementKey())) {
          tasks.addFirst(task);
          isQueued = true;
        } else if (isSnapshotRead()) {
          runSnapshotStep(reader, task, admission);
        } else {
          runDownloadStep(runner, task);
        }
      }
    }
    deferredTasks.reversed().forEach(tasks::addFirst);
    if (isQueued) {
      return new Queued(permit);
    }
    return isFull() || deferredTasks.isEmpty()
        ? new Finished()
        : new Blocked(
            deferredTasks.stream()
                .map(task -> task.node().placementKey())
                .collect(Collectors.toSet()));
  }

  private boolean isUnchanged(ScanTask task) {
    return task.kind() == ScanTask.Kind.DELTA
        && state.getTree().getChangeFilter().getChangeBound(task.node().placementKey())
            <= request.getFrom();
  }

  /** Returns whether the scan already holds the permit. */
  private boolean requestPermit(long placementKey) {
    if (permitPartition == null || permitPartition != placementKey) {
      releasePermit();
      permitPartition = placementKey;
      permit = limiter.acquire(placementKey);
    }
    return permit.isDone();
  }

  private void releasePermit() {
    if (permitPartition != null) {
      limiter.release(permitPartition);
      permitPartition = null;
    }
  }

  ScanResponse finish() {
    flushChunk();
    foreignTasks.addAll(tasks);
    return response
        .setRemainingTasks(ScanTask.encode(foreignTasks))
        .setByteCount(byteCount)
        .build();
  }

  private boolean isSnapshotRead() {
    return request.getMaxNodeCount() > 0;
  }

  private boolean isFull() {
    return byteCount >= request.getPageBytes()
        || (isSnapshotRead() && response.getNodesCount() >= request.getMaxNodeCount());
  }

  private void runSnapshotStep(TreeReader reader, ScanTask task, ReadGate.Admission admission) {
    StepOutput output =
        new StepOutput(
            request.getPageBytes(), request.getMaxNodeCount() - response.getNodesCount());
    SubtreeWalker.forSnapshot(
            reader,
            request.getTo(),
            output,
            key -> isOnThisShard.test(key) && admission.allows(key))
        .run(task);
    response.addAllNodes(output.changes.getNodesList());
    addResult(output.getByteCount(), output.nextTasks, List.of());
  }

  private void runDownloadStep(StepRunner runner, ScanTask task) {
    switch (runner.run(task)) {
      case StepRunner.Private(StepOutput output) -> {
        uncompressedPieces.addAll(output.serialize());
        addResult(output.getByteCount(), output.nextTasks, output.anchors);
      }
      case StepRunner.Shared(StepCache.Entry entry, boolean isNew) -> {
        // A device applies chunks in order, and only updates depend on earlier nodes.
        if (task.kind() == ScanTask.Kind.FIELDS || task.kind() == ScanTask.Kind.LOG) {
          flushChunk();
        }
        long previousByteCount = byteCount;
        entry.pages().forEach(page -> addPage(page, isNew));
        // A second step of this size would put the resume token well past the page size.
        if (!entry.nextTasks().isEmpty()
            && byteCount + (byteCount - previousByteCount) > request.getPageBytes()) {
          byteCount = Math.max(byteCount, request.getPageBytes());
        }
        addResult(
            (long) StepOutput.OVERHEAD_BYTES * entry.nextTasks().size(),
            entry.nextTasks(),
            entry.anchors());
      }
    }
  }

  private void addPage(Page page, boolean isNew) {
    byteCount += page.chunk().size();
    if (isNew
        || !request.getAcceptsPageDigests()
        || page.chunk().size() < request.getPageBytes() / MIN_NAMED_BYTES_DIVISOR) {
      response.addChunks(page.chunk());
    } else {
      cache.pages.add(page);
      response.addChunks(ByteString.EMPTY).addPageDigests(page.digest());
    }
  }

  private void addResult(long stepByteCount, List<ScanTask> nextTasks, List<Anchor> anchors) {
    byteCount += stepByteCount;
    nextTasks.reversed().forEach(tasks::addFirst);
    response.addAllAnchors(anchors);
  }

  private void flushChunk() {
    if (!uncompressedPieces.isEmpty()) {
      response.addChunks(StepOutput.compress(uncompressedPieces));
      uncompressedPieces.clear();
    }
  }
}

package io.nomadtree.server.download;

import com.google.protobuf.ByteString;
import io.nomadtree.core.codec.Chunks;
import io.nomadtree.core.codec.WireWriter;
import io.nomadtree.protocol.Node;
import io.nomadtree.server.auth.EndedTokens;
import io.nomadtree.server.proto.Anchor;
import io.nomadtree.server.proto.ScanRequest;
import io.nomadtree.server.proto.ScanResponse;
import io.nomadtree.server.shard.ReadGate;
import io.nomadtree.server.shard.ReadKeys;
import io.nomadtree.server.shard.ShardState;
import io.nomadtree.server.tree.ChangeFilter;
import io.nomadtree.server.tree.PendingSummaryException;
import io.nomadtree.server.tree.TreeReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One page of a download or snapshot read on one shard. It runs tasks, and the tasks that they
 * yield, until the page is full or the rest belong to other shards. For one thread at a time.
 */
final class Scan {
  /** Below the page size divided by this, a chunk costs less than the call that may fetch it. */
  private static final int MIN_NAMED_BYTES_DIVISOR = 32;

  /** Smaller results are compressed by the caller, together with those of other shards. */
  private static final int MIN_COMPRESSED_BYTES = 16 << 10;

  /** A page counts as compressed by at most this factor, which bounds what one scan reads. */
  private static final int MAX_COMPRESSION_RATIO = 128;

  private static final int EXPECTED_CHANGE_BYTES = 12 << 10;

  private final ScanRequest request;
  private final ShardState state;
  private final StepCache cache;
  private final long leadershipId;
  private final PartitionLimiter limiter;
  private final ErasedNames erasedNames;
  private final LongPredicate isOnThisShard;
  private final Deque<ScanTask> tasks;
  private final List<ScanTask> foreignTasks = new ArrayList<>();
  private final ScanResponse.Builder response = ScanResponse.newBuilder();

  /** The results of private steps that are in no chunk yet. */
  private final WireWriter changes = new WireWriter(0);

  /** Whether a commit above the watermark can have been acknowledged before the sync began. */
  private final boolean mayHaveLaterCommits;

  /** Those of the request's tasks in ascending order, or none unless it accepts leases. */
  private final long[] leasablePartitions;

  private boolean hasLeftLeasablePartitions;
  private long byteCount;
  private boolean hasDiscardedStep;

  /** The partition whose permit this scan holds, or will hold once {@link #permit} completes. */
  private @Nullable Long permitPartition;

  private CompletableFuture<Void> permit = CompletableFuture.completedFuture(null);

  Scan(
      ScanRequest request,
      ShardState state,
      StepCache cache,
      long leadershipId,
      PartitionLimiter limiter,
      ErasedNames erasedNames,
      LongPredicate isOnThisShard) {
    this.erasedNames = erasedNames;
    this.request = request;
    this.state = state;
    this.cache = cache;
    this.leadershipId = leadershipId;
    this.limiter = limiter;
    this.isOnThisShard = isOnThisShard;
    tasks = new ArrayDeque<>(ScanTask.decode(request.getTasks()));
    leasablePartitions =
        request.getAcceptsLeases() ? ScanTask.listDistinctPartitions(tasks) : new long[0];
    long clock = state.getCounters().getClock();
    mayHaveLaterCommits = request.getNeedsClock() && clock > request.getTo();
    if (request.getNeedsClock()) {
      response.setClock(clock);
    }
  }

  void describeLeader(long term, boolean isDistant) {
    response.setTerm(term).setIsDistant(isDistant);
  }

  /** Returns the {@link ReadKeys} of the pending tasks. */
  long[] listReadKeys() {
    LongStream.Builder keys = LongStream.builder();
    tasks.forEach(task -> addReadKeys(task, keys));
    return keys.build().toArray();
  }

  private void addReadKeys(ScanTask task, LongConsumer keys) {
    if (isSnapshotRead() || !task.readsOnlyPositions()) {
      keys.accept(task.node().placementKey());
      return;
    }
    ReadKeys.addHeaderKeys(task.node(), keys);
    task.listNames().forEach(name -> keys.accept(ReadKeys.getNameKey(task.node(), name)));
  }

  private boolean isAdmitted(ScanTask task, ReadGate.Admission admission) {
    if (admission.allows(task.node().placementKey())) {
      return true;
    }
    LongStream.Builder keys = LongStream.builder();
    addReadKeys(task, keys);
    return keys.build().allMatch(admission::allows);
  }

  long[] getLeasablePartitions() {
    return leasablePartitions;
  }

  /** Returns whether the finished scan is complete, and has read only the leasable partitions. */
  boolean isReusable() {
    return !hasLeftLeasablePartitions
        && response.getRemainingTasks().isEmpty()
        && !response.getHasLaterCommit();
  }

  private void checkAccess() {
    if (state.isRevoked(request.getSubject())) {
      throw EndedTokens.createRevokedError(request.getSubject());
    }
    long oldestTimestamp = request.getFrom() == 0 ? request.getTo() : request.getFrom();
    // The tree at timestamp 0 is empty, and needs no history.
    if (oldestTimestamp > 0) {
      state.checkRetained(oldestTimestamp);
    }
  }

  /** Why {@link #run} has returned. */
  sealed interface Outcome {}

  record Finished() implements Outcome {}

  /** Commits that the pending tasks read are in doubt. */
  record Blocked() implements Outcome {}

  /** The caller must run the scan again after {@code ready}, because it can then hold a permit. */
  record Queued(CompletableFuture<Void> ready) implements Outcome {}

  /** The next task has to read the tree. */
  record NeedsRead() implements Outcome {}

  /**
   * Runs the tasks that {@code admission} allows.
   *
   * @param mayRead if false, only while the change filter and the cache have their results
   */
  Outcome run(ReadGate.Admission admission, boolean mayRead) {
    Outcome outcome = null;
    try (TreeReader reader = state.getTree().openReader()) {
      checkAccess();
      Outcome result = runTasks(reader, admission, mayRead);
      checkAccess();
      outcome = result;
      return outcome;
    } catch (RuntimeException e) {
      // Pruning can have passed the range during the reads, and made one of them fail.
      checkAccess();
      throw e;
    } finally {
      if (!(outcome instanceof Queued)) {
        releasePermit();
      }
    }
  }

  private Outcome runTasks(TreeReader reader, ReadGate.Admission admission, boolean mayRead) {
    List<ScanTask> deferredTasks = new ArrayList<>(0);
    Outcome interruption = null;
    ChangeFilter filter = state.getTree().getChangeFilter();
    StepRunner runner = new StepRunner(request, state, reader, cache, leadershipId, changes);
    while (!tasks.isEmpty()
        && interruption == null
        && !isFull()
        && !(isSnapshotRead() && foreignTasks.size() + deferredTasks.size() > 0)) {
      ScanTask task = tasks.removeFirst();
      long placementKey = task.node().placementKey();
      hasLeftLeasablePartitions |= Arrays.binarySearch(leasablePartitions, placementKey) < 0;
      if (!isOnThisShard.test(placementKey)) {
        foreignTasks.add(task);
      } else if (!isAdmitted(task, admission)) {
        deferredTasks.add(task);
      } else if (mayHaveLaterCommits && filter.getChangeBound(placementKey) > request.getTo()) {
        response.setHasLaterCommit(true);
      } else if (!DeltaScanner.isUnchanged(task, filter, request.getFrom())) {
        StepRunner.Shared cached =
            isSnapshotRead() || erasedNames.canAffect(task, request.getFrom())
                ? null
                : runner.findCached(task);
        if (cached != null) {
          addDownloadResult(task, cached);
        } else if (!mayRead || !requestPermit(placementKey)) {
          tasks.addFirst(task);
          interruption = mayRead ? new Queued(permit) : new NeedsRead();
        } else if (isSnapshotRead()) {
          runSnapshotStep(reader, task, admission);
          erasedNames.checkPosition(task, request);
        } else {
          interruption = runDownloadStep(reader, runner, task);
        }
      }
    }
    deferredTasks.reversed().forEach(tasks::addFirst);
    if (interruption != null) {
      return interruption;
    }
    return isFull() || deferredTasks.isEmpty() ? new Finished() : new Blocked();
  }

  /** Returns null unless the task has to run again. */
  private @Nullable Queued runDownloadStep(TreeReader reader, StepRunner runner, ScanTask task) {
    changes.ensureCapacity(EXPECTED_CHANGE_BYTES);
    try {
      addDownloadResult(task, runner.run(task));
    } catch (PendingSummaryException e) {
      // A step loads its summary before it writes any change.
      tasks.addFirst(task);
      releasePermit();
      return new Queued(e.getExtension());
    }
    erasedNames.checkResult(task, reader, request.getFrom());
    return null;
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
    if (request.getAcceptsUncompressed() && changes.getSize() < MIN_COMPRESSED_BYTES) {
      response.setUncompressedChanges(changes.buildByteString());
    } else {
      flushChunk();
    }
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
        || hasDiscardedStep
        || response.getHasLaterCommit()
        || (isSnapshotRead() && response.getNodesCount() >= request.getMaxNodeCount());
  }

  private void runSnapshotStep(TreeReader reader, ScanTask task, ReadGate.Admission admission) {
    StepOutput output =
        new StepOutput(
            request.getPageBytes(), request.getMaxNodeCount() - response.getNodesCount(), null);
    SubtreeWalker.forSnapshot(
            reader, request, output, key -> isOnThisShard.test(key) && admission.allows(key))
        .run(task);
    if (request.getIsReadAhead()
        && (output.getByteCount() > SnapshotRead.MAX_READ_AHEAD_RESULT_BYTES
            || output.nodes.stream().anyMatch(Node::getHasMoreFields))) {
      tasks.addFirst(task);
      hasDiscardedStep = true;
      return;
    }
    response.addAllNodes(output.nodes);
    addResult(output.getByteCount(), output.nextTasks, List.of());
  }

  private void addDownloadResult(ScanTask task, StepRunner.Result result) {
    switch (result) {
      case StepRunner.Private(StepOutput output) -> {
        response.addAllChangedAnchors(output.changedAnchors);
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
    byteCount +=
        Math.max(page.chunk().size(), Chunks.getContentBytes(page.chunk()) / MAX_COMPRESSION_RATIO);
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
    if (changes.getSize() > 0) {
      response.addChunks(Chunks.compress(changes.buildByteString()));
      changes.truncate(0);
    }
  }
}

package io.nomadtree.server.retention;

import com.google.protobuf.ByteString;
import io.nomadtree.core.Timestamps;
import io.nomadtree.server.proto.ShardEntry;
import io.nomadtree.server.proto.ShardWrites;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.KeyRange;
import io.nomadtree.server.rpc.ShardRouter;
import io.nomadtree.server.runtime.MemoryAccount;
import io.nomadtree.server.shard.Leadership;
import io.nomadtree.server.shard.ReadGate;
import io.nomadtree.server.shard.ShardState;
import io.nomadtree.server.storage.Messages;
import io.nomadtree.server.tree.DirtyPartitions;
import io.nomadtree.server.tree.PartitionCompactor;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs the entries of {@link PartitionCompactor}s, one at a time: for the partitions that are due,
 * for those that have been dirty for long, for a {@link TreePruner} and for erasures. Confined to
 * the shard's scheduler.
 */
public final class PartitionMaintainer {
  private static final Logger LOGGER = LoggerFactory.getLogger(PartitionMaintainer.class);

  /** The partitions that become due within this time share an entry. */
  private static final long BATCH_DELAY_MILLIS = 50;

  /** A partition stores one head in this time, and a new leader reads the later records. */
  private static final long DIRTY_LIFETIME = Timestamps.fromDurationMillis(60_000);

  /**
   * The heads of a sync are larger than its records, so they wait for the end of a morning's peak.
   */
  private static final long BUSY_DIRTY_LIFETIME = Timestamps.fromDurationMillis(900_000);

  /** About one sync a second. */
  private static final long MAX_QUIET_RECORDS_PER_SECOND = 50;

  private static final long POLL_INTERVAL_MILLIS = 5000;

  private record Step<T>(T result, @Nullable ByteString entry) {}

  private final Leadership leadership;
  private final ShardState state;
  private final ReadGate gate;
  private final ShardRouter router;
  private final DirtyPartitions dirtyPartitions;
  private CompletableFuture<?> lastJob = CompletableFuture.completedFuture(null);
  private boolean isCompacting;
  private boolean isPollScheduled;
  private volatile long horizon;

  /** A new leader assumes so until it has measured the rate. */
  private boolean isBusy = true;

  private long sampleMillis;
  private long sampledRecordCount;

  public PartitionMaintainer(Leadership leadership, ReadGate gate, ShardRouter router) {
    this.router = router;
    this.leadership = leadership;
    this.gate = gate;
    state = leadership.getState();
    dirtyPartitions = state.getTree().getDirtyPartitions();
    sampleMillis = leadership.getEnvironment().getMonotonicMillis();
    sampledRecordCount = dirtyPartitions.getAdditionCount();
    dirtyPartitions.setListener(() -> leadership.execute(this::startIfDue));
    gate.setIndexTruncator(
        finish ->
            submitJob(
                compactor ->
                    compactor.truncateIndexes(
                        Messages.parse(ShardWrites.parser(), finish.getWrites()))));
    leadership.execute(this::startIfDue);
  }

  public void close() {
    dirtyPartitions.setListener(null);
  }

  /** Returns the timestamp up to which records may be pruned. */
  long getHorizon() {
    return horizon;
  }

  void setHorizon(long horizon) {
    this.horizon = horizon;
  }

  /** Call it after the horizon has advanced. */
  void startIfDue() {
    // The end of a restore or of a migration runs the listener.
    if (isCompacting || !isTreeComplete()) {
      return;
    }
    if (dirtyPartitions.hasTask(getDueTimestamp())) {
      isCompacting = true;
      leadership.schedule(this::compactDirtyPartitions, BATCH_DELAY_MILLIS);
    } else if (!isPollScheduled && !dirtyPartitions.isEmpty()) {
      isPollScheduled = true;
      leadership.schedule(
          () -> {
            isPollScheduled = false;
            startIfDue();
          },
          POLL_INTERVAL_MILLIS);
    }
  }

  /** Runs {@code job} on a bulk thread after the earlier jobs, and completes once it is applied. */
  public <T> CompletableFuture<T> submitJob(Function<PartitionCompactor, T> job) {
    CompletableFuture<T> result =
        lastJob
            .exceptionally(_ -> null)
            .thenComposeAsync(_ -> startJob(job), leadership.getExecutor());
    lastJob = result;
    return result;
  }

  private boolean isTreeComplete() {
    return !state.getTree().needsMigration() && !state.getEpochs().getState().getIsRestoring();
  }

  private long getCurrentTimestamp() {
    return Math.max(state.getCounters().getClock(), leadership.getTime().getCurrentTimestamp());
  }

  /** The pruner reads stored heads, so those must have the expired records. */
  private long getDueTimestamp() {
    updateRate();
    return Math.max(
        getCurrentTimestamp() - (isBusy ? BUSY_DIRTY_LIFETIME : DIRTY_LIFETIME), horizon);
  }

  private void updateRate() {
    long elapsedMillis = leadership.getEnvironment().getMonotonicMillis() - sampleMillis;
    if (elapsedMillis >= POLL_INTERVAL_MILLIS) {
      long recordCount = dirtyPartitions.getAdditionCount() - sampledRecordCount;
      isBusy = 1000 * recordCount > MAX_QUIET_RECORDS_PER_SECOND * elapsedMillis;
      sampleMillis += elapsedMillis;
      sampledRecordCount += recordCount;
    }
  }

  private void compactDirtyPartitions() {
    long dueTimestamp = getDueTimestamp();
    long now = getCurrentTimestamp();
    Runnable finish =
        () -> {
          isCompacting = false;
          startIfDue();
        };
    Futures.onComplete(
        leadership
            .getTasks()
            .monitorRun(
                "storing heads and segments",
                submitJob(compactor -> compactor.compactDirtyPartitions(dueTimestamp, now))),
        leadership.getExecutor(),
        isFull -> (isFull ? (Runnable) this::compactDirtyPartitions : finish).run(),
        failure -> {
          LOGGER.info(
              "Shard {} postpones a compaction: {}", leadership.getShardId(), failure.toString());
          leadership.schedule(finish, POLL_INTERVAL_MILLIS);
        });
  }

  private <T> CompletableFuture<T> startJob(Function<PartitionCompactor, T> job) {
    if (!isTreeComplete()) {
      throw Futures.createUnavailable("the tree is being restored or converted");
    }
    long clock = state.getCounters().getClock();
    KeyRange range = leadership.getRange();
    return gate.admit(clock)
        .thenCompose(
            admission -> {
              ReadGate.Admission folds = gate.admitFolds(clock);
              Function<PartitionCompactor, T> foldingJob =
                  compactor -> job.apply(compactor.setFoldLimits(computeLimits(clock, folds)));
              return state
                  .getTree()
                  .getCompactionBudget()
                  .supplyRestartable(
                      leadership.getEnvironment().getBulkPool(),
                      memory -> computeStep(foldingJob, range, clock, admission, memory));
            })
        .thenComposeAsync(
            step -> {
              if (!range.equals(leadership.getRange())) {
                throw Futures.createUnavailable("the shard has split");
              }
              return step.entry == null
                  ? CompletableFuture.completedFuture(step.result)
                  : leadership.append(step.entry).thenApply(_ -> step.result);
            },
            leadership.getExecutor());
  }

  private static LongUnaryOperator computeLimits(long clock, ReadGate.Admission admission) {
    return key -> Math.min(clock, admission.getLowestPendingTimestamp(key) - 1);
  }

  private <T> Step<T> computeStep(
      Function<PartitionCompactor, T> job,
      KeyRange range,
      long clock,
      ReadGate.Admission admission,
      MemoryAccount memory) {
    PartitionCompactor compactor =
        state
            .getTree()
            .createCompactor(
                range::contains,
                computeLimits(clock, admission),
                horizon,
                router.getClusterVersion(),
                memory);
    T result = job.apply(compactor);
    ShardWrites writes = compactor.finish();
    return new Step<>(
        result,
        writes.getPartitionUpdatesCount() == 0
            ? null
            : ShardEntry.newBuilder().setWrites(writes).build().toByteString());
  }
}

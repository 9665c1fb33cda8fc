package io.nomadtree.server.index;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.server.indexstore.IndexKeys;
import io.nomadtree.server.proto.DeletedRange;
import io.nomadtree.server.proto.IndexCatalog;
import io.nomadtree.server.proto.IndexedField;
import io.nomadtree.server.proto.ShardCounters;
import io.nomadtree.server.proto.ShardEntry;
import io.nomadtree.server.proto.ShardIndexes;
import io.nomadtree.server.proto.ShardWrites;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.KeyRange;
import io.nomadtree.server.shard.Leadership;
import io.nomadtree.server.shard.ReadGate;
import io.nomadtree.server.shard.ShardState;
import io.nomadtree.server.storage.KeySpace;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Logs all changes of a shard's index entries that need a read: the entries of overwritten fields,
 * the build of a new index, and the removal of garbage. Its steps run one after another, so each
 * sees the applied result of the previous one. Confined to the shard's scheduler.
 */
final class IndexMaintainer {
  private static final long ROUND_MILLIS = 200;
  private static final long SWEEP_STEP_MILLIS = 50;
  private static final int MAX_ADMISSION_COUNT = 3;
  private static final int MAX_STALE_ENTRY_COUNT = 10_000;

  /** A sweep starts each time that this fraction of the retained time has expired. */
  private static final int SWEEPS_PER_RETENTION = 8;

  private record Step<T>(ShardWrites.Builder writes, T result) {}

  private record Sweep(long horizon, KeyRange range, ByteString position) {}

  private final Leadership leadership;
  private final ReadGate gate;
  private final ShardState state;
  private final Set<ByteString> staleEntryKeys = new LinkedHashSet<>();
  private CompletableFuture<?> lastTask = CompletableFuture.completedFuture(null);

  /** No write up to this timestamp is pending, or will be. */
  private long resolvedThrough;

  private @Nullable Sweep sweep;
  private boolean isRoundScheduled;

  IndexMaintainer(Leadership leadership, ReadGate gate) {
    this.leadership = leadership;
    this.gate = gate;
    state = leadership.getState();
    scheduleRound(ROUND_MILLIS);
  }

  ShardIndexes getIndexes() {
    return state.getIndexWriter().getState();
  }

  /** Starts and stops indexing the fields of {@code catalog}, unless the shard has a later one. */
  CompletableFuture<Void> installCatalog(IndexCatalog catalog) {
    return enqueueTask(
        () ->
            catalog.getVersion() <= getIndexes().getCatalogVersion()
                ? leadership.confirm()
                : appendWrites(createInstallation(catalog)).thenRun(() -> scheduleRound(0)));
  }

  private ShardWrites.Builder createInstallation(IndexCatalog catalog) {
    ShardIndexes current = getIndexes();
    ShardIndexes.Builder next =
        current.toBuilder().setCatalogVersion(catalog.getVersion()).clearFields();
    new TreeMap<>(catalog.getFieldIdsMap())
        .forEach(
            (name, id) ->
                next.addFields(
                    Objects.requireNonNullElse(
                        EntryUpdates.findField(current, id),
                        IndexedField.newBuilder().setId(id).setName(name).build())));
    ShardWrites.Builder writes = ShardWrites.newBuilder();
    for (IndexedField field : current.getFieldsList()) {
      if (!catalog.getFieldIdsMap().containsValue(field.getId())) {
        addRangeDeletion(
            writes,
            IndexKeys.startEntryKey(field.getId()).build(),
            IndexKeys.startEntryKey(field.getId() + 1).build());
      }
    }
    if (next.getFieldsCount() == 0) {
      addRangeDeletion(
          writes,
          KeySpace.INDEX_PENDING.getPrefix(),
          KeySpace.INDEX_PENDING.startKey().addLong(-1).build());
    }
    ShardState.addPut(writes, KeySpace.INDEX_STATE.getPrefix(), next.build());
    return writes;
  }

  private static void addRangeDeletion(ShardWrites.Builder writes, byte[] first, byte[] end) {
    writes.addDeletedRanges(
        DeletedRange.newBuilder()
            .setFirstKey(ByteString.copyFrom(first))
            .setEndKey(ByteString.copyFrom(end)));
  }

  /** Completes once the entries have every commit up to {@code timestamp}, which is in the past. */
  CompletableFuture<Void> awaitEntries(long timestamp) {
    return admitWithRetries(timestamp, MAX_ADMISSION_COUNT)
        .thenCompose(
            _ ->
                hasPendingWrites(timestamp)
                    ? enqueueTask(() -> resolveWrites(timestamp))
                    : CompletableFuture.completedFuture(null));
  }

  /** A client would retry at a later timestamp, and so wait for the next slow attempts too. */
  private CompletableFuture<ReadGate.Admission> admitWithRetries(long timestamp, int attemptCount) {
    CompletableFuture<ReadGate.Admission> admission = gate.admitAllPartitions(timestamp);
    return attemptCount == 1
        ? admission
        : admission.exceptionallyComposeAsync(
            _ -> admitWithRetries(timestamp, attemptCount - 1), leadership);
  }

  /** Has the next round examine entries that a query has found not to match. */
  void reportStaleEntries(Collection<ByteString> entryKeys) {
    if (staleEntryKeys.size() < MAX_STALE_ENTRY_COUNT) {
      staleEntryKeys.addAll(entryKeys);
    }
  }

  /** See {@link IndexService#eraseEntries}. */
  CompletableFuture<Void> eraseEntries(
      ByteString position, BiPredicate<NodeId, String> isErased, long through) {
    return enqueueTask(() -> runStep(updates -> updates.eraseEntries(position, isErased, through)))
        .thenComposeAsync(
            next ->
                next.isEmpty()
                    ? CompletableFuture.completedFuture(null)
                    : eraseEntries(next, isErased, through),
            leadership);
  }

  private boolean hasPendingWrites(long timestamp) {
    return Math.min(timestamp, state.getIndexWriter().getLastPendingTimestamp()) > resolvedThrough;
  }

  /** The gate has admitted {@code timestamp}. */
  private CompletableFuture<Void> resolveWrites(long timestamp) {
    return Futures.repeat(
        leadership,
        () -> {
          long from = resolvedThrough;
          if (!hasPendingWrites(timestamp)) {
            resolvedThrough = Math.max(from, timestamp);
            return CompletableFuture.completedFuture(false);
          }
          return runStep(updates -> updates.resolvePendingWrites(from, timestamp))
              .thenApplyAsync(
                  through -> {
                    resolvedThrough = through;
                    return through < timestamp;
                  },
                  leadership);
        });
  }

  private void scheduleRound(long delayMillis) {
    if (!isRoundScheduled && getIndexes().getFieldsCount() > 0) {
      isRoundScheduled = true;
      leadership.schedule(this::startRound, delayMillis);
    }
  }

  private void startRound() {
    long startMillis = leadership.getEnvironment().getMonotonicMillis();
    Futures.onComplete(
        leadership
            .getTasks()
            .monitorRun("maintaining the server indexes", enqueueTask(this::runRound)),
        leadership,
        _ -> {
          // A build takes at most half of a core.
          long elapsedMillis = leadership.getEnvironment().getMonotonicMillis() - startMillis;
          endRound(
              isBuilding()
                  ? Math.min(elapsedMillis, ROUND_MILLIS)
                  : sweep != null ? SWEEP_STEP_MILLIS : ROUND_MILLIS);
        },
        _ -> endRound(ROUND_MILLIS));
  }

  private void endRound(long delayMillis) {
    isRoundScheduled = false;
    scheduleRound(delayMillis);
  }

  private CompletableFuture<Void> runRound() {
    ShardCounters counters = state.getCounters();
    // It covers the records that were applied before the fields were installed.
    long timestamp =
        Math.max(resolvedThrough, Math.max(counters.getClock(), counters.getHorizon()));
    List<ByteString> staleKeys = new ArrayList<>(staleEntryKeys);
    staleEntryKeys.clear();
    boolean isBuilding = isBuilding();
    if (!isBuilding && staleKeys.isEmpty() && !hasPendingWrites(timestamp)) {
      return continueSweep();
    }
    return gate.admitAllPartitions(timestamp)
        .thenCompose(_ -> resolveWrites(timestamp))
        .thenComposeAsync(
            _ ->
                !isBuilding && staleKeys.isEmpty()
                    ? CompletableFuture.completedFuture(true)
                    : runStep(
                        updates -> {
                          updates.endStaleEntries(staleKeys, timestamp);
                          if (isBuilding) {
                            updates.continueBuild(timestamp);
                          }
                          return true;
                        }),
            leadership)
        .thenComposeAsync(
            _ -> isBuilding ? CompletableFuture.completedFuture(null) : continueSweep(),
            leadership);
  }

  private boolean isBuilding() {
    return !getIndexes().getFieldsList().stream().allMatch(IndexedField::hasCompleteFrom);
  }

  private CompletableFuture<Void> continueSweep() {
    Sweep current = sweep != null ? sweep : findDueSweep();
    if (current == null) {
      return CompletableFuture.completedFuture(null);
    }
    ShardIndexes swept =
        getIndexes().toBuilder()
            .setSweptHorizon(current.horizon)
            .setSweptFirstKey(current.range.firstKey())
            .setSweptLastKey(current.range.lastKey())
            .build();
    return runStep(
            updates -> {
              ByteString next = updates.sweepEntries(current.position, current.horizon);
              if (next.isEmpty()) {
                updates.putState(swept);
              }
              return next;
            })
        .thenAcceptAsync(
            next -> sweep = next.isEmpty() ? null : new Sweep(current.horizon, current.range, next),
            leadership);
  }

  private @Nullable Sweep findDueSweep() {
    ShardIndexes indexes = getIndexes();
    KeyRange range = leadership.getRange();
    long horizon = state.getCounters().getHorizon();
    long retained = Math.max(0, leadership.getTime().getCurrentTimestamp() - horizon);
    boolean isDue =
        horizon - indexes.getSweptHorizon() > retained / SWEEPS_PER_RETENTION
            || range.firstKey() != indexes.getSweptFirstKey()
            || range.lastKey() != indexes.getSweptLastKey();
    return isDue ? new Sweep(horizon, range, ByteString.EMPTY) : null;
  }

  /** Computes writes on the bulk pool, and completes once they are applied. */
  private <T> CompletableFuture<T> runStep(Function<EntryUpdates, T> computation) {
    KeyRange range = leadership.getRange();
    return CompletableFuture.supplyAsync(
            () -> {
              try (EntryUpdates updates = new EntryUpdates(state, range)) {
                return new Step<>(updates.getWrites(), computation.apply(updates));
              }
            },
            leadership.getEnvironment().getBulkPool())
        .thenComposeAsync(
            step -> appendWrites(step.writes).thenApply(_ -> step.result), leadership);
  }

  private CompletableFuture<Void> appendWrites(ShardWrites.Builder writes) {
    return writes.getPutKeysCount() + writes.getDeletedKeysCount() == 0
        ? CompletableFuture.completedFuture(null)
        : leadership.append(ShardEntry.newBuilder().setWrites(writes));
  }

  <T> CompletableFuture<T> enqueueTask(Supplier<CompletableFuture<T>> task) {
    CompletableFuture<T> result =
        lastTask.handle((_, _) -> task).thenComposeAsync(Supplier::get, leadership);
    lastTask = result;
    return result;
  }
}

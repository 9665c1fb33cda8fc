package io.nomadtree.server.erasure;

import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.proto.ErasureExclusions;
import io.nomadtree.server.proto.ErasureProgress;
import io.nomadtree.server.proto.ErasureRequest;
import io.nomadtree.server.proto.ErasureResponse;
import io.nomadtree.server.proto.FormerNames;
import io.nomadtree.server.proto.NodeInspection;
import io.nomadtree.server.proto.ShardEntry;
import io.nomadtree.server.proto.ShardWrites;
import io.nomadtree.server.proto.StoredErasure;
import io.nomadtree.server.proto.SweepJob;
import io.nomadtree.server.proto.SweepResult;
import io.nomadtree.server.redaction.Redaction;
import io.nomadtree.server.rpc.ClusterVersion;
import io.nomadtree.server.rpc.ShardRouter;
import io.nomadtree.server.shard.Leadership;
import io.nomadtree.server.shard.ShardState;
import io.nomadtree.server.storage.KeySpace;
import io.nomadtree.server.storage.Messages;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Has all shards rewrite their history for the erasures, and later check it, one job at a time. The
 * job is stored, so that the shards keep their progress under the root's next leader. Confined to
 * the scheduler of the root's shard.
 */
final class ClusterSweep {
  private static final int MAX_NAMED_NODES_PER_REQUEST = 10_000;

  private final Leadership leadership;
  private final ErasureRegistry registry;
  private final ErasureCalls calls;
  private final BooleanSupplier awaitsRestore;
  private @Nullable SweepJob job;

  ClusterSweep(
      Leadership leadership,
      ErasureRegistry registry,
      ErasureCalls calls,
      BooleanSupplier awaitsRestore) {
    this.leadership = leadership;
    this.registry = registry;
    this.calls = calls;
    this.awaitsRestore = awaitsRestore;
    job =
        Messages.load(
            SweepJob.parser(), leadership.getState().getStore(), KeySpace.SWEEP_JOB.getPrefix());
  }

  /** Release 0.4.0 knows neither the stored progress nor erased operations. */
  static void checkVersion(ShardRouter router) {
    router
        .getClusterVersion()
        .requireActive(ClusterVersion.RELEASE_0_5, "the rewrite of an erasure");
  }

  boolean isRunning() {
    return job != null;
  }

  /** Starts or polls a sweep. Yields whether one has ended, and its results are stored. */
  CompletableFuture<Boolean> poll() {
    SweepJob current = job;
    if (current == null) {
      return planSweep()
          .thenComposeAsync(
              planned ->
                  planned.getErasureIdsCount() == 0
                      ? CompletableFuture.<Void>completedFuture(null)
                      : startJob(planned),
              leadership)
          .thenApply(_ -> false);
    }
    return calls
        .callAll(ErasureRequest.newBuilder().setSweep(current))
        .thenComposeAsync(
            responses -> {
              if (!responses.stream().allMatch(ErasureResponse::getIsDone)) {
                return CompletableFuture.completedFuture(false);
              }
              List<SweepResult> results =
                  responses.stream().flatMap(each -> each.getResultsList().stream()).toList();
              return saveJob(null)
                  .thenCompose(
                      _ ->
                          registry.runInOrder(
                              current.getErasureIdsList(),
                              id -> recordSweep(current, registry.getErasure(id), results)))
                  .thenApply(_ -> true);
            },
            leadership);
  }

  private CompletableFuture<Void> startJob(SweepJob planned) {
    checkVersion(calls.router());
    return registry
        .runInOrder(
            planned.getIsCheck() ? List.<Long>of() : planned.getErasureIdsList(),
            id ->
                retainGrantedNames(
                    registry.loadRedaction(registry.getErasure(id)), planned.getId()))
        .thenComposeAsync(_ -> saveJob(planned), leadership);
  }

  private CompletableFuture<Void> retainGrantedNames(Redaction redaction, long timestamp) {
    NodeInspection query =
        NodeInspection.newBuilder().setTimestamp(timestamp).setListsNames(true).build();
    return registry.runInOrder(
        redaction.listNodes().stream()
            .filter(redaction::erasesName)
            .gather(Gatherers.windowFixed(MAX_NAMED_NODES_PER_REQUEST))
            .toList(),
        nodes ->
            calls
                .inspectNodes(nodes, query)
                .thenCompose(
                    inspected -> {
                      FormerNames.Builder names = FormerNames.newBuilder();
                      inspected.values().forEach(each -> names.addAllNames(each.getNamesList()));
                      return calls.callAll(
                          ErasureRequest.newBuilder().setRetainGrantedNames(names));
                    }));
  }

  private CompletableFuture<Void> saveJob(@Nullable SweepJob next) {
    ShardWrites.Builder writes = ShardWrites.newBuilder();
    if (next == null) {
      ShardState.addDelete(writes, KeySpace.SWEEP_JOB.getPrefix());
    } else {
      ShardState.addPut(writes, KeySpace.SWEEP_JOB.getPrefix(), next);
    }
    return leadership
        .append(ShardEntry.newBuilder().setWrites(writes))
        .thenRunAsync(() -> job = next, leadership);
  }

  /** Yields a rewrite, or else a check of the erasures that wait for nothing else. */
  private CompletableFuture<SweepJob> planSweep() {
    boolean isRestoring = awaitsRestore.getAsBoolean();
    List<StoredErasure> unrewritten =
        registry.listErasures(
            each ->
                each.getProgress().getIsInstalled()
                    && each.getProgress().getRewrittenAt() == 0
                    && (each.getThrough() != 0 || isRestoring));
    List<StoredErasure> unclosed =
        registry.listErasures(
            each ->
                !isRestoring
                    && each.getProgress().getPurgedAt() != 0
                    && !each.getProgress().getIsClosed());
    SweepJob.Builder planned =
        SweepJob.newBuilder().setIsCheck(unrewritten.isEmpty()).setAfter(Long.MAX_VALUE);
    return registry
        .runInOrder(
            unrewritten.isEmpty() ? unclosed : unrewritten,
            erasure ->
                listResolvedWork(erasure)
                    .thenCompose(
                        resolved ->
                            (planned.getIsCheck()
                                    ? canClose(erasure, resolved)
                                    : CompletableFuture.completedFuture(true))
                                .thenAccept(
                                    isDue -> {
                                      if (isDue) {
                                        planned
                                            .addErasureIds(erasure.getId())
                                            .addAllResolvedWork(resolved)
                                            .setAfter(
                                                Math.min(
                                                    planned.getAfter(),
                                                    erasure.getProgress().getSweptThrough()));
                                      }
                                    })))
        .thenApplyAsync(
            _ ->
                planned
                    .setId(planned.getErasureIdsCount() == 0 ? 0 : leadership.issueTimestamp())
                    .build(),
            leadership);
  }

  private CompletableFuture<List<TransactionId>> listResolvedWork(StoredErasure erasure) {
    List<TransactionId> resolved = new ArrayList<>();
    return registry
        .runInOrder(
            erasure.getProgress().getKeptWorkList(),
            work ->
                calls
                    .callOwner(
                        work.getHomeKey(), ErasureRequest.newBuilder().setReadResolution(work))
                    .thenAccept(
                        response -> {
                          if (response.getIsDone()) {
                            resolved.add(work);
                          }
                        }))
        .thenApply(_ -> resolved);
  }

  /** A store that has the revision has uploaded all its work from before the erasure. */
  private CompletableFuture<Boolean> canClose(StoredErasure erasure, List<TransactionId> resolved) {
    if (resolved.size() < erasure.getProgress().getKeptWorkCount()) {
      return CompletableFuture.completedFuture(false);
    }
    return calls
        .callAll(ErasureRequest.newBuilder().setListDevices(erasure.getRevision()))
        .thenApply(
            responses -> responses.stream().allMatch(each -> each.getDevices().getCount() == 0));
  }

  private CompletableFuture<?> recordSweep(
      SweepJob finished, StoredErasure erasure, List<SweepResult> results) {
    if (erasure.getThrough() > finished.getId()) {
      // It was sealed after a job of the restore had begun.
      return CompletableFuture.completedFuture(null);
    }
    long firstKept = finished.getId() + 1;
    long firstChanged = Long.MAX_VALUE;
    StoredErasure.Builder updated = erasure.toBuilder();
    Set<TransactionId> kept = new LinkedHashSet<>();
    for (SweepResult result : results) {
      if (result.getErasureId() == erasure.getId()) {
        kept.addAll(result.getKeptWorkList());
        ErasureExclusions.Builder exclusions = updated.getExclusionsBuilder();
        result.getLateCopiesList().stream()
            .filter(copy -> !exclusions.getMovedNodesList().contains(copy))
            .forEach(exclusions::addMovedNodes);
        // The shards and the archive get them with the new revision.
        if (!finished.getIsCheck() && result.getRedirectedWorkCount() > 0) {
          updated.addAllRedirectedWork(result.getRedirectedWorkList());
          updated.getProgressBuilder().clearArchivedVersion();
        }
        if (result.getHasLinkedTransactions()) {
          updated.setHasLinkedTransactions(true);
        }
        firstKept =
            result.getFirstKept() == 0 ? firstKept : Math.min(firstKept, result.getFirstKept());
        firstChanged =
            result.getFirstChanged() == 0
                ? firstChanged
                : Math.min(firstChanged, result.getFirstChanged());
      }
    }
    ErasureProgress.Builder progress = updated.getProgressBuilder().setSweptThrough(firstKept - 1);
    if (!finished.getIsCheck()) {
      updated
          .setFirstRevision(ErasureRegistry.getFirstRevision(erasure))
          .setRevision(leadership.issueTimestamp());
      progress
          .setRewrittenAt(updated.getRevision())
          .setHasUnarchivedRevision(
              progress.getHasUnarchivedRevision() || erasure.getRevision() == 0)
          .clearIsInstalled()
          .clearPurgedAt()
          .clearKeptWork();
    } else if (firstChanged != Long.MAX_VALUE) {
      // The resolved work stays listed, for the shards that cannot see its resolution.
      kept.removeAll(progress.getKeptWorkList());
      progress
          .setSweptThrough(Math.min(firstKept, firstChanged) - 1)
          .clearRewrittenAt()
          .clearPurgedAt();
    } else {
      progress.clearKeptWork().setIsClosed(kept.isEmpty());
    }
    progress.addAllKeptWork(kept).clearHasDeletedAttachments();
    return registry.saveErasure(updated.build());
  }
}

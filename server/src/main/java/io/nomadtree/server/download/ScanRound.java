package io.nomadtree.server.download;

import io.nomadtree.core.NomadtreeException;
import io.nomadtree.server.proto.ScanRequest;
import io.nomadtree.server.proto.ScanResponse;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.ShardMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;

/** The first pending tasks of a download, as one concurrent call for each of their shards. */
final class ScanRound {
  private static final int MAX_TASK_COUNT = 2048;

  /** Bounds the bytes that a round buffers, in pages. A small page goes to one shard at a time. */
  private static final int MAX_PAGE_COUNT = 8;

  /** Most checks and their deltas yield little, so their round can divide its pages further. */
  private static final int MAX_CHECKED_SHARD_COUNT = MAX_PAGE_COUNT * MAX_PAGE_COUNT;

  private final ShardMap shardMap;
  private final Map<Integer, List<ScanTask>> tasksByShard = new TreeMap<>();
  private final Map<Integer, CompletableFuture<ScanResponse>> responsesByShard = new TreeMap<>();

  /** The tasks of the prefix that a later round runs, because they are on further shards. */
  private final List<ScanTask> skippedTasks = new ArrayList<>(0);

  private final int pageBytes;
  private int taskCount;

  /** Selects from a prefix of {@code tasks}, and leaves them unchanged. */
  ScanRound(ShardMap shardMap, Collection<ScanTask> tasks, int requestedPageBytes) {
    this.shardMap = shardMap;
    boolean isSmallPage = requestedPageBytes < DownloadRequest.MAX_PAGE_BYTES;
    boolean hasChecks = tasks.iterator().next().hasCheck();
    int maxShardCount = hasChecks ? MAX_CHECKED_SHARD_COUNT : isSmallPage ? 1 : MAX_PAGE_COUNT;
    // As many as one page can add, so that running later tasks first hardly grows the resume token.
    int maxReorderedCount = requestedPageBytes / (2 * StepOutput.OVERHEAD_BYTES);
    for (ScanTask task : tasks) {
      int shardId = shardMap.getShardId(task.node().placementKey());
      List<ScanTask> shardTasks = tasksByShard.get(shardId);
      boolean isSkipped = shardTasks == null && tasksByShard.size() == maxShardCount;
      if (taskCount == MAX_TASK_COUNT
          || (hasChecks && !task.hasCheck())
          || (isSkipped && maxShardCount > 1)
          || (!skippedTasks.isEmpty() && taskCount >= maxReorderedCount)) {
        break;
      }
      taskCount++;
      if (isSkipped) {
        skippedTasks.add(task);
        continue;
      }
      if (shardTasks == null) {
        shardTasks = new ArrayList<>(Math.min(tasks.size(), 32));
        tasksByShard.put(shardId, shardTasks);
      }
      shardTasks.add(task);
    }
    pageBytes =
        isSmallPage || tasksByShard.size() <= MAX_PAGE_COUNT
            ? requestedPageBytes
            : requestedPageBytes / MAX_PAGE_COUNT;
  }

  Map<Integer, List<ScanTask>> getTasksByShard() {
    return tasksByShard;
  }

  /** Completes, and never fails, once all calls have ended. */
  CompletableFuture<ScanRound> send(
      ReadServices services,
      ScanRequest template,
      IntPredicate needsClock,
      Set<Integer> committedShardIds,
      EarlyConfirmations confirmations) {
    LeasedScans.Round leased =
        services
            .leasedScans()
            .startRound(
                shardMap, tasksByShard.size(), committedShardIds, confirmations.findProbe());
    tasksByShard.forEach(
        (shardId, tasks) -> {
          ScanRequest request =
              template.toBuilder()
                  .setTasks(ScanTask.encode(tasks))
                  .setPageBytes(pageBytes)
                  .setNeedsClock(needsClock.test(shardId))
                  .setAcceptsPageDigests(true)
                  .setAcceptsUncompressed(true)
                  .build();
          CompletableFuture<Long> term =
              request.getNeedsClock() ? confirmations.findTerm(shardId) : null;
          responsesByShard.put(
              shardId,
              leased.runScan(
                  shardId,
                  tasks,
                  request,
                  sent -> {
                    ScanClient client = new ScanClient(services, shardMap.getShard(shardId), sent);
                    return term == null ? client.scan() : client.scan(term);
                  }));
        });
    return CompletableFuture.allOf(responsesByShard.values().toArray(CompletableFuture<?>[]::new))
        .handle((_, _) -> this);
  }

  /** Passes the outcome of each call, with the ID of its shard, to one of the consumers. */
  void forEachOutcome(
      BiConsumer<Integer, ScanResponse> onResponse,
      BiConsumer<Integer, NomadtreeException> onError) {
    responsesByShard.forEach(
        (shardId, response) -> {
          if (response.isCompletedExceptionally()) {
            onError.accept(shardId, Futures.toError(response.exceptionNow()));
          } else {
            onResponse.accept(shardId, response.resultNow());
          }
        });
  }

  /** Removes the round's tasks from {@code tasks}, or throws if a call has failed. */
  List<ScanResponse> takeResponses(Deque<ScanTask> tasks) {
    List<ScanResponse> responses = new ArrayList<>(responsesByShard.size());
    responsesByShard.values().forEach(response -> responses.add(response.join()));
    for (int i = 0; i < taskCount; i++) {
      tasks.removeFirst();
    }
    skippedTasks.reversed().forEach(tasks::addFirst);
    return responses;
  }
}

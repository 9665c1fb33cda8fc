package io.nomadtree.server.download;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.NodeNames;
import io.nomadtree.core.Scope;
import io.nomadtree.core.codec.Chunks;
import io.nomadtree.protocol.Changes;
import io.nomadtree.protocol.Subscription;
import io.nomadtree.server.proto.ScanRequest;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.proto.ShardResponse;
import io.nomadtree.server.rpc.BudgetedCalls;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.ShardMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Finds the nodes of a subtree that may differ between two timestamps, with the tasks of a
 * download. It can report a node more than once, and nodes that are unchanged or outside the
 * subtree. Its steps run one after another.
 */
public final class ChangedNodeScan {
  private static final int PAGE_BYTES = 256 << 10;

  /** Of the compressed pages in one round. The tasks of further shards wait for the next one. */
  private static final int MAX_ROUND_BYTES = 1 << 20;

  private static final int MAX_TASKS_PER_ROUND = 2048;

  private record RoundResult(List<ShardResponse> responses, List<ScanTask> omittedTasks) {}

  private final ReadServices services;
  private final ScanRequest template;
  private final Deque<ScanTask> tasks;
  private final Consumer<Changes> consumer;

  private ChangedNodeScan(
      ReadServices services,
      ScanRequest.Builder template,
      List<ScanTask> tasks,
      Consumer<Changes> consumer) {
    this.services = services;
    this.template = template.build();
    this.tasks = new ArrayDeque<>(tasks);
    this.consumer = consumer;
  }

  /** Calls {@code consumer} from one thread at a time. {@code to} is in the past. */
  public static CompletableFuture<Void> run(
      ReadServices services,
      String subject,
      String path,
      long from,
      long to,
      Executor executor,
      Consumer<NodeId> consumer) {
    Scope scope =
        Scope.of(NodeNames.addSpellings(List.of(Subscription.newBuilder().setPath(path).build())));
    ScanTask task =
        from == 0
            ? ScanTask.createFullWalk(NodeId.ROOT, scope)
            : ScanTask.createDelta(NodeId.ROOT, scope, scope);
    Set<NodeId> removedNodes = new LinkedHashSet<>();
    Consumer<Changes> addChanges =
        changes -> {
          changes.getRemovedList().forEach(node -> removedNodes.add(NodeId.of(node)));
          changes.getNodesList().forEach(node -> consumer.accept(NodeId.of(node.getId())));
          changes.getUpdatesList().forEach(update -> consumer.accept(NodeId.of(update.getId())));
        };
    ScanRequest.Builder template =
        ScanRequest.newBuilder().setSubject(subject).setPageBytes(PAGE_BYTES);
    // A removal names only the top of a subtree, so a second scan walks it as it was.
    return new ChangedNodeScan(
            services, template.setFrom(from).setTo(to), List.of(task), addChanges)
        .runTasks(executor)
        .thenCompose(
            _ -> {
              List<ScanTask> walks =
                  removedNodes.stream()
                      .map(node -> ScanTask.createFullWalk(node, Scope.ALL))
                      .toList();
              return new ChangedNodeScan(
                      services, template.setFrom(0).setTo(from), walks, addChanges)
                  .runTasks(executor);
            });
  }

  private CompletableFuture<Void> runTasks(Executor executor) {
    return Futures.repeat(
        executor,
        () -> {
          List<ScanTask> round = new ArrayList<>();
          while (!tasks.isEmpty() && round.size() < MAX_TASKS_PER_ROUND) {
            round.add(tasks.removeFirst());
          }
          return services
              .runBudgeted(
                  calls -> calls.router().route(shardMap -> sendTasks(calls, round, shardMap)))
              .thenApplyAsync(this::addResult, executor);
        });
  }

  private CompletableFuture<RoundResult> sendTasks(
      BudgetedCalls calls, List<ScanTask> round, ShardMap shardMap) {
    Map<Integer, List<ScanTask>> tasksByShard =
        round.stream()
            .collect(
                Collectors.groupingBy(
                    task -> shardMap.getShardId(task.node().placementKey()),
                    TreeMap::new,
                    Collectors.toList()));
    List<BudgetedCalls.Call> scans = new ArrayList<>();
    tasksByShard.forEach(
        (shardId, shardTasks) -> {
          ScanRequest.Builder scan = template.toBuilder().setTasks(ScanTask.encode(shardTasks));
          scans.add(
              new BudgetedCalls.Call(
                  shardMap.getShard(shardId),
                  ShardRequest.newBuilder().setScan(scan),
                  BudgetedCalls.USUAL_RESPONSE_BYTES));
        });
    return calls
        .callPrefix(scans, MAX_ROUND_BYTES)
        .thenApply(
            responses ->
                new RoundResult(
                    responses,
                    tasksByShard.values().stream()
                        .skip(responses.size())
                        .flatMap(List::stream)
                        .toList()));
  }

  /** Returns whether tasks remain. */
  private boolean addResult(RoundResult result) {
    result.omittedTasks.reversed().forEach(tasks::addFirst);
    for (ShardResponse response : result.responses) {
      response.getScan().getChunksList().forEach(chunk -> consumer.accept(Chunks.decode(chunk)));
      ScanTask.decode(response.getScan().getRemainingTasks()).reversed().forEach(tasks::addFirst);
    }
    return !tasks.isEmpty();
  }
}

package io.nomadtree.server.office;

import static io.nomadtree.server.office.ClusterAccess.await;

import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.proto.ComparisonQuery;
import io.nomadtree.server.proto.InspectionRequest;
import io.nomadtree.server.proto.InspectionResponse;
import io.nomadtree.server.proto.NodeChange;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.proto.ShardResponse;
import io.nomadtree.server.proto.StoredTransaction;
import io.nomadtree.server.rpc.BudgetedCalls;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.ShardMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** The inspection requests of one back-office request to the shards. They block. */
record InspectionCalls(ClusterAccess access) {
  /** Of the answers to one round of comparisons, besides the last answer. */
  private static final int MAX_COMPARISON_BYTES = 4 << 20;

  private static final int USUAL_CHANGE_BYTES = 512;

  /** Of the transactions of one batch, besides the last. */
  private static final int MAX_TRANSACTION_BATCH_BYTES = 1 << 20;

  private static final int USUAL_TRANSACTION_BYTES = 8 << 10;

  /** For a request without side effects, whose response can be large. */
  <T> T readOwner(
      long placementKey,
      InspectionRequest.Builder request,
      Function<InspectionResponse, T> reader) {
    return await(
        access
            .reads()
            .runBudgeted(
                calls ->
                    calls
                        .withMissingShards(access.missingShards())
                        .callOwner(
                            placementKey, wrapRequest(request), BudgetedCalls.USUAL_RESPONSE_BYTES)
                        .thenApplyAsync(
                            response -> reader.apply(response.getInspection()),
                            access.runtime().executor())));
  }

  /**
   * Folds the response of each shard into the result of {@code createResult}. The request has no
   * side effects, and its responses can be large.
   */
  <T> T foldAll(
      InspectionRequest.Builder request,
      Supplier<T> createResult,
      BiConsumer<T, InspectionResponse> accumulator) {
    return readShards(
        (calls, shardMap) -> {
          T result = createResult.get();
          return calls
              .withMissingShards(access.missingShards())
              .foldResponses(
                  shardMap.shards(),
                  wrapRequest(request),
                  BudgetedCalls.USUAL_RESPONSE_BYTES,
                  response -> accumulator.accept(result, response.getInspection()))
              .thenApply(_ -> result);
        });
  }

  /** Runs {@code read} within the node's budget, and again if a shard has split meanwhile. */
  <T> T readShards(BiFunction<BudgetedCalls, ShardMap, CompletableFuture<T>> read) {
    return await(
        access
            .reads()
            .runBudgeted(
                calls -> access.reads().router().route(shardMap -> read.apply(calls, shardMap))));
  }

  /**
   * Compares each of {@code nodes}, which is not empty, on its shard. If they are large it leaves
   * some out, but never the first.
   */
  Map<NodeId, NodeChange> compareNodes(
      List<NodeId> nodes, Function<List<NodeId>, ComparisonQuery.Builder> createQuery) {
    return readShards(
        (calls, shardMap) -> {
          Map<ShardMap.Shard, List<NodeId>> nodesByShard =
              nodes.stream()
                  .collect(
                      Collectors.groupingBy(
                          node -> shardMap.getOwner(node.placementKey()),
                          LinkedHashMap::new,
                          Collectors.toList()));
          List<List<NodeId>> groups = List.copyOf(nodesByShard.values());
          List<BudgetedCalls.Call> comparisons = new ArrayList<>();
          nodesByShard.forEach(
              (shard, group) ->
                  comparisons.add(
                      new BudgetedCalls.Call(
                          shard,
                          wrapRequest(
                              InspectionRequest.newBuilder()
                                  .setComparison(createQuery.apply(group))),
                          USUAL_CHANGE_BYTES * (group.size() + 4L))));
          return calls
              .callPrefix(comparisons, MAX_COMPARISON_BYTES)
              .thenApply(
                  responses -> {
                    Map<NodeId, NodeChange> changesByNode = new HashMap<>();
                    for (int i = 0; i < responses.size(); i++) {
                      putResults(
                          groups.get(i),
                          responses.get(i).getInspection().getNodeChanges().getChangesList(),
                          changesByNode);
                    }
                    return changesByNode;
                  });
        });
  }

  /**
   * Reads the transactions of {@code ids}, which is not empty, concurrently. If they are large it
   * leaves the last ones out, but never the first. Checks no grants.
   *
   * @return an empty value for one without a verdict
   */
  Map<TransactionId, Optional<StoredTransaction>> readTransactions(List<TransactionId> ids) {
    List<ShardResponse> responses =
        readShards(
            (calls, shardMap) -> {
              List<BudgetedCalls.Call> reads = new ArrayList<>();
              for (TransactionId id : ids) {
                reads.add(
                    new BudgetedCalls.Call(
                        shardMap.getOwner(id.getHomeKey()),
                        wrapRequest(InspectionRequest.newBuilder().setTransaction(id)),
                        USUAL_TRANSACTION_BYTES));
              }
              return calls.callPrefix(reads, MAX_TRANSACTION_BATCH_BYTES);
            });
    Map<TransactionId, Optional<StoredTransaction>> transactionsById = new LinkedHashMap<>();
    for (int index = 0; index < responses.size(); index++) {
      InspectionResponse response = responses.get(index).getInspection();
      transactionsById.put(
          ids.get(index),
          response.hasTransaction() ? Optional.of(response.getTransaction()) : Optional.empty());
    }
    return transactionsById;
  }

  private static <T, R> void putResults(List<T> items, List<R> results, Map<T, R> resultsByItem) {
    for (int i = 0; i < results.size(); i++) {
      resultsByItem.put(items.get(i), results.get(i));
    }
  }

  /** For a small response. */
  InspectionResponse callOwner(long placementKey, InspectionRequest.Builder request) {
    return await(access.reads().router().callOwner(placementKey, wrapRequest(request)))
        .getInspection();
  }

  /** For small responses. */
  List<InspectionResponse> callAll(InspectionRequest.Builder request) {
    return await(access.reads().router().callAll(wrapRequest(request))).stream()
        .map(ShardResponse::getInspection)
        .toList();
  }

  /**
   * Sends one request to each shard that has some of {@code items}, and returns the result of each
   * item, which must be small.
   */
  <T, R> Map<T, R> callOwners(
      Collection<T> items,
      Function<T, NodeId> getNode,
      Function<List<T>, InspectionRequest.Builder> createRequest,
      Function<InspectionResponse, List<R>> getResults) {
    Map<T, R> resultsByItem = new ConcurrentHashMap<>();
    BiFunction<ShardMap.Shard, List<T>, CompletableFuture<Void>> call =
        (shard, shardItems) ->
            access
                .reads()
                .router()
                .call(shard, wrapRequest(createRequest.apply(shardItems)))
                .thenAccept(
                    response ->
                        putResults(
                            shardItems, getResults.apply(response.getInspection()), resultsByItem));
    await(
        access
            .reads()
            .router()
            .route(
                shardMap ->
                    Futures.collect(
                        items.stream()
                            .collect(
                                Collectors.groupingBy(
                                    item -> shardMap.getOwner(getNode.apply(item).placementKey())))
                            .entrySet()
                            .stream()
                            .map(group -> call.apply(group.getKey(), group.getValue()))
                            .toList())));
    return resultsByItem;
  }

  ShardRequest.Builder wrapRequest(InspectionRequest.Builder request) {
    return ShardRequest.newBuilder()
        .setInspection(request.setSubject(access.principal().subject()));
  }
}

package io.nomadtree.server.rpc;

import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.proto.ShardResponse;
import io.nomadtree.server.runtime.MemoryAccount;
import io.nomadtree.server.runtime.MemoryBudget;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The calls of one read to shards, which reserve the heap of each response before they are sent. A
 * shard whose response would exceed that sends only its size, and is asked again once the heap is
 * reserved. So a request must have no side effect. A response stays in the account. Thread-safe.
 *
 * @param missingShards a shard that it leaves out gets an empty response
 */
public record BudgetedCalls(ShardRouter router, MemoryAccount memory, MissingShards missingShards) {
  /** Most responses of unknown size are smaller, and a read of this size never waits. */
  public static final int USUAL_RESPONSE_BYTES = 60 << 10;

  /** For calls with large responses. */
  private static final int MAX_CONCURRENT_CALL_COUNT = 16;

  /** A request to one shard, whose response usually has up to {@code expectedBytes}. */
  public record Call(ShardMap.Shard shard, ShardRequest.Builder request, long expectedBytes) {}

  public BudgetedCalls(ShardRouter router, MemoryAccount memory) {
    this(router, memory, MissingShards.FORBIDDEN);
  }

  public BudgetedCalls withMissingShards(MissingShards other) {
    return new BudgetedCalls(router, memory, other);
  }

  /** Replaces {@code response} by its size if that exceeds the limit in {@code request}. */
  public static ShardResponse limitResponse(ShardRequest request, ShardResponse response) {
    // RpcEndpoint rejects a size that has overflowed.
    return response.getSerializedSize() <= request.getMaxResponseBytes()
        ? response
        : ShardResponse.newBuilder().setRequiredBytes(response.getSerializedSize()).build();
  }

  public CompletableFuture<ShardResponse> callOwner(
      long placementKey, ShardRequest.Builder request, long expectedBytes) {
    return missingShards.recover(
        callWithLimit(limited -> router.callOwner(placementKey, limited), request, expectedBytes),
        () -> router.getShardMap().getShardId(placementKey),
        ShardResponse.getDefaultInstance());
  }

  /** As {@link ShardRouter#call(ShardMap.Shard, ShardRequest.Builder)}. */
  public CompletableFuture<ShardResponse> call(
      ShardMap.Shard shard, ShardRequest.Builder request, long expectedBytes) {
    return recover(
        shard, callWithLimit(limited -> router.call(shard, limited), request, expectedBytes));
  }

  /**
   * Call it before a round of calls whose responses have {@code encodedBytes} in all. A read that
   * must wait has then sent none of them, and starts again with the heap for the whole round.
   */
  public void reserveResponses(long encodedBytes) {
    long heapBytes = MemoryBudget.estimateParsedBytes(encodedBytes);
    memory.addBytes(heapBytes);
    memory.subtractBytes(heapBytes);
  }

  /** As {@link ShardRouter#callEach}, with {@code expectedBytes} for each response. */
  public CompletableFuture<List<ShardResponse>> callEach(
      List<ShardMap.Shard> shards, ShardRequest.Builder request, long expectedBytes) {
    memory.addBytes(shards.size() * MemoryBudget.estimateParsedBytes(expectedBytes));
    ShardRequest.Builder limited = request.clone().setMaxResponseBytes(expectedBytes);
    List<CompletableFuture<ShardResponse>> responses =
        new ArrayList<>(router.callEach(shards, _ -> limited));
    for (int index = 0; index < shards.size(); index++) {
      ShardMap.Shard shard = shards.get(index);
      responses.set(
          index,
          recover(shard, responses.get(index))
              .thenApply(response -> releaseUnused(response, expectedBytes))
              .thenCompose(
                  response ->
                      response.hasRequiredBytes()
                          ? call(shard, request, addSlack(response))
                          : CompletableFuture.completedFuture(response)));
    }
    return Futures.collect(responses);
  }

  private CompletableFuture<ShardResponse> recover(
      ShardMap.Shard shard, CompletableFuture<ShardResponse> call) {
    return missingShards.recover(call, shard::id, ShardResponse.getDefaultInstance());
  }

  /**
   * Passes the response of each of {@code shards} to {@code consumer}, in order. It holds only a
   * few at a time, and removes them from the account afterwards.
   */
  public CompletableFuture<Void> foldResponses(
      List<ShardMap.Shard> shards,
      ShardRequest.Builder request,
      long expectedBytes,
      Consumer<ShardResponse> consumer) {
    CompletableFuture<Void> done = CompletableFuture.completedFuture(null);
    for (int first = 0; first < shards.size(); first += MAX_CONCURRENT_CALL_COUNT) {
      List<ShardMap.Shard> batch =
          shards.subList(first, Math.min(shards.size(), first + MAX_CONCURRENT_CALL_COUNT));
      done =
          done.thenCompose(_ -> callEach(batch, request, expectedBytes))
              .thenAccept(
                  responses -> {
                    responses.forEach(consumer);
                    responses.forEach(this::releaseResponse);
                  });
    }
    return done;
  }

  /**
   * Makes {@code calls} a few at a time, and completes with the responses of the first ones, which
   * have about {@code maxBytes} in all. It omits no call unless they have.
   */
  public CompletableFuture<List<ShardResponse>> callPrefix(List<Call> calls, long maxBytes) {
    List<Call> batch = calls.subList(0, Math.min(calls.size(), MAX_CONCURRENT_CALL_COUNT));
    reserveResponses(batch.stream().mapToLong(Call::expectedBytes).sum());
    List<CompletableFuture<ShardResponse>> probes = new ArrayList<>();
    for (Call call : batch) {
      probes.add(
          callOnce(limited -> router.call(call.shard, limited), call.request, call.expectedBytes));
    }
    return Futures.collect(probes)
        .thenCompose(
            responses -> {
              List<CompletableFuture<ShardResponse>> prefix = new ArrayList<>();
              long freeBytes = maxBytes;
              for (int i = 0; i < batch.size() && freeBytes > 0; i++) {
                ShardResponse response = responses.get(i);
                freeBytes -= response.getRequiredBytes() + response.getSerializedSize();
                prefix.add(
                    response.hasRequiredBytes()
                        ? call(batch.get(i).shard, batch.get(i).request, addSlack(response))
                        : probes.get(i));
              }
              List<Call> rest = calls.subList(batch.size(), calls.size());
              return freeBytes <= 0 || rest.isEmpty()
                  ? Futures.collect(prefix)
                  : Futures.collect(prefix)
                      .thenCombine(
                          callPrefix(rest, freeBytes),
                          (first, later) -> Stream.concat(first.stream(), later.stream()).toList());
            });
  }

  /** Removes a response that the read no longer holds from its account. */
  private void releaseResponse(ShardResponse response) {
    memory.subtractBytes(MemoryBudget.estimateParsedBytes(response.getSerializedSize()));
  }

  private CompletableFuture<ShardResponse> callWithLimit(
      Function<ShardRequest.Builder, CompletableFuture<ShardResponse>> send,
      ShardRequest.Builder request,
      long maxBytes) {
    return callOnce(send, request, maxBytes)
        .thenCompose(
            response ->
                response.hasRequiredBytes()
                    ? callWithLimit(send, request, addSlack(response))
                    : CompletableFuture.completedFuture(response));
  }

  private CompletableFuture<ShardResponse> callOnce(
      Function<ShardRequest.Builder, CompletableFuture<ShardResponse>> send,
      ShardRequest.Builder request,
      long maxBytes) {
    memory.addBytes(MemoryBudget.estimateParsedBytes(maxBytes));
    return send.apply(request.clone().setMaxResponseBytes(maxBytes))
        .thenApply(response -> releaseUnused(response, maxBytes));
  }

  private ShardResponse releaseUnused(ShardResponse response, long maxBytes) {
    memory.subtractBytes(MemoryBudget.estimateParsedBytes(maxBytes - response.getSerializedSize()));
    return response;
  }

  /** The next response can be a little larger, if it shows the latest state. */
  private static long addSlack(ShardResponse response) {
    return response.getRequiredBytes() + response.getRequiredBytes() / 16;
  }
}

package io.nomadtree.server.download;

import com.google.protobuf.ByteString;
import io.nomadtree.server.proto.ScanRequest;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.proto.ShardResponse;
import io.nomadtree.server.rpc.ShardMap;
import io.nomadtree.server.rpc.ShardRouter;
import io.nomadtree.server.runtime.StageEvent;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * Combines one node's scans of the same tasks, such as the price list's, into messages. All syncs
 * call that leader, so it gets fewer messages as it slows down. Such scans wait for the same
 * commits, so one that is stuck delays no other for long. Each keeps its own watermarks and answer.
 * Thread-safe.
 */
public final class ScanBatcher {
  /** With one, a tenth of the syncs of a usual storm would wait for another's round trip. */
  private static final int MAX_RUNNING_COUNT = 2;

  private record Key(ShardMap.Shard shard, ByteString tasks) {}

  private record Call(ScanRequest request, CompletableFuture<ShardResponse> result) {}

  private static final class Batches {
    List<Call> waitingCalls = new ArrayList<>(0);
    int runningCount;
  }

  private final ShardRouter router;

  /** Has only the keys with running batches. */
  private final Map<Key, Batches> batchesByKey = new HashMap<>();

  public ScanBatcher(ShardRouter router) {
    this.router = router;
  }

  CompletableFuture<ShardResponse> call(ShardMap.Shard shard, ScanRequest request) {
    Key key = new Key(shard, request.getTasks());
    Call call = new Call(request, new CompletableFuture<>());
    if (admitCall(key, call)) {
      sendBatch(key, List.of(call));
    }
    return StageEvent.start("call", ShardRequest.KindCase.SCAN, shard.id()).finishWith(call.result);
  }

  /** Returns false if the call waits for the next batch. */
  private synchronized boolean admitCall(Key key, Call call) {
    Batches batches = batchesByKey.computeIfAbsent(key, _ -> new Batches());
    if (batches.runningCount == MAX_RUNNING_COUNT) {
      batches.waitingCalls.add(call);
      return false;
    }
    batches.runningCount++;
    return true;
  }

  /** Ends a batch. The caller sends the result in its place, unless that is empty. */
  private synchronized List<Call> takeNextBatch(Key key) {
    Batches batches = Objects.requireNonNull(batchesByKey.get(key));
    List<Call> calls = batches.waitingCalls;
    batches.waitingCalls = new ArrayList<>(0);
    if (calls.isEmpty() && --batches.runningCount == 0) {
      batchesByKey.remove(key);
    }
    return calls;
  }

  private void sendBatch(Key key, List<Call> calls) {
    Iterator<Call> unsentCalls = calls.iterator();
    List<CompletableFuture<ShardResponse>> responses =
        router.callEach(
            Collections.nCopies(calls.size(), key.shard),
            _ -> ShardRequest.newBuilder().setScan(unsentCalls.next().request));
    for (int i = 0; i < calls.size(); i++) {
      CompletableFuture<ShardResponse> result = calls.get(i).result;
      var _ =
          responses
              .get(i)
              .whenComplete(
                  (response, error) -> {
                    if (error == null) {
                      result.complete(response);
                    } else {
                      result.completeExceptionally(error);
                    }
                  });
    }
    var _ =
        CompletableFuture.anyOf(responses.toArray(CompletableFuture<?>[]::new))
            .whenComplete(
                (_, _) -> {
                  List<Call> next = takeNextBatch(key);
                  if (!next.isEmpty()) {
                    sendBatch(key, next);
                  }
                });
  }
}

package io.nomadtree.server.rules;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.rpc.ShardMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SourceLoadQueueTest {
  private static final ShardMap.Shard SHARD = ShardMap.createUniform(List.of(1), 1, 1).getShard(1);

  private final List<Integer> batchSizes = new ArrayList<>();
  private final List<CompletableFuture<Void>> loads = new ArrayList<>();
  private final SourceLoadQueue queue =
      new SourceLoadQueue(
          Runnable::run,
          batch -> {
            batchSizes.add(batch.size());
            loads.add(new CompletableFuture<>());
            return loads.getLast();
          });

  @Test
  void combinesTheRequestsThatArriveDuringALoad() {
    List<CompletableFuture<Void>> results = addRequests(50);

    loads.getLast().complete(null);
    loads.getLast().complete(null);

    assertThat(batchSizes).containsExactly(1, 49);
    assertThat(results).allSatisfy(result -> assertThat(result).isCompleted());
  }

  @Test
  void failsOnlyTheRequestThatExceedsALimitByItself() {
    NomadtreeException error = new NomadtreeException(ErrorCode.LIMIT_EXCEEDED, "too large");
    List<CompletableFuture<Void>> results = addRequests(3);

    loads.getLast().complete(null);
    loads.getLast().completeExceptionally(error);
    loads.getLast().completeExceptionally(error);
    loads.getLast().complete(null);

    assertThat(batchSizes).containsExactly(1, 2, 1, 1);
    assertThat(results.get(1)).isCompletedExceptionally();
    assertThat(results.get(2)).isCompleted();
  }

  @Test
  void failsAllRequestsAtOnceIfTheShardIsUnavailable() {
    List<CompletableFuture<Void>> results = addRequests(3);

    loads.getLast().completeExceptionally(Futures.createUnavailable("no leader"));

    assertThat(results).allMatch(CompletableFuture::isCompletedExceptionally);
    assertThat(addRequests(1).getFirst()).isNotDone();
    assertThat(batchSizes).containsExactly(1, 1);
  }

  private List<CompletableFuture<Void>> addRequests(int count) {
    List<SourceCache.Key> keys = List.of(new SourceCache.Key(NodeId.ROOT, "price", 1));
    return Stream.generate(
            () -> queue.addRequest(new SourceLoadQueue.Request(SHARD, keys, 1, Map.of())))
        .limit(count)
        .toList();
  }
}

package io.nomadtree.server.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.proto.LeaderHint;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.proto.ShardResponse;
import io.nomadtree.server.proto.UploadRequest;
import io.nomadtree.server.simulation.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The router under overload, with leaders that answer only when a test lets them. */
final class ShardRouterTest {
  private record Received(long homeKey, CompletableFuture<ShardResponse> response) {}

  private final Simulation simulation = new Simulation(1);
  private final List<Received> received = new ArrayList<>();
  private ShardRouter router;
  private int leaderQueryCount;

  @BeforeEach
  void startNode() {
    simulation
        .addNode(
            process -> {
              ShardMap shardMap = ShardMap.createUniform(List.of(1), 2, 1);
              router = new ShardRouter(1, shardMap, process, process);
              router.addReplica(1, new SlowLeader());
              router.addReplica(2, new SlowLeader());
            })
        .start();
    simulation.runFor(1);
  }

  @Test
  void runsSlowCallOnceAlthoughItIsResent() {
    CompletableFuture<ShardResponse> call = sendUpload(1, 1);
    simulation.runFor(20_000);

    assertThat(received).hasSize(1);
    received.getFirst().response.complete(ShardResponse.getDefaultInstance());
    assertThat(call).isCompleted();
  }

  @Test
  void asksResponsiveLeaderOfSlowCallAtMostOnceEachSecond() {
    CompletableFuture<ShardResponse> call = sendUpload(1, 1);
    simulation.runFor(10_000);

    assertThat(call).isNotDone();
    assertThat(leaderQueryCount).isBetween(5, 11);
  }

  @Test
  void queuesUploadsInOrderAndRejectsThosePastTheQueue() {
    int acceptedCount = CallWindow.MAX_RUNNING_COUNT + CallWindow.MAX_WAITING_COUNT;
    List<CompletableFuture<ShardResponse>> calls = sendUploads(acceptedCount + 1);

    assertThat(Futures.toError(calls.getLast().exceptionNow()).getCode())
        .isEqualTo(ErrorCode.OVERLOADED);
    for (int i = 0; i < acceptedCount; i++) {
      assertThat(received).hasSize(Math.min(acceptedCount, i + CallWindow.MAX_RUNNING_COUNT));
      assertThat(received.get(i).homeKey).isEqualTo(i);
      received.get(i).response.complete(ShardResponse.getDefaultInstance());
      simulation.runFor(5);
      assertThat(calls.get(i)).isCompleted();
    }
  }

  @Test
  void stuckUploadsDelayNoOtherShardAndTheirOwnOnlyUntilTheTimeout() {
    sendUploads(CallWindow.MAX_RUNNING_COUNT + 1);
    var _ = sendUpload(2, 100);
    assertThat(received).hasSize(CallWindow.MAX_RUNNING_COUNT + 1);
    assertThat(received.getLast().homeKey).isEqualTo(100);

    simulation.runFor(CallWindow.PERMIT_TIMEOUT_MILLIS + 100);

    assertThat(received.getLast().homeKey).isEqualTo(CallWindow.MAX_RUNNING_COUNT);
  }

  @Test
  void failsQueuedUploadAfterTheTimeoutAndNeverSendsIt() {
    CompletableFuture<ShardResponse> last = sendUploads(4 * CallWindow.MAX_RUNNING_COUNT).getLast();

    simulation.runFor(CallWindow.QUEUE_TIMEOUT_MILLIS + 100);

    assertThat(Futures.toError(last.exceptionNow()).getCode()).isEqualTo(ErrorCode.OVERLOADED);
    int sentCount = received.size();
    List.copyOf(received)
        .forEach(call -> call.response.complete(ShardResponse.getDefaultInstance()));
    simulation.runFor(5);
    assertThat(received).hasSize(sentCount);
    sendUploads(CallWindow.MAX_RUNNING_COUNT + 1);
    assertThat(received).hasSize(sentCount + CallWindow.MAX_RUNNING_COUNT);
  }

  private List<CompletableFuture<ShardResponse>> sendUploads(int count) {
    return IntStream.range(0, count).mapToObj(homeKey -> sendUpload(1, homeKey)).toList();
  }

  private CompletableFuture<ShardResponse> sendUpload(int shardId, long homeKey) {
    return router.call(
        shardId,
        ShardRequest.newBuilder().setUpload(UploadRequest.newBuilder().setHomeKey(homeKey)));
  }

  private final class SlowLeader implements LocalReplica {
    @Override
    public CompletableFuture<ShardResponse> handle(ShardRequest request) {
      received.add(new Received(request.getUpload().getHomeKey(), new CompletableFuture<>()));
      return received.getLast().response;
    }

    @Override
    public LeaderHint getLeaderHint() {
      leaderQueryCount++;
      return LeaderHint.newBuilder().setNodeId(1).setTerm(1).build();
    }
  }
}

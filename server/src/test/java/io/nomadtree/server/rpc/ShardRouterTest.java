package io.nomadtree.server.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.proto.LeaderHint;
import io.nomadtree.server.proto.ScanResponse;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.proto.ShardResponse;
import io.nomadtree.server.proto.UploadRequest;
import io.nomadtree.server.simulation.Simulation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
  void asksResponsiveLeaderOfSlowCallAtMostFourTimesEachSecond() {
    CompletableFuture<ShardResponse> call = sendUpload(1, 1);
    simulation.runFor(10_000);

    assertThat(call).isNotDone();
    assertThat(leaderQueryCount).isBetween(20, 41);
  }

  /** At 2,100 MiB the size of a message is negative. */
  @ParameterizedTest
  @ValueSource(ints = {128, 2100})
  void oversizedRequestOrReplyFailsItsCall(int megabytes) {
    List<ByteString> chunks =
        Collections.nCopies(megabytes, ByteString.copyFrom(new byte[1 << 20]));
    CompletableFuture<ShardResponse> largeRequest =
        router.call(
            1,
            ShardRequest.newBuilder()
                .setUpload(UploadRequest.newBuilder().addAllTransactions(chunks)));
    CompletableFuture<ShardResponse> largeReply = sendUpload(1, 1);
    received
        .getLast()
        .response
        .complete(
            ShardResponse.newBuilder()
                .setScan(ScanResponse.newBuilder().addAllChunks(chunks))
                .build());

    for (CompletableFuture<ShardResponse> call : List.of(largeRequest, largeReply)) {
      assertThat(Futures.toError(call.exceptionNow()).getCode())
          .isEqualTo(ErrorCode.LIMIT_EXCEEDED);
    }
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

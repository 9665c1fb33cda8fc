package io.nomadtree.server.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.protocol.ClusterSettings;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.UpdateDeviceRequest;
import io.nomadtree.server.proto.ClusterChange;
import io.nomadtree.server.proto.ConsumerUpdate;
import io.nomadtree.server.proto.InspectionRequest;
import io.nomadtree.server.proto.LeaderHint;
import io.nomadtree.server.proto.RpcMessage;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.proto.ShardResponse;
import io.nomadtree.server.simulation.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Node 1 leads. Node 2 delivers copies of requests after their calls have ended. */
final class LateCallTest implements LocalReplica, RpcEndpoint.Listener {
  private final Simulation simulation = new Simulation(1);
  private final List<ShardRequest> handled = new ArrayList<>();
  private final List<RpcMessage> replies = new ArrayList<>();
  private ShardRouter router;
  private RpcEndpoint stalledLink;
  private long term = 1;

  @BeforeEach
  void startNodes() {
    simulation
        .addNode(
            process -> {
              router =
                  new ShardRouter(1, ShardMap.createUniform(List.of(1), 2, 1), process, process);
              router.addReplica(1, this);
            })
        .start();
    simulation
        .addNode(
            process -> {
              stalledLink =
                  new RpcEndpoint(
                      2, process, Runnable::run, process.createScheduler("endpoint"), this);
              stalledLink.start();
            })
        .start();
    simulation.runFor(1);
  }

  static Stream<Arguments> listOppositeRequests() {
    return Stream.of(
        Arguments.of(
            updateDevice(UpdateDeviceRequest.Action.REINSTATE),
            updateDevice(UpdateDeviceRequest.Action.REVOKE)),
        Arguments.of(
            updateConsumer(ConsumerUpdate.Action.DELETE),
            updateConsumer(ConsumerUpdate.Action.CREATE)),
        Arguments.of(
            updateConsumer(ConsumerUpdate.Action.ADVANCE),
            updateConsumer(ConsumerUpdate.Action.CREATE)),
        Arguments.of(setReplicaCount(5), setReplicaCount(3)));
  }

  @ParameterizedTest
  @MethodSource("listOppositeRequests")
  void ignoresACopyOfAFinishedCallInItsTermAndInTheNext(ShardRequest earlier, ShardRequest later) {
    runCall(earlier);
    deliverRequest(handled.getFirst());
    runCall(later);
    deliverRequest(handled.getFirst());
    term++;
    deliverRequest(handled.getFirst());

    assertHandled(earlier, later);
  }

  @ParameterizedTest
  @MethodSource("listOppositeRequests")
  void ignoresAnAbandonedCallThatArrivesAfterALaterOne(ShardRequest earlier, ShardRequest later) {
    deliverRequest(earlier);
    ShardRequest delayed =
        earlier.toBuilder().setSequence(replies.getLast().getResponse().getSequence()).build();
    runCall(later);
    deliverRequest(delayed);
    deliverRequest(earlier);

    assertHandled(later);
  }

  @ParameterizedTest
  @MethodSource("listOppositeRequests")
  void rejectsAClientSequenceAfterALaterRequestAndInTheNextTerm(
      ShardRequest earlier, ShardRequest later) {
    String sequence = ClientSequences.issueSequence(router, List.of(1)).join();
    ShardRequest.Builder delayed = ClientSequences.createRequest(sequence).mergeFrom(earlier);
    runCall(later);

    assertThat(router.call(1, delayed)).isCompletedExceptionally();
    router.addReplica(1, this);
    term++;
    assertThat(ClientSequences.issueSequence(router, List.of(1))).isCompleted();
    assertThat(router.call(1, delayed)).isCompletedExceptionally();

    assertHandled(later);
  }

  @Test
  void revokesOnTheReachableShardIfAnotherHasNoLeader() {
    CompletableFuture<String> sequence = ClientSequences.issueSequence(router, List.of(1, 2));
    CompletableFuture<String> unreachable = ClientSequences.issueSequence(router, List.of(2));
    simulation.runFor(70_000);
    assertThat(unreachable).isCompletedExceptionally();
    assertThat(sequence).isCompleted();
    ShardRequest.Builder revocation =
        ClientSequences.createRequest(sequence.join())
            .mergeFrom(updateDevice(UpdateDeviceRequest.Action.REVOKE));

    runCall(revocation.build());
    router.addReplica(2, this);
    CompletableFuture<ShardResponse> unordered = router.call(2, revocation);
    simulation.runFor(1000);

    assertThat(Futures.toError(unordered.exceptionNow()).getCode())
        .isEqualTo(ErrorCode.SEQUENCE_EXPIRED);
    assertHandled(revocation.build());
  }

  private void runCall(ShardRequest request) {
    assertThat(router.call(1, request.toBuilder()))
        .isCompletedWithValue(ShardResponse.getDefaultInstance());
  }

  private void deliverRequest(ShardRequest request) {
    stalledLink.send(1, RpcMessage.newBuilder().setShardId(1).setRequest(request).build());
    simulation.runFor(100);
  }

  private void assertHandled(ShardRequest... expected) {
    assertThat(handled)
        .map(request -> request.toBuilder().clearSequence().build())
        .containsExactly(expected);
  }

  private static ShardRequest updateDevice(UpdateDeviceRequest.Action action) {
    return ShardRequest.newBuilder()
        .setUpdateDevice(UpdateDeviceRequest.newBuilder().setSubject("rep").setAction(action))
        .build();
  }

  private static ShardRequest updateConsumer(ConsumerUpdate.Action action) {
    return ShardRequest.newBuilder()
        .setInspection(
            InspectionRequest.newBuilder()
                .setConsumers(ConsumerUpdate.newBuilder().setAction(action)))
        .build();
  }

  private static ShardRequest setReplicaCount(int count) {
    return ShardRequest.newBuilder()
        .setChangeCluster(
            ClusterChange.newBuilder()
                .setConfigure(ClusterSettings.newBuilder().setReplicaCount(count)))
        .build();
  }

  @Override
  public CompletableFuture<ShardResponse> handle(ShardRequest request) {
    handled.add(request);
    return CompletableFuture.completedFuture(ShardResponse.getDefaultInstance());
  }

  @Override
  public LeaderHint getLeaderHint() {
    return LeaderHint.newBuilder().setNodeId(1).setTerm(term).build();
  }

  @Override
  public void onReply(int senderNodeId, RpcMessage reply) {
    replies.add(reply);
  }

  @Override
  public void onDisconnect(int peerNodeId) {}
}

package io.nomadtree.integration.faults;

import static io.nomadtree.integration.faults.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.SyncRequest;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.proto.RpcMessage;
import io.nomadtree.server.proto.ShardResponse;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Kills a leader at each step of a commit on three shards. Node 1 coordinates it, and nodes 2 and 3
 * lead the participants. The proxy holds the commit at a step by dropping the next message.
 */
final class CommitCrashTest extends FaultTestBase {
  private static final int COORDINATOR_NODE_ID = 1;
  private static final int PARTICIPANT_NODE_ID = SalesTree.STOCK_SHARD_ID;

  /** The last thing that has happened when the leader dies. */
  enum Step {
    /** Both participants have logged their locks. */
    PARTICIPANTS_PREPARED,
    /** The coordinator has appended the decision, and no follower has received it. */
    DECISION_APPENDED,
    /** The decision is committed, and no participant has received it. */
    DECISION_LOGGED,
    /** Shard 2 has applied the decision, and shard 3 has not received it. */
    ONE_PARTICIPANT_APPLIED,
    /** Both participants have applied the decision, and the device has no reply. */
    ALL_PARTICIPANTS_APPLIED
  }

  private RecordedDevice rep;

  @BeforeEach
  void queueOrder() throws Exception {
    rep = openRep("rep", COORDINATOR_NODE_ID);
    awaitPreferredLeaders();
    rep.transact(SalesTree.createThreeShardOrder(COORDINATOR_NODE_ID));
  }

  @Test
  void commitsOnceWhenLeaderDiesAndReplyIsLostAndTwoResendsRace() throws Exception {
    SyncRequest request = rep.createUploadRequest(rep.getSdk().getPendingTransactions());
    Future<List<Verdict>> firstUpload =
        killLeaderAt(
            Step.ONE_PARTICIPANT_APPLIED,
            COORDINATOR_NODE_ID,
            () -> rep.sendRequest(cluster.getUrl(COORDINATOR_NODE_ID), request));
    assertThatThrownBy(firstUpload::get).hasCauseInstanceOf(IOException.class);

    CyclicBarrier barrier = new CyclicBarrier(2);
    Future<List<Verdict>> resendToNode2 = startTask(() -> resendRequest(2, request, barrier));
    Future<List<Verdict>> resendToNode3 = startTask(() -> resendRequest(3, request, barrier));

    assertAllCommitted(resendToNode2.get(), 1);
    assertThat(resendToNode3.get()).isEqualTo(resendToNode2.get()).isEqualTo(rep.sync());
    assertOrderAppliedOnce();
  }

  @ParameterizedTest
  @EnumSource
  void commitsOnceWhenCoordinatorDies(Step step) throws Exception {
    assertAllCommitted(killLeaderAt(step, COORDINATOR_NODE_ID, rep::sync).get(), 1);
    assertOrderAppliedOnce();
  }

  @ParameterizedTest
  @EnumSource
  void commitsOnceWhenParticipantDies(Step step) throws Exception {
    assertAllCommitted(killLeaderAt(step, PARTICIPANT_NODE_ID, rep::sync).get(), 1);
    assertOrderAppliedOnce();
  }

  /** The history has no JSON transactions, so this one deletes what it inserts on each shard. */
  private static String createJsonTransaction(String firstOperations) {
    String operations =
        "{'op':'insert','parent':'/%1$s','name':'new','placement':'inherit'},"
            + "{'op':'delete','node':'/%1$s/new'}";
    return "{'idempotencyKey':'key','operations':[%s%s,%s]}"
        .formatted(
            firstOperations, operations.formatted("key-account"), operations.formatted("stock"))
        .replace('\'', '"');
  }

  @Test
  void acknowledgesNoJsonResendBeforeTheParticipantsHaveApplied() throws Exception {
    String body = createJsonTransaction("");
    String token = issueToken(Principal.createAdministrator("shop"));
    OfficeClient client = new OfficeClient(cluster.getUrls());

    assertResendWaits(
        () -> client.call(token, "/v1/transact", body).get("status").asText(), "committed");
  }

  @Test
  void answersNoRepeatedInboxRetryBeforeTheParticipantsHaveApplied() throws Exception {
    String token = issueToken(Principal.createAdministrator("shop"));
    OfficeClient client = new OfficeClient(cluster.getUrls());
    String failing = "{'op':'expect','node':'/stock','field':'missing','equals':1},";
    String id =
        client
            .call(token, "/v1/transact", createJsonTransaction(failing))
            .get("transaction")
            .asText();
    String body = "{\"transaction\":\"%s\",\"skip\":[0]}".formatted(id);

    assertResendWaits(
        () -> client.call(token, "/v1/inbox/retry", body).at("/resolution/dismissed").asText(),
        "false");
  }

  private void assertResendWaits(Callable<String> request, String expected) throws Exception {
    Future<String> firstCopy;
    Future<String> resend;
    int coordinatorNodeId;
    try (PeerProxy.DropRule rule =
        network.dropMessages(message -> isAfter(Step.DECISION_LOGGED, message))) {
      firstCopy = startTask(request);
      waitUntil("the decision is logged", () -> countDroppedLinks(rule) > 0);
      resend = startTask(request);
      assertThatThrownBy(() -> resend.get(3, TimeUnit.SECONDS))
          .isInstanceOf(TimeoutException.class);
      coordinatorNodeId = rule.getDroppedMessages().getFirst().senderNodeId();
    }
    // The next leader sends the decision again.
    cluster.killNode(coordinatorNodeId);
    cluster.startMissingNodes();

    assertThat(resend.get()).isEqualTo(firstCopy.get()).isEqualTo(expected);
  }

  /** Also reads the tree during the recovery, for the checker to find a partly applied order. */
  private <T> Future<T> killLeaderAt(Step step, int nodeId, Callable<T> upload) throws Exception {
    Future<T> result;
    try (PeerProxy.DropRule rule = network.dropMessages(message -> isAfter(step, message))) {
      result = startTask(upload);
      waitUntil("the commit reaches " + step, () -> countDroppedLinks(rule) == 2);
      cluster.killNode(nodeId);
    }
    office.readSnapshot(ReadRequest.newBuilder().setPath("/"));
    return result;
  }

  private static boolean isAfter(Step step, PeerMessage message) {
    RpcMessage rpc = message.parseRpc();
    boolean isDecision = rpc.getRequest().getFinish().getToken() != 0;
    // The answer to a Finish is the only empty response.
    boolean isApplied =
        rpc.hasResponse() && rpc.getResponse().equals(ShardResponse.getDefaultInstance());
    return switch (step) {
      case PARTICIPANTS_PREPARED -> message.isPrepared();
      case DECISION_APPENDED -> message.replicatesDecision();
      case DECISION_LOGGED -> isDecision;
      case ONE_PARTICIPANT_APPLIED ->
          rpc.getShardId() == SalesTree.STOCK_SHARD_ID ? isDecision : isApplied;
      case ALL_PARTICIPANTS_APPLIED -> isApplied;
    };
  }

  /** Each step holds back one message between the coordinator and each other node. */
  private static long countDroppedLinks(PeerProxy.DropRule rule) {
    return rule.getDroppedMessages().stream()
        .map(message -> Set.of(message.senderNodeId(), message.receiverNodeId()))
        .distinct()
        .count();
  }

  private List<Verdict> resendRequest(int nodeId, SyncRequest request, CyclicBarrier barrier)
      throws Exception {
    barrier.await();
    List<Verdict> verdicts = new ArrayList<>();
    waitUntil(
        "node " + nodeId + " answers",
        () -> {
          try {
            return verdicts.addAll(rep.sendRequest(cluster.getUrl(nodeId), request));
          } catch (NomadtreeException e) {
            assertThat(e.getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
            return false;
          }
        });
    return verdicts;
  }

  private void assertOrderAppliedOnce() throws IOException {
    cluster.startMissingNodes();
    office.sync();
    assertThat(office.readDecimal("/territory-1/account-0", "balance")).isEqualByComparingTo("10");
    assertThat(office.readDecimal("/key-account", "orderCount")).isOne();
    assertThat(office.readDecimal("/stock/sku-0", "available").intValueExact())
        .isEqualTo(SalesTree.INITIAL_STOCK - 1);
  }
}

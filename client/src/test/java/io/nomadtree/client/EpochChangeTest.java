package io.nomadtree.client;

import static io.nomadtree.client.TestFrames.WHOLE_TREE;
import static io.nomadtree.client.TestFrames.createCommit;
import static io.nomadtree.client.TestFrames.createEnd;
import static io.nomadtree.client.TestFrames.createRefusal;
import static io.nomadtree.client.TestFrames.createResumeToken;
import static io.nomadtree.client.TestFrames.createVerdicts;
import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.protocol.Claim;
import io.nomadtree.protocol.CommittedOperation;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.ErrorDetail;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Receipt;
import io.nomadtree.protocol.Resolution;
import io.nomadtree.protocol.SyncFrame;
import io.nomadtree.protocol.SyncRequest;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictBatch;
import io.nomadtree.protocol.VerdictStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a device sends and keeps after a restore. */
class EpochChangeTest extends DeviceTestBase {
  @BeforeEach
  void prepareReplica() {
    downloadTree();
  }

  @Test
  void keepsItsCursorAndResendsNothingAtOrBelowTheCut() {
    syncWith(createVerdicts(createCommit(addToTotal(1), 110)), createEnd(110));
    syncWith(createResumeToken("staged"));

    SyncRequest request = enterEpoch(2, 110);

    assertThat(request.getTransactionsList()).isEmpty();
    assertThat(request.getCursor().toStringUtf8()).isEqualTo("cursor-110");
    assertThat(request.getResumeToken()).isEmpty();
  }

  @Test
  void resendsTheVerdictsAboveTheCutWithTheirClaims() {
    List<TransactionId> ids = List.of(addToTotal(1), addToTotal(1), addToTotal(1));
    syncWith(
        createVerdicts(
            createCommit(ids.get(0), 110),
            createCommit(ids.get(1), 111).addFallbackIndexes(0),
            createRefusal(ids.get(2), 112)),
        createEnd(112));
    TransactionId pending = addToTotal(1);

    SyncRequest request = enterEpoch(2, 110);

    assertThat(listIds(request)).containsExactly(ids.get(1), ids.get(2), pending);
    assertThat(request.getClaimsMap())
        .isEqualTo(
            Map.of(
                ids.get(1).getNonce(),
                Claim.newBuilder().setTimestamp(111).addFallbackIndexes(0).build(),
                pending.getNonce(),
                Claim.getDefaultInstance()));
    assertThat(request.getFailedNoncesList()).containsExactly(ids.get(2).getNonce());
    assertThat(request.getCursor()).isEmpty();
  }

  @Test
  void claimsTheFirstCommitAfterASecondRestore() {
    TransactionId id = addToTotal(1);
    syncWith(createVerdicts(createCommit(id, 110)), createEnd(110));
    Claim first = enterEpoch(2, BASE).getClaimsOrThrow(id.getNonce());
    syncWith(
        createVerdicts(createCommit(id, 210).addFallbackIndexes(0).setClaim(first)),
        createEnd(210, 2, WHOLE_TREE));

    assertThat(enterEpoch(3, 200).getClaimsMap()).isEqualTo(Map.of(id.getNonce(), first));
  }

  @Test
  void claimsTheFirstCommitOfAStoredReceipt() {
    TransactionId id = addToTotal(1);
    Receipt.Builder receipt = Receipt.newBuilder().setTimestamp(90);
    syncWith(createVerdicts(createCommit(id, 110).setReceipt(receipt)), createEnd(110));

    assertThat(enterEpoch(2, BASE).getClaimsOrThrow(id.getNonce()).getTimestamp()).isEqualTo(90);
  }

  @Test
  void continuesAResendThatASecondRestoreInterrupts() {
    TransactionId id = addToTotal(1);
    syncWith(createVerdicts(createCommit(id, 110)), createEnd(110));
    enterEpoch(2, BASE);
    restartDevice();

    // This cut is in the history of epoch 2, which lacks the commit.
    assertThat(listIds(enterEpoch(3, 200))).containsExactly(id);
  }

  @Test
  void resendsAResolvedRefusalOnlyIfItsResolutionIsAboveTheCut() {
    TransactionId id = addToTotal(1);
    syncWith(createVerdicts(createRefusal(id, 110)), createEnd(110));
    syncWith(createResolution(id, 120), createEnd(120));
    assertThat(listIds(enterEpoch(2, 120))).isEmpty();

    assertThat(listIds(enterEpoch(3, 119))).containsExactly(id);

    syncWith(createVerdicts(createRefusal(id, 110)), createEnd(200, 3, WHOLE_TREE));
    assertThat(device.getRefusals()).hasSize(1);
  }

  @Test
  void leavesWaitingWorkToTheServerAndReportsItsRetry() {
    List<Resolution> resolutions = new ArrayList<>();
    device.addResolutionListener(resolutions::add);
    TransactionId id = addToTotal(1);
    syncWith(createVerdicts(createWaiting(id, 110, GuardFailure.NODE_MISSING)), createEnd(110));
    assertThat(syncWith(createEnd(115)).isComplete()).isTrue();
    assertThat(server.getLastRequest().getUnresolvedNoncesList()).containsExactly(id.getNonce());

    syncWith(createResolution(id, 120), createResolution(id, 120), createEnd(120));

    assertThat(device.getRefusals()).isEmpty();
    assertThat(resolutions).map(Resolution::getTransaction).containsExactly(id);
  }

  @Test
  void listsAResentRetryThatHasUndoneADismissal() {
    TransactionId id = addToTotal(1);
    syncWith(createVerdicts(createRefusal(id, 110)), createEnd(110));
    TransactionId retry = device.retry(Retry.of(id, device.getRefusals())).get(0).id();
    syncWith(createVerdicts(createCommit(retry, 120)), createEnd(120));
    enterEpoch(2, 110);

    syncWith(
        createVerdicts(createWaiting(retry, 210, GuardFailure.ALREADY_RESOLVED)),
        createEnd(210, 2, WHOLE_TREE));

    assertThat(device.getRefusals())
        .map(refusal -> refusal.getTransaction().getId())
        .containsExactly(retry);
  }

  @Test
  void listsTheWaitingAttemptInsteadOfARefusedAmendment() {
    TransactionId id = addToTotal(1);
    syncWith(createVerdicts(createWaiting(id, 110, GuardFailure.NODE_MISSING)), createEnd(110));
    TransactionId retry = device.retry(Retry.of(id, device.getRefusals())).get(0).id();
    Verdict.Builder refusal =
        createWaiting(retry, 120, GuardFailure.GUARD_FAILURE_UNSPECIFIED)
            .setError(ErrorDetail.newBuilder().setCode(ErrorCode.AMENDMENT_REFUSED));

    syncWith(createVerdicts(refusal), createEnd(120));

    assertThat(device.getRefusals())
        .map(record -> record.getTransaction().getId())
        .containsExactly(id);
  }

  /** Returns the first request in {@code epoch}, which gets no reply. */
  private SyncRequest enterEpoch(int epoch, long cut) {
    ErrorDetail.Builder error =
        ErrorDetail.newBuilder()
            .setCode(ErrorCode.EPOCH_CHANGED)
            .setEpoch(epoch)
            .setSharedThrough(cut);
    server.addReply(SyncFrame.newBuilder().setError(error).build());
    syncWith();
    assertThat(server.getLastRequest().getEpoch()).isEqualTo(epoch);
    return server.getLastRequest();
  }

  private static List<TransactionId> listIds(SyncRequest request) {
    return request.getTransactionsList().stream().map(Transaction::getId).toList();
  }

  private static Verdict.Builder createWaiting(
      TransactionId id, long timestamp, GuardFailure failure) {
    return createCommit(id, timestamp)
        .setStatus(VerdictStatus.INVALID)
        .setGuardFailure(failure)
        .setError(ErrorDetail.newBuilder().setCode(ErrorCode.BASE_LOST))
        .setClaim(Claim.getDefaultInstance());
  }

  private static SyncFrame createResolution(TransactionId id, long timestamp) {
    Resolution.Builder resolution =
        Resolution.newBuilder()
            .setTransaction(id)
            .setResolvedBy(CommittedOperation.newBuilder().setCommitTimestamp(timestamp));
    return SyncFrame.newBuilder()
        .setVerdicts(VerdictBatch.newBuilder().addResolutions(resolution))
        .build();
  }
}

package io.nomadtree.client;

import static io.nomadtree.client.TestFrames.createChunk;
import static io.nomadtree.client.TestFrames.createCommit;
import static io.nomadtree.client.TestFrames.createEnd;
import static io.nomadtree.client.TestFrames.createNode;
import static io.nomadtree.client.TestFrames.createRefusal;
import static io.nomadtree.client.TestFrames.createVerdicts;
import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.Timestamps;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.ErrorDetail;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class AutomaticRetryTest extends DeviceTestBase {
  private static final NodeId LOST_ACCOUNT = TestFrames.createId(20);

  private final List<Transaction> retries = new ArrayList<>();
  private GuardFailure guardFailure = GuardFailure.VALUE_CHANGED;
  private long timestamp = BASE;

  @BeforeEach
  void prepareReplica() {
    downloadTree();
  }

  @Test
  void waitsForTheObservedValueWithoutAnAttempt() {
    TransactionId edit = loseBase(tx -> tx.set(ACME, "phone", "2"), createAcme("0"));
    syncAndDecide(true);
    restartDevice();
    syncAndDecide(true, createAcme("other"));
    assertThat(retries).isEmpty();

    syncAndDecide(true, createAcme("1"));

    assertThat(retries).map(Transaction::getFirstAttempt).containsExactly(edit);
    assertThat(retries.get(0).getOperations(1).getIsReplayed()).isTrue();
    assertThat(device.getRefusals()).isEmpty();
  }

  @Test
  void doublesTheIntervalsUntilAMissingNodeArrives() {
    loseBase(tx -> tx.insert(LOST_ACCOUNT, "4711", Map.of()));
    assertThat(retries).isEmpty();
    for (int syncCount = 0; syncCount < 100; syncCount++) {
      syncAndDecide(false);
    }
    assertThat(retries).hasSizeBetween(8, 12);
    assertThat(device.getRefusals()).hasSize(1);

    syncAndDecide(true, createNode(LOST_ACCOUNT, WEST, "dora", Map.of()));

    assertThat(device.getRefusals()).isEmpty();
  }

  @Test
  void doublesTheIntervalsWhileAGrantIsMissing() {
    guardFailure = GuardFailure.GUARD_FAILURE_UNSPECIFIED;
    loseBase(tx -> tx.insert(ACME, "4711", Map.of()));
    for (int syncCount = 0; syncCount < 100; syncCount++) {
      syncAndDecide(false);
    }

    assertThat(retries).hasSizeBetween(8, 12);
  }

  @Test
  void doublesTheIntervalsAfterTheAttemptLimit() {
    loseBase(tx -> tx.set(ACME, "phone", "2"), createAcme("0"));
    for (int syncCount = 0; syncCount < 70; syncCount++) {
      syncAndDecide(false, createAcme("1"));
    }

    assertThat(retries).hasSize(63);
    assertThat(device.getRefusals()).hasSize(1);
    timestamp += 1000;
    syncAndDecide(true);
    assertThat(device.getRefusals()).isEmpty();
  }

  @Test
  void continuesAfterTimestampsJump() {
    loseBase(tx -> tx.set(ACME, "phone", "2"), createAcme("0"));
    timestamp += Timestamps.fromDurationMillis(Duration.ofDays(31).toMillis());

    syncAndDecide(true, createAcme("1"));

    assertThat(retries).hasSize(1);
  }

  @Test
  void leavesOtherRefusalsToAPerson() {
    TransactionId id = addToTotal(1);
    syncWith(createVerdicts(createRefusal(id, ++timestamp)), createEnd(timestamp));

    syncAndDecide(true);

    assertThat(retries).isEmpty();
  }

  private TransactionId loseBase(Consumer<TransactionBuilder> body, Node... changes) {
    TransactionId id = device.transact(body).id();
    Verdict.Builder verdict = createInvalid(id, ErrorCode.BASE_LOST);
    assertThat(
            syncWith(createVerdicts(verdict), createChunk(changes), createEnd(timestamp))
                .isComplete())
        .isTrue();
    return id;
  }

  /** Runs one sync that downloads {@code changes}, and decides the retries that it then uploads. */
  private void syncAndDecide(boolean commits, Node... changes) {
    server.clearReplies();
    server.addReply(createChunk(changes), createEnd(++timestamp));
    server.addReply(
        (request, frameConsumer) -> {
          for (Transaction retry : request.getTransactionsList()) {
            retries.add(retry);
            frameConsumer.accept(
                createVerdicts(
                    commits
                        ? createCommit(retry.getId(), ++timestamp)
                        : createInvalid(retry.getId(), ErrorCode.GUARD_FALSE_AT_BASE)));
          }
          frameConsumer.accept(createEnd(timestamp));
        });
    assertThat(sync().isComplete()).isTrue();
    assertThat(device.getPendingTransactions()).isEmpty();
  }

  private Verdict.Builder createInvalid(TransactionId id, ErrorCode code) {
    return createCommit(id, ++timestamp)
        .setStatus(VerdictStatus.INVALID)
        .setGuardFailure(guardFailure)
        .setError(ErrorDetail.newBuilder().setCode(code));
  }

  private static Node createAcme(String phone) {
    return createNode(ACME, WEST, "acme", Map.of("phone", phone, "total", 0));
  }
}

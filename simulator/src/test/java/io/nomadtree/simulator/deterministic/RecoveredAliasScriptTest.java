package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.Placeholders;
import io.nomadtree.core.Resolutions;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.protocol.Add;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Omission;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.SyncRequest;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.retention.RetentionPolicy;
import io.nomadtree.server.simulation.Simulation;
import io.nomadtree.server.sync.SyncInput;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** SDK 0.3.0 has recovered an order under a derived ID, and a copy of its store under the first. */
class RecoveredAliasScriptTest {
  private static final long HOME_KEY = 7;
  private static final TransactionId FIRST_ID = TransactionIds.create(HOME_KEY, 11);
  private static final TransactionId DERIVED_ID =
      TransactionIds.create(HOME_KEY, FIRST_ID.getNonce() * Placeholders.NONCE_MULTIPLIER);
  private static final Operation ORDER =
      Operation.newBuilder()
          .setAdd(Add.newBuilder().setNode(NodeId.ROOT.toBytes()).setField("total").setDelta("1"))
          .build();

  private final SimulatedCluster cluster =
      new SimulatedCluster(new Simulation(1), 3, 3, RetentionPolicy.DEFAULT);
  private long lastNonce = 100;

  @BeforeEach
  void recoverUnderDerivedId() {
    upload(Transaction.newBuilder().setId(FIRST_ID).setOmission(Omission.DAMAGED));
    assertThat(dismiss(FIRST_ID).getStatus()).isEqualTo(VerdictStatus.COMMITTED);
    upload(
        Transaction.newBuilder()
            .setId(DERIVED_ID)
            .setOmission(Omission.DAMAGED)
            .addOperations(ORDER));
  }

  @Test
  void refusesTheCopysRetryAfterThatOfTheDerivedId() {
    assertThat(retry(DERIVED_ID).getStatus()).isEqualTo(VerdictStatus.COMMITTED);

    assertThat(retry(FIRST_ID).getGuardFailure()).isEqualTo(GuardFailure.ALREADY_RESOLVED);
  }

  @Test
  void refusesTheRetryOfTheDerivedIdAfterThatOfTheCopy() {
    assertThat(retry(FIRST_ID).getStatus()).isEqualTo(VerdictStatus.COMMITTED);

    assertThat(retry(DERIVED_ID).getGuardFailure()).isEqualTo(GuardFailure.ALREADY_RESOLVED);
    assertThat(dismiss(DERIVED_ID).getStatus()).isEqualTo(VerdictStatus.COMMITTED);
  }

  @Test
  void refusesTheCopysRetryAfterTheRecoveredOrderWasDismissed() {
    dismiss(DERIVED_ID);

    assertThat(retry(FIRST_ID).getGuardFailure()).isEqualTo(GuardFailure.ALREADY_RESOLVED);
  }

  private Verdict retry(TransactionId id) {
    return upload(
        createTransaction()
            .setFirstAttempt(id)
            .addOperations(Resolutions.createResolve(id, false))
            .addOperations(ORDER));
  }

  private Verdict dismiss(TransactionId id) {
    return upload(createTransaction().addOperations(Resolutions.createResolve(id, true)));
  }

  private Transaction.Builder createTransaction() {
    return Transaction.newBuilder().setId(TransactionIds.create(HOME_KEY, ++lastNonce));
  }

  private Verdict upload(Transaction.Builder transaction) {
    SyncRequest request =
        SyncRequest.newBuilder()
            .setProtocolVersion(2)
            .setHomeKey(HOME_KEY)
            .setSkipDownload(true)
            .addTransactions(transaction)
            .build();
    SyncInput input = assertDoesNotThrow(() -> SyncInput.parse(request.toByteString()));
    List<Verdict> verdicts = new ArrayList<>();
    cluster.call(
        (node, operator) ->
            node.sync(
                operator,
                input,
                frame -> {
                  verdicts.addAll(frame.getVerdicts().getVerdictsList());
                  return CompletableFuture.completedFuture(null);
                }));
    return verdicts.getLast();
  }
}

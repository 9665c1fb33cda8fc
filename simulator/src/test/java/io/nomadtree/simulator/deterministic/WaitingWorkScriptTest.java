package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.Retry;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.TransactionRecord;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.server.auth.Principal;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a person can do with work that waits after a restore, also after a further one. */
class WaitingWorkScriptTest extends ScriptedTestBase {
  private BackupOperator.Backup backup;
  private TransactionId order;
  private TransactionId count;

  /** The order's debit, which is operation 1, returns after a stock count that had included it. */
  @BeforeEach
  void resendOrderBehindStockCount() {
    SimulatedDevice buyer = addDevice(Principal.createAdministrator("buyer"));
    backup = createBackup();
    order =
        commit(
            rep,
            tx -> {
              tx.insert(acme, "4711", Map.of());
              tx.add(acme, "stock", -5);
            });
    commit(buyer, tx -> tx.add(acme, "stock", 5));
    sync(office);
    count = commit(office, tx -> tx.set(acme, "stock", 40));
    restoreAndSyncInOrder(backup, office, rep);
  }

  @Test
  void verdictListsTheConflictingOperationAndItsSuccessor() {
    assertWaitsFor(order, count);
    assertThat(getVerdict(order).getConflictingIndexesList()).containsExactly(1);
    assertThat(findId("/west/acme/4711")).isNull();
  }

  @Test
  void skipCommitsTheRestOfTheOrder() {
    assertCommitted(queueRetry(createRetry(order).skipOperation(1)));

    assertThat(findId("/west/acme/4711")).isNotNull();
    assertThat(getNumber("/west/acme", "stock")).isEqualTo(40);
  }

  @Test
  void consentAppliesTheAddition() {
    Retry retry = createRetry(order);
    rep.getDevice().previewRetry(retry).forEach(retry::consent);

    assertCommitted(queueRetry(retry));

    assertThat(getNumber("/west/acme", "stock")).isEqualTo(35);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unchangedRetryOfAnyStoreStillConflicts(boolean isOwnStore) {
    SimulatedDevice author = isOwnStore ? rep : addDevice(Principal.createAdministrator("clerk"));

    Verdict verdict = sendRawRetry(author, retry -> {});

    assertThat(verdict.getGuardFailure()).isEqualTo(GuardFailure.SUCCESSOR_CONFLICT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"redirect", "amendment", "appendix"})
  void serverRefusesAnyOtherChange(String change) {
    Verdict verdict =
        sendRawRetry(
            rep,
            retry -> {
              switch (change) {
                case "redirect" ->
                    retry.getOperationsBuilder(2).getAddBuilder().setNode(bolt.toBytes());
                case "amendment" ->
                    retry.getOperationsBuilder(2).clearIsReplayed().getAddBuilder().setDelta("-4");
                default ->
                    retry.addOperations(retry.getOperations(2).toBuilder().clearIsReplayed());
              }
            });

    assertThat(verdict.getError().getCode()).isEqualTo(ErrorCode.AMENDMENT_REFUSED);
    assertThat(listInbox()).singleElement().returns(false, TransactionRecord::hasLatestAttempt);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void conflictSurvivesASecondRestore(boolean isInBackup) {
    restoreAndSyncInOrder(isInBackup ? createBackup() : backup, office, rep);

    Verdict verdict = sendRawRetry(rep, retry -> {});

    assertThat(verdict.getGuardFailure()).isEqualTo(GuardFailure.SUCCESSOR_CONFLICT);
    assertThat(getNumber("/west/acme", "stock")).isEqualTo(40);
  }

  @Test
  void skipSurvivesASecondRestore() {
    assertCommitted(queueRetry(createRetry(order).skipOperation(1)));

    restoreAndSyncInOrder(backup, rep, office);

    assertThat(findId("/west/acme/4711")).isNotNull();
    assertThat(getNumber("/west/acme", "stock")).isEqualTo(40);
    assertInboxIsEmpty();
  }

  @Test
  void dismissedOrderStaysFailedAfterASecondRestore() {
    office.getDevice().dismiss(order, listInbox());
    syncInOrder(office, rep);

    restoreAndSyncInOrder(backup, rep, office);

    assertThat(findId("/west/acme/4711")).isNull();
    assertInboxIsEmpty();
  }

  /** Sends a retry that replays the whole order after {@code edit}, which the SDK would reject. */
  private Verdict sendRawRetry(SimulatedDevice author, Consumer<Transaction.Builder> edit) {
    Operation debit =
        listInbox().getFirst().getTransaction().getOperations(1).toBuilder()
            .setIsReplayed(true)
            .build();
    TransactionId id =
        author.getDevice().retry(Retry.of(order, listInbox()).skipOperation(1)).getFirst().id();
    author.rewriteUnsentTransactions(
        queued -> {
          Transaction.Builder retry = queued.toBuilder().addOperations(debit);
          edit.accept(retry);
          return retry.build();
        });
    sync(author);
    return author.getDevice().findVerdict(id);
  }
}

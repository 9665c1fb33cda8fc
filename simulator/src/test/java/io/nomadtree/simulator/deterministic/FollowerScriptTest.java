package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.auth.Principal;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Retries that present no receipt, of an order that adds a visit and waits after a restore. */
class FollowerScriptTest extends ScriptedTestBase {
  private NodeId account;

  @Test
  void automaticRetryOfAnEarlierSdkHasNoEffectOnWhatAFollowerHasSet() {
    rep.omitReceipts();
    uploadOrderAndFollower(tx -> tx.set(acme, "visits", 100));

    List.of(rep, rep).forEach(this::sync);

    assertThat(findId("/west/acme/branch/4711")).isNotNull();
    assertThat(getNumber("/west/acme", "visits")).isEqualTo(100);
  }

  @Test
  void automaticRetryOfAnEarlierSdkWaitsBehindAFollowersMaximum() {
    rep.omitReceipts();
    uploadOrderAndFollower(tx -> tx.max(acme, "visits", 100));

    List.of(rep, rep).forEach(this::sync);

    assertThat(getNumber("/west/acme", "visits")).isEqualTo(100);
    assertThat(rep.getDevice().getRefusals()).hasSize(1);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void acknowledgedOrderOfAnEarlierSdkHasNoEffectOnWhatItsDeviceHasSetLater() {
    rep.omitReceipts();
    BackupOperator.Backup backup = createBackup();
    share(tx -> account = tx.insert(acme, "branch", Map.of()));
    commit(rep, this::addOrder);
    commit(rep, tx -> tx.set(acme, "visits", 100));
    restoreBackup(backup);
    // The set then finds the value that it has observed, and does not wait.
    commit(addDevice(Principal.createAdministrator("clerk")), tx -> tx.add(acme, "visits", 1));

    List.of(rep, office, rep, rep).forEach(this::sync);

    assertThat(getNumber("/west/acme", "visits")).isEqualTo(100);
  }

  @Test
  void redirectedRetryHasNoEffectOnWhatAFollowerHasSet() {
    TransactionId order = uploadOrderAndFollower(tx -> tx.set(acme, "visits", 100));

    assertCommitted(queueRetry(createRetry(order).redirect(account, bolt)));

    assertThat(getNumber("/west/acme", "visits")).isEqualTo(100);
  }

  @Test
  void followerSupersedesAnAdditionToTheTargetOfAnUnrelatedRedirect() {
    TransactionId order = uploadOrderAndFollower(tx -> tx.set(acme, "visits", 100));

    assertCommitted(queueRetry(createRetry(order).redirect(account, acme).redirect(acme, acme)));

    assertThat(getNumber("/west/acme", "visits")).isEqualTo(100);
  }

  @Test
  void followerDoesNotSupersedeAnAdditionThatIsRedirectedToItsField() {
    TransactionId order = uploadOrderAndFollower(tx -> tx.set(bolt, "visits", 100));

    assertCommitted(queueRetry(createRetry(order).redirect(account, east).redirect(acme, bolt)));

    assertThat(getNumber("/east/bolt", "visits")).isEqualTo(101);
  }

  @Test
  void followerDoesNotSupersedeAnAdditionThatIsRedirectedToASkippedOne() {
    TransactionId order = uploadOrderForBothAccounts();

    assertCommitted(
        queueRetry(
            createRetry(order).redirect(account, east).redirect(acme, bolt).skipOperation(2)));

    assertThat(getNumber("/east/bolt", "visits")).isEqualTo(101);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void followerDoesNotSupersedeAnAdditionOfAnEarlierAmendment() {
    TransactionId order = uploadOrderAndFollower(tx -> tx.set(acme, "visits", 100));
    TransactionId amended =
        queueRetry(
            createRetry(order)
                .redirect(account, east)
                .append(tx -> tx.set(bolt, "note", 1))
                .append(tx -> tx.add(acme, "visits", 5))
                .append(tx -> tx.add(acme, "visits", 1)));
    commit(office, tx -> tx.set(bolt, "note", 2));
    upload(rep);

    assertCommitted(queueRetry(createRetry(amended).skipOperation(3)));

    assertThat(getNumber("/west/acme", "visits")).isEqualTo(106);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void followerSupersedesAnAdditionIfTheRedirectedOneIsSkipped() {
    TransactionId order = uploadOrderForBothAccounts();

    assertCommitted(
        queueRetry(
            createRetry(order).redirect(account, east).redirect(acme, bolt).skipOperation(1)));

    assertThat(getNumber("/east/bolt", "visits")).isEqualTo(100);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void followerDoesNotSupersedeAnAdditionThatAnEarlierSdkRedirects() {
    TransactionId order = uploadOrderForBothAccounts();
    TransactionId retry =
        queueRetry(
            createRetry(order).redirect(account, east).redirect(acme, bolt).skipOperation(2));
    rep.rewriteUnsentTransactions(queued -> queued.toBuilder().clearRedirects().build());

    assertCommitted(retry);

    assertThat(getNumber("/east/bolt", "visits")).isEqualTo(101);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void followerSupersedesOneOfTwoEqualAdditions() {
    TransactionId order = uploadOrderForBothAccounts(1);

    assertCommitted(queueRetry(createRetry(order).redirect(account, east).redirect(acme, bolt)));

    assertThat(getNumber("/east/bolt", "visits")).isEqualTo(101);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void followerSupersedesAnAdditionIfAnEqualRedirectedOneIsSkipped() {
    TransactionId order = uploadOrderForBothAccounts(1);

    assertCommitted(
        queueRetry(
            createRetry(order).redirect(account, east).redirect(acme, bolt).skipOperation(1)));

    assertThat(getNumber("/east/bolt", "visits")).isEqualTo(100);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void followerSupersedesOnlyTheAdditionThatWasNotRedirected() {
    TransactionId order = uploadOrderForBothAccounts();

    assertCommitted(queueRetry(createRetry(order).redirect(account, east).redirect(acme, bolt)));

    assertThat(getNumber("/east/bolt", "visits")).isEqualTo(101);
  }

  @Test
  void retryByAnotherStoreFailsBehindALaterSet() {
    TransactionId order = uploadOrderAndFollower(tx -> tx.set(acme, "visits", 100));
    SimulatedDevice laptop = addDevice(Principal.createAdministrator("rep"));

    TransactionId retry = laptop.getDevice().retry(createRetry(order)).getFirst().id();
    upload(laptop);

    assertThat(laptop.getDevice().findVerdict(retry).getError().getCode())
        .isEqualTo(ErrorCode.BASE_LOST);
  }

  /** The order adds 1 to acme and 2 to bolt. Its follower sets bolt to 100. */
  private TransactionId uploadOrderForBothAccounts() {
    return uploadOrderForBothAccounts(2);
  }

  private TransactionId uploadOrderForBothAccounts(long boltDelta) {
    return uploadOrderAndFollower(
        tx -> {
          addOrder(tx);
          tx.add(bolt, "visits", boltDelta);
        },
        tx -> tx.set(bolt, "visits", 100));
  }

  private TransactionId uploadOrderAndFollower(Consumer<TransactionBuilder> edit) {
    return uploadOrderAndFollower(this::addOrder, edit);
  }

  /** Returns the waiting order. Its account has returned, but the rep has not downloaded it. */
  private TransactionId uploadOrderAndFollower(
      Consumer<TransactionBuilder> orderBody, Consumer<TransactionBuilder> edit) {
    BackupOperator.Backup backup = createBackup();
    share(tx -> account = tx.insert(acme, "branch", Map.of()));
    restoreBackup(backup);
    upload(rep);
    TransactionId order = queueDuringSync(orderBody);
    assertCommitted(queue(edit.andThen(tx -> tx.insert(acme, "4712", Map.of()))));
    sync(office);
    return order;
  }

  private void addOrder(TransactionBuilder tx) {
    tx.insert(account, "4711", Map.of());
    tx.add(acme, "visits", 1);
  }
}

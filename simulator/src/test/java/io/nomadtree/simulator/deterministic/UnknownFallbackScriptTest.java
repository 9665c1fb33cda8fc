package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.Bounds;
import io.nomadtree.client.Fallback;
import io.nomadtree.client.Retry;
import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.TransactionId;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore loses the office's sale of all stock, and the backorder of an SDK before 0.4.0. */
class UnknownFallbackScriptTest extends ScriptedTestBase {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backorderWaitsInsteadOfTakingTheStock(boolean sendsReceipts) {
    if (sendsReceipts) {
      rep.sendReceipts(/* listsFallbacks= */ false);
    } else {
      rep.omitClaims();
    }
    TransactionId backorder = loseBothOrders();

    syncInOrder(rep, office);
    assertWaits(backorder, GuardFailure.SUCCESSOR_CONFLICT);
    sync(rep);
    assertCommitted(queueConsent(backorder));

    assertOriginalOrders();
  }

  @Test
  void backorderReturnsWithTheFallbacksOfItsReceipt() {
    rep.sendReceipts(/* listsFallbacks= */ true);
    loseBothOrders();

    syncInOrder(rep, office, rep);

    assertOriginalOrders();
    assertInboxIsEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void saleCommitsOnlyWithConsent(boolean isExpect) {
    rep.sendReceipts(/* listsFallbacks= */ false);
    BackupOperator.Backup backup = createBackup();
    TransactionId sale =
        commit(
            rep,
            tx -> {
              Fallback backorder = insertOrder(tx, "sale");
              if (isExpect) {
                tx.expectWithin(acme, "stock", Bounds.atLeast(10), backorder);
              } else {
                tx.add(acme, "stock", -10, Bounds.atLeast(0), backorder);
              }
            });
    restoreAndSyncInOrder(backup, rep);

    assertWaits(sale, GuardFailure.SUCCESSOR_CONFLICT);
    assertCommitted(queueConsent(sale));
    assertThat(getNode("/west/acme/sale").getText("status")).isEqualTo("sold");
  }

  @Test
  void pendingOrderOfSdk030DoesNotWait() {
    rep.sendReceipts(/* listsFallbacks= */ false);
    BackupOperator.Backup backup = createBackup();
    TransactionId sale = queue(tx -> placeOrder(tx, "sale"));

    restoreBackup(backup);

    assertCommitted(sale);
  }

  private TransactionId loseBothOrders() {
    BackupOperator.Backup backup = createBackup();
    TransactionId backorder = queue(tx -> placeOrder(tx, "second"));
    commit(office, tx -> placeOrder(tx, "first"));
    assertCommitted(backorder);
    restoreBackup(backup);
    return backorder;
  }

  private void placeOrder(TransactionBuilder tx, String name) {
    tx.add(acme, "stock", -10, Bounds.atLeast(0), insertOrder(tx, name));
  }

  private Fallback insertOrder(TransactionBuilder tx, String name) {
    NodeId order = tx.insert(acme, name, Map.of("status", "sold"));
    return Fallback.set(order, "status", "backorder");
  }

  private TransactionId queueConsent(TransactionId id) {
    Retry retry = createRetry(id);
    rep.getDevice().previewRetry(retry).forEach(retry::consent);
    return queueRetry(retry);
  }

  private void assertOriginalOrders() {
    assertThat(getNode("/west/acme/first").getText("status")).isEqualTo("sold");
    assertThat(getNode("/west/acme/second").getText("status")).isEqualTo("backorder");
    assertThat(getNumber("/west/acme", "stock")).isZero();
  }
}

package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.Bounds;
import io.nomadtree.client.Fallback;
import io.nomadtree.client.Retry;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.TransactionId;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Work that observed nothing, as that of SDK 0.1.0, without a conflicting writer. */
class ReleasedOutboxScriptTest extends ScriptedTestBase {
  @Test
  void deletesAccountWithQueuedOrder() {
    queue(tx -> tx.insert(tx.ensure(acme, "orders"), "4711", Map.of("total", 5)));

    assertDeleteCommits();
  }

  @Test
  void deletesAccountBehindQueuedMove() {
    queue(tx -> tx.move(bolt, acme));

    assertDeleteCommits();
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void deletesAccountBehindQueuedFallback() {
    queue(
        tx -> {
          NodeId order = tx.insert(acme, "4711", Map.of("status", "open"));
          tx.add(bolt, "stock", -1, Bounds.atLeast(0), Fallback.set(order, "status", "backorder"));
        });

    assertDeleteCommits();
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void editOnALostViewCommits() {
    BackupOperator.Backup backup = createBackup();
    share(tx -> tx.insert(west, "cole", Map.of()));
    queue(tx -> tx.set(acme, "note", "call"));
    rep.removeUnsentObservations();

    restoreBackup(backup);
    List.of(office, rep, rep).forEach(this::sync);

    assertThat(getNode("/west/acme").fields()).containsKey("note");
  }

  @Test
  void overwriteBehindAFallbackCommitsWithConsent() {
    assertCommitted(queueConsentBehindFallback());

    assertThat(getNumber("/west/acme", "stock")).isEqualTo(20);
  }

  @Test
  void consentBehindAFallbackDoesNotCoverTheOtherOutcome() {
    TransactionId retry = queueConsentBehindFallback();

    TransactionId sale = commit(office, tx -> tx.add(acme, "stock", -4));

    assertRefused(retry, GuardFailure.VALUE_CHANGED, sale);
  }

  private TransactionId queueConsentBehindFallback() {
    TransactionId edit =
        queue(
            tx -> {
              NodeId order = tx.insert(acme, "4711", Map.of());
              tx.set(acme, "stock", 20);
              tx.add(acme, "stock", -1, Bounds.atLeast(0), Fallback.set(order, "hold", true));
            });
    // Only SDK 0.1.0 accepts the set behind the addition.
    rep.rewriteUnsentTransactions(
        queued ->
            queued.toBuilder().removeOperations(1).addOperations(queued.getOperations(1)).build());
    rep.removeUnsentObservations();
    share(tx -> tx.set(acme, "stock", 3));
    share(tx -> tx.set(acme, "stock", 4));
    Retry retry = createRetry(edit);

    retry.consent(rep.getDevice().previewRetry(retry).getFirst());

    return queueRetry(retry);
  }

  private void assertDeleteCommits() {
    TransactionId delete = queue(tx -> tx.delete(acme));
    rep.removeUnsentObservations();
    assertCommitted(delete);
  }
}

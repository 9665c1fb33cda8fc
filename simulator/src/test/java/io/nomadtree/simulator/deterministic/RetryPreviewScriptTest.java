package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.NodeReference;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.RetryConflict;
import io.nomadtree.protocol.TransactionId;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A device's preview of a retry lists what its replica and the verdict show to fail. */
class RetryPreviewScriptTest extends ScriptedTestBase {
  @Test
  void listsTheOperationsOnADeletedAccount() {
    TransactionId order =
        queue(
            tx -> {
              tx.insert(acme, "4711", Map.of());
              tx.set(bolt, "last", NodeReference.pinned(acme));
              tx.add(acme, "stock", -1);
            });
    share(tx -> tx.delete(acme));

    assertThat(previewRetry(order)).map(RetryConflict::operationIndex).containsExactly(0, 2);
    assertCommitted(queueRetry(createRetry(order).redirect(acme, bolt)));
  }

  @Test
  void listsAnEditOfAMergedNodeButNoForwardedOperation() {
    TransactionId edit =
        queue(
            tx -> {
              tx.set(acme, "phone", "2");
              tx.insert(acme, "4711", Map.of());
            });
    share(tx -> tx.merge(acme, bolt));

    assertThat(previewRetry(edit)).map(RetryConflict::operationIndex).containsExactly(0);
    assertCommitted(queueRetry(createRetry(edit).skipOperation(0)));
  }

  @Test
  void listsADeleteOfANodeThatPendingWorkHasEnded() {
    TransactionId delete = queueRefused(tx -> tx.delete(contact));
    sync(rep);
    queue(tx -> tx.delete(contact));

    assertThat(previewRetry(delete)).map(RetryConflict::operationIndex).containsExactly(0);
  }

  @Test
  void listsADeleteOfTheTargetOfACarriedReference() {
    TransactionId delete = queue(tx -> tx.delete(acme));
    share(tx -> tx.set(bolt, "buyer", NodeReference.live(contact)));

    assertThat(previewRetry(delete)).hasSize(1);
    assertCommitted(queueRetry(createRetry(delete).consent(previewRetry(delete).getFirst())));
  }

  @Test
  void acceptsAnUncarriedReferenceTargetOnceTheParentIsReopened() {
    restrictRepToWestScope();
    NodeId orders = shareEnsured(acme, "orders");
    TransactionId order = queueOrderWithReference(orders);
    share(tx -> tx.delete(orders));
    shareEnsured(acme, "orders");

    assertCommitted(queueRetry(createRetry(order)));
  }

  @Test
  void acceptsAnUncarriedReferenceTargetBeforeTheDeleteIsDownloaded() {
    restrictRepToWestScope();
    TransactionId order = queueOrderWithReference(contact);
    commit(office, tx -> tx.delete(acme));
    upload(rep);

    assertCommitted(queueRetry(createRetry(order).redirect(contact, west)));
  }

  @Test
  void listsAnOrderWithAReferenceBelowADeletedAccount() {
    TransactionId order = queueOrderWithReference(contact);
    share(tx -> tx.delete(acme));

    assertThat(previewRetry(order)).hasSize(1);
  }

  @Test
  void listsAReferenceToADeletedNodeBelowAnEnsuredParent() {
    TransactionId order = queueOrderWithReference(shareEnsured(acme, "orders"));
    share(tx -> tx.delete(bolt));

    assertThat(previewRetry(order)).hasSize(1);
  }

  private void restrictRepToWestScope() {
    rep.getDevice().subscribe("/west");
    sync(rep);
  }

  private TransactionId queueOrderWithReference(NodeId parent) {
    return queue(tx -> tx.insert(parent, "4711", Map.of("payer", NodeReference.live(bolt))));
  }

  private List<RetryConflict> previewRetry(TransactionId id) {
    return rep.getDevice().previewRetry(createRetry(id));
  }
}

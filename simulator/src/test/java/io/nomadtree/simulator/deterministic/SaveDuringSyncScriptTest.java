package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.NodeReference;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.Reference;
import io.nomadtree.protocol.TransactionId;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Work behind a transaction that was saved during a download is judged on what its view showed. */
class SaveDuringSyncScriptTest extends ScriptedTestBase {
  private NodeId order;
  private NodeId cole;

  @Test
  void ownMergeMovesAnOrderThatADownloadedMergeForwards() {
    share(tx -> cole = tx.insert(east, "cole", Map.of()));
    commit(office, tx -> tx.mergeWithChildren(acme, bolt));
    TransactionId sale = queueDuringSync(tx -> order = tx.insert(acme, "4711", Map.of()));
    TransactionId merge = queue(tx -> tx.mergeWithChildren(bolt, cole));

    assertCommitted(sale);
    assertCommitted(merge);
    assertThat(findId("/east/cole/4711")).isEqualTo(order);
  }

  @Test
  void validatedReadCoversAChildThatTheDownloadBrought() {
    commit(office, tx -> order = tx.insert(bolt, "primary", Map.of()));
    queueDuringSync(tx -> tx.insert(bolt, "note", Map.of()));
    TransactionId count =
        queue(tx -> tx.set(bolt, "childCount", tx.readValidatedChildren(bolt).size()));
    TransactionId delete = commit(office, tx -> tx.delete(order));

    assertRefused(count, GuardFailure.CHILDREN_CHANGED, delete);
  }

  @Test
  void deleteEndsNoOrderThatTheViewShowedElsewhere() {
    share(tx -> order = tx.insert(acme, "4711", Map.of()));
    commit(office, tx -> tx.move(order, bolt));
    queueDuringSync(tx -> tx.set(acme, "phone", "2"));
    TransactionId delete = queue(tx -> tx.delete(acme));
    TransactionId move = commit(office, tx -> tx.move(order, acme));

    assertRefused(delete, GuardFailure.UNSEEN_CHANGE, move);
    assertThat(findId("/west/acme/4711")).isEqualTo(order);
  }

  @Test
  void pinnedReferenceResolvesToTheQuotedPrice() {
    share(tx -> tx.set(contact, "price", 10));
    commit(office, tx -> tx.set(contact, "price", 12));
    queueDuringSync(tx -> order = tx.insert(bolt, "4711", Map.of()));
    assertCommitted(
        queue(
            tx ->
                tx.insert(
                    order,
                    "1",
                    Map.of(
                        "price", tx.snapshot().getNode(contact).getDecimal("price"),
                        "product", NodeReference.pinned(contact)))));

    Reference product = getNode("/east/bolt/4711/1").getValue("product").getReference();
    ReadRequest request =
        ReadRequest.newBuilder()
            .setNode(product.getNode())
            .setTimestamp(product.getPinnedTimestamp())
            .build();
    Node pinned =
        cluster.call((node, operator) -> node.read(operator, request)).getNodesList().getLast();
    assertThat(getNumber("/east/bolt/4711/1", "price")).isEqualTo(12);
    assertThat(pinned.getFields(0).getValue().getDecimal()).isEqualTo("12");
  }

  @Test
  void editDoesNotOverwriteAValueHiddenByAPendingWriteThatACloneCommitted() {
    TransactionId edit = hideEditBehindCommitOfClone();

    assertRefused(queue(tx -> tx.set(acme, "phone", "second")), GuardFailure.VALUE_CHANGED, edit);
  }

  @Test
  void deleteDoesNotDiscardAValueHiddenByAPendingWriteThatACloneCommitted() {
    TransactionId edit = hideEditBehindCommitOfClone();

    assertRefused(queue(tx -> tx.delete(west)), GuardFailure.UNSEEN_CHANGE, edit);
  }

  @Test
  void deleteByIdEndsNoOrderThatSuccessiveOwnDeletesHid() {
    commit(office, tx -> order = tx.insert(contact, "4711", Map.of()));
    queueDuringSync(tx -> tx.delete(west));
    commit(office, tx -> tx.move(acme, east));
    TransactionId second = queueDuringSync(tx -> tx.delete(east));
    commit(office, tx -> tx.move(acme, NodeId.ROOT));

    assertRefused(queue(tx -> tx.delete(contact)), GuardFailure.UNSEEN_CHANGE, second);
    assertThat(findId("/acme/contact/4711")).isEqualTo(order);
  }

  @Test
  void editCommitsOverAnOwnAdditionThatACloneCommittedAndAWriteThatChangedNothing() {
    rep.delayNextRequest(5000);
    rep.startSync(0);
    queue(tx -> tx.add(acme, "stock", -1));
    sync(fleet.addClone(rep));
    fleet.awaitSyncs(List.of(rep));
    TransactionId edit = queue(tx -> tx.set(acme, "stock", 1));
    commit(office, tx -> tx.max(acme, "stock", 2));

    assertCommitted(edit);
  }

  @Test
  void editDoesNotOverwriteAValueThatAFailedPendingWriteHid() {
    TransactionId edit = commit(office, tx -> tx.set(acme, "phone", "office"));
    TransactionId first = queueDuringSync(tx -> tx.set(acme, "phone", "first"));
    TransactionId second = queue(tx -> tx.set(acme, "phone", "second"));

    assertRefused(first, GuardFailure.VALUE_CHANGED, edit);
    assertDepends(second, first);
    assertThat(getNode("/west/acme").getText("phone")).isEqualTo("office");
  }

  /** Returns the office's edit, which the rep has downloaded and does not display. */
  private TransactionId hideEditBehindCommitOfClone() {
    rep.delayNextRequest(5000);
    rep.startSync(0);
    queue(tx -> tx.set(acme, "phone", "first"));
    sync(fleet.addClone(rep));
    sync(office);
    TransactionId edit = commit(office, tx -> tx.set(acme, "phone", "office"));
    fleet.awaitSyncs(List.of(rep));
    assertThat(getNode("/west/acme").getText("phone")).isEqualTo("first");
    return edit;
  }
}

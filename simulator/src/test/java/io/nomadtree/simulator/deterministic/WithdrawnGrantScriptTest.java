package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.client.sync.SyncSession;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.ReplicaStatus;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.UpdateDeviceRequest;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.retention.RetentionPolicy;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a device can still commit after its grant was withdrawn, or its pin has ended. */
class WithdrawnGrantScriptTest extends ScriptedTestBase {
  @Override
  RetentionPolicy getRetention() {
    return new RetentionPolicy(Duration.ofSeconds(1), Duration.ofMinutes(1));
  }

  @BeforeEach
  void restrictRep() {
    restrictRepToWest();
  }

  /** The threshold is 7/30 of the retention period, which is 233 ms here. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsAnOldBaseOnlyIfItsWorkNeededAWithdrawnGrant(boolean isWithdrawn) {
    if (isWithdrawn) {
      withdrawWest();
    }
    simulation.runFor(1000);
    TransactionId order = queue(tx -> tx.insert(acme, "1", Map.of()));
    upload(rep);
    simulation.runFor(5000);

    assertThat(cluster.getReplicas().stream().mapToLong(ReplicaStatus::getLastOldGrantCommit).max())
        .hasValue(isWithdrawn ? rep.getDevice().findVerdict(order).getTimestamp() : 0);
  }

  @Test
  void commitsOrderThatWasSavedBeforeAnyReplyWithoutTheGrant() {
    withdrawWest();
    queue(tx -> tx.insert(acme, "1", Map.of()));
    rep.startSync(SyncSession.Mode.UPLOAD_ONLY, 0);
    TransactionId order = queue(tx -> tx.insert(acme, "2", Map.of()));
    fleet.awaitSyncs(List.of(rep));

    assertCommitted(order);
  }

  @Test
  void hidesConflictUnderWithdrawnGrant() {
    TransactionId order = queue(tx -> tx.insert(acme, "1", Map.of()));
    withdrawWest();
    commit(office, tx -> tx.insert(acme, "1", Map.of()));

    assertThat(getVerdict(order).hasConflict()).isTrue();
    assertThat(getVerdict(order).getConflict().getNode()).isEmpty();
    assertThat(getVerdict(order).getConflict().getAuthor()).isEmpty();
  }

  @Test
  void coversAnEditOfAnOwnCounterOnANodeThatAnotherDeviceHadDeleted() {
    restrictRepToWest();
    NodeId totals = NodeId.ofEnsured(acme, "totals");
    share(tx -> tx.set(tx.ensure(acme, "totals"), "count", 7));
    share(tx -> tx.delete(totals));
    queue(tx -> tx.add(tx.ensure(acme, "totals"), "count", 1));
    TransactionId edit = queue(tx -> tx.set(totals, "count", 2));
    rep.setPrincipal(new Principal("west-rep", false, List.of(), List.of("/east"), List.of()));

    assertCommitted(edit);
  }

  @Test
  void deniesDeleteInUploadOnlySync() {
    withdrawWest();
    TransactionId delete = queue(tx -> tx.delete(acme));
    upload(rep);

    assertInvalid(delete, ErrorCode.NOT_AUTHORIZED);
    sync(office);
    assertThat(office.getDevice().<NodeId>read(view -> view.getNode("/west/acme").id()))
        .isEqualTo(acme);
  }

  @Test
  void deniesEveryOperationThatOverwritesMovesOrEndsOtherData() {
    NodeId order = NodeId.ofEnsured(acme, "order");
    share(tx -> tx.ensure(acme, "order"));
    List<Consumer<TransactionBuilder>> edits =
        List.of(
            tx -> tx.set(acme, "phone", "2"),
            tx -> tx.set(tx.ensure(acme, "order"), "status", "paid"),
            tx -> tx.rename(acme, "other"),
            tx -> tx.move(contact, west),
            tx -> tx.delete(order),
            tx -> tx.merge(contact, tx.insert(west, "own", Map.of())));
    List<TransactionId> ids = edits.stream().map(this::queue).toList();
    withdrawWest();

    ids.forEach(id -> assertInvalid(id, ErrorCode.NOT_AUTHORIZED));
  }

  @Test
  void deniesRenameWhoseNewPathIsGrantedNeitherAtBaseNorNow() {
    rep =
        addDevice(
            new Principal(
                "contact-rep",
                false,
                List.of(),
                List.of("/west/acme/contact", "/west/cole"),
                List.of()));
    TransactionId rename = queue(tx -> tx.rename(contact, "other"));
    commit(
        office,
        tx -> {
          tx.move(contact, east);
          tx.rename(acme, "cole");
        });

    assertInvalid(rename, ErrorCode.NOT_AUTHORIZED);
  }

  @Test
  void deniesRenameToUngrantedNameAfterOwnMove() {
    rep =
        addDevice(
            new Principal(
                "contact-rep",
                false,
                List.of(),
                List.of("/west/acme", "/east/contact"),
                List.of()));
    TransactionId together =
        queue(
            tx -> {
              tx.move(contact, east);
              tx.rename(contact, "cole");
            });
    assertInvalid(together, ErrorCode.NOT_AUTHORIZED);

    queue(tx -> tx.move(contact, east));
    assertInvalid(queue(tx -> tx.rename(contact, "cole")), ErrorCode.NOT_AUTHORIZED);
  }

  @Test
  void commitsRenameOfNodeThatWasMovedOutOfGrants() {
    TransactionId rename = queue(tx -> tx.rename(contact, "other"));
    commit(office, tx -> tx.move(contact, east));

    assertCommitted(rename);
  }

  @Test
  void commitsOrderAndEditsOfItsPendingNodes() {
    TransactionId order =
        queue(
            tx -> {
              NodeId node = tx.insert(tx.ensure(acme, "orders"), "1", Map.of("note", "a"));
              tx.insert(node, "line", Map.of());
              tx.add(acme, "stock", -1);
              tx.max(acme, "lastOrder", 1);
              tx.expectChildren(contact);
            });
    TransactionId edit =
        queue(
            tx -> {
              NodeId node = tx.resolve("/west/acme/orders/1");
              tx.set(node, "note", "b");
              tx.delete(tx.resolve("/west/acme/orders/1/line"));
              tx.rename(node, "2");
              tx.move(node, contact);
            });
    withdrawWest();

    assertCommitted(order);
    assertCommitted(edit);
  }

  @Test
  void deniesEditOfOwnInsertAtOrBelowBase() {
    commit(rep, tx -> tx.insert(acme, "1", Map.of("note", "a")));
    TransactionId edit = queue(tx -> tx.set(tx.resolve("/west/acme/1"), "note", "b"));
    withdrawWest();

    assertInvalid(edit, ErrorCode.NOT_AUTHORIZED);
  }

  @Test
  void deniesEditOfOwnPendingNodeOverAnotherAuthorsWrite() {
    queue(tx -> tx.insert(acme, "1", Map.of("status", "open")));
    upload(rep);
    sync(office);
    for (String status : List.of("hold", "open")) {
      commit(office, tx -> tx.set(tx.resolve("/west/acme/1"), "status", status));
    }
    TransactionId edit = queue(tx -> tx.set(tx.resolve("/west/acme/1"), "status", "paid"));
    withdrawWest();

    assertInvalid(edit, ErrorCode.NOT_AUTHORIZED);
  }

  @Test
  void commitsEditOfReassignedAccountWhileTokenKeepsGrant() {
    TransactionId edit = queue(tx -> tx.set(acme, "phone", "2"));
    commit(office, tx -> tx.move(acme, east));

    assertCommitted(edit);
  }

  @Test
  void reportsPrunedHistoryForReassignedAccountAfterPinExpired() {
    rep.getMonitor().allowPinLoss();
    TransactionId order = queue(tx -> tx.insert(acme, "1", Map.of()));
    commit(office, tx -> tx.move(acme, east));
    for (int i = 0; i < 80; i++) {
      commit(office, tx -> tx.add(bolt, "stock", 1));
      simulation.runFor(1000);
    }

    assertInvalid(order, ErrorCode.HISTORY_PRUNED);
  }

  @Test
  void reportsPrunedHistoryForReassignedAccountInEachUploadAfterRetirement() {
    rep.getMonitor().allowPinLoss();
    TransactionId first = queue(tx -> tx.insert(acme, "1", Map.of()));
    commit(office, tx -> tx.move(acme, east));
    UpdateDeviceRequest request =
        UpdateDeviceRequest.newBuilder()
            .setSubject("west-rep")
            .setAction(UpdateDeviceRequest.Action.RETIRE)
            .build();
    cluster.call((node, operator) -> node.updateDevice(operator, request));
    TransactionId second = queueDuringSync(tx -> tx.insert(acme, "2", Map.of()));

    assertInvalid(first, ErrorCode.HISTORY_PRUNED);
    assertInvalid(second, ErrorCode.HISTORY_PRUNED);
  }

  @Test
  void deniesDeleteOfOwnPendingNodeThatHoldsOtherData() {
    queue(tx -> tx.move(contact, tx.insert(acme, "archive", Map.of())));
    upload(rep);
    TransactionId delete = queue(tx -> tx.delete(tx.resolve("/west/acme/archive")));
    withdrawWest();

    assertInvalid(delete, ErrorCode.NOT_AUTHORIZED);
  }

  @Test
  void commitsMergeOfGrantedNodeIntoOwnPendingNodeUnderWithdrawnGrant() {
    rep.setPrincipal(
        new Principal("west-rep", false, List.of(), List.of("/west", "/east"), List.of()));
    sync(rep);
    queue(tx -> tx.insert(acme, "destination", Map.of()));
    queue(tx -> tx.move(bolt, tx.insert(east, "source", Map.of())));
    upload(rep);
    TransactionId merge =
        queue(tx -> tx.merge(tx.resolve("/east/source"), tx.resolve("/west/acme/destination")));
    rep.setPrincipal(new Principal("west-rep", false, List.of(), List.of("/east"), List.of()));
    assertCommitted(merge);
  }

  @Test
  void withdrawnGrantOnTheRootCoversNoLaterNode() {
    rep = addDevice(new Principal("west-rep", false, List.of(), List.of("/"), List.of()));
    commit(office, tx -> tx.insert(east, "cole", Map.of()));
    NodeId cole = office.getDevice().read(view -> view.getNode("/east/cole")).id();
    TransactionId covered = queue(tx -> tx.add(acme, "stock", 1));
    TransactionId credit = queue(tx -> tx.add(cole, "credit", 1));
    withdrawWest();

    assertCommitted(covered);
    assertInvalid(credit, ErrorCode.NOT_AUTHORIZED);
  }

  private void withdrawWest() {
    rep.setPrincipal(new Principal("west-rep", false, List.of("/east"), List.of(), List.of()));
  }
}

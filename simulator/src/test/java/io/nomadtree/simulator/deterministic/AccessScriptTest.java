package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.store.DeviceState;
import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.client.store.OutboxEntry;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.protocol.CommittedOperation;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.UpdateDeviceRequest;
import io.nomadtree.server.auth.Principal;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

/** Recorded grants, redaction and revocation. */
class AccessScriptTest extends ScriptedTestBase {
  @Test
  void commitsWorkOnOwnOrderThatMergeTookOutOfGrants() {
    restrictRepToWest();
    commit(office, tx -> tx.merge(acme, bolt));
    TransactionId order =
        queue(tx -> tx.insert(tx.insert(tx.ensure(acme, "orders"), "1", Map.of()), "", Map.of()));
    TransactionId edit = queue(tx -> tx.set(tx.resolve("/west/acme/orders/1"), "note", "a"));
    assertCommitted(order);
    assertCommitted(edit);
  }

  @Test
  void deniesRecordedGrantsOnNodeThatOthersCreatedAfterBase() {
    restrictRepToWest();
    commit(office, tx -> tx.move(acme, east));
    commit(office, tx -> tx.insert(acme, "secret", Map.of()));
    NodeId secret = office.getDevice().read(view -> view.getNode("/east/acme/secret").id());
    assertInvalid(queue(tx -> tx.set(secret, "note", "a")), ErrorCode.NOT_AUTHORIZED);
  }

  @Test
  void rejectsNonceThatClaimsExistingNodeAsOwnInsert() {
    share(tx -> tx.insert(west, "own", Map.of()));
    NodeId own = rep.getDevice().read(view -> view.getNode("/west/own").id());
    Transaction.Builder forged =
        rep
            .getDevice()
            .transact(
                tx -> {
                  tx.set(own, "note", "a");
                  tx.delete(west);
                })
            .transaction()
            .toBuilder();
    long homeKey = forged.getId().getHomeKey();
    forged.setId(TransactionIds.create(homeKey, west.group()));
    MemoryStore store = new MemoryStore();
    store.writeEntries(
        DeviceState.newBuilder().setHomeKey(homeKey).build(),
        List.of(new OutboxEntry(1, forged.build(), null)));
    SimulatedDevice forger =
        fleet.addDevice(
            new Principal("forger", false, List.of(), List.of("/west/own"), List.of()), store);
    forger.getMonitor().getRecorder().allowError(ErrorCode.MALFORMED);
    sync(forger);
    assertThat(forger.getDevice().findVerdict(forged.getId()).getError().getCode())
        .isEqualTo(ErrorCode.MALFORMED);
  }

  @Test
  void redactsConflictThatWasMadeOutsideGrants() {
    restrictRepToWest();
    commit(office, tx -> tx.move(acme, east));
    commit(
        office,
        tx -> {
          tx.ensure(acme, "orders");
          tx.set(acme, "phone", "2");
        });
    for (TransactionId id :
        List.of(queue(tx -> tx.expectChildren(acme)), queue(tx -> tx.set(acme, "phone", "3")))) {
      assertThat(getVerdict(id).getConflict())
          .returns(true, CommittedOperation::hasTransaction)
          .returns("", CommittedOperation::getAuthor);
    }
  }

  @Test
  void describesMoveThatTookNodeOutOfGrants() {
    restrictRepToWest();
    commit(office, tx -> tx.move(contact, east));
    assertThat(getVerdict(queue(tx -> tx.move(contact, west))).getConflict().getKind())
        .isEqualTo(OperationKind.MOVE);
  }

  @Test
  void commitsForwardedOrderWithLinesUnderNewToken() {
    rep = addDevice(new Principal("west-rep", false, List.of("/west"), List.of(), List.of()));
    commit(office, tx -> tx.add(bolt, "stock", 1));
    commit(office, tx -> tx.merge(acme, bolt));
    rep.setPrincipal(new Principal("west-rep", false, List.of(), List.of("/west"), List.of()));
    assertCommitted(queue(tx -> tx.insert(tx.insert(acme, "order", Map.of()), "", Map.of())));
  }

  @Test
  void authorizesByRecordedGrantsOwnMoveOfNodeAboveInheritedBase() {
    restrictRepToWest();
    commit(office, tx -> tx.insert(west, "cole", Map.of()));
    queueDuringSync(tx -> tx.set(acme, "phone", "2"));
    queue(tx -> tx.move(tx.resolve("/west/cole"), acme));
    TransactionId edit =
        queue(
            tx -> {
              tx.set(acme, "phone", "3");
              tx.set(tx.resolve("/west/acme/cole"), "phone", "4");
            });
    commit(office, tx -> tx.move(acme, east));
    assertCommitted(edit);
  }

  @Test
  void appliesNothingOfRevokedDeviceUntilItIsReinstated() {
    rep.getMonitor().allowRevocation();
    updateRep(UpdateDeviceRequest.Action.REVOKE);
    assertInvalid(queue(tx -> tx.add(acme, "stock", -1)), ErrorCode.DEVICE_REVOKED);
    updateRep(UpdateDeviceRequest.Action.REINSTATE);
    assertCommitted(queue(tx -> tx.add(acme, "stock", -1)));
  }

  @Test
  void commitsLineOfPendingOrderAfterDownloadEvictedItsAccount() {
    restrictRepToWest();
    commit(office, tx -> tx.move(acme, east));
    AtomicReference<NodeId> order = new AtomicReference<>();
    queueDuringSync(tx -> order.set(tx.insert(acme, "order", Map.of())));

    assertCommitted(queue(tx -> tx.insert(order.get(), "line", Map.of())));
  }

  private void updateRep(UpdateDeviceRequest.Action action) {
    UpdateDeviceRequest request =
        UpdateDeviceRequest.newBuilder().setSubject("rep").setAction(action).build();
    cluster.call((node, operator) -> node.updateDevice(operator, request));
  }

  @Test
  void authorizesWorkBelowOwnInsertThatNamedForwardedEnsureBelowTheBase() {
    restrictRepToWest();
    commit(office, tx -> tx.merge(contact, acme));
    queue(tx -> tx.ensure(contact, "orders"));
    queue(tx -> tx.add(acme, "stock", 1));
    NodeId[] order = new NodeId[1];
    queueDuringSync(tx -> order[0] = tx.insert(NodeId.ofEnsured(contact, "orders"), "", Map.of()));
    upload(rep);
    assertCommitted(queue(tx -> tx.insert(order[0], "line", Map.of())));
  }
}

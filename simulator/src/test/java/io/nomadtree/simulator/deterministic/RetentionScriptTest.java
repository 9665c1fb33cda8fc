package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.NodeReference;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.ReplicaStatus;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.proto.ConsumerUpdate;
import io.nomadtree.server.proto.InspectionRequest;
import io.nomadtree.server.proto.RpcMessage;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.proto.StoredConsumer;
import io.nomadtree.server.retention.RetentionPolicy;
import io.nomadtree.server.runtime.Transport;
import io.nomadtree.server.storage.Messages;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Pins, with a retention period of one second and a pin lifetime of one minute. */
class RetentionScriptTest extends ScriptedTestBase {
  @Test
  void keepsPinThroughClockJumpBeyondItsLifetime() {
    TransactionId edit = queueOverRepeatedValue();
    simulation.getNodes().forEach(node -> node.setClockOffset(Duration.ofDays(200).toMillis()));
    runWhileOfficeWorks(20);
    assertCommitted(edit);
  }

  @Test
  void keepsPayloadWhenPinEndedAndHistoryCannotDecide() {
    rep.getMonitor().allowPinLoss();
    TransactionId edit = queueOverRepeatedValue();
    runWhileOfficeWorks(80);
    assertInvalid(edit, ErrorCode.HISTORY_PRUNED);
    assertThat(rep.getDevice().getRefusals()).hasSize(1);
  }

  @Test
  void commitsEditOfObservedValueAfterThePinEnded() {
    rep.getMonitor().allowPinLoss();
    TransactionId edit = queue(tx -> tx.set(acme, "phone", "4"));
    commit(office, tx -> tx.set(acme, "phone", "3"));
    commit(office, tx -> tx.set(acme, "phone", "1"));
    runWhileOfficeWorks(80);
    assertCommitted(edit);
  }

  @Test
  void namesNoRelativeWriteWhosePreviousVersionIsPruned() {
    rep.getMonitor().allowPinLoss();
    NodeId totals = NodeId.ofEnsured(acme, "totals");
    commit(office, tx -> tx.set(tx.ensure(acme, "totals"), "count", 0));
    commit(office, tx -> tx.min(totals, "count", 21));
    TransactionId edit = queue(tx -> tx.set(tx.ensure(acme, "totals"), "count", 5));
    runWhileOfficeWorks(80);
    assertInvalid(edit, ErrorCode.HISTORY_PRUNED);
  }

  /** With its history, the edit would be refused, because the delete has removed what it saw. */
  @Test
  void doesNotTakeASweptFieldOfAReopenedNodeForUnchanged() {
    rep.getMonitor().allowPinLoss();
    share(tx -> tx.set(tx.ensure(acme, "totals"), "count", 1));
    TransactionId edit = queue(tx -> tx.set(tx.ensure(acme, "totals"), "count", 5));
    commit(office, tx -> tx.delete(NodeId.ofEnsured(acme, "totals")));
    runWhileOfficeWorks(80);
    assertInvalid(edit, ErrorCode.HISTORY_PRUNED);
  }

  @Test
  void commitsAnOrderOnAReopenedNodeWhoseFieldsAreSwept() {
    rep.getMonitor().allowPinLoss();
    share(tx -> tx.set(tx.ensure(acme, "totals"), "count", 1));
    TransactionId order =
        queue(
            tx -> {
              NodeId totals = tx.ensure(acme, "totals");
              tx.add(totals, "count", 1);
              tx.set(totals, "note", "new");
            });
    commit(office, tx -> tx.delete(NodeId.ofEnsured(acme, "totals")));
    runWhileOfficeWorks(80);
    assertCommitted(order);
  }

  @Test
  void followsForwardedEnsureAfterThePinEnded() {
    rep.getMonitor().allowPinLoss();
    commit(office, tx -> tx.merge(acme, bolt));
    queue(tx -> tx.ensure(acme, "totals"));
    TransactionId add = queueDuringSync(tx -> tx.add(NodeId.ofEnsured(acme, "totals"), "count", 1));
    runWhileOfficeWorks(80);
    assertCommitted(add);
  }

  @Test
  void followsForwardedEnsureWhoseBaseIsBelowThePin() {
    queue(tx -> tx.add(bolt, "stock", 1));
    queueDuringSync(tx -> tx.ensure(acme, "orders"));
    commit(office, tx -> tx.merge(acme, bolt));
    for (int i = 0; i < 3; i++) {
      upload(rep);
      runWhileOfficeWorks(10);
    }
    assertCommitted(queue(tx -> tx.insert(NodeId.ofEnsured(acme, "orders"), "4711", Map.of())));
  }

  @Test
  void keepsForwardedWorkThatIsPrunedFromADelete() {
    rep.getMonitor().allowPinLoss();
    NodeId survivor = shareEnsured(east, "survivor");
    commit(office, tx -> tx.merge(contact, survivor));
    queue(tx -> tx.insert(contact, "4711", Map.of()));
    TransactionId delete = queueDuringSync(tx -> tx.delete(survivor));
    runWhileOfficeWorks(80);
    assertInvalid(delete, ErrorCode.HISTORY_PRUNED);
  }

  @Test
  void reportsPrunedHistoryForAnOrderOnAReassignedAccountAfterThePinEnded() {
    restrictRepToWest();
    rep.getMonitor().allowPinLoss();
    TransactionId order = queue(tx -> tx.insert(acme, "4711", Map.of()));
    commit(office, tx -> tx.move(acme, east));
    runWhileOfficeWorks(80);
    assertInvalid(order, ErrorCode.HISTORY_PRUNED);
  }

  @Test
  void namesNoRepointToTheSameTargetWhosePreviousVersionIsPruned() {
    rep.getMonitor().allowPinLoss();
    TransactionId edit = queue(tx -> tx.repoint(acme, "partner", NodeReference.live(east)));
    commit(office, tx -> tx.repoint(acme, "partner", NodeReference.live(bolt)));
    commit(office, tx -> tx.repoint(acme, "partner", NodeReference.live(bolt)));
    runWhileOfficeWorks(80);
    assertInvalid(edit, ErrorCode.HISTORY_PRUNED);
  }

  @Test
  void prunedDeleteStillLowersTheEffectiveBase() {
    rep.getMonitor().allowPinLoss();
    long deleteBase = rep.getDevice().getWatermark();
    commit(office, tx -> tx.add(bolt, "stock", 1));
    queueDuringSync(tx -> tx.delete(contact));
    TransactionId edit = queueDuringSync(tx -> tx.set(acme, "phone", "2"));
    commit(office, tx -> tx.set(acme, "phone", "3"));
    runWhileOfficeWorks(80);

    assertInvalid(edit, ErrorCode.HISTORY_PRUNED);
    assertThat(getVerdict(edit).getEffectiveBase()).isEqualTo(deleteBase);
  }

  @Test
  void resendWithALostViewNeedsNoPrunedPredecessor() {
    commit(rep, tx -> tx.set(acme, "phone", "2"));
    sync(rep);
    runWhileOfficeWorks(80);
    BackupOperator.Backup backup = createBackup();
    share(tx -> tx.set(acme, "phone", "3"));
    TransactionId draft = queue(tx -> tx.delete(tx.insert(acme, "draft", Map.of())));
    rep.removeUnsentObservations();
    restoreBackup(backup);

    assertCommitted(draft);
  }

  @Test
  void withdrawnGrantCoversAnEditOfAReopenedNodeWhoseMergeIsPruned() {
    restrictRepToWest();
    commit(rep, tx -> tx.set(tx.ensure(acme, "totals"), "count", 1));
    commit(rep, tx -> tx.merge(NodeId.ofEnsured(acme, "totals"), contact));
    for (int i = 0; i < 16; i++) {
      runWhileOfficeWorks(5);
      sync(rep);
    }
    TransactionId edit = queue(tx -> tx.set(tx.ensure(acme, "totals"), "count", 2));
    rep.setPrincipal(new Principal("west-rep", false, List.of(), List.of("/east"), List.of()));

    assertCommitted(edit);
  }

  @Test
  void keepsTheWatermarkOfASyncJustBeforeThePinEnds() {
    restrictRepToWest();
    queue(tx -> tx.insert(acme, "4710", Map.of()));
    upload(rep);
    runWhileOfficeWorks(45);
    sync(rep);
    TransactionId order = queue(tx -> tx.insert(acme, "4711", Map.of()));
    commit(office, tx -> tx.move(acme, east));
    runWhileOfficeWorks(30);
    assertCommitted(order);
  }

  /** The root's shard has reported its pins, and the planner still awaits the other shards. */
  @Test
  void keepsTheHistoryOfAConsumerThatIsCreatedWhileAHorizonIsPlanned() {
    rep.getMonitor().allowPinLoss();
    runWhileOfficeWorks(80);
    sync(office);
    simulation
        .getNetwork()
        .dropMessages(
            (channel, message) ->
                channel == Transport.Channel.COMMIT
                    && Messages.parse(RpcMessage.parser(), message).getRequest().hasPins());
    simulation.runFor(500);
    long position =
        cluster.getReplicas().stream().mapToLong(ReplicaStatus::getHorizon).max().orElseThrow();
    ConsumerUpdate.Builder creation =
        ConsumerUpdate.newBuilder()
            .setAction(ConsumerUpdate.Action.CREATE)
            .setConsumer(StoredConsumer.newBuilder().setName("erp").setPosition(position));
    ShardRequest.Builder request =
        ShardRequest.newBuilder()
            .setInspection(InspectionRequest.newBuilder().setConsumers(creation));
    cluster.call(
        (node, _) ->
            node.getReadServices().router().callOwner(NodeId.ROOT.placementKey(), request));

    simulation.getNetwork().dropMessages((_, _) -> false);
    simulation.runFor(5000);

    assertThat(cluster.getReplicas())
        .extracting(ReplicaStatus::getHorizon)
        .allMatch(horizon -> horizon <= position);
  }

  @Override
  RetentionPolicy getRetention() {
    return new RetentionPolicy(Duration.ofSeconds(1), Duration.ofMinutes(1));
  }

  /** The edit observes nothing, so only the version at the rep's base shows that it may commit. */
  private TransactionId queueOverRepeatedValue() {
    share(tx -> tx.set(acme, "stock", 2));
    commit(office, tx -> tx.max(acme, "stock", 1));
    TransactionId edit = queue(tx -> tx.set(acme, "stock", 4));
    rep.removeUnsentObservations();
    return edit;
  }

  private void runWhileOfficeWorks(int durationSeconds) {
    for (int i = 0; i < durationSeconds; i++) {
      commit(office, tx -> tx.add(bolt, "stock", 1));
      simulation.runFor(1000);
    }
  }
}

package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.UpdateDeviceRequest;
import io.nomadtree.server.proto.RpcMessage;
import io.nomadtree.server.runtime.Transport;
import io.nomadtree.server.simulation.MemoryStorageEngine;
import io.nomadtree.server.storage.Messages;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** The home shard's state changes while an upload waits for a delayed prepare. */
final class StaleUploadScriptTest extends ForcedRejoinTestBase {
  @Test
  void uploadDoesNotUndoARetirement() {
    List<NodeId> counters = List.of(insertOnShard(1, west), insertOnShard(2, west));
    restrictRepToWest();
    rep.getMonitor().allowPinLoss();
    commit(office, tx -> tx.move(acme, east));
    queue(tx -> counters.forEach(counter -> tx.add(counter, "stock", 1)));
    dropCalls(call -> call.getRequest().hasPrepare());
    rep.startSync(0);
    TransactionId order = queue(tx -> tx.insert(acme, "order", Map.of()));
    simulation.runFor(50);

    UpdateDeviceRequest request =
        UpdateDeviceRequest.newBuilder()
            .setSubject("west-rep")
            .setAction(UpdateDeviceRequest.Action.RETIRE)
            .build();
    simulation.schedule(() -> dropCalls(_ -> false), 200);
    cluster.call((node, operator) -> node.updateDevice(operator, request));
    fleet.awaitSyncs(List.of(rep));

    assertInvalid(order, ErrorCode.HISTORY_PRUNED);
  }

  @Test
  void deleteOnAViewThatIsLostDuringItsUploadKeepsAnUnseenOrder() {
    NodeId account = insertNamed(LOST_SHARD_ID, "account");
    NodeId archive = insertNamed(LOST_SHARD_ID, "archive");
    NodeId order = insertNamed(office, LOST_SHARD_ID, account, "order");
    SimulatedDevice clerk = addSeller();
    rep = addSeller(3);
    stopReplication();
    commit(clerk, tx -> tx.move(order, archive));
    sync(rep);
    TransactionId delete = queue(tx -> tx.delete(account));
    Predicate<RpcMessage> isPrepare =
        call -> call.getShardId() == LOST_SHARD_ID && call.getRequest().hasPrepare();
    dropCalls(isPrepare.or(call -> call.getRequest().getLoss().getOriginsCount() > 0));
    overrideWithoutNode3();

    rep.startSync(0);
    simulation.runFor(200);
    dropCalls(isPrepare);
    simulation.runFor(15_000);
    dropCalls(_ -> false);
    fleet.awaitSyncs(List.of(rep));

    assertInvalid(delete, ErrorCode.BASE_LOST);
    assertThat(findId("/account/order")).isEqualTo(order);
  }

  /** Node 3 keeps leading shard 3, so the calls between the two shards cross the network. */
  private void overrideWithoutNode3() {
    simulation.runFor(3000);
    cluster.setRaftFilter(
        (targetNodeId, message) -> targetNodeId != 3 || message.getGroupId() != LOST_SHARD_ID);
    simulation.getNode(2).replaceDisk(new MemoryStorageEngine());
    simulation.getNode(2).start();
    simulation.runFor(20_000);
    cluster.forceRejoin(2, LOST_SHARD_ID);
    simulation.runFor(20_000);
    fleet.getDevices().forEach(device -> device.getMonitor().allowRestore());
  }

  private void dropCalls(Predicate<RpcMessage> isDropped) {
    simulation
        .getNetwork()
        .dropMessages(
            (channel, message) ->
                channel == Transport.Channel.COMMIT
                    && isDropped.test(Messages.parse(RpcMessage.parser(), message)));
  }
}

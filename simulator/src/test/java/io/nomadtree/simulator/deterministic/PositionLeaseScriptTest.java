package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.sync.SyncSession;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.proto.RpcMessage;
import io.nomadtree.server.simulation.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.cartesian.CartesianTest;

/**
 * Orders under rules, on shard 3, below a district that the office moves into the sealed /east. The
 * district is on that shard or on shard 2.
 */
class PositionLeaseScriptTest extends ScriptedTestBase {
  private static final int ACCOUNT_SHARD_ID = 3;

  /** After this time a node that is in steady use gets the longest lease. */
  private static final long OLD_NODE_MILLIS = 100_000;

  private NodeId district;
  private NodeId account;

  @BeforeEach
  void sealEast() {
    TransactionId id = commit(office, tx -> tx.set(NodeId.ROOT, "rulesVersion", 1));
    RuleOperator.installRules(
        simulation,
        cluster,
        1,
        office.getDevice().findVerdict(id),
        "{'path':'/east','exceptRoles':'admin','sealed':true}");
  }

  @Test
  void steadyOrdersLockOnlyTheirOwnShardAndSeldomAskAnother() {
    createAccount(2, OLD_NODE_MILLIS);
    uploadOrders(10);

    List<RpcMessage> messages =
        cluster.getTraffic().record(() -> uploadOrders(50)).stream()
            .map(TrafficRecorder.Message::rpc)
            .toList();

    assertThat(messages)
        .filteredOn(message -> message.getRequest().hasPrepare())
        .allMatch(message -> message.getShardId() == ACCOUNT_SHARD_ID)
        .hasSizeLessThanOrEqualTo(50);
    assertThat(messages)
        .filteredOn(message -> message.getRequest().hasLease())
        .hasSizeBetween(1, 10);
  }

  @CartesianTest
  void sealsExactlyTheOrdersAboveTheMove(
      @CartesianTest.Values(ints = {2, ACCOUNT_SHARD_ID}) int districtShardId,
      @CartesianTest.Values(longs = {0, OLD_NODE_MILLIS}) long ageMillis,
      @CartesianTest.Values(booleans = {false, true}) boolean changesLeader) {
    createAccount(districtShardId, ageMillis);
    List<Verdict> orders = uploadOrders(10);
    if (changesLeader) {
      SimulatedNode leader = simulation.getNode(districtShardId);
      leader.kill();
      leader.start();
    }

    TransactionId move = office.getDevice().transact(tx -> tx.move(district, east)).id();
    office.startSync(SyncSession.Mode.UPLOAD_ONLY, 0);
    orders.addAll(uploadOrders(80));

    Verdict moved = office.getDevice().findVerdict(move);
    assertThat(moved.getStatus()).isEqualTo(VerdictStatus.COMMITTED);
    assertThat(orders)
        .allMatch(
            order ->
                (order.getStatus() == VerdictStatus.COMMITTED)
                    == (order.getTimestamp() < moved.getTimestamp()));
    assertThat(orders.getLast().getError().getCode()).isEqualTo(ErrorCode.RULE_VIOLATED);
  }

  @Test
  void deleteBesideALeasedNodeRevokesNothing() {
    createAccount(2, OLD_NODE_MILLIS);
    NodeId notes = shareEnsured(district, "notes");
    uploadOrders(10);

    assertThat(cluster.getTraffic().record(() -> commit(office, tx -> tx.delete(notes))))
        .noneMatch(message -> message.rpc().getRequest().getLease().getRevokes());
  }

  private void createAccount(int districtShardId, long ageMillis) {
    district = insertOnShard(districtShardId, west);
    account = insertOnShard(ACCOUNT_SHARD_ID, district);
    simulation.runFor(ageMillis);
    restrictRepToWest();
  }

  private List<Verdict> uploadOrders(int count) {
    List<Verdict> verdicts = new ArrayList<>();
    while (verdicts.size() < count) {
      TransactionId order = queue(tx -> tx.insert(account, "", Map.of()));
      rep.getMonitor().getRecorder().allowError(ErrorCode.RULE_VIOLATED, order);
      while (rep.getDevice().findVerdict(order) == null) {
        upload(rep);
      }
      verdicts.add(rep.getDevice().findVerdict(order));
      simulation.runFor(100);
    }
    return verdicts;
  }
}

package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.ReplicaStatus;
import io.nomadtree.server.backup.BackupFormat;
import io.nomadtree.server.proto.BackupRequest;
import io.nomadtree.server.proto.ComparisonQuery;
import io.nomadtree.server.proto.HistoryQuery;
import io.nomadtree.server.proto.InspectionRequest;
import io.nomadtree.server.proto.RpcMessage;
import io.nomadtree.server.proto.ShardRequest;
import io.nomadtree.server.retention.RetentionPolicy;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.runtime.Transport;
import io.nomadtree.server.simulation.SimulatedNode;
import io.nomadtree.server.storage.Messages;
import java.time.Duration;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A page keeps the history for the next one, also across a change of leader. */
class ReadLeaseScriptTest extends ScriptedTestBase {
  private long from;
  private long to;

  @BeforeEach
  void commitTwoVersions() {
    rep.getMonitor().allowPinLoss();
    office.getMonitor().allowPinLoss();
    from =
        office
            .getDevice()
            .findVerdict(commit(office, tx -> tx.add(acme, "stock", 1)))
            .getTimestamp();
    to =
        office
            .getDevice()
            .findVerdict(commit(office, tx -> tx.add(acme, "stock", 1)))
            .getTimestamp();
  }

  @Test
  void keepsTheSnapshotOfARead() {
    ReadRequest request =
        ReadRequest.newBuilder().setPath("/").setTimestamp(to).setMaxNodeCount(1).build();
    cluster.call((node, principal) -> node.read(principal, request));
    assertLeased(to);
  }

  @Test
  void keepsTheSnapshotOfABackup() {
    callShard(
        ShardRequest.newBuilder()
            .setBackup(
                BackupRequest.newBuilder()
                    .setFormatVersion(BackupFormat.VERSION)
                    .setFirstKey(acme.placementKey())
                    .setLastKey(-1)
                    .setSeal(to)));
    assertLeased(to);
  }

  @Test
  void keepsTheStartOfADiff() {
    ComparisonQuery.Builder query =
        ComparisonQuery.newBuilder().addNodes(acme.toBytes()).setFrom(from).setTo(to);
    callShard(
        ShardRequest.newBuilder()
            .setInspection(InspectionRequest.newBuilder().setComparison(query)));
    assertLeased(from);
  }

  @Test
  void keepsTheNextPageOfAHistory() {
    HistoryQuery.Builder query =
        HistoryQuery.newBuilder().setNode(acme.toBytes()).setTo(to).setMaxCount(1);
    callShard(
        ShardRequest.newBuilder().setInspection(InspectionRequest.newBuilder().setHistory(query)));
    assertLeased(to - 1);
  }

  /** Shard 3 delays its pins, so the planner already has those of the shard that is read. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void keepsALeaseThatBeginsWhileAHorizonIsPlanned(int shardId) {
    simulation.runFor(10_000);
    cluster.setRaftFilter((_, message) -> message.getGroupId() != 3);
    simulation.runFor(400);
    long oldest =
        cluster.getReplicas().stream().mapToLong(ReplicaStatus::getHorizon).max().orElseThrow();

    readComparison(shardId, oldest);
    cluster.setRaftFilter((_, _) -> true);
    simulation.runFor(3000);

    assertLeased(oldest);
  }

  @Test
  void keepsALeaseThatBeginsWhileTheRootShardIsUnreachable() {
    long oldest = isolateRootShard(ShardRequest::hasProposeHorizon);
    readComparison(2, oldest);
    dropRpcMessages(_ -> false);
    simulation.runFor(30_000);

    assertThatCode(() -> readComparison(3, oldest)).doesNotThrowAnyException();
    assertLeased(oldest);
  }

  /** The root's shard has already pruned that snapshot, so no next page could read it there. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void grantsNoLeaseBelowAHorizonThatHasNotArrived(boolean hasNewLeader) {
    long oldest = isolateRootShard(ShardRequest::hasSetHorizon);
    if (hasNewLeader) {
      simulation.getNode(2).kill();
      simulation.getNode(2).start();
      simulation.runFor(20_000);
    }

    assertThatThrownBy(() -> readComparison(2, oldest))
        .satisfies(
            error ->
                assertThat(Futures.toError(error).getCode())
                    .isIn(ErrorCode.UNAVAILABLE, ErrorCode.HISTORY_PRUNED));
    dropRpcMessages(_ -> false);
  }

  /** Stops the planner at the request that {@code isDropped} selects. Returns shard 2's horizon. */
  private long isolateRootShard(Predicate<ShardRequest> isDropped) {
    simulation.runFor(10_000);
    dropRpcMessages(message -> isDropped.test(message.getRequest()));
    simulation.runFor(1000);
    dropRpcMessages(message -> isDropped.test(message.getRequest()) || message.getShardId() == 1);
    return cluster.getReplicas().stream()
        .filter(replica -> replica.getShardId() == 2)
        .mapToLong(ReplicaStatus::getHorizon)
        .max()
        .orElseThrow();
  }

  @Test
  void endsALeaseAlthoughNoTermLastsForALeasePeriod() {
    readComparison(2, to);

    restartRepeatedly(2);
    assertThatCode(() -> readComparison(2, to)).doesNotThrowAnyException();
    restartRepeatedly(8);

    assertThat(cluster.getReplicas())
        .extracting(ReplicaStatus::getHorizon)
        .anyMatch(horizon -> horizon > to);
  }

  private void restartRepeatedly(int restartCount) {
    for (int index = 0; index < restartCount; index++) {
      simulation.getNodes().forEach(SimulatedNode::kill);
      simulation.getNodes().forEach(SimulatedNode::start);
      simulation.runFor(25_000);
    }
  }

  @Override
  RetentionPolicy getRetention() {
    return new RetentionPolicy(Duration.ofSeconds(2), Duration.ofSeconds(2));
  }

  private void dropRpcMessages(Predicate<RpcMessage> filter) {
    Set<Transport.Channel> rpcChannels = Set.of(Transport.Channel.BULK, Transport.Channel.COMMIT);
    simulation
        .getNetwork()
        .dropMessages(
            (channel, message) ->
                rpcChannels.contains(channel)
                    && filter.test(Messages.parse(RpcMessage.parser(), message)));
  }

  private void readComparison(int shardId, long timestamp) {
    ComparisonQuery.Builder query =
        ComparisonQuery.newBuilder().setFrom(timestamp).setTo(timestamp);
    ShardRequest.Builder request =
        ShardRequest.newBuilder()
            .setInspection(InspectionRequest.newBuilder().setComparison(query));
    cluster.call(
        (node, _) -> node.getReadServices().router().callOwner(createKey(shardId), request));
  }

  private void callShard(ShardRequest.Builder request) {
    cluster.call(
        (node, _) -> node.getReadServices().router().callOwner(acme.placementKey(), request));
  }

  private void assertLeased(long timestamp) {
    simulation.getNodes().forEach(SimulatedNode::kill);
    simulation.getNodes().forEach(SimulatedNode::start);
    simulation.runFor(50_000);
    assertThat(cluster.getReplicas())
        .extracting(ReplicaStatus::getHorizon)
        .allMatch(horizon -> horizon <= timestamp);

    simulation.runFor(90_000);
    assertThat(cluster.getReplicas())
        .extracting(ReplicaStatus::getHorizon)
        .anyMatch(horizon -> horizon > timestamp);
  }
}

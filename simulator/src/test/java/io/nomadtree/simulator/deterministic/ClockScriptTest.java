package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.nomadtree.core.Timeline;
import io.nomadtree.core.Timestamps;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.ClusterNode;
import io.nomadtree.protocol.ClusterSettings;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.ReadResponse;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.proto.ClusterChange;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.runtime.Transport;
import io.nomadtree.server.simulation.SimulatedNode;
import io.nomadtree.server.sync.NodeCore;
import io.nomadtree.server.time.ClusterTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Wrong wall clocks. Node {@code i} is the preferred leader of shard {@code i}. */
class ClockScriptTest extends ScriptedTestBase {
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

  /** The lead of a ceiling, at which a new leader starts. */
  private static final long DATE_TOLERANCE_MILLIS = 1000;

  /** A commit of {@code stock}, with the true times of its start and its acknowledgement. */
  private record Commit(int stock, long timestamp, long startMillis, long endMillis) {}

  private final List<Commit> commits = new ArrayList<>();
  private long trueOriginMillis;

  @BeforeEach
  void readTrueTime() {
    trueOriginMillis =
        simulation.getNode(1).getProcess().getWallClockMillis() - simulation.getNowMillis();
    commitStock();
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "2, 1", "3, 1", "1, 27000", "2, -1", "3, -20000"})
  void ignoresOneWrongClock(int nodeId, int errorDays) {
    simulation.getNode(nodeId).setClockOffset(errorDays * DAY_MILLIS);
    simulation.runFor(3000);
    for (int homeShardId = 1; homeShardId <= 3; homeShardId++) {
      rep = addDeviceOnShard(homeShardId);
      commitStock();
      addDevice(Principal.createAdministrator("new-" + homeShardId));
    }
    assertThat(getTime(nodeId).getClockErrorMillis())
        .isBetween(errorDays * DAY_MILLIS - 50, errorDays * DAY_MILLIS + 50);
    assertReadFails(nodeId, getTrueMillis() + DAY_MILLIS / 2, ErrorCode.FUTURE_TIMESTAMP);
    assertAllDated(commits);
    assertThat(getTime(nodeId).getTimeline().getVersion()).isZero();
  }

  @Test
  void ignoresAWrongMinorityWhileOtherNodesAreDead() {
    for (int nodeId = 4; nodeId <= 5; nodeId++) {
      cluster.change(SimulatedCluster.createAddition(nodeId));
      cluster.addMachine();
    }
    simulation.runFor(5000);
    cluster.change(
        ClusterChange.newBuilder()
            .setConfigure(ClusterSettings.newBuilder().setReplaceAfterSeconds(2)));
    for (int nodeId = 4; nodeId <= 5; nodeId++) {
      cluster.awaitSettled();
      cluster.breakNode(nodeId);
      simulation.runFor(15_000);
      assertThat(cluster.getMap().getNodes(nodeId - 1).getState())
          .isEqualTo(ClusterNode.State.DEAD);
    }

    simulation.getNode(1).setClockOffset(DAY_MILLIS);
    simulation.getNode(2).setClockOffset(DAY_MILLIS);
    simulation.runFor(10_000);

    assertDated(3, commitStock());
    cluster.repairNodes();
  }

  @Test
  void ignoresClocksThatAreWrongInTurn() {
    for (int i = 0; i < 12; i++) {
      SimulatedNode node = simulation.getNode(1 + (i % 3));
      node.setClockOffset(DAY_MILLIS);
      commitStock();
      node.setClockOffset(0);
    }
    assertAllDated(commits);
  }

  @Test
  void keepsTimeWhenWrongClockRestartsWhileAnotherNodeIsDown() {
    simulation.getNode(3).kill();
    simulation.getNode(1).kill();
    simulation.getNode(1).setClockOffset(DAY_MILLIS);
    simulation.getNode(1).start();
    simulation.runFor(10_000);
    commitStock();
    assertDated(1, commits.getLast());
    simulation.getNode(3).start();
  }

  @Test
  void commitsButResolvesNoInstantUntilMajorityAgreesAfterRestart() {
    simulation.getNodes().forEach(SimulatedNode::kill);
    simulation.getNode(1).setClockOffset(DAY_MILLIS);
    simulation.getNode(1).start();
    simulation.getNode(2).start();
    simulation.runFor(10_000);
    commitStock();
    assertReadFails(1, getTrueMillis() - 1, ErrorCode.UNAVAILABLE);

    simulation.getNode(3).start();
    simulation.runFor(5000);
    assertAllDated(commits);
  }

  @Test
  void commitsNothingBeforeTheTimeIsKnown() {
    simulation.getNodes().forEach(SimulatedNode::kill);
    simulation.getNetwork().dropMessages((channel, _) -> channel == Transport.Channel.CLOCK);
    simulation.getNodes().forEach(SimulatedNode::start);
    TransactionId id = queue(tx -> tx.set(bolt, "stock", 1));
    rep.startSync(0);
    simulation.runFor(10_000);
    assertThat(rep.getDevice().findVerdict(id)).isNull();

    simulation.getNetwork().dropMessages((_, _) -> false);
    long startMillis = getTrueMillis();
    assertThat(Timestamps.toUnixMillis(getVerdict(id).getTimestamp()))
        .isBetween(startMillis - 50, getTrueMillis() + DATE_TOLERANCE_MILLIS);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 27_000})
  void correctsDatesAfterAllClocksRanAhead(int errorDays) {
    for (int round = 0; round < 2; round++) {
      setClockOffsets(errorDays * DAY_MILLIS);
      Commit misdated = commitStock();
      commits.remove(misdated);
      setClockOffsets(0);
      assertThat(commitStock().timestamp).isGreaterThan(misdated.timestamp);
      assertThat(getTime(2).getDateMillis(misdated.timestamp))
          .isBetween(misdated.startMillis, commits.getLast().startMillis);
      assertReadFails(2, misdated.endMillis + 1000, ErrorCode.HISTORY_PRUNED);
      commitStock();
      assertDated(2, commits.getLast());
      // The instants from the last commit with a true date to the next correction are unknown.
      commits.removeLast();
    }
    simulation.getNodes().forEach(SimulatedNode::kill);
    simulation.getNodes().forEach(SimulatedNode::start);
    simulation.runFor(10_000);
    commitStock();
    assertAllDated(commits.subList(1, commits.size()));

    assertThat(rep.getDevice().toInstant(commits.getLast().timestamp).toEpochMilli())
        .isEqualTo(getTime(1).getDateMillis(commits.getLast().timestamp));

    Timeline timeline = getTime(1).getTimeline();
    long laterMillis = getTrueMillis() + 29 * 365 * DAY_MILLIS;
    assertThat(timeline.toUnixMillis(timeline.toTimestamp(laterMillis))).isEqualTo(laterMillis);
  }

  @Test
  void restoresDatesWhenAllClocksReturnFromThePast() {
    commitStock();
    setClockOffsets(-DAY_MILLIS);
    commitStock();
    commits.removeLast();
    setClockOffsets(0);
    commitStock();
    assertAllDated(commits);
  }

  @Test
  void readsNoOldValueAfterAnOffsetThatLastedLongerThanItsSize() {
    setClockOffsets(20_000);
    Commit misdated = commitStock();
    simulation.runFor(60_000);
    commitStock();
    setClockOffsets(0);
    commitStock();

    long instantMillis = misdated.endMillis + DATE_TOLERANCE_MILLIS;
    assertThat(instantMillis)
        .satisfiesAnyOf(
            millis -> assertReadFails(2, millis, ErrorCode.HISTORY_PRUNED),
            millis ->
                assertThat(readAt(2, millis).getTimestamp())
                    .isGreaterThanOrEqualTo(misdated.timestamp));
  }

  @Test
  void restoresDatesIfTheLeaderChangesWhileAllClocksAreInThePast() {
    Commit earlier = commitStock();
    setClockOffsets(-DAY_MILLIS);
    commitStock();
    for (SimulatedNode node : simulation.getNodes()) {
      node.kill();
      node.start();
      simulation.runFor(10_000);
    }
    setClockOffsets(0);
    commitStock();

    assertThat(readAt(2, earlier.startMillis - 100).getTimestamp())
        .as("the snapshot of an instant before the commit")
        .isLessThan(earlier.timestamp);
    assertDated(2, earlier);
  }

  /** The root's leader dies {@code killDelayMillis} after each step, and all nodes between them. */
  @ParameterizedTest
  @CsvSource({
    "20000, 0",
    "20000, 1200",
    "20000, 1500",
    "-20000, 0",
    "-20000, 1200",
    "-20000, 1500"
  })
  void refusesOnlyTheInstantsBetweenAStepAndItsReturn(long offsetMillis, long killDelayMillis) {
    Commit earlier = commitStock();
    stepAndRestartLeader(offsetMillis, killDelayMillis);
    Commit misdated = commitStock();
    simulation.getNodes().forEach(SimulatedNode::kill);
    simulation.getNodes().forEach(SimulatedNode::start);
    simulation.runFor(60_000);
    stepAndRestartLeader(0, killDelayMillis);

    assertAllDated(List.of(earlier, commitStock()));
    assertReadFails(2, misdated.startMillis - 100, ErrorCode.HISTORY_PRUNED);
    assertReadFails(2, misdated.endMillis + 1000, ErrorCode.HISTORY_PRUNED);
  }

  @Test
  void reportsTheEndOfAFullStopButNotOfARollingRestart() {
    long firstStartMillis = getTime(1).getTrackedSinceMillis();
    for (SimulatedNode node : simulation.getNodes()) {
      node.kill();
      node.start();
      simulation.runFor(5000);
    }
    assertThat(getTime(1).getTrackedSinceMillis()).isCloseTo(firstStartMillis, within(100L));

    simulation.getNodes().forEach(SimulatedNode::kill);
    simulation.runFor(60_000);
    long restartMillis = getTrueMillis();
    simulation.getNodes().forEach(SimulatedNode::start);
    simulation.runFor(10_000);

    assertThat(getTime(1).getTrackedSinceMillis()).isCloseTo(restartMillis, within(1000L));
  }

  @Test
  void resolvesTheInstantsOfAnOffsetWithoutCommits() {
    setClockOffsets(20_000);
    long instantMillis = getTrueMillis();
    setClockOffsets(0);
    Commit later = commitStock();

    assertThat(readAt(2, instantMillis).getTimestamp())
        .isBetween(commits.getFirst().timestamp, later.timestamp - 1);
  }

  private void stepAndRestartLeader(long offsetMillis, long killDelayMillis) {
    simulation.getNodes().forEach(node -> node.setClockOffset(offsetMillis));
    simulation.runFor(killDelayMillis);
    simulation.getNode(1).kill();
    simulation.runFor(3000);
    simulation.getNode(1).start();
    simulation.runFor(10_000);
  }

  @Test
  void datesTheFirstCommitOfANewLeaderBeforeItsAcknowledgement() {
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      commit(rep, tx -> tx.add(bolt, "stock", 1));
      simulation.getNode(nodeId).kill();
      simulation.getNode(nodeId).start();
      long timestamp = getVerdict(queue(tx -> tx.add(bolt, "stock", 1))).getTimestamp();
      assertThat(Timestamps.toUnixMillis(timestamp)).isLessThanOrEqualTo(getTrueMillis() + 50);
    }
  }

  @Test
  void addsUpNoLeadsOfSuccessiveLeaders() {
    for (int i = 0; i < 9; i++) {
      simulation.getNode(1 + (i % 3)).kill();
      simulation.getNode(1 + (i % 3)).start();
      commit(rep, tx -> tx.add(bolt, "stock", 1));
      assertThat(Timestamps.toUnixMillis(rep.getDevice().getWatermark()))
          .isLessThanOrEqualTo(getTrueMillis() + DATE_TOLERANCE_MILLIS);
    }
  }

  /** Commits the next value of the stock, and lets two seconds pass. */
  private Commit commitStock() {
    int stock = (int) simulation.getNowMillis();
    sync(rep);
    long startMillis = getTrueMillis();
    long timestamp = getVerdict(queue(tx -> tx.set(acme, "stock", stock))).getTimestamp();
    commits.add(new Commit(stock, timestamp, startMillis, getTrueMillis()));
    sync(office);
    simulation.runFor(2000);
    return commits.getLast();
  }

  private void assertAllDated(List<Commit> expectedCommits) {
    for (SimulatedNode node : simulation.getNodes()) {
      expectedCommits.forEach(expected -> assertDated(node.getNodeId(), expected));
    }
  }

  private void assertDated(int nodeId, Commit expected) {
    assertThat(getTime(nodeId).getDateMillis(expected.timestamp))
        .isBetween(expected.startMillis - 50, expected.endMillis + DATE_TOLERANCE_MILLIS);
    assertThat(readAt(nodeId, expected.startMillis - 100).getTimestamp())
        .isLessThan(expected.timestamp);
    ReadResponse after = readAt(nodeId, expected.endMillis + DATE_TOLERANCE_MILLIS);
    assertThat(Values.toNumber(after.getNodes(0).getFieldsList().getLast().getValue()))
        .isEqualByComparingTo(String.valueOf(expected.stock));
  }

  private void assertReadFails(int nodeId, long unixMillis, ErrorCode expectedCode) {
    assertThatThrownBy(() -> readAt(nodeId, unixMillis))
        .satisfies(error -> assertThat(Futures.toError(error).getCode()).isEqualTo(expectedCode));
  }

  private ReadResponse readAt(int nodeId, long unixMillis) {
    ReadRequest request =
        ReadRequest.newBuilder().setNode(acme.toBytes()).setUnixMillis(unixMillis).build();
    return simulation.await(getNode(nodeId).read(SimulatedCluster.OPERATOR, request), 60_000);
  }

  /** Returns once the cluster has followed the step. */
  private void setClockOffsets(long offsetMillis) {
    simulation.getNodes().forEach(node -> node.setClockOffset(offsetMillis));
    simulation.runFor(4000);
  }

  private ClusterTime getTime(int nodeId) {
    return getNode(nodeId).getTime();
  }

  private NodeCore getNode(int nodeId) {
    return cluster.findNode(cluster.getUrls().get(nodeId - 1));
  }

  private long getTrueMillis() {
    return trueOriginMillis + simulation.getNowMillis();
  }
}

package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.ReplicaStatus;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.runtime.Transport.Channel;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Cuts the link between the nodes 1 and 2, which lead the shards 1 and 2. Durations are virtual.
 */
class CutLinkScriptTest extends ScriptedTestBase {
  private NodeId remoteCounter;
  private SimulatedDevice device;

  @BeforeEach
  void addDeviceThatWritesAnotherShard() {
    remoteCounter = insertOnShard(2, NodeId.ROOT);
    device = addDeviceOnShard(1);
    simulation.runFor(10_000);
  }

  @ParameterizedTest
  @CsvSource({"true,true", "true,false", "false,true"})
  void commitsAcrossTheCutWithoutAnElection(boolean isCutFromFirst, boolean isCutFromSecond) {
    List<Long> terms = listTerms();
    if (isCutFromFirst) {
      simulation.getNetwork().block(1, 2);
    }
    if (isCutFromSecond) {
      simulation.getNetwork().block(2, 1);
    }

    assertThat(measureCommitMillis()).isLessThan(3000);
    for (int i = 0; i < 30; i++) {
      simulation.runFor(1000);
      assertThat(measureCommitMillis()).isLessThan(200);
    }
    assertThat(listTerms()).isEqualTo(terms);
    simulation.getNetwork().heal();
  }

  @Test
  void stopsRelayingAfterTheLinkHasHealed() {
    long healthyCount = countRelayMessagesInTenSeconds();
    simulation.getNetwork().block(1, 2);
    simulation.getNetwork().block(2, 1);
    assertThat(countRelayMessagesInTenSeconds()).isGreaterThan(2 * healthyCount);

    simulation.getNetwork().heal();
    simulation.runFor(5000);

    // Each of the three nodes acknowledges two peers twice a second.
    assertThat(List.of(healthyCount, countRelayMessagesInTenSeconds()))
        .allSatisfy(count -> assertThat(count).isBetween(110L, 126L));
  }

  @Test
  void followsACutThatMovesToTheLinkOfTheRelay() {
    simulation.getNetwork().block(1, 2);
    measureCommitMillis();

    simulation.getNetwork().heal();
    simulation.getNetwork().block(1, 3);

    assertThat(measureCommitMillis()).isLessThan(5000);
    simulation.getNetwork().heal();
  }

  @Test
  void commitsAcrossALinkThatLosesOnlyLargeMessages() {
    device.getDevice().subscribe("/");
    sync(device);
    simulation.getNetwork().limitMessageSize(1, 2, 1400);
    simulation.getNetwork().limitMessageSize(2, 1, 1400);

    device.getDevice().transact(tx -> tx.set(remoteCounter, "note", "x".repeat(5000)));
    upload(device);

    simulation.getNetwork().heal();
    assertThat(device.getDevice().getPendingTransactions()).isEmpty();
  }

  @Test
  void keepsRelayingUntilLargeMessagesPassAgain() {
    long healthyCount = countRelayMessagesInTenSeconds();
    simulation.getNetwork().limitMessageSize(1, 2, 1400);
    commit(device, tx -> tx.set(remoteCounter, "note", "x".repeat(5000)));

    for (int i = 0; i < 20; i++) {
      simulation.runFor(1000);
      String note = Integer.toString(i).repeat(5000);
      long startMillis = simulation.getNowMillis();
      commit(device, tx -> tx.set(remoteCounter, "note", note));
      assertThat(simulation.getNowMillis() - startMillis).isLessThan(200);
    }

    simulation.getNetwork().heal();
    simulation.runFor(5000);
    assertThat(countRelayMessagesInTenSeconds()).isLessThan(healthyCount + 20);
  }

  /** A TCP connection that loses a large packet delivers no later message, as a blocked link. */
  @Test
  void relaysAroundTwoLinksThatFailInOppositeDirections() {
    simulation.getNetwork().block(1, 3);
    simulation.getNetwork().block(3, 2);

    assertThat(readThroughThirdNode()).isCompleted();
  }

  @Test
  void keepsOneWayRoutesUntilTheLinksHeal() {
    long healthyCount = countRelayMessagesInTenSeconds();
    simulation.getNetwork().block(1, 2);
    simulation.getNetwork().block(2, 3);
    simulation.runFor(20_000);
    List<Long> terms = listTerms();

    for (int i = 0; i < 20; i++) {
      simulation.runFor(1000);
      assertThat(measureCommitMillis()).isLessThan(200);
    }
    assertThat(listTerms()).isEqualTo(terms);

    simulation.getNetwork().heal();
    simulation.runFor(10_000);
    assertThat(countRelayMessagesInTenSeconds()).isLessThan(healthyCount + 20);
  }

  @ParameterizedTest
  @CsvSource({"1,3", "3,2"})
  void relaysAroundEitherLinkOfTheThirdNode(int senderNodeId, int targetNodeId) {
    simulation.getNetwork().block(senderNodeId, targetNodeId);

    assertThat(readThroughThirdNode()).isCompleted();
  }

  /** Gives the routes and then the read 20 s each, and heals the network. */
  private CompletableFuture<?> readThroughThirdNode() {
    simulation.runFor(20_000);
    CompletableFuture<?> response =
        cluster
            .findNode(cluster.getUrls().get(2))
            .read(
                Principal.createAdministrator("office"),
                ReadRequest.newBuilder().setPath("/").setMaxNodeCount(1).build());
    simulation.runFor(20_000);
    simulation.getNetwork().heal();
    return response;
  }

  private long measureCommitMillis() {
    long startMillis = simulation.getNowMillis();
    commit(device, tx -> tx.add(remoteCounter, "count", 1));
    return simulation.getNowMillis() - startMillis;
  }

  private long countRelayMessagesInTenSeconds() {
    long initialCount = simulation.getNetwork().getMessageCount(Channel.RELAY);
    simulation.runFor(10_000);
    return simulation.getNetwork().getMessageCount(Channel.RELAY) - initialCount;
  }

  private List<Long> listTerms() {
    return cluster.getReplicas().stream().map(ReplicaStatus::getTerm).toList();
  }
}

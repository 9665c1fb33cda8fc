package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nomadtree.core.Limits;
import io.nomadtree.protocol.ClusterSettings;
import io.nomadtree.protocol.Coverage;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.FindTransactionsRequest;
import io.nomadtree.protocol.Operation;
import io.nomadtree.protocol.SyncRequest;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.proto.ClusterChange;
import io.nomadtree.server.retention.RetentionPolicy;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.simulation.Simulation;
import io.nomadtree.server.topology.ClusterVersions;
import io.nomadtree.server.topology.Topology;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Rolling upgrades of three nodes from cluster version 0 to 1. */
class ClusterVersionScriptTest {
  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, 3, 3, RetentionPolicy.DEFAULT);
  private int requestCount;

  @BeforeEach
  void upgradeAllNodes() {
    cluster.foundAtVersionZero();
    simulation.runFor(5000);
    IntStream.rangeClosed(1, 3).forEach(nodeId -> restartNode(nodeId, 1));
  }

  @Test
  void rollsBackUntilTheUpgradeIsFinal() {
    restartNode(2, 0);
    assertThatThrownBy(() -> setVersion(1)).hasMessageContaining("node 2 supports only");
    assertThat(cluster.getMap().getSettings().getClusterVersion()).isZero();

    restartNode(2, 1);
    setVersion(1);
    simulation.runUntil("version 1", 2000, () -> cluster.getMap().getActiveClusterVersion() == 1);

    assertThatThrownBy(() -> setVersion(0)).hasMessageContaining("must be from 1");
    assertThatThrownBy(() -> restartNode(2, 0)).hasStackTraceContaining("version 1 is final");
  }

  @Test
  void activatesAVersionOnlyOnceEveryNodeHasSavedIt() {
    simulation.getNode(3).kill();
    setVersion(1);
    simulation.runFor(30_000);
    assertThat(cluster.getMap().getActiveClusterVersion()).isZero();

    restartNode(3, 1);

    assertThat(cluster.getMap().getActiveClusterVersion()).isEqualTo(1);
  }

  @Test
  void stopsANodeThatIsRolledBackDuringTheFinalization() {
    simulation.getNode(3).kill();
    setVersion(1);

    assertThatThrownBy(() -> restartNode(3, 0)).hasStackTraceContaining("version 1 is final");
    assertThat(cluster.getMap().getActiveClusterVersion()).isZero();
  }

  @Test
  void foundsANewClusterAtTheLatestVersion() {
    Simulation other = new Simulation(2);
    SimulatedCluster founded = new SimulatedCluster(other, 3, 3, RetentionPolicy.DEFAULT);

    other.runUntil("the first map", 10_000, () -> founded.getMap().getVersion() > 0);

    assertThat(founded.getMap().getActiveClusterVersion()).isEqualTo(ClusterVersions.MAX_VERSION);
  }

  @Test
  void knowsNoVersionAfterARestartBeforeTheFirstMap() {
    Simulation other = new Simulation(2);
    SimulatedCluster founded = new SimulatedCluster(other, 3, 3, RetentionPolicy.DEFAULT);
    other.getNetwork().isolate(1);
    other.runFor(10_000);
    other.getNode(1).kill();
    other.getNode(1).start();

    Topology topology = founded.findNode(founded.getUrls().getFirst()).getTopology();
    assertThat(topology.getMap().getVersion()).isZero();
    assertThatThrownBy(() -> topology.getRouter().getClusterVersion().requireActive(1, "a test"))
        .matches(error -> Futures.toError(error).isTransient());
  }

  @Test
  void refusesTheLatestSdkWhileANodeIsRolledBack() {
    assertThat(syncAtFirstNode(Limits.PROTOCOL_VERSION)).isNull();

    restartNode(2, 0);

    assertThat(syncAtFirstNode(Limits.PROTOCOL_VERSION)).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(syncAtFirstNode(2)).isNull();
  }

  @Test
  void statesTheCoverageOfAJsonDeleteOnlyOnceTheUpgradeIsFinal() {
    insertAndDeleteNode();
    setVersion(1);
    simulation.runFor(5000);
    insertAndDeleteNode();

    FindTransactionsRequest request = FindTransactionsRequest.newBuilder().build();
    assertThat(
            cluster
                .call((node, operator) -> node.findTransactions(operator, request))
                .getRecordsList()
                .stream()
                .sorted(Comparator.comparingLong(record -> record.getVerdict().getTimestamp()))
                .flatMap(record -> record.getTransaction().getOperationsList().stream())
                .filter(Operation::hasDelete)
                .map(operation -> operation.getDelete().getCoverage()))
        .containsExactly(Coverage.COVERAGE_UNSPECIFIED, Coverage.WHOLE_SUBTREE);
  }

  private void insertAndDeleteNode() {
    for (String operation :
        List.of(
            "{\"op\": \"insert\", \"parent\": \"/\", \"name\": \"acme\"}",
            "{\"op\": \"delete\", \"node\": \"/acme\"}")) {
      String request =
          "{\"idempotencyKey\": \"%d\", \"operations\": [%s]}".formatted(requestCount++, operation);
      simulation.await(cluster.getOffice(1).call("POST /v1/transact", request), 10_000);
    }
  }

  /** Returns null if the sync succeeds. */
  private ErrorCode syncAtFirstNode(int protocolVersion) {
    SyncRequest request =
        SyncRequest.newBuilder()
            .setProtocolVersion(protocolVersion)
            .setHomeKey(1)
            .setSkipDownload(true)
            .build();
    return simulation.await(
        cluster
            .findNode(cluster.getUrls().getFirst())
            .sync(
                Principal.createAdministrator("rep"),
                SimulatedLink.toInput(request),
                _ -> CompletableFuture.completedFuture(null))
            .handle((_, error) -> error == null ? null : Futures.toError(error).getCode()),
        10_000);
  }

  private void restartNode(int nodeId, int maxClusterVersion) {
    simulation.getNode(nodeId).kill();
    cluster.setMaxClusterVersion(maxClusterVersion);
    simulation.getNode(nodeId).start();
    simulation.runFor(10_000);
  }

  private void setVersion(int version) {
    cluster.change(
        ClusterChange.newBuilder()
            .setConfigure(ClusterSettings.newBuilder().setClusterVersion(version)));
  }
}

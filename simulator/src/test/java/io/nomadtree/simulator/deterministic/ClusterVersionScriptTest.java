package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nomadtree.protocol.ClusterSettings;
import io.nomadtree.server.proto.ClusterChange;
import io.nomadtree.server.retention.RetentionPolicy;
import io.nomadtree.server.simulation.Simulation;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Rolling upgrades of three nodes from cluster version 0 to 1. */
class ClusterVersionScriptTest {
  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, 3, 3, RetentionPolicy.DEFAULT);

  @BeforeEach
  void upgradeAllNodes() {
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

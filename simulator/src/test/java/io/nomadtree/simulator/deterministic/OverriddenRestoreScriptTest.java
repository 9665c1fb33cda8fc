package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.EpochOrigin;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.server.backup.BackupFormat;
import io.nomadtree.server.inspection.TokenEndingSource;
import io.nomadtree.server.proto.BackupRequest;
import io.nomadtree.server.simulation.SimulatedNode;
import io.nomadtree.server.simulation.Simulation;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A shard of a restore target loses its pages, and is overridden before the restore's end. */
final class OverriddenRestoreScriptTest extends ForcedRejoinTestBase {
  @Test
  void finishesOnlyARestoreThatHasBegunAgain() {
    insertNamed(LOST_SHARD_ID, "orders");
    ReadRequest request = ReadRequest.newBuilder().setNode(NodeId.ROOT.toBytes()).build();
    List<Node> expectedNodes = new BackupOperator(simulation, cluster).readTree(request);
    BackupOperator.Backup backup = createBackup();
    simulation = new Simulation(2);
    cluster = new SimulatedCluster(simulation, 3, 3, getRetention(), /* isRestoreTarget= */ true);
    BackupOperator operator = new BackupOperator(simulation, cluster);

    assertThatThrownBy(
            () ->
                operator.restoreBackup(
                    backup, this::stopReplication, this::loseMajorityAndOverride))
        .hasMessageContaining("run the restore again");
    // The API needs this answer to accept the command's token, and all shards are overridden.
    assertThat(
            operator
                .call(node -> new TokenEndingSource(node.getReadServices().router()).readEndings(0))
                .getAwaitsRestore())
        .isTrue();
    Runnable restartNodes =
        () -> {
          simulation.getNodes().forEach(SimulatedNode::kill);
          simulation.getNodes().forEach(SimulatedNode::start);
        };
    EpochOrigin origin = operator.restoreBackup(backup, restartNodes, () -> {});

    assertThat(operator.readTree(request)).isEqualTo(expectedNodes);
    assertThat(listTransactions(/* isUnresolvedOnly= */ true)).isEmpty();
    // The command repeats its last step on the first shard, and the recovery can precede that.
    BackupRequest finish =
        BackupRequest.newBuilder()
            .setFormatVersion(BackupFormat.VERSION)
            .setEpoch(origin.getEpoch())
            .setFinishRestore(0)
            .build();
    assertThat(
            operator
                .call(node -> node.runBackupStep(SimulatedCluster.OPERATOR, finish))
                .getEpochState()
                .getOriginsList()
                .getLast()
                .getIsForcedRejoin())
        .isTrue();
  }
}

package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.protocol.EpochOrigin;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.server.archive.ArchiveSettings;
import io.nomadtree.server.backup.BackupFormat;
import io.nomadtree.server.proto.BackupRequest;
import io.nomadtree.server.proto.EpochState;
import io.nomadtree.server.restore.Cut;
import io.nomadtree.server.retention.RetentionPolicy;
import io.nomadtree.server.simulation.MemoryObjectStore;
import io.nomadtree.server.simulation.Simulation;
import java.time.Duration;
import java.util.List;

/** Scripts that take base backups and restore a copy of the archive into new clusters. */
abstract class ArchiveRestoreTestBase extends ArchiveTestBase {
  static final ReadRequest WHOLE_TREE = ReadRequest.newBuilder().setPath("/").build();

  final BackupOperator source = new BackupOperator(simulation, cluster);

  /** A cluster of one node and two shards that awaits a restore from its own store. */
  static final class Target {
    final Simulation simulation = new Simulation(2);
    final MemoryObjectStore store = new MemoryObjectStore(simulation);
    final SimulatedCluster cluster =
        new SimulatedCluster(
            simulation,
            1,
            2,
            RetentionPolicy.DEFAULT,
            /* isRestoreTarget= */ true,
            SimulatedCluster.archiveTo(store));
    final ArchiveOperator operator = new ArchiveOperator(simulation, cluster, store);
    final BackupOperator reader = new BackupOperator(simulation, cluster);

    Target(MemoryObjectStore archive, long clockOffsetMillis) {
      store.getObjects().putAll(archive.getObjects());
      simulation.getNodes().forEach(node -> node.setClockOffset(clockOffsetMillis));
    }

    EpochOrigin restore(Cut.Target target) {
      return operator.restoreArchive(target, /* isTest= */ false);
    }

    List<Verdict> listVerdicts() {
      return reader.listVerdicts(Long.MAX_VALUE);
    }
  }

  final Target createTarget() {
    return new Target(store, simulation.getNowMillis());
  }

  /** Restarts all nodes with these settings. */
  final void configureBases(Duration baseInterval, Duration retention) {
    cluster.setArchive(
        process ->
            new ArchiveSettings(
                "memory",
                store.connect(process),
                ArchiveSettings.DEFAULT_MAX_QUEUE_BYTES,
                ArchiveSettings.GatePolicy.DEFAULT,
                baseInterval,
                retention));
    restartNodes();
  }

  final Verdict commitAndArchive(SimulatedDevice device) {
    Verdict verdict = commit(device);
    checker.awaitCaughtUp();
    return verdict;
  }

  /** Runs until a base backup has {@code timestamp}, and returns the root's state. */
  final EpochState awaitBaseThrough(long timestamp) {
    BackupRequest request =
        BackupRequest.newBuilder()
            .setFormatVersion(BackupFormat.VERSION)
            .setReadState(true)
            .build();
    for (int seconds = 0; ; seconds++) {
      EpochState state =
          cluster.call((node, operator) -> node.runBackupStep(operator, request)).getEpochState();
      if (state.getLastBackup() >= timestamp) {
        return state;
      }
      assertThat(seconds).as("seconds until a base backup").isLessThan(300);
      simulation.runFor(1000);
    }
  }

  final List<String> listObjects(String pattern) {
    return store.getObjects().keySet().stream().filter(name -> name.matches(pattern)).toList();
  }

  /** Restores to {@code cut}, and requires the tree and the verdicts that the source has there. */
  final EpochOrigin assertRestores(Target target, Cut.Target cut) {
    EpochOrigin origin = target.restore(cut);
    long timestamp = origin.getTimestamp();
    assertThat(target.listVerdicts()).isEqualTo(source.listVerdicts(timestamp));
    assertThat(target.reader.readTree(WHOLE_TREE))
        .isEqualTo(source.readTree(WHOLE_TREE.toBuilder().setTimestamp(timestamp).build()));
    return origin;
  }
}

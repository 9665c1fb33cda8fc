package io.nomadtree.simulator.deterministic;

import com.google.protobuf.ByteString;
import io.nomadtree.protocol.EpochOrigin;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.proto.EpochState;
import io.nomadtree.server.proto.StoredChunk;
import io.nomadtree.server.recovery.Salvage;
import io.nomadtree.server.recovery.SalvagePlan;
import io.nomadtree.server.recovery.TailReplayer;
import io.nomadtree.server.restore.ArchiveRestore;
import io.nomadtree.server.restore.BackupLoader;
import io.nomadtree.server.restore.Cut;
import io.nomadtree.server.restore.RestorePlan;
import io.nomadtree.server.restore.RestoreRequest;
import io.nomadtree.server.shard.Epochs;
import io.nomadtree.server.simulation.MemoryObjectStore;
import io.nomadtree.server.simulation.Simulation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Runs the production restore with a tail against a simulated cluster. */
final class TailOperator {
  /** What {@code cluster salvage} writes. */
  record Salvaged(SalvagePlan plan, BackupOperator.Backup backup, List<StoredChunk> tail) {}

  private final Simulation simulation;
  private final ArchiveOperator operator;
  private final Map<TransactionId, TailReplayer.Outcome> outcomesById = new HashMap<>();

  /** {@code store} has the archive, if there is one. */
  TailOperator(Simulation simulation, SimulatedCluster cluster, MemoryObjectStore store) {
    this.simulation = simulation;
    operator = new ArchiveOperator(simulation, cluster, store);
  }

  /** Halts the running nodes of {@code cluster}, and reads them. {@code base} can be null. */
  static Salvaged salvageCluster(SimulatedCluster cluster, BackupOperator.Backup base) {
    try {
      Salvage salvage = cluster.createSalvage();
      SalvagePlan plan = salvage.haltNodes();
      List<ByteString> pages = new ArrayList<>(base == null ? List.of() : base.pages());
      BackupOperator.Backup backup =
          base == null
              ? new BackupOperator.Backup(plan.getCut(), plan.getHorizon(), plan.getEpochs(), pages)
              : new BackupOperator.Backup(base.timestamp(), base.horizon(), base.epochs(), pages);
      for (SalvagePlan.Source source :
          base == null ? plan.sources() : List.<SalvagePlan.Source>of()) {
        salvage.readSnapshot(source, backup.timestamp(), pages::add);
      }
      salvage.readSettings(plan, /* includesRootState= */ base == null, pages::add);
      List<StoredChunk> tail = new ArrayList<>();
      salvage.readTail(plan, backup.timestamp(), tail::add);
      return new Salvaged(plan, backup, tail);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  Map<TransactionId, TailReplayer.Outcome> getOutcomes() {
    return outcomesById;
  }

  /** Loads the snapshot. The cluster then awaits the tail. */
  TailReplayer loadSnapshot(BackupOperator.Backup backup) {
    BackupLoader loader = operator.createLoader();
    loader.beginRestore(
        EpochState.newBuilder()
            .addAllOrigins(backup.epochs().getState().getOriginsList())
            .addOrigins(
                EpochOrigin.newBuilder()
                    .setEpoch(BackupLoader.createEpoch(simulation.getRandom()))
                    .setParentEpoch(backup.epochs().getCurrent())
                    .setTimestamp(backup.timestamp()))
            .build());
    backup.pages().forEach(page -> loader.getAwaiter().await(loader.sendPage(page)));
    return beginReplay(
        loader,
        backup.horizon(),
        backup.timestamp(),
        /* completeThrough= */ 0,
        List.of(),
        Set.of());
  }

  EpochOrigin restoreSalvage(Salvaged salvaged) {
    TailReplayer replayer = loadSnapshot(salvaged.backup);
    salvaged.tail.forEach(replayer::replayChunk);
    return openCluster(replayer);
  }

  EpochOrigin restoreArchive(Cut.Target target, Set<TransactionId> excludedIds) {
    return restoreArchive(
        new RestoreRequest(target, /* replaysTail= */ true, /* acceptsLoss= */ false), excludedIds);
  }

  EpochOrigin restoreArchive(RestoreRequest request, Set<TransactionId> excludedIds) {
    BackupLoader loader = operator.createLoader();
    ArchiveRestore restore = new ArchiveRestore(operator.getReader(), loader, request);
    RestorePlan plan = restore.sealArchive(restore.planRestore(simulation.getRandom()));
    restore.loadCut(plan, ArchiveRestore.DEFAULT_PAGE_BYTES);
    TailReplayer replayer =
        beginReplay(
            loader,
            plan.base().getHorizon(),
            plan.lostCeiling(),
            plan.getCompleteThrough(),
            plan.tail().laterOrigins(),
            excludedIds);
    plan.tail().readChunks(operator.getReader(), replayer::replayChunk);
    return openCluster(replayer);
  }

  private TailReplayer beginReplay(
      BackupLoader loader,
      long horizon,
      long lostCeiling,
      long completeThrough,
      List<EpochOrigin> laterOrigins,
      Set<TransactionId> excludedIds) {

    return TailReplayer.beginReplay(
        loader,
        horizon,
        lostCeiling,
        completeThrough,
        laterOrigins,
        excludedIds,
        (outcome, _, verdict) -> outcomesById.put(verdict.getTransaction(), outcome));
  }

  private static EpochOrigin openCluster(TailReplayer replayer) {
    replayer.openCluster();
    Epochs epochs = replayer.epochs();
    return epochs.getState().getOriginsList().getLast();
  }
}

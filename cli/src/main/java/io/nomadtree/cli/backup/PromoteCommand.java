package io.nomadtree.cli.backup;

import io.nomadtree.server.restore.ArchiveReader;
import io.nomadtree.server.restore.ArchiveRestore;
import io.nomadtree.server.restore.BackupLoader;
import io.nomadtree.server.restore.RestorePlan;
import io.nomadtree.server.shard.Epochs;
import java.io.IOException;
import picocli.CommandLine.Command;

/** {@code nomadtree cluster promote}. */
@Command(
    name = "promote",
    description = "Seal the archive, which stops its cluster for good, and let the standby serve.")
public final class PromoteCommand extends StandbyCommandBase {
  @Override
  boolean promotesStandby() {
    return true;
  }

  @Override
  void run(ArchiveReader reader, ClusterConnection cluster) throws IOException {
    BackupLoader loader = createLoader(cluster);
    RestorePlan plan = openStandby(reader, loader).promote();
    printLine("Loaded the archive up to timestamp " + plan.cut().formatTimestamp());
    ArchiveRestore restore = new ArchiveRestore(reader, loader, /* isTest= */ false);
    TailOptions.Tail tail = consumer -> restore.readTail(plan).forEachRemaining(consumer);
    TailOptions replay = new TailOptions(spec);
    long ceiling = Math.max(plan.lostCeiling(), replay.checkTail(tail, plan.cut().timestamp()));
    Epochs epochs = replay.finishRestore(loader, plan.base().getHorizon(), ceiling, tail);
    printLine(
        "Promoted as epoch %d. Devices resend their later work when they sync."
            .formatted(epochs.getCurrent()));
  }
}

package io.nomadtree.cli.backup;

import io.nomadtree.server.objectstore.ObjectStoreLocation;
import io.nomadtree.server.restore.ArchiveReader;
import io.nomadtree.server.restore.BackupLoader;
import io.nomadtree.server.restore.RestorePlan;
import io.nomadtree.server.shard.Epochs;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicBoolean;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code nomadtree cluster promote}. */
@Command(
    name = "promote",
    description = "Seal the archive, which stops its cluster for good, and let the standby serve.")
public final class PromoteCommand extends StandbyCommandBase {
  @Mixin
  @SuppressWarnings("NullAway.Init")
  private LossOptions loss;

  @Override
  void run(ArchiveReader reader, ObjectStoreLocation location, ClusterConnection cluster)
      throws IOException, InterruptedException {
    BackupLoader loader = cluster.createLoader();
    AttachmentBackup attachments = new AttachmentBackup(spec.commandLine(), loss.acceptsLoss());
    AtomicBoolean isVerified = new AtomicBoolean();
    RestorePlan plan =
        openStandby(reader, loader)
            .promote(
                loss.acceptsLoss(),
                () -> isVerified.set(attachments.verifyUnlessLossIsAccepted(reader.store())));
    printLine("Loaded the archive up to timestamp " + plan.cut().formatTimestamp());
    Epochs epochs = new TailOptions(spec).finishRestore(loader, reader, plan);
    loss.printLosses(plan.losses());

    printLine(
        "Promoted as epoch %d. Devices resend their later work when they sync."
            .formatted(epochs.getCurrent()));
    attachments.restore(reader.store(), location, cluster, epochs.getCurrent(), isVerified.get());
  }
}

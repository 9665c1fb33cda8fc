package io.nomadtree.cli.backup;

import io.nomadtree.core.Timestamps;
import io.nomadtree.server.backup.BackupFormat;
import io.nomadtree.server.recovery.Salvage;
import io.nomadtree.server.recovery.SalvagePlan;
import java.io.IOException;
import java.nio.file.Path;

/** Writes what a salvage reads as a backup with a tail. For one use. */
record SalvageWriter(
    Salvage salvage, SalvagePlan plan, BackupDirectory directory, TaskGroup tasks) {
  private static final String TAIL_FILE_NAME = "tail.pages";

  /** Takes the snapshot from the replicas. */
  Manifest writeSnapshot() throws IOException, InterruptedException {
    long cut = plan.getCut();
    for (SalvagePlan.Source source : plan.sources()) {
      tasks.addTask(
          () -> {
            BackupDirectory.PageStream pages = directory.openStream("snapshot");
            salvage.readSnapshot(source, cut, pages::appendPage);
            pages.finishFile();
          });
    }
    tasks.awaitTasks();
    writeSettings(/* includesRootState= */ true);
    return directory.writeManifest(
        Manifest.create(cut, plan.toInstant(cut), plan.getHorizon(), plan.getEpochs()),
        writeTail(cut));
  }

  /** Takes the snapshot from the backup in {@code baseDirectory}. */
  Manifest writeOnBase(Manifest base, Path baseDirectory) throws IOException, InterruptedException {
    for (PageFile file : base.files()) {
      tasks.addTask(() -> directory.copyFile(file, baseDirectory));
    }
    tasks.awaitTasks();
    writeSettings(/* includesRootState= */ false);
    return directory.writeManifest(
        base.toSalvageHeader(), writeTail(Timestamps.parse(base.timestamp())));
  }

  private void writeSettings(boolean includesRootState) throws IOException {
    BackupDirectory.PageStream pages = directory.openStream("settings");
    salvage.readSettings(plan, includesRootState, pages::appendPage);
    pages.finishFile();
  }

  private PageFile writeTail(long cut) throws IOException {
    try (PageFile.Writer file = directory.createFile(TAIL_FILE_NAME)) {
      salvage.readTail(plan, cut, chunk -> file.appendPage(BackupFormat.encodeChunkPage(chunk)));
      return file.finishFile();
    }
  }
}

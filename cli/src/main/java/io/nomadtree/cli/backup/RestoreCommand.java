package io.nomadtree.cli.backup;

import io.nomadtree.cli.ConnectionOptions;
import io.nomadtree.cli.erasure.ErasuresCommand;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Timestamps;
import io.nomadtree.server.archive.ArchiveNames;
import io.nomadtree.server.backup.BackupFormat;
import io.nomadtree.server.objectstore.DirectoryObjectStore;
import io.nomadtree.server.objectstore.ObjectStore;
import io.nomadtree.server.objectstore.ObjectStoreLocation;
import io.nomadtree.server.restore.ArchiveReader;
import io.nomadtree.server.restore.ArchiveRestore;
import io.nomadtree.server.restore.Awaiter;
import io.nomadtree.server.restore.BackupLoader;
import io.nomadtree.server.restore.Cut;
import io.nomadtree.server.restore.RestorePlan;
import io.nomadtree.server.restore.RestoreRequest;
import io.nomadtree.server.runtime.NativeLibraries;
import io.nomadtree.server.shard.Epochs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code nomadtree restore}. */
@Command(
    name = "restore",
    description =
        "Load an archive or a backup into a new cluster that was created with --for-restore.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
public final class RestoreCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private ConnectionOptions connection;
  @Mixin private TransferOptions transfer;
  @Mixin private ArchiveSourceOptions archive;
  @Mixin private TailOptions tailOptions;
  @Mixin private LossOptions loss;

  @Parameters(
      paramLabel = "SOURCE",
      description =
          "An archive's directory or s3://BUCKET/PREFIX, or the directory that 'nomadtree backup'"
              + " wrote.")
  private String source;

  @Option(
      names = "--at",
      paramLabel = "TIME",
      description =
          "Restore the archive up to this ISO 8601 instant or timestamp (default: its latest cut).")
  private @Nullable String at;

  @Option(
      names = "--erasures",
      paramLabel = "FILE",
      description =
          "Repeat the erasures that 'nomadtree erasures export' has written. An archive has its own.")
  private @Nullable Path erasuresFile;

  @Option(names = "--test", description = "Do not seal the archive, so that its cluster goes on.")
  private boolean isTest;

  @Option(
      names = "--verify-only",
      description = "Only check that the source is complete and intact. Needs no cluster.")
  private boolean isVerifyOnly;

  @Override
  public Integer call() throws IOException, InterruptedException {
    NativeLibraries.loadZstd();
    int parallelism =
        transfer.getParallelism(isVerifyOnly ? 0 : connection.resolve().urls().size());
    ObjectStoreLocation location = archive.createLocation(source);
    if (location.isS3() || isArchiveDirectory(Path.of(source))) {
      restoreArchive(location, parallelism);
    } else if (at != null) {
      throw new ParameterException(
          spec.commandLine(), "--at needs an archive, and " + source + " is none");
    } else {
      restoreBackup(Path.of(source), parallelism);
    }
    return ExitCode.OK;
  }

  private void restoreArchive(ObjectStoreLocation location, int parallelism)
      throws IOException, InterruptedException {
    boolean replaysTail = at == null || tailOptions.isReplayRequested();
    RestoreRequest request = new RestoreRequest(parseTarget(), replaysTail, loss.acceptsLoss());
    var _ = tailOptions.parseExcludedIds(); // A mistake must show before the long check.

    try (ObjectStore store = archive.openStore(location, connection)) {
      ArchiveReader reader = archive.createReader(store, parallelism);
      if (isVerifyOnly) {
        RestorePlan plan = ArchiveRestore.verifyArchive(reader, request);
        tailOptions.checkTail(reader, plan);
        printPlan(reader, plan, replaysTail);
        loss.printLosses(plan.losses());
        createAttachmentBackup().verify(store);
        return;
      }
      try (ClusterConnection cluster = new ClusterConnection(connection, parallelism)) {
        BackupLoader loader = createLoader(cluster);
        ArchiveRestore restore = new ArchiveRestore(reader, loader, request);
        RestorePlan checked = restore.planRestore(new SecureRandom());
        tailOptions.checkTail(reader, checked);
        boolean isVerified = createAttachmentBackup().verifyUnlessLossIsAccepted(store);
        RestorePlan plan = isTest ? checked : restore.sealArchive(checked);
        printPlan(reader, plan, replaysTail);
        restore.loadCut(plan, ArchiveRestore.DEFAULT_PAGE_BYTES);
        Epochs epochs = tailOptions.finishRestore(loader, reader, plan);
        loss.printLosses(plan.losses());
        printEpoch(epochs);

        if (!plan.isLatest()) {
          printLine(
              replaysTail
                  ? "The indexes and feed consumers are those of the cut."
                  : "No device holds the rules, imports and JSON transactions since the cut.");
        }
        createAttachmentBackup().restore(store, location, cluster, epochs.getCurrent(), isVerified);
      }
    }
  }

  private void restoreBackup(Path directory, int parallelism)
      throws IOException, InterruptedException {
    try (TaskGroup tasks = new TaskGroup(parallelism);
        ObjectStore objects = new DirectoryObjectStore(directory)) {
      // A cluster accepts only one backup, so a damaged one is refused before the restore begins.
      Manifest manifest = Manifest.read(directory);
      manifest.files().forEach(file -> tasks.addTask(() -> file.verifyContent(directory)));
      tasks.awaitTasks();
      PageFile tailFile = manifest.tail();
      TailOptions.Tail tail = TailOptions.Tail.EMPTY;
      if (tailFile != null) {
        tailFile.verifyContent(directory);
        tail =
            consumer ->
                tailFile.readPages(
                    directory, page -> consumer.accept(BackupFormat.decodeChunkPage(page)));
      }
      long ceiling = tailOptions.checkTail(tail, Timestamps.parse(manifest.timestamp()));
      List<String> losses = manifest.findLosses(directory);
      loss.checkLosses(losses);
      printLine("Verified " + manifest.formatSummary());
      loss.printLosses(losses);
      if (isVerifyOnly) {
        createAttachmentBackup().verify(objects);
        return;
      }
      boolean isVerified = createAttachmentBackup().verifyUnlessLossIsAccepted(objects);
      try (ClusterConnection cluster = new ClusterConnection(connection, parallelism)) {
        BackupLoader loader = createLoader(cluster);
        loader.requireClusterVersion(manifest.findClusterVersion());
        loader.beginRestore(manifest.proposeState(BackupLoader.createEpoch(new SecureRandom())));
        for (PageFile file : manifest.files()) {
          tasks.addTask(
              () ->
                  file.readPages(directory, page -> Awaiter.BLOCKING.await(loader.sendPage(page))));
        }
        tasks.awaitTasks();
        Epochs epochs =
            tailOptions.finishRestore(
                loader,
                Timestamps.parse(manifest.horizon()),
                ceiling,
                /* completeThrough= */ 0,
                List.of(),
                tail);
        printEpoch(epochs);

        printLine(
            tailFile != null
                ? "No device holds the imports and JSON transactions that the lost replicas had. Repeat them."
                : "No device holds the revocations, token endings, rules, imports and JSON transactions"
                    + " since the backup. Repeat them.");
        if (erasuresFile == null) {
          printLine(
              "Without --erasures, the values that were erased since the backup are back. Repeat those erasures.");
        }
        createAttachmentBackup()
            .restore(
                objects,
                ObjectStoreLocation.ofDirectory(directory),
                cluster,
                epochs.getCurrent(),
                isVerified);
      }
    }
  }

  private AttachmentBackup createAttachmentBackup() {
    return new AttachmentBackup(spec.commandLine(), loss.acceptsLoss());
  }

  private BackupLoader createLoader(ClusterConnection cluster) throws IOException {
    BackupLoader loader = cluster.createLoader();
    if (erasuresFile != null) {
      ErasuresCommand.readExport(erasuresFile).forEach(loader::addErasure);
    }
    return loader;
  }

  static boolean isArchiveDirectory(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      return false;
    }
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.anyMatch(
          entry -> ArchiveNames.parseEpochDirectory(entry.getFileName() + "/").isPresent());
    }
  }

  private Cut.Target parseTarget() {
    if (at == null) {
      return Cut.Target.LATEST;
    }
    try {
      return at.contains(":")
          ? Cut.Target.ofTime(Instant.parse(at))
          : Cut.Target.ofTimestamp(Timestamps.parse(at));
    } catch (DateTimeException | ArithmeticException | NomadtreeException e) {
      throw new ParameterException(
          spec.commandLine(),
          "--at %s is neither 16 hexadecimal digits nor an instant such as 2027-01-07T09:30:00+01:00"
              .formatted(at),
          e);
    }
  }

  private void printPlan(ArchiveReader reader, RestorePlan plan, boolean replaysTail) {
    printLine(
        "Verified the archive up to timestamp %s: %d pages of a base backup, %d segments"
            .formatted(
                plan.cut().formatTimestamp(), plan.base().getPageIdsCount(), plan.countSegments()));
    if (!replaysTail) {
      ArchiveRestore.describeTail(reader, plan)
          .ifPresent(tail -> printLine("Left out: " + tail + "."));
    }
  }

  private void printEpoch(Epochs epochs) {
    printLine(
        "Restored as epoch %d. Devices resend their later work when they sync."
            .formatted(epochs.getCurrent()));
  }

  private void printLine(String line) {
    spec.commandLine().getOut().println(line);
  }
}

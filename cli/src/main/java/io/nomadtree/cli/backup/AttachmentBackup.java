package io.nomadtree.cli.backup;

import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.archive.ArchiveNames;
import io.nomadtree.server.attachment.AttachmentCopier;
import io.nomadtree.server.attachment.UploadName;
import io.nomadtree.server.objectstore.DirectoryObjectStore;
import io.nomadtree.server.objectstore.ObjectStore;
import io.nomadtree.server.objectstore.ObjectStoreLocation;
import io.nomadtree.server.restore.Awaiter;
import io.nomadtree.server.runtime.Failures;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import picocli.CommandLine;

/**
 * The attachments' part in a backup or restore. A damaged attachment is reported, and stops none of
 * the others.
 *
 * @param acceptsLoss whether a damaged attachment is a line {@code Lost:}, instead of an error
 */
record AttachmentBackup(CommandLine command, boolean acceptsLoss) {
  private static final Duration HEADER_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  AttachmentBackup(CommandLine command) {
    this(command, /* acceptsLoss= */ false);
  }

  /** Returns a phrase for each part of the attachments that it could not copy. */
  List<String> backUp(ObjectStore source, Path directory) {
    Queue<String> losses = new ConcurrentLinkedQueue<>();
    AttachmentCopier copier = new AttachmentCopier(damage -> losses.add(Failures.describe(damage)));
    try (ObjectStore target = new DirectoryObjectStore(directory)) {
      printCount("Copied", copier.copyAll(source, target));
    } catch (NomadtreeException e) {
      if (!e.isTransient()) {
        throw e;
      }
      losses.add("the copy of the attachments has ended early: " + e.getMessage());
    }
    return List.copyOf(losses);
  }

  /** Throws if any attachment is damaged. */
  void verify(ObjectStore source) {
    AttachmentCopier copier = createCopier();
    printCount("Verified", copier.verifyAll(source));
    checkIntact(copier, "; --accept-loss goes on without them");
  }

  /**
   * Call it before anything irreversible. Returns false if it has left the check to {@link
   * #restore}, because no result would stop the restore.
   */
  boolean verifyUnlessLossIsAccepted(ObjectStore source) {
    if (!acceptsLoss && hasAttachments(source)) {
      printLine(
          "All else is complete. Checking the attachments; --accept-loss does that only once the cluster serves.");
      verify(source);
    }
    return !acceptsLoss;
  }

  /** Throws if any attachment is damaged, after it has copied the others. */
  long copy(ObjectStore source, ClusterConnection cluster) {
    AttachmentCopier copier = createCopier();
    long count = copier.copyAll(source, new ClusterObjects(cluster));
    checkIntact(copier, "");
    return count;
  }

  /** Call it once the cluster serves, so that devices do not wait for the copy. */
  void restore(
      ObjectStore source,
      ObjectStoreLocation location,
      ClusterConnection cluster,
      int epoch,
      boolean isVerified)
      throws IOException, InterruptedException {
    if (!hasAttachments(source)) {
      return;
    }
    String hint = "'nomadtree attachments copy " + location.location() + "'";
    if (cluster.createServer().getStatus().getArchiveLocation().isEmpty()) {
      command
          .getErr()
          .println(
              "warning: the cluster has no archive, so it lacks the attachments; set one, and run "
                  + hint);
    } else if (!isArchiveOf(source, epoch)) {

      printLine("Copying the attachments. If that is interrupted, run " + hint);
      try {
        printCount("Copied", copy(source, cluster));
      } catch (NomadtreeException e) {
        throw new IOException("the cluster serves, but lacks attachments: " + e.getMessage(), e);
      }
    } else if (!isVerified) {
      printLine("The cluster serves. Checking the attachments.");
      AttachmentCopier copier = createCopier();
      printCount("Verified", copier.verifyAll(source));
      checkIntact(copier, "; the cluster serves without them");
    }
  }

  /**
   * Two stores can have the same location, on different servers. The restored cluster writes the
   * header of its epoch only to its own. If that comes late, the copy skips all attachments.
   */
  private static boolean isArchiveOf(ObjectStore source, int epoch) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + HEADER_TIMEOUT.toNanos();
    while (Awaiter.BLOCKING.await(source.getObject(ArchiveNames.getHeaderName(epoch))).isEmpty()) {
      if (System.nanoTime() - deadlineNanos >= 0) {
        return false;
      }
      Thread.sleep(POLL_INTERVAL);
    }
    return true;
  }

  private static boolean hasAttachments(ObjectStore source) {
    return Stream.of(UploadName.DIRECTORY, UploadName.RECEIPT_DIRECTORY)
        .anyMatch(directory -> !Awaiter.BLOCKING.await(source.listDirectory(directory)).isEmpty());
  }

  private void printLine(String line) {
    command.getOut().println(line);
    command.getOut().flush();
  }

  private AttachmentCopier createCopier() {
    return new AttachmentCopier(
        acceptsLoss
            ? damage -> command.getOut().println("Lost: " + damage.getMessage() + ".")
            : damage -> command.getErr().println("warning: " + damage.getMessage()));
  }

  private void checkIntact(AttachmentCopier copier, String hint) {
    if (copier.getDamagedCount() > 0 && !acceptsLoss) {
      throw new NomadtreeException(
          ErrorCode.MALFORMED, "damaged attachments: " + copier.getDamagedCount() + hint);
    }
  }

  private void printCount(String verb, long count) {
    if (count > 0) {
      command.getOut().println(verb + " attachments: " + count);
    }
  }
}

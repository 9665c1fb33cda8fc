package io.nomadtree.cli.backup;

import io.nomadtree.core.NomadtreeException;
import io.nomadtree.server.attachment.AttachmentCopier;
import io.nomadtree.server.attachment.UploadName;
import io.nomadtree.server.objectstore.DirectoryObjectStore;
import io.nomadtree.server.objectstore.ObjectStore;
import io.nomadtree.server.objectstore.ObjectStoreLocation;
import io.nomadtree.server.restore.Awaiter;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine;

/**
 * The attachments' part in a backup or restore. A damaged attachment gets a warning, and stops
 * neither the others nor the tree.
 */
record AttachmentBackup(CommandLine command) {
  void backUp(ClusterConnection cluster, Path directory) {
    try (ObjectStore target = new DirectoryObjectStore(directory)) {
      printCount("Copied", createCopier().copyAll(new ClusterObjects(cluster), target));
    }
  }

  /** Throws if any attachment is damaged. */
  void verify(ObjectStore source) throws IOException {
    AttachmentCopier copier = createCopier();
    printCount("Verified", copier.verifyAll(source));
    checkIntact(copier);
  }

  /** Throws if any attachment is damaged, after it has copied the others. */
  long copy(ObjectStore source, ClusterConnection cluster) throws IOException {
    AttachmentCopier copier = createCopier();
    long count = copier.copyAll(source, new ClusterObjects(cluster));
    checkIntact(copier);
    return count;
  }

  /** Call it once the cluster serves, so that devices do not wait for the copy. */
  void restore(ObjectStore source, ObjectStoreLocation location, ClusterConnection cluster)
      throws IOException {
    if (Awaiter.BLOCKING.await(source.listDirectory(UploadName.DIRECTORY)).isEmpty()) {
      return;
    }
    String hint = "'nomadtree attachments copy " + location.location() + "'";
    String target = cluster.createServer().getStatus().getArchiveLocation();
    if (target.isEmpty()) {
      command
          .getErr()
          .println(
              "warning: the cluster has no archive, so it lacks the attachments; set one, and run "
                  + hint);
    } else if (!target.equals(
        location.isS3()
            ? location.location()
            : Path.of(location.location()).toAbsolutePath().normalize().toString())) {
      command.getOut().println("Copying the attachments. If that is interrupted, run " + hint);
      command.getOut().flush();
      try {
        printCount("Copied", copy(source, cluster));
      } catch (NomadtreeException e) {
        throw new IOException("the cluster serves, but lacks attachments: " + e.getMessage(), e);
      }
    }
  }

  private AttachmentCopier createCopier() {
    return new AttachmentCopier(
        damage -> command.getErr().println("warning: " + damage.getMessage()));
  }

  private static void checkIntact(AttachmentCopier copier) throws IOException {
    if (copier.getDamagedCount() > 0) {
      throw new IOException("damaged attachments: " + copier.getDamagedCount());
    }
  }

  private void printCount(String verb, long count) {
    if (count > 0) {
      command.getOut().println(verb + " attachments: " + count);
    }
  }
}

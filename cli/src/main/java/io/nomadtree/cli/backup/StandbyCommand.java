package io.nomadtree.cli.backup;

import io.nomadtree.core.NomadtreeException;
import io.nomadtree.server.objectstore.ObjectStoreLocation;
import io.nomadtree.server.restore.ArchiveReader;
import io.nomadtree.server.restore.Standby;
import java.time.Duration;
import picocli.CommandLine.Command;

/** {@code nomadtree cluster standby}. */
@Command(
    name = "standby",
    description =
        "Make a cluster that was created with --for-restore follow an archive, until it is promoted.")
public final class StandbyCommand extends StandbyCommandBase {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(5);
  private static final Duration REPORT_INTERVAL = Duration.ofSeconds(10);

  @Override
  void run(ArchiveReader reader, ObjectStoreLocation location, ClusterConnection cluster)
      throws InterruptedException {
    while (true) {
      try {
        follow(openStandby(reader, cluster.createLoader()));
        printLine("A promotion has sealed the archive.");
        return;
      } catch (NomadtreeException e) {
        if (!e.isTransient()) {
          throw e;
        }
        spec.commandLine().getErr().println("nomadtree: still retrying: " + e.getMessage());
        Thread.sleep(RETRY_DELAY);
      }
    }
  }

  private void follow(Standby standby) throws InterruptedException {
    long reportNanos = System.nanoTime();
    while (standby.advance()) {
      if (System.nanoTime() - reportNanos >= 0) {
        reportNanos = System.nanoTime() + REPORT_INTERVAL.toNanos();
        printLine(
            "The standby has the archive up to timestamp " + standby.getCut().formatTimestamp());
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }
}

package io.nomadtree.integration.device;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.integration.commands.CommandResult;
import io.nomadtree.server.cluster.ClusterOrigin;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/**
 * Commit 6f69a246 wrote this backup after a restore. A resent order and a resent retry wait with
 * their receipts, each for 5 of credit. One takes 1 of the stock, and the other adds 1 to the
 * visits. The office had later set those fields to 40 and 100, and its resend has committed.
 */
final class ReleasedWaitingWorkTest extends RestoreTestBase {
  @Test
  void storedReceiptsAndFirstCommitsKeepTheirOrder() throws Exception {
    Path backup = FormatFixtures.extract("waiting-work-4", directory.resolve("backup"));
    startCluster(createLayout(1, 2), new ClusterOrigin(true, null));
    runRestore(backup).assertSuccess();
    JsonDevice office = openDevice("office");
    office.commit("{'op':'add','node':'/acme','field':'credit','delta':10}");

    assertThat(runBulkAction("retry")).contains("Resolved: 0. Still in the inbox: 2.");
    assertThat(runBulkAction("skip")).contains("Resolved: 2.");

    office.sync();
    assertThat(office.read("/acme").get("fields"))
        .isEqualTo(JsonDevice.parse("{\"credit\":0,\"stock\":40,\"visits\":100}"));
  }

  private String runBulkAction(String action) {
    return CommandResult.runCommand(
            "transactions", "bulk", action, "--reason", "BASE_LOST", "--cluster", clusterDirectory)
        .output();
  }
}

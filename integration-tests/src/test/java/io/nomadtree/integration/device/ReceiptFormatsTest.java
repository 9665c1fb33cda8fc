package io.nomadtree.integration.device;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.Device;
import io.nomadtree.client.connection.ClientOptions;
import io.nomadtree.integration.commands.CommandResult;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.cluster.ClusterOrigin;
import io.nomadtree.server.cluster.JsonClient;
import io.nomadtree.server.cluster.LocalCluster;
import io.nomadtree.server.cluster.LocalClusterOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Today's code reads data directory 5, backup 4 and device store 3, which have receipts. All three
 * are from one history: "rep" adds 1 to a total and has an edit refused, and the office creates a
 * consumer, sets rules and revokes "stolen". After the backup, "rep" commits an addition of 10 and
 * queues one of 100. The directory is that of a killed node. The fixtures are never regenerated.
 */
class ReceiptFormatsTest {
  @TempDir Path directory;

  @Test
  void dataDirectoryAndDeviceStoreKeepTheirWork() throws Exception {
    Path clusterDirectory = FormatFixtures.extractCluster(5, directory.resolve("cluster"));
    try (LocalCluster cluster =
        LocalCluster.start(clusterDirectory, LocalClusterOptions.createDefault())) {
      assertContent(cluster, clusterDirectory, "11");
    }
  }

  @Test
  void deviceStoreCompletesTheBackup() throws Exception {
    Path backup = FormatFixtures.extract("backup-4", directory.resolve("backup"));
    Path clusterDirectory = directory.resolve("cluster");
    try (LocalCluster cluster =
        LocalCluster.start(
            clusterDirectory, RestoreTestBase.createLayout(1, 2), new ClusterOrigin(true, null))) {
      CommandResult.runCommand("restore", backup, "--cluster", clusterDirectory).assertSuccess();
      assertContent(cluster, clusterDirectory, "1");
    }
  }

  private void assertContent(LocalCluster cluster, Path clusterDirectory, String storedTotal)
      throws Exception {
    assertThat(CommandResult.runCommand("rules", "show", "--cluster", clusterDirectory).output())
        .contains("/acme");
    String cursor =
        new JsonClient(cluster.getEndpoint())
            .get("/v1/consumers", Map.of())
            .at("/consumers/0/cursor")
            .asText();
    String feed =
        CommandResult.runCommand("feed", "--cursor", cursor, "--cluster", clusterDirectory)
            .output();
    assertThat(
            feed.lines().map(line -> JsonDevice.parse(line).at("/effects/0/op").asText()).toList())
        .containsSequence("add", "set")
        .doesNotContain("insert");
    try (JsonDevice stolen = openDevice(cluster, "stolen")) {
      assertThat(stolen.send("{'command':'sync'}").at("/error/code").asText())
          .isEqualTo("DEVICE_REVOKED");
    }

    FormatFixtures.extract("device-store-3", directory.resolve("rep"));
    try (JsonDevice rep = openDevice(cluster, "rep")) {
      assertThat(rep.getField("/acme", "total")).isEqualTo("111");
      assertThat(rep.readAt("/acme", "latest").at("/fields/total").asText()).isEqualTo(storedTotal);

      rep.syncCommit();

      assertThat(rep.readAt("/acme", "latest").get("fields"))
          .isEqualTo(JsonDevice.parse("{\"phone\":\"office\",\"total\":111}"));
      assertThat(rep.device().getRefusals()).hasSize(1);
    }
  }

  private JsonDevice openDevice(LocalCluster cluster, String subject) {
    Principal principal = new Principal(subject, false, List.of(), List.of("/"), List.of());
    String token = cluster.getTokenIssuer().issueToken(principal, Duration.ofHours(1));
    return new JsonDevice(
        Device.open(directory.resolve(subject), ClientOptions.of(cluster.getUrls(), token)), "");
  }
}

package io.nomadtree.integration.office;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.server.cluster.LocalCluster;
import io.nomadtree.server.cluster.LocalClusterOptions;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class PrunedConsumerTest {
  @Test
  void createsNoConsumerBelowTheHorizon(@TempDir Path directory) throws Exception {
    LocalClusterOptions options =
        LocalClusterOptions.createDefault().withNodeCount(1).withRetention(Duration.ofSeconds(1));
    try (LocalCluster cluster = LocalCluster.start(directory, options)) {
      ApiCaller admin = new ApiCaller(cluster.getUrl(1), cluster.getAdministratorToken(), "");
      String from = admin.commit("{'op':'insert','parent':'/'}");
      OfficeTestBase.waitUntil(
          () -> admin.get("/v1/history?node=/").path("horizon").asText("").compareTo(from) > 0);

      OfficeTestBase.assertFails(
          () -> admin.post("/v1/consumers/create", "{'name':'erp','from':'" + from + "'}"),
          "HISTORY_PRUNED");

      assertThat(admin.get("/v1/consumers").get("consumers")).isEmpty();
    }
  }
}

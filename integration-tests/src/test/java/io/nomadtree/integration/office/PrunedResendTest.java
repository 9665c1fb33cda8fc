package io.nomadtree.integration.office;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.server.cluster.LocalCluster;
import io.nomadtree.server.cluster.LocalClusterOptions;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class PrunedResendTest {
  private static final String ORDER =
      "{'op':'ensure','parent':'/','name':'orders'},{'op':'add','node':'/orders','field':'count','delta':1},"
          + "{'op':'insert','parent':'/orders','name':'4711','as':'order'}";

  @Test
  void returnsTheSameNodesAfterTheOperationsArePruned(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster =
        LocalCluster.start(
            directory,
            LocalClusterOptions.createDefault()
                .withNodeCount(1)
                .withRetention(Duration.ofSeconds(3)))) {
      ApiCaller admin = new ApiCaller(cluster.getUrl(1), cluster.getAdministratorToken(), "");
      JsonNode first = admin.transact("order", ORDER);
      String id = first.get("transaction").textValue();

      OfficeTestBase.waitUntil(
          () -> {
            admin.commit("{'op':'insert','parent':'/'}");
            return admin.get("/v1/transactions?id=%s", id).at("/transactions/0/effects").isEmpty();
          });

      assertThat(first.get("nodes")).hasSize(1);
      assertThat(admin.transact("order", ORDER)).isEqualTo(first);
    }
  }
}

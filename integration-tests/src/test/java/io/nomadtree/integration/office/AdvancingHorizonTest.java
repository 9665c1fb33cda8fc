package io.nomadtree.integration.office;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.server.cluster.LocalCluster;
import io.nomadtree.server.cluster.LocalClusterOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A read that outlasts the interval at which the retention horizon advances. */
@Timeout(300)
class AdvancingHorizonTest {
  @Test
  void slowHistoryReadCompletes(@TempDir Path directory) throws Exception {
    LocalClusterOptions options =
        LargeDataTestBase.createOptions(1024)
            .withNodeCount(1)
            .withRetention(Duration.ofSeconds(20));
    try (LocalCluster cluster = LocalCluster.start(directory, options)) {
      ApiCaller admin = new ApiCaller(cluster.getUrl(1), cluster.getAdministratorToken(), "/stock");
      admin.commit("{'op':'insert','parent':'/','name':'stock'}");
      OfficeTestBase.waitUntil(() -> admin.get("/v1/history?node=/").hasNonNull("horizon"));
      for (int index = 0; index < 10; index++) {
        admin.commit(
            IntStream.range(0, 4000)
                .mapToObj(AdvancingHorizonTest::formatAdd)
                .toArray(String[]::new));
      }
      String newest = "";
      for (int index = 0; index < 100; index++) {
        newest = admin.commit(formatAdd(0));
      }

      assertThat(admin.get("/v1/history?node=~").at("/versions/0/timestamp").asText())
          .isEqualTo(newest);
    }
  }

  @Test
  void filteredHistoryKeepsItsNextPage(@TempDir Path directory) throws Exception {
    LocalClusterOptions options =
        LocalClusterOptions.createDefault().withNodeCount(1).withRetention(Duration.ofSeconds(5));
    try (LocalCluster cluster = LocalCluster.start(directory, options)) {
      ApiCaller admin = new ApiCaller(cluster.getUrl(1), cluster.getAdministratorToken(), "/stock");
      admin.commit("{'op':'insert','parent':'/','name':'stock'}");
      admin.commit(formatAdd(0));
      admin.commit(formatAdd(0));
      String nextTo = admin.get("/v1/history?node=~&field=0&limit=1").get("nextTo").asText();

      Thread.sleep(8000);

      assertThat(admin.get("/v1/history?node=~&field=0&to=%s", nextTo).get("horizon").asText())
          .isLessThanOrEqualTo(nextTo);
    }
  }

  @Test
  void diffFromTimestampZeroKeepsItsNextPage(@TempDir Path directory) throws Exception {
    LocalClusterOptions options =
        LocalClusterOptions.createDefault().withNodeCount(1).withRetention(Duration.ofSeconds(5));
    try (LocalCluster cluster = LocalCluster.start(directory, options)) {
      ApiCaller admin = new ApiCaller(cluster.getUrl(1), cluster.getAdministratorToken(), "/stock");
      admin.commit("{'op':'insert','parent':'/','name':'stock'}", "{'op':'insert','parent':'~'}");
      String request = "/v1/diff?path=~&from=0000000000000000&limit=1";
      JsonNode first = admin.get(request);

      Thread.sleep(8000);

      JsonNode second =
          admin.get(
              request + "&to=%s&after=%s",
              first.get("to").asText(),
              first.get("nextAfter").asText());
      assertThat(second.get("changes")).hasSize(1);
    }
  }

  private static String formatAdd(int field) {
    return "{'op':'add','node':'~','field':'%d','delta':1}".formatted(field);
  }
}

package io.nomadtree.integration.device;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.server.auth.Principal;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The metrics of the shared cluster follow what its devices do. */
class MetricsTest extends ClusterTestBase {
  private static final String COMMITTED = "nomadtree_verdicts_total{status=\"committed\"}";
  private static final String REFUSED = "nomadtree_verdicts_total{status=\"refused\"}";

  @Test
  void countsVerdictsAndDownloads() throws Exception {
    Map<String, Double> before = scrapeCluster();

    office.commit("{'op':'set','node':'~/west/acme','field':'phone','value':'2'}");
    rep.transact("{'op':'set','node':'~/west/acme','field':'phone','value':'3'}");
    rep.transact("{'op':'add','node':'~/west/acme','field':'total','delta':1}");
    rep.sync();

    Map<String, Double> after = scrapeCluster();
    assertThat(after.get(COMMITTED) - before.get(COMMITTED)).isEqualTo(2);
    assertThat(after.get(REFUSED) - before.get(REFUSED)).isEqualTo(1);
    for (String series :
        List.of(
            "nomadtree_download_bytes_total",
            "nomadtree_syncs_total{outcome=\"completed\"}",
            "nomadtree_sync_latency_seconds_count",
            "nomadtree_verdict_latency_seconds_count")) {
      assertThat(after.get(series)).as(series).isGreaterThan(before.get(series));
    }
    assertThat(after).containsEntry("nomadtree_shard_leader{shard=\"1\"}", 1.0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"alerts.yml", "grafana-dashboard.json"})
  void exportsEveryMetricThatADeploymentFileUses(String fileName) throws Exception {
    String exposition = requestMetrics(1, issueToken("metrics")).body();
    // A timestamp has no series before its first event.
    assertThat(
            Pattern.compile("\\b(nomadtree|jvm)_\\w+")
                .matcher(Files.readString(Path.of("../deploy", fileName)))
                .results()
                .map(match -> match.group())
                .filter(name -> !name.endsWith("_timestamp_seconds")))
        .isNotEmpty()
        .allSatisfy(name -> assertThat(exposition).containsPattern("\n" + name + "[ {]"));
  }

  @Test
  void refusesOtherTokens() throws Exception {
    assertThat(requestMetrics(1, issueToken("rep")).statusCode()).isEqualTo(403);
    assertThat(requestMetrics(1, "invalid").statusCode()).isEqualTo(401);
  }

  /** Returns the sum of each series over all nodes. */
  private static Map<String, Double> scrapeCluster() throws Exception {
    Map<String, Double> sums = new HashMap<>();
    for (int nodeId : shared.cluster().getNodeIds()) {
      for (String line :
          requestMetrics(nodeId, shared.cluster().getAdministratorToken())
              .body()
              .lines()
              .toList()) {
        if (line.startsWith("nomadtree_")) {
          sums.merge(line.split(" ", 2)[0], Double.valueOf(line.split(" ", 2)[1]), Double::sum);
        }
      }
    }
    return sums;
  }

  private static String issueToken(String subject) {
    return shared
        .cluster()
        .getTokenIssuer()
        .issueToken(
            new Principal(subject, false, List.of(), List.of(), List.of()), Duration.ofHours(1));
  }

  private static HttpResponse<String> requestMetrics(int nodeId, String token) throws Exception {
    try (HttpClient client = HttpClient.newHttpClient()) {
      return client.send(
          HttpRequest.newBuilder(URI.create(shared.cluster().getUrl(nodeId) + "/metrics"))
              .header("Authorization", "Bearer " + token)
              .build(),
          HttpResponse.BodyHandlers.ofString());
    }
  }
}

package io.nomadtree.integration.office;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.cluster.LocalCluster;
import io.nomadtree.server.cluster.LocalClusterOptions;
import io.nomadtree.server.runtime.DurableFiles;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An administrator whose subject is revoked, and one whose token is ended. */
@Timeout(180)
class RevocationTest {
  private static final List<String> DIAGNOSTIC_ROUTES =
      List.of(
          "POST /v1/status",
          "POST /v1/cluster/overview",
          "POST /v1/cluster/found",
          "POST /v1/salvage",
          "GET /metrics");

  @TempDir Path directory;
  private LocalCluster cluster;
  private ApiCaller admin;
  private String revokedToken;
  private String endedToken;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = LocalCluster.start(directory, LocalClusterOptions.createDefault());
    cluster.awaitHealthy();
    admin = new ApiCaller(cluster.getUrl(3), cluster.getAdministratorToken(), "/");
    revokedToken = issueToken("revoked");
    endedToken = issueToken("ended");
    admin.post("/v1/tokens/end", "{'token':'%s'}", endedToken);
    admin.post("/v1/devices/update", "{'subject':'revoked','action':'REVOKE'}");
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void rejectsBothOnEveryRouteUntilTheReinstatement() {
    List<String> routes = new ArrayList<>();
    for (Map.Entry<String, JsonNode> path : admin.getDescription().get("paths").properties()) {
      path.getValue()
          .fieldNames()
          .forEachRemaining(
              method -> routes.add(method.toUpperCase(Locale.ROOT) + " " + path.getKey()));
    }
    routes.removeAll(List.of("GET /health", "GET /ready", "GET /openapi.json"));
    assertThat(routes)
        .containsAll(DIAGNOSTIC_ROUTES)
        .contains("POST /v1/backup", "GET /v1/tree", "POST /v1/watch");

    for (int nodeId : cluster.getNodeIds()) {
      assertRejected(nodeId, routes);
    }

    admin.reinstateSubject("revoked");
    for (int nodeId : cluster.getNodeIds()) {
      assertThat(sendRequest(nodeId, revokedToken, "POST /v1/status")).contains("replicas");
    }
  }

  @Test
  void rejectsBothWithoutMajorityAfterRestartAndWithEmptyDisk() throws Exception {
    // Node 1 gets no request, which would refresh its copy.
    Path storedCopy = cluster.getDataDirectory(1).resolve("token-endings");
    OfficeTestBase.waitUntil(
        () ->
            Files.exists(storedCopy) && Files.readString(storedCopy).contains("revoked_subjects"));
    for (int nodeId : List.of(3, 2, 1)) {
      cluster.killNode(nodeId);
    }

    cluster.startNode(1);
    assertRejected(1, DIAGNOSTIC_ROUTES);
    assertThat(sendRequest(1, admin.token(), "POST /v1/status")).contains("replicas");

    DurableFiles.deleteRecursively(cluster.getDataDirectory(2));
    cluster.startNode(2);
    OfficeTestBase.waitUntil(
        () -> sendRequest(2, endedToken, "POST /v1/status").contains("UNAUTHENTICATED"));
    assertRejected(2, DIAGNOSTIC_ROUTES);
  }

  @Test
  void repairsNothingWithAnEndedTokenOnAnIsolatedNodeThatMissedTheEnding() throws Exception {
    String token = issueToken("late");
    cluster.killNode(1);
    OfficeTestBase.waitUntil(
        () ->
            ApiCaller.exchange(
                        admin
                            .createRequest("/v1/tokens/end")
                            .POST(
                                HttpRequest.BodyPublishers.ofString(
                                    "{\"token\":\"%s\"}".formatted(token)))
                            .build())
                    .statusCode()
                == 200);
    cluster.killNode(2);
    cluster.killNode(3);

    cluster.startNode(1);

    for (String route : List.of("POST /v1/salvage", "POST /v1/cluster/found")) {
      assertThat(sendRequest(1, token, route)).contains("NOT_AUTHORIZED", "cluster.key");
    }
  }

  private void assertRejected(int nodeId, List<String> routes) {
    for (String route : routes) {
      assertThat(sendRequest(nodeId, endedToken, route))
          .as(route)
          .contains("an administrator has ended this token");
      if (!route.equals("POST /v1/sync")) {
        assertThat(sendRequest(nodeId, revokedToken, route))
            .as(route)
            .contains("DEVICE_REVOKED", "is revoked");
      }
    }
  }

  private String sendRequest(int nodeId, String token, String route) {
    HttpRequest.Builder request =
        new ApiCaller(cluster.getUrl(nodeId), token, "/")
            .createRequest(route.substring(route.indexOf('/')));
    if (route.startsWith("POST")) {
      request.POST(HttpRequest.BodyPublishers.ofString("{}"));
    }
    return ApiCaller.exchange(request.build()).body();
  }

  private String issueToken(String subject) {
    return cluster
        .getTokenIssuer()
        .issueToken(Principal.createAdministrator(subject), Duration.ofHours(1));
  }
}

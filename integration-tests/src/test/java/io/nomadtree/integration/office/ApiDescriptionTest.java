package io.nomadtree.integration.office;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.server.api.CorsPolicy;
import java.net.URI;
import java.net.http.HttpRequest;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** {@link ApiCaller} checks the bodies of all other tests against the description. */
class ApiDescriptionTest extends OfficeTestBase {
  @Test
  void describesOnlyRoutesThatExistAndWhetherTheyNeedToken() {
    JsonNode paths = admin.getDescription().get("paths");

    assertThat(paths.fieldNames()).toIterable().contains("/v1/sync", "/v1/status", "/v1/feed");
    paths.forEachEntry(
        (path, item) ->
            item.forEachEntry(
                (method, operation) -> {
                  HttpRequest request =
                      HttpRequest.newBuilder(URI.create(admin.url() + path))
                          .method(
                              method.toUpperCase(Locale.ROOT), HttpRequest.BodyPublishers.noBody())
                          .build();
                  assertThat(ApiCaller.exchange(request).statusCode())
                      .as("%s %s", method, path)
                      .isEqualTo(operation.has("security") ? 200 : 401);
                  String mediaType =
                      operation.path("operationId").asText().equals("readAttachment")
                          ? "application/octet-stream"
                          : "application/json";
                  assertThat(operation.at("/responses/200/content").path(mediaType).has("schema"))
                      .as("%s has a reply schema", path)
                      .isEqualTo(path.startsWith("/v1/"));
                }));
  }

  @Test
  void describesJsonMappingOfProtobufRoutes() {
    JsonNode page = admin.post("/v1/read", "{'path':'~/west'}");
    int nodeCount = page.path("nodes").size();
    // A page ends after a second, also before the second node.
    while (!page.path("nextPageToken").asText().isEmpty()) {
      page = admin.post("/v1/read", "{'pageToken':'%s'}", page.get("nextPageToken").asText());
      nodeCount += page.path("nodes").size();
    }
    assertThat(nodeCount).isEqualTo(2);
    assertThat(admin.post("/v1/status", "{}").get("replicas")).isNotEmpty();
    assertThat(admin.post("/v1/transactions/find", "{'maxRecordCount':3}").get("records"))
        .isNotEmpty();
  }

  @Test
  void allowsOnlyLoopbackOriginsByDefault() {
    assertThat(findAllowedOrigin("OPTIONS", "http://localhost:5173"))
        .contains("http://localhost:5173");
    assertThat(findAllowedOrigin("GET", "http://127.0.0.1")).contains("http://127.0.0.1");
    assertThat(findAllowedOrigin("OPTIONS", "http://localhost.example.com")).isEmpty();
    assertThat(findAllowedOrigin("GET", "null")).isEmpty();
    assertThatThrownBy(() -> new CorsPolicy(List.of("https://app.example.com/")))
        .hasMessageContaining("without a path");
  }

  private Optional<String> findAllowedOrigin(String method, String origin) {
    HttpRequest request =
        admin
            .createRequest("/v1/consumers")
            .header("Origin", origin)
            .method(method, HttpRequest.BodyPublishers.noBody())
            .build();
    return ApiCaller.exchange(request).headers().firstValue("Access-Control-Allow-Origin");
  }
}

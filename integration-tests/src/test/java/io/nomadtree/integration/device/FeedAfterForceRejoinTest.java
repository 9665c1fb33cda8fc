package io.nomadtree.integration.device;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.nomadtree.integration.commands.CommandResult;
import io.nomadtree.server.cluster.ClusterOrigin;
import io.nomadtree.server.cluster.JsonClient;
import io.nomadtree.server.json.Json;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The surviving replica of a forced rejoin is older than the retained history. */
@Timeout(180)
class FeedAfterForceRejoinTest extends ForceRejoinTestBase {
  @Test
  void continuesAtTheHorizonOnlyForAConsumerThatHadReadPastIt() throws Throwable {
    startCluster(LAYOUT.withRetention(Duration.ofSeconds(1)), ClusterOrigin.EMPTY);
    createApi().post("/v1/consumers/create", Json.createObject().put("name", "erp"));
    List<String> cursors = new ArrayList<>();
    runAndForceRejoin(
        () -> {
          commitInsert("first");
          cursors.add(readFeed("consumer", "erp").get("cursor").asText());
          String timestamp = commitInsert("second").get("commitTimestamp").asText();
          cursors.add(readFeed("consumer", "erp").get("cursor").asText());
          createApi()
              .post(
                  "/v1/consumers/acknowledge",
                  Json.createObject().put("name", "erp").put("cursor", cursors.getLast()));
          while (createApi()
                  .get("/v1/history", Map.of("node", "/"))
                  .path("horizon")
                  .asText("")
                  .compareTo(timestamp)
              < 0) {
            Thread.sleep(100);
          }
        });
    String order = commitInsert("third").get("transaction").asText();

    JsonNode page = readFeed("consumer", "erp");

    assertThat(page.findValuesAsText("firstAttempt")).contains(order);
    assertThat(page.get("prunedThrough").asText()).isGreaterThan(page.get("lostAfter").asText());
    assertThat(
            readFeed("cursor", getRestartCursor(cursors.getLast()))
                .findValuesAsText("firstAttempt"))
        .contains(order);
    String laggingCursor = getRestartCursor(cursors.getFirst());
    assertThatThrownBy(() -> readFeed("cursor", laggingCursor)).hasMessageContaining("horizon");
    assertThat(
            CommandResult.runCommand("feed", "--consumer=erp", "--cluster", clusterDirectory)
                .output())
        .contains("prunedThrough", order);
    assertThat(readFeed("consumer", "erp").has("lostAfter")).isFalse();
  }

  private String getRestartCursor(String cursor) {
    String message = catchThrowable(() -> readFeed("cursor", cursor)).getMessage();
    return Pattern.compile("\"cursor\": \"([^\"]+)")
        .matcher(message)
        .results()
        .findFirst()
        .orElseThrow()
        .group(1);
  }

  private JsonNode commitInsert(String key) throws Exception {
    ObjectNode request = Json.createObject().put("idempotencyKey", key);
    request.putArray("operations").addObject().put("op", "insert").put("parent", "/");
    return createApi().post("/v1/transact", request);
  }

  private JsonNode readFeed(String parameter, String value) throws Exception {
    return createApi().get("/v1/feed", Map.of(parameter, value));
  }

  private JsonClient createApi() throws Exception {
    return new JsonClient(cluster.getEndpoint());
  }
}

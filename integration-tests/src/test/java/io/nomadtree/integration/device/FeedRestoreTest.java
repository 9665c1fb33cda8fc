package io.nomadtree.integration.device;

import static io.nomadtree.integration.device.ClusterTestBase.formatInsert;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.integration.commands.CommandResult;
import io.nomadtree.server.cluster.ClusterOrigin;
import io.nomadtree.server.cluster.JsonClient;
import io.nomadtree.server.cluster.LocalClusterOptions;
import io.nomadtree.server.json.Json;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A consumer reads the feed of a restored older backup, and then the newer backup is restored. */
class FeedRestoreTest extends RestoreTestBase {
  private static final LocalClusterOptions LAYOUT = createLayout(1, 1);

  private Path newerBackup;
  private String order;
  private String olderTimestamp;

  @BeforeEach
  void restoreOlderBackup() throws Exception {
    startCluster(LAYOUT, ClusterOrigin.EMPTY);
    createApi().post("/v1/consumers/create", Json.createObject().put("name", "erp"));
    JsonDevice rep = openDevice("rep");
    rep.commit(formatInsert("/", "account", "{}"));
    Path olderBackup = createBackup("older");
    order = rep.commit(formatInsert("/", "order", "{}")).get("transaction").asText();
    acknowledgePage(readFeed("consumer", "erp"));
    newerBackup = createBackup("newer");
    restoreCluster(olderBackup, LAYOUT);
    rep.syncCommit();
    olderTimestamp =
        JsonDevice.parse(Files.readString(olderBackup.resolve("manifest.json")))
            .get("timestamp")
            .asText();
  }

  @Test
  void continuesACursorOfAnAbandonedEpochAtTheOlderBackup() throws Exception {
    JsonNode page = readFeed("from", olderTimestamp);
    acknowledgePage(page);
    restoreCluster(newerBackup, LAYOUT);

    assertThatThrownBy(() -> readFeed("cursor", page.get("cursor").asText()))
        .hasMessageContaining("\"from\": \"" + olderTimestamp + "\"");
    JsonNode repeated = readFeed("from", olderTimestamp);
    assertThat(listFirstAttempts(repeated)).containsExactly(order);
    acknowledgePage(repeated);
    assertThat(readFeed("consumer", "erp").has("lostAfter")).isFalse();
  }

  @Test
  void followsACursorThroughTwoAbandonedEpochs() throws Exception {
    restoreCluster(createBackup("of-abandoned-epoch"), LAYOUT);
    JsonNode page = readFeed("from", "earliest");
    restoreCluster(newerBackup, LAYOUT);

    assertThatThrownBy(() -> readFeed("cursor", page.get("cursor").asText()))
        .hasMessageContaining("\"from\": \"" + olderTimestamp + "\"");
    assertThat(listFirstAttempts(readFeed("cursor", page.at("/events/0/cursor").asText())))
        .containsExactly(order);
  }

  @Test
  void followsACursorThroughFourAbandonedEpochs() throws Exception {
    for (int index = 0; index < 3; index++) {
      restoreCluster(createBackup("of-abandoned-epoch-" + index), LAYOUT);
    }
    JsonNode page = readFeed("from", "earliest");
    restoreCluster(newerBackup, LAYOUT);

    assertThatThrownBy(() -> readFeed("cursor", page.get("cursor").asText()))
        .hasMessageContaining("\"from\": \"" + olderTimestamp + "\"");
  }

  @Test
  void refusesAConsumerThatKeepsNoCursorUntilItNamesItsStart() throws Exception {
    acknowledgePage(readFeed("from", olderTimestamp));
    restoreCluster(newerBackup, LAYOUT);

    assertThatThrownBy(() -> readFeed("consumer", "erp"))
        .hasMessageContaining("can have read a history that a restore has left out");
    assertThat(
            CommandResult.runCommand(
                    "feed",
                    "--consumer",
                    "erp",
                    "--from",
                    olderTimestamp,
                    "--cluster",
                    clusterDirectory)
                .assertSuccess())
        .contains(order);
    assertThat(readFeed("consumer", "erp").get("events")).isEmpty();
  }

  private JsonClient createApi() throws Exception {
    return new JsonClient(cluster.getEndpoint());
  }

  private JsonNode readFeed(String parameter, String value) throws Exception {
    return createApi().get("/v1/feed", Map.of(parameter, value));
  }

  private void acknowledgePage(JsonNode page) throws Exception {
    JsonNode request = Json.createObject().put("name", "erp").set("cursor", page.get("cursor"));
    createApi().post("/v1/consumers/acknowledge", request);
  }

  private static List<String> listFirstAttempts(JsonNode page) {
    return page.get("events")
        .valueStream()
        .map(event -> event.get("firstAttempt").asText())
        .toList();
  }
}

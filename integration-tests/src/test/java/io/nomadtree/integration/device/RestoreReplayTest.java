package io.nomadtree.integration.device;

import static io.nomadtree.integration.device.ClusterTestBase.formatInsert;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.client.Device;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.integration.commands.CommandResult;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.auth.Principal;
import io.nomadtree.server.cluster.ClusterOrigin;
import io.nomadtree.server.cluster.JsonClient;
import io.nomadtree.server.cluster.LocalClusterOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Devices that return after a restore in another order than that of their lost commits. */
class RestoreReplayTest extends RestoreTestBase {
  private static final LocalClusterOptions LAYOUT = createLayout(1, 3);
  private static final Pattern RESTART_POINT = Pattern.compile("\"from\": \"([0-9a-f]{16})\"");

  private JsonDevice first;
  private JsonDevice second;
  private Path backup;

  @BeforeEach
  void backUpTree() throws IOException {
    startCluster(LAYOUT, ClusterOrigin.EMPTY);
    first = openDevice("first");
    first.commit(
        formatInsert("/", "west", "{}"),
        formatInsert("/west", "acme", "{'active':true}"),
        formatInsert("/", "closed", "{}"),
        formatInsert("/closed", "4711", "{'total':5}"));
    second = openDevice("second");
    backup = createBackup("backup");
  }

  @Test
  void reachesTheLostStateWithoutAPerson() throws Exception {
    first.commit("{'op':'move','node':'/closed/4711','parent':'/west/acme'}");
    first.commit("{'op':'set','node':'/west/acme','field':'active','value':false}");
    second.sync();
    second.commit("{'op':'delete','node':'/closed'}");
    second.commit("{'op':'set','node':'/west/acme','field':'active','value':true}");

    restoreCluster(backup, LAYOUT);
    assertThat(second.sync())
        .extracting(verdict -> verdict.at("/error/code").asText())
        .containsExactly("BASE_LOST", "");
    assertThat(second.getChildNames("/closed")).containsExactly("4711");
    first.syncCommit();
    second.syncCommit();
    first.sync();

    for (JsonDevice device : List.of(first, second)) {
      assertThat(device.getChildNames("/")).containsExactly("west");
      assertThat(device.getField("/west/acme/4711", "total")).isEqualTo("5");
      assertThat(device.getField("/west/acme", "active")).isEqualTo("true");
    }
    assertThat(listInbox()).isEmpty();
  }

  @Test
  void feedConsumerBooksOrderOnceThatArrivedBeforeItsAccount() throws Exception {
    first.commit(formatInsert("/west", "bolt", "{}"));
    second.sync();
    String order = placeOrder(second, "/west/bolt");
    Ledger erp = new Ledger();
    erp.readFeed();
    String orderNode = second.getId("/west/bolt/order");
    assertThat(erp.nodesByFirstAttempt).isEqualTo(Map.of(order, orderNode));

    restoreCluster(backup, LAYOUT);
    second.sync();
    assertThat(retryBaseLost().exitCode()).isEqualTo(1);
    first.syncCommit();
    assertThat(retryBaseLost().assertSuccess()).contains("Committed: 1.");
    second.sync();
    erp.readFeed();

    assertThat(erp.commitCount).isEqualTo(2);
    assertThat(erp.nodesByFirstAttempt).isEqualTo(Map.of(order, orderNode));
    assertThat(second.getId("/west/bolt/order")).isEqualTo(orderNode);
    assertThat(second.getField("/west/bolt", "total")).isEqualTo("5");
    assertThat(second.device().getRefusals()).isEmpty();
    assertThat(listInbox()).isEmpty();
  }

  @Test
  void retriesLostWorkOnlyWithTheGrantsOfItsAuthor() throws Exception {
    JsonDevice rep = openDevice("rep", "/west");
    first.commit("{'op':'move','node':'/closed','parent':'/west'}");
    rep.sync();
    placeOrder(rep, "/west/closed");
    rep.transact("{'op':'add','node':'/west/closed','field':'total','delta':2}");

    restoreCluster(backup, LAYOUT);
    rep.sync();
    assertThat(retryBaseLost().output()).contains("Committed: 0.", "BASE_LOST: 1.");
    assertThat(listInbox()).hasSize(1);
    first.syncCommit();
    assertThat(retryBaseLost().assertSuccess()).contains("Committed: 1.");

    rep.sync();
    assertThat(rep.getField("/west/closed", "total")).isEqualTo("7");
  }

  @Test
  void retriesNoLostWorkWithAWithdrawnGrant() throws Exception {
    first.commit(formatInsert("/west", "bolt", "{}"));
    second.sync();
    second.transact("{'op':'delete','node':'/closed'}");
    second.close();
    restoreCluster(backup, LAYOUT);
    Principal reassigned = new Principal("second", false, List.of(), List.of("/west"), List.of());
    try (JsonDevice device =
        new JsonDevice(Device.open(directory.resolve("second"), createOptions(reassigned)), "")) {
      device.execute("{'command':'sync','uploadOnly':true}");
    }

    assertThat(retryBaseLost().output()).contains("Committed: 0.", "BASE_LOST: 1.");
  }

  private static String placeOrder(JsonDevice device, String account) {
    device.execute(
        ("{'command':'transact','metadata':{'label':'order'},'operations':["
                + "{'op':'insert','parent':'%1$s','name':'order'},"
                + "{'op':'add','node':'%1$s','field':'total','delta':5}]}")
            .formatted(account));
    return device.syncCommit().get("transaction").asText();
  }

  private CommandResult retryBaseLost() {
    return CommandResult.runCommand(
        "transactions", "retry-base-lost", "--cluster", clusterDirectory);
  }

  private JsonNode listInbox() throws IOException, InterruptedException {
    return new JsonClient(cluster.getEndpoint()).get("/v1/inbox", Map.of()).get("transactions");
  }

  /** A feed consumer that follows docs/backup.md. */
  private final class Ledger {
    final Map<String, String> nodesByFirstAttempt = new HashMap<>();
    int commitCount;
    private Map<String, String> position = Map.of("from", "earliest");

    void readFeed() throws IOException, InterruptedException {
      JsonNode page;
      do {
        page = readPage();
        for (JsonNode event : page.get("events")) {
          if (event.get("status").asText().equals("committed")) {
            commitCount++;
            nodesByFirstAttempt.put(
                event.get("firstAttempt").asText(), event.at("/effects/0/id").asText());
          }
        }
        position = Map.of("cursor", page.get("cursor").asText());
      } while (page.get("hasMore").asBoolean());
    }

    private JsonNode readPage() throws IOException, InterruptedException {
      Map<String, String> query = new HashMap<>(position);
      query.put("label", "order");
      try {
        return new JsonClient(cluster.getEndpoint()).get("/v1/feed", query);
      } catch (NomadtreeException e) {
        Matcher restartPoint = RESTART_POINT.matcher(e.getMessage());
        if (e.getCode() != ErrorCode.CURSOR_INVALID || !restartPoint.find()) {
          throw e;
        }
        position = Map.of("from", restartPoint.group(1));
        return readPage();
      }
    }
  }
}

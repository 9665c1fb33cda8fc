package io.nomadtree.integration.device;

import static io.nomadtree.integration.device.ClusterTestBase.formatInsert;
import static io.nomadtree.integration.faults.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.client.Device;
import io.nomadtree.client.Retry;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.RetryConflict;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Resolution;
import io.nomadtree.server.cluster.ClusterOrigin;
import io.nomadtree.server.cluster.JsonClient;
import io.nomadtree.server.cluster.LocalClusterOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Devices that return after a restore in another order than that of their lost commits. */
class ResendTest extends RestoreTestBase {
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
        formatInsert("/west", "acme", "{'total':0}"),
        formatInsert("/", "closed", "{}"),
        formatInsert("/closed", "4711", "{'total':5}"));
    second = openDevice("second");
    backup = createBackup("backup");
  }

  @Test
  void serverCommitsAnOrderOnceItsAccountIsBack() throws Exception {
    first.commit(formatInsert("/west", "bolt", "{}"));
    second.sync();
    String order = placeOrder(second, "/west/bolt");
    Ledger erp = new Ledger();
    erp.readFeedUntil(1);
    String orderNode = second.getId("/west/bolt/order");
    List<Resolution> resolutions = new ArrayList<>();
    second.device().addResolutionListener(resolutions::add);

    restoreCluster(backup, LAYOUT);
    assertThat(listOutcomes(second)).containsExactly("BASE_LOST");
    first.syncCommit();

    waitForEmptyInbox();
    assertThat(second.sync()).isEmpty();
    assertThat(second.device().getRefusals()).isEmpty();
    assertThat(resolutions)
        .map(Resolution::getTransaction)
        .containsExactly(TransactionIds.parse(order));
    assertThat(second.getId("/west/bolt/order")).isEqualTo(orderNode);
    assertThat(second.getField("/west/bolt", "total")).isEqualTo("5");
    erp.readFeedUntil(2);
    assertThat(erp.nodesByFirstAttempt).isEqualTo(Map.of(order, orderNode));
  }

  @Test
  void refusalStaysFailedAndItsRetryCommitsOnce() throws Exception {
    first.commit(formatSet("/west/acme", "phone", "'first'"));
    String refused =
        second.transact(formatSet("/west/acme", "phone", "'second'"), formatAdd("/west/acme", 5));
    assertThat(second.sync().getFirst().get("status").asText()).isEqualTo("refused");
    second.execute("{'command':'retry','transaction':'%s'}".formatted(refused));
    second.syncCommit();

    restoreCluster(backup, LAYOUT);

    // Without the first device's edit, the refused transaction would commit beside its retry.
    assertThat(listOutcomes(second)).containsExactly("FAILED_BEFORE_RESTORE", "BASE_LOST");
    first.syncCommit();
    waitForEmptyInbox();
    second.sync();
    assertThat(second.getField("/west/acme", "phone")).isEqualTo("\"second\"");
    assertThat(second.getField("/west/acme", "total")).isEqualTo("5");
    assertThat(second.device().getRefusals()).isEmpty();
  }

  @Test
  void personAppliesOrSkipsAnAdditionBehindALaterSet() throws Exception {
    String skipped = placeOrder(first, "/west/acme");
    String applied = first.commit(formatAdd("/closed/4711", 2)).get("transaction").asText();
    // This device never returns. It leaves the totals as in the backup, so the sets can commit.
    openDevice("lost").commit(formatAdd("/west/acme", -5), formatAdd("/closed/4711", -2));
    second.sync();
    second.commit(formatSet("/west/acme", "total", "40"), formatSet("/closed/4711", "total", "40"));

    restoreCluster(backup, LAYOUT);
    second.syncCommit();
    assertThat(listOutcomes(first)).containsExactly("BASE_LOST", "BASE_LOST");

    Device device = first.device();
    Retry redirect =
        planRetry(skipped)
            .redirect(
                NodeId.parse(first.getId("/west/acme")), NodeId.parse(first.getId("/closed")));
    for (Retry amended :
        List.of(redirect, planRetry(skipped).append(tx -> tx.ensure(NodeId.ROOT, "x")))) {
      assertThatThrownBy(() -> device.retry(amended))
          .extracting("code")
          .isEqualTo(ErrorCode.AMENDMENT_REFUSED);
    }
    device.retry(planRetry(skipped).skipOperation(1));
    List<RetryConflict> conflicts = device.previewRetry(planRetry(applied));
    assertThat(conflicts)
        .map(RetryConflict::failure)
        .containsExactly(GuardFailure.SUCCESSOR_CONFLICT);
    device.retry(planRetry(applied).consent(conflicts.getFirst()));
    first.syncCommit();

    assertThat(first.getChildNames("/west/acme")).containsExactly("order");
    assertThat(first.getField("/west/acme", "total")).isEqualTo("40");
    assertThat(first.getField("/closed/4711", "total")).isEqualTo("42");
    assertThat(listInbox()).isEmpty();
  }

  @Test
  void claimConfersNoGrant() throws Exception {
    JsonDevice rep = openDevice("rep", "/west");
    first.commit("{'op':'move','node':'/closed','parent':'/west'}");
    rep.sync();
    placeOrder(rep, "/west/closed");
    rep.transact(formatAdd("/west/closed", 2));

    restoreCluster(backup, LAYOUT);

    assertThat(listOutcomes(rep)).containsExactly("BASE_LOST", "BASE_LOST");
    first.syncCommit();
    waitForEmptyInbox();
    rep.sync();
    assertThat(rep.getField("/west/closed", "total")).isEqualTo("7");
  }

  private Retry planRetry(String id) {
    return Retry.of(TransactionIds.parse(id), first.device().getRefusals());
  }

  /** Syncs, and returns the error code, or else the status, of each verdict. */
  private static List<String> listOutcomes(JsonDevice device) {
    return device.sync().stream()
        .map(verdict -> verdict.at("/error/code").asText(verdict.get("status").asText()))
        .toList();
  }

  private static String formatSet(String node, String field, String value) {
    return "{'op':'set','node':'%s','field':'%s','value':%s}".formatted(node, field, value);
  }

  private static String formatAdd(String node, int delta) {
    return "{'op':'add','node':'%s','field':'total','delta':%d}".formatted(node, delta);
  }

  private static String placeOrder(JsonDevice device, String account) {
    device.execute(
        ("{'command':'transact','metadata':{'label':'order'},'operations':["
                + "{'op':'insert','parent':'%1$s','name':'order'},"
                + "{'op':'add','node':'%1$s','field':'total','delta':5}]}")
            .formatted(account));
    return device.syncCommit().get("transaction").asText();
  }

  private void waitForEmptyInbox() throws Exception {
    waitUntil("the server has retried all waiting work", () -> listInbox().isEmpty());
  }

  private JsonNode listInbox() throws IOException, InterruptedException {
    return new JsonClient(cluster.getEndpoint()).get("/v1/inbox", Map.of()).get("transactions");
  }

  /** A feed consumer that follows docs/operations/backup.md. */
  private final class Ledger {
    final Map<String, String> nodesByFirstAttempt = new HashMap<>();
    private int commitCount;
    private Map<String, String> position = Map.of("from", "earliest");

    void readFeedUntil(int expectedCommitCount) throws Exception {
      waitUntil(
          "the feed has delivered the order",
          () -> {
            readFeed();
            return commitCount >= expectedCommitCount;
          });
    }

    private void readFeed() throws IOException, InterruptedException {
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

package io.nomadtree.integration.office;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.client.Device;
import io.nomadtree.client.connection.ClientOptions;
import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.protocol.Verdict;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.cluster.ClusterOrigin;
import io.nomadtree.server.cluster.JsonClient;
import io.nomadtree.server.cluster.LocalCluster;
import io.nomadtree.server.cluster.LocalClusterOptions;
import io.nomadtree.server.json.Json;
import io.nomadtree.simulator.deterministic.RandomTransactions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Reverts of random transactions, on a cluster of their own because they write to the root. */
@Timeout(300)
class RandomRevertTest {
  private static final int SEED_COUNT = Integer.getInteger("nomadtree.revertSeedCount", 10);

  private LocalCluster cluster;
  private ApiCaller admin;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException {
    LocalClusterOptions layout =
        LocalClusterOptions.createDefault().withNodeCount(1).withShardCount(2).withBasePort(0);
    cluster = LocalCluster.start(directory, layout, ClusterOrigin.EMPTY.withArchive(null));
    admin = new ApiCaller(cluster.getUrl(1), cluster.getAdministratorToken(), "");
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void restoresTheTreeUnlessItReportsASparedChange() {
    int completeCount = 0;
    int partialCount = 0;
    try (Device device =
        Device.open(new MemoryStore(), ClientOptions.of(cluster.getUrls(), admin.token()))) {
      device.subscribe("/");
      for (int seed = 0; seed < SEED_COUNT; seed++) {
        RandomTransactions transactions = new RandomTransactions(new Random(seed));
        syncDevice(device);
        device.transact(
            tx -> {
              tx.snapshot().getChildren(NodeId.ROOT).forEach(top -> tx.delete(top.id()));
              transactions.populate(tx);
            });
        for (int round = 0; round < 20; round++) {
          syncDevice(device);
          String before = describeTree();
          transactions.transact(device);
          for (Verdict verdict : syncDevice(device)) {
            if (round % 2 == 0 || verdict.getStatus() != VerdictStatus.COMMITTED) {
              continue;
            }
            String id = TransactionIds.format(verdict.getTransaction());
            JsonNode result = admin.post("/v1/revert", "{'transaction':'%s'}", id).at("/results/0");
            String description =
                seed + ": " + result + " for " + admin.get("/v1/transactions?id=%s", id);
            assertThat(result.get("outcome").textValue())
                .as(description)
                .isIn("reverted", "unchanged");
            if (result.get("spared").isEmpty()) {
              assertThat(describeTree()).as(description).isEqualTo(before);
              completeCount++;
            } else {
              partialCount++;
            }
          }
        }
      }
    }
    assertThat(completeCount).isGreaterThan(Math.max(SEED_COUNT, 5 * partialCount));
  }

  @Test
  void obeysTheRulesAndDoesNotRevertThem() {
    admin.commit("{'op':'insert','parent':'/','name':'a','fields':{'stock':0}}");
    String delivery =
        admin
            .transact("delivery", "{'op':'add','node':'/a','field':'stock','delta':5}")
            .get("transaction")
            .textValue();
    admin.commit("{'op':'add','node':'/a','field':'stock','delta':-1}");
    JsonNode rules =
        admin.post(
            "/v1/rules/set",
            "{'rules':[{'name':'stock','path':'/a','fields':{'stock':{'min':0}}}]}");

    for (String request : List.of("{'transaction':'%s','dryRun':true}", "{'transaction':'%s'}")) {
      assertThat(admin.post("/v1/revert", request, delivery).at("/results/0/message").textValue())
          .startsWith("RULE_VIOLATED");
      assertThat(
              admin
                  .post("/v1/revert", request, rules.at("/commit/transaction").textValue())
                  .toString())
          .contains("failed", "change of the rules");
    }
    assertThat(admin.get("/v1/inbox").get("transactions")).isEmpty();
  }

  @Test
  void restoresNoErasedValue() throws Exception {
    admin.commit(
        "{'op':'insert','parent':'/','name':'a','fields':{'phone':'secret','city':'Bend'}}");
    String id = admin.getId("/a");
    JsonNode deletion =
        admin.transact("deletion", "{'op':'delete','node':'/a'}").get("transaction");
    admin.post("/v1/erasures/create", "{'node':'%s','fields':['phone'],'reason':'1'}", id);

    new JsonClient(cluster.getEndpoint())
        .post("/v1/revert", Json.createObject().set("transaction", deletion));

    assertThat(describeTree()).contains("Bend").doesNotContain("secret");
  }

  private static List<Verdict> syncDevice(Device device) {
    var result = device.sync(Duration.ofSeconds(60));
    assertThat(result.isComplete()).isTrue();
    return result.verdicts();
  }

  private String describeTree() {
    return describeNode(admin.get("/v1/tree?node=/").get("node"));
  }

  /** It leaves out IDs, which a deleted node does not get back, and zeros, which an add leaves. */
  private static String describeNode(JsonNode node) {
    Map<String, String> fields = new TreeMap<>();
    for (Map.Entry<String, JsonNode> field : node.get("fields").properties()) {
      JsonNode value = field.getValue();
      if (value.isNumber() && value.decimalValue().signum() != 0) {
        fields.put(field.getKey(), value.decimalValue().stripTrailingZeros().toPlainString());
      } else if (!value.isNumber()) {
        boolean isLive = value.isObject() && !value.get("pinned").booleanValue();
        fields.put(field.getKey(), isLive ? "reference" : value.toString());
      }
    }
    return node.get("name")
        + " "
        + fields
        + node.get("children").valueStream().map(RandomRevertTest::describeNode).sorted().toList();
  }
}

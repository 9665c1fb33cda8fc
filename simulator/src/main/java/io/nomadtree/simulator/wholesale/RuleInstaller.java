package io.nomadtree.simulator.wholesale;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.protocol.TransactionId;
import io.nomadtree.server.cluster.ClusterEndpoint;
import io.nomadtree.server.cluster.JsonClient;
import io.nomadtree.server.json.Json;
import io.nomadtree.simulator.device.DeviceFactory;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;

/** Adds rules to those that a cluster has. */
public final class RuleInstaller {
  private RuleInstaller() {}

  /** Adds the wholesaler's rules, and records their commit for the checker. */
  public static void addWholesaleRules(
      ClusterEndpoint endpoint, TreeLayout layout, DeviceFactory devices)
      throws IOException, InterruptedException {
    String root = layout.getRootPath().equals("/") ? "" : layout.getRootPath();
    String rules = readResource(RuleInstaller.class, "rules.json");
    for (String name : List.of(TreeLayout.STOCK, TreeLayout.TERRITORIES)) {
      rules = rules.replace("ROOT/" + name, layout.getRegionalPath("*", name));
    }
    TransactionId commit = addRules(endpoint, rules.replace("ROOT", root));
    devices.recordOnlineCommit(commit);
  }

  /**
   * Returns the transaction that committed the rules. {@code document} is as in
   * docs/concepts/rules.md.
   */
  public static TransactionId addRules(ClusterEndpoint endpoint, String document)
      throws IOException, InterruptedException {
    JsonClient client = new JsonClient(endpoint);
    ArrayNode rules = client.get("/v1/rules", Map.of()).withArrayProperty("rules");
    rules.addAll(Json.parse(document.getBytes(StandardCharsets.UTF_8)).withArrayProperty("rules"));
    // The client resends after a failure, and a second commit would be missing from the history.
    JsonNode request =
        Json.createObject().put("idempotencyKey", UUID.randomUUID().toString()).set("rules", rules);
    JsonNode reply = client.post("/v1/rules/set", request);
    return TransactionIds.parse(reply.at("/commit/transaction").textValue());
  }

  public static String readResource(Class<?> neighbor, String name) throws IOException {
    try (InputStream input = Objects.requireNonNull(neighbor.getResourceAsStream(name))) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8);
    }
  }
}

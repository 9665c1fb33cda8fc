package io.nomadtree.integration.device;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.nomadtree.integration.commands.CommandResult;
import io.nomadtree.server.cluster.ClusterOrigin;
import io.nomadtree.server.cluster.JsonClient;
import io.nomadtree.server.json.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What the office sees of work that waits after a restore, and how it resolves that work. */
@Timeout(300)
class WaitingWorkInboxTest extends RestoreTestBase {
  private static final List<String> PRODUCTS = List.of("applied", "skipped", "bulk");

  private final Map<String, String> ordersByProduct = new HashMap<>();
  private JsonClient office;

  /** Each order sells 5, and a restock to 40 has followed it. The restocks return first. */
  @BeforeEach
  void resendOrdersAfterTheirSuccessors() throws Exception {
    startCluster(createLayout(1, 3), ClusterOrigin.EMPTY.withArchive(null));
    JsonDevice depot = openDevice("depot");
    for (String product : PRODUCTS) {
      depot.commit(
          "{'op':'insert','parent':'/','name':'%s','fields':{'stock':10},'placement':'spread'}"
              .formatted(product));
    }
    JsonDevice rep = openDevice("rep");
    Path backup = createBackup("backup");
    for (String product : PRODUCTS) {
      JsonNode verdict =
          rep.commit(
              "{'op':'insert','parent':'/%s','name':'order'}".formatted(product),
              "{'op':'add','node':'/%s','field':'stock','delta':-5}".formatted(product));
      ordersByProduct.put(product, verdict.get("transaction").asText());
    }
    depot.sync();
    for (String product : PRODUCTS) {
      depot.commit("{'op':'set','node':'/%s','field':'stock','value':40}".formatted(product));
    }
    restoreCluster(backup, createLayout(1, 2));
    office = new JsonClient(cluster.getEndpoint());
    depot.sync();
    // Each restock had seen its order, so it waits for that order unless a person applies it.
    for (JsonNode restock : listInbox("VALUE_CHANGED")) {
      applyOperation(restock.get("transaction").asText(), 0);
    }
    rep.sync();
  }

  @Test
  void showsTheSuccessorAndAppliesOrSkipsTheConflictingOperation() throws Exception {
    assertThat(listInbox("SUCCESSOR_CONFLICT"))
        .hasSize(PRODUCTS.size())
        .allSatisfy(
            entry -> {
              assertThat(entry.at("/verdict/waiting").asBoolean()).isTrue();
              assertThat(entry.at("/verdict/conflictingIndexes")).hasToString("[1]");
              assertThat(entry.at("/verdict/conflict/author").asText()).isEqualTo("depot");
              assertThat(entry.at("/conflictOperation/value").asInt()).isEqualTo(40);
            });
    assertThat(runTransactions("bulk", "retry").output())
        .contains("Resolved: 0. Still in the inbox: 3.");

    String applied = ordersByProduct.get("applied");
    assertThat(runTransactions("retry", applied, "--redirect", "/applied=/bulk").errorOutput())
        .contains("dismiss it and enter the work again");
    assertThat(runTransactions("retry", applied).output())
        .contains("Current value: 40", "--consent 1", "--skip 1");
    applyOperation(applied, 1);
    assertThat(runTransactions("retry", ordersByProduct.get("skipped"), "--skip", "1").exitCode())
        .isZero();
    assertThat(runTransactions("bulk", "skip", "--reason", "BASE_LOST").output())
        .contains("committed without the operations [1]", "Resolved: 1.");

    assertThat(listInbox("")).isEmpty();
    JsonDevice reader = openDevice("reader");
    assertThat(PRODUCTS.stream().map(product -> reader.getField("/" + product, "stock")))
        .containsExactly("35", "40", "40");
    assertThat(PRODUCTS)
        .allMatch(product -> reader.getChildNames("/" + product).equals(List.of("order")));
  }

  private void applyOperation(String transaction, int operationIndex)
      throws IOException, InterruptedException {
    ObjectNode request = Json.createObject().put("transaction", transaction);
    JsonNode listing = office.post("/v1/inbox/retry", request.deepCopy().put("dryRun", true));
    request.put("base", listing.get("base").asText()).putArray("consent").add(operationIndex);

    JsonNode reply = office.post("/v1/inbox/retry", request);

    assertThat(reply.at("/verdicts/0/status").asText()).as("%s", reply).isEqualTo("committed");
  }

  private JsonNode listInbox(String reason) throws IOException, InterruptedException {
    return office.get("/v1/inbox", new HashMap<>(Map.of("reason", reason))).get("transactions");
  }

  private CommandResult runTransactions(String... arguments) {
    List<Object> command = new ArrayList<>(List.of("transactions"));
    command.addAll(List.of(arguments));
    command.addAll(List.of("--cluster", clusterDirectory));
    return CommandResult.runCommand(command.toArray());
  }
}

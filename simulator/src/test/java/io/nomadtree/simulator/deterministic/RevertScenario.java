package io.nomadtree.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.archive.ArchiveSettings;
import io.nomadtree.server.retention.RetentionPolicy;
import io.nomadtree.server.rpc.Futures;
import io.nomadtree.server.simulation.Simulation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;

/**
 * One seeded run of reverts that race with orders, amendments, cancellations, reassignments, merges
 * and stock counts. Each of those keeps the model, and so must each revert: an account's balance is
 * the sum of its orders, {@code sold} is the sum of all, and no count is followed by the refund of
 * an earlier sale.
 */
final class RevertScenario {
  private static final int NODE_COUNT = 3;
  private static final int ACCOUNT_COUNT = 4;
  private static final int ROUND_COUNT = 40;
  private static final int TIMEOUT_MILLIS = 600_000;

  private record Order(String account, String name, int total) {
    String getPath() {
      return account + "/" + name;
    }
  }

  private final Simulation simulation;
  private final Random random;
  private final SimulatedCluster cluster;

  /** The commits that a revert can name, oldest first. */
  private final List<JsonNode> commits = new ArrayList<>();

  private final List<String> accounts = new ArrayList<>();
  private final Map<String, Integer> balancesByAccount = new HashMap<>();
  private final List<Order> orders = new ArrayList<>();
  private int requestCount;

  private RevertScenario(long seed) {
    simulation = SimulatedCluster.createSimulation(seed);
    random = simulation.getRandom();
    cluster =
        new SimulatedCluster(
            simulation,
            NODE_COUNT,
            1 + random.nextInt(4),
            RetentionPolicy.DEFAULT,
            /* isRestoreTarget= */ false,
            _ -> ArchiveSettings.UNCONFIGURED);
  }

  /** Throws if a check fails. Returns the number of committed reverts. */
  static int run(long seed) {
    OfficeScenario.RUN_LOCK.lock();
    try {
      return new RevertScenario(seed).runRounds();
    } finally {
      OfficeScenario.RUN_LOCK.unlock();
    }
  }

  private int runRounds() {
    simulation.runFor(20_000);
    String insert = "{'op':'insert','parent':'%s','name':'%s','placement':'spread'}";
    List<String> setup =
        new ArrayList<>(List.of(insert.formatted("/", "stock"), insert.formatted("/", "accounts")));
    for (int index = 0; index < ACCOUNT_COUNT; index++) {
      setup.add(insert.formatted("/accounts", "a" + index));
    }
    JsonNode start = await(transact("setup", setup)).get("commitTimestamp");
    for (int round = 0; round < ROUND_COUNT; round++) {
      checkSums();
      List<CompletableFuture<?>> requests = new ArrayList<>();
      for (int count = 1 + random.nextInt(4); count > 0; count--) {
        requests.add(commits.isEmpty() || random.nextInt(3) > 0 ? startWork() : startRevert());
        simulation.runFor(random.nextInt(1 << random.nextInt(6)));
      }
      requests.forEach(this::await);
    }
    checkSums();
    revertPeriod(start);
    checkSums();
    return checkRefunds();
  }

  private CompletableFuture<?> startRevert() {
    JsonNode id = commits.get(commits.size() - 1 - random.nextInt(Math.min(commits.size(), 4)));
    return send("POST /v1/revert", "{'transaction':%s}".formatted(id))
        .thenAccept(
            reply -> {
              JsonNode result = reply.at("/results/0");
              assertThat(result.get("outcome").textValue()).as("%s", result).isNotEqualTo("failed");
              if (result.get("outcome").textValue().equals("reverted")) {
                commits.add(result.get("revert"));
              }
            });
  }

  private CompletableFuture<?> startWork() {
    int kind = random.nextInt(20);
    if (kind == 0) {
      // Counts of equal values leave only their versions.
      return transact("count", List.of(formatSet("/stock", "available", 0)));
    }
    String account = accounts.get(random.nextInt(accounts.size()));
    List<String> operations =
        kind == 1
            ? listMerge(account)
            : kind < 10 || orders.isEmpty() ? listOrder(account) : listEdit(account);
    return transact("work", operations)
        .handle(
            (verdict, error) -> {
              if (error != null) {
                // Concurrent work has removed one of its paths.
                assertThat(Futures.toError(error).getCode()).isEqualTo(ErrorCode.NOT_FOUND);
              } else if (verdict.get("status").textValue().equals("committed")) {
                commits.add(verdict.get("transaction"));
              }
              return null;
            });
  }

  private List<String> listOrder(String account) {
    int total = 1 + random.nextInt(3);
    List<String> operations = listAmounts(account, total);
    operations.add(
        "{'op':'insert','parent':'%s','name':'o%d','fields':{'total':%d}}"
            .formatted(account, requestCount, total));
    return operations;
  }

  /** Returns an amendment, a cancellation, or a reassignment to {@code otherAccount}. */
  private List<String> listEdit(String otherAccount) {
    Order order = orders.get(random.nextInt(orders.size()));
    List<String> operations = new ArrayList<>();
    operations.add(formatExpect(order.getPath(), "total", order.total));
    operations.add("{'op':'expectChildren','node':'%s'}".formatted(order.account));
    switch (random.nextInt(3)) {
      case 0 -> {
        int total = 1 + random.nextInt(3);
        operations.add(
            total == 1
                ? formatSet(order.getPath(), "total", total)
                : formatAdd(order.getPath(), "total", total - order.total));
        operations.addAll(listAmounts(order.account, total - order.total));
      }
      case 1 -> {
        operations.add("{'op':'delete','node':'%s'}".formatted(order.getPath()));
        operations.addAll(listAmounts(order.account, -order.total));
      }
      default -> {
        operations.add(
            "{'op':'move','node':'%s','parent':'%s'}".formatted(order.getPath(), otherAccount));
        operations.add(formatAdd(order.account, "balance", -order.total));
        operations.add(formatAdd(otherAccount, "balance", order.total));
      }
    }
    return operations;
  }

  /**
   * In place of a merge without a balance, a new account takes a name that can be a duplicate's.
   */
  private List<String> listMerge(String duplicate) {
    String survivor = accounts.get((accounts.indexOf(duplicate) + 1) % accounts.size());
    int balance = balancesByAccount.get(duplicate);
    if (survivor.equals(duplicate) || balance == 0) {
      return List.of(
          "{'op':'insert','parent':'/accounts','name':'a%d','placement':'spread'}"
              .formatted(random.nextInt(ACCOUNT_COUNT)));
    }
    return List.of(
        formatExpect(duplicate, "balance", balance),
        formatAdd(survivor, "balance", balance),
        "{'op':'merge','node':'%s','into':'%s','withChildren':true}"
            .formatted(duplicate, survivor));
  }

  private static List<String> listAmounts(String account, int amount) {
    return new ArrayList<>(
        List.of(
            formatAdd(account, "balance", amount),
            "{'op':'ensure','parent':'/stock','name':'sales'}",
            formatAdd("/stock/sales", "sold", amount),
            formatAdd("/stock", "available", -amount)));
  }

  private static String formatAdd(String path, String field, int delta) {
    return "{'op':'add','node':'%s','field':'%s','delta':%d}".formatted(path, field, delta);
  }

  private static String formatSet(String path, String field, int value) {
    return "{'op':'set','node':'%s','field':'%s','value':%d}".formatted(path, field, value);
  }

  private static String formatExpect(String path, String field, int value) {
    return "{'op':'expect','node':'%s','field':'%s','equals':%d}".formatted(path, field, value);
  }

  /** Nothing else runs, so the dry run must predict each result. */
  private void revertPeriod(JsonNode start) {
    String request = "{'author':'%s','from':%s,'label':'work','limit':1000,'dryRun':%s}";
    String author = SimulatedCluster.OPERATOR.subject();
    JsonNode dryRun = await(send("POST /v1/revert", request.formatted(author, start, true)));
    JsonNode realRun = await(send("POST /v1/revert", request.formatted(author, start, false)));
    int count = Math.min(dryRun.get("results").size(), realRun.get("results").size());
    for (int index = 0; index < count; index++) {
      JsonNode predicted = dryRun.get("results").get(index);
      JsonNode result = realRun.get("results").get(index);
      assertThat(result.get("plan"))
          .as("%s after %s", result, predicted)
          .isEqualTo(predicted.get("plan"));
    }
  }

  /** Also refreshes the accounts and orders from which the next round chooses. */
  private void checkSums() {
    accounts.clear();
    orders.clear();
    JsonNode root = await(send("GET /v1/tree", "{'node':'/'}")).get("node");
    for (JsonNode account : findChild(root, "accounts").path("children")) {
      String path = "/accounts/" + account.get("name").textValue();
      int sum = 0;
      for (JsonNode order : account.path("children")) {
        orders.add(
            new Order(path, order.get("name").textValue(), order.at("/fields/total").intValue()));
        sum += orders.getLast().total;
      }
      assertThat(account.at("/fields/balance").intValue()).as("%s", account).isEqualTo(sum);
      accounts.add(path);
      balancesByAccount.put(path, sum);
    }
    assertThat(findChild(root, "stock").at("/children/0/fields/sold").intValue())
        .as("sold in %s", root)
        .isEqualTo(orders.stream().mapToInt(Order::total).sum());
  }

  private static JsonNode findChild(JsonNode parent, String name) {
    return parent
        .get("children")
        .valueStream()
        .filter(child -> child.get("name").textValue().equals(name))
        .findFirst()
        .orElseThrow();
  }

  /** Returns the number of reverts in the feed. */
  private int checkRefunds() {
    Map<String, Integer> earlierCountsByCommit = new HashMap<>();
    int stockCountCount = 0;
    int revertCount = 0;
    for (JsonNode event : await(send("GET /v1/feed", "{'limit':10000}")).get("events")) {
      String label =
          event.get("status").asText().equals("committed")
              ? event.at("/metadata/label").asText()
              : "";
      stockCountCount += label.equals("count") ? 1 : 0;
      earlierCountsByCommit.put(event.get("transaction").textValue(), stockCountCount);
      revertCount += label.equals("revert") ? 1 : 0;
      if (label.equals("revert")
          && event.get("effects").findValuesAsText("field").contains("available")) {
        assertThat(earlierCountsByCommit.get(event.at("/metadata/businessKey").textValue()))
            .as("stock counts before the commit that %s reverses", event)
            .isEqualTo(stockCountCount);
      }
    }
    return revertCount;
  }

  private CompletableFuture<JsonNode> transact(String label, List<String> operations) {
    return send(
        "POST /v1/transact",
        "{'idempotencyKey':'%d','metadata':{'label':'%s'},'operations':[%s]}"
            .formatted(requestCount++, label, String.join(",", operations)));
  }

  /** Repeats the request after a transient failure, such as a timeout of a lock. */
  private CompletableFuture<JsonNode> send(String route, String request) {
    return cluster
        .getOffice(1 + random.nextInt(NODE_COUNT))
        .call(route, request.replace('\'', '"'))
        .exceptionallyCompose(
            error ->
                Futures.toError(error).isTransient()
                    ? send(route, request)
                    : CompletableFuture.failedFuture(error));
  }

  private <T> T await(CompletableFuture<T> future) {
    return simulation.await(future, TIMEOUT_MILLIS);
  }
}

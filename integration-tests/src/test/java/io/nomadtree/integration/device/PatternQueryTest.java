package io.nomadtree.integration.device;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.nomadtree.client.Device;
import io.nomadtree.client.NodeReference;
import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.client.query.ChildQuery;
import io.nomadtree.client.query.FieldCondition;
import io.nomadtree.client.query.TotalsGroup;
import io.nomadtree.client.query.TotalsQuery;
import io.nomadtree.client.state.ChangeCause;
import io.nomadtree.client.view.TreeNode;
import io.nomadtree.client.view.TreeReader;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.Values;
import io.nomadtree.server.json.Json;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Queries over path patterns. pattern-query.test.ts has the same for TypeScript. */
final class PatternQueryTest extends ClusterTestBase {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int STEP_COUNT = Integer.getInteger("nomadtree.queryStepCount", 200);

  /** The children of the top node, of a territory, an account, "orders" and an order. */
  private static final List<Integer> CHILD_COUNTS = List.of(2, 2, 1, 10, 7);

  private static final int LINE_LEVEL = CHILD_COUNTS.size();

  private record Results(
      List<String> monthlyTotals, List<String> totalsByStatus, List<TreeNode> openLines) {}

  private final Random random = new Random(Long.getLong("nomadtree.querySeed", 1));
  private final String top = "/" + testName + "/sales";

  @Test
  void returnsTheResultsOfTheVectorsForPendingAndDownloadedNodes() throws IOException {
    JsonNode vectors =
        Json.parse(Files.readAllBytes(Path.of("../conformance/pattern-queries.json")));
    List<String> inserts = new ArrayList<>(List.of(formatInsert("~", "sales", "{}")));
    vectors
        .get("nodes")
        .forEachEntry(
            (name, fields) -> {
              Path path = Path.of(top, name);
              inserts.add(
                  formatInsert(
                      path.getParent().toString(),
                      path.getFileName().toString(),
                      Json.format(fields)));
            });
    office.transact(inserts.toArray(String[]::new));
    checkVectors(office, vectors);
    office.sync();
    rep.sync();
    checkVectors(rep, vectors);
    assertThat(vectors.get("errors")).isNotEmpty();
    for (JsonNode vector : vectors.get("errors")) {
      JsonNode reply = rep.send(Json.format(createRequest(vector.get("method").asText(), vector)));
      assertThat(reply.path("error").toString())
          .as("%s", vector)
          .contains("MALFORMED", vector.get("message").asText());
    }
  }

  @Test
  void groupsAndFiltersReferencesByTheirTarget() {
    NodeId stock = NodeId.parse(rep.getId("~/stock"));
    rep.device()
        .transact(
            tx -> {
              tx.set(tx.resolve("/" + testName + "/west/acme"), "item", NodeReference.live(stock));
              tx.set(
                  tx.resolve("/" + testName + "/west/bolt"), "item", NodeReference.pinned(stock));
            });
    JsonNode group =
        rep.execute(
                "{'command':'queryTotals','pattern':'~/**','groupBy':['item'],"
                    + "'where':[{'field':'item','equals':{'ref':'%s'}}]}".formatted(stock))
            .at("/groups/0");
    assertThat(group.get("count").asInt()).isEqualTo(2);
    assertThat(group.at("/key/0/ref").asText()).isEqualTo(stock.toString());
  }

  @Test
  void liveResultsEqualARecomputationAfterRandomChanges() {
    Device writer = office.device();
    Device tablet = rep.device();
    writer.transact(tx -> insertSubtree(tx, tx.resolve("/" + testName), "sales", 0));
    sync(writer);
    sync(tablet);
    AtomicReference<Object> live = new AtomicReference<>();
    tablet.watch(this::runQueries, live::set, live::set);
    for (int step = 0; step < STEP_COUNT; step++) {
      switch (random.nextInt(10)) {
        case 0, 1, 2, 3 -> tablet.transact(this::changeNodes);
        case 4 ->
            assertThatThrownBy(() -> tablet.transact(this::changeAndAbort)).hasMessage("abort");
        case 5 -> assertThat(tablet.upload(TIMEOUT).isComplete()).isTrue();
        case 6 -> sync(tablet);
        case 7 -> {
          // The download arrives below pending work that it can contradict.
          writer.transact(this::changeNodes);
          sync(writer);
          AtomicBoolean hasSaved = new AtomicBoolean();
          tablet.transact(this::changeNodes);
          Runnable remove =
              tablet.addChangeListener(
                  cause -> {
                    if (cause == ChangeCause.VERDICTS_RECEIVED && !hasSaved.getAndSet(true)) {
                      tablet.transact(this::changeNodes);
                    }
                  });
          sync(tablet);
          remove.run();
        }
        default -> {
          writer.transact(this::changeNodes);
          sync(writer);
        }
      }
      if (step == STEP_COUNT / 2) {
        tablet.resetCache();
        assertThat(live.get()).isEqualTo(tablet.read(this::recomputeResults));
        sync(tablet);
      }
      assertThat(live.get()).as("step %d", step).isEqualTo(tablet.read(this::recomputeResults));
    }
    assertThat(tablet.getRefusals()).isNotEmpty();
  }

  private void changeAndAbort(TransactionBuilder tx) {
    changeNodes(tx);
    assertThat(runQueries(tx.snapshot())).isEqualTo(recomputeResults(tx.snapshot()));
    throw new IllegalStateException("abort");
  }

  private Results runQueries(TreeReader reader) {
    String lines = top + "/*/*/orders/*/*";
    TotalsQuery revenue = TotalsQuery.COUNT.sum("revenue", "quantity", "price");
    return new Results(
        formatGroups(reader.queryTotals(lines, revenue.groupBy("../date", 7).groupBy("../../../"))),
        formatGroups(reader.queryTotals(top + "/**", revenue.groupBy("status"))),
        reader
            .queryNodes(
                lines,
                List.of(FieldCondition.equalTo("../status", "open")),
                ChildQuery.orderBy("price").search("1", "../../../date").limit(100_000))
            .nodes());
  }

  private static List<String> formatGroups(List<TotalsGroup> groups) {
    return groups.stream()
        .map(
            group ->
                formatGroup(
                    group.key().stream()
                        .map(key -> key.getText() + " ")
                        .collect(Collectors.joining()),
                    group.count(),
                    group.sums().get("revenue")))
        .toList();
  }

  private static String formatGroup(String key, int count, BigDecimal revenue) {
    return key + count + " " + revenue.stripTrailingZeros().toPlainString();
  }

  private Results recomputeResults(TreeReader reader) {
    Map<String, List<TreeNode>> byMonth = new TreeMap<>();
    Map<String, List<TreeNode>> byStatus = new TreeMap<>();
    List<TreeNode> openLines = new ArrayList<>();
    for (List<TreeNode> lineage : listLineages(reader)) {
      TreeNode node = lineage.getLast();
      byStatus.computeIfAbsent(getText(node, "status") + " ", _ -> new ArrayList<>()).add(node);
      if (lineage.size() == LINE_LEVEL + 1 && lineage.get(3).name().equals("orders")) {
        TreeNode account = lineage.get(2);
        TreeNode order = lineage.get(4);
        String month = getText(order, "date").replaceAll("-..$", "");
        byMonth
            .computeIfAbsent(month + " " + account.name() + " ", _ -> new ArrayList<>())
            .add(node);
        if (getText(order, "status").equals("open") && getText(account, "date").contains("1")) {
          openLines.add(node);
        }
      }
    }
    openLines.sort(
        Comparator.comparing(
                (TreeNode node) -> node.getDecimal("price"),
                Comparator.nullsFirst(Comparator.naturalOrder()))
            .thenComparing(node -> node.id().toString()));
    return new Results(sumGroups(byMonth), sumGroups(byStatus), openLines);
  }

  private static List<String> sumGroups(Map<String, List<TreeNode>> nodesByKey) {
    List<String> groups = new ArrayList<>();
    nodesByKey.forEach(
        (key, nodes) -> {
          BigDecimal revenue = BigDecimal.ZERO;
          for (TreeNode node : nodes) {
            BigDecimal price = Values.toNumber(node.fields().getOrDefault("price", Values.ABSENT));
            revenue =
                revenue.add(
                    price.multiply(
                        Values.toNumber(node.fields().getOrDefault("quantity", Values.ABSENT))));
          }
          groups.add(formatGroup(key, nodes.size(), revenue));
        });
    return groups;
  }

  private static String getText(TreeNode node, String field) {
    return node.fields().getOrDefault(field, Values.ABSENT).getText();
  }

  /** Returns the nodes from the top down to each node of the subtree. */
  private List<List<TreeNode>> listLineages(TreeReader reader) {
    List<List<TreeNode>> lineages = new ArrayList<>();
    Stream.ofNullable(reader.findNode(top)).forEach(node -> lineages.add(List.of(node)));
    for (int i = 0; i < lineages.size(); i++) {
      List<TreeNode> lineage = lineages.get(i);
      for (TreeNode child : reader.getChildren(lineage.getLast().id())) {
        lineages.add(Stream.concat(lineage.stream(), Stream.of(child)).toList());
      }
    }
    return lineages;
  }

  private void changeNodes(TransactionBuilder tx) {
    // A transaction needs an operation.
    tx.add(tx.resolve("/" + testName + "/stock"), "available", 1);
    for (int count = 1 + random.nextInt(3); count > 0; count--) {
      List<List<TreeNode>> lineages = listLineages(tx.snapshot());
      try {
        changeNode(tx, lineages);
      } catch (NomadtreeException e) {
        // The guard of a random operation can be false.
      }
    }
  }

  private void changeNode(TransactionBuilder tx, List<List<TreeNode>> lineages) {
    List<TreeNode> lineage = drawLineage(lineages, 1 + random.nextInt(LINE_LEVEL));
    int level = lineage.size() - 1;
    NodeId node = lineage.getLast().id();
    // Most moves and merges stay at their level.
    int otherLevel = random.nextInt(5) > 0 ? level : 1 + random.nextInt(LINE_LEVEL);
    NodeId other = drawLineage(lineages, otherLevel).getLast().id();
    NodeId parent = drawLineage(lineages, Math.max(0, otherLevel - 1)).getLast().id();
    switch (level == 0 || lineages.size() < 300 ? 0 : random.nextInt(10)) {
      case 0 -> insertSubtree(tx, parent, drawName(), otherLevel);
      case 1, 2 -> drawFields().forEach((field, value) -> tx.set(node, field, value));
      case 3 -> tx.set(node, "price", null);
      case 4 -> tx.rename(node, random.nextBoolean() ? "orders" : drawName());
      case 5, 6 -> tx.move(node, parent);
      case 7 -> tx.delete(node);
      case 8 -> tx.mergeWithChildren(node, other);
      default -> {
        NodeId account = drawLineage(lineages, 2).getLast().id();
        tx.delete(tx.ensure(account, "orders"));
        insertSubtree(tx, tx.ensure(account, "orders"), drawName(), 4);
      }
    }
  }

  private List<TreeNode> drawLineage(List<List<TreeNode>> lineages, int level) {
    List<List<TreeNode>> candidates =
        lineages.stream().filter(lineage -> lineage.size() == level + 1).toList();
    return candidates.isEmpty()
        ? lineages.getFirst()
        : candidates.get(random.nextInt(candidates.size()));
  }

  private void insertSubtree(TransactionBuilder tx, NodeId parent, String name, int level) {
    NodeId node = level == 3 ? tx.ensure(parent, "orders") : tx.insert(parent, name, drawFields());
    for (int i = 0; level < LINE_LEVEL && i < CHILD_COUNTS.get(level); i++) {
      insertSubtree(tx, node, drawName(), level + 1);
    }
  }

  /** The same seed gives the same order of the fields. */
  private Map<String, Object> drawFields() {
    return new TreeMap<>(
        Map.of(
            "date",
            "2027-0" + (1 + random.nextInt(3)) + "-0" + (1 + random.nextInt(2)),
            "status",
            random.nextInt(3) > 0 ? "open" : "hold",
            "quantity",
            random.nextInt(20) - 5,
            "price",
            BigDecimal.valueOf(random.nextInt(1000), random.nextInt(4))));
  }

  private String drawName() {
    return "n" + random.nextInt(Integer.MAX_VALUE);
  }

  private void checkVectors(JsonDevice device, JsonNode vectors) {
    assertThat(vectors.get("nodeQueries")).isNotEmpty();
    for (JsonNode vector : vectors.get("nodeQueries")) {
      for (int limit : List.of(1, 100)) {
        List<String> names = new ArrayList<>();
        ObjectNode request = createRequest("queryNodes", vector).put("limit", limit);
        do {
          JsonNode page = device.send(Json.format(request));
          assertThat(page.get("error")).as("%s", vector).isNull();
          page.get("nodes").forEach(node -> names.add(node.get("name").asText()));
          request.set("after", page.get("next"));
        } while (request.hasNonNull("after"));
        assertThat(String.join(" ", names))
            .as("%s", vector)
            .isEqualTo(vector.get("names").asText());
      }
    }
    assertThat(vectors.get("totalsQueries")).isNotEmpty();
    for (JsonNode vector : vectors.get("totalsQueries")) {
      JsonNode reply = device.send(Json.format(createRequest("queryTotals", vector)));
      assertThat(Json.format(reply))
          .as("%s", vector)
          .isEqualTo("{\"groups\":" + Json.format(vector.get("groups")) + "}");
    }
  }

  private ObjectNode createRequest(String command, JsonNode vector) {
    return ((ObjectNode) vector.get("query").deepCopy())
        .put("command", command)
        .put("pattern", vector.get("pattern").asText().replace("~", top));
  }

  private static void sync(Device device) {
    assertThat(device.sync(TIMEOUT).isComplete()).isTrue();
  }
}

package io.nomadtree.integration.device;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.nomadtree.client.Device;
import io.nomadtree.client.TransactionBuilder;
import io.nomadtree.client.connection.ClientOptions;
import io.nomadtree.client.query.ChildPage;
import io.nomadtree.client.query.ChildQuery;
import io.nomadtree.client.view.TreeNode;
import io.nomadtree.core.NodeId;
import io.nomadtree.server.json.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Queries of SQLite devices on a running cluster. query.test.ts has the same for TypeScript. */
final class ChildQueryTest extends ClusterTestBase {
  private final Random random = new Random(1);
  private Device writer;
  private Device tablet;
  private NodeId products;
  private NodeId archive;

  @BeforeEach
  void openDevices() throws IOException {
    writer = openStore("writer");
    tablet = openStore("tablet");
    products = tablet.read(reader -> reader.getNode("/" + testName + "/stock").id());
    archive = tablet.read(reader -> reader.getNode("/" + testName + "/east").id());
  }

  @AfterEach
  void closeStores() {
    writer.close();
    tablet.close();
  }

  @Test
  void returnsTheResultsOfTheVectorsForPendingAndDownloadedNodes() throws IOException {
    JsonNode vectors = Json.parse(Files.readAllBytes(Path.of("../conformance/queries.json")));
    writer.transact(
        tx ->
            vectors
                .get("children")
                .forEachEntry(
                    (name, json) -> {
                      Map<String, Object> fields = new HashMap<>();
                      json.forEachEntry((field, value) -> fields.put(field, toObject(value)));
                      tx.insert(products, name, fields);
                    }));
    checkVectors(writer, vectors);
    sync(writer);
    sync(tablet);
    checkVectors(tablet, vectors);
  }

  @Test
  void indexFollowsLocalChangesDownloadsAndRestarts() throws IOException {
    commitChanges(tx -> insertProducts(tx, 1500));
    for (int round = 0; round < 12; round++) {
      checkAgainstScan();
      tablet.transact(tx -> changeProducts(tx, 5));
      checkAgainstScan();
      if (round % 3 == 1) {
        // The download arrives while the index is only on disk.
        tablet.close();
        tablet = openStore("tablet");
      }
      sync(tablet);
      sync(writer);
      int changeCount = round == 5 || round == 7 ? 1200 : 20;
      commitChanges(tx -> changeProducts(tx, changeCount));
      // These change no entry of the index by name.
      commitChanges(
          tx ->
              tx.snapshot().getChildren(products).stream()
                  .limit(changeCount)
                  .forEach(node -> tx.add(node.id(), "price", 1)));
      if (round == 8) {
        tablet.resetCache();
        sync(tablet);
      }
    }
    checkAgainstScan();

    commitChanges(tx -> tx.delete(products));
    assertThatThrownBy(this::checkAgainstScan).hasMessageContaining("does not exist");
  }

  @Test
  void ignoresAnIndexThatEarlierFoldingRulesHaveBuilt() throws IOException, SQLException {
    commitChanges(tx -> insertProducts(tx, 300));
    readAllPages(tablet, ChildQuery.orderBy("price"));
    tablet.close();
    // The index by price gets the name under which release 0.3.0 stored the index by name.
    try (Stream<Path> files = Files.walk(directory.resolve("tablet"))) {
      Path replica =
          files
              .filter(file -> file.toString().matches(".*/replica[^/]*\\.sqlite"))
              .findAny()
              .orElseThrow();
      try (Connection database = DriverManager.getConnection("jdbc:sqlite:" + replica);
          Statement statement = database.createStatement()) {
        assertThat(
                statement.executeUpdate("UPDATE child_indexes SET name = '" + products + " 0: 0:'"))
            .isOne();
      }
    }

    tablet = openStore("tablet");

    checkAgainstScan();
  }

  @Test
  void liveQueryReportsEachDifferentResultUntilItEnds() {
    List<Object> results = new ArrayList<>();
    ChildQuery cheapest = ChildQuery.orderBy("price").limit(1);
    Runnable stop =
        tablet.watch(
            reader -> listNames(reader.queryChildren(products, cheapest).nodes()),
            results::add,
            error -> results.add("error"));

    commitChanges(tx -> tx.insert(products, "tea", Map.of("price", 5)));
    commitChanges(tx -> tx.insert(products, "wine", Map.of("price", 9)));
    tablet.transact(tx -> tx.insert(products, "salt", Map.of("price", 1)));
    tablet.transact(tx -> tx.delete(products));
    stop.run();
    sync(tablet);

    assertThat(results).containsExactly(List.of(), List.of("tea"), List.of("salt"), "error");
    assertThatThrownBy(() -> cheapest.after("page-2")).hasMessageContaining("not the next");
    assertThatThrownBy(() -> cheapest.min(1).max("z")).hasMessageContaining("different types");
  }

  private void checkVectors(Device device, JsonNode vectors) {
    assertThat(vectors.get("queries")).isNotEmpty();
    for (JsonNode vector : vectors.get("queries")) {
      JsonNode json = vector.get("query");
      String[] fields =
          json.path("searchFields").valueStream().map(JsonNode::asText).toArray(String[]::new);
      ChildQuery query =
          ChildQuery.orderBy(json.path("orderBy").asText())
              .search(json.path("search").asText(), fields);
      query = json.has("descending") ? query.descending() : query;
      query = json.has("min") ? query.min(toObject(json.get("min"))) : query;
      query = json.has("max") ? query.max(toObject(json.get("max"))) : query;
      for (int limit : List.of(1, 3, 100)) {
        assertThat(String.join(" ", listNames(readAllPages(device, query.limit(limit)))))
            .as("%s", json)
            .isEqualTo(vector.get("names").asText());
      }
    }
  }

  private void checkAgainstScan() {
    List<TreeNode> children = tablet.read(reader -> reader.getChildren(products));
    assertThat(readAllPages(tablet, ChildQuery.orderBy("price").descending()))
        .isEqualTo(
            children.stream()
                .sorted(
                    Comparator.comparing((TreeNode node) -> node.getDecimal("price"))
                        .thenComparing(node -> node.id().toString())
                        .reversed())
                .toList());
    assertThat(readAllPages(tablet, ChildQuery.orderBy(ChildQuery.NODE_NAME).search("7")))
        .isEqualTo(children.stream().filter(node -> node.name().contains("7")).toList());
  }

  private List<TreeNode> readAllPages(Device device, ChildQuery query) {
    List<TreeNode> nodes = new ArrayList<>();
    String next = null;
    do {
      ChildQuery pageQuery = query.after(next);
      ChildPage page = device.read(reader -> reader.queryChildren(products, pageQuery));
      nodes.addAll(page.nodes());
      next = page.next();
    } while (next != null);
    return nodes;
  }

  private void insertProducts(TransactionBuilder tx, int count) {
    for (int i = 0; i < count; i++) {
      tx.insert(products, drawName(), Map.of("price", random.nextInt(200) - 50));
    }
  }

  private void changeProducts(TransactionBuilder tx, int count) {
    tx.snapshot().getChildren(archive).stream().limit(2).forEach(n -> tx.move(n.id(), products));
    List<TreeNode> children = new ArrayList<>(tx.snapshot().getChildren(products));
    for (int i = 0; i < count; i++) {
      NodeId node = children.remove(random.nextInt(children.size())).id();
      switch (i % 5) {
        case 0 -> tx.delete(node);
        case 1 -> tx.move(node, archive);
        case 2 -> tx.rename(node, drawName());
        default -> tx.add(node, "price", random.nextInt(50));
      }
    }
    insertProducts(tx, count / 2);
  }

  private String drawName() {
    return "sku" + random.nextLong(Long.MAX_VALUE);
  }

  private void commitChanges(Consumer<TransactionBuilder> body) {
    writer.transact(body);
    sync(writer);
    assertThat(writer.getRefusals()).isEmpty();
    sync(tablet);
  }

  private Device openStore(String name) throws IOException {
    Device device =
        Device.open(
            directory.resolve(name),
            ClientOptions.of(shared.cluster().getUrls(), shared.cluster().getAdministratorToken()));
    device.subscribe("/" + testName);
    sync(device);
    return device;
  }

  private static void sync(Device device) {
    assertThat(device.sync(Duration.ofMinutes(2)).isComplete()).isTrue();
  }

  private static List<String> listNames(List<TreeNode> nodes) {
    return nodes.stream().map(TreeNode::name).toList();
  }

  private static Object toObject(JsonNode value) {
    if (value.isNumber()) {
      return value.decimalValue();
    }
    return value.isBoolean() ? (Object) value.booleanValue() : value.textValue();
  }
}

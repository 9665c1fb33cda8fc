package io.nomadtree.importer;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.core.Values;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.Reference;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The order of the rows decides neither what a pinned reference shows nor whether rules hold. */
class ImportOrderTest extends BulkTestBase {
  private static final String MAPPING =
      """
      {"tables": [
        {"file": "orders.csv", "columns": {"order": "text", "status": "text"},
         "nodes": [{"type": "order", "path": ["orders"], "name": "{order}"}]},
        {"file": "lines.csv", "columns": {"order": "text", "sku": "text", "price": "decimal"},
         "nodes": [{"parent": {"type": "order", "key": "{order}"}, "name": "{sku}",
                    "references": {"product": {"type": "product", "key": "{sku}", "pinned": true}}}]},
        {"file": "products.csv", "columns": {"sku": "text", "price": "decimal"},
         "nodes": [{"type": "product", "path": ["products"], "name": "{sku}"}]}]}
      """;

  @Test
  void pinsReferenceWhereItsTargetHasTheValuesOfTheInput() throws IOException {
    writeOrders(1, "10.50");
    assertExitCode(runImport(), 0);
    writeOrders(2, "11.75");
    assertExitCode(runImport("--update"), 0);

    assertThat(readPinnedPrice(readSubtree(target + "/orders/0/a").getFirst())).isEqualTo("10.50");
    assertThat(readPinnedPrice(readSubtree(target + "/orders/1/a").getFirst())).isEqualTo("11.75");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'TARGET/orders/*', 'sealed': {'field': 'status', 'values': ['shipped']}",
        "'TARGET/orders/*/*', 'fields': {'product': {'type': 'reference', 'required': true}}",
        "'TARGET/orders/*/*', 'fields': {'price': {'copyOf': {'reference': 'product', 'path': 'TARGET/products/*'}}}"
      })
  void importsRowsThatSatisfyARule(String rule) throws IOException {
    String rules =
        ("{'rules': [{'path': " + rule + "}]}").replace('\'', '"').replace("TARGET", target);
    assertExitCode(runOnCluster("rules", "set", writeFile("rules.json", rules)), 0);
    writeOrders(1000, "10.50");

    assertExitCode(runImport(), 0);

    assertThat(readSubtree(target + "/orders")).hasSize(3001);
  }

  /**
   * Each row refers to the next one. The rule does not apply to the last row. Below an inserted
   * parent, the chain is in one transaction.
   */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'path': ['{group}']",
        "{'type': 'group', 'shared': true, 'name': '{group}'}, {'parent': {'type': 'group', 'key': '{group}'}"
      })
  void importsLongChainOfRequiredReferences(String nodesPrefix) throws IOException {
    int referenceCount = 300;
    String rules =
        """
        {"rules": [{"path": "%s/chain/*", "fields": {"next": {"type": "reference", "required": true}}}]}
        """
            .formatted(target);
    assertExitCode(runOnCluster("rules", "set", writeFile("rules.json", rules)), 0);
    writeFile(
        "mapping.json",
        """
        {"tables": [{"file": "rows.csv", "columns": {"group": "text", "id": "text", "next": "text"},
          "nodes": [%s, "type": "row", "name": "{id}",
                     "references": {"next": {"type": "row", "key": "{next}"}}}]}]}
        """
            .formatted(nodesPrefix.replace('\'', '"')));
    StringBuilder rows = new StringBuilder("group,id,next\n");
    for (int index = 0; index < referenceCount; index++) {
      rows.append("chain,row%d,row%d\n".formatted(index, index + 1));
    }
    writeFile("rows.csv", rows + "end,row" + referenceCount + ",\n");

    assertExitCode(runImport(), 0);

    assertThat(readSubtree(target + "/chain")).hasSize(1 + referenceCount);
  }

  /** The references form cycles, also with ancestors and descendants, and chains of any length. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 5, 9, 20, 60, 300, 4500})
  void importsRandomHierarchyWithRandomReferences(int rowCount) throws IOException {
    writeFile(
        "mapping.json",
        """
        {"tables": [{"file": "rows.csv", "keepTotalRows": true,
          "columns": {"id": "text", "parent": "text", "next": "text", "product": "text", "price": "integer"},
          "nodes": [{"type": "row", "name": "{id}", "parent": {"type": "row", "key": "{parent}"},
                     "references": {"next": {"type": "row", "key": "{next}"},
                                    "product": {"type": "row", "key": "{product}", "pinned": true}}}]}]}
        """);
    Random random = new Random(rowCount);
    int[] parents = new int[rowCount];
    List<String> paths = new ArrayList<>();
    for (int id = 0; id < rowCount; id++) {
      parents[id] = random.nextInt(5) == 0 ? id : random.nextInt(id + 1);
      paths.add((parents[id] == id ? "." : paths.get(parents[id])) + "/" + id);
    }
    List<String> rows = new ArrayList<>();
    List<String> expected = new ArrayList<>(List.of("."));
    for (int id = 0; id < rowCount; id++) {
      int next = random.nextInt(rowCount);
      int product = random.nextInt(rowCount);
      boolean hasProduct = random.nextInt(8) == 0;
      rows.add("%d,%d,%d,%s,7".formatted(id, parents[id], next, hasProduct ? product : ""));
      expected.add(
          "%s {next=live %s, price=7%s}"
              .formatted(
                  paths.get(id),
                  paths.get(next),
                  hasProduct ? ", product=pinned " + paths.get(product) : ""));
    }
    Collections.shuffle(rows, random);
    writeFile("rows.csv", "id,parent,next,product,price\n" + String.join("\n", rows));

    assertExitCode(runImport(), 0);
    assertExitCode(runImport(), 0);

    assertThat(describeSubtree(target)).isEqualTo(expected.stream().sorted().toList());
    assertThat(readSubtree(target))
        .filteredOn(node -> Values.findField(node.getFieldsList(), "product").hasReference())
        .allMatch(node -> readPinnedPrice(node).equals("7"));
  }

  private void writeOrders(int orderCount, String price) throws IOException {
    writeFile("mapping.json", MAPPING);
    writeFile("orders.csv", "order,status\n" + createLines(orderCount, "#,shipped"));
    writeFile(
        "lines.csv", "order,sku,price\n" + createLines(orderCount, "#,a," + price + "\n#,b,1"));
    writeFile("products.csv", "sku,price\na," + price + "\nb,1\n");
  }

  private static String readPinnedPrice(Node line) {
    Reference product = Values.findField(line.getFieldsList(), "product").getReference();
    List<Node> nodes =
        server.readSubtree(
            ReadRequest.newBuilder()
                .setNode(product.getNode())
                .setTimestamp(product.getPinnedTimestamp())
                .setDepth(0)
                .build());
    assertThat(nodes).hasSize(1);
    return Values.findField(nodes.getFirst().getFieldsList(), "price").getDecimal();
  }
}

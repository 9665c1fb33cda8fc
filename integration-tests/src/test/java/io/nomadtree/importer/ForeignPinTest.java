package io.nomadtree.importer;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.NodeReference;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.Field;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** An export of another cluster pins a node that this cluster lacks. */
class ForeignPinTest extends BulkTestBase {
  @Test
  void resumedImportStoresThePinUnchanged() throws IOException {
    commitEdit(
        tx -> {
          NodeId product = tx.insert(NodeId.ROOT, target.substring(1) + "-outside", Map.of());
          NodeId orders = tx.insert(NodeId.ROOT, target.substring(1), Map.of());
          tx.insert(orders, "1", Map.of("quantity", 5, "product", NodeReference.pinned(product)));
        });
    Path file = directory.resolve("orders.jsonl");
    assertExitCode(runOnCluster("export", target, file), 0);
    String productId = NodeId.of(readSubtree(target + "-outside").getFirst().getId()).toString();
    Files.writeString(file, Files.readString(file).replace(productId, "12".repeat(20)));
    assertExitCode(runOnCluster("import", "--into", "/whole", file), 0);

    setRules("{\"path\":\"/resumed/*\",\"fields\":{\"quantity\":{\"max\":4}}}");
    assertExitCode(runOnCluster("import", "--into", "/resumed", file), 1);
    setRules("");
    assertExitCode(runOnCluster("import", "--into", "/resumed", file), 0);

    assertThat(describeSubtree("/resumed").getLast()).contains("pinned " + "12".repeat(20));
    List<Field> expected = readSubtree("/whole/1").getFirst().getFieldsList();
    assertThat(readSubtree("/resumed/1").getFirst().getFieldsList())
        .containsExactlyInAnyOrderElementsOf(expected);
  }

  private void setRules(String rule) throws IOException {
    Path file = writeFile("rules.json", "{\"rules\":[" + rule + "]}");
    assertExitCode(runOnCluster("rules", "set", file), 0);
  }
}

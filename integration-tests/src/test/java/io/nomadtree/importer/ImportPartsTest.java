package io.nomadtree.importer;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.Device;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.integration.commands.CommandResult;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.ReadRequest;
import io.nomadtree.protocol.Reference;
import io.nomadtree.protocol.Value;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ImportPartsTest extends BulkTestBase {
  private static final String ITEM_MAPPING =
      """
      {"tables": [{"file": "rows.csv", "columns": {"id": "text", "price": "decimal"},
                   "nodes": [{"path": ["items"], "name": "{id}", "placement": "spread"}]}]}
      """;
  private static final String LINE_MAPPING =
      """
      {"tables": [{"file": "rows.csv", "columns": {"item": "text", "gift": "text"},
        "nodes": [{"parent": {"path": ["TARGET", "items", "{item}"]},
                   "references": {"gift": {"path": ["TARGET", "items", "{gift}"], "pinned": true}}}]}]}
      """;
  private static final String ORDER_MAPPING =
      """
      {"tables": [{"file": "rows.csv", "columns": {"item": "text", "order": "text"}, "nodes": [
        {"type": "order", "key": "{order}", "shared": true, "parent": {"path": ["TARGET", "items", "{item}"]},
         "path": ["orders"], "fields": {"number": "order"}},
        {"parent": {"type": "order", "key": "{order}"}}]}]}
      """;

  @Test
  void mergesPartsOfConcurrentCommands() throws IOException {
    writeFile("mapping.json", ITEM_MAPPING);
    for (String name : List.of("a", "b", "c", "d")) {
      writePart(name, "id,price\n" + name + ",1\n");
    }

    CompletableFuture<CommandResult> other =
        CompletableFuture.supplyAsync(() -> importParts("c", "d"));

    assertThat(assertExitCode(importParts("a", "b"), 0)).contains("rows: 2,");
    assertExitCode(other.join(), 0);
    assertThat(describeSubtree(target))
        .containsExactly(
            ".",
            "./items",
            "./items/a {price=1}",
            "./items/b {price=1}",
            "./items/c {price=1}",
            "./items/d {price=1}");
  }

  @Test
  void resolvesPathsOfExistingNodesAndImportsEachPartOnce() throws IOException {
    importItemsAndWriteLineMapping();
    writePart("first", "item,gift\na,b\na,\n");
    writePart("second", "item,gift\na,b\n");

    assertExitCode(importParts("first"), 0);
    assertExitCode(importParts("second", "first"), 0);

    assertThat(describeSubtree(target))
        .filteredOn(line -> line.startsWith("./items/a/"))
        .containsExactly(
            "./items/a/",
            "./items/a/ {gift=pinned ./items/b}",
            "./items/a/ {gift=pinned ./items/b}");
    Reference gift =
        readSubtree(target + "/items/a").stream()
            .map(node -> Values.findField(node.getFieldsList(), "gift"))
            .filter(Value::hasReference)
            .findFirst()
            .orElseThrow()
            .getReference();
    ReadRequest pinned =
        ReadRequest.newBuilder()
            .setNode(gift.getNode())
            .setTimestamp(gift.getPinnedTimestamp())
            .build();
    assertThat(server.readSubtree(pinned)).extracting(Node::getName).containsExactly("b");
  }

  @ParameterizedTest
  @ValueSource(strings = {"spread", "inherit"})
  void resolvesPathsAmongManyChildren(String placement) throws IOException {
    writeFile("mapping.json", ITEM_MAPPING.replace("spread", placement));
    writePart(
        "items",
        IntStream.range(0, 100)
            .mapToObj(i -> i + ",1\n")
            .collect(Collectors.joining("", "id,price\n", "")));
    assertExitCode(importParts("items"), 0);
    writeFile("mapping.json", LINE_MAPPING.replace("TARGET", target.substring(1)));
    writePart("lines", "item,gift\n99,0\n100,0\n");

    assertThat(assertExitCode(importParts("--skip-bad-rows", "lines"), 3)).contains("errors: 1");

    assertThat(describeSubtree(target)).containsOnlyOnce("./items/99/ {gift=pinned ./items/0}");
  }

  @Test
  void rejectsChangedPartBeforeWriting() throws IOException {
    writeFile("mapping.json", ITEM_MAPPING);
    writePart("part", "id,price\na,1\n");
    assertExitCode(importParts("part"), 0);
    writePart("part", "id,price\nb,1\n");

    assertThat(assertExitCode(importParts("part"), 1)).contains("was imported from other files");

    assertThat(describeSubtree(target)).containsExactly(".", "./items", "./items/a {price=1}");
  }

  @Test
  void rejectsPartWhosePathsSelectOtherNodesThanBefore() throws IOException {
    importItemsAndWriteLineMapping();
    writePart("lines", "item,gift\nc,\na,\n");
    assertThat(assertExitCode(importParts("lines"), 1))
        .contains(
            "rows.csv:2: the node \"" + target + "/items/c\" does not exist",
            "imported 0 of 1 parts");
    assertExitCode(importParts("--skip-bad-rows", "lines"), 3);
    try (Device device = openDevice()) {
      device.transact(
          transaction -> transaction.insert(transaction.resolve(target + "/items"), "c", Map.of()));
      syncDevice(device);
    }
    List<String> expected = describeSubtree(target);

    assertThat(assertExitCode(importParts("lines"), 1)).contains("selected other nodes");

    assertThat(describeSubtree(target)).isEqualTo(expected).contains("./items/a/");
  }

  @Test
  void importsAgainAfterTargetIsDeleted() throws IOException {
    writeFile("mapping.json", ITEM_MAPPING);
    writePart("part", "id,price\na,1\n");
    assertExitCode(importParts("part"), 0);
    try (Device device = openDevice()) {
      device.transact(transaction -> transaction.delete(transaction.resolve(target)));
      syncDevice(device);
    }

    assertExitCode(importParts("part"), 0);

    assertThat(describeSubtree(target)).containsExactly(".", "./items", "./items/a {price=1}");
  }

  @Test
  void recognizesPartAfterTargetIsRenamed() throws IOException {
    writeFile("mapping.json", ITEM_MAPPING.replace("\"name\": \"{id}\", ", ""));
    writePart("part", "id,price\na,1\n");
    try (Device device = Device.open(directory.resolve("store"), createClientOptions())) {
      device.subscribe("/");
      syncDevice(device);
      device.transact(
          transaction -> transaction.insert(NodeId.ROOT, target.substring(1), Map.of()));
      syncDevice(device);
      assertExitCode(importParts("part"), 0);
      NodeId node = server.resolvePath(target);
      for (String name : List.of("renamed", target.substring(1))) {
        device.transact(transaction -> transaction.rename(node, name));
      }
      syncDevice(device);
    }

    assertExitCode(importParts("part"), 0);

    assertThat(describeSubtree(target))
        .containsExactly(".", "./items", "./items/ {id='a', price=1}");
  }

  /** Each request takes a round trip, and a part has a hundred thousand rows. */
  @Test
  void readsNeitherEachPathNorEachResumedRow() throws Exception {
    writeFile("mapping.json", ITEM_MAPPING.replace("spread", "near"));
    writePart("items", "id,price\n" + createLines(50, "#,1"));
    assertExitCode(importParts("items"), 0);
    writeFile("mapping.json", ORDER_MAPPING.replace("TARGET", target.substring(1)));
    StringBuilder rows = new StringBuilder("item,order\n");
    for (int line = 0; line < 1000; line++) {
      rows.append(line / 50).append(",order-").append(line / 2).append('\n');
    }
    writePart("orders", rows.toString());

    assertThat(countReadsOfImport("orders")).isLessThan(20);
    assertThat(countReadsOfImport("orders")).isLessThan(100);
  }

  private int countReadsOfImport(String part) throws Exception {
    AtomicInteger readCount = new AtomicInteger();
    int exitCode =
        InterceptedImport.runImport(
            createClientOptions(),
            Stream.of(
                "--parts",
                "--into",
                target,
                "--mapping",
                directory.resolve("mapping.json"),
                directory.resolve(part)),
            new InterceptedImport.UploadCallback() {
              @Override
              public void handleUpload(int uploadNumber) {}

              @Override
              public void handleRead() {
                readCount.incrementAndGet();
              }
            });
    assertThat(exitCode).isZero();
    return readCount.get();
  }

  @Test
  void reportsNameThatAnotherPartHasTaken() throws IOException {
    writeFile("mapping.json", ITEM_MAPPING);
    writePart("first", "id,price\na,1\n");
    writePart("second", "id,price\na,2\n");
    assertExitCode(importParts("first"), 0);

    assertThat(assertExitCode(importParts("second"), 1)).contains("the import is incomplete");

    assertThat(describeSubtree(target)).containsExactly(".", "./items", "./items/a {price=1}");
  }

  @Test
  void rejectsTwoPartsWithOneName() throws IOException {
    writeFile("mapping.json", ITEM_MAPPING);

    assertThat(assertExitCode(importParts("east/part", "west/part"), 2))
        .contains("has the name of another");
  }

  private void importItemsAndWriteLineMapping() throws IOException {
    writeFile("mapping.json", ITEM_MAPPING);
    writePart("items", "id,price\na,1\nb,2\n");
    assertExitCode(importParts("items"), 0);
    writeFile("mapping.json", LINE_MAPPING.replace("TARGET", target.substring(1)));
  }

  private void writePart(String name, String rows) throws IOException {
    Files.createDirectories(directory.resolve(name));
    writeFile(name + "/rows.csv", rows);
  }

  private CommandResult importParts(String... partsAndOptions) {
    return runOnCluster(
        Stream.<Object>concat(
                Stream.of(
                    "import",
                    "--parts",
                    "--into",
                    target,
                    "--mapping",
                    directory.resolve("mapping.json")),
                Stream.of(partsAndOptions)
                    .map(name -> name.startsWith("--") ? name : directory.resolve(name)))
            .toArray());
  }
}

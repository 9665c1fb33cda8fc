package io.nomadtree.importer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.nomadtree.cli.bulk.ImportCommand;
import io.nomadtree.client.Device;
import io.nomadtree.client.ServerClient;
import io.nomadtree.client.connection.Call;
import io.nomadtree.client.connection.ClientOptions;
import io.nomadtree.client.connection.Connection;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.FindTransactionsRequest;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.SyncFrame;
import io.nomadtree.protocol.SyncRequest;
import io.nomadtree.server.runtime.Failures;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class ImportTest extends BulkTestBase {
  private static final String ITEM_MAPPING =
      """
      {"tables": [{"file": "items.csv", "columns": {"id": "text", "price": "decimal"},
                   "nodes": [{"name": "{id}"}]}]}
      """;
  private static final String SALES_MAPPING =
      """
      {"tables": [{
        "file": "sales.csv",
        "columns": {"customer": "integer", "invoice": "text", "quantity": "integer"},
        "nodes": [
          {"type": "customer", "shared": true, "name": "{customer|none}", "placement": "spread"},
          {"type": "invoice", "shared": true, "name": "{invoice}", "path": ["invoices"],
           "parent": {"type": "customer", "key": "{customer|none}"}},
          {"parent": {"type": "invoice", "key": "{invoice}"}}]}]}
      """;

  @Test
  void spreadsItsTransactionsOverTheShardsOfTheNewPartitions() throws IOException {
    writeFile(
        "mapping.json", ITEM_MAPPING.replace("\"{id}\"", "\"{id}\", \"placement\": \"spread\""));
    writeFile(
        "items.csv",
        IntStream.range(0, 8000)
            .mapToObj(index -> "item-" + index + ",1.5")
            .collect(Collectors.joining("\n", "id,price\n", "\n")));

    assertExitCode(runImport(), 0);

    Set<Long> nonces =
        readSubtree(target).stream()
            .map(node -> NodeId.of(node.getId()).group())
            .collect(Collectors.toSet());
    try (ServerClient server = new ServerClient(createClientOptions())) {
      assertThat(
              server.findTransactions(FindTransactionsRequest.getDefaultInstance()).stream()
                  .map(record -> record.getTransaction().getId())
                  .filter(id -> nonces.contains(id.getNonce()))
                  .map(id -> id.getHomeKey() >>> Integer.SIZE)
                  .distinct())
          .hasSizeGreaterThanOrEqualTo(4);
    }
  }

  @Test
  void mapsTablesToSubtreesAndReferences() throws IOException {
    writeFile(
        "mapping.json",
        """
        {"nullValues": ["NULL"], "tables": [
          {"file": "staff.csv",
           "columns": {"id": "text", "boss": "text", "unit": "text", "zip": "text",
                       "hired": "date:dd/MM/yyyy", "active": "boolean", "photo": "ignore"},
           "nodes": [{"type": "person", "path": ["staff"], "pathColumn": "unit", "name": "{id}",
                      "placement": "near",
                      "references": {"manager": {"type": "person", "key": "{boss}"}}}]},
          {"file": "orders.jsonl.gz",
           "columns": {"id": "integer", "seller": "text", "total": "decimal", "note": "text"},
           "nodes": [{"parent": {"type": "person", "key": "{seller}"}, "name": "order {id}",
                      "fields": {"amount": "total"},
                      "references": {"by": {"type": "person", "key": "{seller}", "pinned": true}}}]}
        ]}
        """);
    writeFile(
        "staff.csv",
        """
        id,boss,unit,zip,hired,active,photo
        ann,bob,west/sales,01730,02/01/2024,1,x
        bob,NULL,,NULL,,no,x
        """);
    try (OutputStream output =
        new GZIPOutputStream(Files.newOutputStream(directory.resolve("orders.jsonl.gz")))) {
      String line = "{\"id\":7,\"seller\":\"ann\",\"total\":12345678901234567890.10,\"note\":\"\"}";
      output.write(line.getBytes(StandardCharsets.UTF_8));
    }

    assertThat(assertExitCode(runImport(), 0)).contains("(rows: 3, nodes: 7, errors: 0)");

    String ann = "./staff/west/sales/ann";
    assertThat(describeSubtree(target))
        .containsExactly(
            ".",
            "./staff",
            "./staff/bob {active=false}",
            "./staff/west",
            "./staff/west/sales",
            ann + " {active=true, hired='2024-01-02', manager=live ./staff/bob, zip='01730'}",
            ann + "/order 7 {amount=12345678901234567890.10, by=pinned " + ann + ", note=''}");
    Node order = readSubtree(target).getLast();
    assertThat(Values.findField(order.getFieldsList(), "by").getReference().getPinnedTimestamp())
        .isPositive();
    assertThat(server.resolvePath(target + "/staff").isEnsured()).isTrue();
  }

  @Test
  void keepsDuplicateRowsAndRowsWithoutCustomer() throws IOException {
    writeFile("mapping.json", SALES_MAPPING);
    writeFile("sales.csv", "customer,invoice,quantity\n5.0,A,2\n,B,-1\n5,A,2\n");

    assertExitCode(runImport(), 0);

    assertThat(describeSubtree(target))
        .filteredOn(line -> line.contains("quantity"))
        .containsExactly(
            "./5/invoices/A/ {quantity=2}",
            "./5/invoices/A/ {quantity=2}",
            "./none/invoices/B/ {quantity=-1}");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\uFEFFid,price\r\nä,1.50\r\n",
        "\"id\";\"price\"\n\"ä\";\"1.50\"",
        "Price list\n\n PRICE \tId\t\n 1.50 \tä \t\n\t\t\n\n"
      })
  void readsCsvAsSpreadsheetsSaveIt(String text) throws IOException {
    writeFile("mapping.json", ITEM_MAPPING);
    writeFile("items.csv", text);

    assertExitCode(runImport(), 0);

    assertThat(describeSubtree(target)).containsExactly(".", "./ä {price=1.50}");
  }

  @Test
  void reportsEveryBadRowAndSkipsThemOnlyOnRequest() throws IOException {
    writeFile(
        "mapping.json",
        """
        {"tables": [{"file": "items.csv",
          "columns": {"id": "text", "price": "decimal", "next": "text", "note": "text"},
          "nodes": [{"type": "item", "name": "{id}",
                     "references": {"next": {"type": "item", "key": "{next}"}}}]}]}
        """);
    writeFile(
        "items.csv",
        """
        id,price,next,note
        a,1,,"two
        lines"

        b,"1,5",,
        a,2,,
        ,9,,
        c/d,4,,
        e,5
        f,6,,,extra
        id,price,next,note
        g,7,b,
        """);

    assertThat(assertExitCode(runImport(), 1))
        .contains(
            "items.csv:5: column price: \"1,5\" is not a valid decimal",
            "items.csv:6: item \"a\" is already defined",
            "items.csv:7: column id is null",
            "items.csv:8: node name \"c/d\" contains a slash",
            "items.csv:9: the row has 2 cells; the header has 4",
            "items.csv:10: cell 5, \"extra\", has no column",
            "items.csv:11: the row repeats the header",
            "items.csv:12: field \"next\" refers to item \"b\", which does not exist",
            "imported nothing (errors: 8)");
    assertThat(readSubtree(target)).isEmpty();

    assertThat(assertExitCode(runImport("--skip-bad-rows"), 3)).contains("errors: 8");
    assertThat(describeSubtree(target))
        .containsExactly(".", "./a {note='two\nlines', price=1}", "./g {price=7}");
  }

  @Test
  void dropsSpacesAfterDelimiterIfHeaderHasThem() throws IOException {
    writeFile("mapping.json", ITEM_MAPPING.replace("decimal", "text"));
    writeFile("items.csv", "id, price\na, low\nb, \"1, or 2\"\n");

    assertExitCode(runImport(), 0);

    assertThat(describeSubtree(target)).contains("./a {price='low'}", "./b {price='1, or 2'}");
  }

  @Test
  void importsTotalRowOnlyOnRequest() throws IOException {
    writeFile("mapping.json", ITEM_MAPPING);
    writeFile("items.csv", "id,price\na,1\nTotal,1\n");
    assertThat(assertExitCode(runImport(), 1))
        .contains("items.csv:3: the row appears to hold totals");

    writeFile("mapping.json", ITEM_MAPPING.replace("\"file\"", "\"keepTotalRows\":true,\"file\""));
    assertExitCode(runImport(), 0);
    assertThat(describeSubtree(target)).contains("./Total {price=1}");
  }

  @Test
  void rejectsRowsThatDisagreeAboutSharedNode() throws IOException {
    writeFile("mapping.json", SALES_MAPPING);
    writeFile("sales.csv", "customer,invoice,quantity\n1,A,2\n2,A,2\n");

    assertThat(assertExitCode(runImport(), 1))
        .contains("sales.csv:3: invoice \"A\" has another parent, name or field value");
  }

  @Test
  void namesCauseOfUnreadableFile() throws IOException {
    writeFile("mapping.json", ITEM_MAPPING);

    writeFile("items.csv", "id,cost\na,1\n");
    assertThat(assertExitCode(runImport(), 1)).contains("row 1, missing: [price]", "[\"cost\"]");
    writeFile("items.csv", "id,price\na,1\n\"b,2\nc,3\n");
    assertThat(assertExitCode(runImport("--skip-bad-rows"), 1)).contains("cannot read past line 2");
    Files.writeString(
        directory.resolve("items.csv"), "id,price\nä,1\n", StandardCharsets.ISO_8859_1);
    assertThat(assertExitCode(runImport(), 1)).contains("not valid UTF-8", "\"encoding\"");
    assertThat(readSubtree(target)).isEmpty();

    writeFile("mapping.json", ITEM_MAPPING.replaceFirst("\\{", "{\"encoding\":\"ISO-8859-1\","));
    assertExitCode(runImport(), 0);
    assertThat(describeSubtree(target)).contains("./ä {price=1}");
  }

  @ParameterizedTest
  @CsvSource({
    "name, title, property \"title\" is not one of",
    "decimal, money, column type \"money\" is not",
    "{id}, {sku}, uses column sku",
    "{id}, {id, unmatched brace"
  })
  void namesCauseOfInvalidMapping(String original, String replacement, String expectedMessage)
      throws IOException {
    writeFile("mapping.json", ITEM_MAPPING.replace(original, replacement));

    assertThat(assertExitCode(runImport(), 1)).contains("mapping.json:", expectedMessage);
  }

  @Test
  void importsEachRowOnceAfterFailureAtEveryTransaction() throws IOException {
    int rowCount = 5000;
    writeSales(rowCount);
    ClientOptions options = createClientOptions();

    // The first upload creates the target, and later runs do not repeat it.
    assertThat(tryImport(options, 1)).isFalse();
    int failureCount = 0;
    while (!tryImport(options, failureCount + 1)) {
      failureCount++;
    }

    assertThat(failureCount).isGreaterThanOrEqualTo(3);
    assertThat(assertExitCode(runImport(), 0)).contains("resuming");
    assertThat(readQuantities()).isEqualTo(IntStream.range(0, rowCount).boxed().toList());
  }

  @Test
  void refusesToResumeWithChangedFile() throws IOException {
    writeSales(3000);
    assertThat(tryImport(createClientOptions(), 2)).isFalse();
    List<String> before = describeSubtree(target);
    writeSales(3001);

    assertThat(assertExitCode(runImport(), 1)).contains("was not imported from these files");
    assertThat(describeSubtree(target)).isEqualTo(before);
  }

  @Test
  void importsAgainAfterTargetIsDeleted() throws IOException {
    writeSales(2);
    assertExitCode(runImport(), 0);
    try (Device device = openDevice()) {
      device.transact(transaction -> transaction.delete(transaction.resolve(target)));
      syncDevice(device);
    }

    assertExitCode(runImport(), 0);

    assertThat(readQuantities()).containsExactly(0, 1);
  }

  @Test
  void reportsTransactionThatConcurrentWriteRefuses() throws IOException {
    writeFile("mapping.json", ITEM_MAPPING);
    writeFile("items.csv", "id,price\na,1\n");
    assertThat(tryImport(createClientOptions(), 1)).isFalse();
    try (Device device = openDevice()) {
      device.transact(
          transaction -> transaction.insert(transaction.resolve(target), "a", Map.of()));
      syncDevice(device);
    }

    assertThat(assertExitCode(runImport(), 1)).contains("incomplete", "items.csv:2", "NAME_TAKEN");
  }

  private void writeSales(int rowCount) throws IOException {
    writeFile("mapping.json", SALES_MAPPING);
    writeFile(
        "sales.csv",
        IntStream.range(0, rowCount)
            .mapToObj(i -> i % 20 + "," + i % 400 + "," + i)
            .collect(Collectors.joining("\n", "customer,invoice,quantity\n", "\n")));
  }

  private List<Integer> readQuantities() {
    return readSubtree(target).stream()
        .flatMap(node -> node.getFieldsList().stream())
        .map(field -> Integer.valueOf(field.getValue().getDecimal()))
        .sorted()
        .toList();
  }

  /** Returns false if the run aborted, after the server had decided {@code uploadLimit} uploads. */
  private boolean tryImport(ClientOptions options, int uploadLimit) {
    ImportCommand command = new ImportCommand();
    new CommandLine(command)
        .setOut(new PrintWriter(new StringWriter()))
        .setErr(new PrintWriter(new StringWriter()))
        .parseArgs(getImportArguments().toArray(String[]::new));
    Connection connection =
        new AbortingConnection(options.connection(), new AtomicInteger(uploadLimit));
    try {
      return command.importInput(options.withConnection(connection)) == 0;
    } catch (IOException
        | SQLException
        | InterruptedException
        | ExecutionException
        | RuntimeException e) {
      assertThat(Failures.describe(e)).isEqualTo("aborted");
      return false;
    }
  }

  /** Aborts the run between a commit and the receipt of its verdict. */
  private record AbortingConnection(Connection delegate, AtomicInteger remainingUploadCount)
      implements Connection {
    @Override
    public void sync(Call call, SyncRequest request, Consumer<SyncFrame> frameConsumer)
        throws IOException {
      delegate.sync(call, request, frameConsumer);
      if (remainingUploadCount.decrementAndGet() <= 0) {
        throw new IllegalStateException("aborted");
      }
    }

    @Override
    public <T extends Message> T send(Call call, String path, Message request, Parser<T> parser)
        throws IOException {
      return delegate.send(call, path, request, parser);
    }

    @Override
    public void close() {
      delegate.close();
    }
  }
}

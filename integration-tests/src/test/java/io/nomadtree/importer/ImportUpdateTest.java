package io.nomadtree.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.nomadtree.client.Device;
import io.nomadtree.client.connection.Call;
import io.nomadtree.client.connection.ClientOptions;
import io.nomadtree.client.connection.Failover;
import io.nomadtree.core.Limits;
import io.nomadtree.core.codec.Chunks;
import io.nomadtree.protocol.Changes;
import io.nomadtree.protocol.FindTransactionsRequest;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.Subscription;
import io.nomadtree.protocol.SyncFrame;
import io.nomadtree.protocol.SyncRequest;
import io.nomadtree.protocol.TransactionRecord;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code import --update}. */
class ImportUpdateTest extends BulkTestBase {
  private static final String MAPPING =
      """
      {"tables": [{"file": "prices.csv",
        "columns": {"sku": "text", "price": "decimal", "title": "text", "successor": "text"},
        "nodes": [{"type": "product", "path": ["products"], "name": "{sku}",
          "references": {"successor": {"type": "product", "key": "{successor}"}}}]}]}
      """;

  @BeforeEach
  void importFirstFile() throws IOException {
    writeFile("mapping.json", MAPPING);
    writePrices("a,1.50,Apples,", "b,2,Beans,a", "c,3,Corn,");
    assertExitCode(runImport(), 0);
  }

  @Test
  void writesOnlyWhatDiffersAndKeepsIdsAndOtherFields() throws IOException {
    List<ByteString> ids = readSubtree(target).stream().map(Node::getId).toList();
    try (Device device = openDevice()) {
      device.transact(tx -> tx.set(tx.resolve(target + "/products/a"), "note", "local"));
      syncDevice(device);
    }
    writePrices("a,1.5,Apples,d", "b,2.25,,", "d,4,Dates,");

    assertThat(assertExitCode(runImport("--update"), 0))
        .contains(
            "rows: 3, new nodes: 1, changed fields: 4, deleted nodes: 0, kept without a row: 1");
    assertThat(describeSubtree(target))
        .containsExactly(
            ".",
            "./products",
            "./products/a {note='local', price=1.50, successor=live ./products/d, title='Apples'}",
            "./products/b {price=2.25}",
            "./products/c {price=3, title='Corn'}",
            "./products/d {price=4, title='Dates'}");
    assertThat(readSubtree(target)).extracting(Node::getId).containsAll(ids);
  }

  @Test
  void commitsNothingForAnEqualFile() {
    int transactionCount = listTransactions().size();
    assertThat(assertExitCode(runImport("--update"), 0))
        .contains("new nodes: 0, changed fields: 0");
    assertThat(listTransactions()).hasSize(transactionCount);
  }

  @Test
  void deviceDownloadsOnlyTheChangedPrices() throws IOException {
    writePrices(createRows(5000, 0));
    assertExitCode(runImport("--update"), 0);
    SyncRequest.Builder request =
        SyncRequest.newBuilder()
            .setProtocolVersion(Limits.PROTOCOL_VERSION)
            .setHomeKey(1)
            .addSubscriptions(Subscription.newBuilder().setPath(target));
    request.setCursor(download(request).getLast().getEnd().getCursor());

    writePrices(createRows(5000, 7));
    assertExitCode(runImport("--update"), 0);

    Changes.Builder changes = Changes.newBuilder();
    for (SyncFrame frame : download(request)) {
      if (frame.hasChunk()) {
        changes.mergeFrom(Chunks.decode(frame.getChunk()));
      }
    }
    assertThat(changes.getNodesCount() + changes.getRemovedCount()).isZero();
    assertThat(changes.getUpdatesList())
        .hasSize(7)
        .allMatch(update -> update.getFieldsCount() == 1);
  }

  @Test
  void deletesOnlyChildlessSiblingsThatTheFileLacks() throws IOException {
    try (Device device = openDevice()) {
      device.transact(
          tx -> {
            tx.insert(tx.resolve(target + "/products/b"), "review", Map.of());
            tx.insert(tx.resolve(target + "/products"), "", Map.of());
            tx.insert(tx.resolve(target), "accounts", Map.of());
          });
      syncDevice(device);
    }
    writePrices("a,1.50,Apples,");

    assertThat(assertExitCode(runImport("--update", "--delete-missing", "--max-deletes=1"), 0))
        .contains(
            "\"b\" is missing from the input, but stays",
            "deleted nodes: 1, kept without a row: 1");
    assertThat(readSubtree(target).subList(1, readSubtree(target).size()))
        .extracting(Node::getName)
        .containsExactlyInAnyOrder("accounts", "products", "", "a", "b", "review");
  }

  /** With 2,500 rows before the reference's target, the reference is written in a later wave. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2500})
  void overwritesNoEditThatWasMadeAfterItsSnapshot(int rowCount) throws Exception {
    writePrices(
        Stream.concat(Stream.of("c,3,Corn,new", "new,1,New,"), Stream.of(createRows(rowCount, 0)))
            .toArray(String[]::new));
    Uploader.Settings settings =
        new Uploader.Settings(createClientOptions(), Duration.ofMinutes(1), 1);
    Path mappingFile = directory.resolve("mapping.json");
    InputImporter importer =
        new InputImporter(
            server,
            settings,
            mappingFile,
            Mapping.load(mappingFile),
            InputImporter.Options.DEFAULT,
            100);
    UpdateTarget snapshot =
        new UpdateTarget(
            server,
            target,
            /* fingerprint= */ 0,
            new Updater.Options(false, DeletionLimit.DEFAULT, false),
            ResendOrder.UNKNOWN);
    try (Device device = openDevice()) {
      device.transact(tx -> tx.set(tx.resolve(target + "/products/c"), "successor", "none"));
      syncDevice(device);
    }

    assertThatThrownBy(
            () ->
                importer.importInput(
                    directory, _ -> snapshot, new Report(new PrintWriter(Writer.nullWriter()))))
        .hasMessageContainingAll("is incomplete", "run the same command again");
    assertThat(describeSubtree(target))
        .contains("./products/c {price=3, successor='none', title='Corn'}");

    assertExitCode(runImport("--update"), 0);
    assertThat(describeSubtree(target))
        .contains("./products/c {price=3, successor=live ./products/new, title='Corn'}");
  }

  @Test
  void changesNothingIfARowIsBad() throws IOException {
    List<String> before = describeSubtree(target);
    writePrices("a,9,Apples,", "b,two,Beans,", "a,8,Apples,");
    assertThat(assertExitCode(runImport("--update"), 1)).contains("prices.csv:3", "prices.csv:4");
    assertThat(describeSubtree(target)).isEqualTo(before);
  }

  @Test
  void rejectsWhatItCannotMatch() throws IOException {
    assertThat(assertExitCode(runImport("--update", "--delete-missing", "--skip-bad-rows"), 2))
        .contains("excludes --skip-bad-rows");
    writeFile("mapping.json", MAPPING.replace("\"name\"", "\"key\""));
    assertThat(assertExitCode(runImport("--update"), 1)).contains("has no \"name\"");
  }

  private static String[] createRows(int count, int repricedCount) {
    return IntStream.range(0, count)
        .mapToObj(i -> "p%d,%d,Product %d,".formatted(i, i < repricedCount ? 2 : 1, i))
        .toArray(String[]::new);
  }

  private void writePrices(String... rows) throws IOException {
    writeFile("prices.csv", "sku,price,title,successor\n" + String.join("\n", rows));
  }

  private static List<TransactionRecord> listTransactions() {
    return server.findTransactions(FindTransactionsRequest.getDefaultInstance());
  }

  private static List<SyncFrame> download(SyncRequest.Builder request) throws IOException {
    List<SyncFrame> frames = new ArrayList<>();
    ClientOptions options = createClientOptions();
    Call call =
        Objects.requireNonNull(
            new Failover(options, new AtomicInteger(), Duration.ofMinutes(1)).createCall());
    options.connection().sync(call, request.build(), frames::add);
    options.connection().close();
    return frames;
  }
}

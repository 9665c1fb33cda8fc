package io.nomadtree.client;

import static io.nomadtree.client.TestFrames.createChunk;
import static io.nomadtree.client.TestFrames.createEnd;
import static io.nomadtree.client.TestFrames.createErasureEnd;
import static io.nomadtree.client.TestFrames.createNode;
import static io.nomadtree.client.TestFrames.createRefusal;
import static io.nomadtree.client.TestFrames.createRemoval;
import static io.nomadtree.client.TestFrames.createVerdicts;
import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.connection.ClientOptions;
import io.nomadtree.client.query.ChildQuery;
import io.nomadtree.client.query.FieldCondition;
import io.nomadtree.client.query.TotalsQuery;
import io.nomadtree.client.store.DeviceStore;
import io.nomadtree.client.store.SqliteStore;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.TransactionId;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A total over 3 accounts of 100 orders of 40 lines, which is large enough to be stored. */
final class StoredTotalsTest extends DeviceTestBase {
  private static final String SECRET = "the status of the first order";
  private static final int MAX_READ_COUNT = 300;

  private int readCount;

  @BeforeEach
  void downloadOrders() {
    downloadTree();
    List<Node> nodes = new ArrayList<>();
    for (int account = 0; account < 3; account++) {
      nodes.add(createNode(getAccount(account), WEST, "account" + account, Map.of()));
      for (int order = 100 * account; order < 100 * (account + 1); order++) {
        nodes.add(createOrder(order, account, order == 0 ? SECRET : "open"));
        for (int line = 40 * order; line < 40 * (order + 1); line++) {
          nodes.add(createNode(getLine(line), getOrder(order), "", Map.of("quantity", 1)));
        }
      }
    }
    syncWith(createChunk(nodes.toArray(Node[]::new)), createEnd(BASE + 1));
  }

  @Test
  void followsTheChangesOfRunsThatDoNotQuery() {
    TransactionId id = device.transact(tx -> tx.add(getLine(40), "quantity", 5)).id();
    assertThat(readTotals()).containsExactly(11_965, 40);

    restartDevice();
    syncWith(
        createVerdicts(createRefusal(id, BASE + 2)),
        createRemoval(getOrder(2)),
        createChunk(createNode(getOrder(100), EAST, "", Map.of())),
        createEnd(BASE + 2));
    device.transact(tx -> tx.delete(getLine(11_999)));
    openCountingDevice();

    assertThat(readTotals()).containsExactly(11_879, 40);
    assertThat(readCount).isLessThan(MAX_READ_COUNT);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void repeatsNoScanOfQueryNodesAfterAStart() {
    ChildQuery query = ChildQuery.orderBy("quantity").limit(1);
    device.read(reader -> reader.queryNodes("/*/*/*/*", List.of(), query));
    openCountingDevice();

    device.read(reader -> reader.queryNodes("/*/*/*/*", List.of(), query));

    assertThat(readCount).isLessThan(MAX_READ_COUNT);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE query_changes SET id = zeroblob(20), parent = zeroblob(20), former_parent = NULL",
        "DELETE FROM query_changes",
        "DELETE FROM query_changes; INSERT INTO query_changes VALUES (9, x'', x'', NULL, x'')"
      })
  void ignoresASnapshotWhoseLogOfChangesIsDamaged(String damage) throws Exception {
    readTotals();
    restartDevice();
    syncWith(createChunk(createOrder(0, 0, "open")), createEnd(BASE + 2));
    device.close();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "replica*.sqlite");
        Connection connection =
            DriverManager.getConnection("jdbc:sqlite:" + files.iterator().next());
        Statement statement = connection.createStatement()) {
      statement.executeUpdate(damage);
    }

    openDevice();

    assertThat(readTotals()).containsExactly(12_000);
  }

  @Test
  void keepsNoFormerValueAfterAnErasure() throws IOException {
    readTotals();

    eraseSecret();

    assertThat(listFilesWithSecret()).isEmpty();
    openCountingDevice();
    assertThat(readTotals()).containsExactly(12_000);
    assertThat(readCount).isLessThan(MAX_READ_COUNT);
  }

  @Test
  void keepsNoValueOfAConditionAfterAnErasure() throws IOException {
    TotalsQuery query =
        TotalsQuery.COUNT.where(FieldCondition.noneOf("../status", List.of(SECRET)));
    device.read(reader -> reader.queryTotals("/*/*/*/*", query));

    eraseSecret();

    assertThat(listFilesWithSecret()).isEmpty();
    openCountingDevice();
    assertThat(device.read(reader -> reader.queryTotals("/*/*/*/*", query)).get(0).count())
        .isEqualTo(12_000);
    assertThat(readCount).isLessThan(MAX_READ_COUNT);
  }

  /** Also closes the device. */
  private void eraseSecret() {
    server.addReply(createChunk(createOrder(0, 0, "open")), createErasureEnd(BASE + 2));
    syncWith(createEnd(BASE + 2));
    device.close();
  }

  private List<Path> listFilesWithSecret() throws IOException {
    List<Path> matches = new ArrayList<>();
    try (Stream<Path> files = Files.walk(directory)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        if (Files.readString(file, StandardCharsets.ISO_8859_1).contains(SECRET)) {
          matches.add(file);
        }
      }
    }
    return matches;
  }

  private List<Integer> readTotals() {
    TotalsQuery query = TotalsQuery.COUNT.groupBy("../status").sum("units", "quantity");
    return device.read(reader -> reader.queryTotals("/*/*/*/*", query)).stream()
        .map(group -> group.sums().get("units").intValueExact())
        .toList();
  }

  private void openCountingDevice() {
    device.close();
    DeviceStore store = SqliteStore.open(directory);
    Object counting =
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {DeviceStore.class},
            (proxy, method, arguments) -> {
              Object result = method.invoke(store, arguments);
              readCount += result instanceof List<?> list ? list.size() : 1;
              return result;
            });
    ClientOptions options =
        new ClientOptions(() -> URLS, () -> token, server, server, new Random(1));
    device = Device.open((DeviceStore) counting, options);
  }

  private static Node createOrder(int index, int account, String status) {
    return createNode(getOrder(index), getAccount(account), "", Map.of("status", status));
  }

  private static NodeId getAccount(int index) {
    return new NodeId(1, 2, index);
  }

  private static NodeId getOrder(int index) {
    return new NodeId(1, 3, index);
  }

  private static NodeId getLine(int index) {
    return new NodeId(1, 4, index);
  }
}

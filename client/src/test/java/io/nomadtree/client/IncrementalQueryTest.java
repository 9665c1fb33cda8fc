package io.nomadtree.client;

import static io.nomadtree.client.TestFrames.createChunk;
import static io.nomadtree.client.TestFrames.createEnd;
import static io.nomadtree.client.TestFrames.createNode;
import static io.nomadtree.client.TestFrames.createRefusal;
import static io.nomadtree.client.TestFrames.createRemoval;
import static io.nomadtree.client.TestFrames.createResumeToken;
import static io.nomadtree.client.TestFrames.createVerdicts;
import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.client.connection.ClientOptions;
import io.nomadtree.client.query.ChildQuery;
import io.nomadtree.client.query.TotalsQuery;
import io.nomadtree.client.store.DeviceStore;
import io.nomadtree.client.store.MemoryStore;
import io.nomadtree.client.view.TreeNode;
import io.nomadtree.core.NodeId;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.TransactionId;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * How many stored nodes a query over a pattern reads, with 4 accounts of 100 orders of 10 lines.
 */
final class IncrementalQueryTest extends DeviceTestBase {
  private static final String LINES = "/*/*/*/*";
  private static final int MAX_READ_COUNT = 100;

  private int readCount;
  private int total;

  @BeforeEach
  void downloadOrders() {
    device.close();
    device =
        Device.open(
            createCountingStore(),
            new ClientOptions(() -> URLS, () -> token, server, server, new Random(1)));
    downloadTree();
    List<Node> nodes = new ArrayList<>();
    for (int account = 0; account < 4; account++) {
      nodes.add(createNode(getAccount(account), WEST, "account" + account, Map.of()));
      for (int order = 100 * account; order < 100 * (account + 1); order++) {
        nodes.add(createNode(getOrder(order), getAccount(account), "", Map.of()));
        for (int line = 10 * order; line < 10 * (order + 1); line++) {
          nodes.add(createLine(line, 1));
        }
      }
    }
    syncWith(createChunk(nodes.toArray(Node[]::new)), createEnd(BASE + 1));
    watchTotal("sum");
    assertThat(total).isEqualTo(4000);
    assertThat(readCount).isGreaterThan(4000);
    readCount = 0;
  }

  @Test
  void readsOnlyTheChangedOrders() {
    TransactionId id = device.transact(tx -> tx.add(getLine(0), "quantity", 5)).id();
    checkTotal(4005);
    syncWith(createVerdicts(createRefusal(id, BASE + 2)), createEnd(BASE + 2));
    checkTotal(4000);
    syncWith(createRemoval(getOrder(1)), createChunk(createLine(0, 3)), createEnd(BASE + 3));
    checkTotal(3992);
    device.transact(tx -> tx.move(getAccount(1), EAST));
    checkTotal(3992);
    device.transact(tx -> tx.set(getAccount(2), "phone", "2"));
    checkTotal(3992);
  }

  @Test
  void doesNotReadTheLinesOfTheOrdersThatAMergeMoves() {
    device.transact(tx -> tx.mergeWithChildren(getAccount(0), getAccount(1)));
    assertThat(total).isEqualTo(4000);
    assertThat(readCount).isLessThan(1000);
  }

  @Test
  void followsAStagedDownload() {
    server.addReply(createChunk(createLine(0, 2)), createResumeToken("1"));
    syncWith(createChunk(createLine(3999, 3)), createEnd(BASE + 2));
    assertThat(server.getLastRequest().getResumeToken().toStringUtf8()).isEqualTo("1");
    checkTotal(4003);
  }

  @Test
  void dropsTheDescendantsOfANodeThatADownloadRemovesAndBringsBack() {
    Node account = createNode(getAccount(0), WEST, "account0", Map.of());
    syncWith(createRemoval(getAccount(0)), createChunk(account), createEnd(BASE + 2));
    assertThat(total).isEqualTo(3000);
  }

  @Test
  void keepsEveryLiveQueryAndOnlyTheLastOthers() {
    for (int i = 0; i < 10; i++) {
      watchTotal("live" + i);
      readTotal("other" + i);
    }
    readCount = 0;
    device.transact(tx -> tx.add(getLine(0), "quantity", 5));
    assertThat(readTotal("other9")).isEqualTo(4005);
    assertThat(readCount).isLessThan(1000);
    assertThat(readTotal("other0")).isEqualTo(4005);
    assertThat(readCount).isGreaterThan(4000);
  }

  @Test
  void sortsChangesBeforeAndAfterTheyAreMergedIntoTheIndex() {
    for (int changedCount : List.of(0, 2, 3000, 1)) {
      Node[] lines = new Node[changedCount];
      for (int i = 0; i < changedCount; i++) {
        lines[i] = createLine(i, changedCount);
      }
      syncWith(createChunk(lines), createEnd(device.getWatermark() + 1));
      ChildQuery query = ChildQuery.orderBy("quantity").descending().limit(5000);
      List<TreeNode> nodes =
          device.read(reader -> reader.queryNodes(LINES, List.of(), query)).nodes();
      assertThat(nodes).hasSize(4000).doesNotHaveDuplicates();
      assertThat(nodes.stream().map(node -> -node.getDecimal("quantity").intValue())).isSorted();
    }
  }

  private void checkTotal(int expected) {
    assertThat(total).isEqualTo(expected);
    assertThat(readCount).isLessThan(MAX_READ_COUNT);
    readCount = 0;
  }

  private void watchTotal(String name) {
    device.watch(
        reader -> reader.queryTotals(LINES, TotalsQuery.COUNT.sum(name, "quantity")),
        groups -> total = groups.get(0).sums().get(name).intValueExact(),
        error -> total = -1);
  }

  private int readTotal(String name) {
    return device
        .read(reader -> reader.queryTotals(LINES, TotalsQuery.COUNT.sum(name, "quantity")))
        .get(0)
        .sums()
        .get(name)
        .intValueExact();
  }

  private DeviceStore createCountingStore() {
    DeviceStore store = new MemoryStore();
    return (DeviceStore)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {DeviceStore.class},
            (proxy, method, arguments) -> {
              Object result = method.invoke(store, arguments);
              if (method.getName().equals("getChildren")) {
                readCount += ((List<?>) result).size();
              }
              readCount += result instanceof Node ? 1 : 0;
              return result;
            });
  }

  private static Node createLine(int index, int quantity) {
    return createNode(getLine(index), getOrder(index / 10), "", Map.of("quantity", quantity));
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

package io.nomadtree.server.tree;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.codec.BigEndian;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.server.proto.PartitionHead;
import io.nomadtree.server.proto.PartitionWrite;
import io.nomadtree.server.proto.ReferenceWrite;
import io.nomadtree.server.proto.StoredSegment;
import io.nomadtree.server.rpc.ClusterVersion;
import io.nomadtree.server.simulation.MemoryStore;
import io.nomadtree.server.storage.KeySpace;
import io.nomadtree.server.storage.KeyValueStore;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class FieldCatalogTest {
  private static final int PRODUCT_COUNT = 40;
  private static final List<String> FIELD_NAMES = List.of("available", "note", "price");

  private final MemoryStore store = new MemoryStore();
  private final List<NodeId> products = new ArrayList<>();
  private final Map<Cell, NavigableMap<Long, Long>> valuesByCell = new HashMap<>();
  private Random random = new Random(1);
  private TreeFixture tree = new TreeFixture(store, 128 << 10);
  private long clock;
  private long horizon;
  private long pageReadCount;

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("nomadtree.treeSeedCount", 20));
  }

  /** Each count is a sum over several positions in the cycle of merges. */
  @Test
  void readsAsManyPagesAtTenTimesTheHistory() {
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (method.getName().equals("get") && isPageKey((byte[]) arguments[0])) {
            pageReadCount++;
          }
          return method.invoke(store, arguments);
        };
    Object countingStore =
        Proxy.newProxyInstance(
            getClass().getClassLoader(), new Class<?>[] {KeyValueStore.class}, handler);
    tree = new TreeFixture((KeyValueStore) countingStore, 256 << 10);
    insertProducts();
    products.forEach(product -> setField(new Cell(product, "price")));

    sellUntil(2000);
    long shortHistoryCount = countColdPageReads();
    sellUntil(20_000);

    assertThat(countColdPageReads()).isLessThan(shortHistoryCount * 3 / 2);
  }

  @Test
  void writesACatalogOnlyOnceTheUpgradeIsFinal() {
    tree.setClusterVersion(new ClusterVersion(0, 1));
    insertProducts();
    sellUntil(1000);
    assertThat(readHead().hasFieldCatalog()).isFalse();

    tree.setClusterVersion(new ClusterVersion(1, 1));
    tree.prune(0);

    assertThat(FieldCatalog.listFieldSegments(readHead()))
        .hasSizeLessThan(readHead().getSegmentsCount());
    products.forEach(product -> checkProduct(product, clock));
  }

  @Test
  void deletesTheCatalogWithTheLastExpiredVersions() {
    insertProducts();
    sellUntil(1000);
    assertThat(readHead().hasFieldCatalog()).isTrue();

    tree.prune(clock);

    assertThat(readHead().hasFieldCatalog()).isFalse();
    assertThat(tree.listKeys(KeySpace.SEGMENTS))
        .hasSize(readHead().getSegmentsList().stream().mapToInt(this::countKeys).sum());
  }

  private int countKeys(StoredSegment segment) {
    return segment.getPageCount() + (segment.hasDirectory() ? 0 : 1);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void readsAgreeWithTheModel(int seed) {
    random = new Random(seed);
    tree = new TreeFixture(store, 16L << (10 + seed % 4));
    insertProducts();
    int checksWithCatalogCount = 0;
    for (int step = 0; step < 3000; step++) {
      NodeId product = products.get(random.nextInt(1 + random.nextInt(PRODUCT_COUNT)));
      switch (random.nextInt(100)) {
        case 0 -> tree.restart();
        case 1 -> horizon = random.nextLong(horizon, horizon + (clock - horizon) / 8 + 1);
        case 2 -> tree.prune(horizon);
        case 3 -> setField(new Cell(product, "note"));
        case 4, 5, 6, 7, 8 -> setField(new Cell(product, "price"));
        case 9, 10, 11, 12, 13, 14, 15, 16 -> tree.compactDuePartitions(clock, horizon);
        case 17, 18, 19, 20, 21, 22, 23, 24, 25 -> {
          checkProduct(product, random.nextBoolean() ? clock : random.nextLong(horizon, clock + 1));
          checksWithCatalogCount += readHead().hasFieldCatalog() ? 1 : 0;
        }
        default -> sellProduct(product);
      }
    }
    assertThat(checksWithCatalogCount).isPositive();
  }

  private PartitionHead readHead() {
    return PartitionLoader.readHead(store, 0);
  }

  private void insertProducts() {
    for (int index = 0; index < PRODUCT_COUNT; index++) {
      PartitionWrite.Builder record = TreeFixture.createRecord(0, ++clock);
      products.add(TreeFixture.addInsert(record, NodeId.ROOT, "sku-" + index));
      tree.apply(record);
    }
    horizon = clock;
  }

  private NavigableMap<Long, Long> getValues(Cell cell) {
    return valuesByCell.computeIfAbsent(cell, _ -> new TreeMap<>());
  }

  private void setField(Cell cell) {
    PartitionWrite.Builder record = TreeFixture.createRecord(0, ++clock);
    TreeFixture.addField(record, cell, OperationKind.SET, clock);
    getValues(cell).put(clock, clock);
    tree.apply(record);
  }

  /** The sale has a live reference to the product, and its addition needs the previous version. */
  private void sellProduct(NodeId product) {
    Cell cell = new Cell(product, "available");
    PartitionWrite.Builder record = TreeFixture.createRecord(0, ++clock);
    TreeFixture.addField(record, cell, OperationKind.ADD, -1);
    record.addReferences(
        ReferenceWrite.newBuilder().setTarget(product.toBytes()).setWriter(record.getWriter()));
    getValues(cell).put(clock, -1L - getValues(cell).size());
    tree.apply(record);
  }

  private void sellUntil(long timestamp) {
    while (clock < timestamp) {
      sellProduct(products.get(random.nextInt(PRODUCT_COUNT)));
      if (clock % 25 == 0) {
        tree.compactAll(0);
      }
    }
  }

  private static boolean isPageKey(byte[] key) {
    return KeySpace.SEGMENTS.contains(key)
        && BigEndian.getInt(key, key.length - Integer.BYTES) != SegmentReader.DIRECTORY_INDEX;
  }

  /** Returns the pages that ten first syncs read, each after a restart. */
  private long countColdPageReads() {
    long count = 0;
    for (int round = 0; round < 10; round++) {
      sellUntil(clock + 100);
      tree.restart();
      long initialCount = pageReadCount;
      try (TreeReader reader = tree.openReader()) {
        for (NodeId product : products) {
          assertThat(readFields(reader, product, clock)).containsKeys("available", "price");
          assertThat(reader.getEdges().iterate(product, clock, clock, EdgeReader.START))
              .isExhausted();
        }
      }
      count += pageReadCount - initialCount;
    }
    return count;
  }

  private static Map<String, Long> readFields(TreeReader reader, NodeId product, long timestamp) {
    Map<String, Long> values = new HashMap<>();
    Header header = reader.getLiveHeader(product, timestamp);
    NodeReader.Part part =
        reader.getNodes().readPart(product, header, timestamp, "", Integer.MAX_VALUE);
    for (Field field : part.node().getFieldsList()) {
      values.put(field.getName(), Long.parseLong(field.getValue().getDecimal()));
    }
    return values;
  }

  private void checkProduct(NodeId product, long timestamp) {
    Map<String, Long> expected = new HashMap<>();
    try (TreeReader reader = tree.openReader()) {
      for (String name : FIELD_NAMES) {
        Cell cell = new Cell(product, name);
        NavigableMap<Long, Long> values = getValues(cell).headMap(timestamp, true);
        if (!values.isEmpty()) {
          expected.put(name, values.lastEntry().getValue());
        }
        // Pruning keeps the last version up to the horizon.
        long first = values.floorKey(horizon) == null ? 0 : values.floorKey(horizon);
        List<Long> timestamps = new ArrayList<>();
        reader.forEachVersion(
            cell,
            timestamp,
            Integer.MAX_VALUE,
            horizon,
            version -> timestamps.add(FieldVersion.readTimestamp(version)));
        assertThat(timestamps)
            .containsExactlyElementsOf(values.tailMap(first, true).descendingKeySet());
      }
      assertThat(readFields(reader, product, timestamp)).isEqualTo(expected);
    }
  }
}

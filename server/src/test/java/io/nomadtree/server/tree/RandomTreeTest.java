package io.nomadtree.server.tree;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.server.proto.PartitionWrite;
import io.nomadtree.server.proto.ShardWrites;
import io.nomadtree.server.simulation.MemoryStore;
import io.nomadtree.server.storage.KeySpace;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares all reads of a partition with a model, while it is migrated, folded, pruned, rewritten,
 * evicted and reloaded.
 */
class RandomTreeTest {
  private static final int STEP_COUNT = 400;

  private final MemoryStore store = new MemoryStore();
  private final List<NodeId> nodes = new ArrayList<>();
  private final Map<NodeId, NavigableMap<Long, String>> namesByNode = new HashMap<>();
  private final Map<Cell, NavigableMap<Long, Long>> valuesByCell = new HashMap<>();
  private final Map<NodeId, Long> deletionsByNode = new HashMap<>();
  private final NavigableSet<Long> timestamps = new TreeSet<>();
  private Random random;
  private TreeFixture tree;
  private long clock;
  private long horizon;

  /** A compaction that has been computed, and is applied some steps later. */
  private ShardWrites.Builder pendingCompaction;

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("nomadtree.treeSeedCount", 120));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void readsAgreeWithTheModel(int seed) {
    random = new Random(seed);
    tree = new TreeFixture(store, 1L << (10 + seed % 15), seed % 2 == 1);
    insertNode();
    if (seed % 2 == 1) {
      writeLegacyTree();
    }
    for (int step = 0; step < STEP_COUNT; step++) {
      switch (random.nextInt(20)) {
        case 0, 1, 2 -> insertNode();
        case 3 -> ensureNode();
        case 4 -> renameNode();
        case 15 -> deleteNode();
        case 5, 6 -> setField();
        case 7, 8, 9 -> addConcurrently();
        case 10, 11 -> advanceCompaction(clock);
        case 12 -> runRareStep();
        case 13 -> checkTraversal();
        case 14 -> checkRecords();
        default -> checkNode(selectNode());
      }
    }
    tree.restart();
    nodes.forEach(this::checkNode);
    checkTraversal();
    finishCompaction();
    horizon = clock;
    tree.prune(horizon);
    nodes.forEach(this::checkNode);
    checkTraversal();
    deletionsByNode.keySet().forEach(this::checkSweptNode);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void readsFindRecordsThatFoldsHavePassed(int seed) {
    random = new Random(seed);
    tree = new TreeFixture(store, 1L << (10 + seed % 9));
    insertNode();
    for (int step = 0; step < STEP_COUNT / 8; step++) {
      switch (random.nextInt(8)) {
        case 0 -> insertNode();
        case 1 -> deleteNode();
        case 2 -> addConcurrently();
        case 3 -> advanceCompaction(clock);
        case 4, 5 -> runRareStep();
        case 6 -> addAfterOutage();
        default -> checkNode(selectNode());
      }
    }
    finishCompaction();
    tree.compactAll(horizon);
    tree.restart();
    nodes.forEach(this::checkNode);
    checkTraversal();
  }

  /** An addition is in doubt while later ones to its field are folded. */
  private void addAfterOutage() {
    finishCompaction();
    Cell cell = selectCell();
    Map.Entry<Long, Long> read = getValues(cell).lastEntry();
    long finalThrough = clock;
    PartitionWrite.Builder late = createRecord();
    TreeFixture.addField(late, cell, OperationKind.ADD, 1000)
        .setPreviousValue(read == null ? Values.ABSENT : TreeFixture.createNumber(read.getValue()));
    for (int count = random.nextInt(20); count > 0; count--) {
      switch (random.nextInt(8)) {
        case 0 -> insertNode();
        case 1 -> checkValue(cell, NodeHistory.LATEST);
        case 2 -> horizon = random.nextLong(horizon, finalThrough + 1);
        case 3, 4, 5 -> tree.compactProvisionally(finalThrough, horizon);
        default -> createAdditions(cell).forEach(tree::apply);
      }
    }
    tree.applyAfterTruncation(late);
    getValues(cell).put(finalThrough + 1, read == null ? 0 : read.getValue());
    getValues(cell).tailMap(finalThrough, false).replaceAll((_, value) -> value + 1000);
    checkValue(cell, finalThrough + 1);
    checkValue(cell, NodeHistory.LATEST);
    checkRecords();
  }

  private void checkSweptNode(NodeId node) {
    try (TreeReader reader = tree.openReader()) {
      assertThat(reader.getHistory(node).getLatest().isTombstone()).isTrue();
      assertThat(reader.readFieldVersions(new Cell(node, "a"), NodeHistory.LATEST, 1)).isEmpty();
      String name = getName(node, clock);
      if (!name.isEmpty()) {
        assertThat(reader.getEdges().findLastHolder(NodeId.ROOT, name).child()).isEqualTo(node);
      }
    }
  }

  private void advanceCompaction(long finalThrough) {
    if (pendingCompaction == null) {
      pendingCompaction =
          tree.computeCompaction(random.nextBoolean() ? -1 : clock + 1, finalThrough, horizon);
    } else {
      finishCompaction();
    }
  }

  private void finishCompaction() {
    if (pendingCompaction != null) {
      tree.apply(pendingCompaction);
      pendingCompaction = null;
    }
  }

  private void runRareStep() {
    switch (random.nextInt(6)) {
      case 0, 1 -> tree.restart();
      case 2 -> horizon = random.nextLong(horizon, clock + 1);
      case 3, 4 -> {
        finishCompaction();
        horizon = random.nextLong(horizon, clock + 1);
        tree.prune(horizon);
      }
      default -> tree.rewriteRecords(0, record -> record);
    }
  }

  /** Writes records, packs and index keys as data format 5 did, and migrates them. */
  private void writeLegacyTree() {
    for (int step = random.nextInt(150); step > 0; step--) {
      switch (random.nextInt(10)) {
        case 0, 1 -> insertNode();
        case 2 -> ensureNode();
        case 3 -> renameNode();
        case 4, 5 -> setField();
        case 6, 7, 8 -> createAdditions(selectCell()).forEach(tree::apply);
        default -> {
          if (random.nextInt(12) == 0) {
            tree.storeIndex(0);
          } else {
            horizon = random.nextLong(horizon, clock + 1);
            tree.apply(LegacyPruning.prunePartition(store, 0, horizon));
          }
        }
      }
    }
    tree.migrate(horizon, random::nextBoolean);
    assertThat(tree.listKeys(KeySpace.NODES)).isEmpty();
    assertThat(tree.listKeys(KeySpace.PACKS)).isEmpty();
  }

  private PartitionWrite.Builder createRecord() {
    timestamps.add(++clock);
    return TreeFixture.createRecord(0, clock);
  }

  private void addNode(NodeId node, String name) {
    nodes.add(node);
    namesByNode.put(node, new TreeMap<>(Map.of(clock, name)));
  }

  /** Prefers the first nodes, so that some are busy. */
  private NodeId selectNode() {
    return nodes.get(random.nextInt(1 + random.nextInt(1 + random.nextInt(nodes.size()))));
  }

  private Cell selectCell() {
    return new Cell(selectNode(), random.nextBoolean() ? "a" : "b");
  }

  private void insertNode() {
    PartitionWrite.Builder record = createRecord();
    String name = random.nextBoolean() ? "" : "name-" + clock;
    addNode(TreeFixture.addInsert(record, NodeId.ROOT, name), name);
    applyWithOptionalField(record);
  }

  private void ensureNode() {
    PartitionWrite.Builder record = createRecord();
    String name = "name-" + clock;
    addNode(NodeId.ofEnsured(NodeId.ROOT, name), name);
    TreeFixture.addHeader(record, nodes.getLast(), OperationKind.ENSURE, NodeId.ROOT, name);
    applyWithOptionalField(record);
  }

  private void applyWithOptionalField(PartitionWrite.Builder record) {
    if (random.nextBoolean()) {
      addSet(record, new Cell(nodes.getLast(), "a"));
    }
    tree.apply(record);
  }

  private void renameNode() {
    NodeId node = selectNode();
    if (!node.isEnsured()) {
      PartitionWrite.Builder record = createRecord();
      NavigableMap<Long, String> names = namesByNode.get(node);
      TreeFixture.addEdge(record, NodeId.ROOT, names.lastEntry().getValue(), node, false);
      names.put(clock, "name-" + clock);
      TreeFixture.addHeader(record, node, OperationKind.RENAME, NodeId.ROOT, names.get(clock));
      tree.apply(record);
    }
  }

  /** The deleted node leaves the model, which then expects it in no listing after this commit. */
  private void deleteNode() {
    NodeId node = nodes.get(random.nextInt(nodes.size()));
    if (nodes.size() > 1 && random.nextBoolean()) {
      PartitionWrite.Builder record = createRecord();
      TreeFixture.addDelete(record, node, NodeId.ROOT, getName(node, clock));
      nodes.remove(node);
      deletionsByNode.put(node, clock);
      tree.apply(record);
    }
  }

  private void setField() {
    PartitionWrite.Builder record = createRecord();
    addSet(record, selectCell());
    tree.apply(record);
  }

  private void addSet(PartitionWrite.Builder record, Cell cell) {
    long value = random.nextInt(1000);
    TreeFixture.addField(record, cell, OperationKind.SET, value);
    getValues(cell).put(clock, value);
  }

  /** All additions read the same value, and arrive in any order. */
  private List<PartitionWrite.Builder> createAdditions(Cell cell) {
    Map.Entry<Long, Long> read = getValues(cell).lastEntry();
    long sum = read == null ? 0 : read.getValue();
    List<PartitionWrite.Builder> records = new ArrayList<>();
    for (int count = random.nextInt(1, 9); count > 0; count--) {
      records.add(createRecord());
      TreeFixture.addField(records.getLast(), cell, OperationKind.ADD, count)
          .setPreviousValue(
              read == null ? Values.ABSENT : TreeFixture.createNumber(read.getValue()));
      sum += count;
      getValues(cell).put(clock, sum);
    }
    Collections.shuffle(records, random);
    return records;
  }

  private void addConcurrently() {
    Cell cell = selectCell();
    long finalThrough = clock;
    for (PartitionWrite.Builder record : createAdditions(cell)) {
      tree.apply(record);
      switch (random.nextInt(12)) {
        case 0, 1 -> advanceCompaction(finalThrough);
        case 2 -> tree.restart();
        case 3, 4, 5 -> checkValue(cell, finalThrough);
        default -> {}
      }
    }
  }

  private NavigableMap<Long, Long> getValues(Cell cell) {
    return valuesByCell.computeIfAbsent(cell, _ -> new TreeMap<>());
  }

  private long selectTimestamp() {
    return random.nextBoolean() ? NodeHistory.LATEST : random.nextLong(horizon, clock + 1);
  }

  private String getName(NodeId node, long timestamp) {
    Map.Entry<Long, String> name = namesByNode.get(node).floorEntry(timestamp);
    return name == null ? null : name.getValue();
  }

  private void checkValue(Cell cell, long timestamp) {
    Map.Entry<Long, Long> expected = getValues(cell).floorEntry(timestamp);
    try (TreeReader reader = tree.openReader()) {
      assertThat(reader.readValue(cell, timestamp).getDecimal())
          .isEqualTo(expected == null ? "" : expected.getValue().toString());
    }
  }

  private void checkNode(NodeId node) {
    long timestamp = selectTimestamp();
    checkValue(new Cell(node, "a"), timestamp);
    checkValue(new Cell(node, "b"), timestamp);
    try (TreeReader reader = tree.openReader()) {
      assertThat(reader.getHistory(node).headers())
          .extracting(Header::name)
          .containsExactlyElementsOf(namesByNode.get(node).values());
      assertThat(reader.hasBlock(node)).isEqualTo(!node.isEnsured());
      assertThat(reader.hasBlock(new NodeId(0, clock + 1, 0))).isFalse();
      for (String name : namesByNode.get(node).values()) {
        if (!name.isEmpty()) {
          assertThat(reader.getEdges().find(NodeId.ROOT, name, timestamp, timestamp))
              .extracting(Edge::child)
              .isEqualTo(name.equals(getName(node, timestamp)) ? List.of(node) : List.of());
        }
      }
      assertThat(reader.getEdges().findLastHolder(NodeId.ROOT, "unused")).isNull();
    }
  }

  private void checkTraversal() {
    long timestamp = selectTimestamp();
    List<NodeId> children = new ArrayList<>();
    try (TreeReader reader = tree.openReader()) {
      Iterator<Edge> edges =
          reader.getEdges().iterate(NodeId.ROOT, timestamp, timestamp, EdgeReader.START);
      while (edges.hasNext()) {
        NodeId child = edges.next().child();
        children.add(child);
        Node node =
            reader
                .getNodes()
                .readPart(
                    child, reader.getLiveHeader(child, timestamp), timestamp, "", Integer.MAX_VALUE)
                .node();
        Map.Entry<Long, Long> value = getValues(new Cell(child, "a")).floorEntry(timestamp);
        assertThat(node.getName()).isEqualTo(getName(child, timestamp));
        assertThat(Values.findField(node.getFieldsList(), "a").getDecimal())
            .isEqualTo(value == null ? "" : value.getValue().toString());
      }
    }
    assertThat(children)
        .containsExactlyInAnyOrderElementsOf(
            namesByNode.keySet().stream()
                .filter(node -> getName(node, timestamp) != null)
                .filter(
                    node ->
                        timestamp < deletionsByNode.getOrDefault(node, 0L) || nodes.contains(node))
                .toList());
  }

  private void checkRecords() {
    long from = Math.max(horizon, clock - random.nextInt(40));
    long to = random.nextLong(from, clock + 1);
    try (TreeReader reader = tree.openReader()) {
      ChangeLog log = reader.getChangeLog();
      ChangeLog.Position start = new ChangeLog.Position(from + 1, 0);
      assertThat(log.read(0, start, to, Integer.MAX_VALUE, _ -> false).writes())
          .extracting(EncodedWrite::getTimestamp)
          .containsExactlyElementsOf(timestamps.subSet(from, false, to, true));
      assertThat(log.findFirstChange(0, from))
          .isEqualTo(Objects.requireNonNullElse(timestamps.higher(from), NodeHistory.LATEST));
    }
  }
}

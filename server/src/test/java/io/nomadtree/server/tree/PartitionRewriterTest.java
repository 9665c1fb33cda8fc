package io.nomadtree.server.tree;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.core.codec.BigEndian;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.server.proto.ErasureDocument;
import io.nomadtree.server.proto.PartitionWrite;
import io.nomadtree.server.proto.RewritePosition;
import io.nomadtree.server.proto.ShardWrites;
import io.nomadtree.server.proto.StoredErasure;
import io.nomadtree.server.redaction.RecordRedactor;
import io.nomadtree.server.redaction.Redaction;
import io.nomadtree.server.simulation.MemoryStore;
import io.nomadtree.server.storage.KeySpace;
import io.nomadtree.server.storage.RangeCursor;
import io.nomadtree.server.storage.WriteBatch;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Erases random nodes of a partition, while it is written, folded, pruned and reloaded. */
class PartitionRewriterTest {
  private static final String SECRET = "secret-";
  private static final Cell BALANCE = new Cell(NodeId.ROOT, "balance");
  private static final long SECRET_AMOUNT = 987_654_321;

  private final MemoryStore store = new MemoryStore();
  private final Map<NodeId, String> liveNames = new LinkedHashMap<>();
  private final Map<NodeId, Long> deletionsByNode = new HashMap<>();
  private final Set<NodeId> erasedNodes = new HashSet<>();
  private Random random = new Random(0);
  private TreeFixture tree = new TreeFixture(store, 1 << 10);
  private long clock;
  private long horizon;

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("nomadtree.treeSeedCount", 60));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsTheTreeRightBetweenAllSteps(int seed) {
    RecordRedactor filter = populateAndErase(seed);

    var position = RewritePosition.newBuilder();
    while (position.getPhase() != RewritePosition.Phase.DONE) {
      tree.apply(tree.computeRewrite(filter, position));
      checkChildren(clock);
      if (random.nextBoolean()) {
        changeTree(/* addsSecrets= */ false);
      }
      if (random.nextInt(40) == 0) {
        position.clear();
      }
    }

    assertThat(containsText(SECRET)).isFalse();
    LongStream.rangeClosed(horizon, clock).forEach(this::checkChildren);
    tree.prune(clock);
    checkChildren(clock);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsTheTreeRightIfACommitInDoubtTruncatesTheIndex(int seed) {
    RecordRedactor filter = populateAndErase(seed);

    var position = RewritePosition.newBuilder();
    while (position.getPhase() != RewritePosition.Phase.DONE) {
      long finalThrough = clock;
      PartitionWrite.Builder inDoubt = TreeFixture.createRecord(0, ++clock);
      TreeFixture.addField(inDoubt, BALANCE, OperationKind.SET, clock);
      for (int count = random.nextInt(60); count > 0; count--) {
        switch (random.nextInt(12)) {
          case 0, 1 -> tree.compactProvisionally(finalThrough, horizon);
          case 2 -> tree.pruneProvisionally(finalThrough, horizon);
          case 3 -> horizon += random.nextLong((finalThrough - horizon) / 8 + 1);
          case 4 -> {
            if (position.getPhase() != RewritePosition.Phase.DONE) {
              tree.apply(tree.computeRewrite(filter, position, finalThrough));
            }
          }
          default -> insertNode(/* isErased= */ false);
        }
      }
      tree.applyAfterTruncation(inDoubt);
      checkChildren(clock);
    }

    assertThat(containsText(SECRET)).isFalse();
  }

  @Test
  void logsBoundedEntriesForAFieldThatEachRecordWrites() {
    long recordBytes = addAmounts();
    RecordRedactor filter = createFilter(Set.of(NodeId.ROOT), BALANCE.name());

    var position = RewritePosition.newBuilder();
    while (position.getPhase() != RewritePosition.Phase.DONE) {
      ShardWrites.Builder writes = tree.computeRewrite(filter, position);
      assertThat((long) writes.build().getSerializedSize()).isLessThan(recordBytes / 10);
      tree.apply(writes);
    }

    assertThat(containsText(Long.toString(SECRET_AMOUNT))).isFalse();
    try (TreeReader reader = tree.openReader()) {
      assertThat(reader.readValue(BALANCE, clock / 2)).isEqualTo(Values.ABSENT);
    }
  }

  @Test
  void removesAFieldOfRecordsThatOnlyAnEarlierReleaseKnows() {
    insertNode(/* isErased= */ true);
    UnknownFieldSet.Field header =
        UnknownFieldSet.Field.newBuilder()
            .addLengthDelimited(ByteString.copyFromUtf8(SECRET))
            .build();
    tree.apply(
        TreeFixture.createRecord(0, ++clock)
            .setUnknownFields(UnknownFieldSet.newBuilder().addField(11, header).build()));

    var position = RewritePosition.newBuilder();
    while (position.getPhase() != RewritePosition.Phase.DONE) {
      tree.apply(tree.computeRewrite(createFilter(erasedNodes), position));
    }

    assertThat(containsText(SECRET)).isFalse();
  }

  @Test
  void appliesAnEntryOfRelease04WithoutHoldingItsRecords() {
    addAmounts();
    WriteBatch batch = new WriteBatch();

    tree.getTree()
        .rewriteRecords(
            List.of(0L),
            clock,
            createFilter(Set.of(NodeId.ROOT), BALANCE.name())::redactRecord,
            batch);

    assertThat(IntStream.range(0, batch.size()).mapToObj(batch::getKey))
        .noneMatch(KeySpace.RECORDS::contains);
    store.write(batch);
    assertThat(containsText(Long.toString(SECRET_AMOUNT))).isFalse();
  }

  private RecordRedactor populateAndErase(int seed) {
    random = new Random(seed);
    tree = new TreeFixture(store, 1L << (10 + seed % 8));
    for (int step = 0; step < 300; step++) {
      changeTree(/* addsSecrets= */ true);
    }
    erasedNodes.stream().filter(liveNames::containsKey).sorted().toList().forEach(this::deleteNode);
    assertThat(containsText(SECRET)).isTrue();
    return createFilter(erasedNodes);
  }

  /** Returns the size of the records. */
  private long addAmounts() {
    long byteCount = 0;
    for (int index = 0; index < 3000; index++) {
      PartitionWrite.Builder record = TreeFixture.createRecord(0, ++clock);
      TreeFixture.addInsert(record, NodeId.ROOT, "order-" + clock);
      TreeFixture.addField(record, BALANCE, OperationKind.ADD, SECRET_AMOUNT);
      byteCount += record.build().getSerializedSize();
      tree.apply(record);
      if (index == 2000) {
        tree.compactAll(0);
      }
    }
    assertThat(containsText(Long.toString(SECRET_AMOUNT))).isTrue();
    return byteCount;
  }

  private RecordRedactor createFilter(Set<NodeId> nodes, String... fields) {
    return new RecordRedactor(
        new Redaction(
            ErasureDocument.newBuilder()
                .setErasure(
                    StoredErasure.newBuilder().setTimestamp(clock).addAllFields(List.of(fields)))
                .setNodes(Redaction.encodeNodes(nodes))
                .build()));
  }

  private void changeTree(boolean addsSecrets) {
    List<NodeId> nodes = List.copyOf(liveNames.keySet());
    NodeId node = nodes.isEmpty() ? null : nodes.get(random.nextInt(nodes.size()));
    switch (node == null ? 0 : random.nextInt(addsSecrets ? 40 : 20)) {
      case 0, 1, 2, 20, 21, 22, 23, 24 -> insertNode(addsSecrets && random.nextBoolean());
      case 3, 4, 25, 26, 27, 28 -> renameNode(node);
      case 5, 6, 29 -> deleteNode(node);
      case 7, 8, 9, 10, 11, 12 -> tree.compactDuePartitions(clock, horizon);
      case 13 -> tree.restart();
      case 14 -> horizon = random.nextLong(horizon, horizon + (clock - horizon) / 2 + 1);
      case 15 -> tree.prune(horizon);
      case 16, 17 -> tree.compactAll(horizon);
      default -> {
        PartitionWrite.Builder record = TreeFixture.createRecord(0, ++clock);
        TreeFixture.addField(record, new Cell(node, "note"), OperationKind.SET, 0)
            .setOperand(Values.ofText(createText(node).repeat(random.nextBoolean() ? 1 : 150)));
        tree.apply(record);
      }
    }
  }

  private String createText(NodeId node) {
    return (erasedNodes.contains(node) ? SECRET : "public-") + clock;
  }

  private void insertNode(boolean isErased) {
    PartitionWrite.Builder record = TreeFixture.createRecord(0, ++clock);
    NodeId node = new NodeId(0, clock, 0);
    if (isErased) {
      erasedNodes.add(node);
    }
    String name = createText(node);
    TreeFixture.addInsert(
        record,
        NodeId.ROOT,
        name,
        Field.newBuilder().setName("note").setValue(Values.ofText(name)).build());
    liveNames.put(node, name);
    deletionsByNode.put(node, Long.MAX_VALUE);
    tree.apply(record);
  }

  private void renameNode(NodeId node) {
    PartitionWrite.Builder record = TreeFixture.createRecord(0, ++clock);
    TreeFixture.addEdge(record, NodeId.ROOT, liveNames.put(node, createText(node)), node, false);
    TreeFixture.addHeader(record, node, OperationKind.RENAME, NodeId.ROOT, createText(node));
    tree.apply(record);
  }

  private void deleteNode(NodeId node) {
    PartitionWrite.Builder record = TreeFixture.createRecord(0, ++clock);
    TreeFixture.addDelete(record, node, NodeId.ROOT, liveNames.remove(node));
    deletionsByNode.put(node, clock);
    tree.apply(record);
  }

  /** Checks the present, and one earlier timestamp. A node's group is that of its insert. */
  private void checkChildren(long latest) {
    for (long timestamp : List.of(latest, random.nextLong(horizon, latest + 1))) {
      List<NodeId> children = new ArrayList<>();
      try (TreeReader reader = tree.openReader()) {
        reader
            .getEdges()
            .iterate(NodeId.ROOT, timestamp, timestamp, EdgeReader.START)
            .forEachRemaining(edge -> children.add(edge.child()));
      }
      assertThat(children)
          .as("children at timestamp %d", timestamp)
          .containsExactlyInAnyOrderElementsOf(
              deletionsByNode.entrySet().stream()
                  .filter(
                      entry -> entry.getKey().group() <= timestamp && timestamp < entry.getValue())
                  .map(Map.Entry::getKey)
                  .toList());
    }
  }

  private boolean containsText(String text) {
    byte[] anyKey = {};
    try (RangeCursor cursor = new RangeCursor(store)) {
      for (cursor.seek(anyKey); cursor.isWithin(anyKey); cursor.next()) {
        byte[] key = cursor.getKey();
        boolean isPage =
            KeySpace.SEGMENTS.contains(key)
                && BigEndian.getInt(key, key.length - Integer.BYTES)
                    != SegmentReader.DIRECTORY_INDEX;
        byte[] value = isPage ? Zstd.decompress(cursor.getValue()) : cursor.getValue();
        if (new String(value, StandardCharsets.ISO_8859_1).contains(text)) {
          return true;
        }
      }
    }
    return false;
  }
}

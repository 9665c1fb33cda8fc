package io.nomadtree.simulator.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.nomadtree.client.store.DeviceState;
import io.nomadtree.client.store.DeviceStore;
import io.nomadtree.client.store.OutboxEntry;
import io.nomadtree.client.store.SqliteStore;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.core.codec.Chunks;
import io.nomadtree.protocol.Changes;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.NodeUpdate;
import io.nomadtree.protocol.Transaction;
import io.nomadtree.protocol.Value;
import io.nomadtree.protocol.Verdict;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CompactStoreTest {
  private static final DeviceState STATE = DeviceState.getDefaultInstance();
  private static final int ID_COUNT = 40;
  private static final NodeId PRICES = new NodeId(7, 7, 0);

  private final DownloadCache cache = new DownloadCache();

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void matchesSqliteStoreOnRandomDownloads(long seed, @TempDir Path directory) {
    SplittableRandom random = new SplittableRandom(seed);
    try (DeviceStore expected = SqliteStore.open(directory);
        CompactStore actual = new CompactStore(cache)) {
      for (int download = 0; download < 150; download++) {
        boolean clearsReplica = random.nextInt(100) == 0;
        Changes changes =
            clearsReplica ? Changes.getDefaultInstance() : createChanges(expected, random);
        // The removals arrive last, and must still be applied first.
        ByteString additions = compress(changes.toBuilder().clearRemoved());
        ByteString removals = compress(changes.toBuilder().clearNodes().clearUpdates());
        for (DeviceStore store : List.of(expected, actual)) {
          store.stageChunks(STATE, List.of(additions));
          store.applyDownload(STATE, List.of(removals), clearsReplica);
        }
        if (download % 7 == 0) {
          actual.packContent();
        }
        assertSameContent(actual, expected);
      }
    }
  }

  @Test
  void packingKeepsTheOutbox() {
    CompactStore store = new CompactStore(cache);
    List<OutboxEntry> entries =
        List.of(
            new OutboxEntry(
                1,
                Transaction.newBuilder().setBase(5).build(),
                Verdict.newBuilder().setTimestamp(6).build()),
            new OutboxEntry(2, Transaction.newBuilder().setBase(7).build(), null));
    store.writeEntries(STATE, entries);

    store.packContent();
    store.packContent();

    assertThat(store.createCopy().readEntries(0, 10)).isEqualTo(entries);
  }

  @Test
  void cloneKeepsTheCursorAndChangesIndependently() {
    CompactStore template = new CompactStore(cache);
    DeviceState state =
        DeviceState.newBuilder().setWatermark(9).setCursor(ByteString.copyFromUtf8("c")).build();
    template.applyDownload(
        state.toBuilder().setHomeKey(5).build(), List.of(createPriceList()), true);
    long templateDigest = StoreDigests.computeDigest(template);

    CompactStore clone = template.cloneReplica();
    assertThat(clone.readState()).isEqualTo(state);
    assertThat(StoreDigests.computeDigest(clone)).isEqualTo(templateDigest);

    clone.applyDownload(
        state, List.of(compress(Changes.newBuilder().addRemoved(PRICES.toBytes()))), false);
    assertThat(clone.getChildren(NodeId.ROOT)).isEmpty();
    assertThat(template.getChildren(PRICES)).hasSize(5000);
    assertThat(StoreDigests.computeDigest(template)).isEqualTo(templateDigest);
  }

  @Test
  void equalChunksYieldOneSharedPartition() {
    List<Partition> partitions = new ArrayList<>();
    for (int device = 0; device < 2; device++) {
      Slice slice = cache.decodeChunk(createPriceList()).slices().get(PRICES.placementKey());
      partitions.add(cache.applySlices(Partition.EMPTY, List.of(slice)));
    }

    assertThat(partitions.getFirst()).isSameAs(partitions.getLast());
  }

  @Test
  void repricingCopiesNoPricesOfADeviceWithItsOwnVersion(@TempDir Path directory) {
    List<ByteString> chunks =
        List.of(createPriceList(), reprice(5, "own"), reprice(400, "a"), reprice(300, "b"));
    CompactStore actual = new CompactStore(cache);
    Partition partition = Partition.EMPTY;
    try (DeviceStore expected = SqliteStore.open(directory)) {
      for (ByteString chunk : chunks) {
        expected.applyDownload(STATE, List.of(chunk), false);
        actual.applyDownload(STATE, List.of(chunk), false);
        Slice slice = cache.decodeChunk(chunk).slices().get(PRICES.placementKey());
        partition = cache.applySlices(partition, List.of(slice));
      }

      assertThat(StoreDigests.computeDigest(actual))
          .isEqualTo(StoreDigests.computeDigest(expected));
      assertThat(Set.copyOf(actual.getChildren(PRICES)))
          .isEqualTo(Set.copyOf(expected.getChildren(PRICES)));
    }
    assertThat(partition.countOwnNodes()).isZero();
  }

  private static ByteString reprice(int count, String price) {
    Changes.Builder changes = Changes.newBuilder();
    for (int index = 1; index <= count; index++) {
      changes.addUpdates(
          NodeUpdate.newBuilder()
              .setId(new NodeId(7, 7, index).toBytes())
              .addFields(createField("price", Values.ofText(price))));
    }
    return compress(changes);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 6000})
  void keepsTheResultOfASmallChunkBeforeASharedOne(int ordinal) {
    ByteString patch =
        compress(
            Changes.newBuilder().addNodes(createNode(new NodeId(7, 7, ordinal), PRICES, "old")));
    CompactStore expected = new CompactStore(new DownloadCache());
    expected.applyDownload(STATE, List.of(patch), false);
    expected.applyDownload(STATE, List.of(createPriceList()), false);

    CompactStore actual = new CompactStore(cache);
    actual.applyDownload(STATE, List.of(patch, createPriceList()), false);

    assertThat(StoreDigests.computeDigest(actual)).isEqualTo(StoreDigests.computeDigest(expected));
  }

  @Test
  void rejectsUpdateOfMissingNodeAndKeepsTheReplica() {
    CompactStore store = new CompactStore(cache);
    ByteString update =
        compress(
            Changes.newBuilder().addUpdates(NodeUpdate.newBuilder().setId(getId(1).toBytes())));

    assertThatThrownBy(() -> store.applyDownload(STATE, List.of(createPriceList(), update), false))
        .hasMessageContaining("which the replica lacks");
    assertThat(store.findNode(PRICES)).isNull();
  }

  private static void assertSameContent(DeviceStore actual, DeviceStore expected) {
    assertThat(StoreDigests.computeDigest(actual)).isEqualTo(StoreDigests.computeDigest(expected));
    for (int index = 0; index < ID_COUNT; index++) {
      NodeId id = getId(index);
      assertThat(actual.findNode(id)).isEqualTo(expected.findNode(id));
      assertThat(actual.getChildren(id))
          .containsExactlyInAnyOrderElementsOf(expected.getChildren(id));
      for (int child = index + 1; child < ID_COUNT; child++) {
        for (String name : List.of("a" + child, "b" + child)) {
          assertThat(actual.findChild(id, name)).isEqualTo(expected.findChild(id, name));
        }
      }
    }
  }

  /** Inserts, moves, renames, edits and removes. A parent has a lower index, so no cycle forms. */
  private static Changes createChanges(DeviceStore store, SplittableRandom random) {
    Changes.Builder changes = Changes.newBuilder();
    NodeId removed = getId(random.nextInt(1, ID_COUNT));
    changes.addRemoved(removed.toBytes());
    for (int index : random.ints(1, ID_COUNT).distinct().limit(8).toArray()) {
      NodeId parent = getId(random.nextInt(index));
      String name = List.of("", "a" + index, "b" + index).get(random.nextInt(3));
      Field field =
          createField(random.nextBoolean() ? "x" : "y", Values.ofText("" + random.nextInt()));
      if (random.nextBoolean() && survivesRemoval(store, getId(index), removed)) {
        NodeUpdate.Builder update = NodeUpdate.newBuilder().setId(getId(index).toBytes());
        update.addFields(random.nextBoolean() ? field : createField("x", Values.ABSENT));
        changes.addUpdates(random.nextBoolean() ? update.setName(name) : update);
      } else if (survivesRemoval(store, parent, removed)) {
        changes.addNodes(createNode(getId(index), parent, name).addFields(field));
      }
    }
    return changes.build();
  }

  private static boolean survivesRemoval(DeviceStore store, NodeId id, NodeId removed) {
    Node node = store.findNode(id);
    return id.isRoot()
        || (node != null
            && !id.equals(removed)
            && survivesRemoval(store, NodeId.of(node.getParent()), removed));
  }

  private static ByteString createPriceList() {
    Changes.Builder changes =
        Changes.newBuilder().addNodes(createNode(PRICES, NodeId.ROOT, "prices"));
    SplittableRandom random = new SplittableRandom(1);
    for (int index = 1; index <= 5000; index++) {
      changes.addNodes(createNode(new NodeId(7, 7, index), PRICES, "sku-" + random.nextLong()));
    }
    return compress(changes);
  }

  private static NodeId getId(int index) {
    return index == 0 ? NodeId.ROOT : new NodeId(index % 4, 1, index);
  }

  private static Node.Builder createNode(NodeId id, NodeId parent, String name) {
    return Node.newBuilder().setId(id.toBytes()).setParent(parent.toBytes()).setName(name);
  }

  private static Field createField(String name, Value value) {
    return Field.newBuilder().setName(name).setValue(value).build();
  }

  private static ByteString compress(Changes.Builder changes) {
    return Chunks.compress(changes.build().toByteArray());
  }
}

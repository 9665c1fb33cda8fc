package io.nomadtree.server.tree;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.Changes;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.proto.FieldWrite;
import io.nomadtree.server.proto.LogUpdate;
import io.nomadtree.server.proto.PartitionWrite;
import io.nomadtree.server.proto.ShardWrites;
import io.nomadtree.server.proto.StoredWriter;
import io.nomadtree.server.storage.KeyBuilder;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.RangeCursor;
import io.nomadtree.server.storage.WriteBatch;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;

/** A tree with the steps of a leader, and builders of its records. */
public final class TreeFixture {
  private final KeyValueStore store;
  private final long cacheBytes;
  private volatile TreeStore tree;
  private long clock;

  public TreeFixture(KeyValueStore store, long cacheBytes) {
    this.store = store;
    this.cacheBytes = cacheBytes;
    restart();
  }

  public void preloadLogs() {
    for (OptionalLong key = OptionalLong.of(0); key.isPresent(); ) {
      key = tree.preloadLogs(key.getAsLong(), -1, 1);
    }
  }

  public void restart() {
    tree = new TreeStore(store, clock, new TreeCaches(cacheBytes));
    tree.getDueLogs().setListener(() -> {});
  }

  public TreeReader openReader() {
    return tree.openReader();
  }

  public void apply(PartitionWrite.Builder record) {
    clock = Math.max(clock, record.getWriter().getTimestamp());
    apply(ShardWrites.newBuilder().addPartitionWrites(record.build().toByteString()));
  }

  public void apply(ShardWrites.Builder writes) {
    WriteBatch batch = new WriteBatch();
    tree.apply(writes.build(), batch);
    for (int i = 0; i < writes.getPutKeysCount(); i++) {
      batch.put(writes.getPutKeys(i).toByteArray(), writes.getPutValues(i));
      tree.recordPut(writes.getPutKeys(i).toByteArray(), batch);
    }
    writes.getDeletedKeysList().forEach(key -> batch.delete(key.toByteArray()));
    store.write(batch);
  }

  public void applyDueUpdates(long finalThrough, long horizon) {
    apply(
        ShardWrites.newBuilder()
            .addAllLogUpdates(tree.getDueLogs().takeCheckpoints(finalThrough, horizon))
            .addAllLogUpdates(tree.getDueLogs().takeIndexUpdates()));
  }

  public void storeIndex(long placementKey) {
    apply(
        ShardWrites.newBuilder()
            .addLogUpdates(
                LogUpdate.newBuilder().setPlacementKey(placementKey).setStoresIndex(true)));
  }

  /** Returns the number of log entries that it took. */
  public int prune(long horizon) {
    int entryCount = 0;
    for (byte[] position = {}; position != null; entryCount++) {
      ShardWrites.Builder writes = ShardWrites.newBuilder();
      position = tree.collectGarbage(horizon, position, 20, writes);
      apply(writes);
    }
    return entryCount;
  }

  /** Returns the stored keys that begin with {@code prefix} and a placement key. */
  List<byte[]> listKeys(KeyBuilder prefix) {
    byte[] start = Arrays.copyOf(prefix.build(), 1);
    List<byte[]> keys = new ArrayList<>();
    try (RangeCursor cursor = new RangeCursor(store)) {
      cursor.seek(new KeyBuilder(start).addLong(0).build());
      for (; cursor.isWithin(start); cursor.next()) {
        keys.add(cursor.getKey());
      }
    }
    return keys;
  }

  /** The transaction's nonce is its timestamp. */
  public static PartitionWrite.Builder createRecord(long placementKey, long timestamp) {
    return PartitionWrite.newBuilder()
        .setPlacementKey(placementKey)
        .setWriter(StoredWriter.newBuilder().setTimestamp(timestamp).setNonce(timestamp));
  }

  public static NodeId addInsert(PartitionWrite.Builder record, NodeId parent, String name) {
    NodeId node = new NodeId(record.getPlacementKey(), record.getWriter().getNonce(), 0);
    Node inserted =
        Node.newBuilder().setId(node.toBytes()).setParent(parent.toBytes()).setName(name).build();
    record
        .addBlocksBuilder()
        .addOuterParents(parent.toBytes())
        .setPackedNodes(
            NodePacker.repack(Changes.newBuilder().addNodes(inserted).build().toByteString()));
    addEdge(record, parent, name, node, true);
    return node;
  }

  public static void addHeader(
      PartitionWrite.Builder record, NodeId node, OperationKind kind, NodeId parent, String name) {
    record
        .addHeadersBuilder()
        .setNode(node.toBytes())
        .getHeaderBuilder()
        .setWriter(record.getWriter().toBuilder().setKind(kind))
        .setParent(parent.toBytes())
        .setName(name);
    addEdge(record, parent, name, node, true);
  }

  public static void addEdge(
      PartitionWrite.Builder record, NodeId parent, String name, NodeId child, boolean isPresent) {
    record
        .addEdgesBuilder()
        .setParent(parent.toBytes())
        .setName(name)
        .setChild(child.toBytes())
        .setPresent(isPresent);
  }

  public static FieldWrite.Builder addField(
      PartitionWrite.Builder record, Cell cell, OperationKind kind, long operand) {
    return record
        .addFieldsBuilder()
        .setNode(cell.node().toBytes())
        .setField(cell.name())
        .setOperationIndex(record.getFieldsCount())
        .setKind(kind)
        .setOperand(createNumber(operand));
  }

  public static Value createNumber(long number) {
    return Values.ofDecimal(BigDecimal.valueOf(number));
  }
}

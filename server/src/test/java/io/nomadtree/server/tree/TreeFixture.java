package io.nomadtree.server.tree;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.Changes;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.proto.FieldWrite;
import io.nomadtree.server.proto.LogUpdate;
import io.nomadtree.server.proto.PartitionWrite;
import io.nomadtree.server.proto.RewritePosition;
import io.nomadtree.server.proto.ShardWrites;
import io.nomadtree.server.proto.StoredWriter;
import io.nomadtree.server.rpc.ClusterVersion;
import io.nomadtree.server.runtime.MemoryAccount;
import io.nomadtree.server.runtime.NodeMemory;
import io.nomadtree.server.storage.KeyBuilder;
import io.nomadtree.server.storage.KeySpace;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.RangeCursor;
import io.nomadtree.server.storage.WriteBatch;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;

/** A tree with the steps of a leader, and builders of its records. */
public final class TreeFixture {
  private final KeyValueStore store;
  private final long cacheBytes;
  private long poolBytes = Long.MAX_VALUE / 4;
  private volatile TreeStore tree;
  private long clock;
  private ClusterVersion version = new ClusterVersion(1, 1);

  /** Above every record, and above the result of each earlier attempt. */
  private long nextDueTimestamp = Long.MAX_VALUE / 2;

  public TreeFixture(KeyValueStore store, long cacheBytes) {
    this(store, cacheBytes, false);
  }

  /** A tree that {@code isLegacy} applies entries as data format 5 did, until {@link #migrate}. */
  public TreeFixture(KeyValueStore store, long cacheBytes, boolean isLegacy) {
    this.store = store;
    this.cacheBytes = cacheBytes;
    restart();
    if (!isLegacy) {
      apply(LegacyConverter.encodeState(true));
    }
  }

  public void preloadHeads() {
    for (OptionalLong key = OptionalLong.of(0); key.isPresent(); ) {
      key = tree.preloadHeads(key.getAsLong(), -1, 1);
    }
  }

  /** Restarts with memory budgets whose pools have {@code newPoolBytes}. */
  void restart(long newPoolBytes) {
    poolBytes = newPoolBytes;
    restart();
  }

  public void restart() {
    tree =
        new TreeStore(
            store,
            clock,
            new TreeCaches(NodeMemory.createUnlimited(), cacheBytes, poolBytes, () -> 1));
    tree.getDirtyPartitions().setListener(() -> {});
  }

  void setClusterVersion(ClusterVersion version) {
    this.version = version;
  }

  public TreeStore getTree() {
    return tree;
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
    if (writes.hasLayoutState()) {
      batch.put(KeySpace.LAYOUT.getPrefix(), writes.getLayoutState().toByteString());
      tree = tree.reopen(clock, writes.getLayoutState());
    }
    tree.apply(writes.build(), batch);
    for (int i = 0; i < writes.getPutKeysCount(); i++) {
      tree.applyPut(writes.getPutKeys(i).toByteArray(), writes.getPutValues(i), batch);
    }
    writes.getDeletedKeysList().forEach(key -> batch.delete(key.toByteArray()));
    store.write(batch);
  }

  /** Returns the next entry for the partitions that are due, or dirty since {@code timestamp}. */
  public ShardWrites.Builder computeCompaction(long timestamp, long finalThrough, long horizon) {
    PartitionCompactor compactor =
        tree.createCompactor(
            _ -> true, _ -> finalThrough, horizon, version, new MemoryAccount(_ -> {}));
    compactor.compactDirtyPartitions(timestamp, clock);
    return compactor.finish().toBuilder();
  }

  /** Applies one entry, whose folds pass the records that can arrive above {@code finalThrough}. */
  void compactProvisionally(long finalThrough, long horizon) {
    PartitionCompactor compactor =
        tree.createCompactor(
            _ -> true, _ -> finalThrough, horizon, version, new MemoryAccount(_ -> {}));
    compactor.setFoldLimits(_ -> clock).compactDirtyPartitions(nextDueTimestamp++, clock);
    apply(compactor.finish().toBuilder());
  }

  /** Applies the first entry of a pass, while records can arrive above {@code finalThrough}. */
  void pruneProvisionally(long finalThrough, long horizon) {
    PartitionCompactor compactor =
        tree.createCompactor(
            _ -> true, _ -> finalThrough, horizon, version, new MemoryAccount(_ -> {}));
    var _ = compactor.setFoldLimits(_ -> clock).prunePartitions(0, 20);
    apply(compactor.finish().toBuilder());
  }

  /** Applies a record that {@link #compactProvisionally} can have passed. */
  void applyAfterTruncation(PartitionWrite.Builder record) {
    PartitionCompactor compactor =
        tree.createCompactor(_ -> true, _ -> 0, 0, version, new MemoryAccount(_ -> {}));
    compactor.truncateIndexes(
        ShardWrites.newBuilder().addPartitionWrites(record.build().toByteString()).build());
    apply(compactor.finish().toBuilder());
    apply(record);
  }

  /** Applies one entry for the partitions that are due. */
  public void compactDuePartitions(long finalThrough, long horizon) {
    apply(computeCompaction(-1, finalThrough, horizon));
  }

  /** Compacts until no partition is dirty or due, and returns the number of entries. */
  public int compactAll(long horizon) {
    for (int entryCount = 0; ; entryCount++) {
      ShardWrites.Builder writes = computeCompaction(nextDueTimestamp++, clock, horizon);
      if (writes.getPartitionUpdatesCount() == 0) {
        return entryCount;
      }
      apply(writes);
    }
  }

  public void rewriteRecords(long placementKey, UnaryOperator<PartitionWrite> rewriter) {
    WriteBatch batch = new WriteBatch();
    tree.rewriteRecords(List.of(placementKey), clock, rewriter, batch);
    store.write(batch);
  }

  /** Returns the next entry of a rewrite of partition 0, and moves {@code position} past it. */
  ShardWrites.Builder computeRewrite(HistoryFilter filter, RewritePosition.Builder position) {
    return computeRewrite(filter, position, clock);
  }

  ShardWrites.Builder computeRewrite(
      HistoryFilter filter, RewritePosition.Builder position, long finalThrough) {
    PartitionCompactor compactor =
        tree.createCompactor(_ -> true, _ -> finalThrough, 0, version, new MemoryAccount(_ -> {}));
    RewritePosition next = compactor.rewritePartitions(List.of(0L), filter, position.build());
    position.clear().mergeFrom(next);
    return compactor.finish().toBuilder();
  }

  /** Converts the tree. A new leader takes over after each entry if {@code isInterrupted}. */
  public void migrate(long horizon, BooleanSupplier isInterrupted) {
    apply(LegacyConverter.encodeState(false));
    LegacyConverter converter = new LegacyConverter(store, horizon);
    for (ShardWrites.Builder writes; (writes = converter.convertNextKeys()) != null; ) {
      apply(writes);
      if (isInterrupted.getAsBoolean()) {
        restart();
        converter = new LegacyConverter(store, horizon);
      }
    }
    apply(LegacyConverter.encodeState(true));
  }

  /** Only for a legacy tree. */
  public void storeIndex(long placementKey) {
    apply(
        ShardWrites.newBuilder()
            .addLogUpdates(
                LogUpdate.newBuilder().setPlacementKey(placementKey).setStoresIndex(true)));
  }

  /** Returns the number of log entries that it took. */
  public int prune(long horizon) {
    int entryCount = compactAll(0);
    for (OptionalLong key = OptionalLong.of(0); key.isPresent(); entryCount++) {
      PartitionCompactor compactor =
          tree.createCompactor(_ -> true, _ -> clock, horizon, version, new MemoryAccount(_ -> {}));
      key = compactor.prunePartitions(key.getAsLong(), 20);
      apply(compactor.finish().toBuilder());
    }
    return entryCount + compactAll(horizon);
  }

  /** Returns the stored keys of {@code space} that have a placement key. */
  List<byte[]> listKeys(KeySpace space) {
    byte[] start = space.getPrefix();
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

  public static NodeId addInsert(
      PartitionWrite.Builder record, NodeId parent, String name, Field... fields) {
    NodeId node = new NodeId(record.getPlacementKey(), record.getWriter().getNonce(), 0);
    Node inserted =
        Node.newBuilder()
            .setId(node.toBytes())
            .setParent(parent.toBytes())
            .setName(name)
            .addAllFields(List.of(fields))
            .build();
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

  public static void addDelete(
      PartitionWrite.Builder record, NodeId node, NodeId parent, String name) {
    record
        .addHeadersBuilder()
        .setNode(node.toBytes())
        .getHeaderBuilder()
        .setWriter(record.getWriter().toBuilder().setKind(OperationKind.DELETE))
        .setParent(parent.toBytes())
        .setName(name)
        .setEndedRoot(node.toBytes());
    addEdge(record, parent, name, node, false);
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

package io.nomadtree.server.tree;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.WireReader;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.server.proto.EdgeWrite;
import io.nomadtree.server.proto.HeaderWrite;
import io.nomadtree.server.proto.PartitionWrite;
import io.nomadtree.server.proto.ReferenceWrite;
import io.nomadtree.server.proto.StoredBlock;
import io.nomadtree.server.proto.StoredLink;
import io.nomadtree.server.proto.StoredWriter;
import io.nomadtree.server.storage.KeyBuilder;
import io.nomadtree.server.storage.KeyValueStore;
import io.nomadtree.server.storage.Messages;
import io.nomadtree.server.storage.WriteBatch;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The versioned tree of one shard replica. The shard's scheduler applies writes; any thread opens
 * readers.
 */
public final class TreeStore {
  private static final byte[] PRESENT = {1};
  private static final byte[] ABSENT = {0};

  private final KeyValueStore store;
  private final ChangeFilter changeFilter;
  private final RecentChanges recentChanges;
  private final HotState hotState;
  private long batchNumber;

  /** The last batch that is certainly in the store. */
  private volatile long writtenBatchNumber;

  /**
   * Opens the tree in {@code store}.
   *
   * @param clock at least every commit timestamp in {@code store}
   */
  public TreeStore(KeyValueStore store, long clock, TreeCaches caches) {
    this.store = store;
    changeFilter = new ChangeFilter(store, clock, caches.tableSizeShift);
    byte[] stored = store.get(TreeKeys.createBatchNumberKey());
    batchNumber = stored == null ? 0 : ByteBuffer.wrap(stored).getLong();
    writtenBatchNumber = batchNumber;
    recentChanges = new RecentChanges(batchNumber);
    hotState = new HotState(caches, changeFilter, batchNumber);
  }

  public TreeReader openReader() {
    hotState.registerReader();
    return new TreeReader(store, hotState, writtenBatchNumber);
  }

  public RecentChanges getRecentChanges() {
    return recentChanges;
  }

  public ChangeFilter getChangeFilter() {
    return changeFilter;
  }

  /**
   * Adds serialized {@link PartitionWrite}s, in commit order, to {@code batch}. The batch of the
   * previous call has been written.
   */
  public void apply(List<ByteString> partitionWrites, WriteBatch batch) {
    writtenBatchNumber = batchNumber;
    if (partitionWrites.isEmpty()) {
      return;
    }
    batch.put(
        TreeKeys.createBatchNumberKey(),
        ByteBuffer.allocate(Long.BYTES).putLong(++batchNumber).array());
    FieldWriter fields = new FieldWriter(hotState, batchNumber);
    for (ByteString serialized : partitionWrites) {
      EncodedWrite write = new EncodedWrite(serialized);
      for (WireReader item = write.openItems(); item.nextField(); ) {
        switch (item.getNumber()) {
          case PartitionWrite.BLOCKS_FIELD_NUMBER ->
              putBlock(new EncodedBlockWrite(write, item), batch);
          case PartitionWrite.HEADERS_FIELD_NUMBER, PartitionWrite.FORWARDINGS_FIELD_NUMBER ->
              putHeader(item.getBytes(), batch);
          case PartitionWrite.FIELDS_FIELD_NUMBER -> fields.add(new EncodedFieldWrite(write, item));
          case PartitionWrite.EDGES_FIELD_NUMBER -> putEdge(write, item.openMessage(), batch);
          case PartitionWrite.REFERENCES_FIELD_NUMBER -> putReference(item.getBytes(), batch);
          default -> {}
        }
      }
      if (write.changesTree()) {
        putChange(write, batch);
      }
    }
    fields.writeTo(store, batch);
  }

  private void putChange(EncodedWrite write, WriteBatch batch) {
    long placementKey = write.getPlacementKey();
    if (hotState.hasReaders()) {
      hotState.changeTail.add(write);
    }
    changeFilter.addChange(placementKey, write.getTimestamp());
    recentChanges.addChange(batchNumber, placementKey, write.getTimestamp());
    batch.put(
        ChangeLog.createKey(placementKey, write.getTimestamp(), write.getPartIndex()),
        write.getSerialized());
  }

  private static void putBlock(EncodedBlockWrite block, WriteBatch batch) {
    batch.put(block.createKey(), block.encodeBlock());
  }

  private void putHeader(ByteString serialized, WriteBatch batch) {
    HeaderWrite write = Messages.parse(HeaderWrite.parser(), serialized);
    NodeId node = NodeId.of(write.getNode());
    hotState.recordHeaderWrite(node, batchNumber);
    batch.put(
        TreeKeys.appendVersion(
            TreeKeys.createHeaderPrefix(node), Writer.of(write.getHeader().getWriter())),
        write.getHeader().toByteString());
    StoredWriter writer = write.getHeader().getWriter();
    if (writer.getKind() == OperationKind.INSERT) {
      // A retry stores its nodes as versions. The empty block keeps others from using their IDs.
      batch.put(
          TreeKeys.createBlockKey(node),
          StoredBlock.newBuilder().setWriter(writer).build().toByteString());
    }
  }

  private static void putReference(ByteString serialized, WriteBatch batch) {
    ReferenceWrite write = Messages.parse(ReferenceWrite.parser(), serialized);
    KeyBuilder prefix = TreeKeys.createReferencePrefix(NodeId.of(write.getTarget()));
    batch.put(TreeKeys.appendVersion(prefix, Writer.of(write.getWriter())), serialized);
  }

  private void putEdge(EncodedWrite write, WireReader edge, WriteBatch batch) {
    NodeId parent = NodeId.ROOT;
    NodeId child = NodeId.ROOT;
    String name = "";
    int operationIndex = 0;
    boolean isPresent = false;
    while (edge.nextField()) {
      switch (edge.getNumber()) {
        case EdgeWrite.PARENT_FIELD_NUMBER -> parent = edge.getNodeId();
        case EdgeWrite.NAME_FIELD_NUMBER -> name = edge.getText();
        case EdgeWrite.CHILD_FIELD_NUMBER -> child = edge.getNodeId();
        case EdgeWrite.OPERATION_INDEX_FIELD_NUMBER -> operationIndex = (int) edge.getScalar();
        case EdgeWrite.PRESENT_FIELD_NUMBER -> isPresent = edge.getScalar() != 0;
        default -> {}
      }
    }
    if (!name.isEmpty()) {
      hotState.recordNameWrite(parent, name, batchNumber);
    }
    byte[] childBytes = child.toByteArray();
    KeyBuilder prefix = TreeKeys.createEdgePrefix(parent).addText(name).addBytes(childBytes);
    batch.put(
        TreeKeys.appendVersion(prefix, write.getTimestamp(), operationIndex),
        isPresent ? PRESENT : ABSENT);
    if (child.placementKey() != write.getPlacementKey()) {
      changeFilter.addLink(write.getPlacementKey());
      StoredLink.Builder link = StoredLink.newBuilder();
      if (isPresent) {
        link.setParent(parent.toBytes()).setName(name);
      }
      // A move within the partition writes one key twice, and the present edge comes last.
      KeyBuilder linkPrefix =
          TreeKeys.createLinkPrefix().addLong(write.getPlacementKey()).addBytes(childBytes);
      batch.put(
          TreeKeys.appendVersion(linkPrefix, write.getTimestamp(), operationIndex),
          link.build().toByteString());
    }
  }
}

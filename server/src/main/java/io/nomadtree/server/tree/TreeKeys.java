package io.nomadtree.server.tree;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.codec.BigEndian;
import io.nomadtree.server.storage.KeyBuilder;
import io.nomadtree.server.storage.KeySpace;
import io.nomadtree.server.storage.RangeCursor;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The keys of the versioned tree. {@code ~version} is the complement of the commit timestamp and
 * operation index, so the newest version comes first. The store has these:
 *
 * <pre>
 *  1                                the numbers of the last write batch and of the last rewrite
 *  2 key timestamp part             PartitionWrite (a record)
 *  3 key child ~version             StoredLink
 * 21 key                            PartitionHead
 * 22 key segment page               a SegmentPage; as page -1, a SegmentDirectory
 * 23 key                            empty: the head lacks records
 * 24                                LayoutState
 * </pre>
 *
 * The keys of a partition's <em>index</em> are inside its segments. Everything about a block of 32
 * nodes is adjacent, and one seek finds the block with all later headers. Data formats 1 to 5 could
 * have them in the store itself, beside the prefixes 16 to 18.
 *
 * <pre>
 *  1 key group block 0                                     StoredBlock
 *  1 key group block 1 offset ~version                     StoredHeader
 *  1 key group block 2 offset 1 field ~version             StoredFieldVersion
 *  1 key group block 2 offset 2 name child ~version        one byte: 1 if the edge is present
 *  1 key group block 2 offset 3 ~version                   ReferenceWrite
 * </pre>
 */
public final class TreeKeys {
  static final int VERSION_BYTES = Long.BYTES + Integer.BYTES;

  static final int BLOCK_SIZE = 32;
  static final int BLOCK_HEADERS = 1;
  static final int BLOCK_CELLS = 2;
  private static final int FIELDS = 1;

  private static final int NODES = KeySpace.NODES.getPrefixByte();
  private static final int CHANGES = KeySpace.RECORDS.getPrefixByte();
  private static final int LINKS = KeySpace.LINKS.getPrefixByte();
  private static final int BLOCK_RECORD = 0;
  private static final int BLOCK_PREFIX_BYTES = 1 + NodeId.BYTE_COUNT;
  private static final int BLOCK_KEY_BYTES = BLOCK_PREFIX_BYTES + 1;
  private static final int CELL_PREFIX_BYTES = BLOCK_PREFIX_BYTES + 3;
  private static final int EDGES = 2;
  private static final int REFERENCES = 3;

  private TreeKeys() {}

  public static int getBlockIndex(int ordinal) {
    return Integer.divideUnsigned(ordinal, BLOCK_SIZE);
  }

  public static NodeId getFirstIdOfBlock(NodeId node) {
    return new NodeId(node.placementKey(), node.group(), node.ordinal() - getBlockOffset(node));
  }

  public static boolean areInSameBlock(NodeId left, NodeId right) {
    return left.placementKey() == right.placementKey()
        && left.group() == right.group()
        && getBlockIndex(left.ordinal()) == getBlockIndex(right.ordinal());
  }

  static int getBlockOffset(NodeId node) {
    return Integer.remainderUnsigned(node.ordinal(), BLOCK_SIZE);
  }

  static byte[] createBatchNumberKey() {
    return KeySpace.NODES.getPrefix();
  }

  static long getPlacementKey(byte[] key) {
    return BigEndian.getLong(key, 1);
  }

  /** Passes each placement key that follows the one-byte {@code prefix} to {@code action}. */
  static void forEachPartition(RangeCursor cursor, byte[] prefix, LongConsumer action) {
    forEachPartition(cursor, prefix, 0, Long.MAX_VALUE, action);
  }

  /** Passes on only the first {@code maxCount} keys from {@code firstKey} on. */
  static void forEachPartition(
      RangeCursor cursor, byte[] prefix, long firstKey, long maxCount, LongConsumer action) {
    cursor.seek(new KeyBuilder(prefix).addLong(firstKey).build());
    for (long count = 0; count < maxCount && cursor.isWithin(prefix); count++) {
      long placementKey = getPlacementKey(cursor.getKey());
      action.accept(placementKey);
      if (placementKey == -1) {
        return;
      }
      cursor.advanceTo(new KeyBuilder(prefix).addLong(placementKey + 1).build());
    }
  }

  static KeyBuilder createIndexPrefix() {
    return new KeyBuilder(NODES);
  }

  static boolean isIndexKey(byte[] key) {
    return key.length >= BLOCK_KEY_BYTES && key[0] == NODES;
  }

  static boolean isHeaderKey(byte[] indexKey) {
    return indexKey[BLOCK_PREFIX_BYTES] == BLOCK_HEADERS;
  }

  static boolean isFieldKey(byte[] indexKey) {
    return isCellKey(indexKey, FIELDS);
  }

  static boolean isEdgeKey(byte[] indexKey) {
    return isCellKey(indexKey, EDGES);
  }

  static boolean isReferenceKey(byte[] indexKey) {
    return isCellKey(indexKey, REFERENCES);
  }

  private static boolean isCellKey(byte[] indexKey, int kind) {
    return indexKey[BLOCK_PREFIX_BYTES] == BLOCK_CELLS && indexKey[CELL_PREFIX_BYTES - 1] == kind;
  }

  /** Returns the first ID of the block that {@code indexKey} belongs to. */
  static NodeId getFirstId(byte[] indexKey) {
    NodeId block = NodeId.read(indexKey, 1);
    return new NodeId(block.placementKey(), block.group(), block.ordinal() * BLOCK_SIZE);
  }

  /** Returns the node in the key of anything but a block. For an edge, that is the parent. */
  static NodeId getNode(byte[] indexKey) {
    NodeId firstId = getFirstId(indexKey);
    return new NodeId(
        firstId.placementKey(),
        firstId.group(),
        firstId.ordinal() + indexKey[BLOCK_PREFIX_BYTES + 1]);
  }

  static NodeId getChild(byte[] edgeKey) {
    return NodeId.read(edgeKey, edgeKey.length - VERSION_BYTES - NodeId.BYTE_COUNT);
  }

  /** Returns the node and the name in the key of a field version or an edge. */
  static Cell getCell(byte[] key) {
    int nameEnd = CELL_PREFIX_BYTES;
    while (key[nameEnd] != 0) {
      nameEnd++;
    }
    return new Cell(
        getNode(key),
        new String(key, CELL_PREFIX_BYTES, nameEnd - CELL_PREFIX_BYTES, StandardCharsets.UTF_8));
  }

  /** Returns null unless {@code indexKey} is that of an edge with a name. */
  static @Nullable Cell findSlot(byte[] indexKey) {
    return isCellKey(indexKey, EDGES) && indexKey[CELL_PREFIX_BYTES] != 0
        ? getCell(indexKey)
        : null;
  }

  static KeyBuilder createBlockPrefix(NodeId node) {
    return new KeyBuilder(NODES)
        .addLong(node.placementKey())
        .addLong(node.group())
        .addInt(getBlockIndex(node.ordinal()));
  }

  static byte[] createBlockKey(NodeId node) {
    return createBlockPrefix(node).addByte(BLOCK_RECORD).build();
  }

  static boolean isBlockKey(byte[] key) {
    return key.length == BLOCK_KEY_BYTES && key[0] == NODES;
  }

  static KeyBuilder createHeaderPrefix(NodeId node) {
    return createBlockPrefix(node).addByte(BLOCK_HEADERS).addByte(getBlockOffset(node));
  }

  static KeyBuilder createFieldPrefix(NodeId node) {
    return createCellPrefix(node, FIELDS);
  }

  static byte[] createVersionsPrefix(Cell cell) {
    return createFieldPrefix(cell.node()).addText(cell.name()).build();
  }

  static KeyBuilder createEdgePrefix(NodeId parent) {
    return createCellPrefix(parent, EDGES);
  }

  static byte[] createEdgeKey(Cell slot, NodeId child, long timestamp, int operationIndex) {
    KeyBuilder prefix = createEdgePrefix(slot.node()).addText(slot.name());
    return appendVersion(prefix.addBytes(child.toByteArray()), timestamp, operationIndex);
  }

  static KeyBuilder createReferencePrefix(NodeId target) {
    return createCellPrefix(target, REFERENCES);
  }

  static KeyBuilder createChangePrefix() {
    return new KeyBuilder(CHANGES);
  }

  static KeyBuilder createLinkPrefix() {
    return new KeyBuilder(LINKS);
  }

  static byte[] createHeadKey(long placementKey) {
    return KeySpace.HEADS.startKey().addLong(placementKey).build();
  }

  static byte[] createSegmentKey(long placementKey, long segmentId, int pageIndex) {
    return KeySpace.SEGMENTS
        .startKey()
        .addLong(placementKey)
        .addLong(segmentId)
        .addInt(pageIndex)
        .build();
  }

  static byte[] createDirtyMarkerKey(long placementKey) {
    return KeySpace.DIRTY_MARKERS.startKey().addLong(placementKey).build();
  }

  static byte[] createIndexMarkerKey(long placementKey) {
    return KeySpace.INDEX_MARKERS.startKey().addLong(placementKey).build();
  }

  static boolean differOnlyInVersion(byte[] left, byte[] right) {
    return Arrays.equals(
        left, 0, left.length - VERSION_BYTES, right, 0, right.length - VERSION_BYTES);
  }

  static byte[] appendVersion(KeyBuilder prefix, long timestamp, int operationIndex) {
    return prefix.addLong(~timestamp).addInt(~operationIndex).build();
  }

  static byte[] appendVersion(KeyBuilder prefix, Writer writer) {
    return appendVersion(prefix, writer.timestamp(), writer.operationIndex());
  }

  /** Returns the key of the newest possible version at {@code timestamp}. */
  static byte[] getVersionBound(byte[] prefix, long timestamp) {
    return appendVersion(new KeyBuilder(prefix), timestamp, Integer.MAX_VALUE);
  }

  /** Returns a key above all versions with {@code prefix} and below all later keys. */
  static byte[] getEndOfVersions(byte[] prefix) {
    return appendVersion(new KeyBuilder(prefix), 0, 0);
  }

  static byte[] removeVersion(byte[] key) {
    return Arrays.copyOf(key, key.length - VERSION_BYTES);
  }

  static long getTimestamp(byte[] key) {
    return ~ByteBuffer.wrap(key).getLong(key.length - VERSION_BYTES);
  }

  static int getOperationIndex(byte[] key) {
    return ~ByteBuffer.wrap(key).getInt(key.length - Integer.BYTES);
  }

  /** Returns whether {@code writer} or a later operation wrote the version in {@code key}. */
  static boolean isAtOrAfter(byte[] key, Writer writer) {
    long timestamp = getTimestamp(key);
    int operationIndex = getOperationIndex(key);
    return timestamp > writer.timestamp()
        || (timestamp == writer.timestamp() && operationIndex >= writer.operationIndex());
  }

  private static KeyBuilder createCellPrefix(NodeId node, int kind) {
    return createBlockPrefix(node).addByte(BLOCK_CELLS).addByte(getBlockOffset(node)).addByte(kind);
  }
}

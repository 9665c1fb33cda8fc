package io.nomadtree.server.tree;

import io.nomadtree.core.NodeId;
import io.nomadtree.server.storage.KeyBuilder;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * The keys of the versioned tree. {@code ~version} is the complement of the commit timestamp and
 * operation index, so the newest version comes first. Everything about a block of 32 nodes is
 * adjacent, and one seek finds the block with all later headers.
 *
 * <pre>
 * 1                                                       the number of write batches
 * 1 key group block 0                                     StoredBlock
 * 1 key group block 1 offset ~version                     StoredHeader
 * 1 key group block 2 offset 1 field ~version             StoredFieldVersion
 * 1 key group block 2 offset 2 name child ~version        one byte: 1 if the edge is present
 * 1 key group block 2 offset 3 ~version                   ReferenceWrite
 * 2 key timestamp part                                    PartitionWrite (the change index)
 * 3 key child ~version                                    StoredLink
 * </pre>
 */
public final class TreeKeys {
  static final int VERSION_BYTES = Long.BYTES + Integer.BYTES;
  static final int BLOCK_SIZE = 32;
  static final int BLOCK_HEADERS = 1;
  static final int BLOCK_CELLS = 2;
  static final int FIELDS = 1;

  private static final int NODES = 1;
  private static final int CHANGES = 2;
  private static final int LINKS = 3;
  private static final int BLOCK_RECORD = 0;
  private static final int BLOCK_KEY_BYTES = 2 + NodeId.BYTE_COUNT;
  private static final int EDGES = 2;
  private static final int REFERENCES = 3;

  private TreeKeys() {}

  /** Returns the one-byte prefixes that a placement key follows. A split divides them by range. */
  public static List<Integer> listPartitionPrefixes() {
    return List.of(NODES, CHANGES, LINKS);
  }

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
    return new byte[] {NODES};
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

  public static boolean isBlockKey(byte[] key) {
    return key.length == BLOCK_KEY_BYTES && key[0] == NODES;
  }

  static KeyBuilder createHeaderPrefix(NodeId node) {
    return createBlockPrefix(node).addByte(BLOCK_HEADERS).addByte(getBlockOffset(node));
  }

  static KeyBuilder createFieldPrefix(NodeId node) {
    return createCellPrefix(node, FIELDS);
  }

  static KeyBuilder createEdgePrefix(NodeId parent) {
    return createCellPrefix(parent, EDGES);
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

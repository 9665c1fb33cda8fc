package io.nomadtree.server.tree;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.WireWriter;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.server.proto.StoredBlock;
import io.nomadtree.server.proto.StoredHeader;
import io.nomadtree.server.storage.Messages;
import io.nomadtree.server.storage.RangeCursor;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The insert records, header versions and cached newest field versions of 32 consecutive node IDs.
 * Nodes stay serialized: decoding one from a single array costs less than the cache misses on its
 * objects. Thread-safe; the field versions change under this object's monitor.
 */
final class Block {
  private static final int FIXED_HEAP_BYTES = 640;
  private static final int HEAP_BYTES_PER_HEADER = 240;
  private static final int ARRAY_HEAP_BYTES = 16;

  private final NodeId firstId;

  /**
   * For each offset, one more than the index of its inserted node in {@link #packedNodes}, or 0.
   */
  private final int[] nodeStarts = new int[TreeKeys.BLOCK_SIZE];

  private final AtomicReferenceArray<byte @Nullable []> newestVersions =
      new AtomicReferenceArray<>(TreeKeys.BLOCK_SIZE);

  /** The histories that are more than an insert. Null if there are none. */
  private @Nullable NodeHistory @Nullable [] histories;

  private Writer inserter = Writer.NONE;

  /** From a {@link NodePacker}. */
  private byte[] packedNodes = new byte[0];

  private int headerCount;
  private long sequence;
  private volatile int versionBytes;
  private volatile int estimatedVersionBytes;

  /** Reads the block that begins with {@code firstId}. */
  Block(RangeCursor cursor, NodeId firstId) {
    this.firstId = firstId;
    if (firstId.isRoot()) {
      setHistory(0, NodeHistory.ROOT);
    }
    byte[] recordKey = TreeKeys.createBlockKey(firstId);
    cursor.seek(recordKey);
    if (cursor.isWithin(recordKey)) {
      indexInsertedNodes(cursor.parseValue(StoredBlock.parser()));
      cursor.next();
    }
    byte[] headersPrefix =
        TreeKeys.createBlockPrefix(firstId).addByte(TreeKeys.BLOCK_HEADERS).build();
    while (cursor.isWithin(headersPrefix)) {
      int offset = cursor.getKey()[headersPrefix.length];
      byte[] nodePrefix = TreeKeys.removeVersion(cursor.getKey());
      List<StoredHeader> versions = new ArrayList<>();
      for (; cursor.isWithin(nodePrefix); cursor.next()) {
        versions.add(cursor.parseValue(StoredHeader.parser()));
      }
      NodeId node = new NodeId(firstId.placementKey(), firstId.group(), firstId.ordinal() + offset);
      setHistory(offset, getHistory(offset).appendStored(node, versions.reversed()));
    }
  }

  private void setHistory(int offset, NodeHistory history) {
    if (histories == null) {
      histories = new NodeHistory[TreeKeys.BLOCK_SIZE];
    }
    histories[offset] = history;
    headerCount += history.headers().size() + history.forwardings().size();
  }

  private void indexInsertedNodes(StoredBlock stored) {
    inserter = Writer.of(stored.getWriter());
    packedNodes =
        stored.getNodes().isEmpty()
            ? stored.getPackedNodes().toByteArray()
            : NodePacker.repack(stored.getNodes());
    for (var node = new PackedNodeReader(packedNodes, firstId, 0); node.nextNode(); ) {
      nodeStarts[node.getOffset()] = node.getNodeStart() + 1;
    }
  }

  NodeId getFirstId() {
    return firstId;
  }

  /** Returns the block's position in the order in which blocks were cached. */
  long getSequence() {
    return sequence;
  }

  /** Call it before the block is shared. */
  void setSequence(long sequence) {
    this.sequence = sequence;
  }

  /** Returns whether none of the nodes has ever existed. */
  boolean isEmpty() {
    return packedNodes.length == 0 && histories == null;
  }

  /** Leaves room for more field versions, so that the estimate seldom has to be renewed. */
  int estimateHeapBytes() {
    estimatedVersionBytes = FIXED_HEAP_BYTES / 2 + versionBytes * 3 / 2;
    return FIXED_HEAP_BYTES
        + packedNodes.length
        + HEAP_BYTES_PER_HEADER * headerCount
        + estimatedVersionBytes;
  }

  boolean hasOutgrownEstimate() {
    return versionBytes > estimatedVersionBytes;
  }

  NodeHistory getHistory(NodeId node) {
    return getHistory(TreeKeys.getBlockOffset(node));
  }

  private NodeHistory getHistory(int offset) {
    NodeHistory history = histories == null ? null : histories[offset];
    if (history != null || nodeStarts[offset] == 0) {
      return history != null ? history : NodeHistory.EMPTY;
    }
    PackedNodeReader node = findNode(offset);
    Writer creator = inserter.withOperation(firstId.ordinal() + offset, OperationKind.INSERT);
    return new NodeHistory(List.of(Header.createLive(creator, node.getParent(), node.getName())));
  }

  /** Returns the node as it was inserted, or null for the root and for an ensured node. */
  @Nullable Node getInsertedNode(NodeId node) {
    int offset = TreeKeys.getBlockOffset(node);
    if (nodeStarts[offset] == 0) {
      return null;
    }
    PackedNodeReader packed = findNode(offset);
    WireWriter output =
        packed.writeNode(new WireWriter(packed.computeNodeSize()), inserter.timestamp());
    return Messages.parse(Node.parser(), output.build());
  }

  /** Returns the serialized {@link Value} that the node's insert gave a field. Empty is absent. */
  ByteString getInitialValue(Cell cell) {
    int offset = TreeKeys.getBlockOffset(cell.node());
    if (nodeStarts[offset] == 0) {
      return ByteString.EMPTY;
    }
    byte[] name = cell.name().getBytes(StandardCharsets.UTF_8);
    for (PackedNodeReader node = findNode(offset); node.nextField(); ) {
      if (node.hasFieldName(name)) {
        return node.getValue();
      }
    }
    return ByteString.EMPTY;
  }

  /** Returns a reader that is positioned on an inserted node. */
  private PackedNodeReader findNode(int offset) {
    PackedNodeReader node = new PackedNodeReader(packedNodes, firstId, nodeStarts[offset] - 1);
    node.nextNode();
    return node;
  }

  /** Returns the nodes that were inserted under {@code parent}. Those edges have no own record. */
  List<NodeId> getInsertedChildren(NodeId parent) {
    List<NodeId> children = new ArrayList<>(0);
    for (int offset = TreeKeys.getBlockOffset(parent) + 1; offset < nodeStarts.length; offset++) {
      if (nodeStarts[offset] != 0) {
        PackedNodeReader node = findNode(offset);
        if (node.getParent().equals(parent)) {
          children.add(node.getId());
        }
      }
    }
    return children;
  }

  /** Returns a node's {@link NewestVersions}, or null if nothing has been cached for it. */
  byte @Nullable [] getNewestVersions(int offset) {
    return newestVersions.get(offset);
  }

  /** Replaces the versions of consecutive nodes. */
  synchronized void setNewestVersions(int firstOffset, List<byte[]> versionsByNode) {
    int addedBytes = 0;
    for (int i = 0; i < versionsByNode.size(); i++) {
      byte[] versions = versionsByNode.get(i);
      addedBytes += getHeapBytes(versions) - getHeapBytes(newestVersions.get(firstOffset + i));
      newestVersions.setRelease(firstOffset + i, versions);
    }
    if (addedBytes != 0) {
      versionBytes = versionBytes + addedBytes;
    }
  }

  synchronized void putNewestVersion(Cell cell, byte[] version) {
    int offset = TreeKeys.getBlockOffset(cell.node());
    byte[] versions =
        Objects.requireNonNullElse(newestVersions.get(offset), NewestVersions.UNKNOWN);
    byte[] name = cell.name().getBytes(StandardCharsets.UTF_8);
    setNewestVersions(offset, List.of(NewestVersions.put(versions, name, version)));
  }

  private static int getHeapBytes(byte @Nullable [] versions) {
    return versions == null || versions.length == 1 ? 0 : ARRAY_HEAP_BYTES + versions.length;
  }
}

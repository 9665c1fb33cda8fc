package io.nomadtree.server.tree;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.WireReader;
import io.nomadtree.protocol.Field;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.server.proto.StoredBlock;
import io.nomadtree.server.proto.StoredHeader;
import io.nomadtree.server.proto.StoredWriter;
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

  /** In a serialized node, the last byte of the ID, after that field's tag and length. */
  private static final int ORDINAL_BYTE_INDEX = 1 + NodeId.BYTE_COUNT;

  private final NodeId firstId;

  /** For each offset, where its inserted node begins in {@link #record}, or 0. */
  private final int[] nodeStarts = new int[TreeKeys.BLOCK_SIZE];

  private final AtomicReferenceArray<byte @Nullable []> newestVersions =
      new AtomicReferenceArray<>(TreeKeys.BLOCK_SIZE);

  /** The histories that are more than an insert. Null if there are none. */
  private @Nullable NodeHistory @Nullable [] histories;

  private Writer inserter = Writer.NONE;

  /** A serialized {@link StoredBlock}. */
  private byte[] record = new byte[0];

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
      record = cursor.getValue();
      indexInsertedNodes();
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
      setHistory(offset, getHistory(offset).appendStored(versions.reversed()));
    }
  }

  private void setHistory(int offset, NodeHistory history) {
    if (histories == null) {
      histories = new NodeHistory[TreeKeys.BLOCK_SIZE];
    }
    histories[offset] = history;
    headerCount += history.headers().size();
  }

  private void indexInsertedNodes() {
    for (WireReader block = new WireReader(record, 0, record.length); block.nextField(); ) {
      if (block.getNumber() == StoredBlock.WRITER_FIELD_NUMBER) {
        inserter = Writer.of(Messages.parse(StoredWriter.parser(), block.getBytes()));
      } else if (block.getNumber() == StoredBlock.NODES_FIELD_NUMBER) {
        for (WireReader nodes = block.openMessage(); nodes.nextField(); ) {
          int offset = record[nodes.getStart() + ORDINAL_BYTE_INDEX] & (TreeKeys.BLOCK_SIZE - 1);
          nodeStarts[offset] = nodes.getTagStart();
        }
      }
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
    return record.length == 0 && histories == null;
  }

  /** Leaves room for more field versions, so that the estimate seldom has to be renewed. */
  int estimateHeapBytes() {
    estimatedVersionBytes = FIXED_HEAP_BYTES / 2 + versionBytes * 3 / 2;
    return FIXED_HEAP_BYTES
        + record.length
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
    NodeId parent = NodeId.ROOT;
    String name = "";
    for (WireReader node = findNode(offset).openMessage();
        node.nextField() && node.getNumber() <= Node.NAME_FIELD_NUMBER; ) {
      if (node.getNumber() == Node.PARENT_FIELD_NUMBER) {
        parent = node.getNodeId();
      } else if (node.getNumber() == Node.NAME_FIELD_NUMBER) {
        name = node.getText();
      }
    }
    Writer creator = inserter.withOperation(firstId.ordinal() + offset, OperationKind.INSERT);
    return new NodeHistory(List.of(Header.createLive(creator, parent, name)));
  }

  /** Returns the node as it was inserted, or null for the root and for an ensured node. */
  @Nullable Node getInsertedNode(NodeId node) {
    int offset = TreeKeys.getBlockOffset(node);
    return nodeStarts[offset] == 0
        ? null
        : Messages.parse(Node.parser(), findNode(offset).getBytes());
  }

  /** Returns the serialized {@link Value} that the node's insert gave a field. Empty is absent. */
  ByteString getInitialValue(Cell cell) {
    int offset = TreeKeys.getBlockOffset(cell.node());
    if (nodeStarts[offset] == 0) {
      return ByteString.EMPTY;
    }
    byte[] name = cell.name().getBytes(StandardCharsets.UTF_8);
    for (WireReader node = findNode(offset).openMessage(); node.nextField(); ) {
      if (node.getNumber() == Node.FIELDS_FIELD_NUMBER) {
        ByteString value = ByteString.EMPTY;
        boolean hasName = false;
        for (WireReader field = node.openMessage(); field.nextField(); ) {
          if (field.getNumber() == Field.NAME_FIELD_NUMBER) {
            hasName = field.hasBytes(name);
          } else if (field.getNumber() == Field.VALUE_FIELD_NUMBER) {
            value = field.getBytes();
          }
        }
        if (hasName) {
          return value;
        }
      }
    }
    return ByteString.EMPTY;
  }

  /** Returns a reader that is positioned on an inserted node. */
  private WireReader findNode(int offset) {
    WireReader nodes = new WireReader(record, nodeStarts[offset], record.length);
    nodes.nextField();
    return nodes;
  }

  /** Returns the nodes that were inserted under {@code parent}. Those edges have no own record. */
  List<NodeId> getInsertedChildren(NodeId parent) {
    List<NodeId> children = new ArrayList<>(0);
    byte[] parentBytes = parent.toByteArray();
    for (int offset = TreeKeys.getBlockOffset(parent) + 1; offset < nodeStarts.length; offset++) {
      if (nodeStarts[offset] != 0) {
        WireReader node = findNode(offset).openMessage();
        if (node.findField(Node.PARENT_FIELD_NUMBER) && node.hasBytes(parentBytes)) {
          children.add(
              new NodeId(firstId.placementKey(), firstId.group(), firstId.ordinal() + offset));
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
    for (int i = 0; i < versionsByNode.size(); i++) {
      byte[] versions = versionsByNode.get(i);
      byte[] previous = newestVersions.getAndSet(firstOffset + i, versions);
      versionBytes = versionBytes + getHeapBytes(versions) - getHeapBytes(previous);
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

package io.nomadtree.server.tree;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.codec.BigEndian;
import io.nomadtree.core.codec.InsertedFields;
import io.nomadtree.core.codec.WireReader;
import io.nomadtree.core.codec.WireWriter;
import io.nomadtree.protocol.Changes;
import io.nomadtree.protocol.Node;
import io.nomadtree.protocol.OperationKind;
import io.nomadtree.protocol.Value;
import io.nomadtree.server.proto.StoredBlock;
import io.nomadtree.server.proto.StoredHeader;
import io.nomadtree.server.proto.StoredWriter;
import io.nomadtree.server.storage.Messages;
import io.nomadtree.server.storage.RangeCursor;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A view of the inserts and header versions of 32 consecutive node IDs. They stay serialized:
 * decoding a node from a single array costs less than the cache misses on its objects. For one
 * thread at a time.
 *
 * <pre>
 * int    the length of the writer
 * int    the length of the nodes
 * byte   the number of node starts
 * int[]  for each offset, one more than the index of its node among the nodes, or 0
 *        the StoredWriter; the nodes, from a NodePacker
 *        for each header version: its node's offset in one byte, its length, the StoredHeader
 * </pre>
 */
final class Block {
  private static final int WRITER_LENGTH = 0;
  private static final int NODES_LENGTH = 4;
  private static final int START_COUNT = 8;
  private static final int NODE_STARTS = 9;
  private static final int HEADER_HEAD_BYTES = 1 + Integer.BYTES;
  private static final byte[] EMPTY = new byte[NODE_STARTS];

  private final NodeId firstId;
  private final byte[] bytes;
  private final int start;
  private final int nodesStart;
  private final int headersStart;
  private final int end;
  private @Nullable Writer inserter;

  /** The decoded histories that are more than an insert. */
  private @Nullable NodeHistory @Nullable [] histories;

  /** Views the result of {@link #getEncoded}. */
  Block(NodeId firstId, byte[] bytes, int start, int length) {
    this.firstId = firstId;
    this.bytes = bytes;
    this.start = start;
    nodesStart = getWriterStart() + BigEndian.getInt(bytes, start + WRITER_LENGTH);
    headersStart = nodesStart + BigEndian.getInt(bytes, start + NODES_LENGTH);
    end = start + length;
  }

  static Block createEmpty(NodeId firstId) {
    return new Block(firstId, EMPTY, 0, EMPTY.length);
  }

  /** {@code writer} is a serialized {@link StoredWriter}. */
  static Block create(NodeId firstId, ByteString writer, ByteString packedNodes) {
    int[] nodeStarts = new int[TreeKeys.BLOCK_SIZE];
    int startCount = 0;
    for (var node = new PackedNodeReader(packedNodes, firstId); node.nextNode(); ) {
      nodeStarts[node.getOffset()] = node.getNodeStart() + 1;
      startCount = Math.max(startCount, node.getOffset() + 1);
    }
    ByteBuffer output =
        ByteBuffer.allocate(
                NODE_STARTS + Integer.BYTES * startCount + writer.size() + packedNodes.size())
            .putInt(writer.size())
            .putInt(packedNodes.size())
            .put((byte) startCount);
    for (int offset = 0; offset < startCount; offset++) {
      output.putInt(nodeStarts[offset]);
    }
    writer.copyTo(output);
    packedNodes.copyTo(output);
    return new Block(firstId, output.array(), 0, output.capacity());
  }

  /** Reads the block from a partition's index, and leaves the cursor behind its headers. */
  static Block read(
      RangeCursor index, NodeId firstId, Function<ChangeLog.Position, Block> insertLoader) {
    Block inserted = createEmpty(firstId);
    byte[] recordKey = TreeKeys.createBlockKey(firstId);
    index.seek(recordKey);
    if (index.isWithin(recordKey)) {
      inserted = decodeStored(firstId, index.getValue(), insertLoader);
      index.next();
    }
    byte[] prefix = TreeKeys.createBlockPrefix(firstId).addByte(TreeKeys.BLOCK_HEADERS).build();
    if (!index.isWithin(prefix)) {
      return inserted;
    }
    WireWriter output = new WireWriter(2 * inserted.end).addContent(inserted.getEncoded());
    for (; index.isWithin(prefix); index.next()) {
      addHeader(
          output, index.getKey()[prefix.length], UnsafeByteOperations.unsafeWrap(index.getValue()));
    }
    return new Block(firstId, output.build(), 0, output.getSize());
  }

  private static Block decodeStored(
      NodeId firstId, byte[] stored, Function<ChangeLog.Position, Block> insertLoader) {
    ByteString writer = ByteString.EMPTY;
    ByteString nodes = ByteString.EMPTY;
    long recordTimestamp = 0;
    int partIndex = 0;
    for (WireReader input = new WireReader(stored, 0, stored.length); input.nextField(); ) {
      switch (input.getNumber()) {
        case StoredBlock.WRITER_FIELD_NUMBER -> writer = input.getBytes();
        case StoredBlock.RECORD_TIMESTAMP_FIELD_NUMBER -> recordTimestamp = input.getScalar();
        case StoredBlock.PART_INDEX_FIELD_NUMBER -> partIndex = (int) input.getScalar();
        default -> nodes = NodePacker.toPacked(input.getNumber(), input.getBytes());
      }
    }
    return recordTimestamp == 0
        ? create(firstId, writer, nodes)
        : insertLoader.apply(new ChangeLog.Position(recordTimestamp, partIndex));
  }

  private static void addHeader(WireWriter output, int offset, ByteString header) {
    byte[] head =
        ByteBuffer.allocate(HEADER_HEAD_BYTES).put((byte) offset).putInt(header.size()).array();
    output.addContent(head, 0, head.length).addContent(header);
  }

  ByteString getEncoded() {
    return UnsafeByteOperations.unsafeWrap(bytes, start, end - start);
  }

  /** Returns the encoding of this block with one more serialized {@link StoredHeader}. */
  ByteString encodeWithHeader(NodeId node, ByteString header) {
    WireWriter output =
        new WireWriter(end - start + HEADER_HEAD_BYTES + header.size()).addContent(getEncoded());
    addHeader(output, TreeKeys.getBlockOffset(node), header);
    return output.buildByteString();
  }

  int getByteCount() {
    return end - start;
  }

  /** Returns a copy in which the inserted nodes have no fields. */
  Block withoutFields() {
    NodePacker packer = new NodePacker();
    for (var node = new PackedNodeReader(bytes, nodesStart, headersStart, firstId, 0);
        node.nextNode(); ) {
      packer.add(node.getId(), node.getParent(), node.getName(), InsertedFields.NONE);
    }
    ByteString writer = ByteString.copyFrom(bytes, getWriterStart(), nodesStart - getWriterStart());
    byte[] encoded =
        create(firstId, writer, packer.getOutput().buildByteString())
            .getEncoded()
            .concat(UnsafeByteOperations.unsafeWrap(bytes, headersStart, end - headersStart))
            .toByteArray();
    return new Block(firstId, encoded, 0, encoded.length);
  }

  NodeId getFirstId() {
    return firstId;
  }

  boolean contains(NodeId node) {
    return TreeKeys.areInSameBlock(firstId, node);
  }

  /** Returns whether none of the nodes has ever existed. */
  boolean isEmpty() {
    return nodesStart == end && !firstId.isRoot();
  }

  boolean hasHeaders() {
    return headersStart < end;
  }

  NodeHistory getHistory(NodeId node) {
    int offset = TreeKeys.getBlockOffset(node);
    if (!hasHeaders()) {
      return getInitialHistory(node, offset);
    }
    if (histories == null) {
      histories = new NodeHistory[TreeKeys.BLOCK_SIZE];
    }
    NodeHistory history = histories[offset];
    if (history == null) {
      List<StoredHeader> versions = parseHeaders(offset);
      history = getInitialHistory(node, offset);
      history = versions.isEmpty() ? history : history.appendStored(node, versions);
      histories[offset] = history;
    }
    return history;
  }

  private NodeHistory getInitialHistory(NodeId node, int offset) {
    PackedNodeReader packed = findNode(offset);
    if (packed == null) {
      return node.isRoot() ? NodeHistory.ROOT : NodeHistory.EMPTY;
    }
    Writer creator = getInserter().withOperation(node.ordinal(), OperationKind.INSERT);
    return new NodeHistory(
        List.of(Header.createLive(creator, packed.getParent(), packed.getName())));
  }

  /** Returns a node's versions in commit order. Of two by one operation, the later one counts. */
  private List<StoredHeader> parseHeaders(int offset) {
    NavigableMap<Writer, StoredHeader> versions = new TreeMap<>(Writer.ORDER);
    for (int position = headersStart, length; position < end; position += length) {
      boolean isMatch = bytes[position] == offset;
      length = BigEndian.getInt(bytes, position + 1);
      position += HEADER_HEAD_BYTES;
      if (isMatch) {
        StoredHeader header =
            Messages.parse(
                StoredHeader.parser(), UnsafeByteOperations.unsafeWrap(bytes, position, length));
        versions.put(Writer.of(header.getWriter()), header);
      }
    }
    return List.copyOf(versions.values());
  }

  private Writer getInserter() {
    if (inserter == null) {
      inserter = Writer.read(new WireReader(bytes, getWriterStart(), nodesStart));
    }
    return inserter;
  }

  private int getWriterStart() {
    return start + NODE_STARTS + Integer.BYTES * bytes[start + START_COUNT];
  }

  /** Returns the node as it was inserted, or null for the root and for an ensured node. */
  @Nullable Node getInsertedNode(NodeId node) {
    PackedNodeReader packed = findNode(TreeKeys.getBlockOffset(node));
    if (packed == null) {
      return null;
    }
    WireWriter output =
        packed.writeNode(new WireWriter(packed.computeNodeSize()), getInserter().timestamp());
    return Messages.parse(Node.parser(), output.build());
  }

  /** Appends the inserted node at {@code offset} to a serialized {@link Changes}. */
  void writeInsertedNode(int offset, WireWriter output) {
    PackedNodeReader packed = Objects.requireNonNull(findNode(offset));
    output.beginField(Changes.NODES_FIELD_NUMBER, packed.computeNodeSize());
    packed.writeNode(output, getInserter().timestamp());
  }

  /**
   * Returns a bit for {@code topOffset}, and for each offset whose node was inserted below it.
   *
   * @param skippedParents the bits of the nodes whose descendants are left out
   */
  int findInsertedDescendants(int topOffset, int skippedParents) {
    int found = 1 << topOffset;
    int startCount = bytes[start + START_COUNT];
    for (int offset = topOffset + 1; offset < startCount; offset++) {
      int nodeStart = getNodeStart(offset);
      int parent =
          nodeStart == 0
              ? -1
              : PackedNodeReader.findParentOffset(bytes, nodesStart + nodeStart - 1);
      if (parent >= 0 && (found & ~skippedParents & (1 << parent)) != 0) {
        found |= 1 << offset;
      }
    }
    return found;
  }

  /** Returns the serialized {@link Value} that the node's insert gave a field. Empty is absent. */
  ByteString getInitialValue(Cell cell) {
    PackedNodeReader node = findNode(TreeKeys.getBlockOffset(cell.node()));
    byte[] name = cell.name().getBytes(StandardCharsets.UTF_8);
    while (node != null && node.nextField()) {
      if (node.hasFieldName(name)) {
        return node.getValue();
      }
    }
    return ByteString.EMPTY;
  }

  private int getNodeStart(int offset) {
    return offset < bytes[start + START_COUNT]
        ? BigEndian.getInt(bytes, start + NODE_STARTS + Integer.BYTES * offset)
        : 0;
  }

  /** Returns a reader that is positioned on an inserted node, or null if there is none. */
  private @Nullable PackedNodeReader findNode(int offset) {
    int nodeStart = getNodeStart(offset);
    if (nodeStart == 0) {
      return null;
    }
    var node = new PackedNodeReader(bytes, nodesStart, headersStart, firstId, nodeStart - 1);
    node.nextNode();
    return node;
  }

  /** Returns the nodes that were inserted under {@code parent}. Those edges have no own entry. */
  List<NodeId> getInsertedChildren(NodeId parent) {
    List<NodeId> children = new ArrayList<>(0);
    int startCount = bytes[start + START_COUNT];
    int parentOffset = TreeKeys.getBlockOffset(parent);
    for (int offset = parentOffset + 1; offset < startCount; offset++) {
      int nodeStart = getNodeStart(offset);
      if (nodeStart != 0
          && PackedNodeReader.findParentOffset(bytes, nodesStart + nodeStart - 1) == parentOffset) {
        children.add(
            new NodeId(firstId.placementKey(), firstId.group(), firstId.ordinal() + offset));
      }
    }
    return children;
  }
}

package io.nomadtree.server.tree;

import com.google.protobuf.ByteString;
import io.nomadtree.core.NodeId;
import io.nomadtree.core.codec.WireReader;
import io.nomadtree.core.codec.WireWriter;
import io.nomadtree.protocol.Insert;
import io.nomadtree.server.proto.EdgeWrite;
import io.nomadtree.server.proto.FieldWrite;
import io.nomadtree.server.proto.HeaderWrite;
import io.nomadtree.server.proto.PartitionWrite;
import io.nomadtree.server.proto.ReferenceWrite;
import io.nomadtree.server.proto.StoredHeader;
import io.nomadtree.server.proto.StoredWriter;
import io.nomadtree.server.storage.Messages;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A serialized {@link PartitionWrite} with its decoded head. Each replica applies every write, and
 * many devices download it, so its items are read in place. Immutable.
 */
public final class EncodedWrite {
  /** The record, the values of its index entries, and one temporary copy of those. */
  private static final int HEAP_BYTES_PER_BYTE = 3;

  private static final int HEAP_BYTES_PER_ITEM = 300;

  private final ByteString serialized;
  private final WireReader message;
  private ByteString writer = ByteString.EMPTY;
  private long placementKey;
  private long nonce;
  private long timestamp;
  private int partIndex;
  private int unpackingBytes;
  private int itemCount;

  /** A bit for each field number that occurs. */
  private long presentFields;

  public EncodedWrite(ByteString serialized) {
    this.serialized = serialized;
    message = WireReader.of(serialized);
    for (WireReader input = openItems(); input.nextField(); ) {
      presentFields |= 1L << input.getNumber();
      itemCount++;
      switch (input.getNumber()) {
        case PartitionWrite.PLACEMENT_KEY_FIELD_NUMBER -> placementKey = input.getScalar();
        case PartitionWrite.PART_INDEX_FIELD_NUMBER -> partIndex = (int) input.getScalar();
        case PartitionWrite.UNPACKING_BYTES_FIELD_NUMBER ->
            unpackingBytes = (int) input.getScalar();
        case PartitionWrite.WRITER_FIELD_NUMBER -> readWriter(input);
        default -> {}
      }
    }
  }

  private void readWriter(WireReader field) {
    writer = field.getBytes();
    for (WireReader input = field.openMessage(); input.nextField(); ) {
      if (input.getNumber() == StoredWriter.NONCE_FIELD_NUMBER) {
        nonce = input.getScalar();
      } else if (input.getNumber() == StoredWriter.TIMESTAMP_FIELD_NUMBER) {
        timestamp = input.getScalar();
      }
    }
  }

  /** Returns a reader before the first field of the message. */
  public WireReader openItems() {
    return message.copy();
  }

  /** Passes each field write to {@code action}, in order. */
  public void forEachField(Consumer<EncodedFieldWrite> action) {
    for (WireReader item = openItems(); item.findField(PartitionWrite.FIELDS_FIELD_NUMBER); ) {
      action.accept(new EncodedFieldWrite(this, item));
    }
  }

  /** Passes on the node of each field write, which spares decoding the rest. */
  void forEachFieldNode(Consumer<NodeId> action) {
    for (WireReader item = openItems(); item.findField(PartitionWrite.FIELDS_FIELD_NUMBER); ) {
      WireReader node = item.openMessage();
      action.accept(node.findField(FieldWrite.NODE_FIELD_NUMBER) ? node.getNodeId() : NodeId.ROOT);
    }
  }

  void forEachBlock(Consumer<EncodedBlockWrite> action) {
    for (WireReader item = openItems();
        hasBlocks() && item.findField(PartitionWrite.BLOCKS_FIELD_NUMBER); ) {
      action.accept(new EncodedBlockWrite(this, item));
    }
  }

  /** Passes on each node of its blocks, with its fields encoded as those of an {@link Insert}. */
  public void forEachInsert(BiConsumer<NodeId, ByteString> action) {
    forEachBlock(
        block -> {
          for (PackedNodeReader node = block.openNodes(); node.nextNode(); ) {
            WireWriter fields = new WireWriter(node.computeNodeSize());
            action.accept(
                node.getId(),
                node.writeFields(fields, Insert.FIELDS_FIELD_NUMBER).buildByteString());
          }
        });
  }

  public boolean insertsBlockOf(NodeId node) {
    return findBlock(TreeKeys.getFirstIdOfBlock(node)) != null;
  }

  /** Returns null unless the record inserts the block that begins with {@code firstId}. */
  @Nullable EncodedBlockWrite findBlock(NodeId firstId) {
    for (WireReader item = openItems(); item.findField(PartitionWrite.BLOCKS_FIELD_NUMBER); ) {
      EncodedBlockWrite block = new EncodedBlockWrite(this, item);
      if (block.getFirstId().equals(firstId)) {
        return block;
      }
    }
    return null;
  }

  /** Returns the creation of a linked {@code child} by an edge of this record, or else 0. */
  public long findValidFrom(NodeId child) {
    for (WireReader item = openItems(); item.findField(PartitionWrite.EDGES_FIELD_NUMBER); ) {
      EdgeWrite edge = Messages.parse(EdgeWrite.parser(), item.getBytes());
      if (edge.getPresent() && NodeId.of(edge.getChild()).equals(child)) {
        return child.group() == nonce && !has(PartitionWrite.IS_MIGRATED_FIELD_NUMBER)
            ? timestamp
            : edge.getValidFrom();
      }
    }
    return 0;
  }

  void forEachEdge(Consumer<EncodedEdgeWrite> action) {
    if (has(PartitionWrite.EDGES_FIELD_NUMBER)) {
      for (WireReader item = openItems(); item.findField(PartitionWrite.EDGES_FIELD_NUMBER); ) {
        action.accept(new EncodedEdgeWrite(this, item));
      }
    }
  }

  /** Passes on the node and the serialized {@link StoredHeader} of each header and forwarding. */
  void forEachHeader(BiConsumer<NodeId, ByteString> action) {
    if (!hasHeaders() && !has(PartitionWrite.FORWARDINGS_FIELD_NUMBER)) {
      return;
    }
    for (WireReader item = openItems(); item.nextField(); ) {
      if (item.getNumber() == PartitionWrite.HEADERS_FIELD_NUMBER
          || item.getNumber() == PartitionWrite.FORWARDINGS_FIELD_NUMBER) {
        WireReader node = item.openMessage();
        WireReader header = item.openMessage();
        node.findField(HeaderWrite.NODE_FIELD_NUMBER);
        header.findField(HeaderWrite.HEADER_FIELD_NUMBER);
        action.accept(node.getNodeId(), header.getBytes());
      }
    }
  }

  void forEachReferenceTarget(Consumer<NodeId> action) {
    if (has(PartitionWrite.REFERENCES_FIELD_NUMBER)) {
      for (WireReader item = openItems();
          item.findField(PartitionWrite.REFERENCES_FIELD_NUMBER); ) {
        WireReader target = item.openMessage();
        target.findField(ReferenceWrite.TARGET_FIELD_NUMBER);
        action.accept(target.getNodeId());
      }
    }
  }

  public PartitionWrite parse() {
    return Messages.parse(PartitionWrite.parser(), serialized);
  }

  public List<HeaderWrite> parseHeaders() {
    if (!hasHeaders()) {
      return List.of();
    }
    List<HeaderWrite> headers = new ArrayList<>(2);
    for (WireReader item = openItems(); item.findField(PartitionWrite.HEADERS_FIELD_NUMBER); ) {
      headers.add(Messages.parse(HeaderWrite.parser(), item.getBytes()));
    }
    return headers;
  }

  boolean hasHeaders() {
    return has(PartitionWrite.HEADERS_FIELD_NUMBER);
  }

  public boolean hasBlocks() {
    return has(PartitionWrite.BLOCKS_FIELD_NUMBER);
  }

  boolean hasFields() {
    return has(PartitionWrite.FIELDS_FIELD_NUMBER);
  }

  /** Returns whether it has a tombstone or removes an edge. */
  boolean hasEnding() {
    for (WireReader item = openItems(); changesStructure() && item.nextField(); ) {
      if (item.getNumber() == PartitionWrite.EDGES_FIELD_NUMBER) {
        WireReader edge = item.openMessage();
        if (!edge.findField(EdgeWrite.PRESENT_FIELD_NUMBER) || edge.getScalar() == 0) {
          return true;
        }
      } else if (item.getNumber() == PartitionWrite.HEADERS_FIELD_NUMBER) {
        WireReader write = item.openMessage();
        write.findField(HeaderWrite.HEADER_FIELD_NUMBER);
        if (write.openMessage().findField(StoredHeader.ENDED_ROOT_FIELD_NUMBER)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns whether its expiry gives pruning something to do. */
  boolean isPrunable() {
    return hasFields() || hasEnding();
  }

  boolean hasOnlyFields() {
    return !changesStructure()
        && !has(PartitionWrite.REFERENCES_FIELD_NUMBER)
        && !has(PartitionWrite.FORWARDINGS_FIELD_NUMBER);
  }

  /** Returns whether a download needs it. No device sees references and forwardings. */
  public boolean changesTree() {
    return (changesStructure() || hasFields()) && !has(PartitionWrite.IS_MIGRATED_FIELD_NUMBER);
  }

  boolean changesStructure() {
    return hasHeaders() || hasBlocks() || has(PartitionWrite.EDGES_FIELD_NUMBER);
  }

  private boolean has(int fieldNumber) {
    return (presentFields & (1L << fieldNumber)) != 0;
  }

  /** Returns the heap that deriving its index entries takes. */
  long estimateDerivationBytes() {
    return (long) HEAP_BYTES_PER_BYTE * serialized.size() + (long) HEAP_BYTES_PER_ITEM * itemCount;
  }

  ByteString getSerialized() {
    return serialized;
  }

  /** Returns the serialized {@link StoredWriter}, which has no operation index or kind. */
  ByteString getWriter() {
    return writer;
  }

  public long getPlacementKey() {
    return placementKey;
  }

  long getNonce() {
    return nonce;
  }

  public long getTimestamp() {
    return timestamp;
  }

  /** Returns how much larger the blocks are in a download. */
  int getUnpackingBytes() {
    return unpackingBytes;
  }

  public int getPartIndex() {
    return partIndex;
  }

  ChangeLog.Position getPosition() {
    return new ChangeLog.Position(timestamp, partIndex);
  }

  byte[] createKey() {
    return ChangeLog.createKey(placementKey, timestamp, partIndex);
  }
}

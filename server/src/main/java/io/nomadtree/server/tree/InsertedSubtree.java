package io.nomadtree.server.tree;

import io.nomadtree.core.NodeId;
import io.nomadtree.core.codec.WireWriter;
import io.nomadtree.protocol.Changes;
import io.nomadtree.server.storage.KeyBuilder;
import io.nomadtree.server.storage.RangeCursor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Steps through a node and the descendants that were inserted with it in one block, such as an
 * order with its lines. No node of that block was ever moved, renamed or ended. So a download
 * copies them from the block's bytes, and asks the index once for all of them. For one thread at a
 * time.
 */
public final class InsertedSubtree {
  private final Block block;
  private final NodeId top;

  // Each has a bit for each offset in the block.
  private final int withWrittenFields;
  private final int withIndexedEdges;
  private int remaining;

  private int offset;

  private InsertedSubtree(PartitionReader reader, Block block, NodeId top, long timestamp) {
    this.block = block;
    this.top = top;
    int topOffset = TreeKeys.getBlockOffset(top);
    int members = block.findInsertedDescendants(topOffset, 0);
    PartitionIndex index = reader.getPartition(top.placementKey());
    int edges = Fingerprints.ofEdges(top);
    withWrittenFields =
        index.mayContainFields(top)
            ? findCells(reader, reader.openFields(top), members, TreeKeys::createFieldPrefix)
            : 0;
    withIndexedEdges =
        index.mayContainStructure(edges)
            ? findCells(
                reader,
                reader.openStructure(top.placementKey(), edges, timestamp),
                members,
                TreeKeys::createEdgePrefix)
            : 0;
    remaining =
        withIndexedEdges == 0
            ? members
            : block.findInsertedDescendants(topOffset, withIndexedEdges);
  }

  /**
   * Starts before {@code top}, which is live at {@code timestamp}. Returns null if it is ensured,
   * or if its block has a header or exceeds {@code maxBytes}.
   */
  static @Nullable InsertedSubtree open(
      PartitionReader reader, NodeId top, long timestamp, int maxBytes) {
    if (top.isEnsured() || top.isRoot()) {
      return null;
    }
    Block block = reader.getBlock(top);
    return block.hasHeaders() || block.getByteCount() > maxBytes
        ? null
        : new InsertedSubtree(reader, block, top, timestamp);
  }

  /** Returns those of {@code offsets} whose node has an index entry with its prefix. */
  private int findCells(
      PartitionReader reader,
      RangeCursor cursor,
      int offsets,
      Function<NodeId, KeyBuilder> getPrefix) {
    reader.beginTraversal(top.placementKey());
    int found = 0;
    for (int rest = offsets; rest != 0; rest &= rest - 1) {
      byte[] prefix = getPrefix.apply(createId(Integer.numberOfTrailingZeros(rest))).build();
      if (rest == offsets) {
        cursor.seek(prefix);
      } else {
        cursor.advanceTo(prefix);
      }
      found |= cursor.isWithin(prefix) ? Integer.lowestOneBit(rest) : 0;
    }
    return found;
  }

  /** Moves to the next node, and returns whether there is one. */
  public boolean nextNode() {
    if (remaining == 0) {
      return false;
    }
    offset = Integer.numberOfTrailingZeros(remaining);
    remaining &= remaining - 1;
    return true;
  }

  public NodeId getId() {
    return createId(offset);
  }

  /** If so, the caller has to list all children of the node, and the steps leave them out. */
  public boolean mayHaveOtherChildren() {
    return (withIndexedEdges & (1 << offset)) != 0;
  }

  /**
   * Appends the node to a serialized {@link Changes}. Returns false, and appends nothing, if one of
   * its fields was written after its insert.
   */
  public boolean tryCopyNode(WireWriter output) {
    if ((withWrittenFields & (1 << offset)) != 0) {
      return false;
    }
    block.writeInsertedNode(offset, output);
    return true;
  }

  private NodeId createId(int blockOffset) {
    return new NodeId(top.placementKey(), top.group(), block.getFirstId().ordinal() + blockOffset);
  }
}

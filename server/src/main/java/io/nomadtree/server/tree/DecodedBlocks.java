package io.nomadtree.server.tree;

import io.nomadtree.core.NodeId;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One reader's cache of blocks. It is cleared when it is full. Not thread-safe. */
final class DecodedBlocks {
  private static final int MAX_BLOCK_COUNT = 8192;
  private static final int MAX_BYTES = 8 << 20;

  private final Map<NodeId, Block> blocksByFirstId = new HashMap<>();
  private long byteCount;

  @Nullable Block findBlock(NodeId firstId) {
    return blocksByFirstId.isEmpty() ? null : blocksByFirstId.get(firstId);
  }

  /** Adds {@code block}, also if it alone exceeds the limit. */
  void addBlock(Block block) {
    byteCount += block.getByteCount();
    if (blocksByFirstId.size() == MAX_BLOCK_COUNT || byteCount > MAX_BYTES) {
      blocksByFirstId.clear();
      byteCount = block.getByteCount();
    }
    blocksByFirstId.put(block.getFirstId(), block);
  }
}

package io.nomadtree.server.network;

import io.nomadtree.server.runtime.MemoryShare;
import io.nomadtree.server.runtime.NodeMemory;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The heap of all {@link SendQueue}s of a node. Their common limit falls as they grow, so the
 * queues of slow peers stop at it and leave room for the others. Thread-safe.
 */
final class PeerBacklog {
  private static final long MAX_QUEUE_BYTES = 64 << 20;

  /** A shorter queue is not counted, so a usual message writes no variable of the whole node. */
  private static final long UNIT_BYTES = 64 << 10;

  /** Even if a few large messages fill the share, a queue can have it divided by this. */
  private static final int MIN_LIMIT_DIVISOR = 128;

  private final NodeMemory memory;
  private final long shareBytes;
  private final AtomicLong totalBytes = new AtomicLong();

  PeerBacklog(NodeMemory memory) {
    this.memory = memory;
    shareBytes = memory.getShareBytes(MemoryShare.PEER_QUEUES);
  }

  /** Returns the size from which a queue takes no further message. */
  long getQueueLimitBytes() {
    long freeBytes = shareBytes - totalBytes.get();
    return Math.min(MAX_QUEUE_BYTES, Math.max(2 * freeBytes, shareBytes / MIN_LIMIT_DIVISOR));
  }

  void recordResize(long oldQueueBytes, long newQueueBytes) {
    long addedBytes = (newQueueBytes / UNIT_BYTES - oldQueueBytes / UNIT_BYTES) * UNIT_BYTES;
    if (addedBytes != 0) {
      totalBytes.addAndGet(addedBytes);
      memory.addBytes(addedBytes);
    }
  }
}

package io.nomadtree.server.replication;

import io.nomadtree.server.runtime.MemoryShare;
import io.nomadtree.server.runtime.NodeMemory;

/** Divides the heap for the latest log entries among the replicas of a node. Thread-safe. */
final class ReplicaMemory {
  /** MicroRaft's buffers and the fixed tables of a state machine. See journal/read-memory.md. */
  private static final long BASE_BYTES_PER_REPLICA = 1 << 20;

  private final NodeMemory.Charge charge;
  private final long totalLogBytes;
  private final long maxLogBytes;
  private volatile long logBytes;

  ReplicaMemory(NodeMemory memory, long maxLogBytes) {
    this.maxLogBytes = maxLogBytes;
    charge = memory.new Charge();
    totalLogBytes = memory.getShareBytes(MemoryShare.REPLICAS) / 2;
    logBytes = maxLogBytes;
  }

  synchronized void setReplicaCount(int replicaCount) {
    logBytes = Math.min(maxLogBytes, totalLogBytes / Math.max(1, replicaCount));
    charge.setBytes(replicaCount * (BASE_BYTES_PER_REPLICA + logBytes));
  }

  /** Returns the limit of the committed entries that one replica keeps in the heap. */
  long getLogBytes() {
    return logBytes;
  }
}

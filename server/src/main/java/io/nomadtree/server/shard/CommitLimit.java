package io.nomadtree.server.shard;

import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;

/**
 * The limits of one attempt to commit a chunk. Past one, the coordinator halves the chunk, and a
 * single transaction is invalid.
 */
public enum CommitLimit {
  /** Of all rounds and shards. One answer has to fit in a message. */
  FACTS("the stored facts that validation needs", 120 << 20),

  /** Of one answer. */
  TEXTS("the stored texts that are copied, hashed or ordered", 48 << 20),

  /** Of one round on one shard, which has to fit in a log entry. */
  LOCKS("the locks", 40 << 20);

  private final String description;
  private final int maxBytes;

  CommitLimit(String description, int maxBytes) {
    this.description = description;
    this.maxBytes = maxBytes;
  }

  /** Throws {@code LIMIT_EXCEEDED} if {@code byteCount} is past the limit. */
  public void checkSize(long byteCount) {
    if (byteCount > maxBytes) {
      throw new NomadtreeException(
          ErrorCode.LIMIT_EXCEEDED,
          description + " exceed " + maxBytes + " bytes; divide the transaction");
    }
  }
}

package io.nomadtree.server.shard;

import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;

/**
 * The limits of one attempt to commit a chunk. Past one, the coordinator halves the chunk, and a
 * single transaction is invalid.
 */
public enum CommitLimit {
  /** Of all rounds and shards. One answer has to fit in a message. */
  FACTS("bytes of stored facts", 120 << 20),

  /** Of all rounds and shards. Their entries are objects, of about five times this size. */
  LISTS("bytes of listed children, references and field names", 48 << 20),

  /** Of all rounds. Each takes a lock and about 1 KiB. The effects of a delete allow fewer. */
  LISTED_NODES("locks on listed children", 200_000),

  /** Of one answer. */
  TEXTS("bytes of stored texts to copy, hash or order", 48 << 20),

  /** Of one round on one shard, which has to fit in a log entry. */
  LOCKS("bytes of locks", 40 << 20),

  /** Of one evaluation. No log entry holds more, so encoding can stop there. */
  EFFECTS("bytes of effects", 48 << 20),

  /** Of one evaluation. A guard can list all children of a node under an exclusive lock. */
  CHILD_READS("repeated reads of children", 10_000_000),

  /** Of one evaluation, which holds its locks. A guard can read all headers of a node. */
  HEADER_READS("reads of past parents and names", 200_000_000);

  private final String description;
  private final int maxSize;

  CommitLimit(String description, int maxSize) {
    this.description = description;
    this.maxSize = maxSize;
  }

  public int getMaxSize() {
    return maxSize;
  }

  /** Throws {@code LIMIT_EXCEEDED} if {@code size} is past the limit. */
  public void checkSize(long size) {
    checkSize(size, maxSize);
  }

  /** As {@link #checkSize(long)}, with {@code limit} in place of the usual limit. */
  public void checkSize(long size, long limit) {
    if (size > limit) {
      throw new NomadtreeException(
          ErrorCode.LIMIT_EXCEEDED,
          "the transaction needs over " + limit + " " + description + "; divide it");
    }
  }
}

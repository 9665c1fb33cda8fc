package io.nomadtree.server.validation;

import io.nomadtree.server.runtime.LruCache;
import io.nomadtree.server.runtime.NodeMemory;

/** The limits of a node on what its evaluations load of their chains, and its cache of that. */
public final class ChainMemory {
  /** Holds the summaries of about 25,000 transactions. */
  private static final long MIN_SUMMARY_BYTES = 32 << 20;

  /** After a restore, another transaction can take the ID of a failed one, in a later chunk. */
  record Key(long homeKey, long nonce, long chunkTimestamp) {}

  /** For all predecessors of one evaluation. An upload that needs more is refused. */
  final long maxSummaryBytes;

  /** For the predecessors whose operations one evaluation holds. It can always hold one. */
  final long maxOperationBytes;

  final LruCache<Key, PredecessorSummary> summaries;

  ChainMemory(
      long maxSummaryBytes, long maxOperationBytes, LruCache<Key, PredecessorSummary> summaries) {
    this.maxSummaryBytes = maxSummaryBytes;
    this.maxOperationBytes = maxOperationBytes;
    this.summaries = summaries;
  }

  /** {@code evaluationBytes} is the heap for all large evaluations of the node. */
  public static ChainMemory ofEvaluationBytes(NodeMemory memory, long evaluationBytes) {
    return new ChainMemory(
        Math.max(MIN_SUMMARY_BYTES, evaluationBytes),
        evaluationBytes / 4,
        memory.createCache(evaluationBytes / 4));
  }
}

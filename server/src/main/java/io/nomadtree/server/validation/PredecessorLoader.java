package io.nomadtree.server.validation;

import io.nomadtree.core.NomadtreeException;
import io.nomadtree.core.TransactionIds;
import io.nomadtree.core.codec.DecodedTransaction;
import io.nomadtree.core.codec.TransactionReader;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.VerdictStatus;
import io.nomadtree.server.proto.StoredTransaction;
import io.nomadtree.server.proto.TransactionLocation;
import io.nomadtree.server.runtime.LruCache;
import io.nomadtree.server.shard.TransactionHeads;
import io.nomadtree.server.shard.TransactionStore;
import io.nomadtree.server.storage.KeyValueStore;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the stored transactions of one home key for one evaluation, and reserves their heap first.
 * It keeps the operations of the most recently used ones, within the {@link ChainMemory}.
 */
public final class PredecessorLoader {
  /** With the index by fact. */
  private static final int HEAP_BYTES_PER_OPERATION = 768;

  private static final int HEAP_BYTES_PER_ENCODED_BYTE = 2;

  /** An operation that an {@link OperationIndex} keeps after its transaction is evicted. */
  private static final int HEAP_BYTES_PER_RETAINED_OPERATION = 1024;

  private final long homeKey;
  private final long horizon;
  private final ChainMemory memory;
  private final LongConsumer memoryReserver;
  private final TransactionStore transactions;
  private final LruCache<ChainLink, PredecessorOperations> operationsByLink;
  private long summaryBytes;
  private long retainedBytes;
  private long loadedOperationBytes;
  private long largestChunkBytes;
  private long largestTransactionBytes;

  /**
   * {@code memoryReserver} gets the estimated heap of all that is loaded or about to be, and throws
   * if there is none. The operations of commits up to {@code horizon} can be pruned.
   */
  public PredecessorLoader(
      KeyValueStore store,
      long homeKey,
      long horizon,
      ChainMemory memory,
      LongConsumer memoryReserver) {
    this.homeKey = homeKey;
    this.horizon = horizon;
    this.memory = memory;
    this.memoryReserver = memoryReserver;
    transactions = new TransactionStore(store, this::reserveChunk);
    operationsByLink = new LruCache<>(memory.maxOperationBytes);
  }

  /** Returns null if the transaction has no verdict. */
  @Nullable PredecessorSummary loadSummary(long nonce) {
    TransactionLocation location = transactions.loadLocation(TransactionIds.create(homeKey, nonce));
    if (location == null) {
      return null;
    }
    var key = new ChainMemory.Key(homeKey, nonce, location.getChunkTimestamp());
    PredecessorSummary summary = memory.summaries.get(key);
    if (summary == null || canBePruned(summary)) {
      StoredTransaction stored = transactions.loadTransactions(location).getFirst();
      var _ = reserveTransaction(stored);
      summary =
          new PredecessorSummary(stored, new TransactionReader().read(stored.getTransaction()));
      memory.summaries.put(key, summary, summary.estimateHeapBytes());
    }
    summaryBytes += summary.estimateHeapBytes();
    if (summaryBytes > memory.maxSummaryBytes) {
      throw new NomadtreeException(
          ErrorCode.OVERLOADED,
          "the store's earlier transactions that this upload depends on need more than %d bytes"
                  .formatted(memory.maxSummaryBytes)
              + " of heap; start the nodes of its home shard with a larger -Xmx");
    }
    reserveMemory();
    return summary;
  }

  /** Returns whether the transaction is refused or invalid. It reads no chunk. */
  boolean hasFailed(long nonce) {
    TransactionLocation location = transactions.loadLocation(TransactionIds.create(homeKey, nonce));
    return location != null && location.getFailureTimestamp() != 0;
  }

  PredecessorOperations loadOperations(ChainLink link, int operationCount) {
    PredecessorOperations operations = operationsByLink.get(link);
    if (operations != null) {
      return operations;
    }
    StoredTransaction stored = transactions.loadTransaction(link.envelope.getId());
    if (stored == null || (operationCount > 0 && !stored.getContentHash().isEmpty())) {
      throw new NomadtreeException(
          ErrorCode.UNAVAILABLE, "a predecessor was pruned during the evaluation");
    }
    long heapBytes = Math.min(reserveTransaction(stored), memory.maxOperationBytes);
    loadedOperationBytes += heapBytes;
    reserveMemory();
    operationsByLink.evictFor(heapBytes);
    DecodedTransaction transaction = new TransactionReader().read(stored.getTransaction());
    operations = new PredecessorOperations(link, transaction.withoutValues());
    operationsByLink.put(link, operations, heapBytes);
    return operations;
  }

  /** Accounts for one operation that the caller keeps until the evaluation ends. */
  void reserveRetainedOperation() {
    retainedBytes += HEAP_BYTES_PER_RETAINED_OPERATION;
    reserveMemory();
  }

  private boolean canBePruned(PredecessorSummary summary) {
    return summary.operationCount > 0
        && summary.verdict.getStatus() == VerdictStatus.COMMITTED
        && summary.verdict.getTimestamp() <= horizon;
  }

  /** The store holds the previous chunk until it has decompressed the next one. */
  private void reserveChunk(long byteCount) {
    largestChunkBytes = Math.max(largestChunkBytes, 2 * byteCount);
    reserveMemory();
  }

  /** Returns the estimated heap of its decoded operations. */
  private long reserveTransaction(StoredTransaction stored) {
    long heapBytes =
        (long) HEAP_BYTES_PER_OPERATION * TransactionHeads.countOperations(stored)
            + (long) HEAP_BYTES_PER_ENCODED_BYTE * stored.getTransaction().size();
    largestTransactionBytes = Math.max(largestTransactionBytes, heapBytes);
    reserveMemory();
    return heapBytes;
  }

  private void reserveMemory() {
    memoryReserver.accept(
        summaryBytes
            + retainedBytes
            + Math.min(loadedOperationBytes, memory.maxOperationBytes)
            + largestChunkBytes
            + largestTransactionBytes);
  }
}

package io.nomadtree.server.commit;

import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.server.runtime.MemoryBudget;
import io.nomadtree.server.runtime.NodeMemory;
import io.nomadtree.server.runtime.TaskKind;
import io.nomadtree.server.validation.ChainMemory;
import java.util.concurrent.Executor;

/**
 * Bounds the estimated heap of the evaluations that a node coordinates, on all of its shards. One
 * that does not fit holds no lock while it waits. Thread-safe.
 */
public final class EvaluationMemory {
  /** Measured in journal/bugs/concurrent-evaluations-exhaust-heap.md. */
  private static final int HEAP_BYTES_PER_OPERATION = 768;

  private static final int HEAP_BYTES_PER_FACT_BYTE = 64;

  /** A participant's buffer, and the message on both nodes. */
  private static final int HEAP_BYTES_PER_ANSWER_BYTE = 4;

  /** These three are measured in journal/bugs/large-upload-exhausts-small-heap.md. */
  private static final int MIN_HEAP_BYTES_PER_ENCODED_BYTE = 8;

  private static final int MIN_HEAP_BYTES_PER_PARTITION = 1700;

  /** For the facts and effects of a partition that no operation names, as below a deleted node. */
  private static final int MIN_HEAP_BYTES_PER_LISTED_NODE = 1600;

  /** The decision, its log entry, and the messages to followers and participants copy effects. */
  private static final int HEAP_BYTES_PER_EFFECT_BYTE = 6;

  /** The estimate of an operation covers these, so a usual upload's reservation never grows. */
  private static final int INCLUDED_FACT_BYTES_PER_OPERATION = 128;

  /**
   * What an attempt holds besides its transactions.
   *
   * @param factBytes encoded, like {@code effectBytes}
   * @param answerBytes the most that the shards are about to add to the facts
   * @param chainHeapBytes the estimated heap of its stored predecessors
   */
  record Usage(long factBytes, long answerBytes, long effectBytes, long chainHeapBytes) {
    static final Usage NONE = new Usage(0, 0, 0, 0);

    Usage toDoubled() {
      return new Usage(2 * factBytes, 2 * answerBytes, 2 * effectBytes, 2 * chainHeapBytes);
    }
  }

  private final MemoryBudget budget;
  private final ChainMemory chainMemory;
  private final long heapBytes;

  public EvaluationMemory(NodeMemory memory, long poolCapacityBytes) {
    budget = new MemoryBudget(memory, TaskKind.EVALUATIONS, poolCapacityBytes);
    heapBytes = memory.getHeapBytes();
    chainMemory = ChainMemory.ofEvaluationBytes(memory, poolCapacityBytes);
  }

  MemoryBudget.Reservation createReservation(Executor executor) {
    return budget.new Reservation(executor);
  }

  ChainMemory getChainMemory() {
    return chainMemory;
  }

  /**
   * Throws {@code OVERLOADED}, which gives no verdict, for a chunk that would exhaust the heap even
   * as the only task. A reservation is an upper bound, and this is what the commit really takes.
   */
  void checkFitsInHeap(long operationCount, long encodedBytes, long partitionCount) {
    long requiredBytes =
        HEAP_BYTES_PER_OPERATION * operationCount
            + MIN_HEAP_BYTES_PER_ENCODED_BYTE * encodedBytes
            + MIN_HEAP_BYTES_PER_PARTITION * partitionCount
            + MIN_HEAP_BYTES_PER_LISTED_NODE * Math.max(0, partitionCount - operationCount);
    long minHeapBytes = requiredBytes / 3 * 4;
    if (minHeapBytes > heapBytes) {
      throw new NomadtreeException(
          ErrorCode.OVERLOADED,
          ("a transaction of %d operations in %d partitions needs a heap of at least %d MB, and"
                  + " the node has %d MB; it gets no verdict until the heap is raised")
              .formatted(
                  operationCount, partitionCount, (minHeapBytes >> 20) + 1, heapBytes >> 20));
    }
  }

  /** {@code encodedBytes} is the size of the transactions, whose estimate covers usual effects. */
  long estimateHeapBytes(long operationCount, long encodedBytes, Usage usage) {
    long excessFactBytes = usage.factBytes - INCLUDED_FACT_BYTES_PER_OPERATION * operationCount;
    long inputBytes =
        HEAP_BYTES_PER_OPERATION * operationCount
            + MemoryBudget.estimateParsedBytes(encodedBytes)
            + Math.min(
                HEAP_BYTES_PER_FACT_BYTE * Math.max(0, excessFactBytes)
                    + HEAP_BYTES_PER_ANSWER_BYTE * usage.answerBytes,
                budget.getPoolCapacityBytes())
            + usage.chainHeapBytes;
    return Math.max(inputBytes, HEAP_BYTES_PER_EFFECT_BYTE * usage.effectBytes);
  }
}

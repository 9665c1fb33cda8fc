package io.nomadtree.server.commit;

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

  /** The decision, its log entry, and the messages to followers and participants copy effects. */
  private static final int HEAP_BYTES_PER_EFFECT_BYTE = 6;

  /** The estimate of an operation covers these, so a usual upload's reservation never grows. */
  private static final int INCLUDED_FACT_BYTES_PER_OPERATION = 128;

  /**
   * What an attempt holds besides its transactions.
   *
   * @param factBytes encoded, like {@code effectBytes}
   * @param chainHeapBytes the estimated heap of its stored predecessors
   */
  record Usage(long factBytes, long effectBytes, long chainHeapBytes) {
    static final Usage NONE = new Usage(0, 0, 0);

    Usage toDoubled() {
      return new Usage(2 * factBytes, 2 * effectBytes, 2 * chainHeapBytes);
    }
  }

  private final MemoryBudget budget;
  private final ChainMemory chainMemory;

  public EvaluationMemory(NodeMemory memory, long poolCapacityBytes) {
    budget = new MemoryBudget(memory, TaskKind.EVALUATIONS, poolCapacityBytes);
    chainMemory = ChainMemory.ofEvaluationBytes(memory, poolCapacityBytes);
  }

  MemoryBudget.Reservation createReservation(Executor executor) {
    return budget.new Reservation(executor);
  }

  ChainMemory getChainMemory() {
    return chainMemory;
  }

  /** {@code encodedBytes} is the size of the transactions, whose estimate covers usual effects. */
  long estimateHeapBytes(long operationCount, long encodedBytes, Usage usage) {
    long excessFactBytes = usage.factBytes - INCLUDED_FACT_BYTES_PER_OPERATION * operationCount;
    long inputBytes =
        HEAP_BYTES_PER_OPERATION * operationCount
            + MemoryBudget.estimateParsedBytes(encodedBytes)
            + Math.clamp(
                HEAP_BYTES_PER_FACT_BYTE * excessFactBytes, 0, budget.getPoolCapacityBytes())
            + usage.chainHeapBytes;
    return Math.max(inputBytes, HEAP_BYTES_PER_EFFECT_BYTE * usage.effectBytes);
  }
}
